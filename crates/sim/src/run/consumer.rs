//! A consumer of the feed that reads through any node, loses its stream, and resumes from its cursor.

use std::collections::BTreeSet;

use meridian_engine::feed::Feed;
use meridian_model::feed::{Partition, Query};
use meridian_model::{Endpoint, Invalid, NodeId, Position, Reply, Request};
use meridian_time::Timestamp;

use crate::dice::{Dice, micros, millis, secs};
use crate::oracle::Consumed;
use crate::{CallId, World};

pub struct Consumer {
    dice: Dice,
    rest: Query,
    /// With the lane that serves it.
    stream: Option<(Endpoint, Feed)>,
    page_rows: u32,
    /// The pages of this round that are yet to come.
    awaited: BTreeSet<CallId>,
    /// When the next round begins. If this one has not ended by then, the stream is given up.
    pub due: Timestamp,
    pub consumed: Consumed,
}

impl Consumer {
    pub fn new(mut dice: Dice) -> Self {
        let count = dice.pick(&[1, 1, 1, 2, 3]);
        let partition =
            Partition::new(dice.below(count) as u32, count as u32).expect("it is below");
        Self {
            dice,
            rest: Query { partition, ..Query::after_time(Timestamp::ZERO) },
            stream: None,
            page_rows: 0,
            awaited: BTreeSet::new(),
            due: Timestamp::ZERO,
            consumed: Consumed { partition, events: vec![], refusals: vec![] },
        }
    }

    pub fn pause(&mut self) {
        (self.stream, self.due) = (None, Timestamp::MAX);
        self.awaited.clear();
    }

    /// A request has just been sent. A watermark is likeliest to be wrong while that is under way.
    pub fn hurry(&mut self, now: Timestamp) {
        if self.awaited.is_empty() && self.due < Timestamp::MAX {
            self.due = self.due.min(now + self.dice.scaled(micros(100), millis(30)));
        }
    }

    pub fn read_until(&mut self, until: Timestamp) {
        self.pause();
        (self.rest.until, self.due) = (Some(until), until);
    }

    pub fn is_reading(&self) -> bool {
        self.rest.until.is_some() && !self.rest.is_finished()
    }

    pub fn begin_round(&mut self, world: &mut World) {
        if !std::mem::take(&mut self.awaited).is_empty() {
            self.stream = None;
        }
        let (to, feed) = self.stream.get_or_insert_with(|| {
            let node = self.dice.below(world.node_ids().len()) as NodeId;
            let lane = self.dice.below(world.shape.lanes.into()) as u16;
            self.page_rows = self.dice.pick(&[2, 8, 500]);
            (Endpoint { node, lane }, Feed::new(self.rest, world.shape.groups, self.page_rows))
        });
        self.due = world.now() + self.dice.scaled(millis(700), secs(6));
        let pages = feed.begin_round(world.true_now() - self.dice.scaled(micros(1), millis(50)));
        let request =
            |(group, scan)| Request::Scan { group, at: feed.at(), scan, limit: self.page_rows };
        match pages.into_iter().map(|page| world.ask(*to, request(page))).collect() {
            Some(calls) => self.awaited = calls,
            None => self.stream = None,
        }
        if self.awaited.is_empty() {
            self.end_round(world);
        }
    }

    pub fn take_reply(&mut self, world: &mut World, id: CallId) {
        let Some((_, feed)) = self.stream.as_mut().filter(|_| self.awaited.remove(&id)) else {
            return;
        };
        let call = &world.calls()[id];
        match (&call.request, call.reply()) {
            (&Request::Scan { group, .. }, Some(Reply::Page(page))) => {
                feed.add(group, (**page).clone());
            }
            _ if self.dice.percent(25) => {}
            _ => self.pause(),
        }
        if self.awaited.is_empty() {
            self.end_round(world);
        }
    }

    fn end_round(&mut self, world: &mut World) {
        self.due = world.now() + self.dice.scaled(millis(1), secs(1));
        let Some((_, feed)) = &mut self.stream else { return };
        let mut events = match feed.take() {
            Ok(events) => events,
            Err(Invalid::HistoryLost { after }) => return self.go_back(world, after),
            Err(other) => panic!("a feed ended with {other:?}"),
        };
        if !feed.has_caught_up() {
            self.due = world.now() + micros(100);
        }
        if self.dice.percent(15) {
            world.count("feeds resumed");
            events.truncate(self.dice.below(events.len() + 1));
            self.stream = None;
        }
        self.rest = events.last().map_or(self.rest, |last| self.rest.resumed(last));
        self.consumed.events.extend(events);
        if self.rest.is_finished() {
            self.pause();
        }
    }

    /// As the error tells it to. What it keeps must still be right.
    fn go_back(&mut self, world: &mut World, after: Timestamp) {
        world.count("cursors refused after a loss");
        self.consumed.events.retain(|event| event.position.timestamp <= after);
        self.consumed.refusals.push(after);
        self.rest = Query { after: Position::end_of(after), history: None, ..self.rest };
        self.stream = None;
    }
}

#[test]
fn the_oracle_rejects_a_gap_a_repeat_and_an_event_below_a_watermark() {
    use meridian_model::feed::{Event, Kind};
    let mut run = super::Run::new(1, Default::default());
    run.play().unwrap();
    let consumed = run.clients.consumer.take().expect("the seed has one").consumed;
    let is_last_of_round =
        |[a, b]: &[Event; 2]| a.kind != Kind::Complete && b.kind == Kind::Complete;
    let at = consumed.events.array_windows().position(is_last_of_round).unwrap();
    let plants: [&dyn Fn(&mut Consumed); _] = [
        &|it| drop(it.events.remove(at)),
        &|it| it.events.insert(at, it.events[at].clone()),
        &|it| it.events.swap(at, at + 1),
        &|it| it.refusals.push(Timestamp::MAX),
    ];
    for plant in plants {
        let mut wrong = consumed.clone();
        plant(&mut wrong);
        assert_eq!(run.world.judge_with(Some(&wrong)).unwrap_err().check, crate::Check::Whole);
    }
}
