//! One thread's share of the ordinary callers, who make unary calls on a connection each.

use std::cell::RefCell;
use std::time::Instant;

use anyhow::ensure;
use futures_util::stream::{self, FuturesUnordered, StreamExt};
use meridian_client::Client;
use meridian_history::Answer;
use meridian_time::{Monotonic, Span};
use meridian_timekeeper::Alarm;
use tokio::runtime::{Builder, Runtime};
use tokio::task::coop::unconstrained;

use super::recorder::{Recorder, Sent};
use super::sender::{TICK, make_call};
use super::unary::{Caller, Dialer};
use crate::load::{Request, Requests};
use crate::now;

/// A node serves all handshakes on one thread, and gives each only a few seconds.
const CONNECTING_AT_ONCE: usize = 16;
/// In an open loop, on one thread, counting those that wait to try again. More are shed.
const CALLS_AT_ONCE: usize = 1 << 18;
/// A thread that has fallen behind takes in answers after it has made this many calls.
const CALLS_PER_TICK: usize = 256;

#[derive(Clone, Copy)]
pub struct Callers {
    pub count: u32,
    /// Each makes its next call when it has its answer, and the load's own times are ignored.
    /// Otherwise they take the requests in turn, and one may have several calls under way.
    pub is_closed_loop: bool,
}

pub(super) struct Crowd<'a> {
    callers: Vec<Caller>,
    dialer: &'a Dialer,
    /// For audits and lookups.
    client: &'a Client,
    runtime: Runtime,
}

impl<'a> Crowd<'a> {
    pub fn connect(count: u32, dialer: &'a Dialer, client: &'a Client) -> anyhow::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let callers: Vec<_> = (0..count).map(|_| Caller::default()).collect();
        let introduced = stream::iter(&callers).map(|caller| caller.introduce(dialer));
        let all = introduced.buffer_unordered(CONNECTING_AT_ONCE).all(std::future::ready);
        ensure!(runtime.block_on(all), "a caller could not connect to any node");
        Ok(Self { callers, dialer, client, runtime })
    }

    /// Blocks until every request has been answered or given up.
    pub fn send_on_schedule(self, recorder: &Recorder, requests: Requests) -> std::io::Result<()> {
        self.runtime.block_on(async {
            let (origin, mut alarm) = (recorder.origin, Alarm::new()?);
            let (mut requests, mut callers) = (requests.peekable(), self.callers.iter().cycle());
            let (mut calls, mut rested) = (FuturesUnordered::new(), origin.counter);
            while let Some(next) = requests.peek() {
                let due = origin.after_us(next.at_us).max(rested);
                tokio::select! {
                    () = sleep_until(&mut alarm, due) => {}
                    () = async { while calls.next().await.is_some() {} }, if !calls.is_empty() => {
                        continue;
                    }
                }
                let start = now();
                rested = start;
                for caller in callers.by_ref().take(CALLS_PER_TICK) {
                    let request = requests.next().expect("it was seen to be due");
                    match calls.len() < CALLS_AT_ONCE {
                        true => calls.push(self.call(caller, recorder, request)),
                        false => recorder.record([(Sent(request, start), Answer::Refused)]),
                    }
                    if requests.peek().is_none_or(|next| origin.after_us(next.at_us) > start) {
                        rested = start + TICK;
                        break;
                    }
                }
            }
            calls.count().await;
            Ok(())
        })
    }

    /// The same, but each caller takes the next request as soon as it is free, until `end_us`.
    pub fn send_in_closed_loop(self, recorder: &Recorder, requests: Requests, end_us: u64) {
        let (origin, requests) = (recorder.origin, RefCell::new(requests));
        let next = || {
            let at_us = Some(origin.micros_to(now())).filter(|&at_us| at_us < end_us)?;
            Some(Request { at_us, ..requests.borrow_mut().next()? })
        };
        let work = async |caller| {
            while let Some(request) = next() {
                self.call(caller, recorder, request).await;
            }
        };
        self.runtime.block_on(async {
            tokio::time::sleep((origin.counter - now()).max(Span::ZERO).to_duration()).await;
            self.callers.iter().map(work).collect::<FuturesUnordered<_>>().count().await
        });
    }

    async fn call(&self, caller: &Caller, recorder: &Recorder, request: Request) {
        let start = now();
        let mut sent = Sent(request, start);
        let answer = match recorder.origin.item(&sent.0, recorder.present(start)) {
            // All calls share one task. Under tokio's budget for a task, each of its turns would poll all
            // the calls that are ready and let only 128 go on, which takes quadratic time after a stall.
            Some(item) => unconstrained(caller.ask(self.dialer, item, &mut sent)).await,
            None if sent.0.op.identity().is_some() => Answer::Refused,
            None => Box::pin(make_call(self.client, &sent.0.op)).await,
        };
        recorder.record([(sent, answer)]);
    }
}

async fn sleep_until(alarm: &mut Alarm, due: Monotonic) {
    while let left = due - now()
        && left > Span::ZERO
    {
        alarm.ring_by(Instant::now() + left.to_duration()).await;
    }
}
