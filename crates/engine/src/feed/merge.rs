//! Merges the groups' rows into one order, holding about a page of each.
//!
//! A row is ready once every group has been read past it. Work goes in rounds, each of which
//! tops up all the groups that are running low, so that thousands of groups cost a round trip a
//! round and not one a page.

use std::collections::{BTreeMap, VecDeque};

use meridian_model::feed::Event;
use meridian_model::{Commit, GroupId, Position};

pub trait Row {
    fn position(&self) -> Position;
    /// How many rows of a page it counts as, which is more than one if it is large.
    fn rows(&self) -> usize;
}

impl Row for Commit {
    fn position(&self) -> Position {
        Commit::position(self)
    }

    fn rows(&self) -> usize {
        self.transfer.rows()
    }
}

impl Row for Event {
    fn position(&self) -> Position {
        self.position
    }

    fn rows(&self) -> usize {
        Event::rows(self)
    }
}

/// Cuts them into pieces of about so many rows.
pub fn in_pages<R: Row>(mut all: &[R], page_rows: usize) -> impl Iterator<Item = &[R]> {
    std::iter::from_fn(move || {
        let mut sum = 0;
        let fits = |row: &&R| {
            sum += row.rows();
            sum <= page_rows
        };
        all.split_off(..all.iter().take_while(fits).count().max(1))
    })
}

pub struct Merge<R> {
    groups: BTreeMap<GroupId, Source<R>>,
    low_water: usize,
}

struct Source<R> {
    buffered: VecDeque<R>,
    /// What they count as.
    rows: usize,
    /// Every row up to here has been read. `None` when there are no more.
    read_to: Option<Position>,
}

impl<R: Row> Merge<R> {
    pub fn new(groups: impl Iterator<Item = GroupId>, after: Position, low_water: usize) -> Self {
        let mut merge = Self { groups: BTreeMap::new(), low_water };
        groups.for_each(|group| merge.rewind(group, after));
        merge
    }

    /// Forgets what is held of the group, which is next read from `after`.
    pub fn rewind(&mut self, group: GroupId, after: Position) {
        let source = Source { buffered: VecDeque::new(), rows: 0, read_to: Some(after) };
        self.groups.insert(group, source);
    }

    pub fn rewind_all(&mut self, after: Position) {
        *self = Self::new(self.groups.keys().copied(), after, self.low_water);
    }

    pub fn is_finished(&self) -> bool {
        self.groups.values().all(|it| it.read_to.is_none() && it.buffered.is_empty())
    }

    pub fn rows(&self) -> usize {
        self.groups.values().map(|it| it.rows).sum()
    }

    /// The pages to ask for next. The group that is furthest behind is always among them.
    pub fn running_low(&self) -> Vec<(GroupId, Position)> {
        let low = self.groups.iter().filter(|(_, it)| it.rows <= self.low_water);
        low.filter_map(|(&group, it)| Some((group, it.read_to?))).collect()
    }

    /// With these the group has been read up to `read_to`, or else to its end.
    pub fn add(&mut self, group: GroupId, rows: Vec<R>, read_to: Option<Position>) {
        let source = self.groups.get_mut(&group).expect("only its own groups are asked");
        source.rows += rows.iter().map(R::rows).sum::<usize>();
        source.buffered.extend(rows);
        source.read_to = read_to;
    }

    /// How far every group has been read, unless that is to the end.
    pub fn horizon(&self) -> Option<Position> {
        self.groups.values().filter_map(|it| it.read_to).min()
    }

    /// In order, and above everything taken before.
    pub fn take_ready(&mut self) -> Vec<R> {
        let horizon = self.horizon();
        let is_ready = |position: &Position| horizon.is_none_or(|end| *position <= end);
        let mut sources: Vec<_> = self.groups.values_mut().collect();
        // Rows are large, so only their positions are sorted. A stable sort merges what is in order.
        let mut order = Vec::new();
        for (at, source) in sources.iter().enumerate() {
            let ready = source.buffered.iter().map(R::position).take_while(is_ready);
            order.extend(ready.map(|position| (position, at)));
        }
        order.sort_by_key(|&(position, _)| position);
        let take = |&(_, at): &(_, usize)| {
            let row = sources[at].buffered.pop_front().expect("it was just counted");
            sources[at].rows -= row.rows();
            row
        };
        let ready = order.iter().map(take).collect();
        // A reader may now stall for a minute, and is charged only for its rows.
        sources.iter_mut().for_each(|source| source.buffered.shrink_to(2 * source.buffered.len()));
        ready
    }
}

#[cfg(test)]
mod tests {
    use meridian_time::Timestamp;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::feed::tests::event;

    const PAGE: usize = 8;

    #[test]
    fn short_and_empty_pages_of_lopsided_groups_merge_in_order_in_bounded_memory() {
        for seed in 0..300 {
            let rng = &mut SmallRng::seed_from_u64(seed);
            let groups = rng.random_range(1..12);
            let mut all: Vec<_> = (0..400).map(|id| event(id, rng.random_range(1..100))).collect();
            all.sort_by_key(Row::position);
            let mut unread = vec![VecDeque::new(); groups];
            for event in &all {
                let most = rng.random_range(0..groups);
                unread[rng.random_range(0..=most)].push_back(event.clone());
            }

            let mut merge =
                Merge::new(0..groups as u32, Position::end_of(Timestamp::ZERO), PAGE / 2);
            let mut merged = Vec::new();
            while !merge.is_finished() {
                for (group, after) in merge.running_low() {
                    let unread = &mut unread[group as usize];
                    let count = rng.random_range(0..=PAGE).min(unread.len());
                    let rows: Vec<_> = unread.drain(..count).collect();
                    let after = rows.last().map_or(after, Row::position);
                    merge.add(group, rows, (!unread.is_empty()).then_some(after));
                }
                assert!(merge.groups.values().all(|it| it.buffered.len() <= PAGE * 3 / 2));
                merged.extend(merge.take_ready());
            }
            assert_eq!(merged, all, "seed {seed}");
        }
    }
}
