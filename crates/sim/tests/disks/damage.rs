//! Damage costs one replica, which is repaired unaided while its group has a sound majority.

use meridian_engine::{Damage, Limits, Role};
use meridian_model::*;
use meridian_sim::{Cut, Fault, Loss, Options, Shape, Violation, World};
use meridian_time::Span;

const BRIEFLY: Span = Span::from_millis(50);
const LONG: Span = Span::from_secs(20);
/// Only a read will find it.
const NEVER: u32 = u32::MAX;
const WALLETS: u64 = 12;

struct Scene(World);

impl Scene {
    fn new() -> Result<Self, Violation> {
        let limits = Limits { unsaved_bytes: 10_000, ..Limits::default() };
        // Only the disk in memory can be told when its damage is to be found.
        let shape = Shape { groups: 2, limits, real_store: false, ..Shape::default() };
        let mut scene = Self(World::new(shape, 1, Options::default()));
        scene.0.run_for(Span::from_secs(3))?;
        let currency = Currency(*b"EUR");
        let terms = Terms { currency, opening_balance: 1 << 40, overdraft_limit: 0 };
        for wallet in 1..=WALLETS {
            scene
                .0
                .ask(Endpoint { node: 0, lane: 0 }, Request::Open { terms, wallets: vec![wallet] });
        }
        scene.0.run_for(Span::from_secs(1))?;
        for group in 0..2 {
            assert!(scene.pay(group, scene.nodes(group)[0], 100)?);
        }
        Ok(scene)
    }

    /// The first leads.
    fn nodes(&self, group: GroupId) -> [NodeId; 3] {
        self.0.topology().placement[group as usize].wanted[..].try_into().unwrap()
    }

    /// Returns whether all were confirmed.
    fn pay(&mut self, group: GroupId, node: NodeId, times: usize) -> Result<bool, Violation> {
        let first = self.0.calls().len();
        self.send(group, node, times)?;
        self.0.run_for(Span::from_secs(3))?;
        Ok(self.0.calls()[first..].iter().all(|it| matches!(it.reply(), Some(Reply::Transfer(_)))))
    }

    fn send(&mut self, group: GroupId, node: NodeId, times: usize) -> Result<(), Violation> {
        let sharding = self.0.topology().sharding;
        let wallets = (1..=WALLETS).filter(|&wallet| sharding.group_of(wallet) == group);
        let legs = wallets.zip([-1, 1]).map(|(wallet, change)| Leg { wallet, change });
        let first = self.0.calls().len();
        for id in first..first + times {
            let transfer = Transfer::new(id as u128, None, legs.clone().collect(), None, "".into());
            self.0.ask(Endpoint { node, lane: 0 }, Request::Transfer(transfer.unwrap()));
            self.0.run_for(Span::from_millis(5))?;
        }
        Ok(())
    }

    fn rot(&mut self, node: NodeId, group: GroupId, damage: Damage, ticks: u32) {
        self.0.inject(Fault::Rot { node, group, damage, ticks });
    }

    /// Reads fail from now on, but the book admits to nothing for so many ticks.
    fn rot_unreported(&mut self, node: NodeId, group: GroupId, damage: Damage, ticks: u32) {
        self.rot(node, group, damage, ticks);
        self.0.inject(Fault::LateDamageReport { node, group });
    }

    fn restart(&mut self, node: NodeId) {
        self.0.inject(Fault::Crash { node, loss: Loss::Unsynced, length: BRIEFLY });
    }

    fn role(&self, node: NodeId, group: GroupId) -> Option<Role> {
        self.0.replicas_on(node).iter().find(|it| it.group == group).map(|it| it.role)
    }

    fn quarantined(&self, node: NodeId) -> Vec<(GroupId, Damage)> {
        self.0.lanes_of(node).flat_map(|lane| lane.quarantined).collect()
    }

    fn heals(mut self, damaged: u64) -> Result<(), Violation> {
        self.0.run_for(LONG)?;
        assert_eq!(self.0.unsettled(), None);
        assert_eq!(self.0.coverage()["replicas_repaired"], damaged);
        self.0.judge()
    }
}

#[test]
fn a_leader_that_cannot_read_its_history_decides_nothing_and_is_repaired() -> Result<(), Violation>
{
    let mut scene = Scene::new()?;
    let leader = scene.nodes(0)[0];
    scene.rot(leader, 0, Damage::Book, NEVER);
    // It must not take the failed read for a sign that this one is new.
    let last = scene.0.calls()[WALLETS as usize].request.clone();
    let again = scene.0.ask(Endpoint { node: leader, lane: 0 }, last).unwrap();
    scene.0.run_for(BRIEFLY)?;
    assert_eq!(scene.role(leader, 0), Some(Role::Damaged));
    assert_eq!(scene.quarantined(leader), [(0, Damage::Book)]);
    assert!(scene.pay(1, leader, 10)?);
    assert_eq!(scene.0.calls()[again].reply(), scene.0.calls()[WALLETS as usize].reply());
    scene.heals(1)
}

