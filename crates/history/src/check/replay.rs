//! Applies the confirmed transfers in (timestamp, owner, id) order, and holds every decline, read
//! and audit to the balances of that moment (P1, P3, P5). A refused transfer is never applied, so
//! one that had an effect shows in the next read of its wallets.

use meridian_model::{Identity, Leg, Reason, Terms, WalletId, WalletState};
use meridian_time::Timestamp;
use rustc_hash::{FxHashMap, FxHashSet};

use super::identities::Transfers;
use super::undecided::Doubts;
use super::{Domain, Event, Lines, Promise, Report};
use crate::serial::{SerialLedger, Wallets};
use crate::{Answer, Kind, Op, Operation, Part, Record};

/// So many wallets get a slot in an array, whose untouched pages cost nothing. With a long history more do.
const DENSE_WALLETS: u64 = 1 << 28;
const DENSE_WALLETS_PER_EVENT: u64 = 16;
/// Records are decoded about this many at a time, for [`Balances::warm`].
const BLOCK_EVENTS: usize = 128;
/// How many wrong reads are traced to their cause, which takes a pass over the history each.
const DIAGNOSES_MAX: u64 = 3;

pub(super) fn check(lines: &Lines, events: &[Event], transfers: &Transfers, report: &mut Report) {
    let mut doubts = Doubts::new(lines, &transfers.undecided);
    if !transfers.undecided.is_empty() {
        // An undecided transfer excuses a decline or a balance only until a later read rules it out.
        doubts = replay(lines, events, transfers, doubts, &mut Report::new(true)).with_hindsight();
    }
    replay(lines, events, transfers, doubts, report);
}

fn replay<'a>(
    lines: &Lines,
    events: &[Event],
    transfers: &Transfers,
    doubts: Doubts<'a>,
    report: &mut Report,
) -> Doubts<'a> {
    let setup = &lines.setup;
    let mut replay = Replay {
        lines,
        events,
        report,
        balances: Balances::new(lines, events.len()),
        serial: SerialLedger::default(),
        originals: &transfers.originals,
        unclear: Unclear::of(transfers),
        charged_back: FxHashMap::default(),
        doubts,
        total: setup.total.unwrap_or(i128::from(setup.wallets) * i128::from(setup.balance)),
        wrong_reads: 0,
    };
    transfers.limited.iter().for_each(|&wallet| replay.serial.watch_debits(wallet));
    let mut block = Vec::new();
    for now in super::stretches(events, BLOCK_EVENTS, |it| it.ts) {
        block.clear();
        block.extend(now.iter().map(|event| lines.get(event.place)));
        replay.balances.warm(block.iter().map(|(_, record)| record));
        for tied in
            block.chunk_by_mut(|(_, a), (_, b)| a.answer.timestamp() == b.answer.timestamp())
        {
            replay.moment(tied);
        }
    }
    replay.doubts
}

struct Replay<'a, 'd> {
    lines: &'a Lines<'a>,
    events: &'a [Event],
    report: &'a mut Report,
    balances: Balances,
    serial: SerialLedger,
    originals: &'a FxHashSet<Identity>,
    unclear: Unclear,
    /// How much privileged transfers have debited from each wallet.
    charged_back: FxHashMap<WalletId, i128>,
    doubts: Doubts<'d>,
    total: i128,
    wrong_reads: u64,
}

/// What cannot be judged, because an operation on it has no known outcome.
#[derive(Default)]
struct Unclear {
    wallets: FxHashSet<WalletId>,
    /// Holds and transfers of which it is not known what is left.
    originals: FxHashSet<Identity>,
    /// The wallets that an undecided transfer may have debited, at any time.
    payers: FxHashSet<WalletId>,
}

impl Unclear {
    fn of(transfers: &Transfers) -> Self {
        let mut unclear = Self::default();
        transfers.undecided_operations.iter().for_each(|operation| unclear.add(operation));
        unclear.originals.extend(transfers.undecided.iter().map(|transfer| transfer.identity));
        let legs = transfers.undecided.iter().flat_map(|transfer| transfer.legs.iter());
        unclear.payers.extend(legs.filter(|leg| leg.change < 0).map(|leg| leg.wallet));
        unclear
    }

    fn add(&mut self, operation: &Operation) {
        self.wallets.extend(wallets_of(operation));
        self.originals.extend(operation.kind.original().into_iter().chain([operation.identity]));
    }
}

fn wallets_of(operation: &Operation) -> impl Iterator<Item = WalletId> {
    operation.legs.iter().map(|leg| leg.wallet).chain([operation.identity.owner])
}

/// The balances if the undecided transfers have all gone one way.
struct Extreme<'a> {
    replay: &'a Replay<'a, 'a>,
    is_highest: bool,
}

