//! Formats founders' data folders with books that are built from a backup.
//!
//! Each group's book is built once, and copied to its other founders among the nodes at hand. A folder
//! gets all its replicas in one last write.

use std::os::unix::net::UnixStream;
use std::sync::mpsc;
use std::time::Duration;
use std::{io, thread};

use anyhow::{Context, Error, Result};
use meridian_cluster::ClusterFile;
use meridian_engine::{Book as _, Disk, LogBatch, LogWrite, RestoredGroup};
use meridian_model::memory::Budget;
use meridian_model::{GroupId, NodeId};
use meridian_store::{Book, Job, Options, Store};
use meridian_time::Timestamp;

use crate::folder;
use crate::past::PastFile;

/// Over all books, if there is the memory. As many again may be on their way to the disk.
const UNSAVED_BYTES: u64 = 1 << 30;
const UNSAVED_BYTES_OF_A_BOOK: u64 = 64 << 20;
/// A merge at the source can end a round of a copy, and the next round carries on from it.
const COPY_ROUNDS: usize = 24;

/// Where the folders are.
pub struct Founders {
    cluster: ClusterFile,
    stores: Vec<(NodeId, Store)>,
}

/// One group that has a founder among them. Groups can be built side by side.
pub struct GroupBuilder {
    pub id: GroupId,
    pub group: RestoredGroup<Book>,
    /// The first has the book.
    stores: Vec<(NodeId, Store)>,
    unsaved_bytes_max: u64,
}

/// What makes a finished book a replica on a node.
pub struct Founding(NodeId, (GroupId, LogWrite));

impl Founders {
    /// The folders must be absent or empty.
    pub fn format(cluster: &ClusterFile, nodes: impl IntoIterator<Item = NodeId>) -> Result<Self> {
        // Only manifests go to the log, and nothing else needs the disk or the filters.
        let options = Options {
            log_bytes: 8 << 20,
            copy_bytes_per_second: 1 << 40,
            filter_bytes: 0,
            ..Options::default()
        };
        let format = |node| {
            let path = cluster.locate(&cluster.nodes[usize::from(node)].data_dir);
            let label = folder::label(cluster, node);
            Store::create(&path, &label, LogBatch { number: 0, writes: vec![], sync: true })?;
            cluster.remember_in(&path)?;
            Ok((node, Store::open(&path, &label, options)?.0))
        };
        Ok(Self {
            cluster: cluster.clone(),
            stores: nodes.into_iter().map(format).collect::<Result<_>>()?,
        })
    }

    pub fn builders(&self) -> Vec<GroupBuilder> {
        let (topology, mut builders) = (self.cluster.topology(), vec![]);
        for (id, placement) in (0..).zip(&topology.placement) {
            let at_hand = |node: &NodeId| self.stores.iter().find(|it| it.0 == *node).cloned();
            let stores: Vec<_> = placement.founders.iter().filter_map(at_hand).collect();
            if let Some((_, store)) = stores.first() {
                let group = RestoredGroup::new(&topology, id, store.disk().reset(id));
                builders.push(GroupBuilder { id, group, stores, unsaved_bytes_max: 0 });
            }
        }
        let budget = Budget::of(crate::host::memory_bytes(1), Some(0));
        let all = UNSAVED_BYTES.min(budget.history_bytes / 2);
        let share = UNSAVED_BYTES_OF_A_BOOK.min(all / builders.len().max(1) as u64);
        builders.iter_mut().for_each(|builder| builder.unsaved_bytes_max = share);
        builders
    }

    /// The nodes then serve only once their clocks have passed `at`.
    pub fn finish(self, mut foundings: Vec<Founding>, at: Timestamp) -> Result<()> {
        for (node, store) in self.stores {
            let path = self.cluster.locate(&self.cluster.nodes[usize::from(node)].data_dir);
            PastFile::new(&path, &self.cluster.id).begin_at(at)?;
            let writes = foundings.extract_if(.., |it| it.0 == node).map(|it| it.1).collect();
            let (persisted, wait) = mpsc::channel();
            store.log(move |_| _ = persisted.send(())).persist(LogBatch {
                number: 1,
                writes,
                sync: true,
            });
            wait.recv().context("cannot write the log")?;
        }
        Ok(())
    }
}

impl GroupBuilder {
    /// Due after every few events.
    pub fn save_if_full(&mut self) -> Result<()> {
        if self.group.book().unsaved_bytes() >= self.unsaved_bytes_max {
            self.wait_until_saved()?;
            self.group.checkpoint();
        }
        Ok(())
    }

    /// The store has only a few threads for checkpoints, so this one helps.
    fn wait_until_saved(&self) -> Result<()> {
        while !self.group.is_saved().map_err(Error::msg)? {
            self.stores[0].1.step(Job::Checkpoint);
            thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }

    pub fn finish(mut self, at: Timestamp) -> Result<Vec<Founding>> {
        let (builder, source) = self.stores[0].clone();
        self.wait_until_saved()?;
        self.group.last_checkpoint(at, builder).map_err(Error::msg)?;
        self.wait_until_saved()?;
        let found = |book: &Book, node| {
            Ok(Founding(node, self.group.found(book, node).map_err(Error::msg)?))
        };
        let copies = self.stores[1..].iter().map(|(node, store)| {
            let round = || copy_round(self.id, (builder, &source), store);
            let copy = (1..COPY_ROUNDS).fold(round(), |copy, _| copy.or_else(|_| round()));
            let mut book =
                copy.with_context(|| format!("cannot copy the book of group {}", self.id))?;
            store.disk().install(self.id, &mut book);
            found(&book, *node)
        });
        [found(self.group.book(), builder)].into_iter().chain(copies).collect()
    }
}

fn copy_round(group: GroupId, (from, source): (NodeId, &Store), to: &Store) -> io::Result<Book> {
    let (sending, receiving) = UnixStream::pair()?;
    thread::scope(|scope| {
        // If it fails, so does the receiver.
        scope.spawn(|| source.send_copy(group, sending));
        to.fetch(group, from).run(|| Ok(receiving))
    })
}
