//! Reads at the leader (rule 3). It raises its floor to t, so that nothing new lands at or below t,
//! and answers once it holds a lease that reaches t and no Prepare at or below t is open on the
//! wallets read. The lease is a range of timestamps in the log: no clock is asked whether it holds.

use meridian_model::{Endpoint, Few, Found, WalletId};
use meridian_time::{Monotonic, Timestamp};

use super::{Leader, Then};
use crate::lane::Caller;
use crate::ledger::Record;
use crate::ports::{Book, Safeguard, Slot};
use crate::timing;
use crate::wire::{Answer, Query};

pub struct BlockedRead {
    caller: Caller,
    at: Timestamp,
    query: Box<Query>,
    since: Monotonic,
    /// The wallet that it last had to wait for. Looking at that alone is much cheaper than a retry.
    behind: Option<Slot>,
    reassured: bool,
}

#[derive(Default)]
struct Blocked {
    behind: Option<Slot>,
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
        match self.try_read(at, &query) {
            Ok((after, answer)) => self.answer(caller, after, answer),
            Err(_) if self.tenure.reads.len() >= self.lane.config.limits.requests => {
                self.answer(caller, at, Answer::Again);
            }
            Err(Blocked { behind }) => {
                self.lane.counters.reads_blocked += 1;
                self.tenure.reads.push(BlockedRead {
                    caller,
                    at,
                    query: Box::new(query),
                    since: self.lane.now,
                    behind,
                    reassured: false,
                });
            }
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
        reads.retain_mut(|read| {
            let tried = match read.behind.and_then(|slot| self.tenure.holds.oldest_claim(slot)) {
                Some(stamp) if stamp <= read.at => Err(Blocked { behind: read.behind }),
                _ => self.try_read(read.at, &read.query),
            };
            match tried {
                Ok((after, answer)) => self.answer(read.caller, after, answer),
                Err(_) if self.lane.now - read.since > timing::READ_PATIENCE => {
                    self.answer(read.caller, read.at, Answer::Again);
                }
                Err(Blocked { behind }) => {
                    read.behind = behind;
                    if !read.reassured && self.lane.now - read.since > timing::READ_REASSURANCE {
                        read.reassured = true;
                        self.reassure(read.caller.front);
                    }
                    return true;
                }
            }
            false
        });
        self.tenure.reads = reads;
    }

    /// The answer, and the timestamp that it depends on.
    fn try_read(&self, at: Timestamp, query: &Query) -> Result<(Timestamp, Answer), Blocked> {
        let leased = at <= self.tenure.lease_end || !self.lane.keeps(Safeguard::Lease);
        match query {
            // A scan reads every wallet, so it waits until the log itself has settled.
            Query::Scan { scan, limit } if at <= self.ledger.settled() => {
                Ok((at, self.ledger.scan(*scan, at, *limit)))
            }
            Query::Balances { wallets, wait } if leased => {
                Ok((at, self.balances(wallets, at, *wait)?))
            }
            Query::Lookup(identity) if leased => match self.tenure.transfers.get(identity) {
                None => Ok(self
                    .ledger
                    .final_outcome(*identity)
                    .unwrap_or((at, Answer::Found(Found::Nothing)))),
                // An earlier leader may have confirmed it, so "pending" could be stale.
                Some(underway) if underway.is_inherited() => Err(Blocked::default()),
                Some(_) => Ok((at, Answer::Found(Found::Pending))),
            },
            _ => Err(Blocked::default()),
        }
    }

    fn balances(&self, wallets: &[WalletId], at: Timestamp, wait: bool) -> Result<Answer, Blocked> {
        let mut balances = Few::default();
        for &wallet in wallets {
            let slot = match self.ledger.find_at(wallet, at) {
                Ok((slot, _)) => slot,
                Err(_) if self.tenure.openings.any_by(at) => return Err(Blocked::default()),
                Err(unknown) => return Ok(Answer::Invalid(unknown)),
            };
            match self.tenure.holds.oldest_claim(slot) {
                Some(stamp) if stamp <= at && wait => return Err(Blocked { behind: Some(slot) }),
                Some(stamp) if stamp <= at => return Ok(Answer::Blocked(stamp)),
                _ => balances.push(self.ledger.book.balance_at(slot, at)),
            }
        }
        Ok(Answer::Balances(balances))
    }
}
