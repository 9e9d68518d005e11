//! A node's disk as the world handles it: the one in memory, alone or as the model of the real store.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::ops::Deref;
use std::sync::Arc;

use meridian_engine::{Book, Damage, LogBatch, Stored};
use meridian_model::{GroupId, NodeId};

use super::real::{RealStore, Remains, Running, Setup, compare};
use super::{MemoryBook, MemoryDisk, NodeBook};
use crate::dice::Dice;

/// Clones are handles on one disk. To look at it is to look at the model.
#[derive(Clone, Default)]
pub struct NodeDisk {
    pub(super) model: MemoryDisk,
    pub(super) real: Option<Arc<RealStore>>,
}

impl Deref for NodeDisk {
    type Target = MemoryDisk;
    fn deref(&self) -> &MemoryDisk {
        &self.model
    }
}

/// A disk as it was at some moment.
#[derive(Clone)]
pub enum Image {
    Memory(MemoryDisk),
    Real(Arc<Remains>),
}

impl Image {
    /// With a `setup` it is for the real store.
    pub fn empty(setup: Option<Setup>) -> Self {
        setup.map_or_else(
            || Self::Memory(MemoryDisk::default()),
            |it| Self::Real(Remains::none(it).into()),
        )
    }

    pub fn founded(setup: Option<Setup>, founding: LogBatch, dice: &mut Dice) -> Self {
        if let Some(setup) = setup {
            return Self::Real(Remains::founded(setup, founding, dice).into());
        }
        let disk = MemoryDisk::default();
        disk.queue(founding);
        Self::Memory(disk.image(1))
    }

    pub fn with_damaged_log(&self, dice: &mut Dice) -> Self {
        match self {
            Self::Memory(disk) => Self::Memory(disk.with_log_in_quarantine()),
            Self::Real(remains) => Self::Real(remains.with_rotten_log(dice).into()),
        }
    }

    /// A separate disk, as a node finds it that starts on this.
    pub fn put_back(&self, dice: &mut Dice) -> NodeDisk {
        match self {
            Self::Memory(disk) => NodeDisk { model: disk.image(0), real: None },
            Self::Real(remains) => {
                let store = remains.restart(dice);
                store.follow_books();
                NodeDisk { model: store.model().clone(), real: Some(store.into()) }
            }
        }
    }
}

impl NodeDisk {
    pub fn real(&self) -> Option<&RealStore> {
        self.real.as_deref()
    }

    pub(super) fn running(&self) -> Option<(&RealStore, &Running)> {
        self.real().and_then(|store| Some((store, store.running()?)))
    }

    /// In memory, `lucky` of the batches at risk are in it. What the real store keeps of them is decided
    /// when the image is put back.
    pub fn snapshot(&self, lucky: usize) -> Image {
        self.real()
            .map_or_else(|| Image::Memory(self.model.image(lucky)), |it| Image::Real(it.remains()))
    }

    /// What a starting node finds. `wanted` are the groups that should have a replica on it.
    pub fn open(&self, wanted: &[GroupId]) -> Vec<Stored<NodeBook>> {
        self.real().inspect(|store| store.expect_replicas(wanted));
        let mut found = self.real().map_or(Vec::new(), RealStore::take_found).into_iter();
        let pair = |Stored { group, state, entries, book: model }| match found.next() {
            Some(Stored { state, entries, book, .. }) => {
                Stored { group, state, entries, book: self.paired(group, model, Some(book)) }
            }
            None => Stored { group, state, entries, book: self.paired(group, model, None) },
        };
        self.model.open().into_iter().map(pair).collect()
    }

    /// Returns the number to pass to [`Self::write_through`].
    pub fn queue(&self, batch: LogBatch) -> u64 {
        let Some(store) = self.real() else { return self.model.queue(batch) };
        let serial = self.model.queue(batch.clone());
        store.queue(LogBatch { number: serial, ..batch });
        serial
    }

    pub fn write_through(&self, serial: u64) {
        match self.real() {
            Some(store) => store.write_through(serial),
            None => self.model.write_through(serial),
        }
    }

    /// The checkpoints that the world is to finish. The real store finishes its own.
    pub fn take_started_checkpoints(&self) -> Vec<MemoryBook> {
        if self.real.is_some() { Vec::new() } else { self.model.take_started_checkpoints() }
    }

    /// In memory, a read finds it out, or else the scrubber after so many ticks.
    pub fn rot(&self, group: GroupId, damage: Damage, ticks: u32) {
        // A dropped replica leaves an empty book, which has no files to rot.
        let Some(book) = self.state(group).and(self.book(group)) else { return };
        match self.real().filter(|_| damage != Damage::Diverged) {
            Some(store) => store.rot(group, damage),
            None => book.rot(damage, ticks),
        }
    }

    /// The source's part in beginning a round of a copy.
    pub fn offer(&self, group: GroupId) -> Option<Offer> {
        let book = self.book(group).filter(|it| it.saved().is_some() && it.can_be_copied())?;
        let mut real = None;
        if let Some((_, running)) = self.running() {
            let mut description = Vec::new();
            real = Some((running.store.offer_copy(group, &mut description).ok()?, description));
        }
        Some(Offer { group, book: book.copy(), real })
    }

    /// The end of a round, of whose bytes so many in a hundred have come.
    pub fn receive(&self, offer: Offer, from: NodeId, percent: u64) -> Option<NodeBook> {
        let Offer { group, book: model, real } = offer;
        let (Some(store), Some((offer, description))) = (self.real(), real) else {
            return (percent == 100).then(|| self.paired(group, model, None));
        };
        if store
            .running()
            .and_then(|it| it.store.copy_progress(group))
            .is_some_and(|it| it.bytes > 0)
        {
            store.count("store: copies resumed");
        }
        let connection = Connection {
            offer: Some(offer),
            percent,
            sent: Vec::new(),
            arrived: description.into(),
        };
        store.come_to_rare_step();
        let book =
            store.change(None, |it| it.store.fetch(group, from).run(|| Ok(connection)))?.ok()?;
        let compare = || compare(&book, &model, store.has_rotted(group), store.may_have_stubs());
        if let Err(what) = meridian_store::fetching(compare) {
            store.complain(format!("a copy of group {group} {what}"));
        }
        Some(self.paired(group, model, Some(book)))
    }
}

pub struct Offer {
    group: GroupId,
    pub book: MemoryBook,
    real: Option<(meridian_store::Offer, Vec<u8>)>,
}

/// The receiver's end. The source takes its turn when the receiver has read all that it had said.
struct Connection {
    offer: Option<meridian_store::Offer>,
    percent: u64,
    sent: Vec<u8>,
    arrived: VecDeque<u8>,
}

impl Read for Connection {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if let Some(offer) = self.offer.take_if(|_| self.arrived.is_empty()) {
            let arrived = std::mem::take(&mut self.sent).into();
            let mut other_end = Self { offer: None, percent: 100, sent: Vec::new(), arrived };
            // If it fails, the receiver sees the stream end.
            let _ = offer.send(&mut other_end);
            other_end.sent.truncate(other_end.sent.len() * self.percent as usize / 100);
            self.arrived = other_end.sent.into();
        }
        self.arrived.read(buffer)
    }
}

impl Write for Connection {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.sent.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
