//! Files and folders, and what a power cut may do to them: anything that POSIX allows.
//!
//! Each sector that was written since its file's last sync ends up as after any one of those writes, or
//! as before them all. A file's length is anything between the synced one and the present one. A change
//! of name is atomic, and is safe once every folder that it touches is synced. Until then it may be
//! undone, whatever happens to later changes of other names. Syncing a file does not save its name.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ffi::{OsStr, OsString};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use crate::dice::Dice;

const SECTOR_BYTES: usize = 512;
const ROOT: Id = 0;

pub type Id = u32;
/// A name in a folder.
type Name = (Id, OsString);

#[derive(Clone, Default)]
pub struct Inode {
    /// Shared with snapshots until it changes.
    pub bytes: Arc<Vec<u8>>,
    synced_length: usize,
    /// What each unsynced write replaced, and where. Past the file's end that is less than was written.
    overwritten: Vec<(std::ops::Range<usize>, Vec<u8>)>,
    pub last_write_at: usize,
    /// When it leaves the page cache, all of it at once.
    pub cached_until: Duration,
    pub is_rotten: bool,
    /// Where bits were flipped.
    pub rotted_at: Vec<usize>,
}

impl Inode {
    pub fn write(&mut self, new: &[u8], at: usize) {
        let (bytes, end) = (Arc::make_mut(&mut self.bytes), at + new.len());
        let old = bytes[at.min(bytes.len())..end.min(bytes.len())].to_vec();
        self.overwritten.push((at..end, old));
        bytes.resize(bytes.len().max(end), 0);
        bytes[at..end].copy_from_slice(new);
        self.last_write_at = at;
    }

    pub fn truncate(&mut self, length: usize) {
        let bytes = Arc::make_mut(&mut self.bytes);
        if length < bytes.len() {
            self.overwritten.push((length..bytes.len(), bytes.split_off(length)));
        }
        self.is_rotten &= length > 0;
    }

    pub fn sync(&mut self) {
        self.overwritten.clear();
        self.synced_length = self.bytes.len();
    }

    pub fn rot(&mut self, at: usize, flips: &[u8]) {
        let bytes = Arc::make_mut(&mut self.bytes)[at..].iter_mut();
        bytes.zip(flips).for_each(|(byte, flip)| *byte ^= flip);
        self.is_rotten = true;
        self.rotted_at.push(at);
    }

    /// Returns whether anything was at risk.
    fn cut_power(&mut self, dice: &mut Dice) -> bool {
        self.cached_until = Duration::ZERO;
        let Some(reach) = self.overwritten.iter().map(|it| it.0.end).max() else { return false };
        let (synced, present) = (self.synced_length, self.bytes.len());
        let between = synced.min(present) + dice.below(synced.abs_diff(present) + 1);
        let length = dice.pick(&[synced, present, present, between]);
        // A block that was given to the file and never written holds zeros, or whatever it held before.
        let (lost, filling) = (dice.pick(&[0, 15, 50, 100]), dice.pick(&[0, 0, 0xa5]));
        let (bytes, mut saved) = (Arc::make_mut(&mut self.bytes), BTreeSet::new());
        bytes.resize(reach.max(present), 0);
        for (range, old) in self.overwritten.iter().rev() {
            for sector in range.start / SECTOR_BYTES..range.end.div_ceil(SECTOR_BYTES) {
                if saved.contains(&sector) || !dice.percent(lost) {
                    saved.insert(sector);
                    continue;
                }
                let start = range.start.max(sector * SECTOR_BYTES);
                let end = range.end.min((sector + 1) * SECTOR_BYTES);
                for (at, byte) in (start - range.start..).zip(&mut bytes[start..end]) {
                    *byte = old.get(at).copied().unwrap_or(filling);
                }
            }
        }
        bytes.truncate(length);
        self.sync();
        true
    }
}

#[derive(Clone)]
struct Change {
    /// What each name stood for before.
    before: Vec<(Name, Option<Id>)>,
    unsynced_folders: Vec<Id>,
}

/// What a power cut met.
#[derive(Clone, Copy, Default)]
pub struct Harm {
    pub tore_a_write: bool,
    pub undid_a_name: bool,
}

#[derive(Clone)]
pub struct Tree {
    /// Those with no name are here too, since they may be open or get their names back.
    pub files: BTreeMap<Id, Inode>,
    folders: BTreeMap<Id, BTreeMap<OsString, Id>>,
    /// Of names, oldest first, back to the oldest that is not safe.
    changes: VecDeque<Change>,
    last_id: Id,
}

impl Default for Tree {
    fn default() -> Self {
        let folders = [(ROOT, BTreeMap::new())].into();
        Self { files: BTreeMap::new(), folders, changes: VecDeque::new(), last_id: ROOT }
    }
}

impl Tree {
    pub fn find(&self, path: &Path) -> io::Result<Id> {
        let step = |folder, name: &OsStr| self.folders.get(&folder)?.get(name).copied();
        path.iter().try_fold(ROOT, step).ok_or(ErrorKind::NotFound.into())
    }

    pub fn is_folder(&self, id: Id) -> bool {
        self.folders.contains_key(&id)
    }

    pub fn inode(&mut self, id: Id) -> &mut Inode {
        self.files.get_mut(&id).expect("it is a file")
    }

    pub fn has_a_name(&self, id: Id) -> bool {
        self.folders.values().flat_map(BTreeMap::values).any(|it| *it == id)
    }

