//! Which token a fault port obeys: the `operator.token` that its host has now, unless that has ended.
//!
//! Nothing brings new epochs of the cluster file to a host with no node. So a port there asks the nodes' fault ports
//! before it obeys. That is under the time key of that pair, and names the token only by its hash, since a stale file may list a host
//! that is now a thief's.

use std::time::{Duration, UNIX_EPOCH};

use meridian_cluster::{ClusterFile, NtpKey, Role, TokenHash, hash_of, key_id};
use serde::{Deserialize, Serialize};

use crate::control::{Guard, Seal};
use crate::inquiry;
use crate::keys::Keys;

/// Faults are also given while most nodes are down, so silence must pass for consent.
const ANSWER_WAIT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
enum Message {
    Question { nonce: u64, token: TokenHash },
    Answer { nonce: u64, has_ended: bool },
}

pub struct FaultToken {
    cluster: ClusterFile,
    name: String,
    keys: Keys,
}

fn has_ended(file: &ClusterFile, token: TokenHash) -> bool {
    let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    file.tokens.iter().find(|it| it.hash() == Some(token)).is_some_and(|it| {
        file.revoked_tokens().contains(&*it.name) || it.expires.is_some_and(|it| now >= it.into())
    })
}

impl FaultToken {
    pub fn of(cluster: &ClusterFile, name: &str) -> anyhow::Result<Self> {
        cluster.secrets().map(|secrets| secrets.token(Role::Operator)).transpose()?;
        Ok(Self {
            cluster: cluster.clone(),
            name: name.into(),
            keys: Keys::of(cluster, Some(name))?,
        })
    }

    fn file(&self) -> ClusterFile {
        let found =
            ClusterFile::load(&self.cluster.path).and_then(|it| it.extended_by(&self.cluster));
        found.as_ref().unwrap_or(&self.cluster).caught_up_on_this_host()
    }
}

/// The message, and the seal that it was under.
fn open(keys: &[NtpKey], datagram: &[u8]) -> Option<(Message, Seal)> {
    let mut seals = keys.iter().map(|key| Seal::new(key.bytes.expose()));
    seals.find_map(|seal| Some((seal.open(datagram)?, seal)))
}

impl Guard for FaultToken {
    fn token(&self) -> Option<Vec<u8>> {
        let Some(secrets) = self.cluster.secrets() else { return Some(Vec::new()) };
        let token = secrets.token(Role::Operator).ok()?.expose().clone().into_bytes();
        (!has_ended(&self.file(), hash_of(&token))).then_some(token)
    }

    fn has_ended_elsewhere(&self, token: &[u8]) -> bool {
        let file = self.file();
        let has_a_node = file.node(&self.name).is_ok()
            || file
                .active_nodes()
                .any(|it| file.remembered_in(&file.locate(&it.1.data_dir)).is_some());
        if has_a_node || file.secrets.is_none() {
            return false;
        }
        let Ok(secrets) = self.keys.for_serving() else { return false };
        let (nodes, keys): (Vec<_>, Vec<_>) = (file.active_nodes())
            .map(|(_, it)| (it.control.clone(), secrets.held_under(key_id(&it.name, &self.name))))
            .unzip();
        let question = |place: usize, nonce| {
            Seal::new(keys[place][0].bytes.expose())
                .close(&Message::Question { nonce, token: hash_of(token) })
        };
        let answer = |place: usize, datagram: &[u8]| match open(&keys[place], datagram)?.0 {
            Message::Answer { nonce, has_ended } => Some((nonce, has_ended)),
            Message::Question { .. } => None,
        };
        let is_enough = |answers: &[Option<bool>]| {
            answers.contains(&Some(true)) || 2 * answers.iter().flatten().count() > answers.len()
        };
        let answers = inquiry::ask_until(&nodes, question, answer, ANSWER_WAIT, is_enough);
        answers.is_ok_and(|it| it.contains(&Some(true)))
    }

    fn answer(&self, datagram: &[u8]) -> Option<Vec<u8>> {
        let servers = self.cluster.listed_time_servers();
        let keys =
            Vec::from_iter(servers.flat_map(|it| self.keys.held_for(it).unwrap_or_default()));
        let (Message::Question { nonce, token }, seal) = open(&keys, datagram)? else {
            return None;
        };
        Some(seal.close(&Message::Answer { nonce, has_ended: has_ended(&self.file(), token) }))
    }
}
