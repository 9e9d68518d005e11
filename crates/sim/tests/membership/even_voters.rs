//! Groups of four and six, whose quorums share two replicas. No story here has an operator, unless it says so.

use meridian_engine::{Limits, Role};
use meridian_model::NodeId;
use meridian_sim::{Fault, Loss, Options, Shape, Step, Violation};
use meridian_time::Span;

use crate::story::*;

/// A dead machine's master stays down for longer than a story waits for the group to serve.
const DEAD_FOR: Span = secs(50);
const LOSSES: [Loss; 3] = [Loss::Unsynced, Loss::SinceBackup, Loss::Everything];

/// A region has four masters, of which the first are on its first nodes' machines.
fn four(nodes: u16) -> Shape {
    Shape { nodes, replicas: 4, groups: 1, liars: 1, more_masters: 1, ..Shape::default() }
}

/// Two in each of three regions. Wallet 3 is in group 0.
fn six(nodes: u16) -> Shape {
    Shape { regions: 3, nodes, replicas: 6, groups: 3, ..four(nodes) }
}

fn begin(shape: Shape) -> Result<Story, Violation> {
    let mut story = Story::begin_in(shape, Options::default())?;
    story.world.node_ids().for_each(|node| story.then(Fault::BackUp { node }));
    for (region, master, _) in story.masters() {
        story.then(Fault::BackUpMaster { region, master });
    }
    Ok(story)
}

impl Story {
    fn homes(&self) -> Vec<NodeId> {
        self.world.topology().placement[0].wanted.clone()
    }

    /// Each with its region, its place there, and the node whose machine it shares, if there is such a node.
    fn masters(&self) -> Vec<(usize, usize, NodeId)> {
        let regions = self.world.topology().sharding.regions as usize;
        (0..4 * regions).map(|it| (it % regions, it / regions, it as NodeId)).collect()
    }

    fn voters_now(&self) -> Vec<NodeId> {
        let leader = self.world.leader_of(0).and_then(|it| self.replica(it));
        let mut voters = leader.map_or(vec![], |it| it.voters);
        voters.sort_unstable();
        voters
    }

    /// Wallet 1 pays wallet 2, and these nodes hear nothing of that.
    fn pay_without(&mut self, laggards: &[NodeId]) -> Ending {
        let rest = Vec::from_iter(self.homes().into_iter().filter(|it| !laggards.contains(it)));
        self.part(laggards, &Vec::from_iter(self.world.node_ids()));
        self.wait(secs(3))?;
        assert!(self.pay(rest[0], 2, secs(4))?);
        Ok(())
    }

    /// `old` comes back with `loss`, and the `dead` not at all.
    fn lose_power(&mut self, dead: &[NodeId], (old, loss): (NodeId, Loss)) -> Ending {
        self.world.node_ids().for_each(|node| self.stop(node));
        self.then(Fault::Mend);
        for (region, master, node) in self.masters() {
            if node == old && loss != Loss::Unsynced {
                self.then(Fault::RestoreMaster { region, master });
            }
            self.then(Fault::RestartMaster { region, master, reboots: true });
            let length = if dead.contains(&node) { DEAD_FOR } else { secs(3) };
            self.then(Fault::Master { region, master, fault: None, length });
        }
        self.wait(secs(3))?;
        for node in self.world.node_ids().filter(|it| !dead.contains(it)) {
            self.then(Fault::Start { node, loss: if node == old { loss } else { Loss::Unsynced } });
        }
        Ok(())
    }

    /// Wallet 2 can pay twice only if it still has what it was paid.
    fn spends_what_was_paid(&mut self, node: NodeId) -> Result<bool, Violation> {
        let is_led = |it: &Self| {
            (0..it.world.topology().sharding.groups).all(|id| it.world.leader_of(id).is_some())
        };
        let is_led = self.wait_until(secs(20), is_led)?;
        // Its own clock may be set a poll later than the leader's.
        self.wait(secs(1))?;
        Ok(is_led
            && self.pay_from(node, (2, 3), secs(5))?
            && self.pay_from(node, (2, 1), secs(5))?)
    }

    fn end_unaided(mut self) -> Ending {
        self.then(Fault::Mend);
        for node in self.world.node_ids() {
            if !self.world.is_up(node) {
                self.start(node);
            }
        }
        self.wait(DEAD_FOR + secs(20))?;
        self.read(self.homes()[0]);
        self.wait(secs(1))?;
        assert_eq!(self.world.unsettled(), None);
        assert_eq!(self.count("releases") + self.installs(), 0);
        self.world.judge()
    }
}

