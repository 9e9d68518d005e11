# A limit on debits stalled every node

**Who found it.** An outside check of 0.5.0.

**How it showed.**
- A wallet with 15 million postings got a limit. Each leader in turn stood still for seconds and was deposed, and unrelated wallets waited up to 16 s.
- After 10 million credits a limited merchant's debit waited 11 s, and again after each change of leader.
- A debit whose window had 2,000 archived postings got no outcome in a minute.
- Beside one undecided credit from a stopped group, a busy limited wallet could pay nothing.

**The cause.** The leader added up the window's postings one by one. Its bound on rows was for each debit and not for each turn, it fetched from the archive a chunk at a time, and it read all that lay above the oldest claim again at each try.

Reading the code showed a fifth case. A page of 4,096 postings that all shared a timestamp covered none of them, so the lane asked for it again for ever. We did not make so many ties on real processes.

**The fix.** History has [sums of debits](../sums-of-debits.md), and each turn has one budget. The pages are gone.

**The tests.** `store/src/testing/debits.rs` has long runs, many stubs, runs of format 28 and 6,000 ties. `operations/budget.rs` has a burst, and shows that the simulator objects without the budget.

**The cost.** About 10 bytes for each leaf of postings, and a second table in each archived object of totals.
