# A long cut beside a lost majority stopped every group for good

## How it showed
Two nodes of five were dead, which stopped the groups that had two replicas on them. The rest went on. The other three were then cut apart for 15 s, while they still heard their masters.
When the links were back, all three refused for as long as the two stayed dead. It showed on real processes and in the simulator.

## The cause
A clock that has had no [support](time-told-by-two.md) for 13 s had to join anew, as if it had just started. With two machines missing that takes a quorum, which has most of *every* group.
So one stopped group stopped them all, although no clock had left its line.

## The fix
A clock says whether it has joined in its present run, even if its support has lapsed since. Such a clock goes on once two machines that are support agree with it and say the same.
No other line can have begun without one of them, and that one would be in a new run. One that has left and come back says so only once it has joined again.

Support is counted by the cluster file that was [established](file-that-a-quorum-missed.md) at the lapse, since a line may have begun by that one.

## What it costs
A clock's answer is a byte longer.

## What is left
If the nodes restart or lose their masters too, they still wait for a quorum or an operator. They cannot then know what line the dead machines were on.

## The test
`a_long_cut_beside_a_lost_majority_does_not_stop_the_other_groups_for_good`, in `sim/tests/clocks/support.rs`. `models/support.pml` has the rule, and breaks with `ANY_RUN_RESUMES`.
