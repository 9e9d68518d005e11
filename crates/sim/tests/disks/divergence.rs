//! A replica whose ledger is wrong, although every checksum holds, must be found whether or not its
//! group has anything to do. Only one that is known to be wrong may be replaced.

mod catching_up;
mod flipped_bits;

use meridian_engine::{GroupStatus, Limits, Role, Rule};
use meridian_model::*;
use meridian_sim::{
    Corruption, Cut, Fault, Hardware, Loss, Options, Shape, Violation, World, play_the_operator,
};
use meridian_time::Span;

const OPENING: i64 = 100;
const RENT: Identity = Identity { owner: 1, id: 7 };
const OTHER_LOG: Corruption = Corruption::Log { from: b"rent", to: b"rant" };
const SEEDS: std::ops::Range<u64> = 0..5;

struct Scene {
    world: World,
    /// The first leads.
    nodes: [NodeId; 3],
}

impl Scene {
    /// One group, in which wallet 1 has paid wallet 2 the rent.
    fn new(seed: u64, limits: Limits) -> Result<Self, Violation> {
        Self::on(Shape::default().hardware, seed, limits)
    }

    fn on(hardware: Option<Hardware>, seed: u64, limits: Limits) -> Result<Self, Violation> {
        // Only the disk in memory can be changed behind its checksums.
        let shape =
            Shape { nodes: 3, groups: 1, limits, hardware, real_store: false, ..Shape::default() };
        let mut world = World::new(shape, seed, Options::default());
        world.run_for(Span::from_secs(3))?;
        let nodes = world.topology().placement[0].wanted[..].try_into().unwrap();
        let mut scene = Self { world, nodes };
        let terms =
            Terms { currency: Currency(*b"EUR"), opening_balance: OPENING, overdraft_limit: 0 };
        scene.ask(Request::Open { terms, wallets: vec![1, 2] })?;
        assert_eq!(scene.pay(RENT.id, 10, "rent")?, Some(Verdict::Confirmed));
        scene.wait(1)?;
        Ok(scene)
    }

    fn ask(&mut self, request: Request) -> Result<Reply, Violation> {
        let node = self.nodes.into_iter().find(|&node| self.world.is_running(node)).unwrap();
        let call = self.world.ask(Endpoint { node, lane: 0 }, request).unwrap();
        while self.world.calls()[call].end.is_none() {
            self.world.run_for(Span::from_millis(1))?;
        }
        Ok(self.world.calls()[call].reply().unwrap().clone())
    }

    fn pay(&mut self, id: u128, amount: i64, why: &str) -> Result<Option<Verdict>, Violation> {
        let legs = [Leg { wallet: 1, change: -amount }, Leg { wallet: 2, change: amount }];
        let transfer = Transfer::new(id, Some(1), legs.into_iter().collect(), None, why.into());
        Ok(match self.ask(Request::Transfer(transfer.unwrap()))? {
            Reply::Transfer(outcome) => Some(outcome.verdict),
            _ => None,
        })
    }

    fn wait(&mut self, seconds: i64) -> Result<(), Violation> {
        self.world.run_for(Span::from_secs(seconds))
    }

    /// Pays back and forth, so that the log never rests.
    fn keep_paying(&mut self, seconds: i64) -> Result<(), Violation> {
        let end = self.world.now() + Span::from_secs(seconds);
        while self.world.now() < end {
            let id = 100 + self.world.calls().len() as u128;
            self.pay(id, if id.is_multiple_of(2) { 1 } else { -1 }, "")?;
            self.world.run_for(Span::from_millis(20))?;
        }
        Ok(())
    }

    fn corrupt(&mut self, node: NodeId, what: Corruption) {
        self.world.inject(Fault::Corrupt { node, group: 0, what });
    }

    fn restart(&mut self, node: NodeId, loss: Loss) {
        self.world.inject(Fault::Crash { node, loss, length: Span::from_millis(10) });
    }

    fn status(&self, node: NodeId) -> GroupStatus {
        self.world.replicas_on(node).remove(0)
    }

