//! A machine is put back to a snapshot of its memory and disk, or is cloned from one.
//!
//! Its host signals that with a new generation, and no clock plays any part. So the stories do all that could hide a
//! restore from clocks, and `false_alarms` has the faults that clocks could take for one.

mod clones;
mod even_voters;
mod false_alarms;
mod forks;
mod hidden_from_clocks;
mod late_answers;
mod leaders;
mod learners;
mod newcomers;
mod old_hosts;
mod reboots;
mod recovery;
mod scene;
#[allow(dead_code)]
#[path = "../membership/story.rs"]
mod story;
