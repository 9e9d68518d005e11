//! Refuses a release while another machine may have a mark for this node's data.
//!
//! A released start is known to a bare majority. If the folder has moved, the machine that it came from
//! could prove its own copy, and form another majority with the voter that the release excused. A mark lasts until
//! its machine reboots, which no other can see. So the folder names the machine that has its mark, and once it
//! has been on another it is never released, and takes a write-off only once it has caught up.
//! See `models/moved.pml`.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

pub const FILE: &str = "mark-machine";
const SEVERAL: &str = "several\n";

/// It must outlast a reboot, which ends a mark and so is no move.
pub fn this_machine() -> String {
    let read = |path| fs::read_to_string(path).unwrap_or_default();
    format!("{} {}\n", read("/proc/sys/kernel/hostname").trim(), read("/etc/machine-id").trim())
}

/// Must come before any replica starts. `here` names the machine whose mark this process has taken over, if any.
/// Returns whether the folder has moved.
pub fn note_start(folder: &Path, here: Option<&str>) -> io::Result<bool> {
    let path = folder.join(FILE);
    match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            here.map_or(Ok(()), |here| write(&path, here)).map(|()| false)
        }
        Ok(named) if here.is_some_and(|here| here.as_bytes() == named) => Ok(false),
        // If it moves back, this machine is the one that may have a mark.
        _ => write(&path, SEVERAL).map(|()| true),
    }
}

/// A torn write names no machine, and so counts as a move.
fn write(path: &Path, text: &str) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    File::open(path.parent().expect("it is in the folder"))?.sync_all()
}

#[test]
fn a_folder_that_has_been_on_two_machines_stays_moved_wherever_it_starts() {
    for stopover in [Some("b"), None] {
        let folder = tempfile::tempdir().unwrap();
        let has_moved = |here| note_start(folder.path(), here).unwrap();
        assert!(![None, None, Some("a"), Some("a")].into_iter().any(has_moved));
        assert!([stopover, stopover, Some("a"), Some("a"), None].into_iter().all(has_moved));
        fs::remove_file(folder.path().join(FILE)).unwrap();
        assert!(!has_moved(Some("b")), "an operator has said that no other machine has a mark");
    }
}
