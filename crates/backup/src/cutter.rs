//! Gathers the feed's events into segments, each of which ends between two timestamps.
//!
//! A decline can come in the feed up to [`BACKDATED_MAX`] after its timestamp. So an event waits until the
//! feed is that far past it, and a segment takes along the later declines that are dated within it.

use std::collections::VecDeque;

use meridian_model::feed::{BACKDATED_MAX, Event, Kind};
use meridian_model::{LostRecord, Position, Sharding};
use meridian_time::{Span, Timestamp};

use crate::landmarks::Landmarks;
use crate::lost::Restorable;
use crate::segment::{Header, Segment};
use crate::{Error, HalfApplied, Record, Result, SeriesId, Source};

/// With that wait, the feed's delay and one upload, this is how far the backup is behind. The aim is under 2.5 s.
const SEGMENT_SPAN: Span = Span::from_millis(750);

pub struct Cutter {
    id: SeriesId,
    sharding: Sharding,
    pub open: Segment,
    /// At the end of the open segment.
    pub landmarks: Landmarks,
    /// Whether the open segment has all the events of its last timestamp.
    is_complete: bool,
    /// What has been read and is in no segment yet.
    pub ahead: VecDeque<Event>,
    /// Those that are yet to come.
    half_applied: VecDeque<HalfApplied>,
    /// Likewise. Only those that `restorable` lacks are stored.
    lost: VecDeque<LostRecord>,
    restorable: Restorable,
}

impl Cutter {
    pub async fn new(
        source: &impl Source,
        id: &SeriesId,
        stored: Header,
        landmarks: Landmarks,
    ) -> Result<Self> {
        let (mut half_applied, mut lost, mut restorable) = (vec![], vec![], Restorable::default());
        if id.after_loss.is_some() && stored.end.until < id.began {
            half_applied = source.half_applied(id.began).await?;
            half_applied.retain(|it| it.position.timestamp > stored.end.until);
            half_applied.iter().for_each(|it| restorable.add_half(it));
            lost = source.lost_records(id.began).await?;
            restorable.add_late(&lost);
            lost.retain(|it| it.position().timestamp > stored.end.until);
            lost.retain(|it| it.position().timestamp <= id.began);
            lost.sort_unstable_by_key(|&it| (it.position(), it));
        }
        Ok(Self {
            id: id.clone(),
            sharding: source.sharding(),
            open: Segment::after(stored),
            landmarks,
            is_complete: true,
            ahead: VecDeque::new(),
            half_applied: half_applied.into(),
            lost: lost.into(),
            restorable,
        })
    }

    /// Every outcome that is dated up to this time has been read.
    fn read_until(&self) -> Option<Timestamp> {
        let last @ Position { timestamp, .. } = self.ahead.back()?.position;
        let is_midway = last < Position::end_of(timestamp);
        Some(timestamp - BACKDATED_MAX - Span::from_nanos(is_midway.into()))
    }

    pub fn has_read(&self, at: Timestamp) -> bool {
        self.read_until() >= Some(at)
    }

    pub fn needs_more(&self) -> bool {
        self.ahead.front().is_none_or(|next| !self.has_read(next.position.timestamp))
    }

    /// Of all that has been read.
    pub fn newest_landmarks(&self) -> Landmarks {
        let mut landmarks = self.landmarks.clone();
        self.ahead.iter().for_each(|event| landmarks.add(self.sharding, event));
        landmarks
    }

    /// Returns whether it stopped because the segment is full, or has reached `until`.
    /// It always stops between two timestamps, so the segment may then be cut.
    pub fn take(&mut self, until: Option<Timestamp>, bytes_max: usize) -> Result<bool> {
        let has_all = |it: &Self| it.is_complete && Some(it.open.header.end.until) == until;
        while let Some(next) = self.ahead.front().filter(|_| !has_all(self)) {
            let &Event { position: Position { timestamp, .. }, history, ref kind } = next;
            let end = self.open.header.end.until;
            // With no goal it goes as far as it can, even if no event has that time.
            let at = timestamp.min(until.or(self.read_until()).expect("something has been read"));
            if !self.has_read(at) || until.is_none() && at < timestamp && at <= end {
                break;
            }
            if at < end || at == end && self.is_complete && *kind != Kind::Complete {
                return Err(Error::Cluster("its feed is out of order".into()));
            }
            // Transfers that a later loss left half applied would not be listed.
            let is_listed = self.id.after_loss.is_some() && at < self.id.began;
            if history.0 != self.id.after_loss.unwrap_or(0) && !is_listed {
                return Err(Error::HistoryLost);
            }
            if at > end && self.open.records.len() >= bytes_max {
                self.is_complete = true;
                return Ok(true);
            }
            let watermark = Event { position: Position::end_of(at), history, kind: Kind::Complete };
            let next = self.ahead.pop_front_if(|_| timestamp == at).unwrap_or(watermark);
            self.push(next);
        }
        Ok(has_all(self) && self.open.header.start.until < self.open.header.end.until)
    }

    fn push(&mut self, event: Event) {
        let Event { position: position @ Position { timestamp, .. }, history, .. } = event;
        while let Some(record) = self.next_up_to(position) {
            self.open.push(&record);
        }
        self.is_complete = matches!(event.kind, Kind::Complete);
        if !self.is_complete {
            self.landmarks.add(self.sharding, &event);
            let record = Record::Event(event);
            self.restorable.add(&record);
            self.open.push(&record);
        }
        (self.open.header.end.until, self.open.header.history) = (timestamp, history);
    }

    /// The first of the records that the feed does not give.
    fn next_up_to(&mut self, position: Position) -> Option<Record> {
        let bound = self.half_applied.front().map_or(position, |it| it.position.min(position));
        while let Some(lost) = self.lost.pop_front_if(|it| it.position() <= bound) {
            if self.restorable.lacks(lost) {
                return Some(Record::Lost(lost));
            }
        }
        self.half_applied.pop_front_if(|it| it.position <= position).map(Record::HalfApplied)
    }

    pub fn is_due(&self) -> bool {
        self.span() >= SEGMENT_SPAN
    }

    pub fn is_empty(&self) -> bool {
        self.span() == Span::ZERO
    }

    fn span(&self) -> Span {
        self.open.header.end.until - self.open.header.start.until
    }

    pub fn cut(&mut self) -> Segment {
        let Header { end, history, .. } = self.open.header;
        // A half-applied transfer may be the last record of its timestamp.
        self.push(Event { position: Position::end_of(end.until), history, kind: Kind::Complete });
        self.open.append_late(self.ahead.iter().filter(|it| it.date() <= end.until));
        let next = Segment::after(self.open.header);
        std::mem::replace(&mut self.open, next)
    }
}