#[test]
fn a_read_that_meets_damage_is_answered_by_another_replica() -> Result<(), Violation> {
    let mut scene = Scene::new()?;
    let (leader, front) = (scene.nodes(0)[0], Endpoint { node: scene.nodes(0)[1], lane: 0 });
    let Request::Transfer(paid) = scene.0.calls()[WALLETS as usize].request.clone() else {
        panic!()
    };
    let wallets = [paid.identity.owner].into_iter().collect();
    let balances = Request::Balances { wallets, at: ReadAt::Strong };
    // The first gets the leader a lease, so that nothing but the disk holds up the others.
    scene.0.ask(front, balances.clone());
    scene.0.run_for(BRIEFLY)?;
    scene.rot(leader, 0, Damage::Book, NEVER);
    let calls =
        [balances, Request::Lookup(paid.identity)].map(|it| scene.0.ask(front, it).unwrap());
    scene.0.run_for(Span::from_secs(3))?;
    for call in calls {
        assert!(!matches!(scene.0.calls()[call].reply(), None | Some(Reply::Failed(_))));
    }
    scene.heals(1)
}

#[test]
fn a_leader_that_cannot_read_its_log_sends_nothing_in_its_place() -> Result<(), Violation> {
    let mut scene = Scene::new()?;
    let [leader, second, lagging] = scene.nodes(0);
    let cut = Cut { from: vec![leader], to: vec![lagging], delays: false };
    scene.0.inject(Fault::Cut { cut, length: Span::from_secs(8) });
    assert!(scene.pay(0, leader, 100)?);
    // A follower keeps no applied entries in memory, so once it leads it must read them.
    scene.rot(second, 0, Damage::Log, NEVER);
    scene.0.inject(Fault::Pause { node: leader, length: Span::from_secs(5) });
    scene.0.run_for(Span::from_secs(4))?;
    assert_eq!(scene.quarantined(second), [(0, Damage::Log)]);
    scene.heals(1)
}

/// The leader goes on leading meanwhile, so only its handling of the failed read protects the answer.
fn ask_about_an_unreadable_outcome(request: fn(Transfer) -> Request) -> Result<(), Violation> {
    let mut scene = Scene::new()?;
    let leader = scene.nodes(0)[0];
    let Request::Transfer(paid) = scene.0.calls()[WALLETS as usize].request.clone() else {
        panic!()
    };
    scene.rot_unreported(leader, 0, Damage::Book, 10);
    let call = scene.0.ask(Endpoint { node: leader, lane: 0 }, request(paid)).unwrap();
    scene.0.run_for(BRIEFLY * 4)?;
    assert_eq!(scene.role(leader, 0), Some(Role::Leader));
    assert_eq!(scene.0.calls()[call].reply(), None);
    scene.heals(1)
}

#[test]
fn an_outcome_that_cannot_be_read_is_not_decided_again() -> Result<(), Violation> {
    ask_about_an_unreadable_outcome(Request::Transfer)
}

#[test]
fn an_outcome_that_cannot_be_read_is_not_denied() -> Result<(), Violation> {
    ask_about_an_unreadable_outcome(|paid| Request::Lookup(paid.identity))
}

#[test]
fn an_unreadable_entry_stops_its_replica_although_the_store_reports_no_damage()
-> Result<(), Violation> {
    let mut scene = Scene::new()?;
    let [leader, second, lagging] = scene.nodes(0);
    let cut = Cut { from: vec![leader], to: vec![lagging], delays: false };
    scene.0.inject(Fault::Cut { cut, length: Span::from_secs(8) });
    assert!(scene.pay(0, leader, 100)?);
    scene.rot_unreported(second, 0, Damage::Log, NEVER);
    scene.0.inject(Fault::Pause { node: leader, length: Span::from_secs(5) });
    scene.0.run_for(Span::from_secs(4))?;
    assert_eq!(scene.quarantined(second), [(0, Damage::Log)]);
    scene.heals(1)
}

/// Each restarted replica needs a word from its damaged peer.
#[test]
fn two_nodes_with_damage_in_different_groups_may_restart_together() -> Result<(), Violation> {
    let mut scene = Scene::new()?;
    let [first, second, _] = scene.nodes(0);
    scene.rot(first, 0, Damage::Book, 0);
    scene.rot(second, 1, Damage::Book, 0);
    scene.restart(first);
    scene.restart(second);
    scene.heals(2)
}

#[test]
fn a_restart_at_any_moment_of_a_repair_is_safe() -> Result<(), Violation> {
    for millis in (0..1_500).step_by(100) {
        let mut scene = Scene::new()?;
        let node = scene.nodes(0)[0];
        scene.rot(node, 0, Damage::Diverged, 0);
        scene.0.run_for(Span::from_millis(millis))?;
        scene.restart(node);
        scene.heals(1)?;
    }
    Ok(())
}

