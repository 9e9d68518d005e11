# Two cluster tests that failed on a busy machine

**How it showed.** `of_two_writers_one_is_refused_and_only_an_operator_may_write` and `wide_reads_and_wide_journals_come_in_small_steps_and_are_right` each failed once on a very busy machine. We have no record of what they said.
We made both fail again by stopping their nodes at random, for up to a few seconds at a time.

**The causes** that we found were in the tests, which took it for granted that a node answers soon. No answer was wrong.
- A canvass passes over a node that is silent for 2 s. That node is then not offered the new epoch, but is named, and fetches it from a peer. If all are silent, the command builds on an old epoch, and is told to try again.
- A survey leaves out the nodes that are slow, so its count of bulk reads was 0. And a starved node refuses reads when it has no time, no witness, or no answer from a shard.

**The fix.** The first test goes on only with a canvass that every node has answered. The second surveys until it sees the count.

**What is left.** The second still fails if its nodes are stopped during its one flood. To repeat the flood would hide what the test is for: that wide reads themselves do not starve a node of its time or its witness.

**What it costs.** Nothing on a quiet machine.

**A third, later.** `a_successor_on_a_retired_nodes_address_does_not_answer_for_it` failed once with 180 threads waiting for 32 cores. It judged a single survey, which got no answer within its 3 s.
It now surveys until the successor is named, and fails at once if any survey takes that answer for the retired node's.

**A fourth.** `files_that_have_parted_are_reported_and_stop_further_changes_but_no_transfers` failed on the next such run. Its change had not been offered to the two live nodes, probably because its first canvass had timed out. The command reports such nodes, but the test did not look. So both took the parted file instead, and the story that it meant to play never began.
It now repeats the offer until they have it. Both failures came while the test of many currencies made its 35,000 calls on the two threads that all tests share. That was not proved to be the cause, but it now has threads of its own.
