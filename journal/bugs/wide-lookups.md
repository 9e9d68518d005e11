# Lookups of wide operations stopped other payers

**Who found it.** An independent test of the API port, on real processes.

**How it showed.** One payer kept 4,000 lookups of 1,000-leg holds open on each of three nodes. Other payers' transfers ended as unknown after 10 s, and groups had 10 to 40 elections.

**The cause.** A lookup has a weight of 1, whatever it finds, and a payer's are not metered. Each answer has all the legs, and shares the links between nodes with replication.

**The fix.** Only the replica that reads the outcome knows its size. It charges the legs against a limit like that of [wide captures](wide-captures.md), and refuses the rest as `wide_transfers` (`protocol/src/wide_draws.rs`).
It remembers which identities are wide, so a refusal takes no read. Before `upgrade finalize` the front is told to ask again instead.

A smaller number of lookups under way at the API port would have covered this too. But lookups of a stopped group would then fill it, and across regions it would slow ordinary ones.

**The test** is `lookups_count_against_a_limit_by_the_legs_that_they_find`. The first case, on two cores, had a longest wait of 3.0 s and four elections. It now has 0.35 s and none, against 0.39 s with holds of two legs.

**The cost.** A node answers about 125 lookups a second of 1,000 legs, which a statement with references also counts against. Up to 64 legs nothing is limited. The limit is shared by owners, so a flood over many owners can keep out others' wide lookups.

**Other small requests.** A resend or a conflict reads the wide outcome too, but its answer is small. `Draws` and `Holds` are pages, which are metered and read in the time for bulk reads.

## A bug that this fix caused (open)
An independent test of the fix paid 20 payrolls of 1,000 legs. Then 30 payees read their newest 20 lines with references, all at once. 27 and 29 were refused, after up to 42 s. Before, all were done in 0.2 s.
A statement looks up each line, and is charged for all its legs although it wants only the reference. One refused line discards the page, and the next try pays again.
It needs a query that returns only the reference. The limit stays meanwhile, since without it one caller can stop all payments.
