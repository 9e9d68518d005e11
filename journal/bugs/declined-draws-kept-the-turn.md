# A declined refund kept its original's turn

**Who found it.** An independent test of [the fix for starved draws](draws-starved.md), which caused it.

**How it showed.** With no fault, sixteen callers sent refunds for a shop without money, in another group than the payment's. Their answers took 6.6 s instead of 19 ms, and refunds that could be paid waited for seconds.

**The cause.** The original's leader keeps the turn for the Prepare of a draw whose plan it has sent. A draw that its own leader declines sends none, so each held the queue for 600 ms.

**The fix.** The turn passes on at either of two signs that no Prepare will come. Both are messages that 0.3.0 has.
- The wallet check before a decline names the draw. It now goes to the original's leader, and not to a nearby replica.
- A leader asks about one draw at a time, so its next question means that its older draws have ended.

A turn only orders draws. Which may be under way together is unchanged, so `draws.pml` still holds.

**The test.** `a_refund_that_its_own_group_declines_keeps_no_turn_on_its_original`, for a shop that is short and one that is frozen. Before, a payable refund waited for all 3 s.

**The cost,** by reasoning. Such a decline takes one more round trip to the original's leader, which may be in another region.

**Rejections did the same,** as for a full disk or an overflow: the next refund waited 607 ms. Such a draw now sends the original's leader a wallet check too, and nobody awaits the answer.
The test is `a_refund_that_its_own_leader_rejects_keeps_no_turn_on_its_original`.

**So did a capture that names a missing wallet of its own group,** which was found by reading. Its leader ends it before it is under way, and sent no check: the next capture waited 611 ms. It now sends that check too, which costs one message.
The test is `a_capture_that_names_a_missing_wallet_of_its_own_group_keeps_no_turn_on_its_hold`.
