//! A random search: holds, captures, voids and refunds, between and during several write-offs.
//!
//! A draw is *lost* while no wallet's statement has a leg of it that moved money. Any other must count.

use std::collections::BTreeSet;

use meridian_model::*;
use meridian_sim::{Fault, Loss, Violation};
use meridian_time::Timestamp;

use crate::operations::{capture, hold, pay, refund};
use crate::repairs::{story_of_release_0_4, upgrade};
use crate::story::{Ending, SECOND, Story};

type Legs = Vec<(WalletId, i64)>;

struct Original {
    identity: Identity,
    legs: Legs,
    is_hold: bool,
    /// Every one that was ever confirmed.
    draws: Vec<(Identity, Legs)>,
    has_ended: bool,
    /// An end was confirmed in the present history of the group that keeps it.
    is_end_kept: bool,
}

struct Search {
    story: Story,
    dice: u64,
    wallets: Vec<WalletId>,
    originals: Vec<Original>,
    lost: BTreeSet<Identity>,
    /// Release 0.4.0 runs, and its answers are not judged.
    is_old: bool,
    /// What happened, for a failure's message.
    told: Vec<String>,
}

pub fn rows(story: &mut Story, wallet: WalletId, scan: Scan) -> Rows {
    let (group, at) = (story.world.topology().sharding.group_of(wallet), story.world.now());
    let call = story.ask(group, Request::Scan { group, at, scan, limit: 1_000 });
    let Reply::Page(page) = story.reply(call) else { panic!("it has no page") };
    page.rows
}

impl Search {
    fn below(&mut self, bound: usize) -> usize {
        self.dice += 1;
        scatter(self.dice) as usize % bound
    }

