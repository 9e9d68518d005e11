//! Finding the peers that can read the archive while this node cannot, so that they lead in its place.
//!
//! Such a node copies nothing, since its objects are sound. If the store fails for all, no peer is found.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use meridian_model::NodeId;

use super::{Services, Shelf};
use crate::bucket::{Condition, Question, Report, Sample};

/// So many reads in a row show that a peer's way to the store is better, and that it was not just lucky.
const READS_OF_A_READER: usize = 16;

impl Services {
    /// One job does it for all books, since each call to a store that is out of reach lasts until its timeout.
    pub fn seek_readers(self: &Arc<Self>, shelves: &[Arc<Shelf>]) {
        let mut failing = vec![];
        for shelf in shelves {
            match shelf.has_failed_to_read() {
                true => failing.push(Arc::downgrade(shelf)),
                false => *shelf.archiving.reader.lock() = None,
            }
        }
        if failing.is_empty() || self.runs.bucket.is_seeking_readers.swap(true, SeqCst) {
            return;
        }
        let services = self.clone();
        // Not behind the uploads, which can take minutes.
        self.background.fetches.run(move || {
            let mut verdicts = BTreeMap::new();
            let open = failing.iter().take_while(|_| !services.closing.has_begun());
            for shelf in open.filter_map(|it| it.upgrade()) {
                let reader = shelf.find_reader(&mut verdicts);
                *shelf.archiving.reader.lock() = reader;
            }
            services.runs.bucket.is_seeking_readers.store(false, SeqCst);
        });
    }

    /// Whether the peer reads the sample, before and after this node fails to.
    fn reads_better(&self, node: NodeId, sample: Sample) -> bool {
        let bucket = &self.runs.bucket;
        let reads = || bucket.ask(node, &Question::Reads(sample)) == Some(true);
        reads() && !bucket.reads(sample) && (0..READS_OF_A_READER).all(|_| reads())
    }
}

impl Shelf {
    fn has_failed_to_read(&self) -> bool {
        let is_silent = self.services.runs.bucket.is_silent.load(Relaxed);
        let archive = self.edition().archive;
        self.is_sound() && archive.stubs().any(|it| is_silent || it.0.state().failure.is_some())
    }

    /// See `Book::replica_with_the_archive`. Each peer is tried once, and `verdicts` keeps the result.
    fn find_reader(&self, verdicts: &mut BTreeMap<NodeId, bool>) -> Option<NodeId> {
        let (services, bucket) = (&self.services, &self.services.runs.bucket);
        let peers = bucket.peers().ok()?;
        let mut others = peers.voters(self.group)?.into_iter().filter(|&it| it != peers.me());
        others.find(|&node| {
            if verdicts.get(&node) == Some(&false) {
                return false;
            }
            match bucket.ask(node, &Question::Replica(self.group, None)) {
                Some(Report {
                    voters: Some(_),
                    condition: Condition::Sound { sample: Some(sample), .. },
                }) => *verdicts.entry(node).or_insert_with(|| services.reads_better(node, sample)),
                Some(_) => false,
                None => {
                    verdicts.insert(node, false);
                    false
                }
            }
        })
    }
}
