//! Merges the groups' journals into one order, holding about a page of each.
//!
//! A commit is ready once every group has been read past it. Work goes in rounds, each of which
//! tops up all the groups that are running low, so that thousands of groups cost a round trip a
//! round and not one a page.

use std::collections::VecDeque;

use meridian_model::limits::journal_rows;
use meridian_model::{Commit, GroupId, Page, Position, Rows, Scan};

pub struct Merge {
    groups: Vec<Cursor>,
    low_water: usize,
}

#[derive(Clone)]
struct Cursor {
    buffered: VecDeque<Commit>,
    /// What they count as, which is more than their number if some have many legs.
    rows: usize,
    /// Every commit up to here has been read. `None` when there are no more.
    read_to: Option<Position>,
}

fn position(commit: &Commit) -> Position {
    Position { timestamp: commit.timestamp, identity: commit.transfer.identity }
}

fn rows(commit: &Commit) -> usize {
    journal_rows(commit.transfer.legs.len())
}

impl Merge {
    pub fn new(groups: u32, after: Position, low_water: usize) -> Self {
        let cursor = Cursor { buffered: VecDeque::new(), rows: 0, read_to: Some(after) };
        Self { groups: vec![cursor; groups as usize], low_water }
    }

    pub fn is_finished(&self) -> bool {
        self.groups.iter().all(|cursor| cursor.read_to.is_none() && cursor.buffered.is_empty())
    }

    pub fn rows(&self) -> usize {
        self.groups.iter().map(|cursor| cursor.rows).sum()
    }

    /// Cuts them into pieces of about so many rows.
    pub fn in_pages(mut commits: &[Commit], page_rows: usize) -> impl Iterator<Item = &[Commit]> {
        std::iter::from_fn(move || {
            let mut sum = 0;
            let fits = |commit: &&Commit| {
                sum += rows(commit);
                sum <= page_rows
            };
            commits.split_off(..commits.iter().take_while(fits).count().max(1))
        })
    }

    /// The pages to ask for next. The group that is furthest behind is always among them.
    pub fn running_low(&self) -> Vec<(GroupId, Position)> {
        let low = (0..).zip(&self.groups).filter(|(_, cursor)| cursor.rows <= self.low_water);
        low.filter_map(|(group, cursor)| Some((group, cursor.read_to?))).collect()
    }

    pub fn add(&mut self, group: GroupId, page: Page) {
        let (commits, read_to) = match (page.rows, page.next) {
            (Rows::Journal(commits), Some(Scan::Journal { after })) => (commits, Some(after)),
            (Rows::Journal(commits), None) => (commits, None),
            _ => panic!("a journal's page belongs to another scan"),
        };
        let cursor = &mut self.groups[group as usize];
        cursor.rows += commits.iter().map(rows).sum::<usize>();
        cursor.buffered.extend(commits);
        cursor.read_to = read_to;
    }

    /// In order, and above everything taken before.
    pub fn take_ready(&mut self) -> Vec<Commit> {
        let horizon = self.groups.iter().filter_map(|cursor| cursor.read_to).min();
        let is_ready = |commit: &Commit| horizon.is_none_or(|end| position(commit) <= end);
        let mut ready = Vec::new();
        for cursor in &mut self.groups {
            let taken = cursor.buffered.drain(..cursor.buffered.partition_point(is_ready));
            ready.extend(taken.inspect(|commit| cursor.rows -= rows(commit)));
        }
        ready.sort_by_cached_key(position);
        ready
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::{Leg, Transfer};
    use meridian_time::Timestamp;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const PAGE: usize = 8;

    fn commit(id: u128, nanos: i64) -> Commit {
        let legs = [Leg { wallet: 1, change: -1 }, Leg { wallet: 2, change: 1 }];
        let transfer =
            Transfer::new(id, None, legs.into_iter().collect(), None, "".into()).unwrap();
        Commit { timestamp: Timestamp::from_nanos(nanos), transfer }
    }

    #[test]
    fn short_and_empty_pages_of_lopsided_groups_merge_in_order_in_bounded_memory() {
        for seed in 0..300 {
            let rng = &mut SmallRng::seed_from_u64(seed);
            let groups = rng.random_range(1..12);
            let mut all: Vec<_> = (0..400).map(|id| commit(id, rng.random_range(1..100))).collect();
            all.sort_by_key(position);
            let mut unread = vec![VecDeque::new(); groups];
            for commit in &all {
                let most = rng.random_range(0..groups);
                unread[rng.random_range(0..=most)].push_back(commit.clone());
            }

            let mut merge = Merge::new(groups as u32, Position::end_of(Timestamp::ZERO), PAGE / 2);
            let mut merged = Vec::new();
            while !merge.is_finished() {
                for (group, after) in merge.running_low() {
                    let unread = &mut unread[group as usize];
                    let count = rng.random_range(0..=PAGE).min(unread.len());
                    let rows: Vec<_> = unread.drain(..count).collect();
                    let after = rows.last().map_or(after, position);
                    let next = (!unread.is_empty()).then_some(Scan::Journal { after });
                    merge.add(group, Page { rows: Rows::Journal(rows), next });
                }
                assert!(merge.groups.iter().all(|cursor| cursor.buffered.len() <= PAGE * 3 / 2));
                merged.extend(merge.take_ready());
            }
            assert_eq!(merged, all, "seed {seed}");
        }
    }
}
