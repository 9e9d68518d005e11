//! The keys of time packets: one for each pair of a server, which is a master or a reference, and an asker.
//!
//! The operator's `ntp.key` gives each server a secret, and that secret gives a key for each key id. So a server
//! needs no list of its askers, and a host's files let it answer for no server but its own.
//!
//! `<name>.ntp` has that process's key towards each server, and a server's own secret. A folder without that file
//! derives the same from `ntp.key`. Both are in chrony's `keyfile` format.

use std::path::Path;

use ring::digest::{SHA256, digest};
use ring::hmac;

use super::{Secret, Secrets, random_hex};
use crate::{ClusterFile, Result};

const ROOT: &str = "ntp.key";
const EXTENSION: &str = "ntp";
/// Who asks, where no process of the cluster does.
const OPERATOR: &str = "operator";

/// An AES-128-CMAC key (RFC 8573), or a secret from which such keys follow.
#[derive(Clone, Debug)]
pub struct NtpKey {
    pub id: u32,
    pub bytes: Secret<[u8; 16]>,
}

impl NtpKey {
    /// The key with this id, for a server whose secret this is.
    pub fn for_asker(&self, id: u32) -> Self {
        self.derive(id, &id.to_be_bytes())
    }

    fn derive(&self, id: u32, label: &[u8]) -> Self {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, self.bytes.expose()), label);
        Self { id, bytes: Secret(*tag.as_ref().first_chunk().expect("a tag is longer")) }
    }

    /// As chrony's `keyfile` has it.
    pub fn line(&self) -> String {
        format!("{} AES128 HEX:{}\n", self.id, hex::encode(self.bytes.expose()))
    }

    fn parse(line: &str) -> Option<Self> {
        let [id, kind, key] = line.split_whitespace().collect::<Vec<_>>()[..] else { return None };
        let digits = key.strip_prefix("HEX:").filter(|_| kind.eq_ignore_ascii_case("AES128"))?;
        Some(Self {
            id: id.parse().ok()?,
            bytes: Secret(hex::decode(digits).ok()?.try_into().ok()?),
        })
    }
}

/// It follows from the names, so no list of askers has to agree between hosts. NTP reserves zero.
pub fn key_id(asker: &str, server: &str) -> u32 {
    let hash = digest(&SHA256, format!("{asker} {server}").as_bytes());
    u32::from_be_bytes(*hash.as_ref().first_chunk().expect("a hash is longer")).max(1)
}

/// What one process holds.
#[derive(Clone, Debug)]
pub struct TimeKeys {
    name: String,
    secrets: Secrets,
    are_roots: bool,
    keys: Vec<NtpKey>,
}

impl TimeKeys {
    /// Its key towards `server`, or its secret if it is that server. The first signs. A second is only accepted, so
    /// that one can replace the other.
    pub fn towards(&self, server: &str) -> Result<Vec<NtpKey>> {
        let (name, id) = (&self.name, key_id(&self.name, server));
        let from_root = |root: &NtpKey| {
            let secret = root.derive(id, server.as_bytes());
            if name == server { secret } else { secret.for_asker(id) }
        };
        let keys: Vec<_> = match self.are_roots {
            true => self.keys.iter().map(from_root).collect(),
            false => self.keys.iter().filter(|it| it.id == id).cloned().collect(),
        };
        if keys.is_empty() {
            let problem = format!(
                "it has no key for {server}; run `meridian cert time-keys` where {ROOT} is, and copy it here again"
            );
            return Err(self.secrets.unusable(&file_of(name), problem));
        }
        Ok(keys)
    }
}

fn file_of(name: &str) -> String {
    format!("{name}.{EXTENSION}")
}

impl Secrets {
    pub(super) fn generate_time_keys(&self, cluster: &ClusterFile) -> Result<()> {
        self.write(ROOT, &format!("1 AES128 HEX:{}\n", random_hex::<16>()))?;
        cluster.time_askers().try_for_each(|name| self.issue_time_keys(cluster, name))
    }

    /// Writes `<name>.ntp`. It needs `ntp.key`.
    pub fn issue_time_keys(&self, cluster: &ClusterFile, name: &str) -> Result<()> {
        if !crate::validate::is_plain_name(name) {
            return Err(self.unusable(&file_of(name), "a name is letters, digits, `-`, `_` or `.`"));
        }
        let (held, mut text) = (self.derived_time_keys(name)?, String::new());
        for server in cluster.time_servers() {
            text += &format!("# {server}\n");
            text.extend(held.towards(server)?.iter().map(NtpKey::line));
        }
        self.write(&file_of(name), &text)
    }

    /// Those of the process called `name`. With no name, they are the operator's, or else any that this host has.
    pub fn time_keys(&self, name: Option<&str>) -> Result<TimeKeys> {
        let any = || {
            let files = self.folder.read_dir().ok()?.flatten().map(|it| it.path());
            let file = files.filter(|it| it.extension() == Some(EXTENSION.as_ref())).min()?;
            Some(file.file_stem()?.to_str()?.to_owned())
        };
        let has_root = self.folder.join(ROOT).exists();
        let name = name.map(str::to_owned).or_else(|| any().filter(|_| !has_root));
        let name = name.unwrap_or_else(|| OPERATOR.into());
        if has_root {
            return self.derived_time_keys(&name);
        }
        let keys = self.read_keys(&file_of(&name))?;
        Ok(TimeKeys { name, secrets: self.clone(), are_roots: false, keys })
    }

    fn derived_time_keys(&self, name: &str) -> Result<TimeKeys> {
        let keys = self.read_keys(ROOT)?;
        if keys.len() > 2 {
            return Err(self.unusable(ROOT, "expected one or two keys"));
        }
        Ok(TimeKeys { name: name.into(), secrets: self.clone(), are_roots: true, keys })
    }

    fn read_keys(&self, file: &str) -> Result<Vec<NtpKey>> {
        let text = self.read_private(file)?;
        let lines = text.lines().map(str::trim).filter(|it| !it.is_empty() && !it.starts_with('#'));
        let keys: Option<Vec<_>> = lines.map(NtpKey::parse).collect();
        keys.filter(|it| !it.is_empty())
            .ok_or_else(|| self.unusable(file, "expected lines of `<id> AES128 HEX:<32 digits>`"))
    }
}

impl ClusterFile {
    /// The keys in a master's `source_key`.
    pub fn source_keys(&self, file: &Path) -> Result<Vec<NtpKey>> {
        Secrets::in_folder(self.folder().into()).read_keys(&file.to_string_lossy())
    }

    /// The references and the masters.
    pub fn time_servers(&self) -> impl Iterator<Item = &str> {
        let references = self.references.iter().map(|it| it.name.as_str());
        references.chain(self.masters.iter().map(|it| it.name.as_str()))
    }

    /// The processes that need a file of time keys.
    pub fn time_askers(&self) -> impl Iterator<Item = &str> {
        let nodes = (0..).zip(&self.nodes).filter(|it| !self.is_node_revoked(it.0));
        self.time_servers().chain(nodes.map(|it| it.1.name.as_str()))
    }
}
