//! Passing new epochs from one copy of the file to another.
//!
//! The *history* is the nodes, pins, credentials, edits, write-offs, formats and authors, by epoch. A copy takes from
//! another only what continues its own history. So a host's addresses and settings change from afar only by an edit,
//! its paths never do, and of two different epochs with one number a copy holds the first that it got.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs::File;

use crate::write_off::Fence;
use crate::{Author, ClusterFile, Error, Pin, Restores, Result, Upgrade, hash_of, validate};

impl ClusterFile {
    /// Equal for two copies only if they have the same history.
    pub fn history_digest(&self) -> String {
        hex::encode(&hash_of(self.history().as_bytes())[..8])
    }

    /// The same, even if one copy is a forger's. That may swap names, or hide lines in the name of a machine.
    pub(crate) fn history_hash(&self) -> String {
        let ids: BTreeMap<_, _> = self.nodes.iter().map(|it| &it.name).zip(0usize..).collect();
        let revoked = self.revocations.iter().flat_map(|it| &it.node);
        let named = self.pins.iter().map(|it| &it.node).chain(revoked);
        let named = named.map(|name| ids.get(name).copied().unwrap_or(ids.len()));
        let lengths = self.nodes.iter().map(|it| it.machine.len());
        let numbers = [ids.len()].into_iter().chain(lengths).chain(named);
        let numbers: String = numbers.map(|it| format!("{it} ")).collect();
        hex::encode(hash_of(format!("{numbers}\n{}", self.history()).as_bytes()))
    }

    fn history(&self) -> String {
        let mut text =
            format!("{} {} {}\n", self.id, self.epoch, self.shape_with(self.first_origin()));
        for node in &self.nodes {
            let _ = writeln!(text, "{} {}", node.retired.unwrap_or(u32::MAX), node.identity());
            if let Some(addresses) = &node.added_at {
                let _ =
                    writeln!(text, "added at {:?}", addresses.each_ref().map(ToString::to_string));
            }
            if let Some(epoch) = node.survivor {
                let _ = writeln!(text, "survivor {epoch}");
            }
            if let Some(epoch) = node.master_from {
                let _ = writeln!(text, "master {epoch} {}", node.master_until.unwrap_or(u32::MAX));
            }
            for epoch in &node.master_again {
                let _ = writeln!(text, "master again {epoch}");
            }
        }
        for Pin { epoch, group, node, extra_load } in &self.pins {
            let _ = writeln!(text, "{epoch} {group} {extra_load} {node}");
        }
        for edit in &self.edits {
            let _ = writeln!(text, "edit {} {edit}", edit.epoch);
        }
        for Fence { epoch, generation, nodes, groups } in &self.write_offs {
            let _ = writeln!(text, "write-off {epoch} {generation} {nodes:?} {groups:?}");
        }
        for Upgrade { epoch, format, release } in &self.formats {
            let _ = writeln!(text, "format {epoch} {format} {release}");
        }
        for Author { epoch, token } in &self.authors {
            let _ = writeln!(text, "author {epoch} {token}");
        }
        text + &self.credentials_until(self.epoch)
    }

    /// With only the history up to an earlier epoch.
    pub(crate) fn as_of(&self, epoch: u32) -> Self {
        let mut then = Self { epoch, ..self.clone() };
        then.nodes.retain(|it| it.joined <= epoch);
        for node in &mut then.nodes {
            node.retired.take_if(|it| *it > epoch);
            node.survivor.take_if(|it| *it > epoch);
            node.master_from.take_if(|it| *it > epoch);
            node.master_until.take_if(|it| *it > epoch);
            node.master_again.retain(|&it| it <= epoch);
        }
        then.derive_masters();
        then.pins.retain(|it| it.epoch <= epoch);
        then.edits.retain(|it| it.epoch <= epoch);
        then.tokens.retain(|it| it.epoch <= epoch);
        then.revocations.retain(|it| it.epoch <= epoch);
        then.write_offs.retain(|it| it.epoch <= epoch);
        then.authors.retain(|it| it.epoch <= epoch);
        then.formats.retain(|it| it.epoch <= epoch);
        then
    }

    /// This copy with the epochs that `other` has beyond it, if any. It fails if the two have parted.
    /// It takes them on trust: see [`ClusterFile::extended_on_proof`].
    pub fn extended_by(&self, other: &Self) -> Result<Self> {
        let (older, newer) = if other.epoch < self.epoch { (other, self) } else { (self, other) };
        validate::check_successor(older, newer).map_err(|problem| Error::Parted { problem })?;
        if other.epoch <= self.epoch {
            return Ok(self.clone());
        }
        let mut next = Self { epoch: other.epoch, pins: other.pins.clone(), ..self.clone() };
        (next.tokens, next.revocations) = (other.tokens.clone(), other.revocations.clone());
        (next.write_offs, next.formats) = (other.write_offs.clone(), other.formats.clone());
        (next.authors, next.signatures) = (other.authors.clone(), other.signatures.clone());
        for (ours, theirs) in next.nodes.iter_mut().zip(&other.nodes) {
            (ours.retired, ours.survivor) = (theirs.retired, theirs.survivor);
            (ours.master_from, ours.master_until) = (theirs.master_from, theirs.master_until);
            ours.master_again.clone_from(&theirs.master_again);
        }
        next.nodes.extend_from_slice(&other.nodes[self.nodes.len()..]);
        next.derive_masters();
        next.edits.clone_from(&other.edits);
        // One may name a separate master that this host does not list.
        other
            .edits
            .iter()
            .filter(|it| it.epoch > self.epoch)
            .for_each(|it| _ = next.apply_edit(it));
        next.validate().map(|()| next)
    }

    /// Extends the file as it now is on disk, and returns once that is durable.
    pub fn adopt(&self, other: &Self) -> Result<Self> {
        self.rewrite(|current| current.extended_by(other))
    }

    /// States `restores` in the file as it now is on disk, unless that has a statement already.
    pub fn state_restores(&self, restores: Restores) -> Result<Self> {
        self.rewrite(|current| {
            let mut next = current.clone();
            next.settings.restores.get_or_insert(restores);
            Ok(next)
        })
    }

    pub(crate) fn check_is_on_disk(&self) -> Result<()> {
        self.authority_file.is_none().then_some(()).ok_or(Error::NoCopy)
    }

    /// Several nodes may share a file. It is replaced and not written to, so it cannot be the lock.
    pub(crate) fn lock_file(&self) -> Result<File> {
        self.check_is_on_disk()?;
        let path = self.path.with_extension("lock");
        let lock = File::create(&path).and_then(|it| it.lock().map(|()| it));
        lock.map_err(Error::io("lock", &path))
    }

    /// Changes the file as it now is on disk.
    pub fn rewrite(&self, change: impl FnOnce(&Self) -> Result<Self>) -> Result<Self> {
        let _lock = self.lock_file()?;
        let current = Self::load(&self.path)?;
        let next = change(&current)?;
        if next != current {
            next.save()?;
        }
        Ok(next)
    }
}
