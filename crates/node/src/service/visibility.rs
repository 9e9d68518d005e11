//! What a token with `--reads` may learn. [`Permit::may_see`] is the whole rule, and every row, reason and error passes it.
//!
//! The ledger's outcome is the same for all tokens. An answer only leaves parts of it out.

use meridian_cluster::Role;
use meridian_model::{Failure, Invalid, Leg, Outcome, Reason, Reply, Transfer, Verdict, WalletId};

use super::access::Permit;

#[derive(Clone, Copy)]
pub enum Fact<'a> {
    /// The journal, the feed, audits, status, metrics, and the other tokens.
    Cluster,
    /// Its balance, terms, holds and statement, and the operations that it owns.
    Wallet(WalletId),
    /// Which wallet a name stands for.
    Name(WalletId),
    /// Whether one of this owner's ids is free.
    IdsOf(WalletId),
    /// Its legs, reference, keys and metadata.
    Operation(&'a Transfer, Outcome),
    /// That it was this wallet which stopped the request, and by which rule.
    Objection(&'a Transfer, WalletId),
}

impl Permit {
    #[inline]
    pub fn may_see(&self, fact: Fact) -> bool {
        let Some(reads) = &self.reads else { return true };
        let scope = self.scope.as_ref();
        match fact {
            Fact::Cluster => false,
            Fact::Wallet(wallet) => reads.contains(wallet),
            // A payer must be able to find those whom it pays.
            Fact::Name(wallet) => reads.contains(wallet) || self.role != Role::Auditor,
            Fact::IdsOf(owner) => {
                reads.contains(owner) || scope.is_some_and(|it| it.owners.contains(owner))
            }
            Fact::Operation(transfer, outcome) => {
                let owner = transfer.identity.owner;
                let has_a_leg = || transfer.legs.iter().any(|it| reads.contains(it.wallet));
                let may_send = || {
                    scope.is_some_and(|it| it.check(owner, transfer.authorising_wallets()).is_ok())
                };
                reads.contains(owner)
                    || match outcome.verdict {
                        Verdict::Confirmed => has_a_leg(),
                        // It tells of the wallet that it names, so it is not shown to those that it would have paid.
                        Verdict::Declined { wallet } => {
                            reads.contains(wallet) || has_a_leg() && may_send()
                        }
                    }
            }
            // Payers are ruled on first, but payees in any order. So to name one of the sender's own payees would
            // tell it that a hidden one had not objected.
            Fact::Objection(request, wallet) => {
                reads.contains(wallet)
                    && (asked_legs(request).all(|it| it.change < 0 || reads.contains(it.wallet))
                        || request.payers().any(|it| it == wallet)
                        || !self.may_see(Fact::IdsOf(request.identity.owner)))
            }
        }
    }

    pub fn check_reads(&self, wallets: &[WalletId]) -> Result<(), Invalid> {
        let denied = wallets.iter().find(|&&it| !self.may_see(Fact::Wallet(it)));
        denied.map_or(Ok(()), |&wallet| Err(Invalid::ReadDenied { wallet }))
    }

    /// Whether a decline that hides its reason must hide its wallet too, since several could be meant.
    #[inline]
    pub fn has_several_suspects(&self, legs: impl Iterator<Item = Leg>) -> bool {
        let (mut hides_any, mut suspects) = (false, 0);
        for leg in legs {
            let is_hidden = !self.may_see(Fact::Wallet(leg.wallet));
            hides_any |= is_hidden;
            suspects += usize::from(is_hidden || leg.change >= 0);
        }
        hides_any && suspects > 1
    }

    /// Whether the request must be kept for [`Self::redact`]. For an ordinary payment the reply is enough.
    #[inline]
    pub fn must_keep(&self, request: &Transfer) -> bool {
        !self.may_see(Fact::Cluster)
            && (request.operation.is_some() || self.has_several_suspects(asked_legs(request)))
    }

    /// The reply to a write, without what the token may not see.
    pub fn redact(&self, request: Option<&Transfer>, reply: Reply) -> Reply {
        match reply {
            Reply::Transfer(outcome) => Reply::Transfer(self.redact_outcome(request, outcome)),
            Reply::Failed(Failure::Invalid(why)) => {
                Reply::Failed(self.redact_error(request, why).into())
            }
            other => other,
        }
    }

    pub fn redact_outcome(&self, request: Option<&Transfer>, outcome: Outcome) -> Outcome {
        let Verdict::Declined { wallet } = outcome.verdict else { return outcome };
        let is_about_the_operation = matches!(
            outcome.reason,
            Some(Reason::Deadline | Reason::Expired | Reason::Settled | Reason::Exceeded)
        );
        if is_about_the_operation || self.may_see(objection(request, wallet)) {
            return outcome;
        }
        // A decline always names a wallet, and names the owner if it tells of none.
        let hides_wallet = |it: &&Transfer| {
            asked_legs(it).all(|leg| leg.wallet != wallet)
                || self.has_several_suspects(asked_legs(it))
        };
        let named = request.filter(hides_wallet).map_or(wallet, |it| it.identity.owner);
        Outcome::declined(outcome.timestamp, named, Reason::Hidden)
    }

    fn redact_error(&self, request: Option<&Transfer>, why: Invalid) -> Invalid {
        let original = request.and_then(Transfer::original);
        let hides_original = original.is_some_and(|it| !self.may_see(Fact::Wallet(it.owner)));
        match why {
            Invalid::Overflow { wallet } if self.may_see(objection(request, wallet)) => why,
            Invalid::Overflow { .. } => Invalid::Hidden,
            Invalid::UnknownWallet { .. } => why,
            // Any other may come from the plan, and tell whether the original exists or who has a leg in it.
            _ if hides_original => Invalid::Hidden,
            Invalid::WrongCurrency { wallet, expected, .. }
                if !self.may_see(Fact::Wallet(wallet)) =>
            {
                Invalid::OtherCurrency { wallet, expected }
            }
            _ => why,
        }
    }
}

fn objection(request: Option<&Transfer>, wallet: WalletId) -> Fact<'_> {
    request.map_or(Fact::Wallet(wallet), |it| Fact::Objection(it, wallet))
}

/// As the caller gave them, so that a lookup tells just what the first answer did.
fn asked_legs(request: &Transfer) -> impl Iterator<Item = Leg> {
    let (plain, asked) = request.kind().map_or((&request.legs[..], &[][..]), |it| (&[], it.legs()));
    plain.iter().copied().chain(asked.iter().map(|it| Leg { wallet: it.wallet, change: it.change }))
}
