//! The ways round the rules that keep a restored leader's second entry from passing for the first:
//! restores that no clock shows, frames with no date, and peers that cannot compare.

use meridian_engine::{GroupStatus, Limits, Role, Safeguard};
use meridian_model::{Currency, Endpoint, NodeId, ReadAt, Request, Terms};
use meridian_sim::{Cut, Fault, Loss, Options, Shape, Sickness, Violation, World};
use meridian_time::Span;

use crate::story::{Ending, Story, secs, without};

const UNDONE: Span = secs(3);

const fn ms(count: i64) -> Span {
    Span::from_millis(count)
}

fn one_group() -> Shape {
    Shape { groups: 1, ..Shape::default() }
}

/// The leader has confirmed a transfer that the third node missed, and is about to be put back. Another was
/// on its way all the while, and will come 10 ms later. So will a request from any node that has no replica.
fn on_the_brink(shape: Shape, options: Options) -> Result<Story, Violation> {
    on_the_brink_of(|| Story::begin_in(shape, options))
}

fn on_the_brink_of(begin: impl Fn() -> Result<Story, Violation>) -> Result<Story, Violation> {
    let tell = || {
        let mut story = begin()?;
        let nodes @ [leader, _, third] = story.nodes();
        story.read(leader);
        story.wait(ms(20))?;
        story.delay(third, leader, UNDONE + ms(40));
        for node in story.world.node_ids().filter(|it| !nodes.contains(it)) {
            let terms =
                Terms { currency: Currency(*b"EUR"), opening_balance: 0, overdraft_limit: 0 };
            story.delay(node, leader, UNDONE + ms(60));
            story.world.ask(Endpoint { node, lane: 0 }, Request::Open { terms, wallets: vec![4] });
        }
        story.pay(third, 3, ms(30)).map(|_| story)
    };
    let (mut story, copy) = (tell()?, tell()?);
    let (nodes, revert_at) = (story.nodes::<3>(), story.world.now() + UNDONE);
    story.world.take_snapshot_from(nodes[0], copy.world);
    let senders = Vec::from_iter(story.world.node_ids().filter(|it| !nodes[..2].contains(it)));
    story.mute(&senders, &nodes[..2]);
    story.mute(&nodes[..2], &nodes[2..]);
    assert!(story.pay(nodes[0], 2, secs(1))?);
    story.wait(revert_at - story.world.now())?;
    Ok(story)
}

fn deafen(story: &mut Story, node: NodeId) {
    story.then(Fault::SlowTime { node, lag: secs(100), length: secs(2) });
}

fn revert(story: &mut Story, node: NodeId) -> Ending {
    story.then(Fault::Revert { node });
    await_second_entry(story, node)
}

fn await_second_entry(story: &mut Story, node: NodeId) -> Ending {
    let last_index = |story: &Story| story.replica(node).unwrap().last_index;
    let before = last_index(story);
    assert!(
        story.wait_until(ms(50), |it| last_index(it) > before)?,
        "it has logged a second entry"
    );
    Ok(())
}

fn revert_and_step_back(story: &mut Story, node: NodeId) -> Ending {
    story.then(Fault::Revert { node });
    let step = |offset| Fault::StepSources { offset, within: Span::ZERO };
    story.then(step(UNDONE * -1));
    story.then(Fault::Later { after: secs(20), fault: Box::new(step(Span::ZERO)) });
    await_second_entry(story, node)
}

/// The leader has heard of a time that is ahead of its clock, so only a message dates its frames.
#[test]
fn the_frame_that_ends_a_stream_lets_no_second_entry_pass() -> Ending {
    let mut story = on_the_brink(Shape { nodes: 4, ..one_group() }, Options::default())?;
    let [leader, second, third] = story.nodes();
    let ask_the_time = |story: &mut Story, times| {
        (0..times).try_for_each(|_| {
            story.world.ask(Endpoint { node: third, lane: 0 }, Request::Now);
            story.wait(ms(1))
        })
    };
    story.stop(second);
    ask_the_time(&mut story, 8)?;
    let outsider = story.world.node_ids().find(|it| !story.nodes::<3>().contains(it));
    story.stop(outsider.unwrap());
    story.wait(ms(1))?;
    story.then(Fault::Mend);
    deafen(&mut story, leader);
    revert(&mut story, leader)?;
    ask_the_time(&mut story, 200)?;
    story.mute(&[third], &[leader]);
    story.wait(secs(5))?;
    [second, outsider.unwrap()].into_iter().for_each(|node| story.start(node));
    story.end(&[])
}

/// Under stock servers its peers remember the undone time, and it runs while it asks them.
fn with_the_counter_set_forward(is_remembered: bool) -> Ending {
    let shape = Shape { stock_masters: true, ..one_group() };
    let tell = || Story::begin_in(shape, Options::default());
    let (mut story, copy) = (tell()?, tell()?);
    let [leader, second, third] = story.nodes();
    story.world.take_snapshot_from(leader, copy.world);
    story.part(&[third], &[leader, second]);
    assert!(story.pay(leader, 2, secs(1))?);
    story.wait(UNDONE)?;
    story.then(Fault::Mend);
    story.delay(second, leader, ms(100));
    if !is_remembered {
        story.stop(second);
        story.wait(ms(1))?;
    }
    let counter = story.world.counter(leader);
    story.then(Fault::Revert { node: leader });
    story.then(Fault::Jump { node: leader, by: counter - story.world.counter(leader) });
    story.pay(leader, 3, Span::ZERO)?;
    await_second_entry(&mut story, leader)?;
    story.wait(secs(5))?;
    if !is_remembered {
        story.start(second);
    }
    story.end(&[])
}

#[test]
fn a_leader_whose_counter_was_set_forward_sends_no_entry_until_its_peers_have_answered() -> Ending {
    with_the_counter_set_forward(true)
}

/// The one peer that is up has heard nothing in the undone time.
#[test]
#[should_panic(expected = "OneLog")]
fn known_bug_a_follower_takes_the_second_entry_of_a_restore_that_no_machine_remembers() {
    with_the_counter_set_forward(false).unwrap();
}

/// The sources step back by as much as the leader. Either it or the follower then misses its masters.
fn with_an_equal_step(stock_masters: bool, is_follower_deaf: bool, is_heard: bool) -> Ending {
    let mut story = on_the_brink(Shape { stock_masters, ..one_group() }, Options::default())?;
    let [leader, second, third] = story.nodes();
    story.stop(second);
    story.wait(ms(1))?;
    story.then(Fault::Mend);
    if !is_heard {
        story.mute(&[third], &[leader]);
    }
    story.then(Fault::SlowTime { node: leader, lag: secs(100), length: ms(15) });
    deafen(&mut story, if is_follower_deaf { third } else { leader });
    revert_and_step_back(&mut story, leader)?;
    story.wait(secs(5))?;
    story.start(second);
    story.end(&[])
}

/// Its frames are on time for a follower that has taken the step.
#[test]
fn a_step_back_by_as_much_lets_no_second_entry_pass() -> Ending {
    [true, false].into_iter().try_for_each(|is_heard| with_an_equal_step(false, false, is_heard))
}

/// Its frames are late, but the masters bear out its clock.
#[test]
fn nor_if_the_follower_has_missed_the_step() -> Ending {
    [true, false].into_iter().try_for_each(|is_stock| with_an_equal_step(is_stock, true, true))
}

/// The leader hears only stock servers, and to the follower it is behind a slow link.
#[test]
fn nor_if_that_follower_is_unheard_too() -> Ending {
    [true, false].into_iter().try_for_each(|is_stock| with_an_equal_step(is_stock, true, false))
}

/// Only the leader's stock servers have stepped as yet, so the follower's bear out that its frames are merely late.
#[test]
fn nor_if_the_followers_servers_take_the_step_later() -> Ending {
    let shape = Shape { regions: 3, wan_delay: ms(1), stock_masters: true, ..Shape::default() };
    let tell = || {
        let mut story = Story::begin_in(shape, Options::default())?;
        let front = Endpoint { node: story.nodes::<3>()[0], lane: 0 };
        let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 0, overdraft_limit: 0 };
        for wallet in [6, 9] {
            story.world.ask(front, Request::Open { terms, wallets: vec![wallet] });
        }
        story.wait(secs(8))?;
        let [leader, _, third] = story.nodes();
        story.delay(third, leader, UNDONE + ms(45));
        story.pay_from(third, (3, 9), ms(30)).map(|_| story)
    };
    let (mut story, copy) = (tell()?, tell()?);
    let ([leader, second, third], revert_at) = (story.nodes(), story.world.now() + UNDONE);
    story.world.take_snapshot_from(leader, copy.world);
    story.part(&[third], &[leader, second]);
    assert!(story.pay_from(leader, (3, 6), secs(1))?);
    story.wait(revert_at - story.world.now())?;
    story.stop(second);
    story.wait(ms(5))?;
    story.then(Fault::Mend);
    story.mute(&[third], &[leader]);
    story.then(Fault::SlowTime { node: leader, lag: secs(100), length: ms(15) });
    story.then(Fault::Revert { node: leader });
    let (region, offset) =
        (story.world.topology().nodes[usize::from(leader)].region.into(), (UNDONE + ms(5)) * -1);
    story.then(Fault::StepMasters { region, masters: (0..5).collect(), offset });
    await_second_entry(&mut story, leader)?;
    for (after, offset) in [(3, offset), (20, Span::ZERO)] {
        story.wait(secs(after))?;
        story.then(Fault::StepSources { offset, within: Span::ZERO });
    }
    story.start(second);
    story.end(&[])
}

