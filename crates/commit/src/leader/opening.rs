//! Opening wallets. An opening has a timestamp like any commit, so that audits stay whole.

use std::collections::VecDeque;

use meridian_model::{Invalid, NamedWallet, OPEN_WALLETS_MAX, Terms, WalletId};
use meridian_protocol::Caller;
use meridian_protocol::ports::{Book, Slot, Unreadable};
use meridian_protocol::wire::Answer;
use meridian_time::Timestamp;

use super::{Leader, RareAfterCommit};
use crate::ledger::Record;

/// All their wallets may be compared with those of the next, so there must be few.
const OPENINGS_MAX: usize = 128;
const WALLETS_MAX: usize = 16 * OPEN_WALLETS_MAX;
const PREFETCH_AHEAD: usize = 16;

/// The openings that are proposed or rejected, but not applied, oldest first, each with its wallets sorted.
#[derive(Default)]
pub struct Openings(VecDeque<Opening>);

struct Opening {
    stamp: Timestamp,
    wallets: Vec<WalletId>,
    is_rejected: bool,
}

impl Openings {
    pub fn any_by(&self, timestamp: Timestamp) -> bool {
        self.0.front().is_some_and(|oldest| oldest.stamp <= timestamp)
    }

    pub fn finish_oldest(&mut self) {
        self.0.pop_front();
    }

    /// How many wallets each will open.
    pub fn sizes(&self) -> impl Iterator<Item = usize> {
        self.0.iter().filter(|it| !it.is_rejected).map(|it| it.wallets.len())
    }

    fn are_full(&self) -> bool {
        self.0.len() >= OPENINGS_MAX
            || self.0.iter().map(|it| it.wallets.len()).sum::<usize>() >= WALLETS_MAX
    }

    fn overlap(&self, sorted: &[WalletId]) -> bool {
        self.0.iter().any(|Opening { wallets: opening, .. }| {
            let apart = opening.last() < sorted.first() || sorted.last() < opening.first();
            let (few, many) = if sorted.len() < opening.len() {
                (sorted, &opening[..])
            } else {
                (&opening[..], sorted)
            };
            !apart && few.iter().any(|wallet| many.binary_search(wallet).is_ok())
        })
    }
}

impl<B: Book> Leader<'_, B> {
    fn check_room_for(&self, new: usize) -> Result<(), Invalid> {
        match new {
            0 => Ok(()),
            _ if self.leadership.lacks_disk_room => Err(Invalid::DiskFull),
            _ => self.check_memory_for_wallets(new),
        }
    }

    /// Why the wallet that is in this slot is not the one that is asked for.
    fn mismatch(
        &self,
        slot: Slot,
        terms: Terms,
        names: &[NamedWallet],
    ) -> Result<Option<Invalid>, Unreadable> {
        let account = self.ledger.book.account(slot);
        let (wallet, has) = (account.wallet, self.ledger.name_of(slot)?);
        let (has, asked) = (has.as_ref(), NamedWallet::among(names, wallet));
        if asked.is_some_and(|asked| has.is_none_or(|has| has.name != asked.name)) {
            return Ok(Some(Invalid::NameTaken { wallet }));
        }
        Ok(((account.terms, has) != (terms, asked)).then_some(Invalid::OtherTerms { wallet }))
    }

    /// `names` has all the wallets or none.
    pub(super) fn open(
        &mut self,
        caller: Caller,
        stamp: Timestamp,
        terms: Terms,
        mut wallets: Vec<WalletId>,
        names: &[NamedWallet],
    ) {
        wallets.sort_unstable();
        wallets.dedup();
        let openings = &self.leadership.openings;
        if openings.are_full() || openings.overlap(&wallets) || self.is_full() {
            return self.answer(caller, stamp, Answer::Again);
        }
        match self.ledger.state.rejections.recall(stamp, caller.call) {
            Some(Answer::Invalid(Invalid::AlreadyOpened { created })) => {
                return self.answer(caller, self.ledger.state.closed, Answer::Opened { created });
            }
            Some(answer) => return self.answer(caller, stamp, answer),
            None => {}
        }
        let (asked_at, stamp) = (stamp, self.leadership.stamp_above_floor(stamp));
        let book = &self.ledger.book;
        let mut new = Vec::with_capacity(wallets.len());
        for (number, &wallet) in wallets.iter().enumerate() {
            if let Some(&later) = wallets.get(number + PREFETCH_AHEAD) {
                book.prefetch_wallet(later, 0);
            }
            match book.find(wallet).map(|slot| self.mismatch(slot, terms, names)) {
                None => new.push(wallet),
                Some(Ok(None)) => {}
                Some(Ok(Some(why))) => return self.answer(caller, stamp, Answer::Invalid(why)),
                Some(Err(Unreadable)) => return self.answer(caller, stamp, Answer::Again),
            }
        }
        let wallets = new;
        if let Err(why) = self.check_room_for(wallets.len()) {
            // A copy of the request must not open them once there is room. Until the log says
            // so, it overlaps this one.
            let serial = self.next_serial();
            let rejection = Record::Reject { serial, stamp: asked_at, call: caller.call, why };
            self.leadership.openings.0.push_back(Opening { stamp, wallets, is_rejected: true });
            self.leadership.log_then(&rejection, RareAfterCommit::Opened);
            let then = RareAfterCommit::Answer(caller, stamp, Answer::Invalid(why));
            return self.leadership.log_then(&Record::Close(stamp), then);
        }
        let created = wallets.len() as u32;
        let opened = Answer::Opened { created };
        if !wallets.is_empty() {
            self.leadership.openings.0.push_back(Opening {
                stamp,
                wallets: wallets.clone(),
                is_rejected: false,
            });
            let named = wallets.iter().filter_map(|&it| NamedWallet::among(names, it).cloned());
            let record = match Vec::from_iter(named) {
                named if named.is_empty() => Record::Open { stamp, terms, wallets },
                wallets => Record::OpenNamed { stamp, terms, wallets },
            };
            self.leadership.log_then(&record, RareAfterCommit::Opened);
            let (serial, why) = (self.next_serial(), Invalid::AlreadyOpened { created });
            self.leadership.attach(&Record::Reject {
                serial,
                stamp: asked_at,
                call: caller.call,
                why,
            });
        }
        self.leadership
            .log_then(&Record::Close(stamp), RareAfterCommit::Answer(caller, stamp, opened));
    }
}
