# The check of write-offs objected to a deposed leader

By the trace this is a fault of the simulator. It is not mended.

**How it showed.** Seed 16399849 said that a node led with the commits up to entry 132, although another had them up to 139. That would be a write-off that passed over a better copy.

**The cause.** Two nodes had been written off 40 s before, and had returned at once. Nobody took over, but the check went on waiting for that. Later a node stood in term 11 and was paused. Another won term 12, and committed.
The first woke and won term 11, by a vote that must have been late. That is harmless, since both other voters were in term 12. `is_elected` in `sim/src/world/watch.rs` allows for such a leader, but its branch for write-offs comes first and does not.

The run ends at the objection, so that leader was not seen to step down.

**The fix to try.** Send a leader of an older term, which no takeover has skipped to, to the ordinary check. To excuse every older term would weaken the check, since a real takeover can [skip to a lower one](terms-that-go-back.md).

**The test** plays the seed: `known_bug_the_check_of_write_offs_objects_to_a_deposed_leader` in `sim/tests/seeds.rs`.
