//! What the log holds, and where. Only frames that are on disk change it, and in the same way when
//! they have just been written as when a start reads them again.
//!
//! A start reads only the files that are left, so it may meet a group's later entries first, and
//! the earlier ones where they were carried to. So a log may have holes until the last frame is in.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use meridian_engine::ReplicaState;
use meridian_model::GroupId;
use rustc_hash::FxHashMap;

use super::files::{FileNumber, LogFile};
use super::record::{Record, Spelled, records};
use crate::failure::{damaged, ensure};

/// Places are kept in pages, so that a long log never moves them all to grow.
const PAGE_PLACES: u64 = 256;

/// Where an entry is spelled.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Place {
    pub file: FileNumber,
    pub offset: u32,
    /// Zero for a hole.
    pub bytes: u32,
}

struct Page {
    /// No place in the page is in an older file.
    oldest: FileNumber,
    places: Box<[Place; PAGE_PLACES as usize]>,
}

impl Page {
    fn new() -> Self {
        Self { oldest: FileNumber::MAX, places: Box::new([Place::default(); _]) }
    }
}

/// One group's entries. Every place outside `indexes` is a hole.
#[derive(Default)]
pub struct Places {
    pub indexes: Range<u64>,
    /// From the page of the first index to that of the last.
    pages: VecDeque<Page>,
    bytes: u64,
}

impl Places {
    #[inline]
    fn locate(&self, index: u64) -> (usize, usize) {
        let page = index / PAGE_PLACES - self.indexes.start / PAGE_PLACES;
        (page as usize, (index % PAGE_PLACES) as usize)
    }

    pub fn get(&self, index: u64) -> Option<Place> {
        let (page, at) = self.indexes.contains(&index).then(|| self.locate(index))?;
        Some(self.pages[page].places[at]).filter(|place| place.bytes > 0)
    }

    #[inline]
    fn set(&mut self, index: u64, place: Place) {
        if self.indexes.is_empty() {
            self.indexes = index..index;
        }
        for _ in index / PAGE_PLACES..self.indexes.start / PAGE_PLACES {
            self.pages.push_front(Page::new());
        }
        self.indexes = self.indexes.start.min(index)..self.indexes.end.max(index + 1);
        let (page, at) = self.locate(index);
        while self.pages.len() <= page {
            self.pages.push_back(Page::new());
        }
        let page = &mut self.pages[page];
        page.oldest = page.oldest.min(place.file);
        self.bytes += u64::from(place.bytes);
        self.bytes -= u64::from(std::mem::replace(&mut page.places[at], place).bytes);
    }

    /// Drops the entries outside this range.
    #[inline]
    fn keep(&mut self, range: Range<u64>) {
        let kept = range.start.max(self.indexes.start)..range.end.min(self.indexes.end);
        if kept == self.indexes {
            return;
        } else if kept.is_empty() {
            return *self = Self::default();
        }
        for index in (self.indexes.start..kept.start).chain(kept.end..self.indexes.end) {
            let (page, at) = self.locate(index);
            self.bytes -= u64::from(std::mem::take(&mut self.pages[page].places[at]).bytes);
        }
        self.pages.truncate(self.locate(kept.end - 1).0 + 1);
        self.pages.drain(..self.locate(kept.start).0);
        self.indexes = kept;
    }

    /// The entries in the oldest file, with their indexes.
    pub fn in_oldest(&mut self, file: FileNumber) -> impl Iterator<Item = (u64, Place)> {
        let firsts = (self.indexes.start / PAGE_PLACES..).map(|page| page * PAGE_PLACES);
        let pages = firsts.zip(&mut self.pages).filter(move |(_, page)| page.oldest <= file);
        pages.flat_map(move |(first, page)| {
            let held = (first..).zip(page.places.iter().copied()).filter(|it| it.1.bytes > 0);
            page.oldest = held.clone().map(|it| it.1.file).min().unwrap_or(FileNumber::MAX);
            held.filter(move |(_, place)| place.file <= file)
        })
    }
}

/// The state and the manifest come with the file that has their latest record.
#[derive(Default)]
pub struct Retained {
    pub entries: Places,
    pub state: Option<(FileNumber, ReplicaState)>,
    /// None for a book that has no checkpoint.
    pub manifest: Option<(FileNumber, Vec<u8>)>,
}

#[derive(Default)]
pub struct Index {
    pub groups: FxHashMap<GroupId, Retained>,
    pub files: BTreeMap<FileNumber, Arc<LogFile>>,
    /// Where the frames of each end.
    pub ends: BTreeMap<FileNumber, u32>,
    /// The first file that is still needed.
    pub oldest: FileNumber,
    /// The newest frame's file and offset.
    pub newest: (FileNumber, u32),
    /// Whether every file has been read, so that no log may have a hole any more.
    whole: bool,
}

impl Index {
    /// Takes in the frame at this offset of that file.
    pub fn apply(&mut self, file: FileNumber, offset: u32, frame: &[u8]) -> io::Result<()> {
        let place = |bytes: Range<usize>| Place {
            file,
            offset: offset + bytes.start as u32,
            bytes: bytes.len() as u32,
        };
        self.newest = (file, offset);
        self.ends.insert(file, offset + frame.len() as u32);
        for record in records(frame) {
            match record? {
                Record::Follows(_) => {}
                Record::Oldest(oldest) => {
                    self.oldest = oldest;
                    self.ends.retain(|&number, _| number >= oldest);
                }
                Record::Appended(Spelled { group, index, bytes }) => {
                    let entries = &mut self.groups.entry(group).or_default().entries;
                    let held = &entries.indexes;
                    assert!(
                        !self.whole || held.is_empty() || (held.start..=held.end).contains(&index),
                        "group {group} appends at {index} to a log that holds {held:?}"
                    );
                    entries.keep(0..index);
                    entries.set(index, place(bytes));
                }
                Record::Carried(Spelled { group, index, bytes }) => {
                    self.of(group).entries.set(index, place(bytes));
                }
                Record::State(group, state) => self.of(group).state = Some((file, state)),
                Record::Compact(group, first) => self.of(group).entries.keep(first..u64::MAX),
                Record::Clear(group) => {
                    let held = self.of(group);
                    (held.entries, held.state) = (Places::default(), None);
                }
                Record::Manifest(group, manifest) => {
                    self.of(group).manifest =
                        (!manifest.is_empty()).then(|| (file, manifest.into()));
                }
            }
        }
        Ok(())
    }

    #[inline]
    fn of(&mut self, group: GroupId) -> &mut Retained {
        self.groups.entry(group).or_default()
    }

    /// Called once a start has applied every frame.
    pub fn check_whole(&mut self) -> io::Result<()> {
        ensure(self.files.contains_key(&self.oldest), "the log has lost its start")?;
        for (group, Retained { entries, .. }) in &self.groups {
            if entries.indexes.clone().any(|index| entries.get(index).is_none()) {
                return Err(damaged(format_args!("the log of group {group} has lost entries")));
            }
        }
        self.whole = true;
        Ok(())
    }

    /// What it would take to write again all that is held.
    pub fn live_bytes(&self) -> u64 {
        let manifest = |held: &Retained| held.manifest.as_ref().map_or(0, |it| it.1.len() as u64);
        self.groups.values().map(|held| held.entries.bytes + manifest(held)).sum()
    }

    pub fn locate(&self, group: GroupId, index: u64) -> Option<(Arc<LogFile>, Place)> {
        let place = self.groups.get(&group)?.entries.get(index)?;
        Some((self.files.get(&place.file)?.clone(), place))
    }
}
