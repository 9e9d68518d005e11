//! Reads at the leader (rule 3). It raises its floor to t, so that nothing new lands at or below t,
//! and answers once it holds a lease that reaches t and no Prepare at or below t is open on the
//! wallets read. The lease is a range of timestamps in the log: no clock is asked whether it holds.

use meridian_model::{Endpoint, Few, Found, Invalid, WalletId};
use meridian_time::{Monotonic, Timestamp};

use super::{Leader, Then};
use crate::lane::Caller;
use crate::ledger::Record;
use crate::ports::{Book, Safeguard};
use crate::timing;
use crate::wire::{Answer, Query};

pub struct BlockedRead {
    caller: Caller,
    at: Timestamp,
    query: Query,
    since: Monotonic,
}

impl BlockedRead {
    pub fn front(&self) -> Endpoint {
        self.caller.front
    }
}

impl<B: Book> Leader<'_, B> {
    pub(super) fn read(&mut self, caller: Caller, at: Timestamp, query: Query) {
        self.tenure.floor = self.tenure.floor.max(at);
        if matches!(query, Query::Scan { .. }) {
            self.close(at);
        } else if at + timing::LEASE_RENEWAL > self.tenure.lease_asked {
            self.renew_lease(at);
        }
        if let Some((after, answer)) = self.try_read(at, &query) {
            self.answer(caller, after, answer);
        } else if self.tenure.reads.len() >= self.lane.config.limits.requests {
            self.answer(caller, at, Answer::Again);
        } else {
            self.lane.counters.reads_blocked += 1;
            self.tenure.reads.push(BlockedRead { caller, at, query, since: self.lane.now });
        }
    }

    /// Closes the log up to the present, which lets followers serve the reads that come next.
    /// Returns that stamp, which two clocks vouch for.
    fn close(&mut self, at: Timestamp) -> Timestamp {
        let stamp = at.max(self.lane.frontier());
        if at > self.tenure.closing {
            self.tenure.log(&Record::Close(stamp));
            self.tenure.batch_awaited = true;
        }
        stamp
    }

    fn renew_lease(&mut self, at: Timestamp) {
        let end = self.close(at) + timing::LEASE;
        self.tenure.lease_asked = end;
        self.tenure.log_then(&Record::Lease { end }, Then::Leased(end));
        self.lane.counters.leases += 1;
    }

    pub(super) fn retry_reads(&mut self) {
        let mut reads = std::mem::take(&mut self.tenure.reads);
        reads.retain(|read| {
            let tired = self.lane.now - read.since > timing::READ_PATIENCE;
            let answer = self.try_read(read.at, &read.query);
            let Some((after, answer)) = answer.or(tired.then_some((read.at, Answer::Again))) else {
                return true;
            };
            self.answer(read.caller, after, answer);
            false
        });
        self.tenure.reads = reads;
    }

    fn try_read(&mut self, at: Timestamp, query: &Query) -> Option<(Timestamp, Answer)> {
        let leased = at <= self.tenure.lease_end || !self.lane.keeps(Safeguard::Lease);
        match query {
            // A scan reads every wallet, so it waits until the log itself has settled.
            Query::Scan { scan, limit } => {
                (at <= self.ledger.settled()).then(|| (at, self.ledger.scan(*scan, at, *limit)))
            }
            Query::Balances { wallets, wait } if leased => {
                Some((at, self.balances(wallets, at, *wait)?))
            }
            Query::Lookup(identity) if leased => {
                self.ledger.final_outcome(*identity).or_else(|| {
                    let found = match self.tenure.transfers.get(identity) {
                        None => Found::Nothing,
                        // An earlier leader may have confirmed it, so "pending" could be stale.
                        Some(underway) if underway.is_inherited() => return None,
                        Some(_) => Found::Pending,
                    };
                    Some((at, Answer::Found(found)))
                })
            }
            _ => None,
        }
    }

    fn balances(&self, wallets: &[WalletId], at: Timestamp, wait: bool) -> Option<Answer> {
        let mut slots = Few::default();
        for &wallet in wallets {
            let Ok((slot, _)) = self.ledger.find_at(wallet, at) else {
                let unknown = Answer::Invalid(Invalid::UnknownWallet { wallet });
                return (!self.tenure.openings.any_by(at)).then_some(unknown);
            };
            match self.tenure.holds.oldest_claim(slot) {
                Some(stamp) if stamp <= at => return (!wait).then_some(Answer::Blocked(stamp)),
                _ => slots.push(slot),
            }
        }
        Some(Answer::Balances(slots.iter().map(|&s| self.ledger.book.balance_at(s, at)).collect()))
    }
}
