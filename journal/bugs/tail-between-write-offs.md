# A second write-off lost a tail that the first had dropped

**How it showed.** Of three replicas, a former leader recovered with a confirmed transfer in its [tail](forgotten-tail.md), which one peer had only in a checkpoint. The voter that had missed it was written off, so the leader dropped the tail.
The other voter lost its disk before the leader had fetched the transfer again, and was written off too. The leader took over without the transfer, although its disk was good and still had it.

**The cause.** The tail was dropped in memory, and only a restart brought it back.

**The fix.** That tail is now [compared](checkpoint-within-a-tail.md), and kept. One is still dropped unseen when the others have committed beyond it, and they may all be lost afterwards. So the replica remembers what it has dropped, for as long as its disk has it.
If a release or a write-off would have it go on with less, it takes the entries back and recovers anew, just as after a restart (`take_tail_back` in `engine/src/replica/tail.rs`). They are then compared again, since they may be a restored leader's.

**The cost.** That word is refused, and must be said again.

**The tests** are `a_tail_outlasts_two_write_offs` and `a_write_off_brings_back_a_tail_that_was_set_aside` in `sim/tests/membership/second_entries.rs`,
and `a_release_brings_back_a_tail_that_was_set_aside` in `engine/src/replica/tests/tail.rs`. No model has an operator beside a tail.
