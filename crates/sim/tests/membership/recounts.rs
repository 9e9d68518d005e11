//! The number of replicas changes while the group runs.

use meridian_sim::{Fault, Loss, Options, run_recounting};
use meridian_time::Span;

use crate::story::{Ending, Story, without_drops};

const SOON: Span = Span::from_secs(20);

fn recount(story: &mut Story, count: u32) -> Ending {
    story.then(Fault::Replicas { count });
    assert!(
        story.wait_until(SOON, |it| it.world.unsettled().is_none())?,
        "{:?}",
        story.world.unsettled()
    );
    Ok(())
}

#[test]
fn a_group_goes_from_each_number_of_replicas_to_each_other() -> Ending {
    for first in 3..=7 {
        let mut story = Story::begin(7, first, Options::default())?;
        for count in (3..=7).filter(|&it| it != first) {
            recount(&mut story, count)?;
            recount(&mut story, first)?;
        }
        assert!(story.pay(0, 2, SOON)?);
        story.end(&[])?;
    }
    Ok(())
}

#[test]
fn a_group_that_has_grown_to_four_outlives_a_power_cut_with_a_death() -> Ending {
    let mut story = Story::begin(4, 3, Options::default())?;
    recount(&mut story, 4)?;
    // As after a move, until its voters have saved that the last step is committed.
    story.wait(Span::from_secs(3))?;
    let nodes @ [first, .., dead] = story.nodes::<4>();
    nodes.into_iter().for_each(|it| story.stop(it));
    nodes.into_iter().filter(|&it| it != dead).for_each(|it| story.start(it));
    story.wait(Span::from_secs(8))?;
    assert!(story.pay(first, 2, SOON)?, "it waits for the dead node");
    story.start(dead);
    story.end(&[])
}

/// As four, A, C and D would be a quorum. But they have been three since, and only A and B have the payment.
#[test]
fn old_disks_from_when_the_group_was_larger_wait_for_the_node_that_has_its_commits() -> Ending {
    let limits = without_drops();
    let shape =
        meridian_sim::Shape { nodes: 4, replicas: 4, groups: 1, limits, ..Default::default() };
    let mut story = Story::begin_in(shape, Options::default())?;
    let four = story.nodes::<4>();
    four.into_iter().for_each(|node| story.then(Fault::BackUp { node }));
    story.then(Fault::Replicas { count: 3 });
    let [a, b, c] = story.nodes();
    let d = four.into_iter().find(|it| ![a, b, c].contains(it)).unwrap();
    // It takes the file, and hears nothing of the group.
    story.mute(&[a, b, d], &[c]);
    let is_three =
        |it: &Story| it.replica(a).is_some_and(|it| it.voters.len() == 3 && it.logged_count == 3);
    assert!(story.wait_until(SOON, is_three)? && story.pay(a, 2, SOON)?);
    story.kill_all(&four);
    story.then(Fault::Mend);
    [a, d].into_iter().for_each(|node| story.then(Fault::Start { node, loss: Loss::SinceBackup }));
    story.start(c);
    story.wait(SOON)?;
    assert!(!story.pay(c, 3, SOON)?, "the money is spent twice");
    let held = story.replica(a).unwrap();
    assert!(held.waiting_for.contains(&b) && held.held_because.unwrap().starts_with("too few"));
    story.start(b);
    story.end(&[])
}

#[test]
fn a_group_keeps_its_number_until_enough_voters_are_up_for_the_next() -> Ending {
    let limits = without_drops();
    let shape =
        meridian_sim::Shape { nodes: 5, replicas: 5, groups: 1, limits, ..Default::default() };
    let mut story = Story::begin_in(shape, Options::default())?;
    let [first, .., d, e] = story.nodes::<5>();
    story.kill_all(&[d, e]);
    story.wait(Span::from_secs(2))?;
    story.then(Fault::Replicas { count: 4 });
    story.wait(SOON)?;
    assert!(story.pay(first, 2, SOON)?, "four of five voters are no quorum with two down");
    [d, e].into_iter().for_each(|it| story.start(it));
    story.end(&[])
}

/// `RECOUNT_SEEDS=FIRST-LAST` searches further.
#[test]
fn every_promise_is_kept_while_the_number_changes_amid_faults() {
    let seeds = std::env::var("RECOUNT_SEEDS").unwrap_or("1-12".into());
    let (first, last) = seeds.split_once('-').unwrap();
    let broken = (first.parse().unwrap()..=last.parse().unwrap())
        .filter_map(|seed: u64| Some((seed, run_recounting(seed, Options::default()).violation?)));
    assert_eq!(Vec::from_iter(broken), []);
}
