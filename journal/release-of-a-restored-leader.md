# A release of a restored leader keeps its second entry

This is open.

A leader's machine that is put back to a snapshot of its memory logs a [second entry for one place](two-futures-of-a-term.md). When it recovers, it waits to compare its log with every voter's.

**How it shows.** The one voter that has the first entry, a confirmed transfer, is down. An operator runs `release --accept-data-loss`, and the group commits the second entry. When the voter returns, its log seems to match, and the replicas differ.

**Why it cannot be fixed.** Let the machine also reboot, and take two runs. In one it was restored, and its last entry is a second one. In the other it never was, and that entry is a transfer which it confirmed with the voter that is down.
The two nodes that are up read the same in both. To drop the entry loses a transfer in the second run, and to refuse leaves the group down when a voter is gone for good. A release is the operator's word that this is the second run.
Even without the entry, a release of an old disk loses the transfer that only the absent voter has.

**So** never release a node that was restored, as the [promises](../docs/promises.md#what-is-assumed) assume. Start the voter. If it must be given up, see that it never returns with its data.

**The test** is `known_bug_a_release_of_a_restored_leader_keeps_its_second_entry` in `sim/tests/membership/second_entries.rs`.
