//! The check of a run whose [excerpts](crate::excerpt) would not fit in one machine.
//!
//! A part's own history settles all but the balances. If it has only plain transfers and reads, what
//! remains is a matter for each wallet alone. So each answer is boiled down to a *posting* for each of
//! its wallets, of about ten bytes. They are written in the order of time, and the part that judges a
//! share merges them as it reads, with memory only for the balances.
//!
//! Postings have no identities. So writes to one wallet at the very same timestamp may come in any order.

use std::path::{Path, PathBuf};

use meridian_model::{Leg, Reason};
use meridian_time::Timestamp;
use rayon::prelude::*;

use super::replay::Balances;
use super::{Event, Lines, Promise, Report, SetupMismatch};
use crate::format::postings::{Block, Fact, Head, Input, Output, POSTINGS_EXTENSION, Posting};
use crate::{Answer, FileError, History, Op, Part, Record, Setup};

/// About so many records make one block for each share.
const BLOCK_RECORDS: usize = 1 << 16;
const BLOCKS_AT_ONCE: usize = 64;
/// Their wallets are fetched together.
const WARMED_AT_ONCE: usize = 128;
const POSTING_BYTES: u64 = 10;

#[derive(Debug, thiserror::Error)]
pub enum PostingsError {
    #[error("postings cannot stand for a history with {0}; use `--history` and `excerpt`")]
    NotPlain(&'static str),
    #[error("give each part's postings once, and all for the same share")]
    NotOneShare,
    #[error(transparent)]
    Mismatch(#[from] SetupMismatch),
    #[error(transparent)]
    File(#[from] FileError),
}

impl History {
    /// Writes `I-for-J.postings` for every part J. `alone` is what [`check`](super::check) said of this history.
    pub fn save_postings(&self, alone: &Report, folder: &Path) -> Result<(), PostingsError> {
        let own = self.setup.part.filter(|_| self.setup.has_own_ids);
        let own = own.ok_or(PostingsError::NotPlain("ids that another part may have"))?;
        if alone.undecided > 0 {
            return Err(PostingsError::NotPlain("transfers that have no final outcome"));
        }
        let lines = Lines::new(std::slice::from_ref(self))?;
        let mut alone = Report { complete: true, ..alone.clone() };
        for record in
            lines.all().map(|it| it.2).filter(|it| !is_sound(it, &self.setup)).collect::<Vec<_>>()
        {
            if !is_plain(&record) {
                return Err(PostingsError::NotPlain("more than plain transfers and present reads"));
            }
            let what =
                format_args!("its legs do not add up, or its wallets are not those that exist");
            alone.add(Promise::Once, what, &[&record]);
        }
        let create = |index| {
            let setup = Setup { excerpt_for: Some(Part { index, ..own }), ..self.setup.clone() };
            let head = Head { setup, alone: (index == own.index).then(|| alone.clone()) };
            Output::create(
                folder.join(format!("{}-for-{index}.{POSTINGS_EXTENSION}", own.index)),
                &head,
            )
        };
        let mut files: Vec<_> = (0..own.count).map(create).collect::<Result<_, _>>()?;
        let events = lines.in_timestamp_order();
        let stretches = Vec::from_iter(super::stretches(&events, BLOCK_RECORDS, |it| it.ts));
        for stretches in stretches.chunks(BLOCKS_AT_ONCE) {
            let blocks: Vec<_> =
                stretches.par_iter().map(|it| deal(&lines, it, own.count)).collect();
            files.par_iter_mut().enumerate().try_for_each(|(share, file)| {
                blocks.iter().try_for_each(|blocks| file.write(&blocks[share]))
            })?;
        }
        Ok(files.into_iter().try_for_each(Output::finish)?)
    }
}

/// Whether its postings and its own history together say all that there is to check.
fn is_plain(Record { op, answer, .. }: &Record) -> bool {
    match (op, answer) {
        (Op::Transfer { legs, .. }, Answer::Declined(_, Reason::Funds)) => {
            legs.iter().filter(|leg| leg.change < 0).count() == 1
        }
        (Op::Transfer { .. }, Answer::Confirmed(_) | Answer::Unknown) => true,
        (Op::Read { ago_us, .. }, _) => ago_us.is_none(),
        (_, answer) => *answer == Answer::Refused,
    }
}

/// Plain, and with nothing wrong that only the whole record shows.
fn is_sound(record: &Record, setup: &Setup) -> bool {
    let exists = |wallet| (1..=setup.wallets).contains(&wallet);
    is_plain(record)
        && match (&record.op, &record.answer) {
            (Op::Transfer { legs, .. }, Answer::Confirmed(_)) => {
                legs.iter().map(|leg| i128::from(leg.change)).sum::<i128>() == 0
                    && legs.iter().all(|leg| exists(leg.wallet))
            }
            (Op::Read { wallets, .. }, Answer::Balances(_, seen)) => wallets.len() == seen.len(),
            _ => true,
        }
}

/// A block for each share.
fn deal(lines: &Lines, events: &[Event], shares: u32) -> Vec<Block> {
    let (mut blocks, mut tied) = (vec![Block::default(); shares as usize], Vec::new());
    for same in events.chunk_by(|a, b| a.ts == b.ts) {
        let mut post = |fact, wallet, amount| {
            let posting = Posting { ts: same[0].ts, fact, wallet, amount };
            blocks[(wallet % u64::from(shares)) as usize].push(posting);
        };
        tied.extend(same.iter().map(|event| lines.get(event.place).1));
        // A transfer with several lines counts once.
        tied.sort_unstable_by_key(|record| record.op.identity());
        tied.dedup_by(|a, b| a.op.identity().is_some() && a.op.identity() == b.op.identity());
        for Record { op, answer, .. } in tied.drain(..) {
            if let (Op::Read { wallets, .. }, Answer::Balances(_, seen)) = (&op, &answer) {
                for (&wallet, seen) in wallets.iter().zip(seen.iter()) {
                    post(Fact::Showed, wallet, seen.wrapping_sub(lines.setup.balance));
                }
            }
            for &Leg { wallet, change } in op.legs() {
                match (matches!(answer, Answer::Confirmed(_)), change < 0) {
                    (true, false) => post(Fact::Credited, wallet, change),
                    (true, true) => post(Fact::Debited, wallet, change),
                    (false, true) => post(Fact::Lacked, wallet, change),
                    (false, false) => {}
                }
            }
        }
    }
    blocks
}

/// Judges one share, from every part's postings for it.
pub fn check_postings(paths: &[PathBuf]) -> Result<Report, PostingsError> {
    let (heads, inputs): (Vec<_>, Vec<_>) =
        paths.iter().map(|path| Input::open(path)).collect::<Result<_, _>>()?;
    let setups = Vec::from_iter(heads.iter().map(|head| History::new(head.setup.clone())));
    let lines = Lines::new(&setups).map_err(|it| match it {
        SetupMismatch::SHARE => PostingsError::NotOneShare,
        other => other.into(),
    })?;
    let mut parts = Vec::from_iter(heads.iter().filter_map(|head| Some(head.setup.part?.index)));
    parts.sort_unstable();
    parts.dedup();
    if parts.len() < heads.len() || lines.share.is_none() {
        return Err(PostingsError::NotOneShare);
    }
    let mut report = Report { share: lines.share, ..Report::new(lines.complete) };
    heads.into_iter().filter_map(|head| head.alone).for_each(|alone| report.absorb(alone));
    if lines.complete {
        let count = inputs.iter().map(|input| input.file_bytes).sum::<u64>() / POSTING_BYTES;
        let mut balances = Balances::new(&lines, count as usize);
        merge(inputs, |postings| {
            for stretch in super::stretches(postings, WARMED_AT_ONCE, |it| it.ts) {
                balances.warm_wallets(stretch.iter().map(|it| it.wallet));
                for tied in stretch.chunk_by(|a, b| a.ts == b.ts) {
                    replay(&lines.setup, tied, &mut balances, &mut report);
                }
            }
        })?;
    }
    Ok(report)
}

/// Gives all postings in order, a stretch of whole timestamps at a time.
fn merge(inputs: Vec<Input>, mut take: impl FnMut(&[Posting])) -> Result<(), FileError> {
    let mut sources = Vec::from_iter(inputs.into_iter().map(|input| (input, Vec::new())));
    let mut merged = Vec::new();
    loop {
        for (input, unread) in sources.iter_mut().filter(|it| it.1.is_empty()) {
            *unread = input.read()?;
        }
        sources.retain(|(_, unread)| !unread.is_empty());
        let ends = sources.iter().filter_map(|(_, unread)| Some(unread.last()?.ts));
        let Some(known_through): Option<Timestamp> = ends.min() else { return Ok(()) };
        for (_, unread) in &mut sources {
            merged.extend(unread.drain(..unread.partition_point(|it| it.ts <= known_through)));
        }
        merged.sort_by_key(|it| (it.ts, it.fact));
        take(&merged);
        merged.clear();
    }
}

/// All the postings of one timestamp.
fn replay(setup: &Setup, tied: &[Posting], balances: &mut Balances, report: &mut Report) {
    for &Posting { ts, fact, wallet, amount } in tied {
        let (had, at) = (balances.get(wallet), ts.as_nanos());
        let mut object = |promise, what: std::fmt::Arguments| {
            report.add(promise, format_args!("at {at}, wallet {wallet} {what}"), &[]);
        };
        match fact {
            Fact::Showed if setup.since == Some(ts) => {
                let change = setup.balance.wrapping_add(amount).wrapping_sub(had);
                balances.apply(&[Leg { wallet, change }]);
            }
            _ if Some(ts) <= setup.since => {
                object(Promise::Ordered, format_args!("has an answer older than the history"));
            }
            Fact::Credited | Fact::Debited => {
                if amount < 0 && had.saturating_add(amount) < 0 {
                    object(Promise::Once, format_args!("is overdrawn: it had {had}"));
                }
                balances.apply(&[Leg { wallet, change: amount }]);
            }
            Fact::Lacked if had.saturating_add(amount) >= 0 => {
                let credits =
                    tied.iter().filter(|it| it.wallet == wallet && it.fact == Fact::Credited);
                let least = i128::from(had) - credits.map(|it| i128::from(it.amount)).sum::<i128>();
                if least + i128::from(amount) >= 0 {
                    object(Promise::Once, format_args!("had {least}, yet {amount} was declined"));
                }
            }
            Fact::Showed if setup.balance.wrapping_add(amount) != had => {
                let seen = setup.balance.wrapping_add(amount);
                object(
                    Promise::Whole,
                    format_args!("was read as {seen}, but the replay has {had}"),
                );
            }
            Fact::Lacked | Fact::Showed => {}
        }
    }
}
