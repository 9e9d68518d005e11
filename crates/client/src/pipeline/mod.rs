//! Transfers and reads in bulk, over one `Exchange` stream to each node in use.
//!
//! A pipeline is a thread that owns its connections, so an item crosses threads once on its way
//! in, in a batch, and never on its way out. [`dispatch`] decides everything and touches nothing;
//! [`wires`] carries its batches; this file joins the two to the caller.

mod dispatch;
mod link;
mod table;
#[cfg(test)]
mod tests;
mod wires;

use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::JoinHandle;
use std::{io, mem};

use meridian_model::{Few, Outcome, ReadAt, Transfer, WalletId};
use meridian_time::{Monotonic, Span, Timestamp};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::dial::Dialer;
use crate::routes::Routes;
use crate::{Error, Options};
use dispatch::Dispatcher;
use wires::Streams;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Item {
    Transfer(Transfer),
    Read { wallets: Few<WalletId>, at: ReadAt },
}

/// Of the same kind as its item.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    Transfer(Outcome),
    Read(Snapshot),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Snapshot {
    pub timestamp: Timestamp,
    /// In the order asked.
    pub balances: Few<i64>,
}

/// The end of one submitted item. Each has exactly one, by its deadline.
#[derive(Debug)]
pub struct Completion<T> {
    pub tag: T,
    pub item: Item,
    pub result: Result<Answer, Error>,
}

/// Made by [`Client::pipeline`](crate::Client::pipeline). If it is dropped, the items under way
/// still complete.
pub struct Pipeline<T> {
    shared: Arc<Shared<T>>,
    thread: Option<JoinHandle<()>>,
}

struct Shared<T> {
    inbox: Mutex<Inbox<T>>,
    changed: Notify,
}

struct Inbox<T> {
    items: Vec<(T, Item)>,
    /// The backlog's limit, less the items that are submitted and not completed.
    room: usize,
    closed: bool,
}

impl<T> Shared<T> {
    fn inbox(&self) -> MutexGuard<'_, Inbox<T>> {
        self.inbox.lock().expect("nothing panics under this lock")
    }
}

impl<T: Send + 'static> Pipeline<T> {
    pub(crate) fn start(
        dialer: Arc<Dialer>,
        routes: Routes,
        options: Options,
        on_completed: impl FnMut(&mut Vec<Completion<T>>) + Send + 'static,
    ) -> io::Result<Self> {
        let room = options.backlog.min(table::ITEMS_MAX);
        let inbox = Mutex::new(Inbox { items: Vec::new(), room, closed: false });
        let shared = Arc::new(Shared { inbox, changed: Notify::new() });
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let streams = Streams::new(dialer, routes.nodes());
        let dispatcher = Dispatcher::new(routes, &options, rand::random());
        let pump = pump(shared.clone(), dispatcher, streams, on_completed);
        let thread = std::thread::Builder::new().name("pipeline".into()).spawn(move || {
            runtime.block_on(pump);
            // A name lookup that hangs must not hold up `finish`.
            runtime.shutdown_background();
        })?;
        Ok(Self { shared, thread: Some(thread) })
    }

    /// Takes from the front of `items` as many as the backlog has room for, and leaves the rest,
    /// which have had no effect. It never blocks. Deadlines run from here.
    pub fn submit(&self, items: &mut Vec<(T, Item)>) {
        let mut inbox = self.shared.inbox();
        let taken = items.len().min(inbox.room);
        inbox.room -= taken;
        inbox.items.extend(items.drain(..taken));
        drop(inbox);
        if taken > 0 {
            self.shared.changed.notify_one();
        }
    }

    /// Blocks until every item has completed.
    pub fn finish(mut self) {
        let thread = self.thread.take().expect("only this takes it");
        drop(self);
        if let Err(panic) = thread.join() {
            std::panic::resume_unwind(panic);
        }
    }
}

impl<T> Drop for Pipeline<T> {
    fn drop(&mut self) {
        self.shared.inbox().closed = true;
        self.shared.changed.notify_one();
    }
}

async fn pump<T>(
    shared: Arc<Shared<T>>,
    mut dispatcher: Dispatcher<T>,
    mut streams: Streams,
    mut on_completed: impl FnMut(&mut Vec<Completion<T>>),
) {
    let origin = Instant::now();
    let now = || Monotonic::ZERO + Span::from(origin.elapsed());
    let (mut submitted, mut events) = (Vec::new(), Vec::new());
    let mut timer = std::pin::pin!(tokio::time::sleep_until(origin));
    loop {
        let closed = {
            let mut inbox = shared.inbox();
            mem::swap(&mut inbox.items, &mut submitted);
            inbox.closed
        };
        let wake_at = dispatcher.turn(now(), events.drain(..), submitted.drain(..), &mut streams);
        let completed = dispatcher.completed();
        if !completed.is_empty() {
            shared.inbox().room += completed.len();
            on_completed(completed);
            completed.clear();
        }
        if closed && dispatcher.is_empty() {
            return;
        }
        if let Some(wake_at) = wake_at {
            timer.as_mut().reset(origin + (wake_at - Monotonic::ZERO).to_duration());
        }
        // The connections share this thread. Let them run even when there is always more to do.
        tokio::task::yield_now().await;
        tokio::select! {
            biased;
            () = streams.receive(&mut events) => {}
            () = shared.changed.notified() => {}
            () = &mut timer, if wake_at.is_some() => {}
        }
    }
}
