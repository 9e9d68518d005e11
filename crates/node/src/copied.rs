//! Notices a data folder that was put together from a copy of its files, as by `cp` or `tar`.
//!
//! One file holds the time of its own creation, which no tool can set. A snapshot of a whole volume keeps that
//! time, and some file systems have none. Neither is noticed.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;
use std::time::UNIX_EPOCH;

const FILE: &str = "created";

/// Calls `record` if the folder is a copy that has not been started from before.
pub fn note_start(folder: &Path, record: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let mut file = File::options().read(true).append(true).create(true).open(folder.join(FILE))?;
    let created = file.metadata()?.created().unwrap_or(UNIX_EPOCH);
    let created = created.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos().to_string();
    let mut noted = vec![];
    file.read_to_end(&mut noted)?;
    if noted != created.as_bytes() {
        if !noted.is_empty() {
            record()?;
        }
        // A full disk must not stop the start. The next one tries again.
        let written = file.set_len(0).and_then(|()| file.write_all(created.as_bytes()));
        _ = written.and_then(|()| file.sync_all());
    }
    Ok(())
}
