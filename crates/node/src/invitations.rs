//! The sealed host files that operators have left here for new hosts. Each is given out once.
//!
//! The files are in the data folder, where an old disk could bring back a used one. So the list of those that are
//! unused is in shared memory, beside the node's [mark](crate::mark), and ends with it.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use meridian_cluster::{TokenHash, create_folder, hash_of};
use meridian_timekeeper::shared_memory::open_unlocked;
use parking_lot::Mutex;

const FOLDER: &str = "invitations";
const LIFETIME: Duration = Duration::from_secs(24 * 3600);
const HELD_MAX: usize = 2_000;
const NAME_BYTES_MAX: usize = 256;

/// By the name of its file, whom each invites.
type Unused = BTreeMap<String, String>;

pub struct Invitations {
    folder: PathBuf,
    list: PathBuf,
    /// The id of the mark. A list that names another is from before a restore.
    mark: u32,
    /// A stranger's call never waits for the disk.
    unused: Mutex<Unused>,
}

fn file_of(hash: &TokenHash) -> String {
    hash.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn has_expired(path: &Path) -> bool {
    let made = path.metadata().and_then(|it| it.modified());
    made.is_ok_and(|it| it.elapsed().is_ok_and(|age| age > LIFETIME))
}

fn read_list(path: &Path) -> io::Result<(u32, Unused)> {
    let mut bytes = Vec::new();
    path.symlink_metadata().and_then(|_| open_unlocked(path))?.read_to_end(&mut bytes)?;
    borsh::from_slice(&bytes)
}

impl Invitations {
    pub fn open(data_folder: &Path, list: PathBuf, mark: u32) -> Self {
        let folder = data_folder.join(FOLDER);
        let listed = read_list(&list).ok().filter(|it| it.0 == mark);
        let mut unused = listed.map(|it| it.1).unwrap_or_default();
        unused.retain(|file, _| folder.join(file).exists());
        for file in folder.read_dir().into_iter().flatten().flatten() {
            if !unused.contains_key(&*file.file_name().to_string_lossy()) {
                _ = std::fs::remove_file(file.path());
            }
        }
        let invitations = Self { folder, list, mark, unused: unused.into() };
        invitations.drop_expired();
        invitations
    }

    pub fn has(&self, bearer: &[u8]) -> bool {
        self.unused.lock().contains_key(&file_of(&hash_of(bearer)))
    }

    pub fn add(&self, hash: &TokenHash, name: &str, sealed: &[u8]) -> io::Result<()> {
        self.drop_expired();
        if self.unused.lock().len() >= HELD_MAX {
            return Err(io::Error::other(format!("it holds {HELD_MAX} unused ones already")));
        } else if name.len() > NAME_BYTES_MAX {
            return Err(io::Error::other(format!("the name has over {NAME_BYTES_MAX} bytes")));
        }
        create_folder(&self.folder, 0o700)?;
        File::create_new(self.folder.join(file_of(hash)))?.write_all(sealed)?;
        self.unused.lock().insert(file_of(hash), name.to_owned());
        // Without shared memory it lasts as long as this process.
        _ = self.save_list();
        Ok(())
    }

    /// Whom it invites, and the sealed file. It leaves the list first, so no restart gives it out again.
    pub fn take(&self, bearer: &[u8]) -> io::Result<Option<(String, Vec<u8>)>> {
        let file = file_of(&hash_of(bearer));
        let Some(name) = self.unused.lock().remove(&file) else { return Ok(None) };
        if read_list(&self.list).is_ok() {
            self.save_list()?;
        }
        let path = self.folder.join(file);
        let sealed = Some(std::fs::read(&path)?).filter(|_| !has_expired(&path));
        std::fs::remove_file(path)?;
        Ok(sealed.map(|it| (name, it)))
    }

    /// A list that is cut short does not parse, and so has none.
    fn save_list(&self) -> io::Result<()> {
        let (bytes, mut file) =
            (borsh::to_vec(&(self.mark, &*self.unused.lock()))?, open_unlocked(&self.list)?);
        file.set_len(0)?;
        file.write_all(&bytes)
    }

    fn drop_expired(&self) {
        let unused = self.unused.lock().clone();
        for file in unused.keys().filter(|it| has_expired(&self.folder.join(it))) {
            self.unused.lock().remove(file);
            _ = std::fs::remove_file(self.folder.join(file));
        }
    }
}

#[test]
fn an_invitation_outlives_a_restart_and_is_given_once_within_a_day() {
    let folder = tempfile::tempdir().unwrap();
    let open = || Invitations::open(folder.path(), folder.path().join("list"), 7);
    for bearer in [b"new", b"old"] {
        open().add(&hash_of(bearer), "node3", b"sealed").unwrap();
    }
    let (held, old) = (open(), folder.path().join(FOLDER).join(file_of(&hash_of(b"old"))));
    let made = old.metadata().unwrap().modified().unwrap() - LIFETIME - Duration::from_secs(1);
    File::open(old).unwrap().set_modified(made).unwrap();
    assert!(held.has(b"new") && !held.has(b"other"));
    let taken = [b"new", b"new", b"old"].map(|it| held.take(it).unwrap());
    assert_eq!(taken, [Some(("node3".into(), b"sealed".to_vec())), None, None]);
    assert!(!open().has(b"new"));
}

#[test]
fn neither_an_old_disk_nor_old_memory_brings_back_a_used_invitation() {
    let folder = tempfile::tempdir().unwrap();
    let (list, file) =
        (folder.path().join("list"), folder.path().join(FOLDER).join(file_of(&hash_of(b"used"))));
    let open = |mark| Invitations::open(folder.path(), list.clone(), mark);
    open(7).add(&hash_of(b"used"), "node3", b"sealed").unwrap();
    let old_list = std::fs::read(&list).unwrap();
    assert!(open(7).take(b"used").unwrap().is_some());
    // The same boot, a reboot, and a machine that is restored with its memory.
    for (kept, mark) in [(std::fs::read(&list).unwrap(), 7), (vec![], 8), (old_list, 9)] {
        std::fs::write(&file, b"sealed").and_then(|()| std::fs::write(&list, kept)).unwrap();
        assert_eq!(open(mark).take(b"used").unwrap(), None);
        assert!(!file.exists());
    }
}
