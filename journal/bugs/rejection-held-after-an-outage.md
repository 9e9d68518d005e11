# The Rust client held a rejection for twice the outage before it

**Who found it.** An outside check of 0.5.0.

**How it showed.** After a node had been down for 6 s, some rejected captures ended 15 s later, as unknown.

**The cause.** A rejection waits for newer copies, for twice its own duration. That was counted from the first try. It also waited if some try had ended unknown, which no later refusal can undo.

**The fix.** Each try has its own time of sending. Once a try has ended unknown or lost its connection, the wait is 110 ms.
A first attempt checked that only at the moment of the rejection, and missed tries that were already overdue when their connection broke. Two writes still ended 7 s late.

**The tests.** `a_rejection_after_an_outage_is_not_held_for_as_long_again`, and the test after it.

**The cost.** 14 more bytes for each open try.
