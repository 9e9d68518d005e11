# A lost refund was paid twice if a payment shared its timestamp

**Who found it.** One tester by reading, and the next on real processes.

**How it showed.** A write-off took a refund from the group of its original. A payment to the same wallet had the same timestamp, and survived. The original was then refunded in full again. A hold could be captured twice likewise.

**The cause.** Every draw has a leg on its original's owner, so the repair took any posting on that wallet at that timestamp for the draw. Ties are rare, since a group's floor rises with each Prepare. This one needs two other groups whose floors one read has raised.

**The fix.** `has_draw_at` asks what each such posting was for: its decision if the original's owner owns it, and otherwise its tally of draws. The listing of lost legs and the recount of holds both use it. A leg that was posted late still passes for the draw, since it has no such record, and counting a draw twice would decline one that fits.

**The test** is `a_lost_refund_counts_although_a_surviving_payment…`.
