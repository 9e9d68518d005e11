# The sync storm

## The problem
Nodes start together and poll at the same period, so their requests reach a master together. Time in a
queue looks like time on the network, and goes straight into every interval's width.

Three defences were built and measured apart. The machine had 32 cores and was shared: the load
average is given, and only rows of similar load compare. No run missed true time. A storm costs width.

## Kernel receive stamps: the one that matters
The naive rows stamp each packet when the program takes it up. That was a two-line change made for the
measurement, and is not in the code.

| `clock-bench` | stamps | load | width p50 | p99 | readings refused |
|---|---|---|---|---|---|
| 1,000 clients, all masters queue for 5 ms | program's | 52 | 5,248 µs | 5,373 µs | 0 |
| | kernel's | 51 | 100 µs | 139 µs | 0 |
| 10,000 clients | program's | 51 | 13,394 µs | 19,854 µs | 1,317,671 of 2,000,000 |
| | kernel's | 53 | 258 µs | 492 µs | 0 |
| 10,000 clients, with no window or jitter either | program's | 52 | 6,598 µs | 19,977 µs | 1,999,897 of 2,000,000 |

The kernel stamps with the system clock, which can be stepped. The plan was to drop a sample that
straddles a step. That turned out not to be needed: a *later* arrival time is always safe, at both ends
of the exchange. So the stamp is converted with the system clock's offset from before or after the
arrival, whichever makes it later. That covers slewing too, with no threshold to choose.

## A window of best ends: it cuts the tail
A sender can still lose the processor between reading its clock and sending. With 10,000 clients:

| | load | p50 | p99 | max |
|---|---|---|---|---|
| 8 samples | 29 | 133 µs | 236 µs | 336 µs |
| 8 samples, `--jitter-percent 0` | 37 | 95 µs | 134 µs | 184 µs |
| `--window 1` | 36 | 102 µs | 214 µs | 16,215 µs |
| `--window 1 --jitter-percent 0` | 38 | 135 µs | 542 µs | 16,683 µs |

## Jitter: a wrong guess
Jitter was expected to be the main defence, and the second row above shows no gain from it at all.
Kernel stamps already hide the queue. And the benchmark cannot make a true herd, since each of its
threads sends for 1,000 clients, one after another.

Separate machines can. `clients_that_start_together_stop_queueing_at_a_small_master` feeds 600 real
client schedules to a modelled master that serves 8,000 requests a second. The longest wait in its queue:

| | first second | second | fifth |
|---|---|---|---|
| no jitter | 139.9 ms | 74.9 ms | 74.9 ms |
| ±25% | 137.4 ms | 1.9 ms | 1.6 ms |

Jitter stays, because queues in switches and tunnels come before the kernel's stamp, and buffers overflow.

## Retries
A refusing clock asks again after 10 ms, so that a node is back a round trip after a resync (0.3 ms at
the median). The gap doubles up to the poll period. A fleet with no masters, or one told to resync
without end, therefore soon asks no more than a healthy one. The first retry is not free: it is why the
first second above is nearly twice the 75 ms of one round.