impl Wallets for Extreme<'_> {
    #[inline]
    fn opened_with(&self, _: WalletId) -> Terms {
        self.replay.lines.setup.terms()
    }

    #[inline]
    fn posted(&self, wallet: WalletId) -> i128 {
        let (lowest, highest) = self.replay.doubts.range(wallet).into_inner();
        i128::from(self.replay.balances.get(wallet))
            + if self.is_highest { highest } else { lowest }
    }

    fn posted_for_cap(&self, wallet: WalletId) -> i128 {
        Self { is_highest: !self.is_highest, ..*self }.posted(wallet)
    }
}

impl Replay<'_, '_> {
    /// All the records of one timestamp.
    fn moment(&mut self, tied: &mut [(Domain, Record)]) {
        let ts = tied[0].1.answer.timestamp().expect("an event has a timestamp");
        if self.lines.setup.since == Some(ts) {
            tied.iter().for_each(|(_, record)| self.take_over(record));
        }
        if self.lines.predates(ts) {
            return;
        }
        self.doubts.advance_to(ts);
        self.serial.advance_to(ts);
        // Reads come after all the transfers, and a transfer with several lines counts once.
        tied.sort_by_key(|(_, record)| record.op.identity().ok_or(()));
        let repeats = |a: &Op, b: &Op| a.identity().is_some() && a.identity() == b.identity();
        for copies in tied.chunk_by(|(_, a), (_, b)| repeats(&a.op, &b.op)) {
            self.step(copies[0].0, &copies[0].1);
        }
    }

    fn take_over(&mut self, record: &Record) {
        if let (Op::Read { wallets, .. }, Answer::Balances(_, seen)) = (&record.op, &record.answer)
        {
            for (&wallet, &balance) in wallets.iter().zip(seen.iter()) {
                let change = balance.wrapping_sub(self.balances.get(wallet));
                self.balances.apply(&[Leg { wallet, change }]);
            }
        }
    }

    fn step(&mut self, domain: Domain, record: &Record) {
        match (&record.op, &record.answer) {
            (op, Answer::Confirmed(_) | Answer::Declined(..)) => {
                self.decide(op.to_operation().expect("only a write has an outcome"), record);
            }
            (Op::Wallets(wallets), Answer::Wallets(ts, seen)) => {
                self.read(
                    wallets,
                    &Vec::from_iter(seen.iter().map(|it| it.posted)),
                    domain,
                    record,
                );
                wallets
                    .iter()
                    .zip(seen)
                    .for_each(|(&wallet, seen)| self.read_state(wallet, seen, *ts, record));
            }
            (Op::Read { wallets, .. }, Answer::Balances(_, seen)) => {
                self.read(wallets, seen, domain, record);
            }
            (Op::Audit, &Answer::Total(_, total)) if total != self.total => {
                let what = format_args!("an audit found {total}, but {} was issued", self.total);
                self.report.add(Promise::Whole, what, &[record]);
            }
            _ => {}
        }
    }

    fn decide(&mut self, mut operation: Operation, record: &Record) {
        let reason =
            if let Answer::Declined(_, reason) = record.answer { Some(reason) } else { None };
        let wallets = Extreme { replay: self, is_highest: reason.is_none() };
        let completed = self.serial.complete(&mut operation, &wallets);
        let objections = self.serial.objections(&operation, &wallets);
        let mut named = operation.kind.original().into_iter().chain([operation.identity]);
        if named.any(|it| self.unclear.originals.contains(&it)) {
            self.unclear.add(&operation);
        } else if let Err(why) = completed {
            self.report.add(
                Promise::Once,
                format_args!("an operation has an outcome, but {why}"),
                &[record],
            );
        } else if let Some(reason) = reason {
            self.check_decline(&operation, reason, &objections, record);
        } else {
            self.check_commit(&operation, &objections, record);
        }
        if reason.is_none() {
            if let Kind::Transfer { is_privileged: true, .. } = operation.kind {
                for leg in operation.legs.iter().filter(|leg| leg.change < 0) {
                    *self.charged_back.entry(leg.wallet).or_default() -= i128::from(leg.change);
                }
            }
            let may_be_refunded = self.originals.contains(&operation.identity);
            self.balances.apply(self.serial.commit(&operation, may_be_refunded));
        }
    }

    /// Whether the history cannot tell if the rule held for the wallet.
    fn is_in_doubt(&self, reason: Reason, wallet: WalletId) -> bool {
        match reason {
            Reason::Deadline | Reason::Expired | Reason::Settled | Reason::Exceeded => false,
            Reason::NotEmpty if self.doubts.range(wallet) != (0..=0) => true,
            _ => self.unclear.wallets.contains(&wallet),
        }
    }

