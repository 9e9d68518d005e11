//! Messages that are full of rows of every kind, which a seed's few clients seldom fill.

use meridian_sim::{Loss, Weather};

use super::*;

#[test]
fn full_batches_that_are_lost_repeated_and_late_decide_each_row_once_as_leaders_change() {
    let (mut repeated, mut all_confirmed) = (0, 0);
    for step in 0..24 {
        let mut bank = Bank::open();
        let wallets = [bank.euros, bank.more_euros].concat();
        let [a, b, _] = bank.euros;
        bank.confirms(limit(a, 300));
        let held = bank.confirms(hold(&[(a, -20), (b, 20)], ms(99_000))).identity;
        let weather =
            Weather { lost: 5, repeated: 40, delayed: 30, delay: ms(40), echo: Some(ms(3)) };
        bank.world.inject(Fault::Weather { weather, length: ms(3_000) });
        let calls = Vec::from_iter((0..600).map(|row| {
            let random = scatter(step * 1_000 + row) as usize;
            let (from, to) = (wallets[random % 6], wallets[(random + 1 + random / 6 % 5) % 6]);
            match row % 20 {
                0 => bank.send_as([a, b][random % 2], capture(held, &[(a, -1), (b, 1)], true)),
                1 | 2 => bank.send_as(to, hold(&[(from, -9), (to, 9)], ms(30))),
                3..7 => bank.send_as(to, pay(&[(from, -30), (to, 30)])),
                7 => bank.send_until(pay(&[(from, -1), (to, 1)]), Some(bank.world.now() + ms(5))),
                _ => bank.send(pay(&[(a, -1), (b, 1)])),
            }
        }));
        bank.wait(Span::from_micros(400) * (step as i64 / 4));
        let (node, length) = (bank.leader(step as u32 % 2), ms(2_000));
        bank.world.inject(match step / 2 % 2 {
            0 => Fault::Crash { node, loss: Loss::Unsynced, length },
            _ => Fault::Stop { node, notice: ms(50), length },
        });
        let confirmed =
            calls.into_iter().filter(|&call| bank.outcome(call).reason.is_none()).count();
        assert!((100..600).contains(&confirmed), "{confirmed} are confirmed at step {step}");
        assert!(bank.count("repeated_prepares") > 0, "no Prepare is repeated at step {step}");
        all_confirmed += confirmed;
        repeated += bank.count("repeated_prepares");
        bank.end();
    }
    assert!(all_confirmed >= 24 * 400, "{all_confirmed}");
    assert!(repeated > 64, "{repeated}");
}
