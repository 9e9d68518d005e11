//! The format in which a cluster was founded, and those that it took on while formats were epochs of its file.
//!
//! They are part of the history that signatures cover, so they stay as they are. The format in force is that of the
//! release: data folders and the peers' greetings carry it.

use meridian_model::{FORMAT, Format, RELEASE};
use serde::{Deserialize, Serialize};

use crate::{ClusterFile, Error, Result};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Upgrade {
    pub epoch: u32,
    pub format: Format,
    /// So that an older one can say what to install.
    pub release: String,
}

impl Upgrade {
    pub fn to_this_release() -> Self {
        Self { epoch: 0, format: FORMAT, release: RELEASE.into() }
    }
}

impl ClusterFile {
    /// Fails if a later format has founded the cluster. Clients need not ask.
    pub fn check_release(&self) -> Result<()> {
        match self.formats.last().filter(|it| it.format > FORMAT) {
            Some(Upgrade { format, release, .. }) => {
                Err(Error::OtherRelease { format: *format, advice: format!("Install {release}") })
            }
            None => Ok(()),
        }
    }

    pub(crate) fn formats_until(&self, epoch: u32) -> impl Iterator<Item = &Upgrade> {
        self.formats.iter().filter(move |it| it.epoch <= epoch)
    }

    pub(crate) fn check_formats(&self) -> std::result::Result<(), String> {
        let is_sound =
            |it: &Upgrade| it.epoch <= self.epoch && crate::validate::is_plain_name(&it.release);
        let rises = |old: &Upgrade, new: &Upgrade| old.epoch < new.epoch && old.format < new.format;
        if self.formats.iter().all(is_sound) && self.formats.is_sorted_by(rises) {
            return Ok(());
        }
        Err("its [[formats]] have been edited: put the earlier ones back".into())
    }
}
