//! Where the files of damaged replicas are kept until they are repaired.
//!
//! ```text
//! quarantine/<group>-<n>-<damage>/             a replica's manifest; its runs are still in books/
//! quarantine/<group>-<n>-<damage>.replaced/    with the runs, once it has been given a new book
//! quarantine/all-<n>/                          the whole data folder, after damage to the log
//! quarantine/written-off-<n>/                  one of those, which only an operator deletes
//! ```
//!
//! Each has a file `reason`, for people. A folder gets its name only when it is complete, and loses
//! it before it is deleted, so the name alone tells a start which replicas are out of service.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use meridian_engine::Damage;
use meridian_model::GroupId;
use parking_lot::Mutex;

use crate::background::Closing;
use crate::cache::Patience;
use crate::failure::{Outcome, is_damage};
use crate::folder::{BOOKS, Folder, LOG, QUARANTINE};
use crate::host::{Access, Host, Kind, name_of};
use crate::log::LogFiles;
use crate::runs::run_files;

/// Ends the name of a folder that is being made, or deleted. A start deletes it.
const SCRAP: &str = ".scrap";
/// The folder that the whole log is being moved to. A start finishes the move.
const MOVING: &str = "moving";
const REPLACED: &str = ".replaced";
const REASON: &str = "reason";

#[derive(Clone, Copy, PartialEq, Eq)]
enum Contents {
    /// The group's present replica, which is out of service.
    Present,
    Replaced,
    All,
}

struct Kept {
    path: PathBuf,
    damage: Damage,
    contents: Contents,
    /// It goes when the last of these is whole.
    groups: BTreeSet<GroupId>,
}

impl Kept {
    fn is_present(&self, group: GroupId) -> bool {
        self.contents == Contents::Present && self.groups.contains(&group)
    }
}

pub struct Quarantine {
    host: Arc<dyn Host>,
    path: PathBuf,
    kept: Mutex<Vec<Kept>>,
}

fn parse_name(name: &str) -> Option<(GroupId, Damage, Contents)> {
    let replaced = name.strip_suffix(REPLACED).map(|name| (name, Contents::Replaced));
    let (name, contents) = replaced.unwrap_or((name, Contents::Present));
    let (group, damage) = (name.split_once('-')?.0, name.rsplit_once('-')?.1);
    let damage = Damage::ALL.into_iter().find(|it| it.name() == damage)?;
    Some((group.parse().ok()?, damage, contents))
}

fn with_ending(path: &Path, ending: &str) -> PathBuf {
    let mut path = path.as_os_str().to_owned();
    path.push(ending);
    path.into()
}

/// The first of a series of names that is in use in no form.
fn unused(host: &dyn Host, folder: &Path, name: impl Fn(u32) -> String) -> PathBuf {
    let endings = ["", REPLACED, SCRAP];
    let is_free = |path: &PathBuf| endings.iter().all(|it| !host.has(&with_ending(path, it)));
    (1..).map(|number| folder.join(name(number))).find(is_free).expect("names never run out")
}

impl Quarantine {
    pub fn open(host: &Arc<dyn Host>, data_folder: &Path) -> io::Result<Self> {
        let (path, mut kept) = (data_folder.join(QUARANTINE), Vec::new());
        for (path, _) in host.list(&path).in_file(&path)? {
            let name = name_of(&path).unwrap_or_default();
            if name.ends_with(SCRAP) {
                host.remove_folder(&path).in_file(&path)?;
            } else if let Some((group, damage, contents)) = parse_name(name) {
                kept.push(Kept { path, damage, contents, groups: [group].into() });
            } else if name.starts_with("all-") {
                let runs = run_files(&**host, &path.join(BOOKS)).unwrap_or_default();
                let groups = runs.into_iter().map(|(group, ..)| group).collect();
                kept.push(Kept { path, damage: Damage::Log, contents: Contents::All, groups });
            }
        }
        Ok(Self { host: host.clone(), path, kept: Mutex::new(kept) })
    }

