# The check of write-offs objected to a deposed leader

This was a fault of the simulator, and is mended.

**How it showed.** Seed 16399849 said that a node led with the commits up to entry 132, although another had them up to 139. That would be a write-off that passed over a better copy.

**The cause.** Two nodes had been written off 40 s before, and had returned at once. Nobody took over, but the check went on waiting for that. Later a node stood in term 11 and was paused. Another won term 12, and committed.
The first woke and won term 11, by a vote that must have been late. That is harmless, since both other voters were in term 12. `is_elected` in `sim/src/world/watch.rs` allows for such a leader, but its branch for write-offs comes first and does not.

**The fix.** A leader whose term is less than 64 below that of the newest commit goes to the ordinary check. To excuse every older term would weaken the check, since a real takeover can [skip to a lower one](terms-that-go-back.md).

**The test** is `the_check_of_write_offs_does_not_object_to_a_deposed_leader` in `sim/tests/membership/written_off.rs`. Before the fix it drew the seed's objection. Now it runs on, and that leader steps down with nothing lost.
