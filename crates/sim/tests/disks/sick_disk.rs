//! One node's disk hangs or is slow, and payments go on. The pauses are judged while the fault lasts.

use meridian_bench::{Config, Load, Mix, Workload};
use meridian_engine::Limits;
use meridian_model::*;
use meridian_sim::{Fault, Hardware, LoadRun, Loss, Options, Shape, Violation, World};
use meridian_time::Span;

const SECOND: Span = Span::from_secs(1);
const WALLETS: u64 = 60;

fn hung(node: NodeId, seconds: i64) -> Fault {
    Fault::SlowDisk { node, length: SECOND * seconds }
}

fn slow(node: NodeId, millis: i64, seconds: i64) -> Fault {
    Fault::SlowSyncs { node, by: Span::from_millis(millis), length: SECOND * seconds }
}

/// The fault strikes after 2 s of `peak`, and ends 4 s later. The node then has 6 s to catch up.
fn under_load(regions: u16, fault: Fault) {
    let hardware = Some(Hardware::default());
    let shape = Shape { regions, nodes: 6, groups: 12, real_store: false, hardware, ..quick() };
    let config = Config::new(Load::Workload(Mix::new(Workload::Peak, 20_000, 10_000.0, 12.0)));
    let mut run = LoadRun::new(shape, config, 1);
    run.faults.push((SECOND * 2, fault));
    let report = run.run().unwrap();
    assert_eq!((report.violations, report.missed), (0, 0), "{report}");
    assert!(report.longest_gap_ms < 1_000.0, "{report}");
    let p99s: Vec<_> = report.timeline.iter().filter_map(|second| second.p99_ms).collect();
    // A leader in another region costs round trips.
    let abroad = if regions > 1 { 3.0 * 60.0 } else { 0.0 };
    assert!(p99s.iter().all(|&p99| p99 <= 1.5 * p99s[0] + abroad), "{p99s:?}");
}

#[test]
fn a_hung_disk_barely_raises_the_p99_of_any_second() {
    under_load(1, hung(0, 4));
    under_load(3, hung(0, 4));
}

#[test]
fn a_slow_disk_barely_raises_the_p99_of_any_second() {
    under_load(1, slow(0, 100, 4));
    under_load(3, slow(0, 100, 4));
}

fn quick() -> Shape {
    Shape { nodes: 4, groups: 8, clock_width: Span::from_micros(250), ..Shape::default() }
}

struct Stage(World);

impl Stage {
    fn new(shape: Shape, seed: u64) -> Result<Self, Violation> {
        let mut world = World::new(shape, seed, Options::default());
        world.run_for(SECOND * 8)?;
        let terms =
            Terms { currency: Currency(*b"EUR"), opening_balance: 1 << 40, overdraft_limit: 0 };
        for wallet in 1..=WALLETS {
            world
                .ask(Endpoint { node: 1, lane: 0 }, Request::Open { terms, wallets: vec![wallet] });
        }
        world.run_for(SECOND * 2)?;
        Ok(Self(world))
    }

    /// Sends a transfer or a read every millisecond through `node`. Returns the longest wait of those
    /// that were served within a second of the last, and how many were not.
    fn load(&mut self, node: NodeId, length: Span) -> Result<(Span, usize), Violation> {
        let (first, world) = (self.0.calls().len(), &mut self.0);
        let end = world.now() + length;
        while world.now() < end {
            let id = world.calls().len() as u64;
            let payer = 1 + scatter(2 * id) % WALLETS;
            let payee = 1 + (payer + scatter(2 * id + 1) % (WALLETS - 1)) % WALLETS;
            let legs = [Leg { wallet: payer, change: -1 }, Leg { wallet: payee, change: 1 }];
            let (legs, wallets) = (legs.into_iter().collect(), [payer].into_iter().collect());
            let request = match id % 3 {
                0 => Request::Balances { wallets, at: ReadAt::Strong },
                _ => Request::Transfer(
                    Transfer::new(id.into(), None, legs, None, "".into()).unwrap(),
                ),
            };
            world.ask(Endpoint { node, lane: 0 }, request);
            world.run_for(Span::from_millis(1))?;
        }
        world.run_for(SECOND)?;
        let waits = world.calls()[first..].iter().map(|call| match &call.end {
            None | Some((_, Reply::Failed(_))) => None,
            Some((end, _)) => Some(*end - call.start),
        });
        let longest = waits.clone().flatten().max().unwrap_or(Span::ZERO);
        Ok((longest, waits.filter(Option::is_none).count()))
    }

    fn led_by(&self, node: NodeId) -> u64 {
        let groups = 0..self.0.topology().sharding.groups;
        groups.filter(|&group| self.0.leader_of(group) == Some(node)).count() as u64
    }

