//! Between regions that are over 100 ms apart every frame is held. No wrong clock may keep it so.

use meridian_sim::{Fault, Shape, Violation};

use crate::bank::{Bank, ms};

fn far_apart(stock_masters: bool) -> Result<Bank, Violation> {
    let shape = Shape { regions: 3, wan_delay: ms(140), stock_masters, ..Shape::default() };
    let mut bank = Bank::open(shape, None)?;
    bank.world.run_for(ms(10_000))?;
    Ok(bank)
}

fn pays_within(bank: &mut Bank, millis: i64) -> Result<bool, Violation> {
    let [from, to] = [0, 1].map(|group| bank.wallets_in(group)[0]);
    let payment = bank.payment(from, to);
    Ok(bank.try_for(ms(millis), 0, &payment)?.is_some())
}

#[test]
fn payments_go_on_after_a_step_back() -> Result<(), Violation> {
    for stock_masters in [false, true] {
        let mut bank = far_apart(stock_masters)?;
        assert!(pays_within(&mut bank, 5_000)?);
        bank.step(ms(-1_000));
        bank.world.run_for(ms(2_000))?;
        assert!(pays_within(&mut bank, 30_000)?, "stock servers: {stock_masters}");
        bank.world.judge_timing()?;
    }
    Ok(())
}

#[test]
fn a_node_whose_counter_has_jumped_back_hears_its_peers_again() -> Result<(), Violation> {
    let mut bank = far_apart(true)?;
    assert!(pays_within(&mut bank, 5_000)?);
    bank.world.inject(Fault::Jump { node: 0, by: ms(-3_600_000) });
    bank.world.run_for(ms(30_000))?;
    assert_eq!(bank.world.unsettled(), None);
    assert!(pays_within(&mut bank, 5_000)?);
    bank.world.judge_timing()
}
