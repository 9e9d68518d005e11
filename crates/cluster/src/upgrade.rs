//! Which format the cluster has had since which epoch, and which releases can serve in it.

use meridian_model::{FORMAT, FORMAT_MIN, Format, RELEASE};
use serde::{Deserialize, Serialize};

use crate::{ClusterFile, Error, Result};

/// A file that names no format is from 0.1.0, and `meridian migrate` brings its folders to this one.
const MIGRATED: Format = 25;

/// From `epoch` on, the cluster has `format`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Upgrade {
    pub epoch: u32,
    pub format: Format,
    /// The release that founded or finalized it, so that an older one can say what to install.
    pub release: String,
}

impl Upgrade {
    pub fn to_this_release() -> Self {
        Self { epoch: 0, format: FORMAT, release: RELEASE.into() }
    }
}

impl ClusterFile {
    pub fn format(&self) -> Format {
        self.formats.last().map_or(MIGRATED, |it| it.format)
    }

    /// Fails unless this release can run a node of the cluster, or change its file. Clients need not ask.
    pub fn check_release(&self) -> Result<()> {
        let advice = match self.formats.last() {
            Some(last) if last.format > FORMAT => format!("Install {}", last.release),
            _ if self.format() < FORMAT_MIN => format!(
                "Install the release that CHANGELOG.md gives for format {} on every node, and run \
                 `meridian upgrade finalize`",
                self.format() + 1
            ),
            _ => return Ok(()),
        };
        Err(Error::OtherRelease { format: self.format(), advice })
    }

    pub(crate) fn formats_until(&self, epoch: u32) -> impl Iterator<Item = &Upgrade> {
        self.formats.iter().filter(move |it| it.epoch <= epoch)
    }

    pub(crate) fn check_formats(&self) -> std::result::Result<(), String> {
        let is_sound = |it: &Upgrade| {
            it.epoch <= self.epoch
                && it.format >= MIGRATED
                && crate::validate::is_plain_name(&it.release)
        };
        let rises = |old: &Upgrade, new: &Upgrade| old.epoch < new.epoch && old.format < new.format;
        if self.formats.iter().all(is_sound) && self.formats.is_sorted_by(rises) {
            return Ok(());
        }
        Err("its [[formats]] are not as `meridian upgrade finalize` writes them".into())
    }
}
