//! With `trust_disks`, any majority serves after a power cut, unless something shows that a disk is not as it was.

use meridian_engine::{Limits, Role};
use meridian_sim::{Fault, Loss, Options, Shape, Violation};
use meridian_time::Span;

use crate::story::*;

fn begin(stock_masters: bool) -> Result<Story, Violation> {
    let limits = Limits { trusts_disks: true, ..Limits::default() };
    let shape = Shape { groups: 1, stock_masters, limits, ..Shape::default() };
    Story::begin_in(shape, Options::default())
}

/// The second cut comes before they have rejoined.
#[test]
fn two_of_three_serve_after_power_cuts_whenever_the_third_has_died() -> Ending {
    for (stock_masters, dead_for) in [(false, 0), (true, 0), (false, 30), (true, 30)] {
        let mut story = begin(stock_masters)?;
        let [dead, b, c] = story.nodes();
        assert!(story.pay(dead, 2, secs(1))?);
        story.stop(dead);
        story.wait(secs(dead_for))?;
        for uptime in [secs(1), secs(5)] {
            [b, c].into_iter().for_each(|node| story.restart(node, Loss::Unsynced));
            story.wait(uptime)?;
        }
        assert!(story.pay_from(b, (2, 3), secs(1))?, "{:?}", story.world.unsettled());
        story.start(dead);
        story.end(&[])?;
    }
    Ok(())
}

/// A and B confirm a transfer that C misses. A dies, and B comes back without it. Returns whether B waited.
fn forget_beside_a_dead_node(stock_masters: bool, loss: Loss) -> Result<bool, Violation> {
    let mut story = begin(stock_masters)?;
    let [a, b, c] = story.nodes();
    story.then(Fault::BackUp { node: b });
    story.part(&[c], &[a, b]);
    assert!(story.pay(a, 2, secs(2))?);
    story.wait(secs(5))?;
    story.stop(a);
    story.restart(b, loss);
    story.then(Fault::Mend);
    story.wait(secs(10))?;
    let has_waited = story.replica(b).is_none_or(|it| it.role == Role::Recovering);
    story.start(a);
    story.end(&[]).map(|()| has_waited)
}

#[test]
fn an_empty_disk_is_not_trusted() {
    assert!(forget_beside_a_dead_node(true, Loss::Everything).unwrap());
}

#[test]
fn a_disk_that_the_masters_know_to_be_old_is_not_trusted() {
    assert!(forget_beside_a_dead_node(false, Loss::SinceBackup).unwrap());
}

#[test]
fn a_log_that_ends_before_its_mark_is_not_trusted() -> Ending {
    let mut story = begin(true)?;
    let [a, b, c] = story.nodes();
    story.then(Fault::BackUp { node: b });
    story.part(&[c], &[a, b]);
    assert!(story.pay(a, 2, secs(2))?);
    story.stop(a);
    story.then(Fault::Kill { node: b, loss: Loss::SinceBackup, length: secs(1) });
    story.then(Fault::Mend);
    story.wait(secs(10))?;
    story.start(a);
    story.end(&[])
}

/// A and B confirm a transfer that C misses. A dies, and B is put back and released.
/// It reaches no master for a second after the snapshot, runs for `later` after the transfer, and then every master reboots.
fn release_a_volume_that_was_put_back(later: Span) -> Ending {
    let mut story = Story::begin_in(one_group_among(3, false), Options::default())?;
    let [a, b, c] = story.nodes();
    story.then(Fault::BackUp { node: b });
    story.then(Fault::SlowTime { node: b, lag: secs(1), length: secs(1) });
    story.part(&[c], &[a, b]);
    assert!(story.pay(a, 2, secs(2))?);
    story.wait(later)?;
    story.stop(a);
    story.restart(b, Loss::SinceBackup);
    story.reboot_masters(0..5);
    story.then(Fault::Mend);
    story.wait(secs(7))?;
    story.then(Fault::Release { node: b, group: 0 });
    story.wait(secs(5))
}

#[test]
fn masters_that_have_rebooted_still_refuse_the_release_of_an_old_volume() -> Ending {
    release_a_volume_that_was_put_back(secs(2))
}

/// No master has heard from B since the snapshot.
#[test]
#[should_panic(expected = "check: OneLog")]
fn known_bug_a_release_of_a_volume_that_was_put_back_by_a_moment_loses_a_transfer() {
    release_a_volume_that_was_put_back(Span::ZERO).unwrap();
}

/// B's power fails in the middle of a write, which it has not acknowledged.
#[test]
#[should_panic(expected = "a good disk is not trusted")]
fn known_bug_a_torn_write_stops_a_group_whose_disks_are_trusted() {
    for after in 0..40 {
        let mut story = begin(true).unwrap();
        let [a, b, _] = story.nodes();
        story.then(Fault::CrashInStore { node: b, after, length: secs(1) });
        for wallets in (4..4_004).step_by(100) {
            (wallets..wallets + 100).for_each(|wallet| story.open_wallet(wallet));
            story.wait(BRIEFLY).unwrap();
        }
        story.stop(a);
        story.wait(secs(10)).unwrap();
        assert!(!story.replica(b).unwrap().refuses_release, "a good disk is not trusted");
    }
}
