# A budget for bulk I/O

## The problem
A long run at 600,000 transfers a second had some seconds with a p99 of 60 ms and more. In a microbenchmark, unpaced writers raised a sync from 0.33 to 3.8 ms.
So the suspects were checkpoints, merges, the zeros of new log files, and the discards of deleted runs.

## What we measured
Three nodes and the generator on one VM of 32 cores with one disk. `peak` with 40M wallets at 600,000/s, for 3 + 42 s, a release build with switches for each case.
Each second we also read the disk's counters, the stolen time, and the CPU of the store's threads. The rows are in the order of the runs. None missed a request.

| | p50, p99 ms | seconds with p99 over 25, and the worst | mean sync, ms | most MiB written in a second | core-seconds stolen |
|---|---|---|---|---|---|
| unpaced | 15.1, 32.0 | 15; 53 | 0.83 | 880 | 52 |
| paced | 13.0, 19.7 | 0; 24 | 0.60 | 820 | 0.6 |
| unpaced, and no merges | 12.6, 18.5 | 1; 38 | 0.53 | 560 | 1.1 |
| paced, and no run deleted | 13.3, 45.4 | 3; 68 | 0.74 | 790 | 1.4 |
| unpaced | 13.3, 20.8 | 2; 26 | 0.67 | 930 | 1.6 |
| paced | 13.8, 25.7 | 10; 39 | 0.79 | 760 | 12 |

- **Stolen time goes with most bad seconds.** 25 of the 31 were in the two runs whose host stole. In the second of those, though, the bad seconds at the end had little theft.
- **Pacing gains about 1 ms of p99** between the two quiet runs, and lowers the highest second's writes by a tenth. That is one pair, and less than the spread between runs.
  Before the merges began in earnest, seconds 1 to 23 had a p99 of 18 to 20 ms with it, and 17 to 24 in the quiet runs without.
- **Merges cost another 1 ms,** and 3 to 5 in the seconds in which they move most.
- **Not explained:** the last two seconds of the fourth run (54 and 68 ms), with no theft, no discards and few merges. The disk's writes fell by a third meanwhile. We did not see the host's side.

## What we chose
Each job books its bytes over a quarter of the time in which its input built up, and the jobs of one kind share the sum of those rates. A checkpoint takes at most 250 ms. Zeros go at 192 MiB/s.

- *A fixed rate* is wrong for either a slow disk or a high load.
- *A rate tied to the log's* needs a factor that grows with the levels of merges.
- *Backing off when syncs are slow* cannot tell our writes from another machine's, and lets merges fall behind for good.

## The bytes did not fall
These runs wrote 950 bytes a transfer, and 800 with no merges: the log, its zeros and the checkpoints are about a third each. Zeros end once the log has its size, after about 27M transfers.
Each level of merges adds about 270 bytes, and 1.5 µs of CPU on three replicas. Checkpoints take 2.0 µs.

On paper, two minutes at 1,200,000/s write about 960 bytes a transfer. Merging 16 runs and not 8 would make that 840, and only putting off nearly all merges gets below 700.
We built neither. Each further run costs every new transfer a cache miss and a 0.1% chance of a false hit, and every statement a seek. The decisions, which are a third of a run, are in order of time already,
so a merge could leave them in their old files. That needs a new format, and is the best next step.

## A checkpoint's CPU
A third of it was in the loop over postings, and a third of that waited for memory: a hot wallet's postings had left the cache between their sorting and their writing.
Timestamps also come in tight crowds, which fell through to a comparison sort. With prefetches and a second bucket pass, three pairs of
`measure --wallets 4000000 --groups 2 --lanes 1 --rate 400000 --seconds 6 --no-log --follower`, run side by side on a busy host, took 0, 28 and 25% fewer samples. We did not measure the two changes apart.
