//! The newest epoch of the cluster file that a master has heard of, the highest time offset, and a ceiling over the
//! nodes' saved times. They are on disk, so that after a power cut the master can still tell a node that its own are old.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc::{Sender, channel};

use meridian_clock::reminders::{RECORD_BYTES, Record};
use meridian_time::Reminder;

/// Adds what the file holds to `memory`. Another thread writes each record that is sent, so a slow disk delays no answer.
pub fn open(path: &Path, memory: &mut Vec<u8>) -> io::Result<Sender<Record>> {
    let mut file =
        File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    file.set_len((RECORD_BYTES * Reminder::ON_DISK.len()) as u64)?;
    file.read_to_end(memory)?;
    let mut unsynced_folder = Some(File::open(path.with_file_name("."))?);
    let (sender, records) = channel::<Record>();
    let mut write = move |(place, bytes): Record| {
        file.write_all_at(&bytes, place as u64)?;
        file.sync_data()?;
        unsynced_folder.as_ref().map_or(Ok(()), File::sync_all).map(|()| unsynced_folder = None)
    };
    std::thread::Builder::new().name("epoch".into()).spawn(move || {
        while let Ok(first) = records.recv() {
            let newest = BTreeMap::from_iter([first].into_iter().chain(records.try_iter()));
            for error in newest.into_iter().filter_map(|record| write(record).err()) {
                tracing::warn!(%error, "cannot save what the nodes have told, so a reboot forgets it");
            }
        }
    })?;
    Ok(sender)
}
