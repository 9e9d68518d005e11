//! One thread that sends its share of the load on schedule, and never waits for an answer.
//!
//! It makes, sends and records each request itself. Handing them to a second thread cost more than
//! making them did.

use std::io;
use std::iter::Peekable;
use std::sync::Arc;
use std::time::Instant;

use meridian_client::{Client, Completion, Feed, Item};
use meridian_history::{Answer, Found, Op};
use meridian_model::ReadAt;
use meridian_time::{Monotonic, Span};
use meridian_timekeeper::Alarm;
use tokio::runtime::{Builder, Handle};
use tokio::sync::Semaphore;

use super::recorder::{Recorder, Sent, answer_of, is_call};
use crate::load::Requests;
use crate::now;

/// The least time between two batches. Waking for every request would cost more than sending it;
/// what this delays a request by counts in its latency.
pub(super) const TICK: Span = Span::from_micros(400);
/// A sender that has fallen behind sends its work in pieces, so that the nodes start on it.
const BATCH_MAX: usize = 2_048;
/// Audits and lookups, which are calls of their own. More are shed. Each holds a stream open.
const CALLS_AT_ONCE: u32 = 4_096;

struct Sender<'a> {
    client: &'a Client,
    runtime: &'a Handle,
    recorder: &'a Recorder,
    requests: Peekable<Requests<'a>>,
    /// When the next batch is made, by the history's counter and by the alarm's.
    due: (Monotonic, Instant),
    alarm: Alarm,
    calls: Arc<Semaphore>,
}

/// Blocks until every request has been answered or given up. Audits and lookups are run on `runtime`.
pub(super) fn send(
    client: &Client,
    runtime: &Handle,
    recorder: &Recorder,
    requests: Requests,
) -> io::Result<()> {
    Builder::new_current_thread().enable_all().build()?.block_on(async {
        let all_calls = Arc::new(Semaphore::new(CALLS_AT_ONCE as usize));
        let (requests, calls) = (requests.peekable(), all_calls.clone());
        let (due, alarm) = (by_both(recorder.origin.counter), Alarm::new()?);
        client.drive(Sender { client, runtime, recorder, requests, due, alarm, calls }).await;
        drop(all_calls.acquire_many(CALLS_AT_ONCE).await);
        Ok(())
    })
}

fn by_both(at: Monotonic) -> (Monotonic, Instant) {
    let left = (at - now()).max(Span::ZERO);
    (at, Instant::now() + left.to_duration())
}

impl Feed for Sender<'_> {
    type Tag = Sent;

    fn take(&mut self, room: usize, items: &mut Vec<(Sent, Item)>) -> bool {
        let (origin, start) = (self.recorder.origin, now());
        if start < self.due.0 {
            return true;
        }
        let (now_us, mut taken, mut shed) = (origin.micros_to(start), 0, Vec::new());
        let present = self.recorder.present(start);
        while taken < BATCH_MAX
            && let Some(request) = self.requests.next_if(|request| request.at_us <= now_us)
        {
            taken += 1;
            if is_call(&request.op) {
                self.call(Sent(request, start));
            } else if items.len() < room
                && let Some(item) = origin.item(&request, present)
            {
                items.push((Sent(request, start), item));
            } else {
                // It is invalid or the backlog is full. Waiting for room would close the loop.
                shed.push((Sent(request, start), Answer::Refused));
            }
        }
        if !shed.is_empty() {
            self.recorder.record(shed);
        }
        let Some(next) = self.requests.peek() else { return false };
        let rested = if taken == 0 || taken == BATCH_MAX { start } else { start + TICK };
        self.due = by_both(origin.after_us(next.at_us).max(rested));
        true
    }

    fn completed(&mut self, completed: &mut Vec<Completion<Sent>>) {
        let legs = completed.iter().flat_map(|it| it.tag.0.op.legs());
        legs.for_each(|leg| self.recorder.touched.prefetch(leg.wallet));
        self.recorder.record(completed.drain(..).map(answer_of));
    }

    async fn wait(&mut self) {
        self.alarm.ring_by(self.due.1).await;
    }
}

impl Sender<'_> {
    fn call(&self, sent: Sent) {
        let Ok(permit) = self.calls.clone().try_acquire_owned() else {
            return self.recorder.record([(sent, Answer::Refused)]);
        };
        let (client, recorder) = (self.client.clone(), self.recorder.clone());
        self.runtime.spawn(async move {
            let answer = make_call(&client, &sent.0.op).await;
            recorder.record([(sent, answer)]);
            drop(permit);
        });
    }
}

pub(super) async fn make_call(client: &Client, op: &Op) -> Answer {
    let answer = match *op {
        Op::Lookup(identity) => (client.lookup_with_timestamp(identity).await)
            .map(|(found, timestamp)| Answer::Found(Found::new(&found, Some(timestamp)))),
        Op::Wallets(ref wallets) => (client.wallets(wallets, ReadAt::Strong).await)
            .map(|read| Answer::Wallets(read.timestamp, read.wallets)),
        _ => client.audit(ReadAt::Strong).await.map(|audit| {
            Answer::Total(audit.timestamp, audit.totals.iter().map(|total| total.balance).sum())
        }),
    };
    answer.unwrap_or(Answer::Refused)
}
