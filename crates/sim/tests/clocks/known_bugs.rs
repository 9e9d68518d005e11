//! Faults of time that are still open. Each test asserts what should happen.

use meridian_model::Request;
use meridian_sim::{Fault, Loss};

use crate::bank::{Bank, ms};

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
