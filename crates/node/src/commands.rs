//! Whose token has given this node each release, write-off and resume. They make no epoch of the cluster file, which
//! would take a majority, so the node keeps them in its data folder, a line each.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use meridian_api::pb::GivenCommand;
use parking_lot::Mutex;

const FILE: &str = "commands";
/// A status has so many, and the file all.
const SHOWN: usize = 64;
/// Threads must not pile up behind a disk that hangs.
const TURN_WAIT: Duration = Duration::from_secs(10);

pub struct Record {
    last: Mutex<VecDeque<GivenCommand>>,
    folder: Mutex<PathBuf>,
}

impl Record {
    pub fn open(folder: &Path) -> Self {
        let bytes = std::fs::read(folder.join(FILE)).unwrap_or_default();
        let parse = |line: &str| {
            let (seconds, rest) = line.split_once(' ')?;
            let (token, what) = rest.split_once(' ')?;
            Some(GivenCommand {
                unix_seconds: seconds.parse().ok()?,
                token: token.into(),
                what: what.into(),
            })
        };
        let mut last =
            VecDeque::from_iter(String::from_utf8_lossy(&bytes).lines().filter_map(parse));
        last.drain(..last.len().saturating_sub(SHOWN));
        Self { last: last.into(), folder: folder.to_owned().into() }
    }

    /// It waits for the disk.
    pub fn add(&self, token: String, what: String) {
        let unix_seconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64;
        // The break comes first, so that a line which a power cut has torn spoils no other.
        let line = format!("\n{unix_seconds} {token} {what}");
        let mut last = self.last.lock();
        last.push_back(GivenCommand { unix_seconds, token, what });
        if last.len() > SHOWN {
            last.pop_front();
        }
        drop(last);
        if let Err(error) = self.append(&line) {
            tracing::warn!(%error, command = line.trim(), "cannot record a command in the data folder");
        }
    }

    fn append(&self, line: &str) -> io::Result<()> {
        let folder = self.folder.try_lock_for(TURN_WAIT).ok_or(io::ErrorKind::TimedOut)?;
        let mut file = File::options().append(true).create(true).open(folder.join(FILE))?;
        file.write_all(line.as_bytes())?;
        file.sync_data()?;
        File::open(&*folder)?.sync_all()
    }

    pub fn last(&self) -> Vec<GivenCommand> {
        self.last.lock().iter().cloned().collect()
    }
}

#[test]
fn the_next_process_shows_the_last_commands() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join(FILE), b"\n18\xff").unwrap();
    let record = Record::open(folder.path());
    (0..=SHOWN).for_each(|group| record.add("ada".into(), format!("resume of group {group}")));
    let last = Record::open(folder.path()).last();
    assert_eq!(last, record.last());
    assert_eq!((last.len(), &*last[0].token, &*last[0].what), (SHOWN, "ada", "resume of group 1"));
}