#[test]
fn a_group_with_no_sound_majority_stops_alone_and_keeps_everything() -> Result<(), Violation> {
    let mut scene = Scene::new()?;
    let [first, second, sound] = scene.nodes(0);
    scene.rot(first, 0, Damage::Book, 0);
    scene.rot(second, 0, Damage::Book, 0);
    scene.0.run_for(LONG)?;
    scene.restart(first);
    scene.0.run_for(Span::from_secs(2))?;
    scene.0.inject(Fault::Release { node: first, group: 0 });
    assert!(scene.pay(1, first, 10)? && !scene.pay(0, sound, 1)?);
    for node in [first, second] {
        assert_eq!(scene.role(node, 0), Some(Role::Damaged));
        assert!(scene.0.replicas_on(node).iter().all(|it| it.last_index > 100));
    }
    scene.0.inject(Fault::WriteOff { groups: vec![0], lost: vec![first, second] });
    scene.heals(2)
}

#[test]
fn a_damaged_replica_does_not_help_to_commit() -> Result<(), Violation> {
    let mut scene = Scene::new()?;
    let [leader, damaged, absent] = scene.nodes(0);
    let cut = Cut { from: vec![absent], to: vec![leader], delays: false };
    scene.0.inject(Fault::Cut { cut, length: Span::from_secs(5) });
    scene.rot(damaged, 0, Damage::Book, 0);
    scene.0.run_for(BRIEFLY * 3)?;
    assert!(!scene.pay(0, leader, 1)?);
    scene.heals(1)
}

#[test]
fn a_damaged_log_is_kept_until_every_group_is_whole() -> Result<(), Violation> {
    let mut scene = Scene::new()?;
    let node = scene.nodes(0)[0];
    scene.0.inject(Fault::Crash { node, loss: Loss::Log, length: BRIEFLY });
    scene.0.run_for(BRIEFLY * 2)?;
    assert_eq!(scene.quarantined(node).len(), 2);
    scene.heals(2)
}

/// Nobody can reach what the damaged replica reports, and its peer cannot know that it need not.
#[test]
fn a_release_does_without_a_damaged_replica_that_has_the_longest_log() -> Result<(), Violation> {
    let mut scene = Scene::new()?;
    let [leader, restarted, other] = scene.nodes(0);
    for behind in [restarted, other] {
        let cut = Cut { from: vec![leader], to: vec![behind], delays: false };
        scene.0.inject(Fault::Cut { cut, length: Span::from_secs(1) });
        scene.send(0, other, 20)?;
    }
    scene.rot(leader, 0, Damage::Book, 0);
    scene.restart(restarted);
    scene.0.run_for(LONG)?;
    assert_eq!(scene.0.leader_of(0), None);
    scene.0.inject(Fault::Release { node: restarted, group: 0 });
    scene.heals(1)
}

/// A crash could still undo the quarantine, and bring back a replica that its peers had given up.
#[test]
fn a_damaged_replica_answers_no_peer_until_its_quarantine_is_durable() -> Result<(), Violation> {
    let mut scene = Scene::new()?;
    let [_, damaged, asking] = scene.nodes(0);
    let is_silent = |scene: &Scene| {
        let replicas = scene.0.replicas_on(asking);
        replicas.iter().any(|it| it.group == 0 && it.waiting_for.contains(&damaged))
    };
    scene.0.inject(Fault::SlowDisk { node: damaged, length: Span::from_secs(7) });
    scene.rot(damaged, 0, Damage::Book, 0);
    scene.0.run_for(Span::from_secs(1))?;
    assert_eq!(scene.quarantined(damaged), [(0, Damage::Book)]);
    scene.restart(asking);
    scene.0.run_for(Span::from_secs(5))?;
    assert!(is_silent(&scene), "it has answered");
    scene.0.run_for(Span::from_secs(4))?;
    assert!(!is_silent(&scene), "it stays silent");
    scene.heals(1)
}

/// An operator may write off a replica that is shown as damaged, although its node is up. If a crash
/// then undid the quarantine, it would be back as a sound voter.
#[test]
fn a_replica_is_not_shown_as_damaged_until_its_quarantine_is_durable() -> Result<(), Violation> {
    let mut scene = Scene::new()?;
    let [_, second, third] = scene.nodes(0);
    for node in [second, third] {
        scene.0.inject(Fault::SlowDisk { node, length: Span::from_secs(3) });
        scene.rot(node, 0, Damage::Book, 0);
    }
    for role in [Role::Recovering, Role::Damaged] {
        scene.0.run_for(Span::from_secs(2))?;
        for node in [second, third] {
            assert_eq!(scene.quarantined(node), [(0, Damage::Book)]);
            assert_eq!(scene.role(node, 0), Some(role));
        }
    }
    Ok(())
}
