//! Keeps what a restored machine says from being acted on, until its clock has noticed.
//!
//! Such a machine repeats itself: a leader logs other entries under the same indexes, and a voter votes
//! again. It cannot know that. But it dates its frames by a clock that has lost the undone time, so
//! all of them seem late. A frame that is late is therefore *held*, until a later one shows that no time was lost:
//!
//! - by being on time, as after a stall of the link or a pause of either end;
//! - or, on a link that stays slow, by saying that the masters have since borne out the sender's clock. That could be
//!   a straggler from the undone time, so it speaks only for the frames that it is chained to.
//!
//! Stock servers bear out a restored clock too if they step back by as much. So a lane under those speaks for a frame
//! only once it has had a later one from that peer, which was not from its future. That one may have been delayed
//! by as much, so the receiver's own masters must also have answered after the word came.
//!
//! Neither reaches back across a *break*, which a lane declares when it finds that it has lost time.
//!
//! A header names only frames that were not held, or have been let go. And frames are numbered by the
//! nanosecond, so two futures of one process hardly share a number. Hence a lane whose frame is named knows that it
//! was in the present, and one that hears a number which it never used knows that it has been restored.
//! `models/futures.pml` has the argument.

use std::collections::VecDeque;

use meridian_model::Endpoint;
use meridian_time::{Monotonic, Span};

use super::{Link, Links};
use crate::timing;
use crate::wire::{BootId, Header, Message, Presence, Sequence};

/// Of a peer that names none of them. Older ones are taken on trust.
const TRAIL_MAX: usize = 4_096;
/// A number this far beyond our own, or less, is of this boot. Another boot's is there once in two million.
pub const UNDONE_MAX: u64 = 1 << 42;
/// Of one skip, and of all together. Another boot's numbers must stay unlikely to be among ours.
const SKIPPED_MAX: u64 = 1 << 56;
const SKIPPED_TO_MAX: Sequence = 3 << 62;
/// More than a peer makes in one poll of our masters. One that finds no room is made again.
const CLAIMS_MAX: usize = 16;
/// For each peer, and for all of them together. What comes beyond it is lost.
const HELD_BYTES_MAX: usize = 32 << 20;
const ALL_HELD_BYTES_MAX: usize = 4 * HELD_BYTES_MAX;

/// The frames that were sent to one peer, since the last that it named.
#[derive(Default)]
pub struct Trail {
    sent: VecDeque<Sequence>,
    pub named: Sequence,
    /// The last that no longer had room.
    trusted: Sequence,
    /// Whether the peer has lately found our frames late.
    pub is_doubted: bool,
    /// Whether its last frame came from our future. Our masters may then agree with us only because they have
    /// stepped back by what we have lost, so they bear out nothing for it.
    is_ahead: bool,
    /// Our counter when the last frame left that was not from our future, going by its own date.
    spoke_at: Option<Monotonic>,
    /// The counter when the last frame left that it may be holding, and that no later one has borne out.
    owed: Option<Monotonic>,
}

impl Trail {
    fn last(&self) -> Sequence {
        self.sent.back().copied().unwrap_or(self.named)
    }

    #[inline]
    fn has(&self, sequence: Sequence) -> bool {
        sequence <= self.named.max(self.trusted) || self.sent.binary_search(&sequence).is_ok()
    }

    /// The number must be one that it has.
    #[inline]
    pub fn forget_up_to(&mut self, sequence: Sequence) {
        while self.sent.pop_front_if(|oldest| *oldest <= sequence).is_some() {}
        self.named = self.named.max(sequence);
    }
}

/// What a lane knows of its own presence, and whom it must tell.
pub struct Own {
    /// The first number since the last break, or zero.
    pub line: Sequence,
    /// The newest of our frames that another node has named.
    pub named: Sequence,
    pub counter: Monotonic,
    /// The [`Run`](meridian_time::Run)'s, as of the last turn that could look for lost time.
    pub checked_at: Option<Monotonic>,
    /// One that was ahead of the counter, which has therefore jumped back. It would pass for later than it is.
    stale_check: Option<Monotonic>,
    has_stock_masters: bool,
    owing: Vec<Endpoint>,
}