/// Its masters last answered at a reading that now lies ahead, and so would seem later than the leader's word.
#[test]
fn nor_if_the_counter_of_that_follower_jumps_back() -> Ending {
    for after in [ms(1), ms(300)] {
        let shape = Shape { stock_masters: true, ..one_group() };
        let mut story = on_the_brink(shape, Options::default())?;
        let [leader, second, third] = story.nodes();
        story.stop(second);
        story.wait(ms(1))?;
        story.then(Fault::Mend);
        story.then(Fault::Sick {
            node: third,
            sickness: Sickness::Late(secs(1)),
            length: secs(10),
        });
        story.then(Fault::SlowTime { node: leader, lag: secs(100), length: ms(15) });
        story.then(Fault::SlowTime { node: third, lag: secs(100), length: secs(8) });
        let fault = Box::new(Fault::Jump { node: third, by: secs(-2) });
        story.then(Fault::Later { after, fault });
        revert_and_step_back(&mut story, leader)?;
        story.wait(secs(12))?;
        story.start(second);
        story.end(&[])?;
    }
    Ok(())
}

/// The sources have lately stepped back by so much, and the third node may have rebooted since.
fn after_a_step_back(by: Span, has_rebooted: bool) -> Result<Story, Violation> {
    on_the_brink_of(|| {
        let mut story = Story::begin_in(one_group(), Options::default())?;
        let [_, _, third] = story.nodes();
        story.then(Fault::StepSources { offset: by * -1, within: Span::ZERO });
        story.wait(secs(20))?;
        if has_rebooted {
            story.restart(third, Loss::Unsynced);
        }
        story.wait(secs(20))?;
        story.read(third);
        story.wait(secs(1)).map(|()| story)
    })
}

/// The leader hears no master, and nothing from the follower until that has taken the step.
fn with_a_hidden_restore(mut story: Story, earlier_step: Span, delay: Span) -> Ending {
    let [leader, second, third] = story.nodes();
    story.stop(second);
    story.wait(ms(1))?;
    story.then(Fault::Mend);
    let cut = Cut { from: vec![third], to: vec![leader], delays: false };
    story.then(Fault::Cut { cut, length: ms(300) });
    story.then(Fault::Sick { node: third, sickness: Sickness::Late(delay), length: secs(10) });
    story.then(Fault::SlowTime { node: leader, lag: secs(100), length: secs(8) });
    story.then(Fault::Revert { node: leader });
    let step = |offset| Fault::StepSources { offset, within: Span::ZERO };
    story.then(step((earlier_step + UNDONE) * -1));
    story.then(Fault::Later { after: secs(20), fault: Box::new(step(Span::ZERO)) });
    await_second_entry(&mut story, leader)?;
    story.wait(secs(12))?;
    story.start(second);
    story.end(&[])
}

/// By the time that they arrive, the follower's old line is no longer ahead of the leader's clock.
#[test]
fn nor_if_the_followers_frames_take_as_long_as_was_undone() -> Ending {
    with_a_hidden_restore(on_the_brink(one_group(), Options::default())?, Span::ZERO, UNDONE)?;
    with_a_hidden_restore(after_a_step_back(secs(5), false)?, secs(5), UNDONE)
}

/// The leader's old line is from that step, and is above the follower's own even after the restore.
#[test]
fn nor_if_the_follower_has_rebooted_since_an_earlier_step() -> Ending {
    [UNDONE, secs(5)]
        .into_iter()
        .try_for_each(|by| with_a_hidden_restore(after_a_step_back(by, true)?, by, Span::ZERO))
}

/// What it had learnt of the leader's old line went with its process.
#[test]
fn nor_if_it_has_rebooted_and_then_restarted() -> Ending {
    [UNDONE, secs(5)].into_iter().try_for_each(|by| {
        let mut story = after_a_step_back(by, true)?;
        let [_, _, third] = story.nodes();
        story.then(Fault::Kill { node: third, loss: Loss::Unsynced, length: Span::ZERO });
        with_a_hidden_restore(story, by, Span::ZERO)
    })
}

/// So little is undone that the follower's frames, which take 80 ms, do not seem to come from the leader's future.
#[test]
fn nor_if_very_little_was_undone() -> Ending {
    let (shape, undone) = (Shape { stock_masters: true, ..one_group() }, ms(160));
    let tell = || {
        let mut story = Story::begin_in(shape, Options::default())?;
        let [leader, _, third] = story.nodes();
        story.read(leader);
        story.wait(ms(20))?;
        story.delay(third, leader, undone + ms(40));
        story.pay(third, 3, ms(30)).map(|_| story)
    };
    let (mut story, copy) = (tell()?, tell()?);
    let ([leader, second, third], revert_at) = (story.nodes(), story.world.now() + undone);
    story.world.take_snapshot_from(leader, copy.world);
    story.part(&[third], &[leader, second]);
    assert!(story.pay(leader, 2, ms(100))?);
    story.wait(revert_at - story.world.now())?;
    story.stop(second);
    story.wait(ms(1))?;
    story.then(Fault::Mend);
    let sickness = Sickness::Late(ms(80));
    story.then(Fault::Sick { node: third, sickness, length: secs(3) });
    story.then(Fault::SlowTime { node: leader, lag: secs(100), length: ms(15) });
    deafen(&mut story, third);
    story.then(Fault::Revert { node: leader });
    story.then(Fault::StepSources { offset: undone * -1, within: Span::ZERO });
    await_second_entry(&mut story, leader)?;
    story.wait(secs(5))?;
    story.then(Fault::StepSources { offset: Span::ZERO, within: Span::ZERO });
    story.start(second);
    story.end(&[])
}

/// The leader logs two entries and is restarted, and so are its peers. None is elected meanwhile.
fn with_a_tail_to_compare(limits: Limits, options: Options) -> Ending {
    let shape = Shape { nodes: 4, limits, checkpoint_delay: ms(1), ..one_group() };
    let mut story = on_the_brink(shape, options)?;
    let [leader, second, third] = story.nodes();
    story.stop(second);
    story.wait(ms(1))?;
    deafen(&mut story, leader);
    revert(&mut story, leader)?;
    story.stop(third);
    story.wait(ms(50))?;
    story.restart(leader, Loss::Unsynced);
    story.then(Fault::Mend);
    [second, third].into_iter().for_each(|node| story.start(node));
    story.end(&[])
}

#[test]
fn a_restored_leader_must_compare_its_tail() {
    let story = |options| with_a_tail_to_compare(Limits::default(), options);
    assert_eq!(story(Options::default()), Ok(()));
    assert!(without(Safeguard::OwnTail, story).is_some());
}

/// The one peer that had the first entries keeps them only in its checkpoint, and its next would follow either.
#[test]
fn a_restored_leader_drops_a_tail_that_its_peers_can_no_longer_compare() -> Ending {
    let limits = Limits { unsaved_bytes: 400, retained_bytes: 0, ..Limits::default() };
    with_a_tail_to_compare(limits, Options::default())
}

/// A transfer is confirmed while the third node is down, and the second keeps it only in its checkpoint. The leader
/// reboots before it has saved that it was committed. Returns once the leader has had the second's report.
fn with_a_tail_in_a_checkpoint() -> Result<Story, Violation> {
    let limits = Limits { unsaved_bytes: 1, retained_bytes: 0, ..Limits::default() };
    let shape = Shape { limits, checkpoint_delay: ms(1), ..one_group() };
    let mut story = Story::begin_in(shape, Options::default())?;
    let [leader, second, third] = story.nodes();
    story.then(Fault::BackUp { node: second });
    story.stop(third);
    story.read(leader);
    story.wait(ms(20))?;
    story.then(Fault::StuckBooks { node: leader, length: secs(2) });
    assert!(story.pay(leader, 2, secs(1))?);
    story.wait(ms(300))?;
    story.stop(leader);
    story.wait(secs(3))?;
    story.start(leader);
    story.wait(secs(3))?;
    Ok(story)
}

#[test]
fn a_former_leader_keeps_its_tail_while_only_one_peer_has_it() -> Ending {
    let mut story = with_a_tail_in_a_checkpoint()?;
    let [_, second, third] = story.nodes();
    story.restart(second, Loss::SinceBackup);
    story.wait(secs(1))?;
    story.start(third);
    story.end(&[])
}

