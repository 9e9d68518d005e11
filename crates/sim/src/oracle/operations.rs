//! The rules of money as a user would state them, for one decision at a time. It goes by what callers
//! asked for and what was posted, and shares nothing with the engine: it never reads a plan.

use std::collections::BTreeMap;

use meridian_engine::Decision;
use meridian_model::{
    Amendment, Currency, Expiry, Identity, Kind, OpenHold, Reason, Transfer, Verdict, WalletId,
    WalletState, WalletStatus,
};
use meridian_time::Timestamp;

use super::ledger::Ledger;
use super::{Check, Judgement, Violation, require};

type Amounts = BTreeMap<WalletId, i64>;

struct Hold {
    expiry: Timestamp,
    /// What it reserves from each timestamp on.
    history: Vec<(Timestamp, Amounts)>,
}

impl Hold {
    fn left(&self) -> &Amounts {
        &self.history.last().expect("it was placed").1
    }
}

/// All that the ledger has besides its postings.
#[derive(Default)]
pub struct Operations {
    holds: BTreeMap<Identity, Hold>,
    refundable: BTreeMap<Identity, Amounts>,
    amendments: BTreeMap<WalletId, Vec<(Timestamp, Amendment)>>,
}

fn posted(transfer: &Transfer) -> Amounts {
    transfer.legs.iter().filter(|it| it.change != 0).map(|it| (it.wallet, it.change)).collect()
}

/// The legs that its caller gave, or those that it was given.
fn asked(transfer: &Transfer) -> Amounts {
    match transfer.kind().map(Kind::legs) {
        None => transfer.legs.iter().map(|it| (it.wallet, it.change)).collect(),
        Some([]) => posted(transfer),
        Some(legs) => legs.iter().map(|it| (it.wallet, it.change)).collect(),
    }
}

impl Ledger {
    /// In the order in which they are listed.
    pub fn open_holds(&self, wallet: WalletId, at: Timestamp) -> Vec<OpenHold> {
        let open =
            self.operations.holds.iter().filter_map(|(&hold, &Hold { expiry, ref history })| {
                let &amount = history.iter().rfind(|it| it.0 <= at)?.1.get(&wallet)?;
                (at <= expiry).then_some(OpenHold { hold, amount, expiry })
            });
        let mut open = Vec::from_iter(open);
        open.sort_by_key(|it| (it.expiry, it.hold));
        open
    }

    pub fn state(&self, id: WalletId, at: Timestamp) -> WalletState {
        let (wallet, held) =
            (&self.wallets[&id], self.open_holds(id, at).iter().map(|it| it.amount).sum());
        let (terms, posted) = (wallet.account.terms, wallet.balance_at(at));
        let (mut overdraft_limit, mut status) = (terms.overdraft_limit, WalletStatus::Open);
        for (_, amendment) in
            self.operations.amendments.get(&id).into_iter().flatten().filter(|it| it.0 <= at)
        {
            match *amendment {
                Amendment::OverdraftLimit(new) => overdraft_limit = new,
                Amendment::Status(new) => status = new,
            }
        }
        WalletState { currency: terms.currency, posted, held, overdraft_limit, status }
    }

    /// Every rule that forbids it at this point of the replay.
    fn objections(&self, transfer: &Transfer, at: Timestamp) -> Vec<(Reason, WalletId)> {
        let (mut found, owner, kind) = (vec![], transfer.identity.owner, transfer.kind());
        let mut object = |is_met: bool, reason, id| found.extend(is_met.then_some((reason, id)));
        let deadline = transfer.operation.as_ref().and_then(|it| it.deadline);
        object(deadline.is_some_and(|deadline| at > deadline), Reason::Deadline, owner);
        let is_privileged = matches!(kind, Some(Kind::Transfer { is_privileged: true, .. }));
        let hold = transfer.original().and_then(|it| self.operations.holds.get(&it));
        let refunded = transfer.original().and_then(|it| self.operations.refundable.get(&it));
        for (id, change) in asked(transfer) {
            let WalletState { posted, held, overdraft_limit, status, .. } = self.state(id, at);
            object(
                status == WalletStatus::Closed && (hold.is_none() || change != 0),
                Reason::Closed,
                id,
            );
            let is_frozen = status == WalletStatus::Frozen && change != 0
                || status == WalletStatus::DebitsFrozen && change < 0;
            object(is_frozen && !is_privileged, Reason::Frozen, id);
            let spare =
                [posted, -held, overdraft_limit, change].map(i128::from).iter().sum::<i128>();
            object(change < 0 && spare < 0 && !is_privileged && hold.is_none(), Reason::Funds, id);
            if let Some(left) = refunded.or(hold.filter(|_| change < 0).map(Hold::left)) {
                object(change.abs() > left.get(&id).map_or(0, |it| it.abs()), Reason::Exceeded, id);
            }
        }
        object(hold.is_some_and(|it| it.left().is_empty()), Reason::Settled, owner);
        object(hold.is_some_and(|it| at > it.expiry), Reason::Expired, owner);
        match kind {
            Some(&Kind::Hold { expiry: Expiry::At(expiry), .. }) => {
                object(at > expiry, Reason::Expired, owner)
            }
            Some(&Kind::Amend { wallet, amendment }) => {
                let WalletState { posted, held, status, .. } = self.state(wallet, at);
                object(status == WalletStatus::Closed, Reason::Closed, wallet);
                let closes = amendment == Amendment::Status(WalletStatus::Closed);
                object(closes && (posted, held) != (0, 0), Reason::NotEmpty, wallet);
            }
            _ => {}
        }
        found
    }

