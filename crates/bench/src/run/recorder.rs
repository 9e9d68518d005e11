//! Turns requests into the client's items, and their results into records and figures.
//!
//! Each sender has a recorder of its own, so its lock is all but uncontended.

use std::sync::{Arc, Mutex, MutexGuard};

use meridian_client::{Completion, Error, Item};
use meridian_history::{Answer, Deadline, History, Op, Operation, Record, Setup};
use meridian_model::{Invalid, ReadAt, Transfer, TransferId, scatter};
use meridian_time::{Monotonic, Span, Timestamp};

use super::wallet_set::WalletSet;
use crate::load::{Class, Request};
use crate::measure::Tally;
use crate::now;

/// The start of the load.
#[derive(Clone, Copy)]
pub(super) struct Origin {
    pub counter: Monotonic,
    /// By the cluster's clock, a little early.
    pub time: Timestamp,
    /// A timestamp at which the wallets were open.
    pub prepared: Timestamp,
    /// See [`Config::reads`](super::Config::reads).
    pub reads: ReadAt,
    pub reference_bytes: usize,
}

impl Origin {
    pub fn after_us(&self, micros: u64) -> Monotonic {
        self.counter + span_us(micros)
    }

    pub fn micros_to(&self, counter: Monotonic) -> u64 {
        (counter - self.counter).as_micros().max(0) as u64
    }

    pub fn fix_deadline(&self, operation: &mut Operation) {
        if let Some(Deadline::IntoRun(micros)) = operation.deadline {
            operation.deadline = Some(Deadline::At(self.time + span_us(micros)));
        }
    }

    /// `None` for [a call of its own](is_call), and for an invalid transfer.
    pub fn item(&self, request: &Request, present: Timestamp) -> Option<Item> {
        let referenced = |it: Transfer| {
            let reference = reference_of(it.identity.id, self.reference_bytes);
            Item::Transfer(Transfer { memo: reference.into(), ..it })
        };
        match &request.op {
            Op::Transfer { id, owner, legs } => {
                Transfer::new(*id, *owner, legs.clone(), None, Default::default())
                    .ok()
                    .map(referenced)
            }
            Op::Read { wallets, ago_us } => {
                let past = |ago| (present - span_us(ago)).max(self.prepared);
                let at = ago_us.map_or(self.reads, |ago| ReadAt::Timestamp(past(ago)));
                Some(Item::Read { wallets: wallets.clone(), at })
            }
            Op::Apply(operation) => {
                let mut operation = (**operation).clone();
                self.fix_deadline(&mut operation);
                Transfer::try_from(&operation).ok().map(referenced)
            }
            Op::Audit | Op::Lookup(_) | Op::Wallets(_) => None,
        }
    }
}

/// Hexadecimal digits that follow from the id, since a resend must have the same content.
fn reference_of(id: TransferId, bytes: usize) -> String {
    let mut word = scatter((id >> 64) as u64) ^ id as u64;
    let digit = |place: usize| {
        word = if place.is_multiple_of(16) { scatter(word ^ !0) } else { word.rotate_right(4) };
        char::from_digit(word as u32 % 16, 16).expect("it is below 16")
    };
    let mut reference = String::with_capacity(bytes);
    reference.extend((0..bytes).map(digit));
    reference
}

/// Whether no pipeline carries it.
pub(super) fn is_call(op: &Op) -> bool {
    matches!(op, Op::Audit | Op::Lookup(_) | Op::Wallets(_))
}

fn span_us(micros: u64) -> Span {
    Span::from_micros(i64::try_from(micros).unwrap_or(i64::MAX))
}

/// A request, and the counter's reading from before it was sent.
pub struct Sent(pub(super) Request, pub(super) Monotonic);

impl Sent {
    /// A settlement is sent without waiting for its original, which may have been declined or be still under way.
    /// To be told so is no miss.
    pub(super) fn note_invalid(&mut self, why: &Invalid) {
        if matches!(why, Invalid::UnknownHold | Invalid::UnknownTransfer) {
            self.0.class = Class::Uncounted;
        }
    }
}

