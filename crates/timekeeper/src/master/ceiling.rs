//! The file that keeps a master's time from going back, and the thread that writes it.

use std::io::{self, Write};
use std::path::Path;

use meridian_clock::master::Saved;
use ring::digest::{SHA256, digest};

use super::{CHORES, Shared};
use crate::generation;
use crate::os::worker::Bell;

/// Differs whenever a saved reading of the counter has lost its meaning: on another host, after a reboot, or after a restore.
pub(super) fn boot() -> io::Result<u128> {
    let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    let whence = serde_json::to_vec(&(boot, nix::unistd::gethostname()?, generation::at_start()))?;
    Ok(u128::from_le_bytes(
        *digest(&SHA256, &whence).as_ref().first_chunk().expect("it has 32 bytes"),
    ))
}

/// A file that is damaged or cannot be read is treated as a lost one.
pub(super) fn load(path: &Path) -> Option<Saved> {
    let shown = path.display();
    let read = std::fs::read(path);
    let saved = Saved::decode(
        &read.inspect_err(|error| tracing::info!(%error, "starting without {shown}")).ok()?,
    );
    if saved.is_none() {
        tracing::warn!("{shown} is damaged: starting without it");
    }
    saved
}

pub(super) fn keep(shared: &Shared, path: &Path, bell: &Bell) {
    while !bell.stopping() {
        let Some(saved) = shared.lock().unsaved.take() else {
            bell.wait(None, CHORES);
            continue;
        };
        match write(path, &saved.encode()) {
            Ok(()) => shared.lock().logic.saved(&saved),
            Err(error) => {
                tracing::error!(%error, "cannot write {}, without which this master tells no time", path.display());
                shared.lock().unsaved.get_or_insert(saved);
                std::thread::sleep(CHORES.to_duration());
            }
        }
    }
}

/// Durably, and in one step. The draft has a fixed name, so that crashes leave no more than one.
fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_added_extension("new");
    let mut file = std::fs::File::create(&draft)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    std::fs::rename(draft, path)?;
    std::fs::File::open(path.with_file_name("."))?.sync_all()
}
