//! The folder's time keys, as the clock's logic takes them.

use meridian_clock::ntp::Key;
use meridian_cluster::{ClusterFile, NtpKey, Result, TimeKeys};

/// One process's keys. A cluster without secrets has none.
#[derive(Clone)]
pub struct Keys(Option<TimeKeys>);

impl Keys {
    /// With no name, they are those of a command that runs on this host.
    pub fn of(cluster: &ClusterFile, name: Option<&str>) -> Result<Self> {
        cluster.secrets().map(|secrets| secrets.time_keys(cluster, name)).transpose().map(Self)
    }

    pub fn towards(&self, server: &str) -> Result<Option<Key>> {
        Ok(joined(&self.held_for(server)?))
    }

    pub fn for_serving(&self) -> Result<ServerKeys> {
        let Some(keys) = &self.0 else { return Ok(ServerKeys::default()) };
        Ok(ServerKeys { secrets: keys.secret()?, of_elders: keys.of_elders() })
    }

    pub(crate) fn held_for(&self, server: &str) -> Result<Vec<NtpKey>> {
        self.0.as_ref().map_or(Ok(Vec::new()), |keys| keys.towards(server))
    }
}

/// The first signs, and all are accepted.
pub(crate) fn joined(keys: &[NtpKey]) -> Option<Key> {
    keys.iter().map(|it| Key::new(it.id, *it.bytes.expose())).reduce(Key::also_accepting)
}

/// Those of a master or a reference. With no secret, it answers only datagrams that are not signed.
#[derive(Clone, Debug, Default)]
pub struct ServerKeys {
    pub secrets: Vec<NtpKey>,
    /// See [`TimeKeys::of_elders`].
    pub of_elders: Vec<NtpKey>,
}

impl ServerKeys {
    /// The key that an asker with this id holds.
    pub fn with_id(&self, id: u32) -> Option<Key> {
        joined(&self.held_under(id))
    }

    pub(crate) fn held_under(&self, id: u32) -> Vec<NtpKey> {
        let given = Vec::from_iter(self.of_elders.iter().filter(|it| it.id == id).cloned());
        if given.is_empty() {
            self.secrets.iter().map(|it| it.for_asker(id)).collect()
        } else {
            given
        }
    }

    /// The key under which `datagram` must be signed, and is to be answered.
    pub(crate) fn of_asker(&self, datagram: &[u8]) -> Option<Key> {
        self.with_id(Key::id_in(datagram))
    }
}
