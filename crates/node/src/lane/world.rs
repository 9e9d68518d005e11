//! What a lane needs from outside its node: the time, the other nodes, and what the mark proves.

use std::sync::Arc;
use std::time::Instant;

use meridian_engine::{Load, Reading, RollbackEvidence};
use meridian_model::{GroupId, NodeId};
use meridian_store::{Book, Store};
use meridian_timekeeper::Clock;

use crate::mark::MarkFile;
use crate::peers::{Outgoing, Transport};

/// The daemon's is [`Surroundings`]. The [rig](crate::rig) brings its own.
pub trait World: Send + Sync {
    /// One moment, by both ways of counting time.
    fn read(&self, load: Load) -> (Instant, Reading);
    fn resync_clock(&self);
    fn check_clock(&self);

    fn rollback_evidence(&self) -> RollbackEvidence;
    /// Called after each sync of the log, before a lane hears of it.
    fn synced(&self);

    fn send(&self, from_lane: u16, frames: &mut [Outgoing]);
    /// Sends the frames that are waiting for a ride.
    fn send_held(&self);
    fn count_drop(&self);
    /// Copies a checkpoint of `group`. `then` gets no book if that fails.
    fn fetch(&self, group: GroupId, from: NodeId, then: Box<dyn FnOnce(Option<Book>) + Send>);
}

pub struct Surroundings {
    pub transport: Arc<Transport>,
    pub store: Store,
    pub clock: Clock,
    pub mark: Arc<MarkFile>,
}

impl World for Surroundings {
    fn read(&self, load: Load) -> (Instant, Reading) {
        let clock = self.clock.read();
        let reading = Reading {
            counter: clock.counter,
            interval: clock.interval,
            cover: clock.cover,
            regions: clock.regions,
            checked_at: clock.checked_at,
            load,
        };
        (Instant::now(), reading)
    }

    fn resync_clock(&self) {
        self.clock.resync();
    }

    fn check_clock(&self) {
        self.clock.hurry();
    }

    fn rollback_evidence(&self) -> RollbackEvidence {
        self.mark.rollback_evidence()
    }

    fn synced(&self) {
        self.mark.advance();
    }

    fn send(&self, from_lane: u16, frames: &mut [Outgoing]) {
        self.transport.send(from_lane, frames);
    }

    fn send_held(&self) {
        self.transport.send_held();
    }

    fn count_drop(&self) {
        self.transport.count_drop(false);
    }

    fn fetch(&self, group: GroupId, from: NodeId, then: Box<dyn FnOnce(Option<Book>) + Send>) {
        let fetch = self.store.fetch(group, from);
        let import = move |dial| fetch.run(dial);
        self.transport.fetch(group, from, import, move |copied| {
            if let Err(error) = &copied {
                tracing::warn!(group, from, %error, "could not copy a checkpoint");
            }
            then(copied.ok());
        });
    }
}