#[test]
fn so_it_does_when_an_operator_releases_it() -> Ending {
    let mut story = with_a_tail_in_a_checkpoint()?;
    let [leader, second, third] = story.nodes();
    story.mute(&[second], &[leader]);
    story.then(Fault::Release { node: leader, group: 0 });
    story.wait(ms(1))?;
    story.restart(second, Loss::SinceBackup);
    story.then(Fault::Mend);
    story.start(third);
    story.end(&[])
}

/// The third node reports, and dies before it has caught up.
#[test]
fn a_leader_that_keeps_its_tail_says_whom_it_waits_for() -> Ending {
    let mut story = with_a_tail_in_a_checkpoint()?;
    let [leader, second, third] = story.nodes();
    story.then(Fault::Pause { node: second, length: secs(3) });
    story.start(third);
    story.wait(secs(2))?;
    story.stop(third);
    story.wait(secs(10))?;
    assert_eq!(story.replica(leader).unwrap().waiting_for, [third]);
    story.then(Fault::Release { node: leader, group: 0 });
    story.wait(secs(5))?;
    assert!(story.pay_from(leader, (3, 1), secs(5))?);
    story.start(third);
    story.end(&[])
}

/// To the two that are up, the leader has merely rebooted, and may have the last copy of a confirmed transfer.
fn release_a_restored_leader(stock_masters: bool, reboots: usize) -> Ending {
    let mut story = on_the_brink(Shape { stock_masters, ..one_group() }, Options::default())?;
    let [leader, second, _] = story.nodes();
    story.stop(second);
    story.wait(ms(1))?;
    deafen(&mut story, leader);
    revert(&mut story, leader)?;
    story.wait(ms(20))?;
    for _ in 0..reboots {
        story.restart(leader, Loss::Unsynced);
        story.then(Fault::Mend);
        story.wait(secs(10))?;
    }
    if reboots == 0 {
        story.then(Fault::Mend);
        story.wait(secs(10))?;
    }
    assert_eq!(story.replica(leader).unwrap().waiting_for, [second]);
    story.then(Fault::Release { node: leader, group: 0 });
    story.wait(secs(5))?;
    story.start(second);
    story.end(&[])
}

#[test]
fn a_restored_leader_is_not_released_while_its_masters_remember_more_than_its_disk() -> Ending {
    (0..3).try_for_each(|reboots| release_a_restored_leader(false, reboots))
}

#[test]
#[should_panic(expected = "OneLog")]
fn known_bug_a_release_of_a_restored_leader_that_no_master_remembers_keeps_its_second_entry() {
    release_a_restored_leader(true, 0).unwrap();
}

/// The way out, if the voter that has the transfer is gone for good, is to say so.
#[test]
fn a_disk_from_a_backup_is_not_released_and_a_write_off_ends_its_wait() -> Ending {
    let mut story = Story::begin_in(one_group(), Options::default())?;
    let [leader, restored, third] = story.nodes();
    story.then(Fault::BackUp { node: restored });
    story.wait(secs(3))?;
    story.stop(leader);
    story.restart(restored, Loss::SinceBackup);
    story.wait(secs(10))?;
    story.then(Fault::Release { node: restored, group: 0 });
    story.wait(secs(5))?;
    assert_eq!(story.replica(restored).unwrap().role, Role::Recovering);
    assert!(story.write_off(&[restored], &[leader])?);
    story.wait(secs(5))?;
    assert!(story.pay(third, 2, secs(5))?);

    // It has caught up since, so its disk is a good one again.
    story.restart(restored, Loss::Unsynced);
    story.wait(secs(10))?;
    assert_eq!(story.replica(restored).unwrap().role, Role::Recovering);
    story.then(Fault::Release { node: restored, group: 0 });
    story.wait(secs(5))?;
    assert!(story.pay_from(third, (3, 1), secs(5))?);
    story.start(leader);
    story.end(&[])
}

/// Every frame is late there, and waits for the masters of both ends.
#[test]
fn under_stock_servers_slow_links_still_carry_transfers() -> Ending {
    let shape =
        Shape { regions: 3, groups: 3, wan_delay: ms(110), stock_masters: true, ..one_group() };
    let mut story = Story { world: World::new(shape, 1, Options::default()) };
    let [node, _, _] = story.nodes();
    story.wait(secs(25))?;
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 1_000, overdraft_limit: 0 };
    for wallet in 1..=3 {
        story.world.ask(Endpoint { node, lane: 0 }, Request::Open { terms, wallets: vec![wallet] });
    }
    story.wait(secs(5))?;
    assert!(story.pay(node, 2, secs(2))?);
    story.end(&[])
}

/// The leader is one of the transfer's witnesses, so the link is held only once that question has left.
fn pay_late(story: &mut Story, sender: NodeId, leader: NodeId, delay: Span) -> Ending {
    let rounds = story.world.coverage()["witness_rounds"];
    story.pay(sender, 3, Span::ZERO)?;
    while story.world.coverage()["witness_rounds"] == rounds {
        story.wait(Span::from_micros(10))?;
    }
    story.delay(sender, leader, delay);
    story.wait(ms(30))
}

/// As the front, the leader would ask the late sender to witness, which would then know of the undone time.
fn pay_at_a_learner(story: &mut Story, learner: NodeId, limit: Span) -> Ending {
    let before = story.replica(learner).unwrap().last_index;
    story.pay(learner, 2, limit)?;
    assert!(story.replica(learner).unwrap().last_index > before, "it has the first entry");
    Ok(())
}

/// The first entry reached only a learner, which is down while the leader compares its tail with the voters'.
#[test]
fn a_restored_leader_waits_to_compare_its_tail_with_a_learner() -> Ending {
    let undone = ms(400);
    let tell = || {
        let mut story = Story::begin_in(Shape { nodes: 6, ..one_group() }, Options::default())?;
        let nodes @ [leader, second, third] = story.nodes();
        story.then(Fault::Retire { node: third });
        let others = Vec::from_iter(story.world.node_ids().filter(|it| !nodes.contains(it)));
        let is_filled = |it: &Story, node| it.replica(node).is_some_and(|it| it.last_index > 0);
        assert!(story.wait_until(secs(30), |it| others.iter().any(|&node| is_filled(it, node)))?);
        [second, third].into_iter().for_each(|node| story.stop(node));
        let learner = story.replica(leader).unwrap().learners[0];
        let sender = *others.iter().find(|&&it| it != learner).unwrap();
        story.read(sender);
        story.wait(ms(20))?;
        pay_late(&mut story, sender, leader, undone + ms(40))?;
        Ok((story, nodes, learner))
    };
    let ((mut story, [leader, second, third], learner), copy) = (tell()?, tell()?.0);
    let revert_at = story.world.now() + undone;
    story.world.take_snapshot_from(leader, copy.world);
    pay_at_a_learner(&mut story, learner, undone)?;
    story.wait(revert_at - story.world.now())?;
    story.stop(learner);
    deafen(&mut story, leader);
    revert(&mut story, leader)?;
    story.wait(ms(20))?;
    story.restart(leader, Loss::Unsynced);
    [second, third].into_iter().for_each(|node| story.start(node));
    story.wait(secs(5))?;
    assert!(story.replica(leader).unwrap().waiting_for.contains(&learner));
    story.start(learner);
    story.end(&[])
}

fn is_recovering(story: &Story, node: NodeId) -> bool {
    story.replica(node).is_none_or(|it| it.role == Role::Recovering)
}

fn leads(story: &Story, node: NodeId) -> bool {
    story.replica(node).is_some_and(|it| it.role == Role::Leader)
}

/// The third node has the transfer only in memory when it reports, and loses power.
#[test]
fn a_former_leader_keeps_its_tail_until_the_others_have_saved_it() -> Ending {
    let limits = Limits { unsaved_bytes: 1, retained_bytes: 0, ..Limits::default() };
    let shape = Shape { limits, checkpoint_delay: ms(1), ..one_group() };
    let mut story = Story::begin_in(shape, Options::default())?;
    let [leader, second, third] = story.nodes();
    story.then(Fault::BackUp { node: second });
    story.part(&[third], &[leader, second]);
    story.read(leader);
    story.wait(ms(20))?;
    story.then(Fault::StuckBooks { node: leader, length: secs(2) });
    story.then(Fault::StuckBooks { node: second, length: secs(10) });
    assert!(story.pay(leader, 2, secs(1))?);
    story.wait(ms(300))?;
    story.restart(leader, Loss::Unsynced);
    story.then(Fault::Mend);
    story.part(&[second], &[leader, third]);
    story.wait(secs(3))?;
    story.then(Fault::Mend);
    story.mute(&[second], &[leader]);
    while story.replica(second).unwrap().role != Role::Elected {
        story.wait(Span::from_micros(20))?;
    }
    story.then(Fault::SlowDisk { node: third, length: secs(12) });
    story.wait(secs(8))?;
    let (end, its) = (story.replica(leader).unwrap().last_index, story.replica(third).unwrap());
    assert!(its.saved_index < end && end < its.last_index);
    story.then(Fault::Mend);
    let has_dropped = |it: GroupStatus| it.saved_index.min(it.last_index) < end;
    assert!(!story.wait_until(secs(2), |it| has_dropped(it.replica(leader).unwrap()))?);
    story.restart(second, Loss::SinceBackup);
    story.restart(third, Loss::Unsynced);
    story.end(&[])
}

