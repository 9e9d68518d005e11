# Steps that were too small to be a break hid a restore

**How it showed.** The sources stepped back by 90 ms, and a machine that heard no master was put back by 170 ms. Its peer's frames seemed only 80 ms ahead, so it voted, and a confirmed transfer was lost.
So it did after ten steps forward of 80 ms that its peer had missed, and one step back with a restore of 800 ms.

**The cause.** Peers [meet anew](peer-with-no-old-line.md) after a step, but each reading was compared only with the one before, and anything under 100 ms counted for nothing.

**The fix.** Moves add up. Once the time has fallen by 50 ms more than drift explains, the mark gets a new id. Once it has risen by as much, a lane meets its peers anew. A restore takes at least 150 ms, so over 100 ms of it still show.

**What it costs.** A step or a counter's jump of 50 to 100 ms now costs a meeting: up to 100 ms and a round trip, or 500 ms under stock servers. No proof is given up for it.

**The tests** are `a_step_back_that_is_too_small_to_be_a_break_hides_no_restore` and `nor_do_small_steps_forward_that_a_peer_has_missed` in `sim/tests/membership/blurred.rs`. `models/era.pml` has steps of one size only, and has not changed.