/// The census does without under a third of the machines: see `journal/stops-of-the-time.md`.
#[test]
#[should_panic(expected = "the four wait")]
fn known_bug_a_power_cut_that_kills_two_of_six_machines_stops_the_rest() {
    let mut story = begin(six(6)).unwrap();
    story.pay_without(&[]).unwrap();
    story.lose_power(&[0, 1], (2, Loss::Unsynced)).unwrap();
    assert!(story.spends_what_was_paid(3).unwrap(), "the four wait");
}

/// The transfer is on a bare quorum. One of those dies and another forgets it, so as few as can be still have it.
#[test]
fn a_power_cut_that_one_machine_does_not_survive_ends_by_itself_beside_an_old_disk() -> Ending {
    for (shape, loss) in
        [four(4), four(7), six(6), six(9)].into_iter().flat_map(|it| LOSSES.map(|loss| (it, loss)))
    {
        for (dead, old) in [(0, 1), (1, 0), (1, 2)] {
            let mut story = begin(shape)?;
            let homes = story.homes();
            if shape.nodes == shape.replicas as u16 || shape.regions == 1 {
                story.pay_without(&homes[homes.len() / 2 + 1..])?;
            } else {
                story.pay_without(&homes[5..])?;
            }
            story.lose_power(&[homes[dead]], (homes[old], loss))?;
            let case = (shape.nodes, loss, dead, old);
            assert!(
                story.spends_what_was_paid(homes[3])?,
                "{case:?} {:?}",
                story.world.unsettled()
            );
            story.end_unaided()?;
        }
    }
    Ok(())
}

#[test]
fn the_time_outlasts_a_power_cut_that_kills_one_master_and_empties_another() {
    let mut story = begin(four(4)).unwrap();
    let [a, b, _, d] = story.nodes();
    story.pay_without(&[d]).unwrap();
    story.then(Fault::WipeMaster { region: 0, master: b.into() });
    story.lose_power(&[a], (b, Loss::Unsynced)).unwrap();
    assert!(story.spends_what_was_paid(d).unwrap(), "the time waits for an operator");
}

#[test]
fn a_voter_reboots_on_any_disk_a_moment_after_as_many_have_died_as_the_group_bears() -> Ending {
    for (shape, loss) in [four(4), six(6)].into_iter().flat_map(|it| LOSSES.map(|loss| (it, loss)))
    {
        let mut story = begin(shape)?;
        let homes = story.homes();
        let (holders, laggards) = homes.split_at(homes.len() / 2 + 1);
        story.pay_without(laggards)?;
        // Of six, these are the leader's whole region.
        let dead = if homes.len() == 6 { vec![homes[0], homes[3]] } else { vec![homes[0]] };
        dead.iter().for_each(|&node| story.stop(node));
        story.restart(holders[1], loss);
        story.then(Fault::Mend);
        assert!(story.spends_what_was_paid(laggards[0])?, "{} {loss:?}", shape.nodes);
        story.end_unaided()?;
    }
    Ok(())
}

#[test]
fn half_of_the_voters_wait_for_one_more() -> Ending {
    let mut story = begin(four(4))?;
    let [a, b, c, d] = story.nodes();
    story.pay_without(&[d])?;
    story.lose_power(&[a, c], (b, Loss::SinceBackup))?;
    story.wait(secs(20))?;
    for node in [b, d] {
        let it = story.replica(node).unwrap();
        assert!(it.role == Role::Recovering && it.waiting_for.contains(&c), "{it:?}");
    }
    story.wait(DEAD_FOR)?;
    story.start(c);
    assert!(story.spends_what_was_paid(d)?);
    story.end_unaided()
}

/// Each knows that it is empty, so the two do not make a quorum with the one that missed the transfer.
#[test]
fn two_empty_disks_wait_for_the_only_voter_that_has_a_transfer() -> Ending {
    for shape in [four(4), Shape { replicas: 6, ..four(6) }] {
        let mut story = begin(shape)?;
        let homes = story.homes();
        let (holders, laggards) = homes.split_at(homes.len() / 2 + 1);
        story.pay_without(laggards)?;
        holders.iter().for_each(|&node| story.stop(node));
        holders[..2].iter().for_each(|&node| story.restart(node, Loss::Everything));
        story.then(Fault::Mend);
        story.wait(secs(20))?;
        assert_eq!(story.world.leader_of(0), None);
        holders[2..].iter().for_each(|&node| story.start(node));
        assert!(story.spends_what_was_paid(laggards[0])?, "{:?}", story.world.unsettled());
        story.end_unaided()?;
    }
    Ok(())
}

