//! In a region of two the masters are the third clock, and are asked for each transfer. Here time goes wrong meanwhile.

use meridian_model::*;
use meridian_sim::{Fault, Shape, Violation};
use meridian_time::Span;

use crate::bank::{Bank, ms, read};

/// Every node is sent a transfer and a read in turn, from before the fault until it is long over.
fn keeps_the_order(fault: &Fault, phase: i64) -> Result<(), Violation> {
    let shape = Shape { nodes: 6, regions: 3, groups: 6, wan_delay: ms(2), ..Shape::default() };
    let mut bank = Bank::open(shape, None)?;
    bank.world.run_for(ms(3_000 + phase))?;
    for turn in 0..2_400 {
        if turn == 200 {
            assert!(bank.world.coverage()["stamped_alone"] > 0, "the masters were no third clock");
            bank.world.inject(fault.clone());
        }
        let (node, group) = ((turn % 6) as NodeId, turn / 6 % 6);
        bank.send(node, bank.payment_in(group));
        bank.send(node, read(bank.wallets_in(group)[0]));
        bank.world.run_for(Span::from_micros(700))?;
    }
    for node in 0..6 {
        bank.insist(node, &bank.payment_in(0))?;
    }
    bank.world.run_for(ms(5_000))?;
    bank.world.judge().map(drop)
}

#[test]
fn a_region_of_two_keeps_the_order_while_all_sources_step() {
    for offset in [-2_000, -300, -30, -8, -3, 3, 8, 30, 2_000] {
        for (within, phase) in [(0, 0), (5, 37), (100, 71)] {
            let step = Fault::StepSources { offset: ms(offset), within: ms(within) };
            assert_eq!(keeps_the_order(&step, phase), Ok(()), "{offset} ms within {within}");
        }
    }
}

/// Its front reads that clock again after the check, and may raise the stamp by it alone.
#[test]
fn one_wrong_clock_in_a_region_of_two_keeps_the_order() {
    for by in [-45, -9, -2, 2, 9, 19, 45, 40_000] {
        for length in [1, 30, 800] {
            let wrong = Fault::Delusion { node: 0, by: ms(by), length: ms(length) };
            assert_eq!(keeps_the_order(&wrong, length), Ok(()), "{by} ms for {length}");
        }
    }
}
