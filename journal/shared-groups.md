# Many shards in one Raft group

## The problem
A Raft entry costs about the same whether it holds one record or a hundred. With 2,000 groups and 120,000
transfers a second, a group sees a record every few milliseconds, so nothing is ever batched.

## Options
`peak` at 120,000/s, 3 nodes of 4 lanes, 1M wallets, escrow, single 8 s runs on a 32-core VM at one commit:

| | cores | confirmed a core-second | transfer p99 | read p99 |
|---|---|---|---|---|
| a group for each shard (`--groups 2000`) | 12.8 | 8,916 | 15.7 ms | 23.2 ms |
| **24 groups** | 6.8 | 16,874 | 7.8 ms | 8.4 ms |
| 24 groups on `fjall` | 8.1 | 13,877 | 49.5 ms | 55.6 ms |

Fewer still gains little: at 450,000/s with 40M wallets, 12 groups took 14.1 cores and 24 took 14.8.

We chose 8 groups for each founding node, and kept `--groups` for any other number.

## What it costs
- A group moves, fails over and is blocked as one, so shards in it are not independent.
- **Groups cannot be split.** A cluster founded with 3 nodes can spread its leaders over 24 and no more,
  unless it was given more groups at the start. Splitting is the missing piece. Shards are kept as the unit
  that wallets hash to, so that a split would move whole shards and change no wallet's place.
- At 600 nodes there are 2,000 groups and this gains nothing. There the cost is packets
  ([packets.md](packets.md)).