    /// A damaged log cannot tell which groups it held, so it is kept for these too.
    pub fn expect(&self, groups: &[GroupId]) {
        let mut kept = self.kept.lock();
        kept.iter_mut()
            .filter(|it| it.contents == Contents::All)
            .for_each(|it| it.groups.extend(groups));
    }

    pub fn of_group(&self, group: GroupId) -> Option<Damage> {
        self.kept.lock().iter().rfind(|it| it.groups.contains(&group)).map(|it| it.damage)
    }

    pub fn of_replica(&self, group: GroupId) -> Option<Damage> {
        self.kept.lock().iter().find(|it| it.is_present(group)).map(|it| it.damage)
    }

    /// Durably puts a replica in quarantine, unless it is there. Its runs stay in their place.
    pub fn enter(
        &self,
        group: GroupId,
        damage: Damage,
        reason: &str,
        manifest: &[u8],
    ) -> io::Result<()> {
        if self.of_replica(group).is_some() {
            return Ok(());
        }
        let path =
            unused(&*self.host, &self.path, |number| format!("{group}-{number}-{}", damage.name()));
        let draft = with_ending(&path, SCRAP);
        self.host.make_folder(&draft).in_file(&draft)?;
        self.host.write_synced(&draft.join("manifest"), manifest)?;
        self.host.write_synced(&draft.join(REASON), format!("{reason}\n").as_bytes())?;
        self.host.sync_folder(&draft)?;
        self.host.rename(&draft, &path).in_file(&path)?;
        self.host.sync_folder(&self.path)?;
        self.kept.lock().push(Kept {
            path,
            damage,
            contents: Contents::Present,
            groups: [group].into(),
        });
        Ok(())
    }

    /// Takes the runs of a book that is about to be replaced, if its replica is in quarantine.
    pub fn take_runs<'a>(
        &self,
        group: GroupId,
        runs: impl Iterator<Item = &'a Path>,
    ) -> io::Result<()> {
        let kept = self.kept.lock();
        let Some(kept) = kept.iter().find(|it| it.is_present(group)) else { return Ok(()) };
        for run in runs {
            let to = kept.path.join(run.file_name().expect("a run has a name"));
            match move_file(&*self.host, run, &to).in_file(run) {
                // It is missing, or beyond saving.
                Err(error) if is_damage(&error) => {}
                moved => moved?,
            }
        }
        self.host.sync_folder(&kept.path)?;
        self.host.sync_folder(&self.path.with_file_name(BOOKS))
    }

    /// The group has a new book, which is not to be taken for the damaged one.
    pub fn note_replaced(&self, group: GroupId) -> io::Result<()> {
        for kept in self.kept.lock().iter_mut().filter(|it| it.is_present(group)) {
            let path = with_ending(&kept.path, REPLACED);
            self.host.rename(&kept.path, &path).in_file(&path)?;
            self.host.sync_folder(&self.path)?;
            (kept.path, kept.contents) = (path, Contents::Replaced);
        }
        Ok(())
    }

    /// Gives the group's folders names that no start looks at, so that nothing ever deletes them.
    pub fn preserve(&self, group: GroupId) -> io::Result<()> {
        for kept in self.kept.lock().extract_if(.., |it| it.groups.contains(&group)) {
            let path = unused(&*self.host, &self.path, |number| format!("written-off-{number}"));
            self.host.rename(&kept.path, &path).in_file(&path)?;
        }
        self.host.sync_folder(&self.path)
    }

    /// Notes that the group is whole, and returns the folders that are now to [`delete`].
    pub fn release(&self, group: GroupId) -> Vec<PathBuf> {
        let mut kept = self.kept.lock();
        let is_spent = |it: &mut Kept| it.groups.remove(&group) && it.groups.is_empty();
        kept.extract_if(.., is_spent).map(|it| it.path).collect()
    }
}

