//! The columns of the `Exchange` stream, which nearly all traffic uses.
//!
//! A message costs a fixed number of allocations however many items it holds. Its columns are
//! checked against each other before any item is given out, so a malformed one has no effect.

use std::mem;

use meridian_model::{
    Conditions, Failure, Invalid, Leg, Outcome, PlainTransfer, ReadAt, Reason, Reply, Request,
    SmallRequest, Transfer, UsualReply, Verdict, WalletId,
};
use meridian_time::{Span, Timestamp};

use crate::calls::{self, optional_currency, read_request};
use crate::spares::Spare;
use crate::{MESSAGE_BYTES_FULL, Malformed, pb};

/// Upper estimates of encoded sizes, without lists and text.
const ITEM_BYTES: usize = 64;
const FAILURE_BYTES: usize = 256;
const NARROW_OPERATION_BYTES: usize = 768;
const NARROW_OPERATION_LEGS: usize = 16;

fn total(counts: &[u32]) -> usize {
    counts.iter().map(|&count| count as usize).sum()
}

/// Appends to a column whose trailing defaults may be left out.
fn put_sparse<T: Default>(column: &mut Vec<T>, index: usize, value: T) {
    column.resize_with(index, T::default);
    column.push(value);
}

#[inline(always)]
fn conditions_at(millis_left: &[u32], seen: &[i64], index: usize) -> Conditions {
    let seen = Timestamp::from_nanos(seen.get(index).copied().unwrap_or(0));
    Conditions { millis_left: millis_left.get(index).copied().unwrap_or(0), seen }
}

/// Takes the items of a batch, each with its tag.
pub trait Items {
    fn small(&mut self, tag: u64, request: SmallRequest, conditions: Conditions);
    /// A [`Request::Transfer`], a [`Request::Balances`], or why it is invalid, which is then its answer.
    fn other(&mut self, tag: u64, request: Result<Request, Invalid>, conditions: Conditions);
}

impl<F: FnMut(u64, Result<Request, Invalid>, Conditions)> Items for F {
    fn small(&mut self, tag: u64, request: SmallRequest, conditions: Conditions) {
        self(tag, Ok(request.into()), conditions)
    }

    fn other(&mut self, tag: u64, request: Result<Request, Invalid>, conditions: Conditions) {
        self(tag, request, conditions)
    }
}

fn millis(left: Span) -> u32 {
    (left.as_micros() / 1_000).clamp(1, u32::MAX.into()) as u32
}

/// Cuts a flat column into its lists. The counts have been checked to add up to its length.
fn lists<'a, T>(counts: &'a [u32], mut flat: &'a [T]) -> impl Iterator<Item = &'a [T]> {
    counts.iter().map(move |&count| flat.split_off(..count as usize).expect("checked columns"))
}

impl pb::Batch {
    /// `left` is the time until its deadline, if it has one.
    pub fn push_transfer(&mut self, tag: u64, transfer: &Transfer, left: Option<Span>) {
        if let operation @ Some(_) = pb::Operation::unless_in_columns(transfer) {
            let millis_left = left.map_or(0, millis);
            return self.operations.push(pb::BatchedOperation { tag, operation, millis_left });
        }
        let columns = self.transfers.get_or_insert_with(Spare::spare);
        let (index, id) = (columns.tags.len(), pb::TransferId::from(transfer.identity.id));
        columns.tags.push(tag);
        columns.id_high.push(id.high);
        columns.id_low.push(id.low);
        columns.owners.push(transfer.identity.owner);
        columns.leg_counts.push(transfer.legs.len() as u32);
        columns.wallets.extend(transfer.legs.iter().map(|leg| leg.wallet));
        columns.changes.extend(transfer.legs.iter().map(|leg| leg.change));
        if let Some(currency) = transfer.currency {
            put_sparse(&mut columns.currencies, index, currency.to_string());
        }
        if !transfer.memo.bytes().is_empty() {
            put_sparse(&mut columns.references, index, transfer.memo.reference().into());
        }
        if let Some(left) = left {
            put_sparse(&mut columns.millis_left, index, millis(left));
        }
    }

    pub fn push_read(&mut self, tag: u64, wallets: &[WalletId], at: ReadAt) {
        let columns = self.reads.get_or_insert_with(Spare::spare);
        if at != ReadAt::Strong {
            let (index, at) = (columns.tags.len(), pb::ReadAt::from(at));
            put_sparse(&mut columns.at_kinds, index, at.kind);
            put_sparse(&mut columns.at_nanos, index, at.nanos);
        }
        columns.tags.push(tag);
        columns.wallet_counts.push(wallets.len() as u32);
        columns.wallets.extend_from_slice(wallets);
    }

