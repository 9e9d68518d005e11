//! A reference's state file, and the note beside it that `meridian reference --create` leaves.
//!
//! The other references take up a ceiling that they hear of, so one damaged digit would reach all
//! three for good. Nothing in the file is believed without its checksum.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use meridian_clock::Oscillator;
use meridian_clock::reference::State;
use meridian_time::{Monotonic, Timestamp};
use ring::digest::{SHA256, digest};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

pub(super) struct StateFile {
    path: PathBuf,
    host: String,
    boot: String,
}

#[derive(Serialize, Deserialize)]
struct Contents {
    /// Of `oscillator` and `state`. Damage to `host` or `boot` reads as a reboot, which is safe.
    checksum: u64,
    host: String,
    boot: String,
    /// True time when the raw counter read zero. It is for checkers that run on this host.
    origin: Option<Timestamp>,
    /// It stands for the host's crystal, whose jumps a restart of the process does not undo.
    oscillator: [i64; 3],
    state: State,
}

/// What was written before there was a checksum. Damage to that field's name leaves an unknown field.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(dead_code, reason = "it is only recognised")]
struct OlderContents {
    host: String,
    boot: String,
    origin: IgnoredAny,
    oscillator: IgnoredAny,
    state: IgnoredAny,
}

/// The first eight bytes of the SHA-256 of the two as a compact JSON array.
pub fn checksum(oscillator: [i64; 3], state: &State) -> u64 {
    let text = serde_json::to_vec(&(oscillator, state)).expect("they hold only numbers");
    let hash = digest(&SHA256, &text);
    u64::from_be_bytes(*hash.as_ref().first_chunk().expect("it has 32 bytes"))
}

fn parse(bytes: &[u8]) -> anyhow::Result<Contents> {
    let it: Contents = serde_json::from_slice(bytes)?;
    anyhow::ensure!(it.checksum == checksum(it.oscillator, &it.state), "its checksum is wrong");
    Ok(it)
}

pub(super) fn note_beside(state_file: &Path) -> PathBuf {
    state_file.with_added_extension("create")
}

/// Gives the reference that uses `state_file` leave to begin time, whether or not it is running.
pub fn allow_creation(state_file: &Path) -> anyhow::Result<()> {
    let note = note_beside(state_file);
    write(&note, b"").with_context(|| format!("cannot write {}", note.display()))
}

impl StateFile {
    pub fn new(path: PathBuf) -> anyhow::Result<Self> {
        let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id");
        Ok(Self {
            path,
            host: nix::unistd::gethostname()?.to_string_lossy().into_owned(),
            boot: boot.context("cannot read the kernel's boot id")?.trim().to_owned(),
        })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// A file that is damaged or cannot be read is treated as a lost one.
    pub fn load(&self) -> anyhow::Result<(State, Oscillator)> {
        let path = self.path.display();
        let bytes = match std::fs::read(&self.path) {
            Ok(bytes) => bytes,
            Err(error) => {
                tracing::info!(%error, "starting without {path}");
                return Ok(Default::default());
            }
        };
        match parse(&bytes) {
            Ok(it) if (&it.host, &it.boot) == (&self.host, &self.boot) => {
                Ok((it.state, Oscillator::from_words(it.oscillator)))
            }
            Ok(it) => Ok((it.state.in_new_boot(), Oscillator::default())),
            Err(_) if serde_json::from_slice::<OlderContents>(&bytes).is_ok() => bail!(
                "{path} is of an older format, which has no checksum. Remove it and start again. \
                 The references then take the time from the masters, or else wait for --create"
            ),
            Err(error) => {
                tracing::warn!(%error, "{path} is damaged: starting without it");
                Ok(Default::default())
            }
        }
    }

    pub fn save(&self, state: &State, oscillator: Oscillator, raw: Monotonic) -> io::Result<()> {
        let contents = Contents {
            checksum: checksum(oscillator.to_words(), state),
            host: self.host.clone(),
            boot: self.boot.clone(),
            origin: state.origin().map(|origin| origin + (oscillator.read(raw) - raw)),
            oscillator: oscillator.to_words(),
            state: state.clone(),
        };
        write(&self.path, &serde_json::to_vec(&contents)?)
    }

    pub fn creation_is_allowed(&self) -> bool {
        note_beside(&self.path).exists()
    }

    pub fn end_creation(&self) -> io::Result<()> {
        std::fs::remove_file(note_beside(&self.path))
    }
}

/// Durably, and in one step.
fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let folder = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    meridian_cluster::create_folder(folder, 0o777)?;
    let mut draft = tempfile::NamedTempFile::new_in(folder)?;
    draft.write_all(bytes)?;
    draft.as_file().sync_all()?;
    draft.persist(&path)?;
    std::fs::File::open(folder)?.sync_all()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn saved_in(folder: &Path) -> (StateFile, State) {
        let known = json!({
            "at": 5_000_000_000_i64,
            "interval": {"earliest": 1_800_000_000_000_000_000_i64, "latest": 1_800_000_000_000_100_000_i64},
            "drift": 1_999,
        });
        let state = json!({
            "ceiling": 1_800_000_010_000_000_000_i64, "era": 3, "has_joined": true,
            "is_copy": false, "corrections": 1, "known": known,
            "pledge": {"to": 1, "id": 77, "origin": null, "backers": [null, null, null]},
        });
        let state: State = serde_json::from_value(state).unwrap();
        let file = StateFile::new(folder.join("reference.state")).unwrap();
        file.save(&state, Oscillator::default(), Monotonic::ZERO).unwrap();
        (file, state)
    }

    #[test]
    fn no_flipped_bit_is_believed() {
        let folder = tempfile::tempdir().unwrap();
        let (file, state) = saved_in(folder.path());
        assert_eq!(file.load().unwrap().0, state);
        let (whole, harmless) = (
            std::fs::read(file.path()).unwrap(),
            [state.clone(), state.in_new_boot(), State::default()],
        );
        for bit in 0..whole.len() * 8 {
            let mut bytes = whole.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            std::fs::write(file.path(), bytes).unwrap();
            let (loaded, oscillator) = file.load().unwrap();
            assert!(harmless.contains(&loaded), "bit {bit} gave {loaded:?}");
            assert_eq!(oscillator, Oscillator::default(), "bit {bit}");
        }
    }

    #[test]
    fn a_file_from_before_the_checksum_is_refused_by_name_and_left_alone() {
        let folder = tempfile::tempdir().unwrap();
        let (file, _) = saved_in(folder.path());
        let mut older: serde_json::Value =
            serde_json::from_slice(&std::fs::read(file.path()).unwrap()).unwrap();
        older.as_object_mut().unwrap().remove("checksum");
        older["state"].as_object_mut().unwrap().remove("corrections");
        std::fs::write(file.path(), older.to_string()).unwrap();
        assert!(file.load().unwrap_err().to_string().contains("older format"));
        assert_eq!(std::fs::read_to_string(file.path()).unwrap(), older.to_string());
    }
}