    fn count(&self, path: &str) -> u64 {
        self.0.coverage()[path]
    }

    fn judge(&mut self) -> Result<(), Violation> {
        self.0.run_for(SECOND * 20)?;
        assert_eq!(self.0.unsettled(), None);
        self.0.judge()
    }
}

/// The books are small, so that some requests need history from the disk that hangs.
#[test]
fn a_node_whose_disk_hangs_hands_over_once_and_goes_on_as_a_front() -> Result<(), Violation> {
    let limits = Limits { unsaved_bytes: 1 << 20, ..Limits::default() };
    let mut stage = Stage::new(Shape { limits, ..quick() }, 1)?;
    stage.load(0, SECOND * 4)?;
    let before = |stage: &Stage| (stage.count("elections"), stage.count("handovers"));
    let (led, (elections, handovers)) = (stage.led_by(0), before(&stage));
    assert!(led > 0 && stage.count("checkpoints") > 0);
    stage.0.inject(hung(0, 12));
    let (longest, unserved) = stage.load(0, SECOND * 10)?;
    assert!(longest < SECOND && unserved == 0, "{longest}, and {unserved} were not served");
    assert_eq!((stage.led_by(0), before(&stage)), (0, (elections, handovers + led)));
    stage.judge()?;
    assert_eq!(stage.led_by(0), led);
    Ok(())
}

#[test]
fn all_is_served_and_no_lead_moves_when_all_disks_are_slow_alike() -> Result<(), Violation> {
    for millis in [100, 300, 600] {
        let mut stage = Stage::new(quick(), 1)?;
        let handovers = stage.count("handovers");
        (0..4).for_each(|node| stage.0.inject(slow(node, millis, 7)));
        assert_eq!(stage.load(0, SECOND * 5)?.1, 0, "at {millis} ms");
        assert_eq!(stage.count("handovers"), handovers, "at {millis} ms");
        stage.judge()?;
    }
    Ok(())
}

/// Its peers cannot save their books, so none is fit to be its handover target.
#[test]
fn a_leader_with_no_handover_target_steps_down_when_too_much_waits_for_its_disk()
-> Result<(), Violation> {
    let limits = Limits { unsaved_bytes: 400_000, ..Limits::default() };
    let mut stage = Stage::new(Shape { nodes: 3, groups: 3, limits, ..quick() }, 1)?;
    (1..3).for_each(|node| stage.0.inject(Fault::StuckBooks { node, length: SECOND * 7 }));
    stage.load(0, SECOND * 2)?;
    stage.0.inject(hung(0, 10));
    stage.load(0, SECOND * 3)?;
    assert!(stage.count("leads_dropped") > 0 && stage.led_by(0) == 0);
    let logged = |stage: &Stage| stage.0.replicas_on(0).iter().map(|it| it.last_index).sum::<u64>();
    let before = logged(&stage);
    assert_eq!(stage.load(0, SECOND * 3)?.1, 0);
    assert_eq!(logged(&stage), before, "it takes no more entries");
    stage.judge()
}

/// Checkpoints here take no time, so one is often ahead of the log when the power fails.
#[test]
fn a_power_cut_loses_nothing_that_was_applied_ahead_of_the_disk() -> Result<(), Violation> {
    let limits = Limits { unsaved_bytes: 100_000, ..Limits::default() };
    let (sync_delay, checkpoint_delay) = (Span::from_millis(30), Span::ZERO);
    let shape = Shape { real_store: false, limits, sync_delay, checkpoint_delay, ..quick() };
    let mut stage = Stage::new(shape, 1)?;
    for round in 0..20 {
        let cut = Fault::Crash { node: round % 4, loss: Loss::Unsynced, length: SECOND };
        let after = Span::from_millis(300 + 7 * i64::from(round));
        // When the disk wakes, the checkpoint is done at once and the log is still busy.
        let length = Span::from_millis(400);
        let stall = Fault::SlowDisk { node: round % 4, length };
        stage.0.inject(Fault::Later { after, fault: Box::new(stall) });
        let after = after + length + Span::from_millis(1);
        stage.0.inject(Fault::Later { after, fault: Box::new(cut) });
        stage.load((round + 1) % 4, SECOND)?;
        stage.0.run_for(SECOND * 3)?;
    }
    assert!(stage.count("applied_unsynced") > 0);
    assert!(stage.count("checkpoints_ahead") > 0);
    stage.judge()
}

