//! Bits that flip on the simulated disk.

use std::ffi::OsStr;
use std::path::Path;

use meridian_engine::{Damage, Disk};
use meridian_model::GroupId;

use super::host::{Machine, has_ending};
use super::tree::{Id, Tree};
use super::{RealStore, Running, StoreSafeguard};
use crate::dice::Dice;

/// The polynomial of CRC-32, so flipping these bits changes no checksum that covers them all.
const UNSEEN: [u8; 5] = [0x41, 0x06, 0x71, 0xdb, 0x01];
const FRAME_HEADER_BYTES: usize = 16;

/// Oldest first.
pub fn log_files(tree: &Tree) -> Vec<Id> {
    let files = tree.list(Path::new("data/log")).unwrap_or_default();
    files.into_iter().filter(|it| has_ending(&it.0, "raftlog")).map(|it| it.1).collect()
}

pub fn is_log_rotten(tree: &Tree) -> bool {
    log_files(tree).iter().any(|id| tree.files[id].is_rotten)
}

/// Spares the newest file, whose end may pass for a torn write and so leave an old disk.
pub fn rot_log(tree: &mut Tree, dice: &mut Dice) {
    if let [older @ .., _] = &log_files(tree)[..]
        && !older.is_empty()
    {
        let file = tree.inode(dice.pick(older));
        let written = file.bytes.len().min(file.last_write_at + FRAME_HEADER_BYTES);
        file.rot(dice.below(written), &[1 << dice.below(8)]);
    }
}

pub fn rot_label(tree: &mut Tree, dice: &mut Dice) {
    if let Ok(id) = tree.find(Path::new(dice.pick(&["data/label", "data/label.copy"]))) {
        let file = tree.inode(id);
        file.rot(dice.below(file.bytes.len()), &[1 << dice.below(8)]);
    }
}

impl RealStore {
    /// A rotten log would cost every replica at the next start. A run that has been merged away counts
    /// until it is deleted, since the lane or a copy may still read it.
    pub(super) fn is_rotten(&self, group: GroupId) -> bool {
        let tree = &self.host.0.lock().tree;
        let prefix = format!("{group}-");
        let runs = tree.list(Path::new("data/books")).unwrap_or_default();
        let mut rotten = runs.iter().filter(|it| tree.files[&it.1].is_rotten);
        let is_ours = |name: &OsStr| name.to_string_lossy().starts_with(&prefix);
        is_log_rotten(tree) || rotten.any(|it| it.0.file_name().is_some_and(is_ours))
    }

    /// Does nothing if the replica has no such file.
    pub fn rot(&self, group: GroupId, part: Damage) {
        let Some(running) = self.running() else { return };
        let is_first = self.notes.lock().rotted.insert(group);
        let has_rotted = match part {
            Damage::Log => self.rot_entry(running, group),
            _ => self.rot_run(running, group),
        };
        if has_rotted.is_none() && is_first {
            self.notes.lock().rotted.remove(&group);
        }
        self.follow_books();
    }

    fn rot_run(&self, running: &Running, group: GroupId) -> Option<()> {
        let runs = running.store.saved(group).map(|it| it.files).filter(|it| !it.is_empty())?;
        let Machine { tree, dice, .. } = &mut *self.host.0.lock();
        let file = tree.find(&dice.pick(&runs)).ok()?;
        let (file, one) = (tree.inode(file), [1 << dice.below(8)]);
        let flips =
            if self.setup.without == Some(StoreSafeguard::Checksums) { &UNSEEN[..] } else { &one };
        let at = dice.below(file.bytes.len().checked_sub(flips.len())? + 1);
        // A second flip could undo the first, and the file would be sound.
        if !(file.is_rotten && file.rotted_at.contains(&at)) {
            file.rot(at, flips);
        }
        self.count("store: rotten runs");
        Some(())
    }

    /// The log is not scrubbed, so the entry is read at once, as if for a follower. Otherwise its rot
    /// would strike at some later start, when the limit on lost disks may not allow it.
    fn rot_entry(&self, running: &Running, group: GroupId) -> Option<()> {
        let entries = Some(self.model.durable_entries(group)).filter(|it| !it.is_empty())?;
        let entry = self.host.0.lock().dice.pick(&entries);
        let is_readable = || {
            let read = running.disk.lock().entries(group, entry.index, entry.index + 1, 0);
            read.is_ok_and(|read| entries.contains(&read[0]))
        };
        // Another group may have logged the same bytes. Only a read that begins to fail shows whose they are.
        if entry.data.is_empty() || !is_readable() {
            return None;
        }
        let (id, at) = {
            let Machine { tree, dice, .. } = &mut *self.host.0.lock();
            let place = |id: Id| {
                let file = Some(&tree.files[&id]).filter(|it| !it.is_rotten)?;
                let mut places = file.bytes.get(..file.last_write_at)?.windows(entry.data.len());
                Some((id, places.rposition(|it| *it == entry.data)?))
            };
            let (id, start) = log_files(tree).into_iter().rev().find_map(place)?;
            let at = start + dice.below(entry.data.len());
            tree.inode(id).rot(at, &[1]);
            (id, at)
        };
        if is_readable() {
            // Those bytes were not the entry's, but only the same.
            let tree = &mut self.host.0.lock().tree;
            tree.inode(id).rot(at, &[1]);
            tree.inode(id).is_rotten = false;
            return None;
        }
        self.count("store: rotten entries");
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use meridian_engine::Damage;

    use crate::dice::millis;
    use crate::{Fault, Options, Shape, World};

    /// Idle groups log the same bytes, and the log carries a rotten entry along as an unreadable one.
    #[test]
    fn rotting_one_groups_log_again_harms_no_other_group() {
        for seed in 0..300 {
            let shape = Shape { real_store: true, groups: 6, ..Shape::default() };
            let mut world = World::new(shape, seed, Options::default());
            world.run_for(millis(2_600)).unwrap();
            for _ in 0..100 {
                world.inject(Fault::Rot { node: 0, group: 5, damage: Damage::Log, ticks: 0 });
                assert_eq!(world.run_for(millis(20)), Ok(()), "seed {seed}");
            }
        }
    }
}