    fn check_commit(
        &mut self,
        operation: &Operation,
        objections: &[(Reason, WalletId)],
        record: &Record,
    ) {
        let sum: i128 = operation.legs.iter().map(|leg| i128::from(leg.change)).sum();
        if sum != 0 {
            let what = format_args!("a confirmed transfer's legs sum to {sum}");
            self.report.add(Promise::Once, what, &[record]);
        }
        for &Leg { wallet, .. } in operation.legs.iter() {
            if !(1..=self.lines.setup.wallets).contains(&wallet) {
                let what = format_args!("wallet {wallet} was never opened");
                self.report.add(Promise::Once, what, &[record]);
            }
        }
        for &(reason, wallet) in objections {
            let (balance, held) = (self.balances.get(wallet), self.serial.held(wallet));
            let what = match reason {
                _ if self.is_in_doubt(reason, wallet) || !self.lines.judges(wallet) => continue,
                Reason::Funds => {
                    format!("wallet {wallet} is overdrawn: it had {balance}, with {held} held")
                }
                _ => format!(
                    "it was confirmed against the rule `{}` on wallet {wallet}",
                    reason.name()
                ),
            };
            self.report.add(Promise::Once, format_args!("{what}"), &[record]);
        }
    }

    fn check_decline(
        &mut self,
        operation: &Operation,
        reason: Reason,
        objections: &[(Reason, WalletId)],
        record: &Record,
    ) {
        let ts = record.answer.timestamp().expect("a decline has one");
        let is_elsewhere = |wallet| !self.lines.judges(wallet);
        let is_judged_elsewhere = match (reason, operation.kind) {
            (Reason::Funds, _) => {
                operation.legs.iter().any(|leg| leg.change < 0 && is_elsewhere(leg.wallet))
            }
            (Reason::Cap, _) => {
                operation.legs.iter().any(|leg| leg.change > 0 && is_elsewhere(leg.wallet))
            }
            // The replay may lack some debits, which can only have made a decline more right.
            (Reason::Limit, _) => operation.legs.iter().filter(|leg| leg.change < 0).any(|leg| {
                let may_lack =
                    self.lines.setup.since.is_some() || self.unclear.payers.contains(&leg.wallet);
                is_elsewhere(leg.wallet)
                    || may_lack && self.serial.limits_at(leg.wallet, ts).debit_limit.is_some()
            }),
            (Reason::NotEmpty, Kind::Amend { wallet, .. }) => is_elsewhere(wallet),
            _ => false,
        };
        if !is_judged_elsewhere
            && objections.iter().all(|it| it.0 != reason)
            && !wallets_of(operation).any(|wallet| self.is_in_doubt(reason, wallet))
        {
            let what =
                format_args!("it was declined for `{}`, which was no obstacle then", reason.name());
            self.report.add(Promise::Once, what, &[record]);
        }
    }

    /// An undecided debit may have committed under any limit that the wallet has had, and before the
    /// privileged debits, which pass it by no more than their sum.
    fn highest_limit(&self, wallet: WalletId) -> i128 {
        let limit = self.serial.limits_of(wallet).max().unwrap_or(0);
        i128::from(limit) + self.charged_back.get(&wallet).unwrap_or(&0)
    }

    fn read_state(&mut self, wallet: WalletId, seen: &WalletState, ts: Timestamp, record: &Record) {
        let (setup, held) = (&self.lines.setup, self.serial.held(wallet));
        let (limit, status) = self.serial.terms_at(wallet, setup.terms(), ts);
        // A ledger that was used before may have older holds.
        let most_held = if setup.since.is_some() { i128::MAX } else { held };
        let is_right = (held..=most_held).contains(&seen.held.into())
            && (seen.overdraft_limit, seen.status) == (limit, status);
        if !is_right && !self.unclear.wallets.contains(&wallet) {
            let status = status.name();
            let what = format_args!(
                "in the replay wallet {wallet} is {status}, with {held} held and a limit of {limit}"
            );
            self.report.add(Promise::Whole, what, &[record]);
        }
    }

