# New transfers waited for the archive

**Found by** an independent test of the archive, on real processes. The narrower case, of a low id among rising ones, was a documented exception.

**How it showed.** Ids were a prefix and 64 random bits, and one trial payment had the id 1. While the store was away, none of 200 new transfers got an answer.

**Cause.** A run's identities left the disk if its last ids lay in the upper half of its range, or a later run lay wholly above it. That was a guess, and nothing undid it. Every new id within that range then needed the store.

**Fix.** Identities always stay, and the guess is deleted. No evidence about past ids can rule out the next one. Keeping only the filter was rejected: each lets one new id in a thousand through, and a book can have thousands of stubs.
Stubs of 0.3.0 get their identities back in the background, if all fit in a quarter of the spare disk. A union that was made without them is then no longer used.

**Tests.** `a_new_transfer_needs_no_object_store_whether_ids_rise_or_not` now also asks for ids among the old ones, and failed before. `a_bare_stub_gets_its_identities_back_and_no_union_hides_them` is for old stubs.

**Cost,** reasoned and not measured. With rising ids a disk keeps about an eighth of what is written, as it always did with random ids, where it kept a hundredth. A copy of a replica grows likewise.

**Left.** Hashes have 48 bits, so a new id needs the store if it shares one with an archived id: one in 280,000 in a group that has archived a billion.
The 226,558 requests that [one run](../archive.md#figures) missed were not traced. That host's load was over 100, and no fault was injected.
