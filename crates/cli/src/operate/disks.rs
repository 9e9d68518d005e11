//! What `meridian status` says of the room on a node's disk.

use meridian_api::pb::DiskSpace;
use meridian_api::pb::disk_space::State;
use serde::Serialize;

#[derive(Serialize)]
pub struct DiskReport {
    pub used_percent: u64,
    total_bytes: u64,
    free_bytes: u64,
    reserve_bytes: u64,
    /// `ample`, `filling`, `low` or `full`.
    state: &'static str,
    #[serde(skip)]
    consequence: Option<String>,
}

impl From<DiskSpace> for DiskReport {
    fn from(space: DiskSpace) -> Self {
        let DiskSpace { total_bytes, free_bytes, reserve_bytes, .. } = space;
        let spare_mib = free_bytes.saturating_sub(reserve_bytes) >> 20;
        let (state, consequence) = match space.state() {
            State::Ample => ("ample", None),
            State::Filling => ("filling", Some(format!("has {spare_mib} MiB left for transfers"))),
            State::Low => ("low", Some("has no room for new transfers".into())),
            State::Full => ("full", Some("has no room even to follow its peers".into())),
        };
        let used_percent = 100 * total_bytes.saturating_sub(free_bytes) / total_bytes.max(1);
        Self { used_percent, total_bytes, free_bytes, reserve_bytes, state, consequence }
    }
}

impl DiskReport {
    /// In words that follow "the disk".
    pub fn warning(&self) -> Option<String> {
        Some(format!("is {}% full, and {}", self.used_percent, self.consequence.as_ref()?))
    }
}
