//! Transfers and reads in bulk, over one `Exchange` stream to each node in use.
//!
//! A pipeline is a thread that owns its connections, so an item crosses threads once on its way
//! in, in a batch, and never on its way out. [`dispatch`] decides everything and touches nothing;
//! [`wires`] carries its batches; [`pump`] joins the two to the caller, who may also run it on a
//! thread of its own, so that nothing crosses at all.

mod alarms;
mod courtesy;
mod dispatch;
mod lines;
mod link;
mod outage;
mod overload;
mod pump;
mod suspects;
mod table;
#[cfg(test)]
mod tests;
mod wires;

use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::JoinHandle;
use std::{io, mem};

use meridian_model::{Few, GroupId, Outcome, ReadAt, Transfer, WalletId};
use meridian_time::Timestamp;
use tokio::sync::Notify;

use crate::Error;
use crate::routes::Routes;
pub use dispatch::{Dispatcher, Event, Wires};
pub use pump::Feed;
pub(crate) use pump::Pump;
pub use wires::events_max;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Item {
    Transfer(Transfer),
    Read { wallets: Few<WalletId>, at: ReadAt },
}

impl Item {
    /// Those of the wallets that it names. Some may come twice.
    #[inline]
    fn groups<'a>(&'a self, routes: &'a Routes) -> impl Iterator<Item = GroupId> + Clone {
        let (legs, read) = match self {
            Self::Transfer(transfer) => (&transfer.legs[..], &[][..]),
            Self::Read { wallets, .. } => (&[][..], &wallets[..]),
        };
        let wallets = legs.iter().map(|it| it.wallet).chain(read.iter().copied());
        wallets.map(|it| routes.to_write(it).group)
    }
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
        pump: Pump<T>,
        on_completed: impl FnMut(&mut Vec<Completion<T>>) + Send + 'static,
    ) -> io::Result<Self> {
        let room = pump.backlog();
        let inbox = Mutex::new(Inbox { items: Vec::new(), room, closed: false });
        let shared = Arc::new(Shared { inbox, changed: Notify::new() });
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let feed = Submitted { shared: shared.clone(), on_completed };
        let thread = std::thread::Builder::new().name("pipeline".into()).spawn(move || {
            runtime.block_on(pump.run(feed));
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

/// The pipeline's end of its inbox.
struct Submitted<T, F> {
    shared: Arc<Shared<T>>,
    on_completed: F,
}

impl<T, F: FnMut(&mut Vec<Completion<T>>)> Feed for Submitted<T, F> {
    type Tag = T;

    /// The inbox has kept its own count of the room.
    fn take(&mut self, _room: usize, items: &mut Vec<(T, Item)>) -> bool {
        let mut inbox = self.shared.inbox();
        mem::swap(&mut inbox.items, items);
        !inbox.closed
    }

    fn completed(&mut self, completed: &mut Vec<Completion<T>>) {
        self.shared.inbox().room += completed.len();
        (self.on_completed)(completed);
    }

    async fn wait(&mut self) {
        self.shared.changed.notified().await;
    }
}
