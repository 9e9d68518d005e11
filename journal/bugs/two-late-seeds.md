# Two stops in 54,500 seeds

We expected one stop in 3,000 seeds, as at `4809c3f5`. The first 34,200 had none, and the next 20,300 had these two and a [known pause](undone-step-on-wide-clocks.md).

**87006788: a plan was asked of a dead leader for good.** A capture with another owner asks its hold's leader for a plan. The front repeats the request, so that question had no timer.
But only the check before a resend gives up a silent leader. A lane that had missed the new leader's announcement, and had nothing else to ask that group, never looked for it.
The question now passes that check. The story is `a_capture_with_another_owner_finds_the_new_leader_of_its_hold`.

**88008163: a replica changed between two ids for good.** After a write-off its node was added, dropped and added again. A dropped voter still reported the first id, and the leader the second.
A replica that a write-off has left behind may take a lower id, and forgets all reports when it does. Payments went on, but the group stayed at two voters.
It now takes an id only by a later change of members than the last. The test is `a_replica_that_was_left_behind_does_not_go_back…`.
