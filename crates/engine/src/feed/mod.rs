//! One consumer's feed: its groups' events in one order, with watermarks.
//!
//! A group serves a page only at or below its safe time, where nothing more can be placed. So the
//! lowest position to which all groups have been read is a watermark. Groups keep nothing for a
//! consumer, and a driver asks for pages only as fast as its consumer reads.
//!
//! A write-off can change a group's past. So each event carries a digest of the losses below it, and
//! the feed stops if the digest for the last event that was sent has changed. See `models/feed.pml`.
//!
//! A group that is put back to old disks knows of no loss, but its pages then come from new processes.
//! So the feed counts those, and drops what it has not sent. A backup then checks what it was sent.

mod merge;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

pub use merge::{Merge, Row, in_pages};
use meridian_model::feed::{Event, GroupEvents, History, Kind, Loss, Query};
use meridian_model::{GroupId, Invalid, Page, Position, Rows, Scan};
use meridian_time::{Span, Timestamp};

/// A group's safe time is seldom further behind than this, even across regions.
const SAFE_AGE: Span = Span::from_secs(1);
/// A round that is over so soon after its timestamp has hardly waited for it.
const QUICK_ROUND: Span = Span::from_millis(50);

/// Each round is [`Feed::begin_round`], [`Feed::add`] for each of its pages, and [`Feed::take`].
/// A page that fails may be left out, and is then among those of the next round.
pub struct Feed {
    /// What is yet to be sent.
    rest: Query,
    merge: Merge<Event>,
    at: Timestamp,
    /// Sorted.
    losses: Vec<Loss>,
    /// Of every page so far.
    sources: BTreeSet<u64>,
    /// How many there were after the last round that had a page.
    known_sources: usize,
    new_sources: u32,
}

impl Feed {
    /// `groups` is the number in the cluster. It holds up to one and a half pages of each that it reads.
    pub fn new(query: Query, groups: u32, page_rows: u32) -> Self {
        let merge = Merge::new(query.partition.groups(groups), query.after, page_rows as usize / 2);
        Self {
            rest: query,
            merge,
            at: Timestamp::ZERO,
            losses: vec![],
            sources: BTreeSet::new(),
            known_sources: 0,
            new_sources: 0,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.rest.is_finished()
    }

    /// Whether all is sent up to the time that the last round was given.
    pub fn has_caught_up(&self) -> bool {
        self.rest.after >= Position::end_of(self.at)
    }

    /// How many rounds, after the first, have had a page from a process that had served none.
    pub fn new_sources(&self) -> u32 {
        self.new_sources
    }

    pub fn buffered_rows(&self) -> usize {
        self.merge.rows()
    }

    /// The timestamp at which this round's pages are to be read.
    pub fn at(&self) -> Timestamp {
        self.at
    }

    /// It reads up to `now` at most, a time that has passed. Returns the pages to ask for.
    ///
    /// A page waits until its timestamp is safe, which for the present takes a round trip or two between regions.
    /// So the rounds that follow a full page are read at a time that is safe already. It still moves on,
    /// so that the groups which have been read to its end are asked again, and tell of any loss.
    pub fn begin_round(&mut self, now: Timestamp) -> Vec<(GroupId, Scan)> {
        let is_behind = self.merge.horizon().is_some_and(|it| it < Position::end_of(self.at));
        let at = match is_behind && now - self.at > QUICK_ROUND {
            true => (self.at + Span::NANOSECOND).max(now - SAFE_AGE),
            false => now,
        };
        self.at = at.min(self.rest.until.unwrap_or(Timestamp::MAX));
        let end = Position::end_of(self.at);
        let behind = self.merge.running_low().into_iter().filter(|it| it.1 < end);
        behind.map(|(group, after)| (group, Scan::Feed { after })).collect()
    }

    pub fn add(&mut self, group: GroupId, page: Page) {
        let (GroupEvents { events, mut losses, source }, read_to) = match (page.rows, page.next) {
            (Rows::Feed(rows), Some(Scan::Feed { after })) => (rows, after),
            (Rows::Feed(rows), None) => (rows, Position::end_of(self.at)),
            _ => panic!("a feed's page belongs to another scan"),
        };
        self.sources.insert(source);
        losses.sort_unstable();
        if !self.losses.iter().filter(|it| it.group == group).eq(&losses) {
            self.losses.retain(|it| it.group != group);
            self.losses.extend(losses);
            self.losses.sort_unstable();
            // What was read before may be of the history that is lost.
            return self.merge.rewind(group, self.rest.after);
        }
        self.merge.add(group, events, Some(read_to));
    }

    /// The next events, in order. After an error the feed is over.
    pub fn take(&mut self) -> Result<Vec<Event>, Invalid> {
        if self.rest.lacks_only_its_watermark() {
            let history = self.rest.history.unwrap_or_default();
            let last = Event { position: self.rest.after, history, kind: Kind::Complete };
            self.rest = self.rest.resumed(&last);
            return Ok(vec![last]);
        }
        let known = std::mem::replace(&mut self.known_sources, self.sources.len());
        if 0 < known && known < self.known_sources {
            self.new_sources += 1;
            self.merge.rewind_all(self.rest.after);
        }
        let horizon = self.merge.horizon().unwrap_or(Position::end_of(self.at));
        // Some group may be yet to tell its losses.
        if horizon <= self.rest.after {
            return Ok(vec![]);
        }
        self.rest.history.map_or(Ok(()), |it| it.check(&self.losses, self.rest.after))?;
        let mut events = self.merge.take_ready();
        let mut watermark = Position::end_of(horizon.timestamp);
        if watermark > horizon {
            watermark.timestamp = horizon.timestamp - Span::NANOSECOND;
        }
        if watermark > self.rest.after {
            let place = events.partition_point(|it| it.position <= watermark);
            events.insert(place, Event::new(watermark, Kind::Complete));
        }
        if !self.losses.is_empty() {
            events.iter_mut().for_each(|it| it.history = History::below(&self.losses, it.position));
        }
        self.rest = events.last().map_or(self.rest, |last| self.rest.resumed(last));
        Ok(events)
    }
}
