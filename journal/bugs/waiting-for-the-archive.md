# Three waits for the archive that are still open

None loses data or gives a wrong answer. The first two were found by an independent reading, and the third while designing [the mend](../archive-copies.md). The options below were weighed, and none was built.

**Reads that wait for a store that is down use up their limit of past reads.** With about 2,000 waiting, a read of a recent timestamp that shares that limit is refused.
Giving the place back early, as pages do, would let them fill the lanes and refuse payments. A limit of their own needs the front to know which reads will need the archive, and for a lookup only the replica knows.
The likely fix is a refusal that the replica sends at once. Test: `known_bug_reads_that_wait_for_the_archive…`.

**A write-off beside lost objects leaves its group read-only.** It must ask every other group for the legs that it lost. If one of them can read an object on no replica, that search never ends.
Passing over the object could pay a half-applied transfer twice. One lost object no longer does this, since it is mended. Test: `known_bug_a_write_off_beside_lost_objects…`.

**Replicas that each have a different bad object are not mended.** That needs a run to be rebuilt from a peer's other runs. Test: `known_bug_replicas_that_all_have_a_bad_object…`.