    fn rejoin_with_another_log(&mut self, node: NodeId) -> Result<(), Violation> {
        self.corrupt(node, OTHER_LOG);
        self.restart(node, Loss::Unsynced);
        let has_rejoined = |it: &GroupStatus| matches!(it.role, Role::Follower | Role::Leader);
        while !self.world.replicas_on(node).iter().any(has_rejoined) {
            self.world.run_for(Span::from_millis(1))?;
        }
        Ok(())
    }

    fn count(&self, node: NodeId, counter: &str) -> u64 {
        let counters = self.world.lanes_of(node).flat_map(|lane| lane.counters);
        counters.filter(|it| it.0 == counter).map(|it| it.1).sum()
    }

    /// That replica and no other was found wrong, and all three now hold what clients were told.
    fn assert_repaired(&mut self, wrong: NodeId) -> Result<(), Violation> {
        self.wait(20)?;
        let found = self.nodes.map(|node| self.count(node, "flawed_ledgers"));
        assert_eq!(found, self.nodes.map(|node| u64::from(node == wrong)));
        assert_eq!(self.world.unsettled(), None);
        self.world.judge()
    }
}

#[test]
fn a_posting_applied_twice_is_caught_on_any_replica_of_an_idle_group() -> Result<(), Violation> {
    for seed in SEEDS {
        let mut scene = Scene::new(seed, Limits::default())?;
        let wrong = scene.nodes[seed as usize % 3];
        scene.corrupt(wrong, Corruption::Miscount { wallet: 2, by: 10 });
        scene.assert_repaired(wrong)?;
    }
    Ok(())
}

#[test]
fn a_forgotten_outcome_is_caught_when_the_book_is_saved() -> Result<(), Violation> {
    let mut scene = Scene::new(1, Limits { unsaved_bytes: 20_000, ..Limits::default() })?;
    let wrong = scene.nodes[1];
    scene.corrupt(wrong, Corruption::Outcome(RENT));
    scene.keep_paying(5)?;
    scene.assert_repaired(wrong)
}

/// Its book is true to its own log, so only its peers can tell. The first in line soon leads again.
#[test]
fn a_replica_with_another_history_is_outvoted_even_if_it_leads() -> Result<(), Violation> {
    for (seed, is_busy) in SEEDS.flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut scene = Scene::new(seed, Limits::default())?;
        let wrong = scene.nodes[seed as usize % 3];
        scene.corrupt(wrong, OTHER_LOG);
        scene.restart(wrong, Loss::Unsynced);
        if is_busy {
            scene.keep_paying(10)?;
            assert_eq!(scene.count(wrong, "flawed_ledgers"), 1);
        }
        scene.assert_repaired(wrong)?;
    }
    Ok(())
}

#[test]
fn two_replicas_whose_digests_differ_do_not_serve_until_the_third_decides() -> Result<(), Violation>
{
    for seed in SEEDS {
        let mut scene = Scene::new(seed, Limits::default())?;
        let ([first, second, third], is_first_wrong) = (scene.nodes, seed % 2 == 0);
        let wrong = if is_first_wrong { first } else { second };
        scene.rejoin_with_another_log(wrong)?;
        // What it has said is of no use once the log has moved on.
        scene.world.inject(Fault::Pause { node: third, length: Span::from_secs(40) });
        scene.keep_paying(12)?;
        for node in [first, second] {
            assert!(scene.status(node).is_disputed && scene.count(node, "flawed_ledgers") == 0);
        }
        assert_eq!(scene.pay(8, 1, "")?, None);
        assert!(matches!(scene.ask(Request::Lookup(RENT))?, Reply::Failed(_)));

        scene.wait(30)?;
        scene.assert_repaired(wrong)?;
        assert_eq!(scene.pay(8, 1, "")?, Some(Verdict::Confirmed));
    }
    Ok(())
}

