//! What protects a machine against being restored from a snapshot, and how a master or reference is asked.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::ntp::Key;
use crate::signed::{self, ABOUT_PROTECTION};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Protection {
    /// VMClock's generation counter.
    VmClock,
    /// VMClock's disruption marker, which a live migration changes too.
    VmClockMarker,
    /// QEMU's generation ID, with the operator's word that each restore changes it.
    GenerationId,
    /// No hypervisor could restore it.
    BareMetal,
    /// Only the operator's word that it is never restored.
    Never,
}

impl Protection {
    /// As `meridian status` shows it.
    pub fn name(self) -> &'static str {
        match self {
            Self::VmClock => "vmclock",
            Self::VmClockMarker => "vmclock-marker",
            Self::GenerationId => "generation-id",
            Self::BareMetal => "bare-metal",
            Self::Never => "never",
        }
    }
}

/// A question, or with `answer` its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inquiry {
    pub nonce: u64,
    pub answer: Option<Protection>,
}

impl Inquiry {
    pub fn encode(&self, key: Option<&Key>) -> Vec<u8> {
        signed::encode(ABOUT_PROTECTION, self, key)
    }

    pub fn decode(datagram: &[u8], key: Option<&Key>) -> Option<Self> {
        signed::decode(ABOUT_PROTECTION, datagram, key).ok()
    }
}
