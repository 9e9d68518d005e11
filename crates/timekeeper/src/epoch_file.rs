//! The counts that a master keeps on its disk: see `Reminder::place_on_disk`. So after a power cut it can still tell
//! a node that its disk or its cluster file is old, or that it was written off.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc::{Sender, channel};
use std::time::Duration;

use meridian_clock::reminders::{RECORD_BYTES, Record};

/// Between two syncs. Every node changes a record five times a second, and the disk may have a node's log too.
const PERIOD: Duration = Duration::from_millis(500);

/// Adds what the file holds to `memory`. Another thread writes each record that is sent, so a slow disk delays no answer.
pub fn open(path: &Path, memory: &mut Vec<u8>) -> io::Result<Sender<Record>> {
    let mut file =
        File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    file.read_to_end(memory)?;
    memory.resize(memory.len().next_multiple_of(RECORD_BYTES), 0);
    let mut unsynced_folder = Some(File::open(path.with_file_name("."))?);
    let (sender, records) = channel::<Record>();
    let mut write = move |records: &BTreeMap<usize, [u8; RECORD_BYTES]>| {
        records.iter().try_for_each(|(&place, bytes)| file.write_all_at(bytes, place as u64))?;
        file.sync_data()?;
        unsynced_folder.as_ref().map_or(Ok(()), File::sync_all).map(|()| unsynced_folder = None)
    };
    std::thread::Builder::new().name("epoch".into()).spawn(move || {
        let mut newest = BTreeMap::new();
        while let Ok(first) = records.recv() {
            newest.extend([first].into_iter().chain(records.try_iter()));
            if let Err(error) = write(&newest) {
                tracing::warn!(%error, "cannot save what the nodes have told, so a reboot forgets it");
            } else {
                newest.clear();
            }
            std::thread::sleep(PERIOD);
        }
    })?;
    Ok(sender)
}
