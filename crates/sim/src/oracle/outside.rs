//! The calls as a history for `meridian check`, which never sees a book. The two checkers share no
//! logic, so each also tests the other.

use std::collections::HashSet;

use meridian_history::{Answer, Found, History, Op, Operation, Promise, Record, Setup};
use meridian_model::{Failure, ReadAt, Reply, Request, Transfer};
use meridian_time::{Monotonic, Timestamp};
use rayon::{ThreadPool, ThreadPoolBuilder};

use super::replies::FirstSent;
use super::{Check, Judgement, Violation};
use crate::world::START;
use crate::{Call, World};

thread_local! {
    /// Seeds already fill the cores, so a check gains nothing from more threads.
    static POOL: ThreadPool =
        ThreadPoolBuilder::new().num_threads(1).build().expect("a thread can be started");
}

/// Checks the calls that touch only the wallets of `setup`, with which no others may trade.
pub fn second_opinion(world: &World, setup: Setup) -> Judgement {
    let wallets = setup.wallets;
    let mut history = History::new(setup);
    let first_sent = FirstSent::of(world);
    let left_out = world.calls().iter().filter_map(|call| match &call.request {
        Request::Transfer(it) if !is_among(it, wallets) => Some(it.identity),
        _ => None,
    });
    let left_out: HashSet<_> = left_out.collect();
    history.extend(world.calls().iter().filter_map(|call| {
        if matches!(&call.request, Request::Lookup(it) | Request::Find(it) if left_out.contains(it))
        {
            return None;
        }
        let mut record = record(call, wallets)?;
        // A request that met two wrong clocks has no place in the order of real time.
        if !world.one_clock_at_most_was_wrong(first_sent.get(call), call.end.as_ref()?.0) {
            (record.start, record.end) = (Monotonic::ZERO, Monotonic::ZERO + (world.now() - START));
        }
        Some(record)
    }));
    let report = POOL.with(|pool| pool.install(|| meridian_history::check(&[history])));
    let Some(first) = report.expect("one history has one setup").examples.into_iter().next() else {
        return Ok(());
    };
    let check = match first.promise {
        Promise::Durable => Check::Durable,
        Promise::Ordered => Check::Ordered,
        Promise::Whole => Check::Whole,
        Promise::Honest => Check::Honest,
        Promise::Once => Check::Once,
    };
    Err(Violation { check, what: format!("the history checker found {first}") })
}

fn is_among(transfer: &Transfer, last_wallet: u64) -> bool {
    transfer.identity.owner <= last_wallet
        && transfer.legs.iter().all(|leg| leg.wallet <= last_wallet)
}

fn record(call: &Call, last_wallet: u64) -> Option<Record> {
    let op = match &call.request {
        Request::Transfer(it) if is_among(it, last_wallet) => Operation::from(it).into(),
        Request::Balances { wallets, at } if wallets.iter().all(|&it| it <= last_wallet) => {
            // How old a read of the past may be depends on whose clock is wrong: `replies` judges that.
            let any_age = (call.start - Timestamp::ZERO).as_micros() as u64;
            Op::Read {
                wallets: wallets.clone(),
                ago_us: (*at != ReadAt::Strong).then_some(any_age),
            }
        }
        Request::Lookup(identity) | Request::Find(identity) => Op::Lookup(*identity),
        _ => return None,
    };
    let (end, reply) = call.end.as_ref()?;
    let answer = match reply {
        Reply::Transfer(outcome) => (*outcome).into(),
        Reply::Lookup(found) => Answer::Found(Found::new(found, None)),
        Reply::Find { timestamp, found } => Answer::Found(Found::new(found, Some(*timestamp))),
        Reply::Conflict => Answer::Conflict,
        Reply::Balances { timestamp, balances } => Answer::Balances(*timestamp, balances.clone()),
        Reply::Failed(Failure::Invalid(_) | Failure::Refused(_)) => Answer::Refused,
        _ => Answer::Unknown,
    };
    let (start, end) = (Monotonic::ZERO + (call.start - START), Monotonic::ZERO + (*end - START));
    Some(Record { at_us: 0, op, start, end, answer })
}
