# One slow answer made a later failover slow

**How it showed.** Against scripted nodes, one transfer took 0.5 s to be rejected. A minute later its node was paused, and the next transfer waited for 343 ms. The promise is 250 ms.

**The cause.** The pipeline keeps an estimate of how slow each node's answers are. It sets both the wait before a second copy, and how long the node may ignore a ping: 110 ms, or up to 320 ms.
It falls only with later answers, by a 64th with each. [A fix](rejection-of-an-older-try.md) let rejections into it for the sake of the first wait, and so stretched the second too.

**The fix.** The silence that is borne has an estimate of its own, which rejections do not touch (`slow_outcome` in `crates/client/src/pipeline/link.rs`).

**The cost.** One more sum for each answer.

**The test** is `a_slow_rejection_does_not_slow_a_later_failover` in `crates/client/src/pipeline/tests/mod.rs`.

## What is left
A slow outcome or read does the same, and did before. After one of 0.5 s, it takes about 30 quick answers from that node to bring the wait under 250 ms. A busy client has those at once, and a nearly idle one does not.
No answer is wrong or missed, and a killed node is left at once, since its connection breaks.

A limit of about 220 ms on the silence would keep the promise. It was not tried: a node that is only overloaded would have its work sent again sooner, and that must first be measured under load.

`known_bug_a_slow_outcome_slows_a_later_failover`, in the same file, shows it.
