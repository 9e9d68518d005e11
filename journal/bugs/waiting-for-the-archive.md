# Three waits for the archive that are still open

None loses data or gives a wrong answer. The first two were found by independent readings, and while designing [the mend](../archive-copies.md). [Three others](replica-given-up-for-an-object.md) have been mended.

**A write-off beside lost objects leaves its group read-only.** It must ask every other group for the legs that it lost. If one of them can read an object on no replica, that search never ends.
In one run that object has the credit of a transfer that the write-off lost. In another it has a credit of the same amount under another id. Nothing that is left names the id, so to go on could pay a resend twice.
It takes the loss of all three copies of that history. Test: `known_bug_a_write_off_beside_lost_objects…`.

**Replicas that each have a different bad object are not mended,** since a mend copies a whole book. Rebuilding one run, as a peer's rows of that period less those of our other runs, was worked out and not built:

- A stub's digest includes tallies that the base has merged. The result could be checked only against the sum of all stubs, by reading the whole archive.
- Runs overlap in time. If two neighbours are lost, nothing says which had a posting, and the totals of every stub between them depend on that.

Test: `known_bug_replicas_that_all_have_a_bad_object…`.

**A group stops if its only current replica has a bad object.** One voter is dead, and the other is too far behind for the log. It refuses the copy, which would replace the last readable history of that period. That lasts until the dead voter or the object is back.
Seeds of the simulator in which one node kept losing objects found it. It needs the same rebuilding of one run. Test: `known_bug_a_bad_object_of_the_only_current_replica…`.