/// The third node has nothing to compare when it reports, and then gets the first entries. By the time
/// that the second reports, its log begins far beyond them.
#[test]
fn a_restored_leader_drops_a_tail_that_a_peer_has_left_far_behind() -> Ending {
    let limits = Limits { unsaved_bytes: 16_000, retained_bytes: 0, ..Limits::default() };
    let shape = Shape { limits, checkpoint_delay: ms(1), ..one_group() };
    let mut story = on_the_brink(shape, Options::default())?;
    let [leader, second, third] = story.nodes();
    story.then(Fault::Mend);
    story.part(&[second], &[leader, third]);
    deafen(&mut story, leader);
    revert(&mut story, leader)?;
    story.wait(ms(20))?;
    story.restart(leader, Loss::Unsynced);
    story.then(Fault::StuckBooks { node: third, length: secs(30) });
    story.wait(secs(5))?;
    story.then(Fault::Mend);
    story.part(&[leader], &[second, third]);
    assert!(story.wait_until(secs(5), |it| leads(it, second))?);
    for to in 100..150 {
        story.pay_from(second, (3, to), secs(1))?;
    }
    story.part(&[second], &[third]);
    story.wait(secs(3))?;
    story.then(Fault::Mend);
    story.part(&[third], &[leader, second]);
    story.wait_until(secs(3), |it| !is_recovering(it, leader))?;
    story.stop(second);
    story.then(Fault::Mend);
    story.wait(secs(5))?;
    story.start(second);
    story.end(&[])
}

/// A write-off of the third node says nothing of the leader's disk.
#[test]
fn a_restored_leader_keeps_no_second_entry_at_a_write_off() -> Ending {
    let limits = Limits { unsaved_bytes: 400, retained_bytes: 0, ..Limits::default() };
    let shape = Shape { nodes: 4, limits, checkpoint_delay: ms(1), ..one_group() };
    let mut story = on_the_brink(shape, Options::default())?;
    let [leader, second, third] = story.nodes();
    story.stop(second);
    story.wait(ms(1))?;
    deafen(&mut story, leader);
    revert(&mut story, leader)?;
    story.stop(third);
    story.wait(ms(50))?;
    story.restart(leader, Loss::Unsynced);
    story.then(Fault::Mend);
    story.start(second);
    story.wait(secs(15))?;
    story.write_off(&[leader, second], &[third])?;
    story.wait(secs(5))?;
    story.then(Fault::Start { node: third, loss: Loss::Everything });
    story.end(&[third])
}

#[test]
fn a_tail_in_a_checkpoint_needs_no_operator_after_a_power_cut() -> Ending {
    let mut story = with_a_tail_in_a_checkpoint()?;
    let [leader, second, third] = story.nodes();
    story.restart(leader, Loss::Unsynced);
    story.restart(second, Loss::Unsynced);
    story.start(third);
    story.wait(secs(6))?;
    assert_eq!(story.world.unsettled(), None);
    story.end(&[])
}

/// The leader then has the only copy, and must not wait for the third node to get one.
#[test]
fn a_tail_in_a_checkpoint_serves_again_when_that_peer_is_emptied() -> Ending {
    let mut story = with_a_tail_in_a_checkpoint()?;
    let [_, second, third] = story.nodes();
    story.restart(second, Loss::Everything);
    story.start(third);
    story.end(&[])
}

/// A transfer is confirmed by the first three of five, and the leader reboots. The last two have yet to catch up.
fn with_a_tail_in_a_checkpoint_of_five(is_third_up: bool) -> Result<Story, Violation> {
    let limits = Limits { unsaved_bytes: 1, retained_bytes: 0, ..Limits::default() };
    let shape = Shape { nodes: 5, replicas: 5, limits, checkpoint_delay: ms(1), ..one_group() };
    let mut story = Story::begin_in(shape, Options::default())?;
    let [leader, second, third, fourth, fifth] = story.nodes();
    [second, third].into_iter().for_each(|node| story.then(Fault::BackUp { node }));
    story.part(&[fourth, fifth], &[leader, second, third]);
    story.read(leader);
    story.wait(ms(20))?;
    story.then(Fault::StuckBooks { node: leader, length: secs(2) });
    assert!(story.pay(leader, 2, secs(1))?);
    story.wait(ms(300))?;
    if !is_third_up {
        story.stop(third);
    }
    story.restart(leader, Loss::Unsynced);
    story.then(Fault::Mend);
    story.part(&[fourth, fifth], &[second, third]);
    story.wait(secs(5))?;
    Ok(story)
}

#[test]
fn of_five_a_former_leader_keeps_its_tail_while_two_peers_lack_it() -> Ending {
    let mut story = with_a_tail_in_a_checkpoint_of_five(true)?;
    let [_, second, third, _, _] = story.nodes();
    [second, third].into_iter().for_each(|node| story.restart(node, Loss::SinceBackup));
    story.end(&[])
}

/// One more disk may go bad, and the other three do not need the leader.
#[test]
fn so_it_does_when_one_of_five_is_written_off() -> Ending {
    let mut story = with_a_tail_in_a_checkpoint_of_five(false)?;
    let [leader, second, third, _, _] = story.nodes();
    story.then(Fault::Start { node: third, loss: Loss::Everything });
    story.wait(secs(15))?;
    assert!(story.write_off(&[leader], &[third])?);
    story.restart(second, Loss::SinceBackup);
    story.end(&[third])
}

/// The leader has had that node's report, so it may have no need of the write-off.
#[test]
fn and_when_that_one_is_emptied_after_it_has_reported() -> Ending {
    let mut story = with_a_tail_in_a_checkpoint_of_five(true)?;
    let [leader, second, third, _, _] = story.nodes();
    story.restart(third, Loss::Everything);
    story.wait(secs(15))?;
    story.then(Fault::WriteOff { node: leader, group: 0, lost: vec![third] });
    story.wait(secs(3))?;
    story.restart(second, Loss::SinceBackup);
    story.end(&[third])
}

/// The two that never led cannot elect a leader without one of the two that did.
#[test]
fn two_former_leaders_do_not_leave_a_write_off_to_each_other() -> Ending {
    let limits = Limits { unsaved_bytes: 1, retained_bytes: 0, ..Limits::default() };
    let shape = Shape { nodes: 5, replicas: 5, limits, checkpoint_delay: ms(1), ..one_group() };
    let mut story = Story::begin_in(shape, Options::default())?;
    let (mut rest, mut former) = (story.nodes::<5>().to_vec(), vec![]);
    for legs in [(1, 2), (2, 3)] {
        let leader = rest.remove(rest.iter().position(|&it| leads(&story, it)).unwrap());
        story.read(leader);
        story.wait(ms(20))?;
        story.then(Fault::StuckBooks { node: leader, length: secs(2) });
        assert!(story.pay_from(leader, legs, secs(1))?);
        story.wait(ms(300))?;
        story.stop(leader);
        former.push(leader);
        story.wait(secs(3))?;
    }
    story.stop(rest[0]);
    story.wait(secs(3))?;
    former.iter().for_each(|&node| story.start(node));
    story.wait(secs(15))?;
    story.write_off(&former, &rest[..1])?;
    story.wait(secs(5))?;
    assert!(story.pay_from(rest[1], (3, 1), secs(5))?, "the write-off was refused");
    story.start(rest[0]);
    story.end(&[])
}

/// The third node has nothing to compare when it reports. It then gets the first entries from the second, which is lost.
#[test]
fn a_write_off_compares_the_tail_again() -> Ending {
    let forgetful = Limits { unsaved_bytes: 400, retained_bytes: 0, ..Limits::default() };
    [Limits::default(), forgetful].into_iter().try_for_each(|limits| {
        let shape = Shape { limits, checkpoint_delay: ms(1), ..one_group() };
        let mut story = on_the_brink(shape, Options::default())?;
        let [leader, second, third] = story.nodes();
        story.then(Fault::Mend);
        story.part(&[second], &[leader, third]);
        deafen(&mut story, leader);
        revert(&mut story, leader)?;
        story.wait(ms(20))?;
        story.restart(leader, Loss::Unsynced);
        story.wait(secs(5))?;
        story.then(Fault::Mend);
        story.part(&[leader], &[second, third]);
        assert!(story.wait_until(secs(5), |it| leads(it, second))?);
        story.wait(secs(1))?;
        story.stop(second);
        story.wait(secs(1))?;
        story.then(Fault::Mend);
        story.wait(secs(15))?;
        assert!(story.write_off(&[leader], &[second])?);
        story.wait(secs(5))?;
        story.then(Fault::Start { node: second, loss: Loss::Everything });
        story.end(&[second])
    })
}

