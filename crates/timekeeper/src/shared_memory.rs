//! Files that outlive a process and end with the boot: a node's mark, and the counts that a master remembers.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use rustix::fs::OFlags;

/// Anyone can write to the folder, so a file counts only if it is ours alone.
pub fn open_unlocked(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    options.read(true).write(true).create(true).mode(0o600);
    let file = options.custom_flags(OFlags::NOFOLLOW.bits() as i32).open(path)?;
    let it = file.metadata()?;
    if it.uid() != rustix::process::geteuid().as_raw() || it.mode() & 0o022 != 0 || it.nlink() != 1
    {
        return Err(io::Error::other("another user could have written it"));
    }
    Ok(file)
}

/// The same for one process at a time. The file has its first page.
pub fn open(path: &Path) -> io::Result<File> {
    let file = open_unlocked(path)?;
    file.try_lock().map_err(|_| io::Error::other("another process runs under this name"))?;
    if file.metadata()?.len() == 0 {
        file.write_all_at(&[0], 0)?;
    }
    Ok(file)
}
