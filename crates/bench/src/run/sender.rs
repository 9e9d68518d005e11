//! One thread that sends its share of the load on schedule, and never waits for an answer.

use std::io;
use std::sync::Arc;

use meridian_client::{Client, Pipeline};
use meridian_history::{Answer, Op};
use meridian_model::ReadAt;
use meridian_time::Span;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use super::recorder::{Recorder, Sent, answer_of};
use crate::load::Requests;
use crate::now;

/// The shortest sleep. Waking for every request would cost more than sending it; what this delays a
/// request by counts in its latency.
const TICK: Span = Span::from_micros(200);
/// A sender that has fallen behind hands over its work in pieces, so that the pipeline starts on it.
const BATCH_MAX: usize = 4_096;
/// More are shed. Each is a scan of the whole ledger.
const AUDITS_AT_ONCE: u32 = 256;

pub(super) struct Sender<'a> {
    client: &'a Client,
    runtime: &'a Handle,
    recorder: &'a Recorder,
    pipeline: Pipeline<Sent>,
    audits: Arc<Semaphore>,
}

impl<'a> Sender<'a> {
    pub fn new(
        client: &'a Client,
        runtime: &'a Handle,
        recorder: &'a Recorder,
    ) -> io::Result<Self> {
        let its = recorder.clone();
        let pipeline = client.pipeline(move |done| its.record(done.drain(..).map(answer_of)))?;
        let audits = Arc::new(Semaphore::new(AUDITS_AT_ONCE as usize));
        Ok(Self { client, runtime, recorder, pipeline, audits })
    }

    /// Returns when every request has been answered or given up.
    pub fn send(self, requests: Requests) {
        let origin = self.recorder.origin;
        let (mut requests, mut batch) = (requests.peekable(), Vec::new());
        while let Some(next) = requests.peek() {
            let early = origin.after_us(next.at_us) - now();
            if early > Span::ZERO {
                std::thread::sleep(early.max(TICK).to_duration());
            }
            let start = now();
            let due =
                std::iter::from_fn(|| requests.next_if(|r| origin.after_us(r.at_us) <= start));
            for request in due.take(BATCH_MAX) {
                match origin.item(&request) {
                    Some(item) => batch.push(((request, start), item)),
                    None if request.op == Op::Audit => self.audit((request, start)),
                    None => self.recorder.record([((request, start), Answer::Refused)]),
                }
            }
            self.pipeline.submit(&mut batch);
            if !batch.is_empty() {
                // The backlog is full. Waiting for room would close the loop, so these are shed.
                self.recorder.record(batch.drain(..).map(|(sent, _)| (sent, Answer::Refused)));
            }
        }
        self.pipeline.finish();
        drop(self.runtime.block_on(self.audits.acquire_many(AUDITS_AT_ONCE)));
    }

    fn audit(&self, sent: Sent) {
        let Ok(permit) = self.audits.clone().try_acquire_owned() else {
            return self.recorder.record([(sent, Answer::Refused)]);
        };
        let (client, recorder) = (self.client.clone(), self.recorder.clone());
        self.runtime.spawn(async move {
            let answer = client.audit(ReadAt::Strong).await.map_or(Answer::Refused, |audit| {
                Answer::Total(audit.timestamp, audit.totals.iter().map(|total| total.balance).sum())
            });
            recorder.record([(sent, answer)]);
            drop(permit);
        });
    }
}
