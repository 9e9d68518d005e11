# A meter that ignores noise

**The problem.** Timed runs of one program on a shared machine gave 8.4 to 11.2 µs for a transfer and its read, and the gains that we were after came in steps of 5 to 20%.
The example `lane_cost` also began and ended at the engine, so it missed the API's columns, the log and the checkpoints, which are where those gains were planned.

**What we built.** `scripts/meter` runs the node's own `Exchange`, inbox, driver, log and books for three nodes on one thread, in simulated time, under cachegrind.
Its traffic is that of `meridian bench`, and its answers go through the same check. Two runs side by side, on a machine with a load of 100, gave 61,051 and 61,063 instructions.

| option | why not, or why |
|---|---|
| A copy of the stream's and the driver's logic in the example | It would measure the copy, just when those parts were being rewritten. The driver now takes its clock, peers and mark from a trait. |
| Real nodes under valgrind | They run 30 times slower, so every timeout fires, and batching follows the machine. |
| Two runs of different lengths, and their difference | It sets up twice. A fork that ends at once makes cachegrind write its counts so far, so one run gives both ends. |
| The release profile | Each change would cost minutes of compiling. The `everyday` profile counts more (58,000, where `lane_cost` counted 36,000 in a release for less of the path), since it inlines little across crates. |

**A mistake.** With checkpoints every 512 KiB, so that a short run would have many, leaders found themselves congested, and 69% of the transfers were sent again. Nothing failed, and the count was only 5% higher.
The limit is now 2 MiB, and resends are among the figures that CI checks.

**What it cannot see:** the kernel, TLS, HTTP/2, the threads' hand-offs, and a real cache. Its 120,000 transfers are too few for a merge.

**Instructions misled us.** They fell by 41% while the CPU hardly did, and cachegrind's simulated misses cannot tell a prefetched one from one that stalls. So `--native` now reports the thread's CPU time, with a node's heap and huge pages.
Give it millions of wallets, and run two builds at once: [unchanged code then agreed within 2%](stalls-in-the-books.md#how-it-was-measured). It runs on one core, so it still misses what it costs to hand memory to another.