impl Own {
    pub const NEW: Self = Self {
        line: 0,
        named: 0,
        counter: Monotonic::ZERO,
        checked_at: None,
        stale_check: None,
        has_stock_masters: false,
        owing: Vec::new(),
    };

    #[inline]
    pub fn drop_stale_check(&mut self) {
        if self.checked_at > Some(self.counter) {
            self.stale_check = self.checked_at;
        }
        self.checked_at.take_if(|at| Some(*at) == self.stale_check);
    }

    #[inline]
    fn checked_for(&self, trail: &Trail) -> Option<Monotonic> {
        if self.has_stock_masters { self.checked_at.min(trail.spoke_at) } else { self.checked_at }
    }

    /// For a frame that is leaving. One with no `news` has nothing that could be held.
    #[inline]
    pub fn tell(
        &mut self,
        (to, sequence): (Endpoint, Sequence),
        has_news: bool,
        trail: &mut Trail,
        doubts: bool,
    ) -> Presence {
        let checked_at = self.checked_for(trail);
        if !has_news || !trail.is_doubted {
            trail.owed.take_if(|owed| Some(*owed) < checked_at);
        } else if trail.owed.replace(self.counter).is_none() && !self.owing.contains(&to) {
            self.owing.push(to);
        }
        let previous = Presence::tag(trail.last());
        if trail.sent.len() == TRAIL_MAX {
            trail.trusted = trail.sent.pop_front().unwrap_or(0);
        }
        trail.sent.push_back(sequence);
        // Numbers rise by one a nanosecond and one a frame, and no lane sends a frame in every microsecond.
        let since = checked_at.and_then(|at| self.counter.as_nanos().checked_sub(at.as_nanos()));
        let since = since.and_then(|it| u64::try_from(it).ok()).map(|it| it + it / 1_000);
        let unchecked = since.filter(|&it| it <= sequence - self.line && !trail.is_ahead);
        Presence::new(previous, unchecked, doubts)
    }
}

pub struct LateFrame {
    pub header: Header,
    /// What [`Links::receive`] said of it.
    pub is_fresh: bool,
    /// Those that [`Message::needs_presence`].
    pub messages: Vec<Message>,
    /// Whether its sender may be waiting for us to act on it, or to name it.
    pub has_news: bool,
    pub bytes: usize,
    pub arrived: Monotonic,
}

/// The late frames of one boot of a peer, in the order of their numbers.
#[derive(Default)]
pub struct Held {
    boot: BootId,
    /// Its last break. A frame from before that may yet arrive.
    line: Sequence,
    frames: VecDeque<LateFrame>,
    bytes: usize,
    /// Until then our frames say that we find the peer's late.
    pub doubts_until: Monotonic,
    pinged_at: Monotonic,
    /// Under stock servers: our counter each time that the peer bore out the frames before a higher number.
    claims: VecDeque<(Monotonic, Sequence)>,
    /// The number in the last such claim after which our own masters have answered.
    confirmed: Sequence,
}

impl Held {
    fn turn_to(&mut self, boot: BootId) {
        if self.boot != boot {
            *self = Self { boot, ..Self::default() };
        }
    }

    fn count_before(&self, end: Sequence) -> usize {
        self.frames.partition_point(|it| it.header.sequence < end)
    }

    fn take_first(&mut self, count: usize) -> Vec<LateFrame> {
        let taken = Vec::from_iter(self.frames.drain(..count));
        self.bytes -= taken.iter().map(|it| it.bytes).sum::<usize>();
        taken
    }

    /// How far a claim counts as yet. Had the sources stepped back before it was made, we would by then
    /// know of the old line, on which the peer's frames bear out nothing.
    fn confirm(&mut self, claimed: Sequence, own: &Own) -> Sequence {
        if !own.has_stock_masters {
            return claimed;
        }
        // The counter has jumped back, and our masters would not be past that reading for as long.
        self.claims.retain(|it| it.0 <= own.counter);
        while let Some((_, before)) = self.claims.pop_front_if(|it| Some(it.0) < own.checked_at) {
            self.confirmed = before;
        }
        let highest = self.claims.back().map_or(self.confirmed, |it| it.1);
        if claimed > highest && self.claims.len() < CLAIMS_MAX {
            self.claims.push_back((own.counter, claimed));
        }
        claimed.min(self.confirmed)
    }

