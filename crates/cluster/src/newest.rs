//! The newest epoch that a node has followed, which it keeps in its data folder.
//!
//! Whatever manages a host's configuration can put an older cluster file back. That must not undo a revocation, a
//! write-off or a change of the nodes. So the history comes from the folder if it is newer there, and addresses and
//! settings always from the file.

use std::path::Path;

use crate::file::{read_sealed, write_sealed};
use crate::{ClusterFile, Error, Result};

/// In a data folder.
const REMEMBERED: &str = "cluster-seen";

impl ClusterFile {
    /// The copy that a data folder of this cluster remembers, unless it is missing or damaged.
    pub fn remembered_in(&self, folder: &Path) -> Option<Self> {
        let path = folder.join(REMEMBERED);
        Self::parse(&read_sealed(&path).ok()??, &path).ok().filter(|it| it.id == self.id)
    }

    pub fn remember_in(&self, folder: &Path) -> Result<()> {
        let is_alike =
            |it: Self| it.history_hash() == self.history_hash() && it.restored == self.restored;
        if self.remembered_in(folder).is_some_and(is_alike) {
            return Ok(());
        }
        write_sealed(&folder.join(REMEMBERED), &self.to_text()?)
    }

    /// Adds this copy's later epochs to those that a data folder remembers, so that its node starts by them.
    pub fn extend_remembered_in(&self, folder: &Path) -> Result<()> {
        let remembered = self.remembered_in(folder).unwrap_or_else(|| self.clone());
        remembered.extended_by(self)?.remember_in(folder)
    }

    /// What the node of that name starts by: this copy, with the epochs that its folder has beyond it.
    pub fn caught_up_for(&self, name: &str) -> Result<Self> {
        let folder = self.locate(&match self.node(name) {
            Ok((_, node)) => node.data_dir.clone(),
            // A later epoch may have added it.
            Err(_) => self.data_dir_for(name),
        });
        let Some(followed) = self.remembered_in(&folder) else { return Ok(self.clone()) };
        let whose = format!("the data folder {}", folder.display());
        self.check_unedited(&followed, &whose)?;
        match self.extended_by(&followed) {
            Err(Error::Parted { problem }) => match self.undoes(&followed) {
                None => Ok(self.clone()),
                Some(what) => Err(self.faulty(format!(
                    "it has parted from the one that {whose} has followed ({problem}), and {what}. \
                     Nothing was changed: copy the file from another node. If you have chosen this \
                     one, see \"The cluster files have parted\" in the runbook"
                ))),
            },
            extended => extended,
        }
    }

    /// Parted files are mended by giving a node the other one. This is what that must not bring about by mistake.
    fn undoes(&self, followed: &Self) -> Option<String> {
        let revoked = self.revoked_tokens();
        let accepts = |name: &&str| {
            !revoked.contains(name)
                && (self.tokens.is_empty() || self.tokens.iter().any(|it| it.name == *name))
        };
        let trusts = |id: &u16| {
            let tags = [self, followed].map(|it| it.nodes.get(usize::from(*id)).map(|it| &it.tag));
            followed.is_node_revoked(*id) && !self.is_node_revoked(*id) && tags[0] == tags[1]
        };
        if self.epoch < followed.epoch {
            Some(format!("has epoch {} where that has {}", self.epoch, followed.epoch))
        } else if let Some(token) = followed.revoked_tokens().into_iter().find(accepts) {
            Some(format!("would bring back the revoked token `{token}`"))
        } else if let Some(id) = (0..).take(followed.nodes.len()).find(trusts) {
            Some(format!("would trust the revoked {}", followed.nodes[usize::from(id)].name))
        } else {
            let lacking = followed.write_offs.iter().find(|it| !self.write_offs.contains(it))?;
            Some(format!("lacks the write-off of epoch {}", lacking.epoch))
        }
    }

    /// With the epochs of every data folder on this host that continue it.
    pub fn caught_up_on_this_host(&self) -> Self {
        let (mut newest, mut id) = (self.clone(), 0);
        // The list grows meanwhile.
        while let Some(node) = newest.nodes.get(id) {
            let followed = newest.remembered_in(&newest.locate(&node.data_dir));
            newest = followed.and_then(|it| newest.extended_by(&it).ok()).unwrap_or(newest);
            id += 1;
        }
        newest
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::write_off::Fence;
    use crate::{Change, Grant, LocalLayout, Revocation, Role, new_token};

    fn adding(name: &str) -> Change {
        Change {
            tokens: vec![Grant::new(name, Role::Operator, &new_token(0))],
            ..Change::default()
        }
    }

    /// With the tokens `ada` and `bob`.
    fn base(home: &Path) -> ClusterFile {
        let founded = LocalLayout::default().found(home, 1000);
        founded.with(&adding("ada")).unwrap().with(&adding("bob")).unwrap()
    }

    fn follow(file: &ClusterFile, name: &str) {
        let folder = file.locate(&file.node(name).unwrap().1.data_dir);
        std::fs::create_dir_all(&folder).unwrap();
        file.remember_in(&folder).unwrap();
    }

    fn undoable() -> [(Change, &'static str); 2] {
        let fence = Fence { epoch: 0, generation: 1, nodes: vec![1], groups: vec![0] };
        [
            (Change { revoke: vec![Revocation::of_token("ada")], ..Change::default() }, "`ada`"),
            (Change { write_offs: vec![fence], ..Change::default() }, "lacks the write-off"),
        ]
    }

    #[test]
    fn an_older_file_gives_its_settings_and_the_folder_the_history() {
        let home = tempfile::tempdir().unwrap();
        let mut old = base(home.path());
        let added = Change { add: vec![old.next_node(0, "127.0.0.1")], ..Change::default() };
        let changes = undoable().map(|it| it.0).into_iter().chain([added]);
        let mut newest = changes.fold(old.clone(), |file, it| file.with(&it).unwrap());
        ["node0", "node3"].into_iter().for_each(|name| follow(&newest, name));
        (old.settings.heal_after_s, newest.settings.heal_after_s) = (7, 7);
        assert_eq!(old.caught_up_for("node0").unwrap(), newest);
        assert_eq!(old.caught_up_for("node3").unwrap(), newest);
        assert_eq!(old.caught_up_for("node1").unwrap(), old);
        assert_eq!(old.caught_up_on_this_host(), newest);
    }

    #[test]
    fn a_parted_file_is_taken_only_if_it_is_as_new_and_undoes_no_revocation_or_write_off() {
        let home = tempfile::tempdir().unwrap();
        let base = base(home.path());
        let (ours, other) =
            (base.with(&adding("ours")).unwrap(), base.with(&adding("other")).unwrap());
        let refusal = || other.caught_up_for("node0").unwrap_err().to_string();
        follow(&ours, "node0");
        assert_eq!(other.caught_up_for("node0").unwrap(), other);
        follow(&ours.with(&adding("more")).unwrap(), "node0");
        assert!(refusal().contains("has epoch 3 where that has 4"), "{}", refusal());
        for (change, named) in undoable() {
            follow(&base.with(&change).unwrap(), "node0");
            assert!(refusal().contains(named), "{}", refusal());
        }
    }
}
