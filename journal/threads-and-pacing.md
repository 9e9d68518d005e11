# Threads and pacing in the daemon

## The problem

A transfer crosses about six hops, and each hop wakes three threads: the one that owns the peer
sockets, on each side, and then the receiving lane. On our VMs a wake-up costs
tens of microseconds, more than the engine spends on a transfer. Left alone, every thread wakes for
every scrap of work: `peak` at 120,000/s then took 12.5 cores, where 4.5 can do the same work.

## What we do

- A lane is a thread with one engine and an inbox. Adding to the inbox wakes it only if it is parked.
- One thread owns all peer sockets, so that the frames of all lanes for a peer share a write. Client
  connections are dealt to a few single-threaded runtimes. No request has a task, timer or lock of
  its own: batches cross threads, and a ticket is two array indexes.
- Every one of these threads has a *pace*. Once it has used up a burst of 16 turns, it turns at most
  once a pace and sleeps in between. A lone transfer fits in the burst, so an idle node adds no delay.

## The paces

`bench --workload peak --wallets 1000000 --rate 120000 --seconds 6`, on 3 nodes with 24 groups, TLS on,
one 32-core VM. Other work kept its load average near 28, so the cluster and the benchmark ran under
`chrt -r 1`. One run each. Cores are those of all nodes and masters.

| lane / peer / api pace, µs | lanes | cores | transfer p50, ms | read p50 | read p99 |
|---|---|---|---|---|---|
| 0 / 0 / 0 | 4 | 12.49 | 2.6 | 1.6 | 6.8 |
| **250 / 100 / 300** | 4 | 7.06 | 3.6 | 2.4 | 6.6 |
| 350 / 125 / 350 | 4 | 6.46 | 4.4 | 3.1 | 10.5 |
| 500 / 125 / 500 | 4 | 6.07 | 5.4 | 3.9 | 11.6 |
| 500 / 250 / 250 | 4 | 5.68 | 5.7 | 4.1 | 9.7 |
| 1000 / 500 / 500 | 4 | 4.48 | 10.2 | 8.0 | 30.1 |
| 350 / 125 / 350 | 2 | 5.26 | 4.5 | 3.2 | 11.6 |

Cores and medians repeat, and p99 does not: the disk was shared too. Two more runs of the bold row
gave 7.24 and 7.37 cores, read p50 2.6 and 2.5 ms, and read p99 43 and 11 ms. A read of a hot wallet
waits for the transfers prepared on it, and so for their fsync.

We began with 500 / 250 / 250, which left reads too near their 10 ms. We chose the bold row because
cost has room (16,000 confirmed per core-second, against a target of 8,000) and read latency has
little. The peers' pace is the shortest because a request waits for that thread a dozen times, and
for the api thread twice. Where CPU matters more, lengthen them: `meridian node --help`.

Fewer lanes are cheaper at a given rate, since each lane pays for its own turns.

## What lost

**Lanes doing the socket work themselves** (commit 8adee9e, branch `experiment/lanes-do-io`). A lane
wrote its frames straight to the socket at the end of a turn, and read the sockets just before the
next. That takes two of the three waits out of a hop, and we expected lower latency for the same CPU.
It only moved along the same curve, because the wake-ups saved came back as more writes and reads
(8 s runs, with one pace for both kinds of socket):

| | lane / socket pace | cores | transfer p50 | read p50 |
|---|---|---|---|---|
| one socket thread | 500 / 250 | 6.03 | 6.4 | 4.4 |
| lanes do it | 500 / 250 | 6.55 | 5.3 | 3.6 |
| lanes do it | 500 / 125 | 7.58 | 4.9 | 3.3 |
| one socket thread | 250 / 125 | 7.88 | 4.4 | 2.6 |
| lanes do it | 350 / 125 | 8.46 | 4.4 | 2.8 |

At 500 transfers/s it took 1.31 cores against 1.33. We kept the simpler code. It was not tried on a
machine with one core, where it may do better.

**Shorter scheduler slices** for the paced threads (`sched_setattr`, 300 µs), to get ahead of other
work on a busy machine: better in two pairs of runs and worse in the third, all within the noise.

## Also measured

- TLS is lost in the noise: 7.24 and 7.37 cores with it, 6.90 and 7.43 without. AES-GCM was 0.7% of
  a profile of the nodes.
- Idle with 40M wallets, three nodes together use 0.05 cores with 24 groups, and 0.18 with 2,000.
- Opening 40M wallets took 12 s, and an audit of their totals 2.6 s with 24 groups and 4.8 s with
  2,000, with no transfers running. A journal of 228,000 commits over 2,000 groups took 0.7 s.

## What is still poor

Light load is dear. At 500 transfers and 500 reads a second, three nodes of four lanes use 1.6 to
1.8 cores, and 1.1 with one lane each. Requests are then too far apart to share a turn, so each pays
for every wake-up on its way; a quarter of it is the log's fsyncs. A pace long enough to batch them
would cost more latency than we have.
