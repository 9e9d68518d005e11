# An idle group on slow disks wasted elections, and lost its leaders

**How it showed.** In the simulator, with syncs of 1 s everywhere, an idle group whose leader had died took three elections and 7 s to get another, where one election takes 3 s.
With uneven disks the lead could then go round for as long as the run lasted. No answer was wrong.

**The causes.** The timers stretch with the disks, but an idle disk does not show how slow it is, and a voter that waits for its own is silent.
- A candidate gave up while its vote was still on the way to its own disk, or its voters' to theirs.
- A voter with a quick disk stood next. A slow one's answer to that pre-vote left together with its vote, so one frame elected a leader and helped to unseat it.
- A new leader's first write stalled, so it handed the group to a peer that looked fit only because it had nothing to write. That one did the same.

**The fix**, in `crates/engine/src/replica/elections.rs` and `lane/unsynced.rs`.
- While its vote is unsaved, a replica does not stand, ignores pre-votes, and pings its candidate, which so learns of the disk.
- If saving the vote took over 100 ms, the wait for the result begins afterwards. A candidate adds as long again for its voters, up to 2 s.
- A lane whose last write took over 250 ms is not fit to be handed a group until a write is quicker. If it is idle, it makes one after four times as long, or 5 s.

**What it costs.** When a hung disk that a group needs comes back, the group can be without a leader for 0.5 s more, since a pre-vote was ignored. An idle node whose disk has recovered gets its groups back up to 5 s later.

**What is left.** With both slow disks and 250 ms or more each way between regions, an election can [still take half a minute](split-vote-far-apart.md).

**The tests** are in `crates/sim/tests/slow_disks.rs`: `an_idle_group_on_slow_disks_keeps_the_first_leader_that_it_elects`, `quick_voters_wait_for_the_slow_vote_that_they_need` and `the_lead_does_not_go_round_among_idle_slow_disks`.
