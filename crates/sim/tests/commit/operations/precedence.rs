//! A step is decided beside an endless stream of others, and holds up only those that could keep it in doubt.

use super::*;

const HOUR: Span = Span::from_secs(3_600);

/// The wallet has 1,000, a cap of 2,000 and an overdraft of 1,000. Its partner's group is slow, and has a closed wallet.
struct Scene {
    bank: Bank,
    wallet: WalletId,
    partner: WalletId,
    closed: WalletId,
    other: WalletId,
}

/// By its number.
type Stream = fn(&Scene, i64) -> Kind;

impl Scene {
    fn open(is_limited: bool) -> Self {
        let mut bank = Bank::with(Shape { nodes: 9, real_store: false, ..Shape::default() });
        let ([wallet, partner, other], [_, closed, _]) = (bank.euros, bank.more_euros);
        bank.confirms(pay(&[(closed, -100), (partner, 100)]));
        bank.confirms(set(closed, WalletStatus::Closed));
        [partner, other].into_iter().for_each(|it| _ = bank.confirms(limit(it, 1 << 40)));
        bank.confirms(pay(&[(partner, -900), (wallet, 900)]));
        bank.confirms(limit(wallet, 1_000));
        bank.confirms(cap(wallet, Some(2_000)));
        if is_limited {
            bank.confirms(debit_limit(wallet, 2_000, HOUR));
        }
        Self { bank, wallet, partner, closed, other }
    }

    /// After each `gap` it sends a step of the stream, unless 16 are under way. Returns whether the waiter is decided meanwhile.
    fn outlasts(&mut self, stream: Stream, gap: Span, owner: WalletId, change: i64) -> bool {
        let (mut waiter, mut under_way, mut sent) = (None, vec![], 0);
        for number in 0..400 {
            under_way.retain(|&it: &CallId| self.bank.world.calls()[it].reply().is_none());
            if under_way.len() < 16 {
                under_way.push(self.bank.send_as(self.wallet, stream(self, sent)));
                sent += 1;
            }
            if number == 25 {
                waiter = Some(
                    self.bank.send_as(owner, pay(&[(self.wallet, change), (self.other, -change)])),
                );
            }
            match waiter.map(|it| &self.bank.world.calls()[it]) {
                Some(call) if matches!(call.reply(), Some(Reply::Transfer(_))) => {
                    return true;
                }
                Some(call) if call.reply().is_some() => {
                    waiter = Some(self.bank.call(call.request.clone()))
                }
                _ => {}
            }
            self.bank.wait(gap);
        }
        false
    }
}

/// The waiter takes all the wallet's funds or room, or far less. Its owner is the wallet, or in another group.
fn starves_nobody(stream: Stream, slow_group: usize) {
    for change in [-2_000, -1, 1, 1_000] {
        for (is_limited, is_own) in [(true, true), (true, false), (false, true), (false, false)] {
            let mut scene = Scene::open(is_limited);
            scene.bank.slow_down(slow_group, ms(5));
            let owner = if is_own { scene.wallet } else { scene.other };
            let is_decided = scene.outlasts(stream, ms(2), owner, change);
            assert!(is_decided, "{change} waits for good: {is_limited}, {is_own}");
            scene.bank.end();
        }
    }
}

#[test]
fn beside_chargebacks_that_are_declined() {
    starves_nobody(|it, _| chargeback(&[(it.wallet, -600), (it.closed, 600)]), 1);
}

#[test]
fn beside_privileged_credits_that_are_declined() {
    starves_nobody(|it, _| chargeback(&[(it.wallet, 600), (it.closed, -600)]), 1);
}

#[test]
fn beside_payments_in_and_out() {
    starves_nobody(
        |it, number| pay(&[(it.wallet, 1 - number % 2 * 2), (it.partner, number % 2 * 2 - 1)]),
        1,
    );
}

#[test]
fn beside_changes_of_the_overdraft() {
    starves_nobody(|it, number| limit(it.wallet, 500 + number % 2 * 1_000), 0);
}

#[test]
fn beside_changes_of_the_cap() {
    starves_nobody(|it, number| cap(it.wallet, Some(1_500 + number % 2 * 1_000)), 0);
}

#[test]
fn beside_changes_of_the_limit_on_debits() {
    starves_nobody(
        |it, number| debit_limit(it.wallet, 1_500 + number % 2 * 1_000, HOUR * (1 + number % 3)),
        0,
    );
}

#[test]
fn beside_freezes_that_are_lifted() {
    let stream: Stream = |it, number| {
        set(it.wallet, [WalletStatus::Frozen, WalletStatus::Open][number as usize % 2])
    };
    starves_nobody(stream, 0);
}

/// Each of them is undecided for longer than a claim that counts as stuck at first.
#[test]
fn beside_claims_that_are_only_slow() {
    let mut scene = Scene::open(false);
    for node in scene.bank.world.topology().placement[1].wanted.clone() {
        scene.bank.world.inject(Fault::SlowSyncs { node, by: ms(400), length: ms(30_000) });
    }
    let stream: Stream =
        |it, number| pay(&[(it.wallet, 1 - number % 2 * 2), (it.partner, number % 2 * 2 - 1)]);
    assert!(scene.outlasts(stream, ms(50), scene.wallet, 1_000));
}

#[test]
fn a_payment_that_both_terms_allow_does_not_step_aside_for_a_change() {
    let mut scene = Scene::open(true);
    scene.bank.slow_down(0, ms(5));
    for change in [-1, 1] {
        let stream: Stream = |it, number| limit(it.wallet, 500 + number);
        assert!(scene.outlasts(stream, ms(2), scene.wallet, change));
    }
    assert_eq!(scene.bank.count("steps_aside"), 0);
    scene.bank.end();
}

/// No two of them fit the cap together, and their payer has no money.
#[test]
fn hopeless_credits_are_soon_declined_and_hold_up_no_payment() {
    let Scene { mut bank, wallet, other, .. } = Scene::open(false);
    let [_, _, poor] = bank.more_euros;
    let send = |bank: &mut Bank| bank.send_as(wallet, pay(&[(poor, -600), (wallet, 600)]));
    let (mut hopeless, mut declined) = ([(); 100].map(|()| send(&mut bank)), 0);
    for change in [1, -1].repeat(50) {
        bank.wait(ms(20));
        for call in &mut hopeless {
            if bank.world.calls()[*call].reply().is_some() {
                assert_eq!(bank.outcome(*call).reason, Some(Reason::Funds));
                (*call, declined) = (send(&mut bank), declined + 1);
            }
        }
        let (began, call) =
            (bank.world.now(), bank.send_as(wallet, pay(&[(wallet, change), (other, -change)])));
        assert_eq!(bank.outcome(call).reason, None);
        assert!(bank.world.now() - began < ms(50), "it waited for {}", bank.world.now() - began);
    }
    assert!(declined > 2_000, "only {declined} were declined");
    bank.end();
}
