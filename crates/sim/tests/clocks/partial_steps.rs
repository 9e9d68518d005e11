//! Steps that reach some nodes late, or are undone while nodes restart.

use meridian_model::*;
use meridian_sim::{Cut, Fault, Hardware, Loss, Shape, Violation};
use meridian_time::Span;

use crate::bank::{Bank, ms, read};

/// Nodes 2 and 5 are region 2, whose masters step 4 s late. Node 5 has been drained, and still runs.
#[test]
fn a_retired_node_whose_masters_step_late_is_no_witness_for_the_old_line() -> Result<(), Violation>
{
    for by in [ms(2_000), ms(-1_000)] {
        let mut bank = Bank::open(Shape { regions: 3, nodes: 6, ..Shape::default() }, None)?;
        bank.world.inject(Fault::Retire { node: 5 });
        bank.world.run_for(ms(10_000))?;
        bank.part(&[0, 1, 3, 4], &[2, 5], ms(60_000));
        bank.insist(2, &Request::Now)?;
        bank.step_regions(&[0, 1], by, Span::ZERO);
        bank.step_regions(&[2], by, ms(4_900));
        bank.world.run_for(ms(200))?;
        let (end, mut said) = (bank.world.now() + ms(9_000), None);
        while bank.world.now() < end {
            for node in [0, 2] {
                if let Some(told) = bank.try_for(ms(1), node, &Request::Now)? {
                    assert!(Some(told) > said, "{by}: node {node} is {} low", said.unwrap() - told);
                    said = Some(told);
                }
            }
        }
        assert!(bank.tells_the_time(0)?, "{by}: the others have stopped");
        assert!(Some(bank.insist_across_cut(2, &Request::Now)?) > said);
        bank.world.judge_timing()?;
    }
    Ok(())
}

/// Node 2 is down, and the other two disks hang.
/// Both nodes restart after a short step forward, and the sources step back.
#[test]
fn a_short_step_forward_that_no_node_has_saved_lets_no_time_go_back() -> Result<(), Violation> {
    for by in [300, 450, 550, 650, 750].map(ms) {
        let mut bank = Bank::open(Shape::default(), None)?;
        bank.kill([2]);
        let mut said = bank.insist(0, &Request::Now)?;
        for node in [0, 1] {
            bank.world.inject(Fault::SlowDisk { node, length: ms(700) });
        }
        bank.step(by);
        bank.world.run_for(ms(600))?;
        let call = bank.send(0, Request::Now);
        bank.world.run_for(ms(20))?;
        if let Some(Reply::Now(now)) = bank.world.calls()[call].reply() {
            said = now.earliest;
        }
        bank.step(Span::ZERO);
        bank.restart_processes([0, 1])?;
        let told = bank.insist(0, &Request::Now)?;
        assert!(told > said, "{by}: {} below", said - told);
    }
    Ok(())
}

/// Node 3 was down during a step back. It hears all the others, whose proofs go on rising, but only
/// node 0 hears it. Relays carry its questions to the rest. With none it must wait for the cut to end.
#[test]
fn a_node_that_only_one_voter_hears_serves_after_a_step_back() -> Result<(), Violation> {
    for hardware in [Some(Hardware::default()), None] {
        for loss in [Loss::Unsynced, Loss::Everything] {
            let shape = Shape { nodes: 5, groups: 1, hardware, ..Shape::default() };
            let mut bank = Bank::open(shape, None)?;
            bank.world.inject(Fault::Crash { node: 3, loss, length: ms(3_000) });
            bank.world.run_for(ms(2_000))?;
            let said = bank.insist(0, &bank.payment(1, 2))?;
            let cut = Cut { from: vec![3], to: vec![1, 2, 4], delays: false };
            bank.world.inject(Fault::Cut { cut, length: ms(600_000) });
            bank.step(ms(-3_000));
            bank.world.run_for(ms(8_000))?;
            let told = match hardware {
                Some(_) => bank.try_for(ms(2_000), 3, &read(1))?,
                None => Some(bank.insist_across_cut(3, &read(1))?),
            };
            assert!(told > Some(said), "{loss:?}, {}", hardware.is_some());
        }
    }
    Ok(())
}