/// That is beyond the assumptions.
#[test]
fn two_old_disks_lose_nothing_if_all_voters_come_back_together() -> Ending {
    let mut story = begin(four(4))?;
    let [a, b, _, d] = story.nodes();
    story.pay_without(&[d])?;
    story.lose_power(&[b], (a, Loss::SinceBackup))?;
    story.then(Fault::Start { node: b, loss: Loss::SinceBackup });
    assert!(story.spends_what_was_paid(d)?);
    story.end_unaided()
}

/// A, B, C and D confirm a transfer. A and B then die, and C and D come back without it, `later` after their backups.
fn forget_on_two_of_six(later: Span, losses: [Loss; 2]) -> Result<Story, Violation> {
    let mut story = begin(Shape { replicas: 6, ..four(9) })?;
    let [a, b, c, d, e, f] = story.nodes();
    story.part(&[e, f], &Vec::from_iter(story.world.node_ids()));
    story.wait(secs(3))?;
    for node in [c, d] {
        story.then(Fault::BackUp { node });
        story.then(Fault::SlowTime { node, lag: secs(1), length: secs(1) });
    }
    assert!(story.pay(a, 2, secs(1))?);
    story.wait(later)?;
    [a, b].into_iter().for_each(|node| story.stop(node));
    [c, d].into_iter().zip(losses).for_each(|(node, loss)| story.restart(node, loss));
    story.then(Fault::Mend);
    story.wait(secs(20))?;
    Ok(story)
}

/// They are a minority, and their masters have heard from later states of both.
#[test]
fn two_old_disks_of_six_wait_for_a_voter_that_has_the_transfer() -> Ending {
    for losses in [[Loss::SinceBackup; 2], [Loss::SinceBackup, Loss::Everything]] {
        let mut story = forget_on_two_of_six(secs(2), losses)?;
        let [a, .., f] = story.nodes::<6>();
        assert_eq!(story.world.leader_of(0), None, "{losses:?}");
        story.start(a);
        assert!(story.spends_what_was_paid(f)?, "{losses:?} {:?}", story.world.unsettled());
        story.end_unaided()?;
    }
    Ok(())
}

/// No master has heard from either since its backup. To all who answer, two nodes have rebooted beside two dead ones.
#[test]
#[should_panic(expected = "check: OneLog")]
fn known_bug_two_disks_of_six_that_are_put_back_by_a_moment_lose_a_transfer() {
    forget_on_two_of_six(Span::ZERO, [Loss::SinceBackup; 2]).unwrap();
}

#[test]
fn the_rest_go_on_if_the_voter_with_the_longest_log_reports_and_then_dies() -> Ending {
    let mut story = begin(four(4))?;
    let [a, b, c, d] = story.nodes();
    story.pay_without(&[])?;
    story.then(Fault::Mend);
    [b, c, d].into_iter().for_each(|node| story.then(Fault::SlowDisk { node, length: secs(2) }));
    story.pay_from(a, (3, 1), BRIEFLY)?;
    story.wait(secs(1))?;
    story.lose_power(&[], (b, Loss::SinceBackup))?;
    let has_target = |it: &Story| it.replica(c).is_some_and(|it| it.role == Role::CatchingUp);
    assert!(story.wait_until(secs(5), has_target)?);
    story.stop(a);
    assert!(story.spends_what_was_paid(d)?);
    story.end_unaided()
}

#[test]
fn a_damaged_replica_is_refilled_beside_a_dead_voter() -> Ending {
    for reboots in [false, true] {
        let mut story = begin(Shape { real_store: reboots, ..four(4) })?;
        let [a, b, c, d] = story.nodes();
        story.pay_without(&[d])?;
        story.stop(a);
        story.then(Fault::Mend);
        match reboots {
            true => story.lose_power(&[a], (b, Loss::Log))?,
            false => story.then(Fault::Corrupt {
                node: b,
                group: 0,
                what: meridian_sim::Corruption::Balance { wallet: 2, by: 1 },
            }),
        }
        story.wait(secs(45))?;
        assert_eq!(story.count("replicas_repaired"), 1, "{reboots}");
        assert!(story.spends_what_was_paid(c)?);
        story.end_unaided()?;
    }
    Ok(())
}

#[test]
fn a_silent_voter_is_not_dropped_and_so_can_relieve_one_that_dies_later() -> Ending {
    let mut story = begin(four(4))?;
    let [a, _, _, d] = story.nodes();
    story.stop(d);
    story.wait(secs(30))?;
    assert!(story.pay(a, 2, secs(1))?);
    story.stop(a);
    story.start(d);
    assert!(story.spends_what_was_paid(d)?);
    assert_eq!(story.count("voters_dropped"), 0);
    story.end_unaided()
}