    fn read(&mut self, wallets: &[WalletId], seen: &[i64], domain: Domain, record: &Record) {
        if wallets.len() != seen.len() {
            let what = format_args!("{} balances answer {} wallets", seen.len(), wallets.len());
            return self.report.add(Promise::Whole, what, &[record]);
        }
        // What one wallet proves to have happened must show in the others too, so go round again.
        'again: loop {
            for (&wallet, &seen) in wallets.iter().zip(seen) {
                if self.unclear.wallets.contains(&wallet) || !self.lines.judges(wallet) {
                    continue;
                }
                let excess = i128::from(seen) - i128::from(self.balances.get(wallet));
                let Some(proven) = self.doubts.explain(wallet, excess) else {
                    return self.wrong_read(wallet, seen, domain, record);
                };
                if excess != 0 && i128::from(seen) < -self.highest_limit(wallet) {
                    let what = format_args!("wallet {wallet} is overdrawn, to {seen}");
                    return self.report.add(Promise::Once, what, &[record]);
                }
                for &index in &proven {
                    self.balances.apply(self.doubts.resolve(index));
                }
                if !proven.is_empty() {
                    continue 'again;
                }
            }
            return;
        }
    }

    fn wrong_read(&mut self, wallet: WalletId, seen: i64, domain: Domain, read: &Record) {
        let expected = self.balances.get(wallet);
        self.wrong_reads += 1;
        let lost = (self.wrong_reads <= DIAGNOSES_MAX)
            .then(|| self.lost_transfer(wallet, expected.wrapping_sub(seen), domain, read));
        let what =
            format_args!("wallet {wallet} was read as {seen}, but the replay has {expected}");
        match lost.flatten() {
            Some(lost) => self.report.add(Promise::Durable, what, &[read, &lost]),
            None => self.report.add(Promise::Whole, what, &[read]),
        }
    }

    /// A transfer confirmed before the read began, whose loss (alone, or with all the wallet's
    /// later ones) would leave the wallet `short`. It only picks which promise to name.
    fn lost_transfer(
        &self,
        wallet: WalletId,
        short: i64,
        of: Domain,
        read: &Record,
    ) -> Option<Record> {
        let ts = read.fresh_timestamp()?;
        let before = &self.events[..self.events.partition_point(|event| event.ts <= ts)];
        let mut since = 0i64;
        before.iter().rev().find_map(|event| {
            let (domain, record) = self.lines.get(event.place);
            let leg = record.op.legs().iter().find(|leg| leg.wallet == wallet);
            let change = leg.filter(|_| matches!(record.answer, Answer::Confirmed(_)))?.change;
            since = since.wrapping_add(change);
            let fits = change == short || since == short;
            (fits && domain == of && record.end < read.start).then_some(record)
        })
    }
}

/// Each wallet's distance from the opening balance. Arithmetic wraps, so nothing in a file can
/// stop the check; a balance that overflowed turns negative. Wallets outside the share never move.
pub(super) struct Balances {
    opening: i64,
    share: Part,
    dense: Vec<i64>,
    sparse: FxHashMap<WalletId, i64>,
}

impl Balances {
    pub fn new(Lines { setup, share, .. }: &Lines, events: usize) -> Self {
        let share = share.unwrap_or(Part::WHOLE);
        let most = DENSE_WALLETS.max(DENSE_WALLETS_PER_EVENT * events as u64);
        let dense = vec![0; (setup.wallets / u64::from(share.count)).min(most) as usize + 1];
        Self { opening: setup.balance, share, dense, sparse: FxHashMap::default() }
    }

    /// Among the wallets of the share.
    #[inline]
    fn place(&self, wallet: WalletId) -> Option<usize> {
        self.share.judges(wallet).then(|| (wallet / u64::from(self.share.count)) as usize)
    }

    /// Millions of wallets miss every cache. Touched in one tight loop, their misses overlap.
    fn warm<'a>(&self, records: impl Iterator<Item = &'a Record>) {
        for record in records {
            match &record.op {
                Op::Read { wallets, .. } => self.warm_wallets(wallets.iter().copied()),
                op => self.warm_wallets(op.legs().iter().map(|leg| leg.wallet)),
            }
        }
    }

    #[inline]
    pub fn warm_wallets(&self, wallets: impl Iterator<Item = WalletId>) {
        let slots = wallets.filter_map(|wallet| self.dense.get(self.place(wallet)?));
        std::hint::black_box(slots.fold(0, |all, slot| all ^ slot));
    }

    #[inline]
    pub fn get(&self, wallet: WalletId) -> i64 {
        let moved = self
            .place(wallet)
            .and_then(|at| self.dense.get(at).or_else(|| self.sparse.get(&wallet)));
        self.opening.wrapping_add(moved.copied().unwrap_or(0))
    }

    #[inline]
    pub fn apply(&mut self, legs: &[Leg]) {
        for leg in legs {
            let Some(place) = self.place(leg.wallet) else { continue };
            let moved = match self.dense.get_mut(place) {
                Some(moved) => moved,
                None => self.sparse.entry(leg.wallet).or_default(),
            };
            *moved = moved.wrapping_add(leg.change);
        }
    }
}
