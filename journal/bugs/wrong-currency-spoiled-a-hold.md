# An invalid capture spoiled the next valid one

**Who found it.** A tester, with no fault.

**How it showed.** A shop owned a hold on a customer in another group, and captured it in the wrong currency. That was invalid. For the next 5 s a right capture was declined for good as `exceeded`, and a void was confirmed but left the money held.

**The cause.** A wallet's group checks what a hold reserves before it checks currencies. It takes a wallet of another currency than the step's for one that a write-off has replaced, and reports to the hold's leader that nothing is reserved. That is sound only if the step's currency is the hold's, and here it was the caller's.

**The fix.** `money::plan` rejects a leg whose currency differs from the original's on that wallet. So no such step exists, for captures, tips, replacements and refunds alike.

**The test** is `no_draw_is_planned_in_another_currency…`.
