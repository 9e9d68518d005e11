//! Tells the masters of a write-off. Nodes tell only their own region's, and a region may have no node left.

use anyhow::Result;
use meridian_clock::reminders::{decode_answer, encode_question};
use meridian_cluster::ClusterFile;
use meridian_time::Reminder;

use crate::cluster::key;
use crate::inquiry;

/// Returns whether most of that region's masters now know of the file's last write-off.
pub fn tell_masters(cluster: &ClusterFile, region: u16) -> Result<bool> {
    let (key, count) = (key(cluster)?, cluster.last_write_off(cluster.epoch).into());
    let masters = cluster.masters_to_ask(region).filter(|it| !it.external);
    let addresses = Vec::from_iter(masters.map(|it| it.address.clone()));
    let mut fewest = addresses.len();
    for id in Reminder::OF_A_WRITE_OFF.map(|subject| Reminder::id(&cluster.id, subject)) {
        let question =
            |round| encode_question(Reminder { id, count, round }, key.as_ref()).to_vec();
        let answer = |datagram: &[u8]| Some((decode_answer(datagram, key.as_ref())?.round, ()));
        fewest = fewest.min(inquiry::ask(&addresses, question, answer)?.iter().flatten().count());
    }
    Ok(2 * fewest > cluster.masters_to_ask(region).count())
}