    /// Gives the read that was pushed last a deadline.
    pub fn limit_read(&mut self, left: Span) {
        let columns = self.reads.as_mut().expect("a read was pushed");
        put_sparse(&mut columns.millis_left, columns.tags.len() - 1, millis(left));
    }

    /// Gives every item that has been pushed the highest timestamp that its caller has seen.
    pub fn set_seen(&mut self, seen: Timestamp) {
        let fill = |column: &mut Vec<i64>, items| {
            column.clear();
            column.resize(items, seen.as_nanos());
        };
        self.transfers.iter_mut().for_each(|it| fill(&mut it.seen, it.tags.len()));
        self.reads.iter_mut().for_each(|it| fill(&mut it.seen, it.tags.len()));
        let operations = self.operations.iter_mut().flat_map(|it| &mut it.operation);
        operations.for_each(|it| it.seen = seen.as_nanos());
    }

    /// The numbers of transfers and of reads.
    pub fn counts(&self) -> (usize, usize) {
        let transfers = self.transfers.as_ref().map_or(0, |columns| columns.tags.len());
        (transfers, self.reads.as_ref().map_or(0, |columns| columns.tags.len()))
    }

    /// The number of items.
    pub fn items(&self) -> usize {
        let (transfers, reads) = self.counts();
        transfers + reads + self.operations.len()
    }

    /// The number of legs, and of wallets to read.
    pub fn wallets(&self) -> usize {
        let legs = self.transfers.as_ref().map_or(0, |columns| columns.wallets.len());
        let legs = legs + self.each_operation().map(|it| it.legs().len()).sum::<usize>();
        legs + self.reads.as_ref().map_or(0, |columns| columns.wallets.len())
    }

    /// About the memory that its columns take, whether or not they agree.
    pub fn bytes(&self) -> usize {
        let transfers = self.transfers.as_ref().map_or(0, |it| {
            let words = [&it.tags, &it.id_high, &it.id_low, &it.owners, &it.wallets];
            let texts = it.currencies.iter().chain(&it.references);
            8 * (words.map(Vec::len).iter().sum::<usize>() + it.changes.len() + it.seen.len())
                + 4 * (it.leg_counts.len() + it.millis_left.len())
                + texts.map(|text| size_of::<String>() + text.len()).sum::<usize>()
        });
        let reads = self.reads.as_ref().map_or(0, |it| {
            8 * (it.tags.len() + it.wallets.len() + it.at_nanos.len() + it.seen.len())
                + 4 * (it.wallet_counts.len() + it.at_kinds.len() + it.millis_left.len())
        });
        let tags = self.operations.len() * size_of::<pb::BatchedOperation>();
        transfers + reads + tags + self.each_operation().map(pb::Operation::bytes).sum::<usize>()
    }

    fn each_operation(&self) -> impl DoubleEndedIterator<Item = &pb::Operation> {
        self.operations.iter().flat_map(|it| &it.operation)
    }

    /// Whether it has anything but reads.
    pub fn has_writes(&self) -> bool {
        self.counts().0 > 0 || !self.operations.is_empty()
    }

    /// Whether it should be sent before another item is added.
    pub fn is_full(&self) -> bool {
        let transfers = self.transfers.as_ref().map_or(0, |columns| {
            16 * columns.wallets.len()
                + meridian_model::REFERENCE_BYTES_MAX * columns.references.len()
        });
        let reads = self.reads.as_ref().map_or(0, |columns| 8 * columns.wallets.len());
        // A wide operation ends its batch, so the others need not be added up.
        let is_wide = |last: &pb::Operation| last.legs().len() > NARROW_OPERATION_LEGS;
        let operations = NARROW_OPERATION_BYTES * self.operations.len();
        self.each_operation().next_back().is_some_and(is_wide)
            || ITEM_BYTES * self.items() + transfers + reads + operations >= MESSAGE_BYTES_FULL
    }

    /// Whether its columns agree, so that it can be cut into items.
    pub fn check(&self) -> Result<(), Malformed> {
        self.transfers.iter().try_for_each(pb::TransferColumns::check)?;
        self.reads.iter().try_for_each(pb::ReadColumns::check)
    }

    /// If [`Self::check`] fails, no item is given.
    #[inline]
    pub fn give_to(self, items: &mut impl Items) -> Result<(), Malformed> {
        self.check()?;
        self.transfers.inspect(|it| it.give_to(items)).into_iter().for_each(Spare::keep);
        self.reads.inspect(|it| it.give_to(items)).into_iter().for_each(Spare::keep);
        for pb::BatchedOperation { tag, operation, millis_left } in self.operations {
            let operation = operation.unwrap_or_default();
            let conditions =
                Conditions { millis_left, seen: Timestamp::from_nanos(operation.seen) };
            let request =
                Transfer::try_from(operation).map(Request::Transfer).map_err(Invalid::from);
            // A plain transfer comes this way if it has keys or metadata.
            match request.as_ref().ok().and_then(SmallRequest::of) {
                Some(small) => items.small(tag, small, conditions),
                None => items.other(tag, request, conditions),
            }
        }
        Ok(())
    }

