//! What a pipeline does while nodes refuse its items for want of room.
//!
//! A refusal costs a node about a third of what a transfer does. So each group has a window of first
//! tries, about as many as its node took, and the excess stays here. An item counts against the likeliest [suspect](super::suspects).
//!
//! There it waits, because a burst or a hiccup passes and a late answer is better than a refusal.
//! A load above capacity does not pass, and would only make every item wait. The two differ in that
//! the backlog of the first stops growing. A hiccup is given longer to show that, and is known by
//! the cluster answering less than it lately did, or by a group having a new leader. A backlog that is small
//! beside what the cluster does is never given up.

use meridian_model::GroupId;
use meridian_time::{Monotonic, Span};

use super::suspects::Suspects;

/// The trouble is over when no node has refused for this long, and nothing waits.
const CALM: Span = Span::from_secs(1);
/// A backlog may grow for one such part of the deadline. The rest is for working it off.
const GROWTH_SHARE: i64 = 4;
/// That is cut short once nodes have called their overload lasting for this long, at their full speed.
const SURGE_MAX: Span = Span::from_secs(1);
/// A backlog is small if the cluster answers in a second so many times the items that are past their first try.
const SMALL_SHARE: i64 = 8;
/// A window grows by one for so many answers, so about one try in as many is refused by its node.
const ANSWERS_PER_PLACE: usize = 16;

/// From a refusal until the next [`CALM`].
struct Run {
    last: Monotonic,
    /// The backlog's height, and since when it has not been well below that.
    height: usize,
    growing_since: Monotonic,
    /// Since the first refusal in that time which was called lasting.
    surge: Option<Answers>,
    is_lasting: bool,
    suspects: Suspects,
}

#[derive(Default)]
struct Answers {
    since: Monotonic,
    count: i64,
}

impl Answers {
    /// `None` until they have been counted for [`SURGE_MAX`].
    fn per_second(&self, now: Monotonic) -> Option<i64> {
        let took = now - self.since;
        (took >= SURGE_MAX).then(|| self.count * 1_000_000 / took.as_micros())
    }
}

#[derive(Clone, Copy)]
struct Window {
    out: usize,
    /// In answers: see [`ANSWERS_PER_PLACE`].
    size: usize,
}

pub struct Refusals {
    pub growth_max: Span,
    run: Option<Run>,
    recent: Answers,
    /// The most answers in a second, less a sixteenth for each second since.
    best_per_s: i64,
    /// Until then nothing is given up, since a group has a new leader.
    excused_until: Monotonic,
    /// By group.
    windows: Vec<Window>,
}

impl Refusals {
    pub fn new(groups: u32, deadline: Span) -> Self {
        Self {
            growth_max: Span::from_nanos(deadline.as_nanos() / GROWTH_SHARE),
            run: None,
            recent: Answers::default(),
            best_per_s: 0,
            excused_until: Monotonic::ZERO,
            windows: vec![Window { out: 0, size: usize::MAX }; groups as usize],
        }
    }

    /// `backlog` is all the items that have not completed, and `any_waits` whether one waits for room.
    pub fn begin_turn(&mut self, now: Monotonic, backlog: usize, any_waits: bool) {
        if let Some(rate) = self.recent.per_second(now) {
            self.best_per_s = rate.max(self.best_per_s * 15 / 16);
            self.recent = Answers { since: now, count: 0 };
        }
        let Some(run) = &mut self.run else { return };
        if backlog < run.height - run.height / 4 {
            (run.height, run.growing_since, run.surge) = (backlog, now, None);
        }
        if now - run.last >= CALM && (run.is_lasting || !any_waits) {
            self.run = None;
            self.windows.iter_mut().for_each(|window| window.size = usize::MAX);
        }
    }

    /// The window of a new item that goes to the group `first`, and needs `groups`.
    #[inline]
    pub fn window_for(&self, first: GroupId, groups: impl Iterator<Item = GroupId>) -> GroupId {
        self.run.as_ref().map_or(first, |run| run.suspects.worst(first, groups))
    }

    /// Whether a new item may be sent. It then counts until its first try has ended.
    #[inline]
    pub fn admits(&mut self, group: GroupId) -> bool {
        let window = &mut self.windows[group as usize];
        let has_room = window.out <= window.size / ANSWERS_PER_PLACE;
        window.out += usize::from(has_room);
        has_room
    }

    #[inline]
    pub fn first_try_ended(
        &mut self,
        window: GroupId,
        groups: impl Iterator<Item = GroupId> + Clone,
        was_refused: bool,
    ) {
        if let Some(run) = &mut self.run {
            run.suspects.count(groups.clone(), was_refused);
        }
        let is_to_blame = was_refused && self.window_for(window, groups) == window;
        let Window { out, size } = &mut self.windows[window as usize];
        *size = match is_to_blame {
            // Answers come in batches, so fewer may be out just now than the node has room for.
            true => (*size).min(*out * ANSWERS_PER_PLACE * 3 / 2).saturating_sub(ANSWERS_PER_PLACE),
            false => size.saturating_add(1),
        };
        *out -= 1;
    }

    #[inline]
    pub fn answered(&mut self) {
        self.recent.count += 1;
        self.run.iter_mut().flat_map(|run| &mut run.surge).for_each(|surge| surge.count += 1);
    }

    /// A new leader begins with a backlog and cold caches. What the cluster did before says nothing of what it can do.
    pub fn note_new_leader(&mut self, now: Monotonic) {
        self.excused_until = now + self.growth_max;
        self.run.iter_mut().for_each(|run| (run.is_lasting, run.height) = (false, 0));
    }

    /// A node was too busy for an item. Returns whether such refusals have just become final.
    pub fn note(&mut self, now: Monotonic, backlog: usize, is_called_lasting: bool) -> bool {
        let run = self.run.get_or_insert_with(|| Run {
            last: now,
            height: 0,
            growing_since: now,
            surge: None,
            is_lasting: false,
            suspects: Suspects::new(self.windows.len()),
        });
        let was_lasting = run.is_lasting;
        if is_called_lasting {
            run.surge.get_or_insert(Answers { since: now, count: 0 });
        }
        // Smaller changes are only those of the items that are under way.
        if backlog > run.height + run.height / 16 {
            run.height = backlog;
            let rate = run.surge.as_ref().and_then(|surge| surge.per_second(now));
            let has_lasted = now - run.growing_since >= self.growth_max
                || rate.is_some_and(|rate| rate >= self.best_per_s * 7 / 8);
            let held_up = backlog.saturating_sub(self.windows.iter().map(|it| it.out).sum());
            let is_small = held_up as i64 * SMALL_SHARE < self.best_per_s;
            run.is_lasting |= has_lasted && !is_small && now >= self.excused_until;
        }
        run.last = now;
        run.is_lasting && !was_lasting
    }

    /// If so, an item that finds no room ends at once.
    #[inline]
    pub fn are_final(&self) -> bool {
        self.run.as_ref().is_some_and(|run| run.is_lasting)
    }
}
