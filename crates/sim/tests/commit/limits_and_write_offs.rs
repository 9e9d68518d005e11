//! A random search: caps, limits on debits, replaced holds and tips on thin wallets, through several write-offs.
//!
//! One operation runs at a time. Each is judged by what its wallets showed just before and just after it.

use std::collections::{BTreeMap, BTreeSet};

use meridian_model::*;
use meridian_sim::{Fault, Loss};
use meridian_time::{Span, Timestamp};

use crate::operations::{capture, hold, pay, replace, tip};
use crate::several_write_offs::{rows, seeds};
use crate::story::{Ending, SECOND, Story};

const DAY: Span = Span::from_secs(86_400);

#[derive(Debug, PartialEq)]
struct Shown {
    state: WalletState,
    debited: i64,
    holds: BTreeMap<Identity, i64>,
    lines: BTreeSet<Identity>,
}

impl Shown {
    fn used(&self) -> i64 {
        self.state.held + self.debited
    }

    /// The rules that so much more would break, as a debit or as a credit.
    fn reasons(&self, debit: i64, credit: i64) -> Vec<Reason> {
        let WalletState { posted, held, limits, .. } = self.state;
        let is_over = |limit: DebitLimit| self.used() + debit > limit.amount;
        let rules = [
            (Reason::Funds, debit > 0 && posted - held < debit),
            (Reason::Limit, debit > 0 && limits.debit_limit.is_some_and(is_over)),
            (Reason::Cap, credit > 0 && limits.max_balance.is_some_and(|it| posted + credit > it)),
        ];
        rules.into_iter().filter(|it| it.1).map(|it| it.0).collect()
    }
}

#[derive(Clone)]
struct Hold {
    identity: Identity,
    payer: WalletId,
    payee: WalletId,
    /// What is left if every capture that was ever confirmed counts.
    least_left: i64,
    /// The confirmed tips and replacements.
    ends: Vec<Identity>,
    has_ended: bool,
}

struct Search {
    story: Story,
    dice: u64,
    wallets: Vec<WalletId>,
    holds: Vec<Hold>,
    told: Vec<String>,
}

impl Search {
    fn below(&mut self, bound: usize) -> usize {
        self.dice += 1;
        scatter(self.dice) as usize % bound
    }

    #[track_caller]
    fn require(&self, is_true: bool, otherwise: &str) {
        assert!(is_true, "{otherwise}:\n{}", self.told.join("\n"));
    }

    fn show(&mut self, wallet: WalletId) -> Shown {
        let (story, after) = (&mut self.story, Position::end_of(Timestamp::ZERO));
        let (wallets, at) = ([wallet].into_iter().collect(), story.world.now());
        let call = story.ask(2, Request::Wallets { wallets, at });
        let Reply::Wallets(states) = story.reply(call) else { panic!() };
        let Rows::Holds(holds) = rows(story, wallet, Scan::Holds { wallet, after }) else {
            panic!()
        };
        let Rows::Statement(lines) = rows(story, wallet, Scan::Statement { wallet, after }) else {
            panic!()
        };
        let shown = Shown {
            state: states[0],
            debited: lines.iter().map(|it| -it.change.min(0)).sum(),
            holds: holds.iter().map(|it| (it.hold, it.amount)).collect(),
            lines: lines.iter().map(|it| it.position.identity).collect(),
        };
        let WalletState { posted, held, .. } = shown.state;
        let is_sound = held == shown.holds.values().sum::<i64>() && held <= posted;
        self.require(
            is_sound,
            &format!("{wallet} holds other money than it lists or has: {shown:?}"),
        );
        shown
    }

    fn apply(&mut self, owner: WalletId, kind: Kind) -> (Identity, Option<Outcome>) {
        let call = self.story.apply(owner, kind.clone());
        let (identity, reply) = (self.story.identity(call), self.story.reply(call));
        self.told.push(format!("{identity:?}: {kind:?} got {reply:?}"));
        match reply {
            Reply::Transfer(outcome) => (identity, Some(outcome)),
            Reply::Failed(Failure::Invalid(_)) => (identity, None),
            _ => panic!("it has no answer:\n{}", self.told.join("\n")),
        }
    }

    fn amend(&mut self) {
        let at = self.below(self.wallets.len());
        let (wallet, room) = (self.wallets[at], self.below(30) as i64);
        let shown = self.show(wallet);
        let amendment = match self.below(2) {
            0 => Amendment::MaxBalance(Some(shown.state.posted + room)),
            _ => {
                Amendment::DebitLimit(Some(DebitLimit { amount: shown.used() + room, window: DAY }))
            }
        };
        self.apply(wallet, Kind::Amend { wallet, amendment });
    }

