# The check of reservations took up a lane

**Who found it.** A rerun of the case for [wide captures](wide-captures.md), in release builds.

**How it showed.** After 4,096 holds of 1,000 legs, a batch of captures made other payers wait 3.3 to 4.5 s, against a limit of 3. Release 0.5.0 took 0.9 to 4.1 s. A third of all samples were in `TallyIndex::is_intact`.

**The cause.** A lane checks each segment of 32,768 wallets in one step, and paced those steps by their wallets alone. A step also read every reservation of the segment, and there were four million.
With 2,000 wallets a step was due every 45 ms. Once it took longer than that, the lane made up for lost time by more steps, and did little else.

**A wrong guess** was that 0.6.0 had brought this. That function has 34% of the samples in 0.5.0, and 27% in 0.6.0. What 0.6.0 changed is that checkpoints go by memory, so the holds are now on disk when their captures come.
Each is then read up to three times, which takes about 1 ms in all, and that was enough to tip the lane over more often.

**The fix.** A step reads at most 4,096 reservations, and counts towards the pace (`ports/tally_index/checking.rs`). The sums so far are kept, and a change to a reservation that has been read is added to them.
Reservations count twice in the length of a round, so a fault is still found within 40 s.

| three nodes on four cores of a very busy machine, one run each | the check's share of all samples | another payer's longest wait |
|---|---|---|
| 0.5.0, under `perf` | 34% | 4.4 s |
| before, under `perf` | 27% | 9.0 s |
| after, an `everyday` build under `perf` | 2% | 3.4 s |
| the same without `perf` | | 2.2 s |

**The tests.** `a_step_reads_only_so_many_reservations_and_all_steps_miss_no_fault` counts the steps. `holds_that_come_go_and_expire_between_the_steps_raise_no_alarm` covers the sums.

**The cost.** A comparison for each change to a reservation.
