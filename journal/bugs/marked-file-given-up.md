# A mark that named a file which was gone

**How it showed.** In seed 1740 of the simulator one node of three was down, and the process of a second restarted. Its disk had lost nothing, but its [mark](../restart-proofs.md) was not believed, so every group waited for the third node.

**The cause.** A mark names a frame of the log, and a start must find that frame. The log's upkeep had given up its file before the mark had moved on, since no lane hears of the upkeep's own writes.
The next start deleted the file and was cut short. The one after it could no longer tell that its log had come that far.
At the usual sizes the newest file is given up so soon only if damage was found in it.

**The fix.** The node tells its store what the mark names, once that is saved. The upkeep leaves that file and all later ones alone.

**What it costs.** A file may go up to 200 ms later.

**The tests** are `a_start_that_is_cut_short_leaves_the_file_that_the_mark_names` in `store/src/log/power_cuts.rs`, and that seed.
