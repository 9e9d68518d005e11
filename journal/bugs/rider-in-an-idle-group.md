# A debit rode on a stuck credit in an idle group

**Who found it.** The stories of stuck claims. It was a known issue.

**How it showed.** A stopped group left a credit undecided. The wallet's next debit spent that credit long afterwards, and held up its other debits for 250 ms.

**The cause.** Nothing rides on an old claim, but age was measured from the group's highest stamp. That stands still while the group logs nothing.

**The fix.** It is measured from the stamp that the debit would get. That costs nothing.

**The test** is `no_debit_rides_on_a_stuck_credit_in_an_idle_group`.
The story of a late copy in `dependency_cycles.rs` needs just such a ride, so it runs with this rule switched off, and is otherwise as it was.
