# Lookups of wide operations stopped other payers

**Who found it.** An independent test of the API port, on real processes.

**How it showed.** One payer kept 4,000 lookups of 1,000-leg holds open on each of three nodes. Other payers' transfers ended as unknown after 10 s, and groups had 10 to 40 elections.

**The cause.** A lookup has a weight of 1, whatever it finds, and a payer's are not metered. Each answer has all the legs, and shares the links between nodes with replication.

**The fix.** Only the replica that reads the outcome knows its size. It charges the legs against a limit like that of [wide captures](wide-captures.md), and refuses the rest as `wide_transfers` (`protocol/src/wide_draws.rs`).
It remembers which identities are wide, so a refusal takes no read. Before `upgrade finalize` the front is told to ask again instead.

A smaller number of lookups under way at the API port would have covered this too. But lookups of a stopped group would then fill it, and across regions it would slow ordinary ones.

**The test** is `lookups_count_against_a_limit_by_the_legs_that_they_find`. The first case, on two cores, had a longest wait of 3.0 s and four elections. It now has 0.35 s and none, against 0.39 s with holds of two legs.

**The cost.** A node answers about 125 lookups a second of 1,000 legs. Up to 64 legs nothing is limited. It is [shared by tokens](wide-captures.md).

**Other small requests.** A resend or a conflict reads the wide outcome too, but its answer is small. `Draws` and `Holds` are pages, which are metered and read in the time for bulk reads.

## A bug that this fix caused
**How it showed.** An independent test of the fix paid 20 payrolls of 1,000 legs. Then 30 payees read their newest 20 lines with references, all at once. 27 and 29 were refused, after up to 42 s. Before, all were done in 0.2 s.

**The cause.** A statement looked up each line, and was charged for all its legs although it wants only the reference.

**The fix.** It asks `Query::Reference`, which is new in format 27. That is a lookup in every other way, but its answer has no legs and is not limited.
Before `upgrade finalize` the front asks a lookup once. If it is told to ask again, the statement reads that line from the journal, whose pages take turns.

| option | why not |
|---|---|
| Always read the journal, or a new kind of page | A page waits for open Prepares, so for stopped groups. Two statements that wait would fill their role's limit on pages or past reads. |
| Charge a reference less | A flood would still get statements refused. |

**The tests** are `payees_of_wide_payrolls_read_their_references_at_once_and_meet_no_limit` and `no_reference_of_a_wide_transfer_is_refused_or_put_off_in_either_format`.
The first case, on three nodes of one lane, took 4.7 s with the limit. It now takes 0.13 s, and 0.10 s before finalize.

**The cost.** The leader still unpacks the whole outcome, as it does for a resend. The limit on long reads bounds that to 2,048 at once for each role and node.
One caller kept 96 statements of 1,000 such lines under way, on five cores of an overloaded machine. It got 95,000 references a second. Other payments took 88 ms at the median instead of 7, and 0.39 s at most.
Before finalize they took 10 ms, and 0.07 s at most. A statement then still uses up its owner's share of wide lookups.
