//! Lookups against the transfers that they ask about. A lookup never denies an outcome that was
//! already told (P1), and never tells another outcome or one that nobody asked for (P5).

use meridian_model::Identity;
use rayon::prelude::*;
use rustc_hash::FxHashSet;

use super::{Domain, Lines, Place, Promise, Report};
use crate::{Answer, Found, Op, Record};

/// A transfer's or a lookup's line.
struct Line {
    identity: Identity,
    place: Place,
    domain: Domain,
    record: Record,
}

impl Line {
    fn outcome(&self) -> Option<Found> {
        match self.record.answer {
            Answer::Confirmed(ts) => Some(Found::Confirmed(ts)),
            Answer::Declined(ts, _) => Some(Found::Declined(ts)),
            Answer::Found(found @ (Found::Confirmed(_) | Found::Declined(_))) => Some(found),
            _ => None,
        }
    }

    fn ended_before(&self, other: &Self) -> bool {
        self.domain == other.domain && self.record.end < other.record.start
    }
}

fn asks_about(record: &Record) -> Option<Identity> {
    if let Op::Lookup(identity) = record.op { Some(identity) } else { None }
}

pub(super) fn check(lines: &Lines, report: &mut Report) {
    let asked: FxHashSet<_> = lines.all().filter_map(|(.., record)| asks_about(&record)).collect();
    if asked.is_empty() {
        return;
    }
    let line = |(place, domain, record): (_, _, Record)| {
        let identity = record.op.identity().or_else(|| asks_about(&record))?;
        asked.contains(&identity).then_some(Line { identity, place, domain, record })
    };
    let mut all: Vec<_> = lines.all().filter_map(line).collect();
    all.par_sort_by_key(|line| line.identity);
    for same in all.chunk_by(|a, b| a.identity == b.identity) {
        for lookup in same {
            if let Answer::Found(found) = lookup.record.answer {
                report.lookups += u64::from(lines.counts(lookup.place));
                check_one(lines, lookup, found, same, report);
            }
        }
    }
}

fn check_one(lines: &Lines, lookup: &Line, found: Found, same: &[Line], report: &mut Report) {
    let mut told = same.iter().filter(|line| line.outcome().is_some());
    if let Found::NothingThrough(through) = found
        && let Some(commit) = same
            .iter()
            .find(|it| matches!(it.outcome(), Some(Found::Confirmed(ts)) if ts <= through))
    {
        let what = format_args!("a transfer committed below a lookup that had found nothing");
        report.add(Promise::Whole, what, &[&commit.record, &lookup.record]);
    }
    if lookup.outcome().is_none() {
        if let Some(earlier) = told.find(|line| line.ended_before(lookup)) {
            let what = format_args!("a lookup missed an outcome that had already been told");
            report.add(Promise::Durable, what, &[&earlier.record, &lookup.record]);
        }
    } else if let Some(other) = told.find(|line| line.outcome() != Some(found)) {
        let what = format_args!("a lookup found another outcome");
        report.add(Promise::Once, what, &[&other.record, &lookup.record]);
    }
    // A try that ends refused can be pending meanwhile, but it leaves no outcome.
    let explains = |line: &Line| {
        let no_effect = matches!(line.record.answer, Answer::Refused | Answer::Conflict);
        line.record.op.identity().is_some()
            && !lookup.ended_before(line)
            && (found == Found::Pending || !no_effect)
    };
    let is_nothing = matches!(found, Found::Nothing | Found::NothingThrough(_));
    if !is_nothing && !lines.has_unseen_transfers() && !same.iter().any(explains) {
        let what = format_args!("a lookup found a transfer that was not sent, or was refused");
        report.add(Promise::Once, what, &[&lookup.record]);
    }
}
