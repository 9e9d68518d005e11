# Candidates on slow disks gave up just before their votes came

**How it showed.** In a seed in which every sync took 766 ms, a group went through nine terms in 13 s without a leader, and a transfer had no outcome after 30 s. No answer was wrong.

**The cause**, from the trace. A vote takes two syncs, 1.5 s here. A candidate's patience doubled only twice, to about 1.4 s. It also stretches with the disks' lag, but that figure fades while nothing is written.

**The fix.** The patience doubles four times, to about 5 s (`DOUBLINGS_MAX` in `replica/elections.rs`).

**What it costs.** A replica that has won its pre-votes and then no election, four times in a row, waits that long before it stands again. Others may stand meanwhile.

**The test** is `a_candidate_comes_to_wait_for_votes_that_take_slow_syncs` in `crates/sim/tests/slow_disks.rs`. One voter of five has a quick disk, and the others' syncs take 2 s.
With two doublings nobody is elected in a minute in two seeds of five. With four that takes up to 27 s.
