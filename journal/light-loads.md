# Spending spare latency on CPU

## The problem
Most traces offer 30,000 transfers a second. They took 2 cores at a p99 of 9 ms, where four times the load takes about twice the CPU.
Nearly all of that cost is per wave, and the figure that counts allows 25 ms.

## Options
- **A wave of 9 ms.** It saved 15 to 35%, but a read's p99 went from 6 to 11 ms, and a contended trace loses latency that it needs.
- **Transfers in every second wave**, which [lost before](waves.md#what-lost) because a busy host needs the slack. Now the node watches
  its own transfers, and skips waves only while 199 in 200 take under 19 ms. If that proves too much it waits twice as long before the next try.
  It is for light loads only: we expect a double wave of a heavy one to hold up the reads behind it, but did not measure that.
- **Lingering sooner.** A lane lingered from 64 messages in 10 ms, which these loads barely reach, so a wave cost a group two entries.
  Now it is 12.

Server cores, and p99 in ms of transfers and reads, as medians of three runs of 3 s on a quiet 32-core VM:

| trace | every wave | every second | **and lingering sooner** |
|---|---|---|---|
| `calm` at 10,000/s | 1.65; 7.9, 6.8 | 1.37; 12.7, 7.2 | 1.26; 12.9, 6.8 |
| `calm` | 2.00; 8.7, 6.9 | 1.72; 13.6, 7.4 | 1.42; 13.4, 7.2 |
| `counted-ids` | 1.87; 9.0 | 1.42; 13.9 | 1.53; 14.0 |
| `chains` | 2.28; 8.7 | 1.74; 13.8 | 1.54; 13.6 |
| `near-zero` | 2.50; 10.1, 7.7 | 2.12; 14.5, 7.8 | 1.90; 14.3, 7.1 |

## What it costs
4.5 ms of a transfer's p99, and a few hundredths of the payments in `chains`, since more of them share a wave with their funding.
Setting `--wave-us` turns it off.
