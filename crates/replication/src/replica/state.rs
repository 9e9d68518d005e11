//! How far a replica has come since its start.
//!
//! ```text
//! start ──> Recovering ──> CatchingUp ──> Rejoined
//! ```
//!
//! From any of these, a new incarnation goes back to `Recovering`, and damage leads to `Withdrawn`.

use meridian_protocol::wire::LogEnd;

use super::Replica;
use super::rejoin::Rejoin;

pub enum State {
    /// It takes no message of Raft's until it knows what it may have forgotten: see `rejoin`.
    Recovering {
        heard: Rejoin,
        disk: Disk,
    },
    /// It follows a leader, and votes as if its log reached `target`.
    CatchingUp {
        heard: Rejoin,
        disk: Disk,
        target: LogEnd,
    },
    Rejoined,
    /// It is damaged, and only answers polls until it is erased: see `withdrawal`.
    Withdrawn {
        heard: Rejoin,
    },
}

#[derive(Clone, Copy, PartialEq)]
pub enum Disk {
    /// It has all that the replica ever promised: see `clean_restart`.
    Proved,
    /// The operator says so, and it had rejoined under this mark: see `release`.
    Trusted {
        rejoined_in: u32,
    },
    MayBeOld,
    /// The replica began blank, in this start or an earlier one, and has not rejoined since.
    Refilling,
}

impl State {
    pub fn starting(disk: Disk) -> Self {
        Self::Recovering { heard: Rejoin::default(), disk }
    }

    pub fn withdrawn() -> Self {
        Self::Withdrawn { heard: Rejoin::default() }
    }

    pub fn begin_incarnation(&mut self) {
        *self = match self {
            Self::Withdrawn { .. } => Self::withdrawn(),
            _ if self.disk() == Disk::Refilling => Self::starting(Disk::Refilling),
            _ => Self::starting(Disk::MayBeOld),
        }
    }

    pub fn disk(&self) -> Disk {
        match *self {
            Self::Recovering { disk, .. } | Self::CatchingUp { disk, .. } => disk,
            Self::Rejoined => Disk::Proved,
            Self::Withdrawn { .. } => Disk::MayBeOld,
        }
    }

    /// Returns whether `target` is the first, or lower than the last.
    pub fn lower_target(&mut self, target: LogEnd) -> bool {
        let is_lower = self.target().is_none_or(|before| target < before);
        match self {
            Self::Recovering { heard, disk } | Self::CatchingUp { heard, disk, .. } if is_lower => {
                *self = Self::CatchingUp { heard: std::mem::take(heard), disk: *disk, target };
                true
            }
            _ => false,
        }
    }

    pub fn target(&self) -> Option<LogEnd> {
        match *self {
            Self::CatchingUp { target, .. } => Some(target),
            _ => None,
        }
    }

    /// What peers have said since its start, until it has rejoined.
    pub fn heard(&self) -> Option<&Rejoin> {
        match self {
            Self::Recovering { heard, .. }
            | Self::CatchingUp { heard, .. }
            | Self::Withdrawn { heard } => Some(heard),
            Self::Rejoined => None,
        }
    }

    pub fn heard_mut(&mut self) -> Option<&mut Rejoin> {
        match self {
            Self::Recovering { heard, .. }
            | Self::CatchingUp { heard, .. }
            | Self::Withdrawn { heard } => Some(heard),
            Self::Rejoined => None,
        }
    }
}

impl Replica {
    /// One that has withdrawn never ends its recovery.
    #[inline]
    pub fn is_recovering(&self) -> bool {
        matches!(self.state, State::Recovering { .. } | State::Withdrawn { .. })
    }

    #[inline]
    pub fn has_rejoined(&self) -> bool {
        matches!(self.state, State::Rejoined)
    }

    pub(super) fn has_withdrawn(&self) -> bool {
        matches!(self.state, State::Withdrawn { .. })
    }

    /// Whether it may have only a part of what it acknowledged before it lost its data.
    pub fn is_refilling(&self) -> bool {
        self.state.disk() == Disk::Refilling
    }

    /// Whether it is known to have all that it ever acknowledged.
    pub fn is_intact(&self) -> bool {
        self.state.disk() == Disk::Proved
    }

    /// Whether we may vote for a candidate whose log ends there.
    pub(super) fn may_support(&self, log: LogEnd) -> bool {
        self.has_rejoined() || self.state.target().is_some_and(|target| log >= target)
    }
}
