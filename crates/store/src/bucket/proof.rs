//! Showing that what this node writes is in the cluster's store, under the cluster's key.
//!
//! Reading it back shows neither, since a missing mount or another key reads its own writes too. So other
//! nodes must read it, enough to make a majority of the group. All of them can lose a mount at once, so
//! the store must also still have some object that it had before.

use std::sync::{Arc, Weak};

use borsh::BorshDeserialize;
use meridian_model::{GroupId, NodeId};

use super::{
    Bucket, Content, Custody, Failure, Holder, Locator, Name, PART_CHUNKS, Question, Sample,
};

/// Of so many groups are older objects looked for, until one is found.
const LANDMARK_GROUPS: usize = 8;

impl Bucket {
    /// None if the node does not answer.
    pub fn ask<T: BorshDeserialize>(&self, node: NodeId, question: &Question) -> Option<T> {
        let question = borsh::to_vec(question).expect("a vector takes any write");
        borsh::from_slice(&self.peers().ok()?.ask(node, &question).ok()?).ok()
    }

    pub fn reads(&self, Sample { object, holder, chunk }: Sample) -> bool {
        chunk < object.chunks() && self.get(object, holder, chunk..chunk + 1).is_ok()
    }

    /// Writes a part, reads it back, and shows that the cluster has it.
    pub(super) fn store(
        &self,
        object: Locator,
        holder: Holder,
        part: u64,
        content: &[u8],
    ) -> Result<(), Failure> {
        let stored = (self.find_landmark())
            .and_then(|()| self.put(object, holder, part, content))
            .and_then(|()| self.show_to_peers(object, holder, part))
            .and_then(|()| self.find_landmark());
        *self.write_failure.lock() = stored.as_ref().err().map(Failure::to_string);
        stored.map(|()| self.counters.archive_bytes_written.add(content.len() as u64))
    }

    pub(super) fn show_to_peers(
        &self,
        object: Locator,
        holder: Holder,
        part: u64,
    ) -> Result<(), Failure> {
        let (peers, group) = (self.peers()?, object.name.group);
        let question = Question::Reads(Sample { object, holder, chunk: part * PART_CHUNKS });
        let (mut others, mut needed) = (peers.holders(group), peers.wanted(group).len() / 2);
        others.retain(|&node| node != peers.me());
        let unhelpful = self.unhelpful.lock().clone();
        others.sort_by_key(|node| unhelpful.contains(node));
        let mut why = "too few other nodes answer, so nothing shows that they can read it";
        for node in others {
            if needed == 0 {
                break;
            }
            let reads = self.ask::<bool>(node, &question);
            if reads == Some(true) {
                needed -= 1;
                self.unhelpful.lock().remove(&node);
                continue;
            }
            self.unhelpful.lock().insert(node);
            if reads.is_some() {
                why = "other nodes cannot read it: do they have this node's store, mount and key?";
            }
        }
        if needed == 0 {
            Ok(())
        } else {
            Err(Failure::Unknown(format!("{}: {why}", object.part_name(holder, part))))
        }
    }

    /// Whether the store takes writes, and is the cluster's.
    pub fn works_for(&self, group: GroupId) -> Result<(), Failure> {
        let name = Name { group, id: 0, content: Content::Totals };
        let (probe, me) =
            (Locator { name, seed: self.host.secret(), bytes: 1 }, self.peers()?.me());
        self.put(probe, Some(me), 0, &[0])?;
        self.show_to_peers(probe, Some(me), 0)
    }

    pub(super) fn note_landmark(&self, custody: &Arc<Custody>) {
        let group = custody.rows.name.group;
        self.landmarks.lock().entry(group).or_default().push(Arc::downgrade(custody));
    }

    /// Those of a book that has been replaced do not count, since it may have gone for losing them.
    fn landmarks(&self) -> Vec<Locator> {
        let mut groups = self.landmarks.lock();
        groups.retain(|_, stubs| {
            stubs.retain(|it| it.strong_count() > 0);
            !stubs.is_empty()
        });
        let ends = groups.values().take(LANDMARK_GROUPS).flat_map(|it| [it.last(), it.first()]);
        ends.flatten().filter_map(Weak::upgrade).flat_map(|it| [it.rows, it.totals]).collect()
    }

    /// Fails if stubs name objects, and the store has none of those that are tried.
    pub fn find_landmark(&self) -> Result<(), Failure> {
        let (landmarks, mut found) = (self.landmarks(), Ok(()));
        let last_found = self.last_landmark_found.lock().filter(|_| !landmarks.is_empty());
        for object in last_found.into_iter().chain(landmarks) {
            match self.get_from_any(object, 0..1) {
                Err(Failure::Bad(why) | Failure::Silent(why)) => {
                    let why = format!(
                        "the store lacks older objects, so its mount or key may be wrong: {why}"
                    );
                    found = Err(Failure::Unknown(why));
                }
                read => return read.map(|_| *self.last_landmark_found.lock() = Some(object)),
            }
        }
        found
    }
}
