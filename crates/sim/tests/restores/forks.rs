//! A machine is put back, and its host gives no signal. Only its peers can tell, by a nonce or by an entry that they
//! have from the undone time.

use meridian_engine::Safeguard;
use meridian_model::{NodeId, ReadAt, Request};
use meridian_sim::{Check, Fault, Options, Shape, Violation};

use crate::leaders::{confirm_a_transfer, on_the_brink, on_the_brink_of, with_short_logs};
use crate::scene::*;
use crate::story::{Ending, Story, secs, without};

fn silent(shape: Shape) -> Shape {
    Shape { signals_restores: false, ..shape }
}

fn count(story: &Story, what: &str) -> u64 {
    story.world.coverage().get(what).copied().unwrap_or(0)
}

/// The machine at `place` and its partner confirm a transfer that the third replica misses. The partner goes down, and
/// the machine is put back. The third has heard it only before the transfer, so no log shows the fork.
fn beside_a_laggard(place: usize, restarts: [bool; 2], options: Options) -> Ending {
    let (mut story, restored) = with_a_snapshot(|| {
        let story = Story::begin_in(silent(stock(3)), options)?;
        let node = story.voters()[place];
        Ok((story, node))
    })?;
    let nodes @ [leader, _, laggard] = story.nodes();
    let partner = nodes[1 - place];
    story.wait(secs(5))?;
    story.part(&[laggard], &[restored, partner]);
    assert!(story.pay(leader, 2, secs(1))?);
    story.stop(partner);
    story.revert_and_set_forward(restored);
    // It sends many frames meanwhile, and must not get ahead of what the laggard has had.
    story.wait(secs(20))?;
    for (node, _) in [restored, laggard].into_iter().zip(restarts).filter(|it| it.1) {
        story.restart_process(node);
    }
    story.then(Fault::Mend);
    story.wait(secs(10))?;
    let seen = (story.world.leader_of(0), count(&story, "forks found"));
    story.start(partner);
    story.end(&[])?;
    assert_eq!(seen, (None, 1), "{place} {restarts:?}");
    Ok(())
}

#[test]
fn a_peer_that_heard_the_undone_time_refuses_the_fork_also_across_restarts_of_either() -> Ending {
    let restarts = [[false, false], [false, true], [true, false], [true, true]];
    let mut cases = restarts.into_iter().flat_map(|it| [(0, it), (1, it)]);
    cases.try_for_each(|(place, restarts)| beside_a_laggard(place, restarts, Options::default()))
}

#[test]
fn without_nonces_a_restore_with_no_signal_loses_a_transfer() {
    for restarts in [[false, false], [false, true], [true, false]] {
        let found = without(Safeguard::Tokens, |options| beside_a_laggard(1, restarts, options));
        assert_eq!(found, Some(Check::OneLog));
    }
}

/// Its disk is good, so the operator may release it. The restored machine would then be its majority.
#[test]
fn a_peer_that_has_rebooted_and_is_released_still_refuses_the_fork() -> Ending {
    let (mut story, restored) = with_a_snapshot(|| {
        let story = begin(silent(stock(3)))?;
        let node = story.voters()[1];
        Ok((story, node))
    })?;
    let [leader, _, laggard] = story.nodes();
    story.wait(secs(6))?;
    story.stop(laggard);
    assert!(story.pay(leader, 2, secs(1))?);
    story.stop(leader);
    story.revert_and_set_forward(restored);
    story.start(laggard);
    story.wait(secs(10))?;
    story.then(Fault::Release { node: laggard, group: 0 });
    story.wait(secs(10))?;
    assert_eq!((story.world.leader_of(0), count(&story, "forks found")), (None, 1));
    story.start(leader);
    story.end(&[])
}

/// The leader is put back while its peers are down, and logs second entries.
fn with_second_entries(shape: Shape) -> Result<(Story, [NodeId; 3]), Violation> {
    let mut story = on_the_brink(silent(shape), confirm_a_transfer)?;
    let nodes @ [leader, second, third] = story.nodes();
    [second, third].into_iter().for_each(|node| story.stop(node));
    story.revert_and_set_forward(leader);
    let before = story.last_index(leader);
    story.wait(ms(200))?;
    assert!(story.last_index(leader) > before, "it has logged nothing");
    Ok((story, nodes))
}

#[test]
fn a_restored_leader_logs_no_second_entry_for_a_late_transfer_of_one_payer() -> Ending {
    let legs = [(1, -1_000), (3, 1_000)];
    let mut story = on_the_brink_of(&legs, silent(stock(3)), confirm_a_transfer)?;
    let [leader, peers @ ..] = story.nodes::<3>();
    peers.into_iter().for_each(|node| story.stop(node));
    story.revert_and_set_forward(leader);
    let before = story.last_index(leader);
    story.wait(ms(200))?;
    assert_eq!(story.last_index(leader), before);
    peers.into_iter().for_each(|node| story.start(node));
    story.end(&[])
}

