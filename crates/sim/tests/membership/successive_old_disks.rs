//! Five replicas may have two bad disks at once. One stays bad while the other changes places.

use meridian_engine::Role;
use meridian_sim::{Fault, Loss, Options};
use meridian_time::Span;

use crate::story::*;

/// Three hold a transfer. The first of them hears the second before that has caught up, and the
/// third only after its disk has gone back too. By then the second has the transfer again.
#[test]
fn reports_from_disks_that_were_old_in_turn_do_not_end_a_recovery() -> Ending {
    let mut story = Story::begin(5, 5, Options::default())?;
    let [third, second, first, fourth, fifth] = story.nodes();
    [first, second, third].into_iter().for_each(|node| story.then(Fault::BackUp { node }));
    story.part(&[fourth, fifth], &[third]);
    assert!(story.pay(third, 2, secs(1))?);
    story.then(Fault::Pause { node: third, length: secs(2) });
    story.part(&[first], &[third]);
    [first, second].into_iter().for_each(|node| story.restart(node, Loss::SinceBackup));
    assert!(story.wait_until(secs(3), |it| it.replica(second).unwrap().role != Role::Recovering)?);

    story.then(Fault::Mend);
    story.part(&[first, fourth, fifth], &[second, third]);
    let has_caught_up = |it: &Story| it.replica(second).unwrap().role == Role::Follower;
    assert!(story.wait_until(secs(2), has_caught_up)?);
    story.wait(Span::from_millis(100))?;

    story.restart(third, Loss::SinceBackup);
    story.then(Fault::Mend);
    story.part(&[second], &[first, third, fourth, fifth]);
    story.wait(secs(6))?;
    story.read(first);
    story.pay(first, 3, secs(1))?;
    story.end(&[])
}
