# A ring across regions still cost more than promised

**How it showed.** After [the first mending](ring-across-regions.md), 3 of 12 runs of that ring still made a transfer wait 1.24 to 1.30 s on real processes, where 1.18 are promised. None was lost.
The host's load was not the cause. The simulator's story had 12 groups and a real cluster has 36. With 36 it showed in 20 of 60 runs, up to 1.36 s.

**The cause.** In some groups no voter reaches another until detours are found. If the followers' detour came just before the leader's, one of them won its pre-vote and raised its term.
By the time it asked for the vote, the other had heard the leader again, and was loyal. The higher term unseated the leader all the same, and nobody stood for another 400 ms.

Two lesser things added to that. New leaders handed their groups back at once, which stopped the same transfers a second time. And the cut swallowed their announcements,
so a participant asked the old leader after a Prepare while strong reads waited behind it.

**The fix.**
- A voter that has considered a candidate's pre-vote also considers its vote for that term, whomever it has heard since (`may_consider_vote`). Raft's own conditions still decide. It is as if the leader's heartbeat had come a little later.
- A peer whose frames were lost for over 200 ms must be steady anew before it is handed a group back (`Links::receive`).
- For 800 ms after its election, a leader announces itself again to any lane that says it has missed frames (`announce_again`).

In 120 simulated runs the longest wait of a transfer is now 0.92 s. To let the unseated leader stand again early was tried too. It helped less, and beside the first rule not at all.

**The cost.** After a cut, groups return to their first node 2 to 4.5 s later. A new leader sends a few more announcements on a link that loses frames.

**The test** is `nor_one_whose_detours_come_in_the_middle_of_an_election` in `crates/sim/tests/cut_links.rs`.

Strong reads wait longer than transfers, since they wait for every Prepare on their wallets that was open when they came. One took 1.21 s, which [had a cause of its own](result-for-a-silent-leader.md).
