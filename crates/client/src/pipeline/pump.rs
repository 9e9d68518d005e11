//! The loop that joins a source of items to the dispatcher and its streams, all on one thread.

use std::sync::Arc;

use meridian_time::{Monotonic, Span};
use tokio::time::Instant;

use super::dispatch::Dispatcher;
use super::wires::Streams;
use super::{Completion, Item, table};
use crate::Options;
use crate::dial::Dialer;
use crate::routes::Routes;
use crate::seen::Seen;

/// A caller that makes its items on the thread that sends them: see
/// [`Client::drive`](crate::Client::drive). No method should take long.
pub trait Feed {
    type Tag;

    /// Adds the items that are ready, at most `room` of them. Returns whether more may come.
    fn take(&mut self, room: usize, items: &mut Vec<(Self::Tag, Item)>) -> bool;

    /// What it leaves in the list is dropped.
    fn completed(&mut self, completed: &mut Vec<Completion<Self::Tag>>);

    /// Ends when [`Self::take`] may have more. It is dropped whenever something else happens first.
    fn wait(&mut self) -> impl Future<Output = ()>;
}

pub struct Pump<T> {
    dispatcher: Dispatcher<T>,
    streams: Streams,
    dialer: Arc<Dialer>,
    backlog: usize,
}

impl<T> Pump<T> {
    pub fn new(dialer: Arc<Dialer>, routes: Routes, seen: Seen, options: &Options) -> Self {
        let streams = Streams::new(dialer.clone(), routes.nodes());
        let mut dispatcher = Dispatcher::new(routes, options, rand::random());
        dispatcher.seen = seen;
        Self { streams, dialer, dispatcher, backlog: options.backlog.min(table::ITEMS_MAX) }
    }

    pub fn backlog(&self) -> usize {
        self.backlog
    }

    /// Returns when the feed has ended and all its items have completed.
    pub async fn run(self, mut feed: impl Feed<Tag = T>) {
        let Self { mut dispatcher, mut streams, dialer, backlog } = self;
        let _following = crate::follow::Following::start(&dialer);
        let origin = Instant::now();
        let now = || Monotonic::ZERO + Span::from(origin.elapsed());
        let (mut items, mut events) = (Vec::new(), Vec::new());
        let mut timer = std::pin::pin!(tokio::time::sleep_until(origin));
        loop {
            let room = backlog - dispatcher.len();
            let is_open = feed.take(room, &mut items);
            assert!(items.len() <= room, "a feed gave more than there is room for");
            dialer.members_after(dispatcher.epoch()).inspect(|members| dispatcher.follow(members));
            let wake_at = dispatcher.turn(now(), events.drain(..), items.drain(..), &mut streams);
            // The connections share this thread. Let them send before anything else is done.
            tokio::task::yield_now().await;
            let completed = dispatcher.completed();
            if !completed.is_empty() {
                feed.completed(completed);
                completed.clear();
            }
            if !is_open && dispatcher.is_empty() {
                return;
            }
            if let Some(wake_at) = wake_at {
                timer.as_mut().reset(origin + (wake_at - Monotonic::ZERO).to_duration());
            }
            tokio::select! {
                biased;
                () = streams.receive(&mut events) => {}
                () = feed.wait(), if is_open => {}
                () = &mut timer, if wake_at.is_some() => {}
            }
        }
    }
}
