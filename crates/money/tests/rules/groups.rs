//! The least that a commit protocol must do around the rules. Each wallet is a group with its own floor.

use std::collections::BTreeMap;

use meridian_model::{Identity, WalletId};
use meridian_money::{
    Action, Claims, Decision, InvalidOperation, Operation, Original, Plan, Reservation, Status,
    Vote, Wallet,
};
use meridian_time::{Span, Timestamp};

use crate::{EUR, WALLETS, currency_of};

#[derive(Default)]
struct Group {
    floor: Timestamp,
    wallet: Option<Wallet>,
    reservations: BTreeMap<Identity, Reservation>,
    claims: BTreeMap<Identity, Action>,
    /// Each with the operation that has claimed it.
    originals: BTreeMap<Identity, (Original, Option<Identity>)>,
}

impl Group {
    fn stamp(&mut self, clock: Timestamp) -> Timestamp {
        self.floor = clock.max(self.floor + Span::NANOSECOND);
        let Self { floor, wallet, reservations, .. } = self;
        for (_, expired) in reservations.extract_if(.., |_, it| !it.is_live_at(*floor)) {
            wallet.as_mut().unwrap().held -= expired.amount;
        }
        self.floor
    }

    fn reservation(&self, action: Action) -> Option<Reservation> {
        self.reservations.get(&action.hold()?).copied()
    }
}

pub struct Attempt {
    pub operation: Operation,
    pub plan: Plan,
    /// One for each step, and then one for the draw.
    pub votes: Vec<Option<(Timestamp, Vote)>>,
}

impl Attempt {
    pub fn decide(&self) -> Option<Decision> {
        Some(self.plan.decide(&self.votes.iter().copied().collect::<Option<Vec<_>>>()?))
    }
}

pub struct Groups(BTreeMap<WalletId, Group>);

impl Groups {
    pub fn open(balance: i64) -> Self {
        let open = |id| {
            let (currency, status) = (currency_of(id), Status::Open);
            let wallet = Wallet { currency, posted: balance, held: 0, overdraft_limit: 0, status };
            (id, Group { wallet: Some(wallet), ..Group::default() })
        };
        Self(WALLETS.map(open).collect())
    }

    fn group(&mut self, wallet: WalletId) -> &mut Group {
        self.0.entry(wallet).or_default()
    }

    pub fn begin(&mut self, operation: Operation) -> Result<Attempt, InvalidOperation> {
        let currency = self.group(operation.identity.owner).wallet.map_or(EUR, |it| it.currency);
        let original = operation.draws_on().and_then(|it| self.group(it.owner).originals.get(&it));
        let plan = operation.plan(currency, original.map(|(original, _)| original))?;
        let votes = vec![None; plan.steps.len() + usize::from(plan.draw.is_some())];
        Ok(Attempt { operation, plan, votes })
    }

    pub fn vote(&mut self, attempt: &mut Attempt, part: usize, clock: Timestamp) {
        let identity = attempt.operation.identity;
        attempt.votes[part] = Some(if let Some(&step) = attempt.plan.steps.get(part) {
            let group = self.group(step.wallet);
            let stamp = group.stamp(clock);
            let claims = group.claims.values().map(|&claim| (claim, group.reservation(claim)));
            let claims = Claims::before(step.action, claims);
            let vote = Wallet::vote(group.wallet, step, group.reservation(step.action), claims);
            if vote == Vote::Yes {
                group.claims.insert(identity, step.action);
            }
            (stamp, vote)
        } else {
            let draw = attempt.plan.draw.as_ref().unwrap();
            let group = self.group(draw.original.owner);
            let stamp = group.stamp(clock);
            let (original, claim) = group.originals.get_mut(&draw.original).unwrap();
            let vote = original.vote(draw, claim.is_some());
            if vote == Vote::Yes {
                *claim = Some(identity);
            }
            (stamp, vote)
        });
    }

    /// The owner's group records the outcome.
    pub fn record(&mut self, attempt: &Attempt, decision: Decision) {
        let Decision::Confirmed(timestamp) = decision else { return };
        let identity = attempt.operation.identity;
        let group = self.group(identity.owner);
        group.floor = group.floor.max(timestamp);
        let original = attempt.operation.leaves(&attempt.plan, timestamp);
        group.originals.extend(original.map(|original| (identity, (original, None))));
    }

    /// One part's group hears of the outcome.
    pub fn resolve(&mut self, attempt: &Attempt, part: usize, decision: Decision) {
        let identity = attempt.operation.identity;
        let confirmed = if let Decision::Confirmed(at) = decision { Some(at) } else { None };
        if let Some(step) = attempt.plan.steps.get(part) {
            let group = self.group(step.wallet);
            group.claims.remove(&identity);
            let Some(timestamp) = confirmed else { return };
            group.floor = group.floor.max(timestamp);
            let hold = step.action.hold();
            let mut reservation = hold.and_then(|hold| group.reservations.remove(&hold));
            group.wallet.as_mut().unwrap().apply(step.action, timestamp, &mut reservation);
            group.reservations.extend(hold.zip(reservation));
        } else {
            let draw = attempt.plan.draw.as_ref().unwrap();
            let group = self.group(draw.original.owner);
            let (original, claim) = group.originals.get_mut(&draw.original).unwrap();
            claim.take_if(|claim| *claim == identity);
            let Some(timestamp) = confirmed else { return };
            original.apply(draw);
            group.floor = group.floor.max(timestamp);
        }
    }

    /// None while a claim blocks it.
    pub fn read(&mut self, wallet: WalletId, clock: Timestamp) -> Option<(Timestamp, Wallet)> {
        let group = self.group(wallet);
        group.claims.is_empty().then(|| (group.stamp(clock), group.wallet.unwrap()))
    }
}
