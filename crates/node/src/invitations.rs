//! The sealed host files that operators have left here for new hosts. Each is given out once.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use meridian_cluster::{TokenHash, create_folder, hash_of};
use parking_lot::Mutex;

const FOLDER: &str = "invitations";
const LIFETIME: Duration = Duration::from_secs(24 * 3600);
const HELD_MAX: usize = 2_000;

pub struct Invitations {
    folder: PathBuf,
    /// The names of its files, so that a stranger's call never waits for the disk.
    names: Mutex<BTreeSet<String>>,
}

fn name_of(hash: &TokenHash) -> String {
    hash.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn has_expired(path: &Path) -> bool {
    let made = path.metadata().and_then(|it| it.modified());
    made.is_ok_and(|it| it.elapsed().is_ok_and(|age| age > LIFETIME))
}

impl Invitations {
    pub fn open(data_folder: &Path) -> Self {
        let folder = data_folder.join(FOLDER);
        let files = folder.read_dir().into_iter().flatten().flatten();
        let names = files.filter_map(|it| it.file_name().into_string().ok()).collect();
        let invitations = Self { folder, names: Mutex::new(names) };
        invitations.drop_expired();
        invitations
    }

    pub fn has(&self, bearer: &[u8]) -> bool {
        self.names.lock().contains(&name_of(&hash_of(bearer)))
    }

    /// Returns once it is durable.
    pub fn add(&self, hash: &TokenHash, sealed: &[u8]) -> io::Result<()> {
        self.drop_expired();
        if self.names.lock().len() >= HELD_MAX {
            return Err(io::Error::other(format!("it holds {HELD_MAX} unused ones already")));
        }
        create_folder(&self.folder, 0o700)?;
        let mut file = File::create_new(self.folder.join(name_of(hash)))?;
        file.write_all(sealed)?;
        file.sync_all()?;
        File::open(&self.folder)?.sync_all()?;
        self.names.lock().insert(name_of(hash));
        Ok(())
    }

    /// Its removal is durable first, so no restart gives it out again.
    pub fn take(&self, bearer: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let name = name_of(&hash_of(bearer));
        if !self.names.lock().remove(&name) {
            return Ok(None);
        }
        let path = self.folder.join(name);
        let sealed = Some(std::fs::read(&path)?).filter(|_| !has_expired(&path));
        std::fs::remove_file(path)?;
        File::open(&self.folder)?.sync_all()?;
        Ok(sealed)
    }

    fn drop_expired(&self) {
        let names = self.names.lock().clone();
        for name in names.iter().filter(|it| has_expired(&self.folder.join(it))) {
            self.names.lock().remove(name);
            _ = std::fs::remove_file(self.folder.join(name));
        }
    }
}

#[test]
fn an_invitation_outlives_a_restart_and_is_given_once_within_a_day() {
    let folder = tempfile::tempdir().unwrap();
    let open = || Invitations::open(folder.path());
    for bearer in [b"new", b"old"] {
        open().add(&hash_of(bearer), b"sealed").unwrap();
    }
    let (held, old) = (open(), folder.path().join(FOLDER).join(name_of(&hash_of(b"old"))));
    let made = old.metadata().unwrap().modified().unwrap() - LIFETIME - Duration::from_secs(1);
    File::open(old).unwrap().set_modified(made).unwrap();
    assert!(held.has(b"new") && !held.has(b"other"));
    let taken = [b"new", b"new", b"old"].map(|it| held.take(it).unwrap());
    assert_eq!(taken, [Some(b"sealed".to_vec()), None, None]);
    assert!(!open().has(b"new"));
}
