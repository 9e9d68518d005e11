//! The file that keeps a master's time from going back, and the thread that writes it.
//!
//! It has two copies of the record, which are overwritten in place, so that a full disk stops no master. A record counts
//! as saved once both have it. So whichever copy survives a crash or damage has all that the master has relied on.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use meridian_clock::master::Saved;
use meridian_time::Generation;
use ring::digest::{SHA256, digest};
use serde::Serialize;

use super::{CHORES, Shared};
use crate::generation;
use crate::os::worker::Bell;

/// Several times the longest record.
const COPY_BYTES: usize = 16 << 10;

/// Differs whenever a saved reading of the counter has lost its meaning: on another host, after a reboot, or after a restore.
pub(super) fn boot() -> io::Result<u128> {
    let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    name_here(&(boot, generation::at_start()))
}

/// The same, but not after a reboot, at which VMClock counts anew.
pub(super) fn host() -> io::Result<u128> {
    name_here(&Generation { vmclock: None, ..generation::at_start() })
}

fn name_here(since: &impl Serialize) -> io::Result<u128> {
    let whence = serde_json::to_vec(&(nix::unistd::gethostname()?, since))?;
    Ok(u128::from_le_bytes(
        *digest(&SHA256, &whence).as_ref().first_chunk().expect("it has 32 bytes"),
    ))
}

pub(super) struct CeilingFile {
    path: PathBuf,
    /// The copy that this process has started from is written last, since the other may be older or torn.
    order: [usize; 2],
}

impl CeilingFile {
    /// A file that is damaged or cannot be read is treated as a lost one.
    pub fn load(path: &Path) -> (Self, Option<Saved>) {
        let shown = path.display();
        let read = std::fs::read(path);
        let bytes = read
            .inspect_err(|error| tracing::info!(%error, "starting without {shown}"))
            .unwrap_or_default();
        let decode = |copy: &[u8]| {
            let (length, rest) = copy.split_first_chunk()?;
            Saved::decode(rest.get(..u16::from_le_bytes(*length).into())?)
        };
        let copies = bytes.chunks(COPY_BYTES).take(2).enumerate();
        let found = { copies }.find_map(|(place, copy)| Some((place, decode(copy)?)));
        if found.is_none() && !bytes.is_empty() {
            tracing::warn!("{shown} is damaged: starting without it");
        }
        let last = found.as_ref().map_or(0, |it| it.0);
        (Self { path: path.into(), order: [1 - last, last] }, found.map(|it| it.1))
    }

    pub fn keep(&self, shared: &Shared, bell: &Bell) {
        while !bell.stopping() {
            let Some(saved) = shared.lock().unsaved.take() else {
                bell.wait(None, CHORES);
                continue;
            };
            match self.write(&saved) {
                Ok(()) => shared.lock().logic.saved(&saved),
                Err(error) => {
                    let shown = self.path.display();
                    tracing::error!(%error, "cannot write {shown}, without which this master tells no time");
                    shared.lock().unsaved.get_or_insert(saved);
                    std::thread::sleep(CHORES.to_duration());
                }
            }
        }
    }

    fn write(&self, saved: &Saved) -> io::Result<()> {
        let record = saved.encode();
        let mut copy = [&(record.len() as u16).to_le_bytes()[..], &record].concat();
        if copy.len() > COPY_BYTES {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        copy.resize(COPY_BYTES, 0);
        let file = File::options().write(true).create(true).truncate(false).open(&self.path)?;
        File::open(self.path.with_file_name("."))?.sync_all()?;
        self.order.into_iter().try_for_each(|place| {
            file.write_all_at(&copy, (place * COPY_BYTES) as u64)?;
            file.sync_data()
        })
    }
}

#[test]
fn a_save_takes_no_new_room_and_either_copy_alone_has_it() {
    use std::os::unix::fs::MetadataExt;

    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("ceiling");
    let save = |nanos| {
        let mut saved = Saved::default();
        saved.ceiling = meridian_time::Timestamp::from_nanos(nanos);
        CeilingFile::load(&path).0.write(&saved).unwrap();
        (saved, path.metadata().map(|it| (it.ino(), it.len())).unwrap())
    };
    let ((_, before), (saved, after)) = (save(1), save(2));
    assert_eq!(before, after);

    let whole = std::fs::read(&path).unwrap();
    for (damaged, order, expected) in
        [(&[0][..], [0, 1], Some(&saved)), (&[1], [1, 0], Some(&saved)), (&[0, 1], [1, 0], None)]
    {
        let mut bytes = whole.clone();
        damaged.iter().for_each(|place| bytes[place * COPY_BYTES + 5] ^= 1);
        std::fs::write(&path, bytes).unwrap();
        let (file, loaded) = CeilingFile::load(&path);
        assert_eq!((file.order, loaded.as_ref()), (order, expected));
    }
}
