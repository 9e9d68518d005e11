//! What can happen to a disk or a data folder behind its node's back.

use std::fs::File;
use std::io::{ErrorKind, Result};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use meridian_api::pb::SickenDiskRequest;
use meridian_cluster::ClusterFile;
use meridian_model::scatter;

use crate::{Surveyor, block_on};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DiskFault {
    /// Each sync takes so much longer.
    Slow(Duration),
    /// Nothing returns, except reads from the page cache.
    Hang,
    /// It tells of only so many free bytes.
    Fill(u64),
    Heal,
}

impl DiskFault {
    /// It replaces the last, and ends with the node's process.
    pub fn inject(self, cluster: &ClusterFile, node: &str) -> anyhow::Result<()> {
        let sync_micros = if let Self::Slow(by) = self { by.as_micros().try_into()? } else { 0 };
        let free_bytes = if let Self::Fill(free) = self { Some(free) } else { None };
        let request = SickenDiskRequest { sync_micros, hang: self == Self::Hang, free_bytes };
        let node = cluster.node(node)?.0;
        Ok(block_on(Surveyor::of_operator(cluster)?.client().sicken_disk(node, request))?)
    }
}

/// Removes a folder if it is there.
pub fn erase(folder: &Path) -> Result<()> {
    match std::fs::remove_dir_all(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Makes `to` a copy of `from`, whose node must be stopped or paused.
pub fn copy(from: &Path, to: &Path) -> Result<()> {
    erase(to)?;
    std::fs::create_dir_all(to)?;
    for entry in from.read_dir()? {
        let entry = entry?;
        let target = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy(&entry.path(), &target)?;
        } else {
            std::fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}

/// Changes a few bytes of one file, which `choice` picks, and says which file.
pub fn corrupt(folder: &Path, choice: u64) -> Result<PathBuf> {
    let mut files = Vec::new();
    list(folder, &mut files)?;
    files.sort();
    let path = files.get(choice as usize % files.len().max(1)).ok_or(ErrorKind::NotFound)?;
    // The end of a file may be room set aside, where damage would test nothing.
    let bytes = std::fs::read(path)?;
    let used = bytes.iter().rposition(|&byte| byte != 0).map_or(1, |last| last + 1);
    let at = scatter(choice) as usize % used;
    let damaged: Vec<u8> = bytes[at..].iter().take(4).map(|byte| byte ^ 0x55).collect();
    File::options().write(true).open(path)?.write_all_at(&damaged, at as u64)?;
    Ok(path.clone())
}

fn list(folder: &Path, files: &mut Vec<PathBuf>) -> Result<()> {
    for entry in folder.read_dir()? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            list(&entry.path(), files)?;
        } else if entry.metadata()?.len() > 0 {
            files.push(entry.path());
        }
    }
    Ok(())
}
