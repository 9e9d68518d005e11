//! Which token a fault port obeys: the `operator.token` that its host has now, unless that has ended.
//!
//! Nothing brings new epochs of the cluster file to a host with no node. So a port there asks the nodes' fault ports
//! before it obeys. That is under `ntp.key`, and names the token only by its hash, since a stale file may list a host
//! that is now a thief's.

use std::time::{Duration, UNIX_EPOCH};

use meridian_cluster::{ClusterFile, Role, TokenHash, hash_of};
use serde::{Deserialize, Serialize};

use crate::control::{Guard, Seal};
use crate::inquiry;

/// Faults are also given while most nodes are down, so silence must pass for consent.
const ANSWER_WAIT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
enum Message {
    Question { nonce: u64, token: TokenHash },
    Answer { nonce: u64, has_ended: bool },
}

pub struct FaultToken {
    cluster: ClusterFile,
    /// The first closes, and any opens. A cluster without keys has none.
    seals: Vec<Seal>,
}

fn has_ended(file: &ClusterFile, token: TokenHash) -> bool {
    let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    file.tokens.iter().find(|it| it.hash() == Some(token)).is_some_and(|it| {
        file.revoked_tokens().contains(&*it.name) || it.expires.is_some_and(|it| now >= it.into())
    })
}

impl FaultToken {
    pub fn of(cluster: &ClusterFile) -> anyhow::Result<Self> {
        cluster.secrets().map(|secrets| secrets.token(Role::Operator)).transpose()?;
        let keys = cluster.secrets().map(|secrets| secrets.ntp_keys()).transpose()?;
        let seals = keys.iter().flatten().map(|key| Seal::new(key.bytes.expose())).collect();
        Ok(Self { cluster: cluster.clone(), seals })
    }

    fn file(&self) -> ClusterFile {
        let found =
            ClusterFile::load(&self.cluster.path).and_then(|it| it.extended_by(&self.cluster));
        found.as_ref().unwrap_or(&self.cluster).caught_up_on_this_host()
    }

    fn open(&self, datagram: &[u8]) -> Option<Message> {
        self.seals.iter().find_map(|seal| seal.open(datagram))
    }
}

impl Guard for FaultToken {
    fn token(&self) -> Option<Vec<u8>> {
        let Some(secrets) = self.cluster.secrets() else { return Some(Vec::new()) };
        let token = secrets.token(Role::Operator).ok()?.expose().clone().into_bytes();
        (!has_ended(&self.file(), hash_of(&token))).then_some(token)
    }

    fn has_ended_elsewhere(&self, token: &[u8]) -> bool {
        let file = self.file();
        let has_a_node = file
            .active_nodes()
            .any(|it| file.remembered_in(&file.locate(&it.1.data_dir)).is_some());
        let Some(seal) = self.seals.first().filter(|_| !has_a_node) else { return false };
        let nodes = Vec::from_iter(file.active_nodes().map(|it| it.1.control.clone()));
        let question = |nonce| seal.close(&Message::Question { nonce, token: hash_of(token) });
        let answer = |datagram: &[u8]| match self.open(datagram)? {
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
        let Message::Question { nonce, token } = self.open(datagram)? else { return None };
        let answer = Message::Answer { nonce, has_ended: has_ended(&self.file(), token) };
        Some(self.seals.first()?.close(&answer))
    }
}
