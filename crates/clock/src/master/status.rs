//! What a master tells an operator of itself.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::{Span, Timestamp};
use serde::{Deserialize, Serialize};

use crate::message::{Answer, Question};
use crate::ntp::Key;
use crate::signed::{self, ANSWER, QUESTION};

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Status {
    pub stage: Stage,
    /// How far its time is ahead of its source's.
    pub offset: Span,
    /// False while an offset waits for a silent master, or for another region to see the step.
    pub is_absorbing: bool,
    /// Whether it has seen a step that another region's sources may be yet to take.
    pub awaits_step: bool,
    /// Whether it knows too little of the other regions' clocks for its nodes to answer.
    pub is_cut_off: bool,
    /// If it hears no quorum of regions: how long its nodes' answers wait for those clocks.
    pub slowed_by: Option<Span>,
    /// Whether it has lately heard its source.
    pub has_source: bool,
    pub ceiling: Timestamp,
    /// The [`digest`] of those that it counts in its region.
    pub masters: u32,
}

/// Of a set of masters, by their names.
pub fn digest<'a>(names: impl Iterator<Item = &'a str>) -> u32 {
    names.fold(0, |all, it| all.wrapping_add(crc32fast::hash(it.as_bytes())))
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(tag = "kind", rename_all = "kebab-case")]
pub enum Stage {
    Serving,
    Saving,
    NoSource,
    NoQuorum,
    Quiet {
        left: Span,
    },
    BelowFloor {
        by: Span,
    },
    /// Only more masters or an operator end this one.
    TooFewToRestart {
        region: u16,
    },
    WaitsForRegion {
        region: u16,
    },
    Retired,
}

impl fmt::Display for Stage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Serving => f.write_str("serves"),
            Self::Retired => f.write_str("is not needed, since its region is retired"),
            Self::Saving => f.write_str("waits for its disk"),
            Self::NoSource => f.write_str("waits for its source"),
            Self::NoQuorum => f.write_str("waits for a quorum of masters that agree with it"),
            Self::Quiet { left } => write!(f, "waits {left} more, until its old answers are void"),
            Self::BelowFloor { by } => write!(f, "waits {by} more, to pass a time that was used"),
            Self::TooFewToRestart { region } => {
                write!(f, "waits for more masters of region {region}, to restart the time")
            }
            Self::WaitsForRegion { region } => {
                write!(f, "waits for region {region} to restart the time")
            }
        }
    }
}

pub fn ask_status(nonce: u64, key: Option<&Key>) -> Vec<u8> {
    signed::encode(QUESTION, &Question { nonce, used_for: None, asker: None }, key)
}

/// The nonce that is answered, and the status.
pub fn decode_status(datagram: &[u8], key: Option<&Key>) -> Option<(u64, Status)> {
    let answer: Answer = signed::decode(ANSWER, datagram, key).ok()?;
    Some((answer.nonce, answer.report?.status))
}
