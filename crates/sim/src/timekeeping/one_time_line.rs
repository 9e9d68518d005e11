//! Masters that cannot all hear each other must not begin a second time line, or slide into one.

use meridian_clock::master::Stage;
use meridian_clock::{Fault, Lie, reminders};
use meridian_time::Reminder;

use super::stories::{Ending, begin_with};
use super::*;

/// Masters that have never served look alike, whether their regions were added or are late to their first start.
#[test]
fn new_regions_that_hear_only_each_other_begin_no_time() -> Ending {
    for (regions, old) in [(3, 0..3), (3, 6..9), (4, 0..6), (4, 0..3)] {
        let mut run = begin_with(3, regions, true, None)?;
        let new = Vec::from_iter((0..3 * regions).filter(|it| !old.contains(it)));
        for &host in &new {
            run.masters.stop(host);
            run.masters.hosts[host].files = Default::default();
        }
        run.run_for(secs(11))?;
        run.step_sources(0..3 * regions, secs(-1));
        run.run_for(secs(3))?;
        run.cut_off(old, secs(20));
        run.reboot(new.clone());
        run.run_for(secs(19))?;
        assert!(matches!(run.stage(new[0]), Stage::TooFewToRestart { .. }));
        run.recover_within(secs(4))?;
        run.run_for(secs(30))?;
    }
    Ok(())
}

impl Run {
    /// In region 0, masters `1..=liars` bear out whichever honest master asks, and each node hears one honest master.
    fn begin_two_faced_lies(&mut self) {
        let liars = 1..=self.masters.layout.liars;
        liars.clone().for_each(|it| self.masters.hosts[it].is_mirror = true);
        let honest = self.masters.of_region(0).into_iter().filter(|it| !liars.contains(it));
        let honest = Vec::from_iter(honest);
        for (place, node) in self.nodes.iter_mut().take(NODES_PER_REGION).enumerate() {
            let unheard = honest.iter().filter(|&&it| it != honest[place % honest.len()]);
            unheard.for_each(|&it| node.cut_until[it] = Timestamp::MAX);
        }
    }

    /// The last master of region 0 hears none but its liars.
    fn cut_off_the_last_honest_master(&mut self) {
        let Layout { masters, liars, .. } = self.masters.layout;
        for other in (0..self.masters.hosts.len()).filter(|it| !(1..=liars).contains(it)) {
            for link in [(other, masters - 1), (masters - 1, other)] {
                self.masters.cuts.insert(link, Timestamp::MAX);
            }
        }
    }
}

/// The step reaches every source but that of region 0's last master. Counters are at the edge of their drift.
#[test]
fn two_faced_liars_do_not_part_the_masters_that_a_step_has_and_has_not_reached() -> Ending {
    for (masters, regions) in [(3, 1), (5, 1), (3, 2)] {
        for (by, is_cut) in
            [1_000, -1_000, 20, -3].into_iter().flat_map(|it| [(it, true), (it, false)])
        {
            let mut run = begin_with(masters, regions, true, None)?;
            let raw = run.masters.raw();
            for (host, it) in run.masters.hosts.iter_mut().enumerate() {
                let is_ahead = (host == masters - 1) == (by < 0);
                it.oscillator.set_drift(raw, DRIFT_PPM_MAX * if is_ahead { 1_000 } else { -1_000 });
            }
            run.begin_two_faced_lies();
            if is_cut {
                run.cut_off_the_last_honest_master();
            }
            run.step_sources(0..masters - 1, millis(by));
            run.step_sources(masters..masters * regions, millis(by));
            run.run_for(secs(200))?;
            run.assert_never_refused();
        }
    }
    Ok(())
}

/// The late master's source is wide, so master 0 can absorb much of the step before it sees that it has left it.
#[test]
fn a_master_allows_for_what_it_has_absorbed_within_a_wide_peers_interval() -> Ending {
    let mut run = begin_with(3, 1, true, None)?;
    run.masters.hosts[2].source.reach = (Span::ZERO, millis(15));
    run.run_for(secs(60))?;
    run.begin_two_faced_lies();
    run.step_sources(0..2, secs(1));
    run.run_for(secs(200))?;
    run.cut_off_the_last_honest_master();
    run.masters.hosts[2].source.reach = (millis(15), Span::ZERO);
    run.run_for(secs(100))
}