/// The same with no operator: the second node reports only when it is back on an old disk.
#[test]
fn of_five_a_peer_that_has_caught_up_compares_the_tail_again() -> Ending {
    let tell = || {
        let shape = Shape { nodes: 5, replicas: 5, ..one_group() };
        let mut story = Story::begin_in(shape, Options::default())?;
        let [leader, second, third, _, _] = story.nodes();
        story.then(Fault::BackUp { node: second });
        story.read(leader);
        story.wait(ms(20))?;
        story.delay(third, leader, UNDONE + ms(40));
        story.pay(third, 3, ms(30)).map(|_| story)
    };
    let (mut story, copy) = (tell()?, tell()?);
    let [leader, second, third, fourth, fifth] = story.nodes();
    let (rest, revert_at) = ([third, fourth, fifth], story.world.now() + UNDONE);
    let scatter = |story: &mut Story| {
        story.part(&[third], &[fourth, fifth]);
        story.part(&[fourth], &[fifth]);
    };
    story.world.take_snapshot_from(leader, copy.world);
    story.part(&rest, &[leader, second]);
    scatter(&mut story);
    story.pay(leader, 2, secs(1))?;
    story.wait(revert_at - story.world.now())?;
    story.then(Fault::Mend);
    story.part(&[second], &[leader, third, fourth, fifth]);
    scatter(&mut story);
    deafen(&mut story, leader);
    revert(&mut story, leader)?;
    story.wait(ms(20))?;
    story.restart(leader, Loss::Unsynced);
    story.wait(secs(5))?;
    story.then(Fault::Mend);
    story.part(&[leader], &[second, third, fourth, fifth]);
    scatter(&mut story);
    assert!(story.wait_until(secs(5), |it| leads(it, second))?);
    assert!(story.pay(second, 2, secs(3))?);
    story.restart(second, Loss::SinceBackup);
    story.then(Fault::Mend);
    scatter(&mut story);
    for _ in 0..50 {
        story.wait(ms(100))?;
        story.read(leader);
    }
    story.end(&[])
}

/// The one other copy of the tail is lost just after the first write-off.
fn with_two_write_offs(is_restarted: bool) -> Ending {
    let mut story = with_a_tail_in_a_checkpoint()?;
    let [leader, second, third] = story.nodes();
    story.then(Fault::Start { node: third, loss: Loss::Everything });
    story.wait(secs(15))?;
    assert!(story.write_off(&[leader], &[third])?);
    story.restart(second, Loss::Everything);
    story.wait(secs(5))?;
    if is_restarted {
        story.restart(leader, Loss::Unsynced);
    }
    story.end(&[second, third])
}

#[test]
fn a_tail_outlasts_two_write_offs() -> Ending {
    with_two_write_offs(false)
}

#[test]
fn so_it_does_with_a_restart_between_them() -> Ending {
    with_two_write_offs(true)
}

/// The first entry reached only a stand-in that was still learning. It is away when the voters are back.
#[test]
fn a_restored_leader_does_not_keep_a_tail_that_a_stand_in_has_not_compared() -> Ending {
    let undone = ms(400);
    let tell = || {
        let limits = Limits { heal_after: Some(secs(5)), ..Limits::default() };
        let shape = Shape { nodes: 6, limits, ..one_group() };
        let mut story = Story::begin_in(shape, Options::default())?;
        let nodes @ [leader, second, third] = story.nodes();
        story.part(&[third], &Vec::from_iter(story.world.node_ids().filter(|&it| it != third)));
        let others = Vec::from_iter(story.world.node_ids().filter(|it| !nodes.contains(it)));
        let is_filled = |it: &Story, node| it.replica(node).is_some_and(|it| it.last_index > 0);
        assert!(story.wait_until(secs(30), |it| others.iter().any(|&node| is_filled(it, node)))?);
        story.part(&[second], &Vec::from_iter(story.world.node_ids().filter(|&it| it != second)));
        let learner = story.replica(leader).unwrap().learners[0];
        let sender = *others.iter().find(|&&it| it != learner).unwrap();
        story.read(sender);
        story.wait(ms(20))?;
        pay_late(&mut story, sender, leader, undone + ms(40))?;
        Ok((story, nodes, learner))
    };
    let ((mut story, [leader, second, third], learner), copy) = (tell()?, tell()?.0);
    let revert_at = story.world.now() + undone;
    story.world.take_snapshot_from(leader, copy.world);
    pay_at_a_learner(&mut story, learner, undone)?;
    story.wait(revert_at - story.world.now())?;
    story.then(Fault::Pause { node: learner, length: secs(5) });
    deafen(&mut story, leader);
    revert(&mut story, leader)?;
    story.wait(ms(20))?;
    let end = story.replica(leader).unwrap().last_index;
    story.restart(leader, Loss::Unsynced);
    story.then(Fault::Mend);
    story.part(&[second], &[third]);
    assert!(story.wait_until(secs(3), |it| !is_recovering(it, leader))?);
    assert!(story.replica(leader).unwrap().last_index < end);
    story.wait(secs(3))?;
    story.end(&[])
}

/// The leader's snapshot is taken, and requests from the nodes that have no replica are on their way to it.
/// Once it has been put back, it logs each as a second entry. Returns while it is still deaf to its masters.
fn with_second_entries(
    shape: Shape,
    first_future: impl Fn(&mut Story) -> Ending,
) -> Result<Story, Violation> {
    let tell = || {
        let mut story = Story::begin_in(shape, Options::default())?;
        let nodes = story.world.topology().placement[0].wanted.clone();
        let leader = nodes[0];
        let senders = Vec::from_iter(story.world.node_ids().filter(|it| !nodes.contains(it)));
        senders.iter().for_each(|&node| story.read(node));
        story.wait(ms(20))?;
        let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 0, overdraft_limit: 0 };
        for (place, &node) in (0..).zip(&senders) {
            story.delay(node, leader, UNDONE + ms(40 + 10 * place));
            let wallets = vec![4 + u64::from(node)];
            story.world.ask(Endpoint { node, lane: 0 }, Request::Open { terms, wallets });
        }
        story.wait(ms(30)).map(|()| (story, senders))
    };
    let ((mut story, senders), copy) = (tell()?, tell()?.0);
    let nodes = story.world.topology().placement[0].wanted.clone();
    let (leader, revert_at) = (nodes[0], story.world.now() + UNDONE);
    story.world.take_snapshot_from(leader, copy.world);
    story.mute(&senders, &nodes);
    first_future(&mut story)?;
    story.wait(revert_at - story.world.now())?;
    story.mute(&nodes[1..], &[leader]);
    deafen(&mut story, leader);
    revert(&mut story, leader)?;
    story.wait(ms(50)).map(|()| story)
}

/// The second node has the first entries only in its checkpoint, and they are fewer than the second ones.
#[test]
fn a_restored_leader_compares_its_tail_with_a_checkpoint_from_within_it() -> Ending {
    let limits = Limits { unsaved_bytes: 300, retained_bytes: 0, ..Limits::default() };
    let shape = Shape { nodes: 6, limits, checkpoint_delay: ms(1), ..one_group() };
    let mut story = with_second_entries(shape, |story| {
        let [leader, second, third] = story.nodes();
        story.part(&[third], &[leader, second]);
        assert!(story.pay(leader, 2, secs(1))?);
        Ok(())
    })?;
    let [leader, second, _] = story.nodes();
    assert!(story.replica(leader).unwrap().last_index > story.replica(second).unwrap().last_index);
    story.restart(leader, Loss::Unsynced);
    story.restart(second, Loss::Unsynced);
    story.end(&[])
}

/// The others went on without the leader, and keep its last transfer only in their checkpoints. It drops that on
/// the word of the second, which has no majority with which to send it again. Then both lose their disks.
#[test]
fn a_write_off_brings_back_a_tail_that_was_set_aside() -> Ending {
    let limits = Limits { unsaved_bytes: 1, retained_bytes: 0, ..Limits::default() };
    let shape = Shape { limits, checkpoint_delay: ms(1), ..one_group() };
    let mut story = Story::begin_in(shape, Options::default())?;
    let [leader, second, third] = story.nodes();
    story.read(leader);
    story.wait(ms(20))?;
    story.then(Fault::StuckBooks { node: leader, length: secs(2) });
    assert!(story.pay(leader, 2, secs(1))?);
    story.wait(ms(300))?;
    let end = story.replica(leader).unwrap().last_index;
    story.stop(leader);
    story.wait(secs(3))?;
    story.stop(third);
    story.wait(secs(3))?;
    story.start(leader);
    story.wait(secs(3))?;
    assert!(story.replica(leader).unwrap().last_index < end);
    story.restart(second, Loss::Everything);
    story.then(Fault::Start { node: third, loss: Loss::Everything });
    story.end(&[second, third])
}