    fn one_of<T: Copy>(&mut self, all: &[T]) -> T {
        all[self.below(all.len())]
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

    fn note_lost_draws(&mut self) {
        let mut found = BTreeSet::new();
        for wallet in self.wallets.clone() {
            let scan = Scan::Statement { wallet, after: Position::end_of(Timestamp::ZERO) };
            let Rows::Statement(lines) = rows(&mut self.story, wallet, scan) else { panic!() };
            found.extend(lines.iter().filter(|it| it.change != 0).map(|it| it.position.identity));
        }
        let draws = self.originals.iter().flat_map(|it| &it.draws).map(|it| it.0);
        self.lost = draws.filter(|it| !found.contains(it)).collect();
    }

    fn is_held_by(&mut self, wallet: WalletId, hold: Identity) -> bool {
        let scan = Scan::Holds { wallet, after: Position::end_of(Timestamp::ZERO) };
        let Rows::Holds(holds) = rows(&mut self.story, wallet, scan) else { panic!() };
        holds.iter().any(|it| it.hold == hold)
    }

    #[track_caller]
    fn require(&self, is_true: bool, otherwise: &str) {
        assert!(is_true || self.is_old, "{otherwise}:\n{}", self.told.join("\n"));
    }

    /// One or two payers pay one payee 10 each.
    fn place(&mut self) {
        let (mut wallets, payers) = (self.wallets.clone(), 1 + self.below(2));
        let mut take = || wallets.swap_remove(self.below(wallets.len()));
        let mut legs = Vec::from_iter((0..payers).map(|_| (take(), -10)));
        legs.push((take(), 10 * payers as i64));
        let (owner, is_hold) = (self.one_of(&legs).0, self.below(3) > 0);
        let kind = if is_hold { hold(&legs, SECOND * 100_000) } else { pay(&legs) };
        let (identity, _) = self.apply(owner, kind);
        let (draws, has_ended, is_end_kept) = Default::default();
        self.originals.push(Original { identity, legs, is_hold, draws, has_ended, is_end_kept });
    }

    fn draw(&mut self) {
        let at = self.below(self.originals.len());
        let Original { identity: original, ref legs, is_hold, .. } = self.originals[at];
        let all = legs.clone();
        let (payers, payee) = (&all[..all.len() - 1], all[all.len() - 1].0);
        let (payer, amount) = (self.one_of(payers).0, 1 + self.below(6) as i64);
        let other = self.one_of(&[payer, payee]);
        let (owner, mut legs) =
            (self.one_of(&[original.owner, other]), vec![(payer, -amount), (payee, amount)]);
        let kind = match self.below(6) {
            _ if !is_hold => refund(original, &[(payer, amount), (payee, -amount)]),
            0 => {
                legs.clear();
                Kind::Void { hold: original }
            }
            choice => capture(original, &legs, choice > 1),
        };
        let ends = matches!(kind, Kind::Void { .. } | Kind::Capture { keeps_rest: false, .. });
        let is_void = legs.is_empty();
        let (identity, Some(outcome)) = self.apply(owner, kind) else { return };

        let it = &self.originals[at];
        let drawn = |counts: &dyn Fn(&Identity) -> bool| -> i64 {
            let legs = it.draws.iter().filter(|it| counts(&it.0)).flat_map(|it| &it.1);
            legs.filter(|it| it.0 == payer).map(|it| -it.1).sum()
        };
        let (least, most) = (drawn(&|it| !self.lost.contains(it)), drawn(&|_| true));
        if outcome.verdict != Verdict::Confirmed {
            let is_true = match outcome.reason {
                // A write-off may have taken what a hold reserved.
                Some(Reason::Exceeded) => is_hold || most + amount > 10,
                Some(Reason::Settled) => it.has_ended || most >= 10 || is_void,
                _ => false,
            };
            return self.require(is_true, "a decline is wrong");
        }
        self.require(is_void || least + amount <= 10, "the draws exceed their original");
        self.require(is_void || !it.is_end_kept, "a hold that has ended is captured");
        let is_first_end = !it.has_ended;
        // One that a write-off has taken from the hold's group is void for its owner alone.
        let is_kept = is_first_end && (owner == original.owner || !is_void);
        if ends && (payers.iter().any(|it| it.0 == owner) || !is_void) {
            let is_held = self.is_held_by(if is_void { owner } else { payer }, original);
            self.require(!is_held, "a hold that has ended leaves money held");
        }
        let it = &mut self.originals[at];
        it.draws.push((identity, legs));
        it.has_ended |= ends;
        it.is_end_kept |= ends && is_kept;
    }

    fn work(&mut self) {
        for _ in 0..2 + self.below(6) {
            if self.originals.is_empty() || self.below(6) == 0 { self.place() } else { self.draw() }
        }
    }

    /// One or two groups lose what happens meanwhile. Returns them. The first node of each has a copy of it.
    fn lose_work(&mut self) -> Result<Vec<usize>, Violation> {
        let groups = Vec::from_iter(BTreeSet::from([self.below(3), self.below(3)]));
        let nodes = Vec::from_iter(groups.iter().map(|&it| self.story.nodes(it)));
        self.told.push(format!("groups {groups:?} will lose what follows"));
        nodes.iter().for_each(|it| self.story.stop(&it[2..]));
        self.story.wait(SECOND * 3)?;
        self.work();
        self.story.wait(SECOND)?;
        nodes.iter().for_each(|it| self.story.world.inject(Fault::BackUp { node: it[0] }));
        self.write_off(&Vec::from_iter(nodes.iter().flat_map(|it| [it[0], it[1]])), &groups)?;
        Ok(groups)
    }

    fn write_off(&mut self, lost: &[NodeId], groups: &[usize]) -> Ending {
        self.told.push(format!("groups {groups:?} are written off"));
        self.story.stop(lost);
        let sharding = self.story.world.topology().sharding;
        for it in &mut self.originals {
            it.is_end_kept &= !groups.contains(&(sharding.group_of(it.identity.owner) as usize));
        }
        self.story.write_off(lost)?;
        self.note_lost_draws();
        Ok(())
    }
}

/// The first `old_rounds` of the three are played by release 0.4.0.
fn search(seed: u64, disks_return: bool, old_rounds: u64) -> Ending {
    let is_old = old_rounds > 0;
    let mut story = if is_old { story_of_release_0_4(seed)? } else { Story::begin(seed)? };
    let wallets = (0..3).flat_map(|group| story.open(group, [100_000; 2])).collect();
    let (originals, told) = (vec![], vec![format!("seed {seed}")]);
    let mut it =
        Search { story, dice: seed << 32, wallets, originals, lost: BTreeSet::new(), is_old, told };
    for round in 1..=3 {
        it.work();
        it.story.wait(SECOND)?;
        let groups = it.lose_work()?;
        if disks_return && it.below(3) == 0 {
            it.work();
            it.story.wait(SECOND)?;
            let [first, second, third] = it.story.nodes(groups[0]);
            it.story.stop(&[first, second, third]);
            it.story.world.inject(Fault::Start { node: first, loss: Loss::SinceBackup });
            it.told.push("a written-off disk returns".into());
            it.write_off(&[second, third], &groups[..1])?;
        }
        if round == old_rounds {
            it.work();
            it.told.push("the cluster is upgraded".into());
            upgrade(&mut it.story)?;
            it.is_old = false;
        }
    }
    (0..3).for_each(|_| it.work());
    Ok(())
}

/// `SEEDS=100..200` tries others.
pub fn seeds() -> std::ops::Range<u64> {
    let range = std::env::var("SEEDS").unwrap_or("100..112".into());
    let (first, end) = range.split_once("..").expect("SEEDS is a range");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn draws_keep_their_rules_through_three_write_offs() -> Ending {
    seeds().try_for_each(|seed| search(seed, false, 0))
}

#[test]
fn draws_keep_their_rules_although_written_off_disks_return() -> Ending {
    seeds().try_for_each(|seed| search(seed, true, 0))
}

#[test]
fn draws_keep_their_rules_after_the_write_offs_of_an_earlier_release() -> Ending {
    seeds().try_for_each(|seed| search(seed, seed % 2 == 0, 1 + seed % 3))
}
