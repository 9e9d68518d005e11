//! Tells the masters of a write-off, since a region may have no node left to do that, and asks what they remember.

use anyhow::Result;
use meridian_clock::ntp::Key;
use meridian_clock::reminders::{decode_answer, encode_question};
use meridian_cluster::ClusterFile;
use meridian_time::Reminder;

use crate::cluster::{ask_each, ask_each_as};

/// Returns whether most of that region's masters now know of the file's last write-off.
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
