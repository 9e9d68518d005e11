//! A term has one leader and logs match even after a write-off, when no survivor knows what the lost did.

use meridian_model::{NodeId, WalletId, generation_of};
use meridian_sim::{Fault, Loss, Options, Shape, Step, Violation};
use meridian_time::Span;

use crate::story::*;

fn lose(story: &mut Story, node: NodeId) {
    story.then(Fault::Crash { node, loss: Loss::Everything, length: Span::MAX });
}

/// The leader is lost, and its one voter has forgotten it. Nobody is removed: two of three are left.
#[test]
fn a_write_off_that_only_ends_a_hold_uses_no_term_again() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [unaware, lost, forgetful] = story.nodes();
    story.then(Fault::BackUp { node: forgetful });
    story.part(&[unaware], &[lost, forgetful]);
    assert!(story.wait_for(lost, Step::Elected, secs(5))?);
    story.mute(&[lost], &[forgetful]);
    story.wait(BRIEFLY)?;
    lose(&mut story, lost);
    story.restart(forgetful, Loss::SinceBackup);
    story.then(Fault::Mend);
    story.wait(secs(7))?;
    story.begin_write_off(&[lost]);
    story.wait(secs(3))?;
    assert!(story.pay(unaware, 2, secs(1))?);
    story.replace(lost);
    story.end(&[lost])
}

/// It needs no vote, so it leads before its term is saved. An old disk forgets that term too.
#[test]
fn a_survivor_that_has_forgotten_its_write_off_takes_a_higher_term() -> Ending {
    for (loss, leads_for) in [(Loss::Unsynced, Span::ZERO), (Loss::SinceBackup, secs(1))] {
        let mut story = Story::begin(3, 3, Options::default())?;
        let [survivor, second, third] = story.nodes();
        [second, third].into_iter().for_each(|node| lose(&mut story, node));
        story.wait(secs(7))?;
        story.then(Fault::BackUp { node: survivor });
        let install = |story: &mut Story| {
            story.begin_write_off(&[second, third]);
            assert!(story.wait_for(survivor, Step::Elected, secs(3))?);
            Ok(story.replica(survivor).unwrap().term)
        };
        story.then(Fault::SlowDisk { node: survivor, length: BRIEFLY });
        let first = install(&mut story)?;
        story.wait(leads_for)?;
        story.restart(survivor, loss);
        story.wait(secs(7))?;
        assert!(install(&mut story)? > first);
    }
    Ok(())
}

/// It had saved the term that it skipped to, and not the next. Then the others return.
#[test]
fn an_ordinary_election_does_not_reuse_the_term_of_a_forgotten_write_off() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [survivor, second, third] = story.nodes();
    [second, third].into_iter().for_each(|node| story.stop(node));
    story.restart(survivor, Loss::Unsynced);
    story.wait(secs(9))?;
    story.begin_write_off(&[second, third]);
    assert!(story.wait_for(survivor, Step::Elected, secs(3))?);
    story.restart(survivor, Loss::Unsynced);
    [second, third].into_iter().for_each(|node| story.start(node));
    assert!(story.wait_until(secs(10), |it| it.world.leader_of(0).is_some())?);
    story.end(&[])
}

/// The learner had no more than the survivor when it was asked. Then the lost leader's last append came.
#[test]
fn a_frozen_replica_takes_no_late_append_from_the_lost_leader() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let ([source, replaced, survivor], ms) = (story.nodes(), Span::from_millis);
    let learner = story.replace(replaced);
    assert!(story.wait_for(learner, Step::Fetches { from: source }, secs(15))?);
    story.wait(ms(50))?;
    // The leader hears that the copy is in place only after a transfer, and sends that as committed.
    for (from, to) in [(learner, source), (source, learner)] {
        story.delay(from, to, ms(250));
        story.wait(ms(200))?;
    }
    story.delay(learner, source, ms(400));
    story.wait(ms(100))?;
    story.delay(source, learner, secs(9));
    story.part(&[survivor], &[source, replaced]);
    // Its only witness in reach is retired, and so is asked late. The learner's answer is 300 ms away.
    assert!(story.pay(source, 2, ms(290))?);
    story.wait(ms(500))?;
    [source, replaced].into_iter().for_each(|node| lose(&mut story, node));
    story.wait(secs(7))?;
    assert!(story.write_off(&[source, replaced])?);
    story.delay(survivor, learner, secs(3));

    story.wait(secs(7))?;
    assert_eq!(story.replica(learner).unwrap().voters, [survivor, learner]);
    assert!(story.pay(survivor, 3, secs(1))?, "the money that was given up can be paid again");
    story.replace(source);
    story.wait(secs(30))?;
    assert_eq!(story.world.coverage()["replicas_damaged"], 0);
    Ok(())
}

