//! Faults of time that are still open. Each test asserts what should happen.

use meridian_model::Request;
use meridian_sim::{Fault, Loss, play_the_operator};

use crate::bank::{Bank, ms, read};

/// Nodes 0 and 3 are frozen with their counters, and wake cut off. Node 0 led the group, and by both
/// their clocks its lease still holds.
#[test]
#[should_panic(expected = "a strong read misses a confirmed transfer")]
fn known_bug_two_frozen_machines_serve_a_stale_strong_read() {
    let mut bank = Bank::with_two_spare_nodes(None).unwrap();
    bank.part(&[0], &[4], ms(60_000));
    bank.part(&[3], &[1, 2, 4], ms(60_000));
    for node in [3, 3, 0] {
        bank.insist(node, &read(1)).unwrap();
    }
    bank.part(&[0], &[1, 2], ms(60_000));
    for node in [0, 3] {
        bank.world.inject(Fault::Freeze { node, length: ms(3_000) });
    }
    let paid = bank.insist(1, &bank.payment(1, 2)).unwrap();
    let read = bank.try_for(ms(1), 3, &read(1)).unwrap();
    assert!(read.is_none_or(|at| at > paid), "a strong read misses a confirmed transfer");
}

/// Node 3 hears no master, so a step forward leaves it behind. Node 0 follows the step and leads the
/// group. It is then frozen for as long as the step, which puts it back on the old line.
#[test]
#[should_panic(expected = "a strong read misses a confirmed transfer")]
fn known_bug_a_frozen_machine_bears_out_one_that_missed_a_step() {
    // The two clocks must overlap, and the lease must last, so one telling could miss.
    for settled in (10_000..13_000).step_by(230) {
        let mut bank = Bank::with_two_spare_nodes(None).unwrap();
        bank.part(&[3], &[0], ms(settled));
        bank.part(&[3], &[1, 2, 4], ms(60_000));
        bank.world.inject(Fault::SlowTime { node: 3, lag: ms(-20_000), length: ms(20_000) });
        bank.step(ms(2_000));
        // The step has made the replicas recover, and beside a silent spare that takes an operator's word.
        for _ in 0..10 {
            bank.world.run_for(ms(settled / 10 - 1)).unwrap();
            play_the_operator(&mut bank.world, &|_, _| false);
        }
        bank.insist(0, &read(1)).unwrap();
        bank.part(&[0], &[1, 2, 4], ms(60_000));
        bank.world.inject(Fault::SlowTime { node: 0, lag: ms(-20_000), length: ms(20_000) });
        bank.world.inject(Fault::Freeze { node: 0, length: ms(2_000) });
        let paid = bank.insist(1, &bank.payment(1, 2)).unwrap();
        let read = bank.try_for(ms(2_500), 3, &read(1)).unwrap();
        assert!(read.is_none_or(|at| at > paid), "a strong read misses a confirmed transfer");
    }
}

/// A newer file moves the group to node 3, which is then support together with node 2. The other three
/// never hear of it, and by their file they are a quorum.
#[test]
#[should_panic(expected = "time goes back")]
fn known_bug_a_quorum_that_missed_a_new_cluster_file_forgets_a_time() {
    let mut bank = Bank::with_two_spare_nodes(None).unwrap();
    let others = [0, 1, 4];
    bank.kill(others);
    for node in others {
        bank.world.inject(Fault::StaleFile { node, length: ms(600_000) });
    }
    bank.world.inject(Fault::Pin { group: 0, node: 3 });
    assert!(bank.world.topology().placement[0].wanted.contains(&2));
    bank.world.run_for(ms(80_000)).unwrap();
    let said = bank.try_for(ms(1_000), 3, &Request::Now).unwrap();
    bank.kill([2, 3]);
    bank.step(ms(-70_000));
    for node in others {
        bank.world.inject(Fault::Start { node, loss: Loss::Unsynced });
    }
    bank.world.run_for(ms(10)).unwrap();
    let told = bank.try_for(ms(65_000), 1, &Request::Now).unwrap();
    assert!(told.is_none() || told > said, "time goes back");
}
