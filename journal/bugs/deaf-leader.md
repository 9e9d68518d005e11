# Lanes went on asking a leader that heard nothing

**How it showed.** In a simulated cluster one node could send, and received nothing. Its groups elected other leaders. But one lane had missed the announcement,
and sent all that it had for such a group to the old leader for as long as the cut lasted. If that lane led a group itself, no transfer from there to the other group was confirmed, through any node.

**The cause.** A lane gave up a leader that said that it did not lead, or was silent. This one never got the question, and was not silent, since a replica without a leader polls its peers.
A lane that starts later, or is added, misses the announcement too.

**The fix.** Every frame names the last that its sender has taken from the receiver. If a leader goes on speaking after a question, and names nothing new, the lane asks the group's other replicas who leads.
It keeps its route until one of them says that it does.

**What it costs.** One such round of questions for each group and lane in 800 ms, while a question waits on that leader.

**The test** is `a_lane_that_missed_an_election_does_not_go_on_asking_a_leader_that_hears_nothing` in `crates/sim/tests/cut_links.rs`.
