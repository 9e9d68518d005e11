//! The folder's time keys, as the clock's logic takes them.

use meridian_clock::ntp::Key;
use meridian_cluster::{ClusterFile, NtpKey, Result, TimeKeys};

/// One process's keys. A cluster without secrets has none.
#[derive(Clone)]
pub struct Keys(Option<TimeKeys>);

impl Keys {
    /// With no name, they are those of a command that runs on this host.
    pub fn of(cluster: &ClusterFile, name: Option<&str>) -> Result<Self> {
        cluster.secrets().map(|secrets| secrets.time_keys(name)).transpose().map(Self)
    }

    pub fn towards(&self, server: &str) -> Result<Option<Key>> {
        Ok(joined(&self.held_for(server)?))
    }

    /// `name` must be the one that they were read for.
    pub fn for_serving(&self, name: &str) -> Result<ServerKeys> {
        self.held_for(name).map(ServerKeys)
    }

    pub(crate) fn held_for(&self, server: &str) -> Result<Vec<NtpKey>> {
        self.0.as_ref().map_or(Ok(Vec::new()), |keys| keys.towards(server))
    }
}

/// The first signs, and all are accepted.
pub(crate) fn joined(keys: &[NtpKey]) -> Option<Key> {
    keys.iter().map(|it| Key::new(it.id, *it.bytes.expose())).reduce(Key::also_accepting)
}

/// The secrets of a master or a reference. With none, it answers only datagrams that are not signed.
#[derive(Clone, Debug, Default)]
pub struct ServerKeys(pub Vec<NtpKey>);

impl ServerKeys {
    /// The key that an asker with this id holds.
    pub fn with_id(&self, id: u32) -> Option<Key> {
        joined(&self.held_under(id))
    }

    pub(crate) fn held_under(&self, id: u32) -> Vec<NtpKey> {
        self.0.iter().map(|secret| secret.for_asker(id)).collect()
    }

    /// The key under which `datagram` must be signed, and is to be answered.
    pub(crate) fn of_asker(&self, datagram: &[u8]) -> Option<Key> {
        self.with_id(Key::id_in(datagram))
    }
}