    /// Returns those that it bears out. Any before them are dropped, since frames count only in order.
    fn add(&mut self, frame: LateFrame, has_room: bool, own: &Own) -> Vec<LateFrame> {
        let Header { sequence, presence, .. } = frame.header;
        let at = self.count_before(sequence);
        if sequence < self.line
            || self.frames.get(at).is_some_and(|it| it.header.sequence == sequence)
        {
            return Vec::new();
        }
        let confirmed = self.confirm(presence.checked_before(sequence), own);
        let checked = self.count_before(confirmed);
        let (mut first, mut previous) = (if checked > 0 { at } else { 0 }, presence.previous);
        while first > 0 && Presence::tag(self.frames[first - 1].header.sequence) == previous {
            first -= 1;
            previous = self.frames[first].header.presence.previous;
        }
        if has_room && self.bytes + frame.bytes <= HELD_BYTES_MAX {
            self.bytes += frame.bytes;
            self.frames.insert(at, frame);
        }
        if first < checked { self.take_first(checked).split_off(first) } else { Vec::new() }
    }
}

impl Links {
    /// Whether it numbers a frame that this boot has sent to `peer`, and not in a time that was undone.
    #[inline]
    pub fn has_sent(&self, peer: Endpoint, sequence: Sequence) -> bool {
        self.boot >> 1 < sequence && self.links.get(&peer).is_some_and(|it| it.trail.has(sequence))
    }

    /// Whether the frame answers one that this boot sent in a time that was undone.
    #[inline]
    pub fn answers_the_undone(&self, from: Endpoint, header: &Header) -> bool {
        (self.boot / 2 + 1..self.sequence + UNDONE_MAX).contains(&header.heard)
            && !self.has_sent(from, header.heard)
    }

    /// Whether this boot can have used that number only in a time that was undone.
    pub fn is_yet_to_come(&self, boot: BootId, sequence: Sequence) -> bool {
        boot == self.boot && sequence > self.sequence
    }

    /// Whether another node has taken this frame or a later one to be from the present.
    pub fn is_present_at(&self, sequence: Sequence) -> bool {
        sequence <= self.own.named
    }

    /// Whether a restore that this number shows is news.
    pub fn is_since_break(&self, sequence: Sequence) -> bool {
        sequence >= self.own.line
    }

    /// The machine may have sent frames in the time that it has lost, and its peers take none twice under
    /// one number. Numbers rise by less than two a nanosecond.
    pub fn break_after(&mut self, lost: Span) {
        self.break_above(self.sequence + (lost.as_nanos() as u64).min(SKIPPED_MAX / 2) * 2);
    }

    /// What has yet to leave was said before the break, and must not pass for later.
    pub fn break_above(&mut self, used: Sequence) {
        self.closed.clear();
        for to in self.filling.drain(..) {
            self.links.entry(to).and_modify(|link| link.frame.clear());
        }
        self.sequence = self.sequence.max(used.min(SKIPPED_TO_MAX));
        self.own.line = self.next_sequence();
    }

    #[inline]
    pub fn note_check(&mut self, checked_at: Monotonic) {
        self.own.checked_at = Some(checked_at);
        self.own.drop_stale_check();
    }

    #[inline]
    pub fn note_masters(&mut self, are_stock: bool) {
        self.own.has_stock_masters = are_stock;
    }

    /// `age` is how long ago the frame seems to have left.
    #[inline]
    pub fn note_lead(&mut self, from: Endpoint, is_ahead: bool, age: Option<Span>, now: Monotonic) {
        let Link { trail, lost_at, .. } = self.links.entry(from).or_default();
        // The votes in frames from our future were dropped. Once those end, we ask again as after a cut.
        if trail.is_ahead && !is_ahead {
            *lost_at = now;
        }
        trail.is_ahead = is_ahead;
        if !is_ahead {
            trail.spoke_at = Some(self.own.counter - age.unwrap_or(Span::ZERO));
        }
    }

