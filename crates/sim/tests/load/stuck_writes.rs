//! Writes that wait for a stopped group, and still fill a healthy group's window. Each story first passes without its trigger.

use meridian_model::*;
use meridian_sim::Violation;
use meridian_time::Span;

use crate::stopped_group::Stage;

const MILLISECOND: Span = Span::from_millis(1);

fn legs(payer: WalletId, payee: WalletId, amount: i64) -> Vec<AskedLeg> {
    let leg = |(wallet, change)| AskedLeg { wallet, change, currency: None };
    [(payer, -amount), (payee, amount)].map(leg).into()
}

/// Whether the group's other payments are all quick, beside what `send` sends in each millisecond.
fn is_unhindered(mut stage: Stage, group: usize, mut send: impl FnMut(&mut Stage)) -> bool {
    let story = std::panic::AssertUnwindSafe(|| {
        stage.assert_unhindered(6, |stage| {
            send(stage);
            let payment = stage.payment(&[group], &[group]);
            vec![stage.ask(payment)]
        })
    });
    match std::panic::catch_unwind(story) {
        Ok(ending) => ending.map(|()| true).unwrap(),
        Err(why) if why.downcast_ref::<String>().is_some_and(|it| it.contains("were late")) => {
            false
        }
        Err(why) => std::panic::resume_unwind(why),
    }
}

/// Each payout is one more than the merchant has.
fn is_unhindered_by_payouts(has_stuck_credit: bool) -> Result<bool, Violation> {
    let mut stage = Stage::new(None)?;
    let (stopped, (group, merchant)) = (stage.groups(true), stage.merchant());
    stage.hang();
    for &payers in stopped.iter().filter(|_| has_stuck_credit) {
        let payment = stage.payment_of(stage.wallets[payers][0], merchant);
        stage.ask(payment);
    }
    stage.world.run_for(MILLISECOND * 100)?;
    Ok(is_unhindered(stage, group, |stage| {
        let legs = legs(merchant, stage.wallet_in(&[group]), (1 << 20) + 1);
        let payout = stage.operation(Kind::Transfer { legs, refunds: None, is_privileged: false });
        stage.ask(Request::Transfer(payout));
    }))
}

#[test]
#[should_panic(expected = "healthy payments are hindered")]
fn known_bug_debits_that_need_a_stopped_groups_credit_keep_out_healthy_payments() {
    assert!(is_unhindered_by_payouts(false).unwrap());
    assert!(is_unhindered_by_payouts(true).unwrap(), "healthy payments are hindered");
}

/// Their metadata makes them heavy, so that they fill the room for what is set aside.
fn is_unhindered_by_captures(stops: bool) -> Result<bool, Violation> {
    let mut stage = Stage::new(None)?;
    let (stopped, (group, payer)) = (stage.groups(true), stage.merchant());
    let (mut holds, expiry) = (vec![], Expiry::After(Span::from_secs(600)));
    for _ in 0..6_000 {
        let legs = legs(payer, stage.wallet_in(&stopped), 1);
        let hold = stage.operation(Kind::Hold { legs, expiry });
        holds.push(hold.identity);
        stage.ask(Request::Transfer(hold));
        stage.world.run_for(MILLISECOND)?;
    }
    stage.world.run_for(MILLISECOND * 1_000)?;
    match stops {
        true => stage.hang(),
        false => stage.hung_at = stage.world.now(),
    }
    let memo = Memo::new("", [], [("note", "x".repeat(1_000).as_str())]).unwrap();
    Ok(is_unhindered(stage, group, |stage| {
        let (hold, legs) = (holds.pop().unwrap(), vec![]);
        let capture = stage.operation(Kind::Capture { hold, legs, keeps_rest: false });
        stage.ask(Request::Transfer(Transfer { memo: memo.clone(), ..capture }));
    }))
}

#[test]
#[should_panic(expected = "healthy payments are hindered")]
fn known_bug_heavy_captures_for_a_stopped_group_keep_out_healthy_payments() {
    assert!(is_unhindered_by_captures(false).unwrap());
    assert!(is_unhindered_by_captures(true).unwrap(), "healthy payments are hindered");
}
