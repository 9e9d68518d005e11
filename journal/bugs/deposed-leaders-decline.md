# A deposed leader's decline hid a payment

**Who found it.** The outside check, on real nodes, once its load went on after a write-off. A scripted simulation then repeated it.

**What happened.** A leader that was cut off logged a decline, which it could not commit. Its successor confirmed the resend, and the payee's group posted its leg. The successor and the third replica were then lost, and the first leader was the survivor of the write-off.
Reconciling took any outcome with a leg in that group for the listed transfer. So nothing was marked, and every resend and lookup said "declined". That invites a new id, which pays twice.

**The fix.** Only a confirmation accounts for a posted leg, in reconciling and in a restore. A decline says that nothing was posted, so it is now as uncertain as no outcome at all. A mark overrides it, and it is not told while one of its groups has yet to list its postings. Followers leave such declines to the leader.

**A wrong first plan** was to change only the comparison. A resend that came before the payee's group had answered would still have been told "declined". We also thought of doubting only the declines above the survivor's safe time. But the deposed leader's own tail can move that time past its decline.

**The price.** While a group reconciles, a resend or lookup of an old decline waits for the groups of its legs, as a new transfer does.

**The feed** still had the decline, and so did seals, backups and sinks. It now leaves out a decline that is from before a loss, [but above its time](old-decline-stopped-the-feed.md), and whose identity is marked. `audit --transfers` names the transfer as half applied.
To hide it only once it is marked would let an early reader see it. So a page with such a decline waits while a group of its legs has yet to list its postings, and no page is served between a write-off and the record of its loss.
A decline from after the loss stays even if its id is marked later, since readers may have seen it. A seal that 0.5.0 made over a false decline no longer matches in a recheck.
`a_deposed_leaders_decline_of_a_paid_transfer_is_never_in_the_feed` failed before.

**The tests** are `a_deposed_leaders_decline_does_not_hide…`, which failed before, and `a_deposed_leaders_decline_is_not_told_before…`.
