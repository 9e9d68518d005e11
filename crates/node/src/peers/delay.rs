//! Stands in for a wide-area network when several regions run on one machine.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use meridian_timekeeper::Alarm;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::wire::Frame;

/// Far more than the turns in which a node sends frames during one crossing of an ocean.
const DELAYED_MAX: usize = 1 << 18;

/// A copy of the frames that one turn sends to one node.
pub struct Parcel {
    /// Each has the length of its payload in place of that.
    frames: Vec<Frame<usize>>,
    payloads: Vec<u8>,
}

impl Parcel {
    pub fn of<'a>(frames: impl Iterator<Item = Frame<&'a [u8]>>) -> Self {
        let mut payloads = Vec::new();
        let copy = |Frame { from, to, way, payload }: Frame<&[u8]>| {
            payloads.extend_from_slice(payload);
            Frame { from, to, way, payload: payload.len() }
        };
        Self { frames: frames.map(copy).collect(), payloads }
    }

    pub fn count(&self) -> usize {
        self.frames.len()
    }

    pub fn frames(&self) -> impl Iterator<Item = Frame<&[u8]>> {
        let mut rest = &self.payloads[..];
        self.frames.iter().map(move |&Frame { from, to, way, payload: length }| Frame {
            from,
            to,
            way,
            payload: rest.split_off(..length).expect("it was copied"),
        })
    }
}

/// Holds items for a while. Those with the same delay leave in the order they came.
pub struct DelayLine<T> {
    line: Mutex<Line<T>>,
    sooner: Notify,
}

struct Line<T> {
    delayed: BTreeMap<(Instant, u64), T>,
    taken_in: u64,
}

impl<T> DelayLine<T> {
    pub fn new() -> Self {
        let line = Mutex::new(Line { delayed: BTreeMap::new(), taken_in: 0 });
        Self { line, sooner: Notify::new() }
    }

    /// Returns false, and drops the item, if the line is full.
    pub fn delay(&self, item: T, delay: Duration) -> bool {
        let mut line = self.line.lock();
        if line.delayed.len() >= DELAYED_MAX {
            return false;
        }
        line.taken_in += 1;
        let key = (Instant::now() + delay, line.taken_in);
        if line.delayed.first_key_value().is_none_or(|(first, _)| key < *first) {
            self.sooner.notify_one();
        }
        line.delayed.insert(key, item);
        true
    }

    /// It is for the thread that writes to the sockets, which would otherwise be woken for each item.
    pub async fn run(&self, mut alarm: Alarm, release: impl Fn(T)) {
        loop {
            let now = Instant::now();
            while let Some(item) = self.take_due(now) {
                release(item);
            }
            let next = self.line.lock().delayed.first_key_value().map(|(first, _)| first.0);
            let Some(due) = next else {
                self.sooner.notified().await;
                continue;
            };
            tokio::select! {
                () = self.sooner.notified() => {}
                () = alarm.ring_by(due) => {}
            }
        }
    }

    fn take_due(&self, now: Instant) -> Option<T> {
        let mut line = self.line.lock();
        line.delayed.first_entry().filter(|first| first.key().0 <= now).map(|first| first.remove())
    }
}