/// In the undone time the leader logs nothing, and serves a read under its lease. Once it has been put back it stamps
/// a transfer below that read, and reboots. Its peers cannot elect a leader without it.
fn with_an_entry_below_a_read(stock_masters: bool, rebooted_peers: usize) -> Ending {
    let tell = || {
        let shape = Shape { stock_masters, ..one_group() };
        let mut story = Story::begin_in(shape, Options::default())?;
        let [leader, _, third] = story.nodes();
        story.read(leader);
        story.wait(ms(5))?;
        story.delay(third, leader, UNDONE + ms(15));
        story.pay(third, 3, ms(5)).map(|_| story)
    };
    let (mut story, copy) = (tell()?, tell()?);
    let ([leader, second, third], revert_at) = (story.nodes(), story.world.now() + UNDONE);
    story.world.take_snapshot_from(leader, copy.world);
    let end = story.replica(leader).unwrap().last_index;
    story.mute(&[third], &[leader, second]);
    story.wait(ms(30))?;
    let (wallets, at) = ((1..=3).collect(), ReadAt::Timestamp(story.world.now()));
    story.world.ask(Endpoint { node: leader, lane: 0 }, Request::Balances { wallets, at });
    story.wait(revert_at - story.world.now())?;
    assert_eq!(story.replica(leader).unwrap().last_index, end);
    story.mute(&[second], &[leader]);
    story.part(&[second], &[third]);
    deafen(&mut story, leader);
    revert(&mut story, leader)?;
    story.wait(ms(20))?;
    story.restart(leader, Loss::Unsynced);
    [second, third][..rebooted_peers].iter().for_each(|&it| story.restart(it, Loss::Unsynced));
    story.then(Fault::Mend);
    if rebooted_peers == 0 {
        story.part(&[second], &[third]);
    }
    if !story.wait_until(secs(10), |it| leads(it, leader))? {
        if rebooted_peers == 2 {
            story.do_without(leader, &[second, third])?;
            return story.end(&[]);
        }
        assert_eq!(rebooted_peers, 1);
        assert_eq!(story.replica(second).unwrap().waiting_for, [leader]);
        return story.end(&[leader]);
    }
    story.end(&[])
}

#[test]
fn a_restored_leader_commits_nothing_below_a_read_of_the_undone_time() -> Ending {
    with_an_entry_below_a_read(false, 0)
}

#[test]
fn a_restored_leader_that_reboots_with_a_peer_commits_nothing_below_a_read() -> Ending {
    with_an_entry_below_a_read(false, 1)
}

/// The peer may be on an old disk, and then the leader has the last copy of a confirmed transfer.
#[test]
#[should_panic(expected = "Whole")]
fn known_bug_a_restored_leader_that_no_master_remembers_commits_below_a_read() {
    with_an_entry_below_a_read(true, 1).unwrap();
}

#[test]
fn a_restored_leader_that_reboots_with_all_its_peers_commits_nothing_below_a_read() -> Ending {
    with_an_entry_below_a_read(false, 2)
}

/// Of five, only the second node gets the first entry. It is put back to a backup from before that, and later to one from after.
fn with_the_first_entry_in_a_backup(stock_masters: bool, is_peer_rebooted: bool) -> Ending {
    let shape = Shape { nodes: 6, replicas: 5, stock_masters, ..one_group() };
    let mut story = with_second_entries(shape, |story| {
        let [leader, second, third, fourth, fifth] = story.nodes();
        story.part(&[third], &[leader, second, fourth, fifth]);
        story.part(&[fourth], &[leader, second, fifth]);
        story.part(&[fifth], &[leader, second]);
        story.then(Fault::BackUp { node: second });
        story.pay(leader, 2, secs(1))?;
        story.then(Fault::BackUp { node: second });
        Ok(())
    })?;
    let [leader, second, third, fourth, fifth] = story.nodes();
    story.restart(leader, Loss::Unsynced);
    story.restart(second, Loss::SinceBackupNumber(0));
    story.then(Fault::Mend);
    if is_peer_rebooted {
        story.restart(third, Loss::Unsynced);
    } else {
        story.part(&[third], &[fourth, fifth]);
    }
    story.wait(secs(15))?;
    if is_peer_rebooted && !stock_masters {
        assert!(story.replica(leader).unwrap().waiting_for.contains(&third));
        [leader, third].into_iter().for_each(|node| story.then(Fault::Release { node, group: 0 }));
        story.wait(secs(15))?;
    }
    story.restart(second, Loss::SinceBackup);
    story.end(&[])
}

#[test]
fn a_first_entry_that_is_only_in_a_backup_meets_no_second_one() -> Ending {
    with_the_first_entry_in_a_backup(false, false)
}

#[test]
fn a_restored_leader_that_reboots_with_a_peer_does_not_differ_from_a_backup() -> Ending {
    with_the_first_entry_in_a_backup(false, true)
}

#[test]
#[should_panic(expected = "OneLog")]
fn known_bug_a_restored_leader_that_no_master_remembers_differs_from_a_backup() {
    with_the_first_entry_in_a_backup(true, true).unwrap();
}

/// Both peers lack the transfer when they report, one because it is on an old disk.
#[test]
fn a_former_leader_keeps_a_tail_that_only_a_recovering_peer_can_have_had() -> Ending {
    let mut story = Story::begin_in(one_group(), Options::default())?;
    let [leader, second, third] = story.nodes();
    story.read(leader);
    story.wait(ms(20))?;
    story.then(Fault::BackUp { node: second });
    story.part(&[third], &[leader, second]);
    assert!(story.pay(leader, 2, secs(1))?);
    story.restart(leader, Loss::Unsynced);
    story.restart(second, Loss::SinceBackup);
    story.end(&[])
}

/// Only the leader and the first few of its peers have a confirmed transfer, and the leader reboots. Those peers then
/// come back from before it, one after the other, while the leader may reboot again.
#[test]
fn a_former_leader_keeps_a_confirmed_tail_however_a_minority_comes_back() -> Ending {
    let losses = [Loss::SinceBackup, Loss::Everything];
    let cases = [3, 5].into_iter().flat_map(|replicas| losses.map(|loss| (replicas, loss)));
    for ((replicas, loss), gap) in cases.flat_map(|it| [0, 150, 2_500].map(|gap| (it, ms(gap)))) {
        let mut story = Story::begin(replicas as u16, replicas, Options::default())?;
        let nodes = story.world.topology().placement[0].wanted.clone();
        let (holders, rest) = nodes.split_at(nodes.len() / 2 + 1);
        story.read(nodes[0]);
        story.wait(ms(20))?;
        holders[1..].iter().for_each(|&node| story.then(Fault::BackUp { node }));
        story.part(holders, rest);
        assert!(story.pay(nodes[0], 2, secs(1))?);
        holders.iter().for_each(|&node| story.stop(node));
        story.then(Fault::Mend);
        for &node in &holders[1..] {
            story.restart(nodes[0], Loss::Unsynced);
            story.then(Fault::Start { node, loss });
            story.wait(gap)?;
        }
        story.restart(nodes[0], Loss::Unsynced);
        let gone = if matches!(loss, Loss::Everything) { &holders[1..] } else { &[] };
        story.end(gone)?;
    }
    Ok(())
}

/// The one peer that had the transfer is put back with its process, and so believes that it has rejoined.
#[test]
fn a_former_leader_drops_nothing_on_the_word_of_a_restored_process() -> Ending {
    let cases = [false, true].into_iter().flat_map(|it| [(it, false), (it, true)]);
    for ((stock_masters, is_deaf), undone) in cases.flat_map(|it| [(it, ms(150)), (it, UNDONE)]) {
        let tell = || {
            let shape = Shape { stock_masters, ..one_group() };
            let mut story = Story::begin_in(shape, Options::default())?;
            story.read(story.nodes::<3>()[0]);
            story.wait(ms(20)).map(|()| story)
        };
        let (mut story, copy) = (tell()?, tell()?);
        let [leader, second, third] = story.nodes();
        story.world.take_snapshot_from(second, copy.world);
        story.part(&[third], &[leader, second]);
        assert!(story.pay(leader, 2, secs(1))?);
        story.stop(leader);
        story.wait(undone)?;
        story.then(Fault::Mend);
        story.part(&[second], &[third]);
        deafen(&mut story, second);
        if is_deaf {
            deafen(&mut story, leader);
        }
        story.then(Fault::Revert { node: second });
        story.start(leader);
        story.wait(secs(5))?;
        story.end(&[])?;
    }
    Ok(())
}

/// Both that had the transfer are put back, and only the leader's backup has it. That is the copy to go on with.
#[test]
fn a_write_off_of_the_peer_lets_a_leader_from_a_backup_keep_its_tail() -> Ending {
    let mut story = Story::begin_in(one_group(), Options::default())?;
    let [leader, second, third] = story.nodes();
    story.read(leader);
    story.wait(ms(20))?;
    story.then(Fault::BackUp { node: second });
    story.part(&[third], &[leader, second]);
    assert!(story.pay(leader, 2, secs(1))?);
    story.stop(second);
    story.then(Fault::BackUp { node: leader });
    story.wait(secs(3))?;
    [leader, second].into_iter().for_each(|node| story.restart(node, Loss::SinceBackup));
    story.then(Fault::Mend);
    story.wait(secs(10))?;
    [leader, second].into_iter().for_each(|node| story.then(Fault::Release { node, group: 0 }));
    story.stop(second);
    story.wait(secs(10))?;
    assert_eq!(story.replica(leader).unwrap().waiting_for, [second]);
    assert!(story.write_off(&[leader], &[second])?);
    story.start(second);
    story.end(&[])
}