    pub fn hear_of_break(&mut self, from: Endpoint, header: &Header, line: Sequence) {
        let held = &mut self.links.entry(from).or_default().held;
        held.turn_to(header.from_boot);
        held.line = held.line.max(line);
        held.take_first(held.count_before(line));
    }

    /// For a frame that is on time. Returns the held ones that left before it.
    #[inline]
    pub fn take_on_time(&mut self, from: Endpoint, header: &Header) -> Vec<LateFrame> {
        let link = self.links.entry(from).or_default();
        link.take(header);
        if link.held.frames.is_empty() || link.held.boot != header.from_boot {
            return Vec::new();
        }
        link.held.take_first(link.held.count_before(header.sequence))
    }

    /// Returns the held frames that it bears out.
    pub fn hold(&mut self, from: Endpoint, frame: LateFrame) -> Vec<LateFrame> {
        let (link, now) = (self.links.entry(from).or_default(), frame.arrived);
        link.held.turn_to(frame.header.from_boot);
        let is_first = frame.has_news && now >= link.held.doubts_until;
        if frame.has_news {
            link.held.doubts_until = now + timing::DOUBTING;
        }
        let (before, has_room) =
            (link.held.bytes, self.held_bytes + frame.bytes <= ALL_HELD_BYTES_MAX);
        let frames = link.held.add(frame, has_room, &self.own);
        self.held_bytes = (self.held_bytes + link.held.bytes).saturating_sub(before);
        frames.last().inspect(|last| link.take(&last.header));
        if is_first {
            link.held.pinged_at = now;
            self.send(from, &Message::Ping);
        }
        if !self.holding.contains(&from) {
            self.holding.push(from);
        }
        frames
    }

    /// At each tick. A held frame needs a later one, so where none is coming anyway, either end sees to that.
    /// The slower the link, the longer they wait first, since its queue may be what makes it slow.
    pub fn follow_up_held(&mut self, now: Monotonic) {
        for peer in std::mem::take(&mut self.own.owing) {
            let (link, lag) = (&self.links[&peer], self.lag(peer, now));
            let Some(owed) = link.trail.owed else { continue };
            self.own.owing.push(peer);
            if Some(owed) < self.own.checked_for(&link.trail)
                && now - link.sent_at >= lag.min(timing::FOLLOW_UP_MAX)
            {
                self.send(peer, &Message::Alive);
            }
        }
        self.held_bytes = 0;
        for peer in std::mem::take(&mut self.holding) {
            let patience = timing::SILENCE + self.lag(peer, now) * 2;
            let held = &mut self.links.get_mut(&peer).expect("it sent frames").held;
            let expired = held.frames.iter().take_while(|it| now - it.arrived > timing::HELD_MAX);
            held.take_first(expired.count());
            self.held_bytes += held.bytes;
            self.holding.extend((!held.frames.is_empty()).then_some(peer));
            let Some(oldest) = held.frames.iter().find(|it| it.has_news) else { continue };
            if now - oldest.arrived.max(held.pinged_at) > patience {
                held.pinged_at = now;
                self.send(peer, &Message::Ping);
            }
        }
    }
}

#[test]
fn late_frames_from_many_peers_share_one_limit() {
    let (mut links, arrived) = (Links::new(0, 1, timing::QUORUM), Monotonic::ZERO);
    let header = Header::split(&[0; Header::BYTES]).unwrap().0;
    for node in 1..600 {
        let (messages, bytes) = (vec![], HELD_BYTES_MAX);
        let frame = LateFrame { header, is_fresh: true, messages, has_news: true, bytes, arrived };
        links.hold(Endpoint { node, lane: 0 }, frame);
        links.follow_up_held(arrived);
    }
    assert_eq!(links.links.values().map(|it| it.held.bytes).sum::<usize>(), ALL_HELD_BYTES_MAX);
    links.follow_up_held(arrived + timing::HELD_MAX * 2);
    assert_eq!(links.held_bytes, 0);
}