#[test]
fn a_copy_of_one_side_does_not_end_a_dispute_but_the_runbook_does() -> Result<(), Violation> {
    for seed in SEEDS {
        let mut scene = Scene::new(seed, Limits::default())?;
        let [first, second, third] = scene.nodes;
        let (wrong, right) = if seed % 2 == 0 { (first, second) } else { (second, first) };
        scene.rejoin_with_another_log(wrong)?;
        let length = Span::from_secs(15);
        scene.world.inject(Fault::Crash { node: third, loss: Loss::Everything, length });
        scene.keep_paying(12)?;
        scene.wait(30)?;
        for node in [wrong, right] {
            assert!(scene.status(node).is_disputed && scene.count(node, "flawed_ledgers") == 0);
        }

        scene.world.inject(Fault::Crash { node: wrong, loss: Loss::Unsynced, length: Span::MAX });
        scene.restart(right, Loss::Unsynced);
        for _ in 0..5 {
            scene.wait(6)?;
            play_the_operator(&mut scene.world, &|node, _| node != right);
        }
        assert_eq!(scene.pay(RENT.id, 10, "rent")?, Some(Verdict::Confirmed));
        assert_eq!(scene.pay(8, 1, "")?, Some(Verdict::Confirmed));
    }
    Ok(())
}

#[test]
fn a_copy_with_a_wrong_balance_is_never_installed() -> Result<(), Violation> {
    let mut scene = Scene::new(1, Limits::default())?;
    let [leader, _, empty] = scene.nodes;
    scene.corrupt(leader, Corruption::Copies { wallet: 2, by: 10 });
    scene.restart(empty, Loss::Everything);
    scene.wait(10)?;
    assert!(scene.count(empty, "wrong_copies") > 0 && scene.count(empty, "installs") == 0);

    scene.corrupt(leader, Corruption::Copies { wallet: 2, by: 0 });
    scene.wait(10)?;
    assert_eq!(scene.world.unsettled(), None);
    scene.world.judge()
}

/// The leader admits it on money that is only in its own memory, before it has checked that wallet.
#[test]
fn a_committed_overdraft_stops_transfers_until_an_operator_resumes() -> Result<(), Violation> {
    let mut scene = Scene::new(1, Limits::default())?;
    let [leader, second, third] = scene.nodes;
    scene.corrupt(leader, Corruption::Miscount { wallet: 1, by: 1_000 });
    assert_eq!(scene.pay(8, 500, "")?, Some(Verdict::Confirmed));
    scene.wait(20)?;
    assert_eq!(scene.nodes.map(|node| scene.count(node, "flawed_ledgers")), [1, 0, 0]);
    scene.restart(third, Loss::Unsynced);
    scene.wait(5)?;
    for node in [leader, second, third] {
        assert_eq!(scene.status(node).breach.map(|breach| breach.wallet), Some(1));
    }
    assert_eq!(scene.pay(9, -500, "")?, None);
    assert!(matches!(scene.ask(Request::Lookup(RENT))?, Reply::Lookup(..)), "it is still read");

    scene.nodes.into_iter().for_each(|node| scene.world.inject(Fault::Resume { node, group: 0 }));
    scene.wait(2)?;
    scene.restart(third, Loss::Unsynced);
    scene.wait(5)?;
    assert_eq!(scene.status(third).breach, None);
    assert_eq!(scene.pay(9, -500, "")?, Some(Verdict::Confirmed));
    Ok(())
}

/// Its memory is right again by the time it checks that wallet, so it finds nothing itself.
#[test]
fn a_breach_that_only_the_followers_have_found_stops_the_leader_too() -> Result<(), Violation> {
    let mut scene = Scene::new(1, Limits::default())?;
    let leader = scene.nodes[0];
    scene.corrupt(leader, Corruption::Miscount { wallet: 1, by: 1_000 });
    assert_eq!(scene.pay(8, 500, "")?, Some(Verdict::Confirmed));
    scene.corrupt(leader, Corruption::Miscount { wallet: 1, by: -1_000 });
    scene.wait(5)?;
    assert_eq!(scene.nodes.map(|node| scene.count(node, "flawed_ledgers")), [0; 3]);
    assert_eq!(scene.status(leader).role, Role::Leader);
    assert_eq!(scene.pay(9, -500, "")?, None, "it goes on after an overdraft");
    assert_eq!(scene.status(leader).breach.map(|breach| breach.wallet), Some(1));

    // What the followers say until the command reaches them does not undo it.
    for node in scene.nodes {
        scene.world.inject(Fault::Resume { node, group: 0 });
        scene.wait(5)?;
    }
    assert_eq!(scene.nodes.map(|node| scene.status(node).breach), [None; 3]);
    assert_eq!(scene.pay(9, -500, "")?, Some(Verdict::Confirmed));
    Ok(())
}