/// All three reboot, and only the leader's backup has the transfer. The third node's disk is old too, or it missed that.
#[test]
fn so_does_a_write_off_of_the_old_disks_when_all_have_rebooted() -> Ending {
    // The command names every voter that is waited for, although a replica needs only the old disks named.
    for (count, named) in [(1, 1), (1, 2), (2, 2)] {
        let mut story = Story::begin_in(one_group(), Options::default())?;
        let [leader, peers @ ..] = story.nodes::<3>();
        let (old, good) = peers.split_at(count);
        story.read(leader);
        story.wait(ms(20))?;
        old.iter().for_each(|&node| story.then(Fault::BackUp { node }));
        story.part(good, &[leader, peers[0]]);
        assert!(story.pay(leader, 2, secs(1))?);
        old.iter().for_each(|&node| story.stop(node));
        story.then(Fault::BackUp { node: leader });
        story.wait(secs(3))?;
        [&[leader], old].concat().into_iter().for_each(|it| story.restart(it, Loss::SinceBackup));
        good.iter().for_each(|&node| story.restart(node, Loss::Unsynced));
        story.then(Fault::Mend);
        story.wait(secs(10))?;
        let lost = &peers[..named];
        lost.iter().for_each(|&node| story.stop(node));
        story.wait(secs(10))?;
        assert_eq!(story.replica(leader).unwrap().waiting_for, peers);
        assert!(story.write_off(&[leader], lost)?);
        lost.iter().for_each(|&node| story.start(node));
        story.end(&[])?;
    }
    Ok(())
}

/// Its masters know nothing against its disk, so no operator is needed.
#[test]
fn a_leader_that_loses_power_with_a_peer_goes_on_with_what_only_it_has() -> Ending {
    lose_power_with_a_peer(Span::ZERO)
}

#[test]
fn so_it_does_when_all_lose_power() -> Ending {
    let mut story = Story::begin_in(one_group(), Options::default())?;
    let nodes @ [leader, second, third] = story.nodes();
    story.read(leader);
    story.wait(ms(20))?;
    let end = story.replica(leader).unwrap().last_index;
    story.pay(leader, 2, Span::ZERO)?;
    while story.replica(leader).unwrap().last_index == end {
        story.wait(Span::from_micros(5))?;
    }
    [second, third].into_iter().for_each(|node| story.stop(node));
    story.wait(ms(20))?;
    nodes.into_iter().for_each(|node| story.restart(node, Loss::Unsynced));
    story.wait(ms(100))?;
    let last_index = |node| story.replica(node).unwrap().last_index;
    assert!(last_index(leader) > last_index(second).max(last_index(third)));
    story.then(Fault::Mend);
    assert!(story.wait_until(secs(5), |it| leads(it, leader))?);
    story.end(&[])
}

/// Only its masters are silent, so it shows the same wait as a leader on an old disk. But it has the last copy of a transfer.
#[test]
fn so_it_does_beside_a_peer_on_an_old_disk_if_nobody_writes_it_off() -> Ending {
    let mut story = Story::begin_in(one_group(), Options::default())?;
    let [leader, second, third] = story.nodes();
    story.read(leader);
    story.wait(ms(20))?;
    story.then(Fault::BackUp { node: second });
    story.part(&[third], &[leader, second]);
    assert!(story.pay(leader, 2, secs(1))?);
    story.then(Fault::SlowTime { node: leader, lag: secs(-60), length: secs(20) });
    story.restart(second, Loss::SinceBackup);
    [leader, third].into_iter().for_each(|node| story.restart(node, Loss::Unsynced));
    story.then(Fault::Mend);
    story.wait(secs(15))?;
    assert_eq!(story.replica(leader).unwrap().waiting_for, [second, third]);
    for peer in [second, third].map(|it| story.replica(it).unwrap()) {
        assert_eq!((peer.role, peer.waiting_for), (Role::CatchingUp, vec![leader]));
    }
    story.end(&[])
}

/// While they are silent it cannot rule out that its disk is old.
#[test]
fn so_it_does_once_its_silent_masters_are_back() -> Ending {
    [secs(1), secs(8), secs(30)].into_iter().try_for_each(lose_power_with_a_peer)
}

fn lose_power_with_a_peer(masters_silent_for: Span) -> Ending {
    let mut story = Story::begin_in(one_group(), Options::default())?;
    let [leader, second, third] = story.nodes();
    story.read(leader);
    story.wait(secs(3))?;
    story.read(leader);
    story.wait(ms(20))?;
    let end = story.replica(leader).unwrap().last_index;
    story.part(&[third], &[leader, second]);
    story.pay(leader, 2, Span::ZERO)?;
    while story.replica(leader).unwrap().last_index == end {
        story.wait(Span::from_micros(5))?;
    }
    story.stop(second);
    story.wait(ms(20))?;
    for master in (0..3).filter(|_| masters_silent_for > Span::ZERO) {
        story.then(Fault::Master { region: 0, master, fault: None, length: masters_silent_for });
    }
    story.restart(leader, Loss::Unsynced);
    story.start(second);
    story.wait(ms(100))?;
    let last_index = |node| story.replica(node).unwrap().last_index;
    assert!(last_index(leader) > last_index(second).max(last_index(third)));
    story.then(Fault::Mend);
    story.wait(masters_silent_for)?;
    assert!(story.wait_until(secs(5), |it| leads(it, leader))?);
    story.end(&[])
}

/// The leader hears no answer to its last entry, and its counter freezes. The others commit that entry, and are lost.
#[test]
fn a_write_off_brings_back_entries_that_nobody_had_counted() -> Ending {
    let mut story = Story::begin_in(one_group(), Options::default())?;
    let [leader, second, third] = story.nodes();
    story.read(leader);
    story.wait(ms(20))?;
    let end = story.replica(leader).unwrap().last_index + 1;
    story.pay(leader, 2, Span::ZERO)?;
    while story.replica(leader).unwrap().last_index < end {
        story.wait(Span::from_micros(20))?;
    }
    story.mute(&[second, third], &[leader]);
    story.wait(ms(20))?;
    story.mute(&[leader], &[second, third]);
    story.then(Fault::Freeze { node: leader, length: secs(2) });
    story.wait(secs(10))?;
    assert!(story.pay(second, 2, secs(3))?);
    assert!(story.replica(leader).unwrap().last_index < end);
    [second, third].into_iter().for_each(|node| story.restart(node, Loss::Everything));
    story.end(&[second, third])
}

/// The leader of five is put back, logs a second entry, and reboots along with some of its peers.
fn with_rebooted_peers_of_five(count: usize) -> Result<Story, Violation> {
    let shape = Shape { nodes: 6, replicas: 5, ..one_group() };
    let mut story = with_second_entries(shape, |_| Ok(()))?;
    story.nodes::<5>()[..=count].iter().for_each(|&node| story.restart(node, Loss::Unsynced));
    story.then(Fault::Mend);
    story.wait(secs(15)).map(|()| story)
}

#[test]
#[should_panic(expected = "the group waits")]
fn known_bug_a_restored_leader_and_its_rebooted_peers_wait_for_each_other() {
    let story = with_rebooted_peers_of_five(2).unwrap();
    assert!(story.world.leader_of(0).is_some(), "the group waits");
}

#[test]
fn of_five_a_release_of_two_rebooted_peers_ends_the_wait_of_a_restored_leader() -> Ending {
    let mut story = with_rebooted_peers_of_five(2)?;
    let [leader, second, third, _, _] = story.nodes();
    assert_eq!(story.replica(leader).unwrap().waiting_for, [second, third]);
    [second, third].into_iter().for_each(|node| story.then(Fault::Release { node, group: 0 }));
    assert!(story.wait_until(secs(5), |it| it.world.leader_of(0).is_some())?);
    story.end(&[])
}

/// One peer that has rejoined is too few to back a release.
#[test]
fn beside_three_it_takes_a_write_off_of_that_leader() -> Ending {
    let mut story = with_rebooted_peers_of_five(3)?;
    let [leader, peers @ ..] = story.nodes::<5>();
    peers.into_iter().for_each(|node| story.then(Fault::Release { node, group: 0 }));
    assert!(!story.wait_until(secs(5), |it| it.world.leader_of(0).is_some())?);
    story.stop(leader);
    story.wait(secs(10))?;
    assert!(story.write_off(&peers[..3], &[leader])?);
    assert!(story.wait_until(secs(5), |it| it.world.leader_of(0).is_some())?);
    story.start(leader);
    story.end(&[])
}

