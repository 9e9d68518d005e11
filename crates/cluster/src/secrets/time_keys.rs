//! The keys of time packets: one for each pair of a server, which is a master or a reference, and an asker.
//!
//! The operator's `ntp.key` gives each server a secret, and that secret gives a key for each key id. So a server
//! needs no list of its askers, and a host's files let it answer for no server but its own.
//!
//! A node may come to run a master, and its elders' files are written before it exists. So between two nodes, the keys
//! of both directions follow from the secret of the elder, and the younger's file has them.
//!
//! `<name>.ntp` has that process's secret, and the keys that do not follow from it. A folder that has `ntp.key` derives
//! the same from that. Both are in chrony's `keyfile` format.

use std::path::Path;

use ring::digest::{SHA256, digest};
use ring::hmac;

use super::{Kind, Secret, Secrets, random_hex};
use crate::{ClusterFile, HostFile, Result};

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

    /// It differs from every key that this node answers under, so no question of its own can be sent back to it.
    fn towards_younger(&self, id: u32) -> Self {
        self.derive(id, &[&b"towards"[..], &id.to_be_bytes()].concat())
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

/// Only `ntp.key` gives the key with this id.
pub fn operator_key_id(server: &str) -> u32 {
    key_id(OPERATOR, server)
}

/// What one process holds.
#[derive(Clone, Debug)]
pub struct TimeKeys {
    name: String,
    secrets: Secrets,
    /// Under one id the first signs. A second is only accepted, so that one can replace the other.
    keys: Vec<NtpKey>,
    /// If it is a node: the others that may run a master, by whether they joined before it or after.
    elders: Vec<String>,
    youngers: Vec<String>,
}

impl TimeKeys {
    /// That from which the keys of its askers follow.
    pub fn secret(&self) -> Result<Vec<NtpKey>> {
        self.unless_empty(self.under(key_id(&self.name, &self.name)).cloned().collect(), &self.name)
    }

    pub fn towards(&self, server: &str) -> Result<Vec<NtpKey>> {
        let id = key_id(&self.name, server);
        let keys = if server == self.name {
            self.secret()?.iter().map(|it| it.for_asker(id)).collect()
        } else if self.youngers.iter().any(|it| it == server) {
            self.secret()?.iter().map(|it| it.towards_younger(id)).collect()
        } else {
            self.under(id).cloned().collect()
        };
        self.unless_empty(keys, server)
    }

    fn unless_empty(&self, keys: Vec<NtpKey>, server: &str) -> Result<Vec<NtpKey>> {
        if keys.is_empty() {
            let problem = format!(
                "it has no key for {server}; run `meridian cert time-keys` where {ROOT} is, and copy it here again"
            );
            return Err(self.secrets.unusable(&file_of(&self.name), problem));
        }
        Ok(keys)
    }

    /// The keys with which it is asked that do not follow from its secret.
    pub fn of_elders(&self) -> Vec<NtpKey> {
        self.elders.iter().flat_map(|it| self.under(key_id(it, &self.name))).cloned().collect()
    }

    fn under(&self, id: u32) -> impl Iterator<Item = &NtpKey> {
        self.keys.iter().filter(move |it| it.id == id)
    }
}

fn file_of(name: &str) -> String {
    format!("{name}.{EXTENSION}")
}

/// All that the process called `name` holds, each with a remark.
fn derive_all(roots: &[NtpKey], cluster: &ClusterFile, name: &str) -> Vec<(String, Vec<NtpKey>)> {
    let secrets =
        |of: &str| Vec::from_iter(roots.iter().map(|it| it.derive(key_id(of, of), of.as_bytes())));
    let (elders, _) = cluster.elders_and_youngers(name);
    let mut all = vec![("its own secret".to_owned(), secrets(name))];
    for server in cluster
        .listed_time_servers()
        .chain(elders.iter().map(String::as_str))
        .filter(|&it| it != name)
    {
        let keys = secrets(server).into_iter().map(|it| it.for_asker(key_id(name, server)));
        all.push((format!("towards {server}"), keys.collect()));
    }
    for elder in elders.iter().filter(|_| cluster.node(name).is_ok()) {
        let keys = secrets(elder).into_iter().map(|it| it.towards_younger(key_id(elder, name)));
        all.push((format!("from {elder}"), keys.collect()));
    }
    all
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
        self.write(&file_of(name), &self.derive_file(cluster, name)?)
    }

    /// The name and text of `<name>.ntp`, made afresh if `ntp.key` is at hand.
    pub(super) fn time_key_file(
        &self,
        cluster: &ClusterFile,
        name: &str,
    ) -> Result<(String, String)> {
        let file = file_of(name);
        let text =
            if self.has(ROOT) { self.derive_file(cluster, name) } else { self.read_private(&file) };
        Ok((file, text?))
    }

    fn derive_file(&self, cluster: &ClusterFile, name: &str) -> Result<String> {
        let mut text = String::new();
        for (remark, keys) in derive_all(&self.time_roots()?, cluster, name) {
            text += &format!("# {remark}\n");
            text.extend(keys.iter().map(NtpKey::line));
        }
        Ok(text)
    }

    /// Those of the process called `name`. With no name, they are the operator's, or else any that this host has.
    pub fn time_keys(&self, cluster: &ClusterFile, name: Option<&str>) -> Result<TimeKeys> {
        let any = || {
            if self.kind == Kind::HostFile {
                return HostFile::load(&self.folder).ok().map(|it| it.name);
            }
            let files = self.folder.read_dir().ok()?.flatten().map(|it| it.path());
            let files = files.filter(|it| it.extension() == Some(EXTENSION.as_ref()));
            let names = files.filter_map(|it| Some(it.file_stem()?.to_str()?.to_owned()));
            let is_revoked =
                |name: &str| cluster.node(name).is_ok_and(|it| cluster.is_node_revoked(it.0));
            names.min_by_key(|it| (is_revoked(it), it.clone()))
        };
        let has_root = self.has(ROOT);
        let name = name.map(str::to_owned).or_else(|| any().filter(|_| !has_root));
        let name = name.unwrap_or_else(|| OPERATOR.into());
        let keys = match has_root {
            true => derive_all(&self.time_roots()?, cluster, &name)
                .into_iter()
                .flat_map(|it| it.1)
                .collect(),
            false => self.read_keys(&file_of(&name))?,
        };
        let (elders, youngers) = cluster.elders_and_youngers(&name);
        Ok(TimeKeys { name, secrets: self.clone(), keys, elders, youngers })
    }

    fn time_roots(&self) -> Result<Vec<NtpKey>> {
        let keys = Some(self.read_keys(ROOT)?).filter(|it| it.len() <= 2);
        keys.ok_or_else(|| self.unusable(ROOT, "expected one or two keys"))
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
    /// Those with which the revoked nodes ask this server.
    pub fn revoked_key_ids(&self, server: &str) -> Vec<u32> {
        let revoked = (0..).zip(&self.nodes).filter(|it| self.is_node_revoked(it.0));
        revoked.map(|it| key_id(&it.1.name, server)).collect()
    }

    /// The keys in a master's `source_key`.
    pub fn source_keys(&self, file: &Path) -> Result<Vec<NtpKey>> {
        Secrets::in_folder(self.folder().into()).read_keys(&file.to_string_lossy())
    }

    /// The nodes before and after that one, if any nodes run masters. To another asker, all are elders.
    fn elders_and_youngers(&self, name: &str) -> (Vec<String>, Vec<String>) {
        let has_any = self.masters.iter().any(|it| it.is_in_node);
        let mut names = self.nodes.iter().filter(|_| has_any).map(|it| it.name.clone());
        (names.by_ref().take_while(|it| it != name).collect(), names.collect())
    }

    /// The references, and the masters that are processes of their own.
    pub fn listed_time_servers(&self) -> impl Iterator<Item = &str> {
        let references = self.references.iter().map(|it| it.name.as_str());
        references.chain(self.listed_masters().map(|it| it.name.as_str()))
    }

    /// The processes that need a file of time keys.
    pub fn time_askers(&self) -> impl Iterator<Item = &str> {
        let nodes = (0..).zip(&self.nodes).filter(|it| !self.is_node_revoked(it.0));
        self.listed_time_servers().chain(nodes.map(|it| it.1.name.as_str()))
    }
}