/// The run without a write-off shows that the append does arrive then, and would be taken.
#[test]
fn an_append_that_arrives_between_the_freeze_and_the_new_log_is_not_taken() -> Ending {
    for is_written_off in [false, true] {
        let mut story = Story::begin(5, 5, Options::default())?;
        let [lost @ .., mut source, mut frozen] = story.nodes::<5>();
        let arrival = story.world.now() + secs(10);
        [source, frozen].into_iter().for_each(|node| story.delay(lost[0], node, secs(10)));
        assert!(story.pay(lost[0], 2, secs(1))?);
        story.wait(Span::from_millis(150))?;
        lost.into_iter().for_each(|node| lose(&mut story, node));
        story.wait(secs(7))?;
        let has_new_log = |it: &Story, node| generation_of(it.replica(node).unwrap().last_term) > 0;
        if is_written_off {
            assert!(story.write_off(&lost)?);
            if has_new_log(&story, frozen) {
                (source, frozen) = (frozen, source);
            }
            story.mute(&[source], &[frozen]);
        }
        assert!(story.world.now() < arrival - BRIEFLY);
        story.wait(arrival - BRIEFLY - story.world.now())?;
        let before = story.replica(frozen).unwrap().last_index;
        story.wait(secs(1))?;
        assert!(!has_new_log(&story, frozen), "the append came too late to matter");
        assert_eq!(story.replica(frozen).unwrap().last_index == before, is_written_off);
    }
    Ok(())
}

/// The group is growing back. Its only voter restarts, and again before its next term is saved.
#[test]
fn a_sole_voter_that_has_forgotten_its_election_takes_a_higher_term() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [survivor, second, third] = story.nodes();
    [second, third].into_iter().for_each(|node| lose(&mut story, node));
    story.wait(secs(7))?;
    story.begin_write_off(&[second, third]);
    story.wait(secs(2))?;
    story.stop(survivor);
    [second, third].into_iter().for_each(|node| story.start(node));
    let mut terms = vec![];
    for _ in 0..2 {
        story.restart(survivor, Loss::Unsynced);
        assert!(story.wait_for(survivor, Step::Elected, secs(5))?);
        let replica = story.replica(survivor).unwrap();
        assert_eq!(replica.voters, [survivor]);
        terms.push(replica.term);
    }
    assert!(terms[0] < terms[1]);
    story.end(&[])
}

/// Group 0 has `count` write-offs, the last of them in turn. During the `early` one the sources are two minutes back.
/// Returns whether it can then still pay into group 1, which remembers the attempts of the first survivor.
fn pays_abroad_after_write_offs(count: usize, early: Option<usize>) -> Result<bool, Violation> {
    let (mut story, pair) = written_off_in_turn(count, early, false)?;
    let [_, payer, _] = story.nodes();
    story.pay_from(payer, pair, secs(60))
}