#[test]
fn a_leader_that_missed_a_breach_hears_of_it_before_the_next_digests_are_due() {
    let mut scene = Scene::new(1, Limits::default()).unwrap();
    let leader = scene.nodes[0];
    scene.corrupt(leader, Corruption::Miscount { wallet: 1, by: 1_000 });
    assert_eq!(scene.pay(8, 500, ""), Ok(Some(Verdict::Confirmed)));
    scene.corrupt(leader, Corruption::Miscount { wallet: 1, by: -1_000 });
    scene.world.run_for(Span::from_millis(100)).unwrap();
    assert!(scene.status(scene.nodes[1]).breach.is_some());
    assert_eq!(scene.pay(9, -500, ""), Ok(None), "it goes on after an overdraft");
}

#[test]
fn a_breach_that_the_only_live_follower_finds_stops_a_leader_with_the_same_digest()
-> Result<(), Violation> {
    let mut scene = Scene::new(1, Limits::default())?;
    let [leader, _, dead] = scene.nodes;
    scene.world.inject(Fault::Crash { node: dead, loss: Loss::Unsynced, length: Span::MAX });
    scene.wait(1)?;
    scene.corrupt(leader, Corruption::Miscount { wallet: 1, by: 1_000 });
    assert_eq!(scene.pay(8, 500, "")?, Some(Verdict::Confirmed));
    scene.corrupt(leader, Corruption::Miscount { wallet: 1, by: -1_000 });
    scene.wait(7)?;
    assert_eq!(scene.pay(9, -500, "")?, None);
    assert_eq!(scene.status(leader).breach.map(|breach| breach.wallet), Some(1));
    Ok(())
}

#[test]
fn a_breach_in_one_replicas_log_stops_no_other() -> Result<(), Violation> {
    let mut scene = Scene::new(1, Limits::default())?;
    let [leader, _, wrong] = scene.nodes;
    scene.corrupt(wrong, Corruption::Log { from: b"\x29rent", to: b"\x2drent" });
    scene.restart(wrong, Loss::Unsynced);
    scene.wait(20)?;
    assert_eq!([leader, wrong].map(|node| scene.count(node, "breaches")), [0, 1]);
    assert_eq!(scene.pay(8, 1, "")?, Some(Verdict::Confirmed));
    Ok(())
}

#[test]
fn legs_that_do_not_balance_stop_transfers_and_no_process() -> Result<(), Violation> {
    let mut scene = Scene::new(1, Limits::default())?;
    for node in scene.nodes {
        // The last leg's +10 becomes +11.
        scene.corrupt(node, Corruption::Log { from: b"\x29rent", to: b"\x2drent" });
        scene.restart(node, Loss::Unsynced);
    }
    scene.wait(10)?;
    let broken = scene.nodes.map(|node| scene.status(node).breach.map(|breach| breach.rule));
    assert_eq!(broken, [Some(Rule::BalancedLegs); 3]);
    assert_eq!(scene.pay(8, 1, "")?, None);
    Ok(())
}

#[test]
fn an_entry_that_cannot_be_applied_costs_only_its_replica() -> Result<(), Violation> {
    // Slot 1 becomes slot 9: between the changes -11 and +11 of a record, and before their column in a section.
    let in_record = Corruption::Log { from: b"\x2b\x03\x2d", to: b"\x2b\x13\x2d" };
    let in_section = Corruption::Log { from: b"\x01\x01\x2b\x00\x16", to: b"\x09\x01\x2b\x00\x16" };
    for (unpacking, corruption) in [(100, in_record), (0, in_section)] {
        let mut scene = Scene::new(1, Limits::default())?;
        let wrong = scene.nodes[2];
        scene.world.unpack_at_random(unpacking);
        assert_eq!(scene.pay(8, 11, "")?, Some(Verdict::Confirmed));
        scene.wait(1)?;
        scene.corrupt(wrong, corruption);
        scene.restart(wrong, Loss::Unsynced);
        scene.assert_repaired(wrong)?;
    }
    Ok(())
}

