//! Finding the replicas in the log at start, without reading their entries.
//!
//! Entries of many groups share a write, and raft-engine reads a whole write to return any of them.
//! So sizes come from the short index that ends each write, and terms from a bisection.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use meridian_engine::{EntryInfo, ReplicaState};
use meridian_model::GroupId;
use raft_engine::Config;
use raft_engine::internals::{FilePipeLogBuilder, MemTableRecoverContextFactory, MemTables};

use super::segment::{self, CATALOG};
use super::writer::{Staging, Writer};
use super::{
    FIRST_KEY, FORMATTED_KEY, Files, LogFiles, STATE_KEY, configure, forget_lock, from_engine,
};
use crate::failure::{damaged, ensure};
use crate::stats::Counters;

pub struct Recovered {
    pub state: ReplicaState,
    pub entries: Vec<EntryInfo>,
    /// Empty for a book that has no checkpoint.
    pub manifest: Vec<u8>,
}

impl LogFiles {
    /// Returns the log, a writer that carries on from its end, and every replica in it.
    /// `live_bytes` is the most that the groups keep between them.
    pub fn recover(
        folder: &Path,
        live_bytes: u64,
        counters: &Arc<Counters>,
    ) -> io::Result<(Arc<Self>, Writer, BTreeMap<GroupId, Recovered>)> {
        let config = configure(folder, live_bytes)?;
        forget_lock(folder);
        let sizes = read_indexes(&config, Arc::new(Files::new(folder))).map_err(from_engine)?;
        let log = Arc::new(Self::open(folder, config)?);
        let mut staging = Staging::default();
        let replicas = log.replicas(&sizes, &mut staging)?;
        // What a killed process left in the page cache is about to be relied on, so sync it.
        staging.mark_formatted();
        staging.write(&log, counters)?;
        Ok((log.clone(), Writer::start(log, staging, counters.clone())?, replicas))
    }

    fn replicas(
        &self,
        sizes: &MemTables,
        staging: &mut Staging,
    ) -> io::Result<BTreeMap<GroupId, Recovered>> {
        let mut manifests = self.manifests()?;
        staging.catalogued.extend(manifests.keys());
        let mut replicas = BTreeMap::new();
        let mut regions = BTreeMap::<GroupId, Vec<u64>>::new();
        for region in self.engine.raft_groups() {
            if let Some(group) = segment::group_of(region) {
                regions.entry(group).or_default().push(region);
            }
        }
        for (group, regions) in regions {
            let indexes = self.indexes(group, regions, staging)?;
            staging.indexes.insert(group, indexes.clone());
            let Some(state) = self.engine.get(segment::head(group), STATE_KEY) else { continue };
            let manifest = manifests.remove(&group);
            let manifest = manifest.ok_or_else(|| lost(group, "its book's manifest"))?;
            let mut entries = Vec::new();
            for (region, part) in segment::split(group, indexes) {
                let sizes = sizes.get(region);
                let size = |index| Some(sizes.as_ref()?.read().get_entry(index)?.entry_len);
                let info = |index| EntryInfo { index, term: 0, bytes: size(index).unwrap_or(0) };
                entries.extend(part.map(info));
            }
            self.fill_terms(group, &mut entries)?;
            let state = borsh::from_slice(&state)?;
            replicas.insert(group, Recovered { state, entries, manifest });
        }
        // A crash came between the two steps of creating or removing these replicas.
        for (group, _) in manifests.iter().filter(|(_, manifest)| !manifest.is_empty()) {
            staging.set_manifest(*group, Vec::new());
        }
        Ok(replicas)
    }

    fn manifests(&self) -> io::Result<BTreeMap<GroupId, Vec<u8>>> {
        ensure(self.engine.get(CATALOG, FORMATTED_KEY).is_some(), "the log has lost its start")?;
        let mut manifests = BTreeMap::new();
        let keep = |key: &[u8], manifest: &[u8]| {
            if let Ok(group) = key.try_into() {
                manifests.insert(GroupId::from_be_bytes(group), manifest.to_vec());
            }
            true
        };
        self.engine.scan_raw_messages(CATALOG, None, None, false, keep).map_err(from_engine)?;
        Ok(manifests)
    }

    fn indexes(
        &self,
        group: GroupId,
        mut regions: Vec<u64>,
        staging: &mut Staging,
    ) -> io::Result<Range<u64>> {
        let first = self.engine.get(segment::head(group), FIRST_KEY);
        let first = first.and_then(|bytes| bytes.try_into().ok()).map(u64::from_le_bytes);
        let mut held = first.unwrap_or(0)..first.unwrap_or(0);
        regions.sort_unstable();
        for region in regions {
            let (Some(low), Some(last)) =
                (self.engine.first_index(region), self.engine.last_index(region))
            else {
                continue;
            };
            if first.is_none() || low > held.end {
                return Err(lost(group, "some of its entries"));
            }
            // Entries that were copied forward come back if the file that dropped them is purged.
            if last < held.start {
                staging.drop_region(region);
            } else if low < held.start {
                staging.drop_below(region, held.start);
            }
            held.end = held.end.max(last + 1);
        }
        Ok(held)
    }

    /// Terms never fall, so a stretch whose ends agree needs no more reading.
    fn fill_terms(&self, group: GroupId, entries: &mut [EntryInfo]) -> io::Result<()> {
        let (Some(first), Some(last)) = (entries.first(), entries.last()) else { return Ok(()) };
        let term_at = |index| Ok::<_, io::Error>(self.entries(group, index, index + 1, 0)?[0].term);
        let term = term_at(first.index)?;
        if term == term_at(last.index)? {
            entries.iter_mut().for_each(|entry| entry.term = term);
            return Ok(());
        }
        let (older, newer) = entries.split_at_mut(entries.len() / 2);
        self.fill_terms(group, older)?;
        self.fill_terms(group, newer)
    }
}

/// raft-engine knows each entry's size but does not tell, so its recovery is run once more here.
fn read_indexes(config: &Config, files: Arc<Files>) -> raft_engine::Result<MemTables> {
    let mut config = config.clone();
    config.sanitize()?;
    let factory = MemTableRecoverContextFactory::new(&config);
    let mut builder = FilePipeLogBuilder::new(config, files, Vec::new());
    builder.scan()?;
    let (appended, rewritten) = builder.recover(&factory)?;
    rewritten.merge_append_context(appended);
    Ok(rewritten.finish().0)
}

fn lost(group: GroupId, what: &str) -> io::Error {
    damaged(format_args!("the log of group {group} has lost {what}"))
}
