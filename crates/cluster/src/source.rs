//! A real source of time, which a master follows in place of the references.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::Address;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Source {
    /// It states its own bound.
    Ntp(Address),
    Ptp(PtpDevice),
}

/// A PTP hardware clock. It states no bound, so it needs one of the two errors, and has their sum.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PtpDevice {
    pub device: PathBuf,
    /// The operator's word on how far it can be from true time.
    pub error_us: Option<u32>,
    /// A file in which its driver gives the present bound in nanoseconds, such as `phc_error_bound`.
    pub error_file: Option<PathBuf>,
    /// How far it is ahead of UTC, which is 37 s if it keeps TAI.
    #[serde(default)]
    pub ahead_s: i16,
}

impl Source {
    /// From `HOST` or `HOST:PORT`.
    pub fn ntp_server(server: &str) -> Result<Self, String> {
        server.parse().or_else(|_| Address::new(server, 123).to_string().parse()).map(Self::Ntp)
    }
}