pub fn delete(host: &dyn Host, path: &Path, closing: &Closing) -> io::Result<()> {
    let scrap = with_ending(path, SCRAP);
    host.rename(path, &scrap)?;
    host.sync_folder(path.parent().expect("it is inside the data folder"))?;
    delete_tree(host, &scrap, closing)
}

fn delete_tree(host: &dyn Host, path: &Path, closing: &Closing) -> io::Result<()> {
    for (entry, kind) in host.list(path)? {
        match kind {
            Kind::Folder => delete_tree(host, &entry, closing)?,
            Kind::File => host.delete_gently(&entry, closing)?,
            Kind::Other => host.remove_file(&entry)?,
        }
    }
    host.remove_folder(path)
}

/// From another file system it is copied, and is durable before the original goes.
fn move_file(host: &dyn Host, from: &Path, to: &Path) -> io::Result<()> {
    match host.rename(from, to) {
        Err(error) if error.kind() == ErrorKind::CrossesDevices => {}
        moved => return moved,
    }
    let (source, copy) = (host.open(from, Access::Read)?, host.open(to, Access::Replace)?);
    let bytes = source.bytes()?;
    for offset in (0..bytes).step_by(host.piece_bytes()) {
        let mut piece = vec![0; host.piece_bytes().min((bytes - offset) as usize)];
        match source.read(&mut piece, offset, Patience::ReadAhead).in_file(from) {
            // A bad sector may be why it is being moved.
            Err(error) if is_damage(&error) => {}
            read => read?,
        }
        copy.write(&piece, offset)?;
    }
    copy.sync_all()?;
    host.sync_folder(to.parent().expect("it is inside the data folder"))?;
    host.remove_file(from)
}

/// For a folder that is a file system of its own, and so cannot be renamed.
fn empty_mount(host: &dyn Host, from: &Path, to: &Path) -> io::Result<()> {
    let draft = with_ending(to, ".draft");
    host.make_folder(&draft)?;
    host.sync_folder(to.parent().expect("it is inside the data folder"))?;
    for (file, _) in host.list(from)?.iter().filter(|it| it.1 == Kind::File) {
        move_file(host, file, &draft.join(file.file_name().expect("it was listed")))?;
    }
    host.sync_folder(from)?;
    host.rename(&draft, to)
}

/// Moves the log and the books into quarantine, and leaves the node with no replicas.
pub fn enter_all(folder: &Folder, reason: &io::Error) -> io::Result<()> {
    let (host, moving) = (&*folder.host, folder.path.join(QUARANTINE).join(MOVING));
    host.make_folder(&moving).in_file(&moving)?;
    host.write_synced(&moving.join(REASON), format!("{reason}\n").as_bytes())?;
    finish_moving(folder)
}

/// Every step can be repeated after a crash. The node serves only after the last, so until then
/// whatever has taken the place of the old log and books is empty.
pub fn finish_moving(folder: &Folder) -> io::Result<()> {
    let (host, quarantine) = (&*folder.host, folder.path.join(QUARANTINE));
    let moving = quarantine.join(MOVING);
    if !host.exists(&moving)? {
        return Ok(());
    }
    host.sync_folder(&quarantine)?;
    for part in [BOOKS, LOG].into_iter().filter(|part| !host.has(&moving.join(part))) {
        let (from, to) = (folder.path.join(part), moving.join(part));
        match host.rename(&from, &to) {
            Err(error) if error.kind() == ErrorKind::NotFound => host.make_folder(&to)?,
            Err(error) if error.kind() == ErrorKind::ResourceBusy => {
                empty_mount(host, &from, &to).in_file(&from)?;
            }
            moved => moved.in_file(&from)?,
        }
    }
    folder.copy_label_to(&moving)?;
    host.sync_folder(&moving)?;
    host.sync_folder(&folder.path)?;
    folder.make_empty_parts(|| LogFiles::format(&folder.host, &folder.path, Vec::new()))?;
    host.rename(&moving, &unused(host, &quarantine, |number| format!("all-{number}")))?;
    host.sync_folder(&quarantine)
}
