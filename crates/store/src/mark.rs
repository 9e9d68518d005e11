//! The proof that a disk is not an old one, for a node whose process has merely restarted.
//!
//! The node keeps a *mark* in its machine's memory, which outlives the process and not a reboot. It
//! advances the mark after each sync, before any lane hears of that sync. So a log that reaches the mark
//! has every vote and acknowledgement that was ever sent. `models/mark.pml` has the argument.
//!
//! A virtual machine that is restored from a snapshot has an old mark beside its old disk, and the two fit.
//! But its host reports a new [`Generation`], and the mark has the old one. No clock plays any part.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_engine::ProvedPast;
use meridian_time::Generation;

use crate::LogPosition;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    /// For [`Config::mark_id`](meridian_engine::Config::mark_id). Each start that the mark proves keeps it.
    pub id: u32,
    pub generation: Generation,
    pub log: LogPosition,
    /// The last that the node has saved. A backup may have all of an idle log, and yet an older proof.
    pub past: ProvedPast,
}

/// Why a start is treated as one from an old disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unproved {
    NoMark,
    ShortLog,
    /// It must be in the [`RestoreRecord`](crate::RestoreRecord) before the mark is replaced.
    Restored,
}

impl fmt::Display for Unproved {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::NoMark => "it has no mark from this boot to go by",
            Self::ShortLog => "its log ends before the mark",
            Self::Restored => "its machine was restored from a snapshot, or cloned",
        })
    }
}

impl Mark {
    /// For a start that is not proved. No snapshot of the machine may make it draw `random` again.
    pub fn new(random: u32, generation: Generation, log: LogPosition) -> Self {
        Self { id: random.max(1), generation, log, past: ProvedPast::default() }
    }

    /// Returns the mark that a start has `found`, if that proves its disk.
    pub fn judge(
        found: Option<Self>,
        generation: Generation,
        is_restore_recorded: bool,
        log_had_reached: impl FnOnce(LogPosition) -> bool,
    ) -> Result<Self, Unproved> {
        if is_restore_recorded || found.as_ref().is_some_and(|it| it.generation != generation) {
            return Err(Unproved::Restored);
        }
        let mark = found.ok_or(Unproved::NoMark)?;
        if log_had_reached(mark.log) { Ok(mark) } else { Err(Unproved::ShortLog) }
    }

    /// The proof that a start goes by.
    pub fn past_or(&self, on_disk: ProvedPast) -> ProvedPast {
        if self.past.time > on_disk.time { self.past } else { on_disk }
    }
}

#[test]
fn a_mark_proves_only_a_log_that_reaches_it_on_a_machine_that_was_not_restored() {
    let (first, second) = (Generation::default(), Generation::default().next());
    let mark = Mark::new(7, first, LogPosition::default());
    for (found, generation, is_recorded, has_log, expected) in [
        (Some(&mark), first, false, true, Ok(mark.clone())),
        (Some(&mark), first, false, false, Err(Unproved::ShortLog)),
        (Some(&mark), second, false, true, Err(Unproved::Restored)),
        (Some(&mark), second, false, false, Err(Unproved::Restored)),
        (Some(&mark), first, true, true, Err(Unproved::Restored)),
        (None, first, true, true, Err(Unproved::Restored)),
        (None, second, false, true, Err(Unproved::NoMark)),
    ] {
        assert_eq!(Mark::judge(found.cloned(), generation, is_recorded, |_| has_log), expected);
    }
}