/// All three reboot, so the leader no longer knows its own nonces. Returns how many forks were found, and how many ledgers were found wrong.
fn all_reboot(shape: Shape, is_chained: bool) -> Result<(u64, u64), Violation> {
    let (mut story, nodes) = with_second_entries(shape)?;
    story.stop(nodes[0]);
    nodes.into_iter().for_each(|node| story.start(node));
    if !is_chained {
        story.world.remove_safeguard(Safeguard::Chain);
    }
    story.then(Fault::Mend);
    story.wait(secs(10))?;
    let found = (count(&story, "forks found"), count(&story, "flawed_ledgers"));
    story.end(&[]).map(|()| found)
}

/// The one peer with the first entries may have them only in its checkpoint.
#[test]
fn a_second_entry_is_found_by_its_checksum_after_every_machine_has_rebooted() {
    for shape in [stock(3), stock(4), with_short_logs(400, stock(4))] {
        assert_eq!(all_reboot(shape, true), Ok((1, 0)));
    }
}

#[test]
fn without_checksums_a_second_entry_passes_for_the_first_and_is_applied() {
    assert_eq!(all_reboot(stock(3), false), Ok((0, 1)));
}

/// Its peers have elected another and gone far on, and it hears only that one.
#[test]
fn a_later_leader_does_not_build_on_a_second_entry() -> Ending {
    for shape in [stock(3), with_short_logs(400, stock(4))] {
        let mut story = on_the_brink(silent(shape), confirm_a_transfer)?;
        let [leader, second, third] = story.nodes();
        story.mute(&[leader], &[second, third]);
        story.revert_and_set_forward(leader);
        story.world.remove_safeguard(Safeguard::Tokens);
        story.wait(ms(200))?;
        story.stop(leader);
        story.then(Fault::Mend);
        assert!(story.wait_until(secs(5), |it| it.leads(second))?);
        for _ in 0..5 {
            assert!(story.pay_from(second, (3, 1), secs(1))?);
        }
        story.part(&[leader], &[third]);
        story.start(leader);
        story.wait(secs(5))?;
        assert_eq!((count(&story, "forks found"), count(&story, "replicas_damaged")), (1, 0));
        story.end(&[])?;
    }
    Ok(())
}

/// The third replica has heard nothing of the undone time, so it takes the second entry and that is committed too. No
/// promise holds then, and the world objects. But the replica with the first entry must not go on as if it had the second.
#[test]
fn a_replica_gives_way_to_a_leader_that_has_committed_another_entry() -> Ending {
    let (mut story, leader) = with_a_snapshot(|| {
        let mut story = begin(silent(stock(3)))?;
        let [leader, second, third] = story.nodes();
        story.part(&[third], &[leader, second]);
        Ok((story, leader))
    })?;
    let [_, second, third] = story.nodes();
    assert!(story.pay(leader, 2, ms(20))?);
    story.then(Fault::Pause { node: second, length: secs(3) });
    story.revert_and_set_forward(leader);
    story.world.remove_safeguard(Safeguard::Tokens);
    story.then(Fault::Mend);
    story.part(&[second], &[leader, third]);
    let _ = story.pay(leader, 3, ms(1));
    for seconds in [4, 20] {
        let end = story.world.now() + secs(seconds);
        while story.wait(end - story.world.now()).is_err() {}
        story.then(Fault::Mend);
    }
    assert!(count(&story, "entries_differed") > 0);
    let repairs = |node| {
        let counters = story.world.lanes_of(node).flat_map(|lane| lane.counters);
        counters.filter(|it| it.0 == "replicas_repaired").map(|it| it.1).sum::<u64>()
    };
    assert_eq!([leader, second, third].map(repairs), [0, 1, 0]);
    assert_eq!(story.world.unsettled(), None);
    Ok(())
}

/// In the undone time the leader only serves a read. So no peer has an entry to set against the transfer that it then
/// logs below that read.
#[test]
fn a_forked_leader_drops_an_entry_that_no_peer_can_contradict() -> Ending {
    let mut story = on_the_brink(silent(stock(3)), |story| {
        story.wait(ms(30))?;
        let (wallets, at) = ((1..=3).collect(), ReadAt::Timestamp(story.world.now()));
        story.send(story.voters()[0], Request::Balances { wallets, at });
        Ok(())
    })?;
    let [leader, second, third] = story.nodes();
    story.mute(&[second], &[leader]);
    story.part(&[second], &[third]);
    story.revert_and_set_forward(leader);
    story.wait(ms(200))?;
    story.then(Fault::Mend);
    story.part(&[second], &[third]);
    assert!(story.wait_until(secs(10), |it| count(it, "tails_dropped") == 1)?);
    story.wait(secs(5))?;
    story.end(&[])
}

/// The third replica has heard nothing of the undone time, so to it and to the restored machine this is a pause.
#[test]
#[should_panic(expected = "check: OneLog")]
fn known_bug_a_restore_that_neither_host_nor_peer_reports_loses_a_transfer() {
    let tell = || {
        let (mut story, restored) = with_a_snapshot(|| {
            let mut story = begin(silent(stock(3)))?;
            let [leader, second, third] = story.nodes();
            story.part(&[third], &[leader, second]);
            Ok((story, second))
        })?;
        let leader = story.voters()[0];
        assert!(story.pay(leader, 2, secs(1))?);
        story.stop(leader);
        story.revert_and_set_forward(restored);
        story.then(Fault::Mend);
        story.wait(secs(10))
    };
    tell().unwrap();
}