/// Both its peers are being drained, so a silent leader would be the node that the group is likely to have moved to.
#[test]
fn a_release_ends_the_wait_of_a_restored_leader_during_a_move() -> Ending {
    let mut story = with_second_entries(Shape { nodes: 4, ..one_group() }, |_| Ok(()))?;
    let [leader, second, third] = story.nodes();
    story.part(&[second], &[third]);
    [leader, second].into_iter().for_each(|node| story.restart(node, Loss::Unsynced));
    [second, third].into_iter().for_each(|node| _ = story.replace(node));
    story.then(Fault::Mend);
    story.wait(secs(15))?;
    assert_eq!(story.replica(leader).unwrap().waiting_for, [second]);
    story.then(Fault::Release { node: second, group: 0 });
    assert!(story.wait_until(secs(5), |it| it.world.leader_of(0).is_some())?, "it is refused");
    story.end(&[])
}

/// A node that the group was sent to is gone, so the release is refused. And with no other voter in the file to tell of it,
/// a drained node writes off only nodes that are retired.
#[test]
fn or_else_a_write_off_does_once_that_leader_is_replaced() -> Ending {
    let mut story = with_second_entries(Shape { nodes: 4, ..one_group() }, |_| Ok(()))?;
    let [leader, second, third] = story.nodes();
    let spare = (0..4).find(|it| ![leader, second, third].contains(it)).unwrap();
    story.part(&[second], &[third]);
    [leader, second].into_iter().for_each(|node| story.restart(node, Loss::Unsynced));
    [second, third].into_iter().for_each(|node| _ = story.replace(node));
    story.then(Fault::Mend);
    story.wait(secs(15))?;
    story.stop(spare);
    story.replace(spare);
    story.wait(secs(10))?;
    story.then(Fault::Release { node: second, group: 0 });
    assert!(!story.wait_until(secs(5), |it| it.world.leader_of(0).is_some())?);
    assert!(story.replica(second).unwrap().waiting_for.contains(&leader));

    story.stop(leader);
    story.wait(secs(10))?;
    assert!(!story.write_off(&[second], &[leader, spare])?);
    story.replace(leader);
    story.wait(secs(10))?;
    assert!(story.write_off(&[second], &[leader, spare])?);
    assert!(story.wait_until(secs(5), |it| it.world.leader_of(0).is_some())?);
    story.start(leader);
    story.end(&[spare])
}

/// Only the leader's backup has the transfer, and its peer's is older. A node that has no replica is gone and replaced,
/// and the leader names that too. So the write-off does.
#[test]
fn a_write_off_of_the_peer_and_of_a_dead_node_ends_the_wait_of_a_restored_leader() -> Ending {
    for is_peer_retired in [false, true] {
        let mut story = Story::begin_in(Shape { nodes: 4, ..one_group() }, Options::default())?;
        let [leader, second, third] = story.nodes();
        let dead = (0..4).find(|it| ![leader, second, third].contains(it)).unwrap();
        story.read(leader);
        story.wait(ms(20))?;
        story.then(Fault::BackUp { node: second });
        story.part(&[third], &[leader, second]);
        assert!(story.pay(leader, 2, secs(1))?);
        [second, dead].into_iter().for_each(|node| story.stop(node));
        story.then(Fault::BackUp { node: leader });
        story.wait(secs(3))?;
        if is_peer_retired {
            story.replace(second);
        }
        story.replace(dead);
        [leader, second].into_iter().for_each(|node| story.restart(node, Loss::SinceBackup));
        story.then(Fault::Mend);
        story.wait(secs(15))?;
        assert_eq!(story.replica(leader).unwrap().waiting_for, [second, dead]);

        story.stop(second);
        story.wait(secs(10))?;
        assert!(story.write_off(&[leader], &[second, dead])?);
        assert!(story.wait_until(secs(5), |it| it.world.leader_of(0).is_some())?);
        story.start(second);
        story.end(&[])?;
    }
    Ok(())
}

/// The peer's disk is good, but the leader confirmed the transfer with a voter that was put back too, and has then died.
/// To write off the leader would lose it.
#[test]
fn beside_a_dead_voter_a_good_peer_is_written_off_and_not_the_restored_leader() -> Ending {
    let mut story = Story::begin_in(Shape { nodes: 4, ..one_group() }, Options::default())?;
    let [leader, dead, peer] = story.nodes();
    story.read(leader);
    story.wait(ms(20))?;
    story.then(Fault::BackUp { node: dead });
    story.part(&[peer], &[leader, dead]);
    assert!(story.pay(leader, 2, secs(1))?);
    story.stop(dead);
    story.then(Fault::BackUp { node: leader });
    story.wait(secs(3))?;
    [leader, dead].into_iter().for_each(|node| story.restart(node, Loss::SinceBackup));
    story.restart(peer, Loss::Unsynced);
    story.then(Fault::Mend);
    story.wait(secs(15))?;
    story.stop(dead);
    story.replace(dead);
    story.wait(secs(15))?;
    story.then(Fault::Release { node: peer, group: 0 });
    story.wait(secs(5))?;
    story.write_off(&[peer], &[dead])?;
    assert!(!story.wait_until(secs(10), |it| it.world.leader_of(0).is_some())?);
    assert_eq!(story.replica(leader).unwrap().waiting_for, [dead, peer]);

    story.stop(peer);
    story.wait(secs(10))?;
    assert!(story.write_off(&[leader], &[dead, peer])?);
    assert!(story.wait_until(secs(5), |it| it.world.leader_of(0).is_some())?);
    story.start(peer);
    story.end(&[])
}

/// The leader is being drained, and only its backup has the transfer. A retired node writes off only nodes that are retired too.
#[test]
fn a_retired_leader_from_a_backup_writes_off_its_peers_once_they_are_replaced() -> Ending {
    for is_third_retired in [false, true] {
        let mut story = Story::begin_in(Shape { nodes: 5, ..one_group() }, Options::default())?;
        let [leader, second, third] = story.nodes();
        story.read(leader);
        story.wait(ms(20))?;
        story.then(Fault::BackUp { node: second });
        story.part(&[third], &[leader, second]);
        assert!(story.pay(leader, 2, secs(1))?);
        story.stop(second);
        story.then(Fault::BackUp { node: leader });
        story.wait(secs(3))?;
        [leader, second].into_iter().for_each(|node| story.restart(node, Loss::SinceBackup));
        story.restart(third, Loss::Unsynced);
        story.replace(leader);
        if is_third_retired {
            story.replace(third);
        }
        story.then(Fault::Mend);
        story.wait(secs(15))?;
        story.then(Fault::Release { node: third, group: 0 });
        assert!(!story.wait_until(secs(5), |it| it.world.leader_of(0).is_some())?);
        let peers = [second, third];
        assert_eq!(story.replica(leader).unwrap().waiting_for, peers);

        peers.into_iter().for_each(|node| story.stop(node));
        story.wait(secs(10))?;
        assert!(!story.write_off(&[leader], &peers)?);
        story.replace(second);
        if !is_third_retired {
            story.replace(third);
        }
        story.wait(secs(10))?;
        assert!(story.write_off(&[leader], &peers)?);
        assert!(story.wait_until(secs(5), |it| it.world.leader_of(0).is_some())?);
        peers.into_iter().for_each(|node| story.start(node));
        story.end(&[])?;
    }
    Ok(())
}

/// Three of five are on backups, and only the leader's has the transfer. A write-off of the dead node alone frees nobody.
#[test]
fn of_five_a_write_off_of_two_old_peers_and_a_dead_node_ends_the_wait() -> Ending {
    let shape = Shape { nodes: 6, replicas: 5, ..one_group() };
    let mut story = Story::begin_in(shape, Options::default())?;
    let nodes @ [leader, second, third, _, _] = story.nodes();
    let (dead, old) = ((0..6).find(|it| !nodes.contains(it)).unwrap(), [second, third]);
    story.read(leader);
    story.wait(ms(20))?;
    old.into_iter().for_each(|node| story.then(Fault::BackUp { node }));
    story.part(&nodes[3..], &nodes[..3]);
    assert!(story.pay(leader, 2, secs(1))?);
    [second, third, dead].into_iter().for_each(|node| story.stop(node));
    story.then(Fault::BackUp { node: leader });
    story.wait(secs(3))?;
    story.replace(dead);
    nodes[..3].iter().for_each(|&node| story.restart(node, Loss::SinceBackup));
    story.then(Fault::Mend);
    story.wait(secs(15))?;
    story.write_off(&old, &[dead])?;
    assert!(!story.wait_until(secs(10), |it| it.world.leader_of(0).is_some())?);
    let awaited = story.replica(leader).unwrap().waiting_for;
    assert_eq!(awaited, [second, third, dead]);

    old.into_iter().for_each(|node| story.stop(node));
    story.wait(secs(10))?;
    assert!(story.write_off(&[leader], &awaited)?);
    assert!(story.wait_until(secs(5), |it| it.world.leader_of(0).is_some())?);
    old.into_iter().for_each(|node| story.start(node));
    story.end(&[])
}
