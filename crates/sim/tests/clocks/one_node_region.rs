//! A machine that is alone in its region takes its second clock from its masters.

use meridian_clock::Lie;
use meridian_model::*;
use meridian_sim::{Fault, Shape, Violation};
use meridian_time::Span;

use crate::bank::{Bank, ms, read};

/// The regions are 60 ms apart, there and back.
fn open() -> Result<Bank, Violation> {
    let mut bank = Bank::open(Shape { regions: 3, wan_delay: ms(30), ..Shape::default() }, None)?;
    bank.world.run_for(ms(8_000))?;
    Ok(bank)
}

fn slowest_of_twenty(bank: &mut Bank, request: fn(&Bank) -> Request) -> Result<Span, Violation> {
    bank.insist(0, &request(bank))?;
    (0..20).try_fold(Span::ZERO, |slowest, _| {
        let began = bank.world.now();
        bank.insist(0, &request(bank))?;
        Ok(slowest.max(bank.world.now() - began))
    })
}

fn lie(bank: &mut Bank, by: Span) {
    for master in 0..2 {
        let fault = Some(meridian_clock::Fault::Lie(Lie::Narrow(by)));
        bank.world.inject(Fault::Master { region: 0, master, fault, length: ms(60_000) });
    }
}

#[test]
fn a_payment_takes_one_round_trip_also_beside_liars() -> Result<(), Violation> {
    for by in [0, -5_000, 5_000] {
        let mut bank = open()?;
        if by != 0 {
            lie(&mut bank, ms(by));
        }
        let requests: [fn(&Bank) -> Request; 3] =
            [|it| it.payment_in(0), |it| read(it.wallets_in(0)[0]), |_| Request::Now];
        for request in requests {
            let slowest = slowest_of_twenty(&mut bank, request)?;
            assert!(slowest < ms(75), "{:?} took {slowest}", request(&bank));
        }
    }
    Ok(())
}

#[test]
fn silent_masters_cost_only_the_trip_to_a_witness() -> Result<(), Violation> {
    let mut bank = open()?;
    bank.world.inject(Fault::SlowTime { node: 0, lag: ms(-60_000), length: ms(60_000) });
    assert!(slowest_of_twenty(&mut bank, |it| it.payment_in(0))? < ms(250));
    bank.world.judge_timing()
}

/// Two masters lie alike, and the oracle judges each timestamp against true time.
#[test]
fn one_wrong_clock_beside_liars_keeps_the_order() -> Result<(), Violation> {
    let delusions = [-45, -9, 9, 45, 150, 40_000]
        .map(|by| (ms(by), Fault::Delusion { node: 0, by: ms(by), length: ms(300) }));
    let counters = [
        (ms(-40), Fault::Freeze { node: 0, length: ms(40) }),
        (ms(-40), Fault::Stall { node: 0, length: ms(40) }),
        (ms(-20), Fault::Jump { node: 0, by: ms(-20) }),
    ];
    for (by, fault) in delusions.into_iter().chain(counters) {
        let mut bank = open()?;
        lie(&mut bank, by);
        for turn in 0..600 {
            if turn == 200 {
                assert!(bank.world.coverage()["stamped_by_masters"] > 0);
                bank.world.inject(fault.clone());
            }
            bank.send(turn % 3, bank.payment_in(GroupId::from(turn % 3)));
            bank.world.run_for(ms(1))?;
        }
        bank.world.run_for(ms(2_000))?;
        assert!(bank.try_for(ms(1_000), 0, &bank.payment_in(0))?.is_some(), "{fault:?}");
        bank.world.run_for(ms(5_000))?;
        assert_eq!(bank.world.judge(), Ok(()), "{fault:?}");
    }
    Ok(())
}
