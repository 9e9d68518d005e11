//! A run without its threads, clock and sockets, for a simulator that brings its own.
//!
//! The requests, the figures and the check are those of a real run. Audits and lookups are left
//! out, since no pipeline carries them.

use std::iter::Peekable;
use std::ops::Range;
use std::sync::Arc;

use meridian_client::{Completion, Item, Options};
use meridian_history::{Answer, History, Setup};
use meridian_time::{Monotonic, Timestamp};

use super::recorder::{Origin, Recorder, Sent, answer_of, is_call};
use super::sender::TICK;
use super::wallet_set::WalletSet;
use super::{Config, Share};
use crate::load::Requests;
use crate::measure::{Measurements, Report, Tally, Usage};

pub struct Script<'a> {
    setup: Setup,
    window_us: Range<u64>,
    recorder: Recorder,
    /// For each sender, with when its next batch is made.
    requests: Vec<(Peekable<Requests<'a>>, Monotonic)>,
    /// For each sender's client.
    pub options: Vec<Options>,
}

impl<'a> Script<'a> {
    /// The load starts at `start`, by the counter and by the cluster's clock, and its wallets are
    /// open by then. If `is_regional`, each region has senders of its own. `seed` fixes the ids.
    pub fn new(
        config: &'a Config,
        (regions, is_regional): (u32, bool),
        start: (Monotonic, Timestamp),
        seed: u64,
    ) -> Self {
        let is_regional = is_regional && config.region.is_none();
        let parts = if is_regional { regions } else { 1 };
        let (senders, options) = config.senders_and_options(parts);
        let count = senders * parts;
        let region = |index| is_regional.then_some((index % regions) as u16).or(config.region);
        let share = |index| Share { index, count, regions, region: region(index), ids: Some(seed) };
        let (setup, window_us) = (config.load.setup(), config.window_us());
        let requests = config.load.requests((0..count).map(share), window_us.end);
        let origin = Origin {
            counter: start.0,
            time: start.1,
            prepared: start.1,
            reads: config.reads,
            reference_bytes: config.reference_bytes,
        };
        let tally = Tally { window_us: window_us.clone(), ..Tally::default() };
        Self {
            recorder: Recorder::new(
                origin,
                regions,
                tally,
                Arc::new(WalletSet::new(setup.wallets)),
            ),
            requests: requests.into_iter().map(|it| (it.peekable(), start.0)).collect(),
            options: (0..count).map(|index| Options { region: region(index), ..options }).collect(),
            setup,
            window_us,
        }
    }

    /// The part of the load that the figures cover. The load ends with it.
    pub fn window(&self) -> Range<Monotonic> {
        let origin = self.recorder.origin;
        origin.after_us(self.window_us.start)..origin.after_us(self.window_us.end)
    }

    /// The sender whose batch is due first, and when.
    pub fn next_due(&self) -> Option<(Monotonic, usize)> {
        let due = self.requests.iter().enumerate().map(|(sender, (_, due))| (*due, sender));
        due.min().filter(|(due, _)| *due < Monotonic::MAX)
    }

    /// The sender's requests that are due. Those for which its client has no `room` are refused.
    pub fn take(&mut self, sender: usize, now: Monotonic, room: usize) -> Vec<(Sent, Item)> {
        let ((requests, due), origin) = (&mut self.requests[sender], self.recorder.origin);
        let (mut items, present) = (Vec::new(), self.recorder.present(now));
        while let Some(request) = requests.next_if(|it| it.at_us <= origin.micros_to(now)) {
            match origin.item(&request, present) {
                Some(item) if items.len() < room => items.push((Sent(request, now), item)),
                _ if is_call(&request.op) => {}
                _ => self.recorder.record_at(now, [(Sent(request, now), Answer::Refused)]),
            }
        }
        *due =
            requests.peek().map_or(Monotonic::MAX, |it| origin.after_us(it.at_us).max(now + TICK));
        items
    }

    pub fn record(&mut self, at: Monotonic, completion: Completion<Sent>) {
        self.recorder.record_at(at, [answer_of(completion)]);
    }

    pub fn report(self, usage: Usage, client_cores: f64) -> anyhow::Result<Report> {
        let (mut history, (recorded, tally)) = (History::new(self.setup), self.recorder.take());
        history.absorb(recorded);
        let check = meridian_history::check(&[history])?;
        Ok(Report::new(Measurements { tally, usage, client_cores, unsettled: 0, check }, None))
    }
}