    /// The same, with each as in [`Items::other`] and without its conditions.
    pub fn for_each_request(
        self,
        mut each: impl FnMut(u64, Result<Request, Invalid>),
    ) -> Result<(), Malformed> {
        self.give_to(&mut |tag, request, _| each(tag, request))
    }
}

impl pb::TransferColumns {
    fn check(&self) -> Result<(), Malformed> {
        let (items, legs) = (self.tags.len(), total(&self.leg_counts));
        let agree = [self.id_high.len(), self.id_low.len(), self.leg_counts.len()] == [items; 3]
            && [0, items].contains(&self.owners.len())
            && [self.wallets.len(), self.changes.len()] == [legs; 2]
            && self.currencies.len().max(self.references.len()) <= items
            && self.millis_left.len().max(self.seen.len()) <= items;
        agree.then_some(()).ok_or(Malformed("the transfer columns differ in length"))
    }

    #[inline]
    fn give_to(&self, items: &mut impl Items) {
        let mut room = [Leg { wallet: 0, change: 0 }; SmallRequest::WALLETS_MAX];
        let legs =
            lists(&self.leg_counts, &self.wallets).zip(lists(&self.leg_counts, &self.changes));
        for (index, (wallets, changes)) in legs.enumerate() {
            let id = pb::TransferId { high: self.id_high[index], low: self.id_low[index] }.into();
            let legs = wallets.iter().zip(changes).map(|(&wallet, &change)| Leg { wallet, change });
            let (tag, owner) = (self.tags[index], self.owners.get(index).copied());
            let conditions = conditions_at(&self.millis_left, &self.seen, index);
            let reference = self.references.get(index).map_or("", String::as_str);
            let currency = self.currencies.get(index).map_or(Ok(None), |it| optional_currency(it));
            if let (Some(room), Ok(currency)) = (room.get_mut(..wallets.len()), currency) {
                room.iter_mut().zip(legs.clone()).for_each(|(place, leg)| *place = leg);
                if let Ok(transfer) =
                    PlainTransfer::new(id, owner, room, currency, reference.into())
                {
                    items.small(tag, SmallRequest::Transfer(transfer), conditions);
                    continue;
                }
            }
            let transfer = currency
                .and_then(|it| Transfer::new(id, owner, legs.collect(), it, reference.into()));
            items.other(tag, transfer.map(Request::Transfer), conditions);
        }
    }
}

impl pb::ReadColumns {
    fn check(&self) -> Result<(), Malformed> {
        let agree = self.wallet_counts.len() == self.tags.len()
            && self.wallets.len() == total(&self.wallet_counts)
            && self.at_kinds.len() == self.at_nanos.len()
            && self.at_kinds.len() <= self.tags.len()
            && self.millis_left.len().max(self.seen.len()) <= self.tags.len();
        agree.then_some(()).ok_or(Malformed("the read columns differ in length"))
    }

    #[inline]
    fn give_to(&self, items: &mut impl Items) {
        for (index, (&tag, wallets)) in
            self.tags.iter().zip(lists(&self.wallet_counts, &self.wallets)).enumerate()
        {
            let (at, conditions) =
                (self.at(index), conditions_at(&self.millis_left, &self.seen, index));
            match at.ok().and_then(|at| SmallRequest::read(wallets, at)) {
                Some(read) => items.small(tag, read, conditions),
                None => items.other(tag, at.and_then(|at| read_request(wallets, at)), conditions),
            }
        }
    }

    #[inline(always)]
    fn at(&self, index: usize) -> Result<ReadAt, Invalid> {
        let Some(&kind) = self.at_kinds.get(index) else { return Ok(ReadAt::Strong) };
        Ok(pb::ReadAt { kind, nanos: self.at_nanos[index] }.try_into()?)
    }
}

/// Gathers replies into one [`pb::Answers`].
#[derive(Default)]
pub struct AnswersBuilder {
    answers: pb::Answers,
    /// The failure of the last entry of `answers.failed`.
    last_failure: Option<Failure>,
    bytes: usize,
}

impl AnswersBuilder {
    #[inline(always)]
    pub fn push_usual(&mut self, tag: u64, reply: UsualReply) {
        match reply.is_transfer() {
            true => self.push_confirmed(tag, reply.timestamp),
            false => self.push_balances(tag, reply.timestamp, reply.balances),
        }
        self.bytes += ITEM_BYTES;
    }

    #[inline(always)]
    fn push_confirmed(&mut self, tag: u64, timestamp: Timestamp) {
        let columns = self.answers.confirmed.get_or_insert_with(Spare::spare);
        columns.tags.push(tag);
        columns.timestamps.push(timestamp.as_nanos());
    }

