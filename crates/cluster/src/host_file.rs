//! The one file that a host is given, and that no process of it ever writes: a name, its keys, and the cluster
//! as it was when the file was made.
//!
//! All that has happened since is *state*, which the node keeps as a cluster file in its folder. Only the history is
//! read from that. So a setting or an address changes only by an epoch, or by a new host file.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::file::write_atomically;
use crate::{ClusterFile, Error, FILE_NAME, Result, Secret};

/// Where `meridian join` puts it, in the host's folder.
pub const HOST_FILE_NAME: &str = "host.toml";

const HEADER: &str = "# One process of a Meridian cluster, with its keys. Keep it secret.\n\n";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostFile {
    /// Of a node or a master.
    pub name: String,
    cluster: String,
    /// By the names that they have in a folder of secrets.
    #[serde(default)]
    pub(crate) keys: BTreeMap<String, String>,
}

impl HostFile {
    /// With the keys that the cluster's folder of secrets has for that process.
    pub fn of(cluster: &ClusterFile, name: &str) -> Result<Self> {
        let is_node = cluster.node(name).is_ok();
        if !is_node && cluster.master(name).is_err() {
            return Err(Error::NoSuch { kind: "node or master", name: name.to_owned() });
        }
        if cluster.node(name).is_ok_and(|it| cluster.is_node_revoked(it.0)) {
            return Err(Error::Revoked { name: name.to_owned() });
        }
        let keys = cluster.secrets().map(|it| it.keys_of(cluster, name)).transpose()?;
        let cluster = ClusterFile { host_file: None, ..cluster.clone() }.to_text()?;
        Ok(Self { name: name.to_owned(), cluster, keys: keys.unwrap_or_default() })
    }

    pub fn to_text(&self) -> Secret<String> {
        Secret::new(format!("{HEADER}{}", toml::to_string(self).expect("it has only strings")))
    }

    pub fn parse(text: &str, path: &Path) -> Result<Self> {
        toml::from_str(text).map_err(|error| {
            // The parser's own message could quote a key.
            let before = text.get(..error.span().map_or(0, |it| it.start)).unwrap_or_default();
            let line = 1 + before.matches('\n').count();
            let problem = format!("line {line} is not of a host file, as `meridian invite` makes");
            Error::Secret { path: path.to_owned(), problem }
        })
    }

    pub(crate) fn load(path: &Path) -> Result<Self> {
        Self::parse(&std::fs::read_to_string(path).map_err(Error::io("read", path))?, path)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        write_atomically(path, self.to_text().expose(), 0o600)
    }

    /// Makes it the host file of `folder`, unless that belongs to another process.
    pub fn install(&self, folder: &Path) -> Result<PathBuf> {
        let (path, state) = (folder.join(HOST_FILE_NAME), folder.join(FILE_NAME));
        crate::create_folder(folder, 0o700).map_err(Error::io("create", folder))?;
        let cluster = ClusterFile::parse(&self.cluster, &state)?;
        if let Some(found) = read_state(&state)? {
            cluster.extended_by(&found)?;
        }
        // A successor takes over the folder of a node that it has retired, once that has stopped. Until then its groups
        // may need it, and its next start must not be the successor's.
        let is_needed = |name: &str| {
            cluster.node(name).map_or(true, |(_, node)| {
                node.retired.is_none() || is_locked(&cluster.locate(&node.data_dir))
            })
        };
        if let Ok(Self { name, .. }) = Self::load(&path)
            && name != self.name
            && is_needed(&name)
        {
            let problem = format!(
                "it is that of {name}, which is active or still runs. Invite {} again, and give it another folder with --dir",
                self.name
            );
            return Err(Error::Secret { path, problem });
        }
        self.save(&path).map(|()| path)
    }

    /// The name in the host file at `path`, and the cluster as the state in `folder` continues it. It writes that state.
    pub fn open(path: &Path, folder: &Path) -> Result<(String, ClusterFile)> {
        let absolute = |it: &Path| std::path::absolute(it).map_err(Error::io("find", it));
        let (path, state) = (absolute(path)?, absolute(&folder.join(FILE_NAME))?);
        let host = Self::load(&path)?;
        let given = host.cluster_at(&path, &state)?;
        crate::create_folder(folder, 0o700).map_err(Error::io("create", folder))?;
        let _lock = given.lock_file()?;
        let found = read_state(&state)?;
        let newest = found.as_ref().map_or(Ok(given.clone()), |it| given.extended_by(it))?;
        if found.as_ref() != Some(&newest) {
            newest.save()?;
        }
        Ok((host.name, newest))
    }

    fn cluster_at(&self, own_path: &Path, state: &Path) -> Result<ClusterFile> {
        let given = ClusterFile::parse(&self.cluster, own_path)?;
        Ok(ClusterFile { path: state.to_owned(), host_file: Some(own_path.to_owned()), ..given })
    }
}

/// A node that runs has the lock on its data folder.
fn is_locked(folder: &Path) -> bool {
    let folder = std::fs::File::open(folder);
    folder.is_ok_and(|it| matches!(it.try_lock(), Err(std::fs::TryLockError::WouldBlock)))
}

fn read_state(path: &Path) -> Result<Option<ClusterFile>> {
    match std::fs::read_to_string(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(None),
        text => ClusterFile::parse(&text.map_err(Error::io("read", path))?, path).map(Some),
    }
}

impl ClusterFile {
    /// For a file that was read on this host. If it is a node's state, all but its history comes from the host file.
    pub fn with_host_file(self) -> Result<Self> {
        // Another host's copy may have been put in the place of the state.
        let beside = || Some(self.folder().join(HOST_FILE_NAME)).filter(|it| it.exists());
        let Some(path) = &self.host_file.clone().or_else(beside) else { return Ok(self) };
        HostFile::load(path)?.cluster_at(path, &self.path)?.extended_by(&self)
    }
}