/// The leader's disk hangs between the promotion and the removal, which it applies all the same.
#[test]
fn a_removed_replica_is_kept_until_its_removal_is_on_every_voters_disk() -> Result<(), Violation> {
    let mut stage = Stage::new(Shape { groups: 1, ..quick() }, 1)?;
    let wanted = stage.0.topology().placement[0].wanted.clone();
    stage.0.inject(Fault::Retire { node: wanted[2] });
    while stage.count("promotions") == 0 {
        stage.0.run_for(Span::from_millis(5))?;
    }
    stage.0.inject(hung(wanted[0], 10));
    stage.load(wanted[1], SECOND * 8)?;
    assert_eq!((stage.count("removals"), stage.count("replicas_destroyed")), (1, 0));
    stage.judge()?;
    assert_eq!(stage.count("replicas_destroyed"), 1);
    Ok(())
}

/// Otherwise the reads that wait would fill the lane's queue, and it would refuse every transfer.
#[test]
fn a_leader_whose_disk_hangs_only_on_reads_hands_over() -> Result<(), Violation> {
    let limits = Limits { unsaved_bytes: 100_000, ..Limits::default() };
    let shape = Shape { nodes: 3, groups: 1, limits, real_store: false, ..quick() };
    let mut stage = Stage::new(shape, 1)?;
    stage.load(1, SECOND * 4)?;
    let leader = stage.0.leader_of(0).unwrap();
    stage.0.inject(Fault::HungReads { node: leader, group: 0 });
    for _ in 0..30 {
        assert!(stage.finds_the_first_transfer(leader, SECOND)?, "the lookup waits");
        assert_ne!(stage.0.leader_of(0), Some(leader));
    }
    Ok(())
}

impl Stage {
    fn finds_the_first_transfer(&mut self, leader: NodeId, limit: Span) -> Result<bool, Violation> {
        let old = self.0.calls().iter().find_map(|call| match &call.request {
            Request::Transfer(transfer) => Some(transfer.identity),
            _ => None,
        });
        self.0.ask(Endpoint { node: (leader + 1) % 3, lane: 0 }, Request::Lookup(old.unwrap()));
        self.0.run_for(limit)?;
        Ok(matches!(self.0.calls().last().unwrap().reply(), Some(Reply::Lookup(Found::Final(_)))))
    }
}

/// Nothing is written meanwhile, so the lane has no late write to tell it of the fault.
#[test]
fn a_quiet_leader_whose_disk_hangs_hands_over_for_a_read_of_old_history() -> Result<(), Violation> {
    let limits = Limits { unsaved_bytes: 100_000, ..Limits::default() };
    let mut stage = Stage::new(Shape { nodes: 3, groups: 1, limits, ..quick() }, 1)?;
    stage.load(1, SECOND * 4)?;
    let leader = stage.0.leader_of(0).unwrap();
    stage.0.inject(Fault::Crash { node: leader, loss: Loss::Unsynced, length: SECOND });
    stage.0.run_for(SECOND * 15)?;
    assert_eq!(stage.0.leader_of(0), Some(leader));

    stage.0.inject(hung(leader, 5));
    let paged_in = stage.count("paged_in");
    assert!(stage.finds_the_first_transfer(leader, SECOND)?);
    assert!(stage.count("paged_in") > paged_in, "the lookup must need the disk");
    stage.judge()
}

#[test]
fn a_full_line_for_the_disk_keeps_out_no_read_of_the_present() -> Result<(), Violation> {
    let limits = Limits { unsaved_bytes: 100_000, requests: 8, ..Limits::default() };
    let shape = Shape { nodes: 3, groups: 1, limits, real_store: false, ..quick() };
    let mut stage = Stage::new(shape, 1)?;
    stage.load(1, SECOND * 4)?;
    let leader = stage.0.leader_of(0).unwrap();
    stage.0.inject(Fault::HungReads { node: leader, group: 0 });
    let (paged_in, front) = (stage.count("paged_in"), |it| Endpoint { node: it % 3, lane: 0 });
    for id in 0..16 {
        stage.0.ask(front(leader + id % 2), Request::Lookup(Identity { owner: 1, id: id.into() }));
    }
    stage.0.run_for(Span::from_millis(20))?;
    assert_eq!(stage.count("paged_in") - paged_in, 8, "the line must be full");
    let wallets = [1].into_iter().collect();
    stage.0.ask(front(leader + 2), Request::Balances { wallets, at: ReadAt::Strong });
    stage.0.run_for(Span::from_millis(20))?;
    let reply = stage.0.calls().last().unwrap().reply();
    assert!(matches!(reply, Some(Reply::Balances { .. })), "{reply:?}");
    assert_eq!(stage.0.leader_of(0), Some(leader));
    Ok(())
}
