//! The time settings of cluster files up to format 27, and what takes their place.
//!
//! Such a file still parses, so that clients and `meridian upgrade check` can use it. No process starts on it.

use std::collections::BTreeSet;

use meridian_time::Timestamp;

use crate::validate::POLL_MS_MAX;
use crate::{ClusterFile, Result};

const OLD_POLL_MS_MAX: u32 = 10_000;

impl ClusterFile {
    pub(crate) fn has_old_time_settings(&self) -> bool {
        let is_old = self.formats.iter().all(|it| it.format <= 27);
        let polls_rarely =
            (POLL_MS_MAX + 1..=OLD_POLL_MS_MAX).contains(&self.settings.clock_poll_ms);
        is_old
            && (polls_rarely
                || self.settings.time_offset_s > 0
                || self.references.iter().any(|it| it.state_file.is_some())
                || self.masters.iter().any(|it| it.external))
    }

    /// The keys that only such a file may have.
    pub(crate) fn old_time_key(&self) -> Option<&'static str> {
        let keys = [
            (self.settings.time_offset_s > 0, "`time_offset_s` has given way to `time_floor_s`"),
            (
                self.references.iter().any(|it| it.state_file.is_some()),
                "a reference has no `state_file`",
            ),
            (
                self.masters.iter().any(|it| it.external || it.keyless),
                "no master is `external` or `keyless`: give it a `source` instead",
            ),
        ];
        keys.into_iter().find_map(|(is_there, problem)| is_there.then_some(problem))
    }

    /// Fails unless a process of this release can keep time by it.
    pub fn check_time_is_migrated(&self, name: &str) -> Result<()> {
        if !self.has_old_time_settings() {
            return Ok(());
        }
        Err(self.faulty(format!(
            "it has the time settings of an earlier release. Run `meridian migrate --cluster {} --name {name}`",
            self.path.display()
        )))
    }

    /// The same file with today's time settings, and what the operator should know of those. Fails with the edit
    /// to make, where only the operator can choose.
    pub fn with_new_time_settings(&self) -> Result<(Self, Vec<String>)> {
        let (mut next, mut notes) = (self.clone(), Vec::new());
        if let Some(master) = self.masters.iter().find(|it| it.external) {
            return Err(self.faulty(format!(
                "nodes now ask only Meridian's masters, and `{}` is `external`. For each such server, run a master: \
                 in its [[masters]] entry, set `machine` and `address` to a host and a UDP port for `meridian master`, \
                 delete `external` and `keyless`, and add `source = {{ ntp = \"{}\" }}`. Give that host this file and \
                 secrets/ntp.key. Make the edit on every host while the nodes are stopped",
                master.name, master.address
            )));
        }
        let hosts = BTreeSet::from_iter(self.references.iter().map(|it| &it.address.host));
        if hosts.len() > 1 && self.references.iter().any(|it| it.state_file.is_some()) {
            if self.regions > 1 {
                return Err(self.faulty(
                    "references on several hosts no longer keep one time, and several regions need a common source. \
                     Delete the [[references]], and give each master `source = { ntp = \"SERVER:123\" }`. Make the \
                     edit on every host while the nodes are stopped"
                        .into(),
                ));
            }
            next.references.clear();
            notes.push(
                "The masters now keep time among themselves. Disable the references' services."
                    .into(),
            );
        }
        next.references.iter_mut().for_each(|it| it.state_file = None);
        if std::mem::take(&mut next.settings.time_offset_s) > 0 {
            notes.push("`time_offset_s` is gone. The masters start above the ledger's time, and book the difference.".into());
        }
        if next.settings.clock_poll_ms > POLL_MS_MAX {
            next.settings.clock_poll_ms = POLL_MS_MAX;
            notes.push(format!("`clock_poll_ms` is now {POLL_MS_MAX}, which is the most."));
        }
        next.validate().map(|()| (next, notes))
    }

    /// Converts the file as it now is on disk, and keeps the masters that read it above `used`. Returns it, with notes.
    pub fn migrate_time(&self, used: Timestamp) -> Result<(Self, Vec<String>)> {
        let mut said = Vec::new();
        let next = self.rewrite(|current| {
            let (mut next, notes) = current.with_new_time_settings()?;
            let floor = u32::try_from(used.as_nanos().unsigned_abs().div_ceil(1_000_000_000))
                .unwrap_or(u32::MAX);
            (next.settings.time_floor_s, said) = (floor.max(next.settings.time_floor_s), notes);
            Ok(next)
        })?;
        Ok((next, said))
    }
}
