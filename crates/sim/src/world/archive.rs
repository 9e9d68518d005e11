//! The archive's object store, and what goes wrong with it.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use meridian_model::NodeId;
use meridian_node::policy::archived_until;
use meridian_store::ObjectStore;
use meridian_time::{Span, Timestamp};
use parking_lot::Mutex;

use super::World;
use crate::dice::Dice;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ArchiveFault {
    /// No call returns.
    Hung,
    Down,
    /// Half of the calls fail. A write may have taken effect.
    Flaky,
    /// Half of the calls succeed with the wrong bytes: altered, cut short, or another object's.
    Lying,
}

impl ArchiveFault {
    pub const ALL: [Self; 4] = [Self::Hung, Self::Down, Self::Flaky, Self::Lying];
}

#[derive(Default)]
struct Contents {
    objects: BTreeMap<String, Vec<u8>>,
    fault: Option<(ArchiveFault, Dice)>,
}

#[derive(Default)]
pub struct Bucket(Mutex<Contents>);

impl Contents {
    /// What becomes of these bytes on their way in or out, and whether the call reports success.
    fn pass(&mut self, mut bytes: Vec<u8>) -> (Option<Vec<u8>>, bool) {
        let Some((fault, dice)) = &mut self.fault else { return (Some(bytes), true) };
        match fault {
            ArchiveFault::Hung | ArchiveFault::Down => (None, false),
            _ if dice.percent(50) => (Some(bytes), true),
            ArchiveFault::Flaky => (dice.percent(50).then_some(bytes), false),
            ArchiveFault::Lying => {
                let (at, other) = (dice.below(bytes.len()), dice.below(self.objects.len() + 1));
                match dice.below(3) {
                    0 => bytes[at] ^= 1 << dice.below(8),
                    1 => bytes.truncate(at),
                    _ => return (self.objects.values().nth(other).cloned(), true),
                }
                (Some(bytes), true)
            }
        }
    }
}

impl ObjectStore for Bucket {
    fn put(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let mut contents = self.0.lock();
        let (stored, succeeds) = contents.pass(bytes.into());
        contents.objects.extend(stored.map(|bytes| (name.into(), bytes)));
        succeeds.then_some(()).ok_or(io::ErrorKind::TimedOut.into())
    }

    fn get(&self, name: &str, Range { start, end }: Range<u64>) -> io::Result<Vec<u8>> {
        let mut contents = self.0.lock();
        let stored = contents.objects.get(name).and_then(|it| it.get(start as usize..end as usize));
        let stored = stored.ok_or(io::ErrorKind::NotFound)?.to_vec();
        let (read, succeeds) = contents.pass(stored);
        read.filter(|_| succeeds).ok_or(io::ErrorKind::NotFound.into())
    }
}

pub(super) struct Archive {
    pub bucket: Arc<Bucket>,
    age: Span,
    /// The longest that an upload or a fetch takes.
    pub delay: Span,
    fault_until: Timestamp,
    pub hung_until: Timestamp,
}

impl World {
    /// For all nodes. It empties the bucket.
    pub fn turn_on_archive(&mut self, bucket: Arc<Bucket>, age: Span, delay: Span) {
        *bucket.0.lock() = Contents::default();
        let (fault_until, hung_until) = (self.now, self.now);
        self.archive = Some(Archive { bucket, age, delay, fault_until, hung_until });
    }

    /// It replaces any earlier fault.
    pub fn fail_archive(&mut self, fault: ArchiveFault, length: Span) {
        self.narrate(format_args!("the object store is {fault:?} for {length}"));
        let archive = self.archive.as_mut().expect("the archive is on");
        archive.bucket.0.lock().fault = Some((fault, Dice::new(self.disk_dice.seed())));
        archive.fault_until = self.now + length;
        archive.hung_until = if fault == ArchiveFault::Hung { self.now + length } else { self.now };
    }

    /// Before anything that may use the node's store.
    pub(super) fn connect_archive(&self, node: NodeId) {
        let Some((archive, store)) = self.archive.as_ref().zip(self.real_store(node)) else {
            return;
        };
        archive.bucket.0.lock().fault.take_if(|_| self.now >= archive.fault_until);
        store.use_archive(archive.bucket.clone());
    }

    /// What the daemon's `archive` thread does.
    pub(super) fn archive_old_history(&self, node: NodeId) {
        let Some(archive) = &self.archive else { return };
        let file = self.nodes[usize::from(node)].own_file.as_ref().unwrap_or(&self.topology);
        if let Some(until) = archived_until(file.format, self.now, archive.age)
            && let Some(running) = self.real_store(node).and_then(|it| it.running())
        {
            running.store.archive_until(until);
        }
    }
}