#[derive(Clone)]
pub(super) struct Recorder {
    pub origin: Origin,
    /// The wallets that any transfer has named.
    pub touched: Arc<WalletSet>,
    regions: u32,
    state: Arc<Mutex<State>>,
}

struct State {
    history: History,
    tally: Tally,
    unknown: Vec<Op>,
    /// The highest timestamp in any answer.
    newest: Timestamp,
}

impl Recorder {
    pub fn new(origin: Origin, regions: u32, tally: Tally, touched: Arc<WalletSet>) -> Self {
        let state = State {
            history: History::new(Setup::default()),
            tally,
            unknown: Vec::new(),
            newest: Timestamp::ZERO,
        };
        Self { origin, touched, regions, state: Arc::new(Mutex::new(state)) }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }

    /// Records answers that have all arrived by now.
    pub fn record(&self, answered: impl IntoIterator<Item = (Sent, Answer)>) {
        self.record_at(now(), answered);
    }

    pub fn record_at(&self, end: Monotonic, answered: impl IntoIterator<Item = (Sent, Answer)>) {
        let mut state = self.state();
        for (Sent(Request { at_us, mut op, class }, start), answer) in answered {
            if let Op::Apply(operation) = &mut op {
                self.origin.fix_deadline(operation);
            }
            let record = Record { at_us, op, start, end, answer };
            let times_us = (self.origin.micros_to(start), self.origin.micros_to(end));
            state.tally.add(&record, class, self.regions, times_us);
            state.history.push(&record);
            state.newest = record.answer.timestamp().unwrap_or(state.newest).max(state.newest);
            record.op.legs().iter().for_each(|leg| self.touched.add(leg.wallet));
            if record.answer == Answer::Unknown {
                state.unknown.push(record.op);
            }
        }
    }

    /// The cluster's time at this reading of the counter, or a little less. Answers correct it, since
    /// in a long run the two drift apart.
    pub fn present(&self, counter: Monotonic) -> Timestamp {
        (self.origin.time + (counter - self.origin.counter)).max(self.state().newest)
    }

    pub fn confirmed_in(&self, second: usize) -> u64 {
        self.state().tally.seconds.get(second).map_or(0, |second| second.confirmed)
    }

    /// The transfers that have ended as `unknown` since the last call.
    pub fn take_unknown(&self) -> Vec<Op> {
        std::mem::take(&mut self.state().unknown)
    }

    pub fn take(&self) -> (History, Tally) {
        let State { history, tally, .. } = &mut *self.state();
        (std::mem::replace(history, History::new(Setup::default())), std::mem::take(tally))
    }

    pub fn merge(self, other: Self) -> Self {
        let (history, tally) = other.take();
        let mut state = self.state();
        state.history.absorb(history);
        state.tally.merge(&tally);
        state.unknown.extend(other.take_unknown());
        drop(state);
        self
    }
}

pub(super) fn answer_of(Completion { mut tag, result, .. }: Completion<Sent>) -> (Sent, Answer) {
    if let Err(Error::Invalid(why)) = &result {
        tag.note_invalid(why);
    }
    let answer = match result {
        Ok(meridian_client::Answer::Transfer(outcome)) => outcome.into(),
        Ok(meridian_client::Answer::Read(read)) => Answer::Balances(read.timestamp, read.balances),
        Err(Error::Conflict) => Answer::Conflict,
        Err(Error::Unknown(_) | Error::HalfApplied { .. }) => Answer::Unknown,
        Err(Error::Invalid(_) | Error::Denied(_) | Error::Refused(_)) => Answer::Refused,
    };
    (tag, answer)
}

#[test]
fn each_id_has_a_reference_of_its_own_of_the_length_asked_for() {
    for bytes in [16, 24, meridian_model::REFERENCE_BYTES_MAX] {
        let all =
            std::collections::BTreeSet::from_iter((0..1_000).map(|id| reference_of(id, bytes)));
        assert!(all.len() == 1_000 && all.iter().all(|it| it.len() == bytes));
        assert!(all.contains(&reference_of(7, bytes)));
    }
    assert!(reference_of(7, 0).is_empty());
}
