//! The separate masters that a process last went by, which it keeps for its next start.
//!
//! A running process follows a changed list only if that leaves enough masters serving. One that restarts must not jump ahead.

use std::path::PathBuf;

use crate::file::{read_sealed, write_sealed};
use crate::{ClusterFile, Master, Result};

impl ClusterFile {
    fn followed_masters_path(&self, process: &str) -> PathBuf {
        self.ceiling_path(process).with_extension("masters")
    }

    fn listed_names(&self) -> Vec<&str> {
        self.listed_masters().map(|it| &*it.name).collect()
    }

    fn last_followed_by(&self, process: &str) -> Option<Self> {
        let text = read_sealed(&self.followed_masters_path(process)).ok()??;
        Self::parse(&text, &self.path).ok().filter(|it| it.id == self.id)
    }

    /// Once the node or master of that name goes by this file.
    pub fn note_masters_followed(&self, process: &str) -> Result<()> {
        let last = self.last_followed_by(process);
        if last.as_ref().map(Self::listed_names).unwrap_or_default() == self.listed_names() {
            return Ok(());
        }
        write_sealed(&self.followed_masters_path(process), &self.to_text()?)
    }

    /// This file with the masters that the process last followed in its region, if it is one step beyond them there.
    /// One that was removed comes back only if the process `can_ask` it.
    pub fn with_masters_followed(
        &self,
        process: &str,
        region: u16,
        can_ask: impl Fn(&Self, &Master) -> bool,
    ) -> Self {
        let Some(last) = self.last_followed_by(process) else { return self.clone() };
        let only_in = |these: &Self, those: &Self| {
            let all = these.listed_masters().filter(|it| it.region == region);
            Vec::from_iter(all.filter(|it| those.master(&it.name).is_err()).cloned())
        };
        let mut before = self.clone();
        match (&only_in(self, &last)[..], &only_in(&last, self)[..]) {
            ([added], []) if added.name != process => before.masters.retain(|it| it != added),
            ([], [removed]) if removed.name != process && can_ask(&last, removed) => {
                before.masters.push(removed.clone());
                before.derive_masters();
            }
            _ => {}
        }
        Some(before).filter(|it| it.validate().is_ok()).unwrap_or_else(|| self.clone())
    }
}

#[test]
fn a_process_starts_by_its_last_list_only_if_the_file_is_one_step_beyond_that() {
    let home = tempfile::tempdir().unwrap();
    let mut all = crate::LocalLayout { masters: 6, ..Default::default() }.found(home.path(), 1000);
    all.settings.liars = 1;
    let first =
        |count: usize| ClusterFile { masters: all.masters[..count].to_vec(), ..all.clone() };
    let starts_by = |count: usize, can_ask: bool| {
        first(count).with_masters_followed("master0", 0, |_, _| can_ask).masters.len()
    };
    assert_eq!(starts_by(5, true), 5, "it has followed none");
    first(4).note_masters_followed("master0").unwrap();
    assert_eq!([3, 4, 5, 6].map(|it| starts_by(it, true)), [4, 4, 4, 6]);
    assert_eq!(starts_by(3, false), 3);
}
