//! Tells the masters what no node can tell them, and asks what they remember.

use std::collections::BTreeSet;

use anyhow::Result;
use meridian_clock::ntp::Key;
use meridian_clock::reminders::{decode_answer, encode_question};
use meridian_cluster::{ClusterFile, key_id};
use meridian_time::Reminder;

use crate::cluster::{ask_each, ask_each_as};
use crate::inquiry;
use crate::keys::Keys;

/// Returns whether most of that region's masters now know of the file's last write-off. It may have no node left.
pub fn tell_masters(cluster: &ClusterFile, region: u16) -> Result<bool> {
    let count = cluster.last_write_off(cluster.epoch).into();
    let masters = || cluster.masters_to_ask(region).map(|it| (it.name.as_str(), &it.address));
    let mut fewest = usize::MAX;
    for id in Reminder::OF_A_WRITE_OFF.map(|subject| Reminder::id(&cluster.id, subject)) {
        let question =
            |round, key: Option<&Key>| encode_question(Reminder { id, count, round }, key).to_vec();
        let answer = |datagram: &[u8], key: Option<&Key>| {
            decode_answer(datagram, key).filter(|it| it.count >= count).map(|it| (it.round, ()))
        };
        fewest = fewest.min(ask_each(cluster, masters(), question, answer)?.len());
    }
    Ok(2 * fewest > masters().count())
}

/// Tells the separate masters, which take no epochs, which nodes are revoked, and which no longer are. It takes `ntp.key`,
/// since a revoked node could otherwise revoke the others. Returns the masters that may not know.
pub fn tell_of_revocations(cluster: &ClusterFile) -> Result<BTreeSet<&str>> {
    let named = BTreeSet::from_iter(cluster.revocations.iter().filter_map(|it| it.node.as_ref()));
    if named.is_empty() || cluster.secrets.is_none() {
        return Ok(BTreeSet::new());
    }
    let (keys, mut told) = (Keys::of(cluster, None)?, Vec::new());
    for master in cluster.listed_masters() {
        for name in &named {
            let node = cluster.node(name)?.0;
            let id = Reminder::id(&cluster.id, Reminder::REVOCATIONS.start + u32::from(node));
            let revoked =
                if cluster.is_node_revoked(node) { key_id(name, &master.name) } else { 0 };
            let count = Reminder::revocation(cluster.epoch, revoked);
            told.push((master, keys.towards(&master.name)?, Reminder { id, count, round: 0 }));
        }
    }
    let question = |place: usize, round| {
        let (_, key, reminder) = &told[place];
        encode_question(Reminder { round, ..*reminder }, key.as_ref()).to_vec()
    };
    let answer = |place: usize, datagram: &[u8]| {
        let (_, key, reminder) = &told[place];
        let answer = decode_answer(datagram, key.as_ref()).filter(|it| it.count >= reminder.count);
        answer.map(|it| (it.round, ()))
    };
    let addresses = Vec::from_iter(told.iter().map(|it| it.0.address.clone()));
    let answers = told.iter().zip(inquiry::ask(&addresses, question, answer)?);
    Ok(answers.filter(|it| it.1.is_none()).map(|(it, _)| it.0.name.as_str()).collect())
}

/// The highest count under this subject that any of that region's masters tells, with that master's name.
/// It asks with the keys of the process called `asker`, or else the operator's.
pub fn highest_count<'a>(
    cluster: &'a ClusterFile,
    region: u16,
    asker: Option<&str>,
    subject: u32,
) -> Result<Option<(u64, &'a str)>> {
    let id = Reminder::id(&cluster.id, subject);
    let masters = cluster.masters_to_ask(region).map(|it| (it.name.as_str(), &it.address));
    let question =
        |round, key: Option<&Key>| encode_question(Reminder { id, count: 0, round }, key).to_vec();
    let answer = |datagram: &[u8], key: Option<&Key>| {
        decode_answer(datagram, key).map(|it| (it.round, it.count))
    };
    let counts = ask_each_as(cluster, asker, masters, question, answer)?;
    Ok(counts.into_iter().map(|(name, count)| (count, name)).max())
}
