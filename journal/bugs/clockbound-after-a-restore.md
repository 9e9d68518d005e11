# `clockbound` published a false bound after a restore

**Who found it.** A reading of which processes watch the host's signal.

**How it showed.** With a file in the place of VMClock, ClockBound's own client still called the bound synchronised after the host had reported a restore. On a real guest it would be off by the time since the snapshot, until the masters next answered.

**The cause.** `clockbound` read neither signal, and told its readers not to read VMClock.

**The fix.** Each bound carries VMClock's disruption marker, which readers compare for themselves, since they may run first. At any change of the marker or of the generation, `clockbound` publishes "unknown" and starts its clock anew.

**The cost.** Where `clockbound` can read `/dev/vmclock0`, a reader that cannot gets an error. The unit makes the device readable to all. A live migration costs one round of the masters.

**The test** is `no_bound_from_before_a_restore_is_believed_after_it` in `timekeeper/src/clockbound.rs`. It has not run on a real guest.