/// Each honest master sees what it would if the other were dead and the liar honest, and must then serve for good.
#[test]
#[should_panic(expected = "said had passed")]
fn known_bug_a_two_faced_liar_parts_masters_that_have_no_sources() {
    let mut run = begin_with(3, 1, false, None).unwrap();
    let raw = run.masters.raw();
    run.masters.hosts[0].oscillator.set_drift(raw, 50_000);
    run.masters.hosts[2].oscillator.set_drift(raw, -50_000);
    run.begin_two_faced_lies();
    run.cut_off_the_last_honest_master();
    run.run_for(secs(150)).unwrap();
}

impl Run {
    /// As the nodes of region 0 do. Its masters are the first three.
    fn tell_epoch(&mut self, epoch: u64, retired: Option<u32>) {
        let regions = retired.map(|it| Reminder::RETIRED_REGIONS.start + it);
        for subject in regions.into_iter().chain([Reminder::EPOCH]) {
            let reminder = Reminder { id: Reminder::id("", subject), count: epoch, round: 0 };
            let question = reminders::encode_question(reminder, None);
            (0..3).for_each(|host| drop(self.masters.ask(host, &question, 0)));
        }
    }
}

/// Region 1's masters run on, out of reach. The time that restarts without them is an hour ahead of theirs.
#[test]
fn the_time_restarts_without_a_retired_region_whose_masters_take_it_when_they_return() -> Ending {
    let mut run = begin_with(3, 2, true, None)?;
    run.nodes[NODES_PER_REGION..].iter_mut().for_each(|it| it.is_retired = true);
    run.step_sources(0..6, secs(3_600));
    run.cut_off(3..6, secs(40));
    run.run_for(secs(10))?;
    run.reboot(0..3);
    run.tell_epoch(2, None);
    run.tell_epoch(1, Some(1));
    run.run_for(secs(20))?;
    assert_eq!(run.stage(0), Stage::TooFewToRestart { region: 1 }, "one node's file is old");
    run.tell_epoch(2, Some(1));
    run.recover_within(secs(1))?;
    assert_eq!((run.offset(), run.stage(3)), (Span::ZERO, Stage::Serving));
    run.run_for(secs(12))?;
    assert_eq!(run.stage(3), Stage::Retired);

    run.tell_epoch(3, None);
    for node in NODES_PER_REGION..2 * NODES_PER_REGION {
        run.nodes[node].is_retired = false;
        run.restart_node(node);
    }
    run.run_for(secs(1))?;
    run.recover_within(secs(12))?;
    run.run_for(secs(10))
}

/// Master 0's source steps ahead, master 1 lies along, and master 2 serves out of their reach. Node 0's counter jumps along too.
#[test]
fn one_nodes_clock_does_not_make_a_master_follow_a_liar() -> Ending {
    let mut run = begin_with(3, 1, true, None)?;
    run.cut_off_the_last_honest_master();
    run.run_for(secs(2))?;
    run.nodes[0].cut_until[1..].fill(Timestamp::MAX);
    run.nodes[0].oscillator.jump(millis(200));
    run.nodes[0].broken_until = Some(run.now() + secs(60));
    (run.nodes[1].cut_until[2], run.nodes[2].cut_until[0]) = (Timestamp::MAX, Timestamp::MAX);
    run.step_sources(0..1, millis(200));
    run.masters.inject(1, Fault::Lie(Lie::Offset(millis(200))));
    run.run_for(secs(2))?;
    let offset = run.masters.status(0).unwrap().offset;
    assert!((offset + millis(200)).abs() < millis(1), "it has left its time line: {offset}");
    Ok(())
}

/// Its node and its master know of one region. Another master is dead, and the region's sources have gone ahead unseen.
#[test]
fn a_machine_that_is_put_back_to_before_a_second_region_waits_for_that() -> Ending {
    let mut run = begin_with(3, 2, true, None)?;
    run.marks.sources_part_unseen = true;
    let smear = masters::Smear { from: run.now(), length: secs(200), ppm: 100 };
    run.masters.hosts[..3].iter_mut().for_each(|it| it.source.smears.push(smear));
    run.run_for(secs(200))?;
    run.masters.stop(2);
    let far = run.masters.members.split_off(3);
    run.masters.start(0);
    run.masters.members.extend(far);
    let options = ClientOptions { has_far_regions: false, ..run.clock_options(0) };
    run.nodes[0].client = Client::new(options, run.counter(0));
    run.run_for(secs(30))?;
    assert!(run.read(0).is_some());
    Ok(())
}
