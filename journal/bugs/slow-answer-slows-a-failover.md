# One slow answer made a later failover slow

**How it showed.** Against scripted nodes, one transfer took 0.5 s to be rejected. A minute later its node was paused, and the next transfer waited for 343 ms. The promise is 250 ms. A slow outcome or read did the same.

**The cause.** The pipeline keeps an estimate of how slow each node's answers are. It sets both the wait before a second copy, and how long the node may ignore a ping: 110 ms, or up to 320 ms.
It fell only with later answers, by a 64th with each, so a nearly idle client kept it for ever. [A fix](rejection-of-an-older-try.md) let rejections into it for the sake of the first wait, and so stretched the second too.

**The fix.** The silence that is borne has an estimate of its own, which rejections do not touch (`slow_outcome` in `crates/client/src/pipeline/link.rs`).
It lapses when no answer has taken even half as long for 5 s. Under lasting overload such answers keep coming, so it stays.

**The cost.** One more sum and comparison for each answer. When a node's slow spells are over 5 s apart, each finds the pipeline as a new one would be: it moves its work after 110 ms of silence. This was not measured on real processes.

**The tests** are `a_slow_rejection_does_not_slow_a_later_failover`, `a_slow_outcome_does_not_slow_a_later_failover` and `a_node_that_stays_slow_keeps_its_work_through_short_silences` in `crates/client/src/pipeline/tests/mod.rs`.

## Just after a slow answer
A node that was paused within 5 s of a slow outcome or read was still waited for for 340 ms. The silence that is borne now ends at 200 ms and not 320.
With the 20 ms before the ping and the pipeline's tick, that keeps the promise. `a_failover_just_after_a_slow_outcome_is_within_the_promise` shows it.

The price is that an overloaded node which ignores a ping for 200 to 320 ms now has its work sent elsewhere.