    fn operate(&mut self) {
        let at = self.holds.len().checked_sub(1 + self.below(5)).filter(|_| self.below(4) > 0);
        let old = at.map(|at| self.holds[at].clone());
        let mut wallets = self.wallets.clone();
        let [payer, payee] = [(); 2].map(|()| wallets.swap_remove(self.below(wallets.len())));
        let (payer, payee) = old.as_ref().map_or((payer, payee), |it| (it.payer, it.payee));
        let owner = old.as_ref().map_or([payer, payee][self.below(2)], |it| it.identity.owner);
        let amount = 1 + self.below(20) as i64;
        let legs = [(payer, -amount), (payee, amount)];
        let kind = match (&old, self.below(6)) {
            (None, 0) => pay(&legs),
            (None, _) => hold(&legs, DAY),
            (Some(old), 0) => Kind::Void { hold: old.identity },
            (Some(old), 1) => capture(old.identity, &legs, true),
            (Some(old), 2) => tip(old.identity, &legs),
            (Some(old), _) => replace(old.identity, &legs, DAY),
        };
        let before = [payer, payee].map(|it| self.show(it));
        let (identity, outcome) = self.apply(owner, kind.clone());
        let after = [payer, payee].map(|it| self.show(it));
        self.told.push(format!("    payer before: {:?} {:?}", before[0].state, before[0].holds));

        let holds = matches!(kind, Kind::Hold { .. } | Kind::Replace { .. });
        let credit = if holds { 0 } else { amount };
        let reasons = |debit| [before[0].reasons(debit, 0), before[1].reasons(0, credit)].concat();
        let reserved =
            old.as_ref().and_then(|it| before[0].holds.get(&it.identity)).map_or(0, |it| *it);
        let Some(Outcome { reason: None, .. }) = outcome else {
            self.require(before == after, "it has changed a wallet");
            let is_true = match (outcome.and_then(|it| it.reason), &old) {
                (None, old) => old.is_some(),
                (Some(Reason::Settled), Some(old)) => old.has_ended || old.least_left <= 0,
                (Some(Reason::Exceeded), Some(old)) => amount > reserved.min(old.least_left),
                (Some(reason), old) => {
                    let least = old.as_ref().map_or(0, |it| it.least_left.max(0));
                    reasons(amount - reserved.min(least)).contains(&reason)
                }
            };
            return self.require(is_true, "a decline is wrong");
        };
        let is_void = matches!(kind, Kind::Void { .. });
        if !is_void {
            self.require(reasons(amount - reserved).is_empty(), "it has passed a rule");
            let moved = [0, 1].map(|it| after[it].state.posted - before[it].state.posted);
            self.require(moved == [-credit, credit], "it has posted something else");
        }
        if holds {
            self.require(after[0].holds.get(&identity) == Some(&amount), "it holds something else");
            let (least_left, ends) = (amount, vec![]);
            self.holds.push(Hold { identity, payer, payee, least_left, ends, has_ended: false });
        }
        let (Some(at), Some(old)) = (at, old) else { return };
        let is_known = |end| before.iter().any(|it| it.lines.contains(end));
        self.require(is_void || !old.ends.iter().any(is_known), "a hold that has ended is used");
        if let Kind::Capture { .. } = kind {
            self.holds[at].least_left -= amount;
        } else {
            self.require(!after[0].holds.contains_key(&old.identity), "its end leaves money held");
            self.holds[at].has_ended = true;
            self.holds[at].ends.extend((!is_void).then_some(identity));
        }
    }

    fn work(&mut self) {
        for _ in 0..4 + self.below(8) {
            if self.below(6) == 0 { self.amend() } else { self.operate() }
        }
    }

    /// One or two groups lose what happens meanwhile, and one of them may then get it back.
    fn lose_work(&mut self) -> Ending {
        let groups = BTreeSet::from([self.below(3), self.below(3)]);
        let nodes = Vec::from_iter(groups.iter().map(|&it| self.story.nodes(it)));
        self.told.push(format!("groups {groups:?} will lose what follows"));
        nodes.iter().for_each(|it| self.story.stop(&it[2..]));
        self.story.wait(SECOND * 3)?;
        self.work();
        self.story.wait(SECOND)?;
        self.story.world.inject(Fault::BackUp { node: nodes[0][0] });
        self.write_off(&Vec::from_iter(nodes.iter().flat_map(|it| [it[0], it[1]])))?;
        if self.below(4) == 0 {
            self.work();
            self.story.wait(SECOND)?;
            self.story.stop(&nodes[0]);
            self.story.world.inject(Fault::Start { node: nodes[0][0], loss: Loss::SinceBackup });
            self.told.push("a written-off disk returns".into());
            self.write_off(&nodes[0][1..])?;
        }
        Ok(())
    }

    fn write_off(&mut self, lost: &[NodeId]) -> Ending {
        self.told.push(format!("nodes {lost:?} are written off"));
        self.story.stop(lost);
        self.story.write_off(lost)
    }

    /// As payments.md tells an operator to.
    fn void_all(&mut self) {
        for wallet in self.wallets.clone() {
            for hold in self.show(wallet).holds.into_keys() {
                for owner in [hold.owner, wallet] {
                    self.apply(owner, Kind::Void { hold });
                }
            }
            let held = self.show(wallet).state.held;
            self.require(held == 0, &format!("no void frees the money of {wallet}"));
        }
    }
}

#[test]
fn limits_replacements_and_tips_keep_their_rules_through_write_offs() -> Ending {
    for seed in seeds() {
        let mut story = Story::begin(seed)?;
        let wallets = (0..3).flat_map(|group| story.open(group, [50; 2])).collect();
        let told = vec![format!("seed {seed}, wallets {wallets:?}")];
        let mut it = Search { story, dice: seed << 32, wallets, holds: vec![], told };
        for _ in 0..3 {
            it.work();
            it.story.wait(SECOND)?;
            it.lose_work()?;
        }
        it.work();
        it.void_all();
    }
    Ok(())
}