fn quick_to_heal(shape: Shape) -> Shape {
    Shape { limits: Limits { heal_after: Some(secs(5)), ..Limits::default() }, ..shape }
}

#[test]
fn a_healed_group_bears_a_power_cut_that_a_second_machine_does_not_survive() -> Ending {
    let mut story = begin(quick_to_heal(four(7)))?;
    let [a, b, c, d] = story.nodes();
    story.stop(d);
    story.wait(secs(20))?;
    let stand_in = story.voters_now().into_iter().find(|it| ![a, b, c].contains(it)).unwrap();
    assert!(stand_in != d && story.voters_now().len() == 4);
    assert!(story.pay(a, 2, secs(1))?);
    for node in [a, b, c, stand_in] {
        story.restart(node, Loss::Unsynced);
    }
    story.stop(a);
    assert!(story.spends_what_was_paid(c)?);
    story.end_unaided()
}

#[test]
fn dead_voters_and_dead_stand_ins_are_replaced_as_long_as_stand_ins_stay_a_minority() -> Ending {
    for replicas in [4, 6] {
        let mut story = begin(quick_to_heal(Shape { replicas, ..four(16) }))?;
        let homes = story.homes();
        let mut dead = homes[..replicas as usize / 2 - 1].to_vec();
        for _ in 0..2 {
            dead.iter().for_each(|&node| story.stop(node));
            story.wait(secs(30))?;
            let voters = story.voters_now();
            assert!(
                voters.len() == homes.len() && dead.iter().all(|it| !voters.contains(it)),
                "{voters:?} {dead:?}"
            );
            dead = Vec::from_iter(voters.into_iter().find(|it| !homes.contains(it)));
        }
        let (last, before) = (homes[homes.len() - 1], story.voters_now());
        story.stop(last);
        story.wait(secs(30))?;
        assert_eq!(story.voters_now(), before);
        story.end_unaided()?;
    }
    Ok(())
}

/// Any one node dies, whether it is leaving, joining or staying.
#[test]
fn a_power_cut_at_any_step_of_a_move_ends_by_itself_beside_a_dead_node_and_an_old_disk() -> Ending {
    for (step, dead) in (0..4).flat_map(|step| (0..3).map(move |dead| (step, dead))) {
        let mut story = begin(four(4))?;
        let [a, b, c, d] = story.nodes();
        assert!(story.pay(a, 2, secs(1))?);
        let new = story.replace(d);
        let steps = [Step::Adds(new), Step::Promotes(new), Step::Removes(d), Step::CommitsChange];
        for &it in &steps[..=step] {
            assert!(story.wait_for(a, it, secs(15))?, "{it:?}");
        }
        story.wait(Span::from_millis(1))?;
        story.lose_power(&[[a, d, new][dead]], (b, Loss::SinceBackup))?;
        story.wait(secs(5))?;
        assert!(story.spends_what_was_paid(c)?, "{step} {dead} {:?}", story.replica(c));
        story.end_unaided()?;
    }
    Ok(())
}

/// A majority of the five would share only one replica with the next.
#[test]
fn five_voters_of_a_move_commit_only_on_four() -> Ending {
    let mut story = begin(four(4))?;
    let [a, b, c, d] = story.nodes();
    let new = story.replace(d);
    assert!(story.wait_for(a, Step::Removes(d), secs(15))?);
    story.part(&[c, d], &[a, b, new]);
    assert!(!story.pay(a, 2, secs(3))?);
    story.end_unaided()
}

/// The two that are left share a replica with every quorum. This one takes an operator.
#[test]
fn a_write_off_of_half_of_the_voters_loses_nothing() -> Ending {
    let mut story = begin(four(4))?;
    let [a, b, _, d] = story.nodes();
    story.pay_without(&[d])?;
    [a, b].into_iter().for_each(|node| story.stop(node));
    story.then(Fault::Mend);
    story.wait(secs(6))?;
    assert!(story.write_off(&[a, b])?);
    let Some(Ok(run)) = story.world.last_write_off() else { panic!("{:?}", story.refusal()) };
    assert!(run.plan.loss() < meridian_cluster::write_off::Loss::IfADiskIsOld);
    [a, b].into_iter().for_each(|node| story.restart(node, Loss::Everything));
    story.wait(secs(20))?;
    assert!(story.spends_what_was_paid(d)?);
    story.end(&[])
}