    #[inline(always)]
    fn push_balances(&mut self, tag: u64, timestamp: Timestamp, balances: &[i64]) {
        let columns = self.answers.balances.get_or_insert_with(Spare::spare);
        columns.tags.push(tag);
        columns.timestamps.push(timestamp.as_nanos());
        columns.counts.push(balances.len() as u32);
        balances.iter().for_each(|&it| columns.balances.push(it));
        self.bytes += 8 * balances.len();
    }

    /// # Panics
    /// If `reply` is not one that a transfer or a read of balances can get.
    #[inline]
    pub fn push(&mut self, tag: u64, reply: Reply) {
        let answers = &mut self.answers;
        self.bytes += ITEM_BYTES;
        match reply {
            Reply::Transfer(Outcome { verdict: Verdict::Confirmed, timestamp, .. }) => {
                self.push_confirmed(tag, timestamp)
            }
            Reply::Transfer(Outcome {
                verdict: Verdict::Declined { wallet },
                timestamp,
                reason,
            }) => {
                let columns = answers.declined.get_or_insert_default();
                columns.tags.push(tag);
                columns.timestamps.push(timestamp.as_nanos());
                columns.wallets.push(wallet);
                columns.reasons.push(Reason::code(reason).into());
            }
            Reply::Conflict => answers.conflicts.push(tag),
            Reply::Balances { timestamp, balances } => {
                self.push_balances(tag, timestamp, &balances)
            }
            Reply::Failed(failure) => match answers.failed.last_mut() {
                Some(alike) if self.last_failure.as_ref() == Some(&failure) => alike.tags.push(tag),
                _ => {
                    let items =
                        pb::FailedItems { tags: vec![tag], failure: Some((&failure).into()) };
                    answers.failed.push(items);
                    self.last_failure = Some(failure);
                    self.bytes += FAILURE_BYTES;
                }
            },
            other => panic!("{other:?} answers no item of a batch"),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    /// Whether it should be sent before another reply is added.
    #[inline]
    pub fn is_full(&self) -> bool {
        self.bytes >= MESSAGE_BYTES_FULL
    }

    /// The message so far. The builder starts again empty.
    pub fn take(&mut self) -> pb::Answers {
        mem::take(self).answers
    }
}

impl pb::Answers {
    /// Those of all items but the failed ones, in the order of [`Self::for_each_reply`].
    pub fn tags(&self) -> Vec<u64> {
        let confirmed = self.confirmed.as_ref().map_or(&[][..], |it| &it.tags);
        let declined = self.declined.as_ref().map_or(&[][..], |it| &it.tags);
        let reads = self.balances.as_ref().map_or(&[][..], |it| &it.tags);
        [confirmed, declined, &self.conflicts, reads].concat()
    }

    /// Gives each answer to `each` with its tag. On an error none was given.
    pub fn for_each_reply(self, mut each: impl FnMut(u64, Reply)) -> Result<(), Malformed> {
        let confirmed = self.confirmed.unwrap_or_else(Spare::spare);
        let declined = self.declined.unwrap_or_default();
        let reads = self.balances.unwrap_or_else(Spare::spare);
        let agree = confirmed.timestamps.len() == confirmed.tags.len()
            && [declined.timestamps.len(), declined.wallets.len()] == [declined.tags.len(); 2]
            && [reads.timestamps.len(), reads.counts.len()] == [reads.tags.len(); 2]
            && reads.balances.len() == total(&reads.counts);
        agree.then_some(()).ok_or(Malformed("the answer columns differ in length"))?;

        for (&tag, &nanos) in confirmed.tags.iter().zip(&confirmed.timestamps) {
            each(tag, Reply::Transfer(Outcome::confirmed(Timestamp::from_nanos(nanos))));
        }
        for (index, &tag) in declined.tags.iter().enumerate() {
            let timestamp = Timestamp::from_nanos(declined.timestamps[index]);
            let reason = declined.reasons.get(index).copied().unwrap_or(0);
            each(tag, Reply::Transfer(calls::declined(timestamp, declined.wallets[index], reason)));
        }
        for tag in self.conflicts {
            each(tag, Reply::Conflict);
        }
        for (index, balances) in lists(&reads.counts, &reads.balances).enumerate() {
            let timestamp = Timestamp::from_nanos(reads.timestamps[index]);
            let balances = balances.iter().copied().collect();
            each(reads.tags[index], Reply::Balances { timestamp, balances });
        }
        confirmed.keep();
        reads.keep();
        for items in self.failed {
            let failure = Failure::from(&items.failure.unwrap_or_default());
            items.tags.into_iter().for_each(|tag| each(tag, Reply::Failed(failure.clone())));
        }
        Ok(())
    }
}