/// The leader is right, but its link to the empty replica is cut. The other follower is asked for a copy
/// before the tie has lasted long enough to be a dispute, or long after.
#[test]
fn a_follower_gives_no_copy_that_a_majority_has_not_borne_out() -> Result<(), Violation> {
    for (phase, away) in (0..5).flat_map(|phase| [(phase, 10), (phase, 15_000)]) {
        let mut scene = Scene::on(Some(Hardware::default()), 1, Limits::default())?;
        let [leader, wrong, empty] = scene.nodes;
        scene.world.run_for(Span::from_millis(3_000 + 400 * phase))?;
        scene.rejoin_with_another_log(wrong)?;
        let length = Span::from_millis(away);
        scene.world.inject(Fault::Crash { node: empty, loss: Loss::Everything, length });
        for (from, to) in [(leader, empty), (empty, leader)] {
            let cut = Cut { from: vec![from], to: vec![to], delays: false };
            scene.world.inject(Fault::Cut { cut, length: Span::from_secs(1_000) });
        }
        scene.keep_paying(12)?;
        scene.wait(30)?;
        assert_eq!(scene.count(leader, "flawed_ledgers"), 0, "a wrong copy outvoted the leader");
        assert_eq!(scene.count(empty, "installs"), 0);
        assert!(scene.status(leader).is_disputed && scene.status(wrong).is_disputed);

        scene.world.inject(Fault::Mend);
        scene.world.inject(Fault::Crash { node: wrong, loss: Loss::Unsynced, length: Span::MAX });
        scene.restart(leader, Loss::Unsynced);
        for _ in 0..5 {
            scene.wait(6)?;
            play_the_operator(&mut scene.world, &|node, _| node != leader);
        }
        assert_eq!(scene.pay(RENT.id, 10, "rent")?, Some(Verdict::Confirmed));
    }
    Ok(())
}

/// The wrong replica leads again before its first comparison, and the third has just lost its disk.
fn with_a_copy_of_a_wrong_leader(seed: u64) -> Result<Scene, Violation> {
    let mut scene = Scene::new(seed, Limits::default())?;
    let [wrong, _, empty] = scene.nodes;
    scene.rejoin_with_another_log(wrong)?;
    while scene.world.leader_of(0) != Some(wrong) {
        assert_eq!(scene.count(wrong, "flawed_ledgers"), 0, "it was found before it led");
        scene.world.run_for(Span::from_millis(1))?;
    }
    scene.restart(empty, Loss::Everything);
    scene.keep_paying(12)?;
    assert_eq!(scene.count(empty, "installs"), 1);
    Ok(scene)
}

#[test]
fn a_copy_of_a_wrong_leader_does_not_outvote_the_right_replica() -> Result<(), Violation> {
    let mut scene = with_a_copy_of_a_wrong_leader(1)?;
    let [wrong, right, copy] = scene.nodes;
    for restarted in [copy, wrong] {
        scene.restart(restarted, Loss::Unsynced);
        scene.wait(20)?;
        assert_eq!(scene.nodes.map(|node| scene.count(node, "flawed_ledgers")), [0; 3]);
        assert_eq!(scene.nodes.map(|node| scene.status(node).is_disputed), [true; 3]);
    }

    for node in [wrong, copy] {
        scene.world.inject(Fault::Crash { node, loss: Loss::Unsynced, length: Span::MAX });
    }
    scene.restart(right, Loss::Unsynced);
    // No timestamp can be had from one machine alone.
    scene.world.inject(Fault::Start { node: copy, loss: Loss::Everything });
    for _ in 0..5 {
        scene.wait(6)?;
        play_the_operator(&mut scene.world, &|node, _| node != right);
    }
    assert_eq!(scene.pay(RENT.id, 10, "rent")?, Some(Verdict::Confirmed));
    assert_eq!(scene.pay(8, 1, "")?, Some(Verdict::Confirmed));
    Ok(())
}

#[test]
fn a_confirmed_copy_helps_its_source_to_outvote_a_wrong_replica() -> Result<(), Violation> {
    for seed in SEEDS {
        let mut scene = Scene::new(seed, Limits::default())?;
        let [_, wrong, copy] = scene.nodes;
        scene.restart(copy, Loss::Everything);
        scene.wait(15)?;
        assert_eq!(scene.count(copy, "installs"), 1);
        scene.corrupt(wrong, OTHER_LOG);
        for node in [copy, wrong] {
            scene.restart(node, Loss::Unsynced);
        }
        scene.assert_repaired(wrong)?;
    }
    Ok(())
}
