//! What each identity came to: one outcome however often it was sent, and conflicts only against
//! other content (P5).

use std::hash::BuildHasher;

use meridian_model::{Amendment, Few, Identity, Leg, WalletId};
use meridian_time::Monotonic;
use rayon::iter::Either;
use rayon::prelude::*;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use super::{Domain, Lines, Place, Promise, Report};
use crate::{Answer, Kind, Op, Operation, Record};

#[derive(Default)]
pub(super) struct Transfers {
    /// For decided transfers with several lines: when the first request that may have caused the
    /// outcome was sent. `None` if they came from several counters, so that the first is unknown.
    pub first_sent: FxHashMap<Identity, Option<Monotonic>>,
    pub undecided: Vec<Undecided>,
    /// The writes with no outcome that are not plain transfers.
    pub undecided_operations: Vec<Operation>,
    /// The holds and transfers that others name.
    pub originals: FxHashSet<Identity>,
    /// The wallets that are given a limit on their debits.
    pub limited: FxHashSet<WalletId>,
}

/// A transfer that may take effect at any time after one of its requests, or never.
pub(super) struct Undecided {
    pub identity: Identity,
    pub legs: Few<Leg>,
    pub sent: Vec<(Domain, Monotonic)>,
}

struct Line {
    domain: Domain,
    /// With its legs in canonical order.
    content: Operation,
    record: Record,
}

impl Line {
    fn may_have_had_effect(&self) -> bool {
        !matches!(self.record.answer, Answer::Refused | Answer::Conflict)
    }
}

pub(super) fn resolve(lines: &Lines, report: &mut Report) -> Transfers {
    // Sorting hashes brings an identity's lines together. The lowest bit marks a line that has an
    // outcome, so that the usual transfer, alone and decided, need not be looked at again.
    let key = |(place, _, record): (_, _, Record)| {
        let hash = FxBuildHasher.hash_one(record.op.identity()?);
        Some((hash << 1 | u64::from(record.answer.timestamp().is_some()), place))
    };
    let mut keys: Vec<(u64, Place)> = lines.all().filter_map(key).collect();
    keys.par_sort_unstable();
    report.transfer_lines = keys.iter().filter(|key| lines.counts(key.1)).count() as u64;
    report.reads = lines
        .all()
        .filter(|(place, _, record)| {
            lines.counts(*place)
                && matches!(
                    record.answer,
                    Answer::Balances(..) | Answer::Wallets(..) | Answer::Total(..)
                )
        })
        .count() as u64;

    let named = |(.., record): (_, _, Record)| match record.op {
        Op::Apply(it)
            if let Kind::Amend { wallet, amendment: Amendment::DebitLimit(_) } = it.kind =>
        {
            Some(Either::Right(wallet))
        }
        op => op.original().map(Either::Left),
    };
    let (originals, limited) = lines.all().filter_map(named).collect();
    let mut transfers = Transfers { originals, limited, ..Transfers::default() };
    for alike in keys.chunk_by(|a, b| a.0 >> 1 == b.0 >> 1) {
        if matches!(alike, [(key, _)] if key & 1 == 1) {
            continue;
        }
        let mut alike: Vec<_> = alike.iter().map(|&(_, place)| line(lines, place)).collect();
        alike.sort_by_key(|line| line.record.op.identity());
        for same in alike.chunk_by(|a, b| a.record.op.identity() == b.record.op.identity()) {
            match same.iter().find(|line| line.record.answer.timestamp().is_some()) {
                Some(winner) => resolve_decided(winner, same, &mut transfers, report),
                None => note_undecided(same, &mut transfers),
            }
            if !lines.has_unseen_transfers() {
                check_conflicts(same, report);
            }
        }
    }
    report.undecided = (transfers.undecided.len() + transfers.undecided_operations.len()) as u64;
    transfers
}

fn line(lines: &Lines, place: Place) -> Line {
    let (domain, record) = lines.get(place);
    let mut content = record.op.to_operation().expect("it has an identity");
    content.legs.sort_unstable_by_key(|leg| (leg.wallet, leg.change));
    Line { domain, content, record }
}

fn resolve_decided(winner: &Line, same: &[Line], transfers: &mut Transfers, report: &mut Report) {
    for Line { content, record, .. } in same {
        let decided = record.answer.timestamp().is_some();
        let problem = match (*content == winner.content, &record.answer) {
            (true, Answer::Conflict) => "a transfer was called a conflict with itself",
            (true, answer) if decided && *answer != winner.record.answer => {
                "a transfer has two outcomes"
            }
            (false, _) if decided => "an identity was accepted with two different contents",
            _ => continue,
        };
        report.add(Promise::Once, format_args!("{problem}"), &[&winner.record, record]);
    }
    let causes = || same.iter().filter(|l| l.content == winner.content && l.may_have_had_effect());
    let comparable = causes().all(|line| line.domain == winner.domain);
    let first = causes().map(|line| line.record.start).min().filter(|_| comparable);
    transfers.first_sent.insert(winner.record.op.identity().expect("a transfer"), first);
}

fn note_undecided(same: &[Line], transfers: &mut Transfers) {
    let (first, first_operation) =
        (transfers.undecided.len(), transfers.undecided_operations.len());
    for line in same.iter().filter(|line| line.may_have_had_effect()) {
        if let Op::Apply(_) = line.record.op {
            if !transfers.undecided_operations[first_operation..].contains(&line.content) {
                transfers.undecided_operations.push(line.content.clone());
            }
            continue;
        }
        let Operation { identity, ref legs, .. } = line.content;
        let sent = (line.domain, line.record.start);
        match transfers.undecided[first..].iter_mut().find(|known| known.legs == *legs) {
            Some(known) => known.sent.push(sent),
            None => transfers.undecided.push(Undecided {
                identity,
                legs: legs.clone(),
                sent: vec![sent],
            }),
        }
    }
}

/// A conflict needs other content under its identity, sent before the answer came, that won or,
/// if no winner is known, may have.
fn check_conflicts(same: &[Line], report: &mut Report) {
    let winner = same.iter().find(|line| line.record.answer.timestamp().is_some());
    for conflict in same.iter().filter(|line| line.record.answer == Answer::Conflict) {
        let explains = |rival: &Line| {
            rival.content != conflict.content
                && rival.may_have_had_effect()
                && winner.is_none_or(|winner| winner.content == rival.content)
                && (rival.domain != conflict.domain || rival.record.start <= conflict.record.end)
        };
        let reported = winner.is_some_and(|winner| winner.content == conflict.content);
        if !reported && !same.iter().any(explains) {
            let what = format_args!("a conflict was reported with no other transfer to cause it");
            report.add(Promise::Once, what, &[&conflict.record]);
        }
    }
}
