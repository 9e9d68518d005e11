//! A machine is put back to a snapshot of its memory and disk, or is cloned from one.
//!
//! Its host signals that with a new generation, and no clock plays any part. So the stories do all that could hide a
//! restore from clocks, and `look_alikes` has the faults that clocks could take for one.

mod clones;
mod disguises;
mod forks;
mod late_answers;
mod leaders;
mod learners;
mod look_alikes;
mod newcomers;
mod old_hosts;
mod reboots;
mod recovery;
mod scene;
#[allow(dead_code)]
#[path = "../membership/story.rs"]
mod story;