/// Returns two wallets that have yet to pay. With `leaves_open`, the first survivor is lost in the middle of that.
fn written_off_in_turn(
    count: usize,
    early: Option<usize>,
    leaves_open: bool,
) -> Result<(Story, (WalletId, WalletId)), Violation> {
    let shape = Shape { nodes: 6, groups: 2, ..Shape::default() };
    let mut story = Story::begin_in(shape, Options::default())?;
    let [survivor, gone @ ..] = story.nodes::<3>();
    let sharding = story.world.topology().sharding;
    let wallets = |group| (10..).filter(move |&it| sharding.group_of(it) == group).take(3);
    let pairs: Vec<_> = wallets(0).zip(wallets(1)).collect();
    wallets(0).chain(wallets(1)).for_each(|it| story.open_wallet(it));
    story.wait(secs(1))?;
    let write_off = |story: &mut Story, which, lost: &[NodeId]| {
        let step = |offset| Fault::StepSources { offset, within: Span::ZERO };
        story.then(step(if early == Some(which) { secs(-120) } else { Span::ZERO }));
        story.wait(secs(10))?;
        assert!(story.write_off(lost)?);
        story.wait(secs(3))?;
        story.then(step(Span::ZERO));
        Ok(())
    };
    // This one brings the terms up to the time.
    if count == 3 {
        gone.into_iter().for_each(|node| lose(&mut story, node));
        write_off(&mut story, count - 2, &gone)?;
        gone.into_iter().for_each(|node| story.start(node));
        story.wait(secs(20))?;
    }

    gone.into_iter().for_each(|node| story.stop(node));
    write_off(&mut story, count - 1, &gone)?;
    story.part(&gone, &[survivor]);
    gone.into_iter().for_each(|node| story.start(node));
    story.wait(secs(40))?;
    // The second tells group 1 that the first is over.
    for &pair in &pairs[..2] {
        assert!(story.pay_from(survivor, pair, secs(5))?);
        story.wait(secs(2))?;
    }
    if leaves_open {
        let abroad = story.world.leader_of(1).unwrap();
        story.pay_from(survivor, pairs[2], Span::ZERO)?;
        while open_prepares(&story, abroad) == 0 {
            story.wait(Span::from_micros(50))?;
        }
    }

    story.then(Fault::BackUp { node: survivor });
    lose(&mut story, survivor);
    write_off(&mut story, count, &[survivor])?;
    story.wait(secs(120))?;
    Ok((story, pairs[2]))
}

#[test]
fn a_skip_by_chance_does_not_outrun_the_next_write_off() {
    for early in [None, Some(2)] {
        assert_eq!(pays_abroad_after_write_offs(3, early), Ok(true));
    }
}

#[test]
fn a_group_whose_terms_have_gone_back_pays_into_others() {
    let has_paid = pays_abroad_after_write_offs(2, Some(2)).unwrap();
    assert!(has_paid, "group 1 takes its attempts for old ones");
}

fn open_prepares(story: &Story, node: NodeId) -> usize {
    story.world.replicas_on(node).iter().filter(|it| it.group == 1).map(|it| it.open_prepares).sum()
}

/// Nobody pays, so only group 1's inquiry tells of the higher term.
#[test]
fn a_group_whose_terms_have_gone_back_ends_the_first_survivors_open_attempts() -> Ending {
    let (story, _) = written_off_in_turn(2, Some(2), true)?;
    assert_eq!(open_prepares(&story, story.world.leader_of(1).unwrap()), 0);
    Ok(())
}

/// The skip puts the group above the first survivor, whose log has the later change of members.
#[test]
fn the_first_survivor_does_not_lead_once_its_terms_have_been_passed() -> Ending {
    for restarts in 0..=2 {
        let (mut story, pair) = written_off_in_turn(2, Some(2), false)?;
        let [survivor, gone @ ..] = story.nodes::<3>();
        assert!(story.pay_from(gone[0], pair, secs(60))?);
        story.then(Fault::Mend);
        story.then(Fault::Start { node: survivor, loss: Loss::SinceBackup });
        gone[..restarts].iter().for_each(|&node| story.restart(node, Loss::Unsynced));
        story.wait(secs(15))?;
        assert!(!story.serves_an_old_generation(survivor), "there is a second group");
        assert!(story.world.leader_of(0).is_some());
    }
    Ok(())
}

/// The group has moved on to replicas that the first survivor never wrote off, and no member changes after the skip.
#[test]
fn the_first_survivor_does_not_lead_once_the_group_has_moved_to_other_nodes() -> Ending {
    for skips in [false, true] {
        let (mut story, pair) = written_off_in_turn(2, Some(2), false)?;
        let old @ [survivor, ..] = story.nodes::<3>();
        story.then(Fault::Mend);
        old.into_iter().for_each(|node| _ = story.replace(node));
        story.wait(secs(60))?;
        let leader = story.world.leader_of(0).unwrap();
        let replica = |it: &Story, node| it.replica(node).filter(|it| it.group == 0).unwrap();
        assert!(replica(&story, leader).voters.iter().all(|it| !old.contains(it)));
        assert!(!skips || story.pay_from(leader, pair, secs(60))?);
        story.then(Fault::Start { node: survivor, loss: Loss::SinceBackup });
        story.wait(secs(15))?;
        assert!(!story.serves_an_old_generation(survivor), "there is a second group");
    }
    Ok(())
}