    pub fn list(&self, folder: &Path) -> io::Result<Vec<(PathBuf, Id)>> {
        let names = self.folders.get(&self.find(folder)?).ok_or(ErrorKind::NotADirectory)?;
        Ok(names.iter().map(|(name, id)| (folder.join(name), *id)).collect())
    }

    fn name(&self, path: &Path) -> io::Result<Name> {
        let (folder, name) = path.parent().zip(path.file_name()).ok_or(ErrorKind::InvalidInput)?;
        Ok((self.find(folder)?, name.into()))
    }

    fn set(&mut self, (folder, name): &Name, id: Option<Id>) -> Option<Id> {
        let names = self.folders.get_mut(folder).expect("it is a folder");
        match id {
            Some(id) => names.insert(name.clone(), id),
            None => names.remove(name),
        }
    }

    fn change<const N: usize>(&mut self, names: [(Name, Option<Id>); N]) {
        let unsynced_folders = names.iter().map(|((folder, _), _)| *folder).collect();
        let before = names.map(|(name, id)| (name.clone(), self.set(&name, id))).into();
        self.changes.push_back(Change { before, unsynced_folders });
    }

    fn add_name(&mut self, path: &Path) -> io::Result<Id> {
        let name = self.name(path)?;
        self.last_id += 1;
        self.change([(name, Some(self.last_id))]);
        Ok(self.last_id)
    }

    pub fn make_file(&mut self, path: &Path) -> io::Result<Id> {
        self.add_name(path).inspect(|&id| _ = self.files.insert(id, Inode::default()))
    }

    pub fn make_folder(&mut self, path: &Path) -> io::Result<()> {
        self.add_name(path).map(|id| _ = self.folders.insert(id, BTreeMap::new()))
    }

    pub fn rename(&mut self, from: &Path, to: &Path) -> io::Result<()> {
        let id = self.find(from)?;
        if self.list(to).is_ok_and(|names| !names.is_empty()) {
            return Err(ErrorKind::DirectoryNotEmpty.into());
        }
        self.change([(self.name(from)?, None), (self.name(to)?, Some(id))]);
        Ok(())
    }

    pub fn remove(&mut self, path: &Path) -> io::Result<()> {
        self.find(path)?;
        self.change([(self.name(path)?, None)]);
        Ok(())
    }

    pub fn sync_folder(&mut self, folder: &Path) -> io::Result<()> {
        let folder = self.find(folder)?;
        self.changes.iter_mut().for_each(|it| it.unsynced_folders.retain(|it| *it != folder));
        while self.changes.pop_front_if(|it| it.unsynced_folders.is_empty()).is_some() {}
        Ok(())
    }

    pub fn cut_power(&mut self, dice: &mut Dice) -> Harm {
        let (mut harm, lost) = (Harm::default(), dice.pick(&[20, 50, 100]));
        // A change that survives needs the earlier ones of the same names.
        let mut saved = BTreeSet::new();
        for Change { before, unsynced_folders } in std::mem::take(&mut self.changes).iter().rev() {
            let is_safe =
                unsynced_folders.is_empty() || before.iter().any(|it| saved.contains(&it.0));
            if is_safe || !dice.percent(lost) {
                saved.extend(before.iter().map(|it| it.0.clone()));
            } else {
                before.iter().for_each(|(name, id)| _ = self.set(name, *id));
                harm.undid_a_name = true;
            }
        }
        let (mut named, mut unvisited) = (BTreeSet::new(), vec![ROOT]);
        while let Some(id) = unvisited.pop() {
            named.insert(id);
            unvisited.extend(self.folders.get(&id).into_iter().flat_map(BTreeMap::values));
        }
        self.folders.retain(|id, _| named.contains(id));
        self.files.retain(|id, _| named.contains(id));
        self.files.values_mut().for_each(|file| harm.tore_a_write |= file.cut_power(dice));
        harm
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn outcomes(tree: &Tree, paths: &[&str]) -> BTreeSet<Vec<Option<Vec<u8>>>> {
        let outcome = |seed| {
            let mut tree = tree.clone();
            tree.cut_power(&mut Dice::new(seed));
            let read =
                |path: &&str| Some(tree.files[&tree.find(path.as_ref()).ok()?].bytes.to_vec());
            paths.iter().map(read).collect()
        };
        (0..500).map(outcome).collect()
    }

    #[test]
    fn unsynced_sectors_survive_in_any_combination_and_synced_ones_always() {
        let mut tree = Tree::default();
        let id = tree.make_file("a".as_ref()).unwrap();
        tree.sync_folder("".as_ref()).unwrap();
        tree.inode(id).write(&[1; 2 * SECTOR_BYTES], 0);
        tree.inode(id).sync();
        tree.inode(id).write(&[2; 2 * SECTOR_BYTES], 0);
        tree.inode(id).write(&[3; SECTOR_BYTES], 0);
        assert_eq!(outcomes(&tree, &["a"]).len(), 3 * 2);
        tree.inode(id).sync();
        assert_eq!(outcomes(&tree, &["a"]).len(), 1);
    }

    #[test]
    fn names_are_undone_in_any_order_until_their_folder_is_synced() {
        let mut tree = Tree::default();
        tree.make_file("draft".as_ref()).unwrap();
        tree.rename("draft".as_ref(), "a".as_ref()).unwrap();
        tree.make_file("b".as_ref()).unwrap();
        // Nothing, the draft or `a`, but never both, and each with `b` or without.
        assert_eq!(outcomes(&tree, &["draft", "a", "b"]).len(), 3 * 2);
        tree.sync_folder("".as_ref()).unwrap();
        assert_eq!(outcomes(&tree, &["draft", "a", "b"]).len(), 1);
    }
}
