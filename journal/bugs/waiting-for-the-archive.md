# Five waits for the archive that are still open

None loses data or gives a wrong answer. They were found by independent readings, and while designing [the mend](../archive-copies.md). The options below were weighed, and none was built.

**A resend waits for an object that its leader has lost,** for as long as the group has only two voters. A lookup [gets the outcome](reads-of-the-archive-held-others-up.md) from a follower.
Followers that did so for transfers would search their disks for every transfer that is sent to them by mistake. Test: `known_bug_a_resend_waits_for_an_object…`.

**A write-off beside lost objects leaves its group read-only.** It must ask every other group for the legs that it lost. If one of them can read an object on no replica, that search never ends.
Passing over the object could pay a half-applied transfer twice. One lost object no longer does this, since it is mended. Test: `known_bug_a_write_off_beside_lost_objects…`.

**Replicas that each have a different bad object are not mended.** That needs a run to be rebuilt from a peer's other runs. Test: `known_bug_replicas_that_all_have_a_bad_object…`.

**A replica that gives itself up for a bad object has no vote until it is filled.** If another disk is lost just then, the group waits for an operator. The audit's episode `archive-rots` showed that.
Installing the copy over the old book would keep its log and its vote. Test: `known_bug_a_replica_that_gives_itself_up…`.

**An object for which the server never answers passes for an outage,** as an independent test found with one that had rotted inside MinIO. Reads now try its copies, but it is not mended. Test: `known_bug_an_object_that_the_store_never_answers_for…`.