    /// Even a decline is given only to what is valid.
    fn check_valid(&self, transfer: &Transfer) -> Judgement {
        let currency = |id| self.wallets[&id].account.terms.currency;
        let (mut sums, legs) = (BTreeMap::<Currency, i128>::new(), asked(transfer));
        for (at, (&id, &change)) in legs.iter().enumerate() {
            *sums.entry(currency(id)).or_default() += i128::from(change);
            let named = transfer.kind().map_or(transfer.currency, |it| it.legs().get(at)?.currency);
            let implied = transfer.original().is_none().then(|| currency(transfer.identity.owner));
            let is_right = named.or(implied).is_none_or(|it| it == currency(id));
            require!(is_right, Once, "wallet {id} has another currency than in {transfer:?}");
        }
        require!(
            sums.values().all(|&sum| sum == 0),
            Once,
            "money is not conserved by {transfer:?}"
        );
        let Some(original) = transfer.original() else { return Ok(()) };
        let is_allowed = match transfer.kind() {
            Some(Kind::Transfer { .. }) => {
                self.operations.refundable.contains_key(&original) && {
                    let paid = posted(&self.decisions[&original].transfer);
                    legs.iter().all(|(id, it)| {
                        *it == 0 || paid.get(id).is_some_and(|paid| paid.signum() == -it.signum())
                    })
                }
            }
            _ => self.operations.holds.get(&original).is_some_and(|hold| {
                legs.iter()
                    .all(|(id, &it)| it == 0 || hold.history[0].1.contains_key(id) == (it < 0))
            }),
        };
        require!(is_allowed, Once, "no earlier original allows {transfer:?}");
        Ok(())
    }

    /// For the next decision in the order of positions, before its postings are replayed.
    pub(super) fn follow_rules(&mut self, decision: &Decision) -> Judgement {
        let Decision { transfer, outcome, .. } = decision;
        self.check_valid(transfer)?;
        let objections = self.objections(transfer, outcome.timestamp);
        if let Verdict::Declined { wallet } = outcome.verdict {
            let is_true = outcome.reason.is_some_and(|it| objections.contains(&(it, wallet)));
            require!(is_true, Once, "only {objections:?} stood against {decision:?}");
            return Ok(());
        }
        require!(objections.is_empty(), Once, "{objections:?} stood against {decision:?}");
        let (mut legs, at) = (asked(transfer), outcome.timestamp);
        legs.retain(|_, change| *change != 0);
        let Operations { holds, refundable, amendments } = &mut self.operations;
        match transfer.kind() {
            None | Some(Kind::Transfer { refunds: None, .. }) => {}
            Some(Kind::Transfer { refunds: Some(original), .. }) => {
                let left = refundable.get_mut(original).expect("it is valid");
                legs.iter().for_each(|(&id, change)| *left.entry(id).or_default() += change);
            }
            Some(Kind::Hold { expiry, .. }) => {
                let debits = std::mem::take(&mut legs).into_iter().filter(|it| it.1 < 0);
                let history = vec![(at, debits.map(|(id, change)| (id, -change)).collect())];
                holds.insert(
                    transfer.identity,
                    Hold { expiry: expiry.of_hold_placed_at(at), history },
                );
            }
            Some(kind @ (Kind::Capture { hold, .. } | Kind::Void { hold })) => {
                let hold = holds.get_mut(hold).expect("it is valid");
                let rest =
                    hold.left().iter().map(|(id, left)| (*id, left + legs.get(id).unwrap_or(&0)));
                let mut rest: Amounts = rest.filter(|it| it.1 > 0).collect();
                let takes_all = matches!(kind, Kind::Capture { legs, .. } if legs.is_empty());
                require!(rest.is_empty() || !takes_all, Once, "{rest:?} is left by {decision:?}");
                rest.retain(|_, _| matches!(kind, Kind::Capture { keeps_rest: true, .. }));
                legs.retain(|_, _| matches!(kind, Kind::Capture { .. }));
                hold.history.push((at, rest));
            }
            Some(&Kind::Amend { wallet, amendment }) => {
                legs.clear();
                amendments.entry(wallet).or_default().push((at, amendment));
            }
        }
        require!(posted(transfer) == legs, Once, "{legs:?} should be posted by {decision:?}");
        refundable.extend((!legs.is_empty()).then_some((transfer.identity, legs)));
        Ok(())
    }
}
