//! A group stops for good, and leaves a claim on a healthy merchant. Only the steps that depend on it wait.

use meridian_model::*;
use meridian_sim::CallId;
use meridian_time::Span;

use crate::operations::{cap, chargeback, debit_limit, hold, pay, set};
use crate::story::*;

const HOUR: Span = Span::from_secs(3_600);

/// The merchant and the customer have 1,000 each, and share a group. The far wallet's group stops.
struct Shop {
    story: Story,
    far: WalletId,
    merchant: WalletId,
    customer: WalletId,
    /// They are sent again whenever they end with no outcome.
    waiting: Vec<CallId>,
}

impl Shop {
    fn open() -> Self {
        let mut story = Story::begin(1).unwrap();
        let ([far], [merchant, customer]) = (story.open(0, [1_000]), story.open(1, [1_000; 2]));
        Self { story, far, merchant, customer, waiting: vec![] }
    }

    /// From the merchant to the customer.
    fn legs(&self, amount: i64) -> [(WalletId, i64); 2] {
        [(self.merchant, -amount), (self.customer, amount)]
    }

    fn strand(&mut self, kind: Kind) {
        let [leader, followers @ ..] = self.story.nodes(0);
        self.story.stop(&followers);
        self.story.apply(self.far, kind);
        self.story.wait(MOMENT * 20).unwrap();
        self.story.stop(&[leader]);
        self.story.wait(SECOND * 2).unwrap();
        assert_eq!(self.story.status(1).open_prepares, 1);
    }

    fn strand_payment(&mut self, change: i64) {
        self.strand(pay(&[(self.far, -change), (self.merchant, change)]));
    }

    /// It must get its outcome soon.
    #[track_caller]
    fn reason(&mut self, kind: Kind) -> Option<Reason> {
        let (began, call) = (self.story.world.now(), self.story.apply(self.merchant, kind));
        let Reply::Transfer(outcome) = self.story.reply(call) else { panic!("it has no outcome") };
        let waited = self.story.world.now() - began;
        assert!(waited < Span::from_millis(150), "it waited for {waited}");
        outcome.reason
    }

    fn keep_sending(&mut self, kind: Kind) {
        self.waiting.push(self.story.apply(self.merchant, kind));
    }

    fn resend(&mut self) {
        for call in &mut self.waiting {
            let sent = &self.story.world.calls()[*call];
            if matches!(sent.reply(), Some(Reply::Failed(_))) {
                let request = sent.request.clone();
                *call = self.story.ask(1, request);
            }
        }
    }

    fn outcomes(&self) -> Vec<Outcome> {
        let replies = self.waiting.iter().filter_map(|&it| self.story.world.calls()[it].reply());
        replies
            .filter_map(|it| if let Reply::Transfer(it) = it { Some(*it) } else { None })
            .collect()
    }

    /// For longer than a request lives.
    #[track_caller]
    fn trades_freely(&mut self) {
        for amount in [1, -1].repeat(35) {
            self.story.wait(Span::from_millis(100)).unwrap();
            self.resend();
            assert_eq!(self.reason(pay(&self.legs(amount))), None);
        }
    }
}

#[test]
fn a_debit_that_needs_a_stuck_credit_holds_up_nobody_and_is_paid_by_a_top_up() {
    let mut shop = Shop::open();
    shop.strand_payment(100);
    shop.trades_freely();
    shop.keep_sending(pay(&shop.legs(1_050)));
    shop.trades_freely();
    assert_eq!(shop.outcomes(), []);
    assert_eq!(shop.reason(pay(&shop.legs(-500))), None);
    shop.trades_freely();
    assert_eq!(shop.outcomes()[0].reason, None);
}

/// The group has logged nothing since the credit.
#[test]
fn no_debit_rides_on_a_stuck_credit_in_an_idle_group() {
    let mut shop = Shop::open();
    shop.strand_payment(100);
    shop.keep_sending(pay(&shop.legs(1_050)));
    shop.trades_freely();
}

#[test]
fn a_debit_near_its_limit_beside_a_stuck_one_holds_up_nobody() {
    let mut shop = Shop::open();
    assert_eq!(shop.reason(debit_limit(shop.merchant, 500, HOUR)), None);
    shop.strand_payment(-100);
    shop.keep_sending(pay(&shop.legs(450)));
    shop.trades_freely();
    assert_eq!(shop.outcomes(), []);
    assert_eq!(shop.reason(pay(&shop.legs(470))), Some(Reason::Limit));
}

#[test]
fn a_debit_that_no_stuck_void_could_cover_is_declined() {
    let mut shop = Shop::open();
    assert_eq!(shop.reason(hold(&shop.legs(600), HOUR)), None);
    let small = shop.story.apply(shop.far, hold(&[(shop.merchant, -10), (shop.far, 10)], HOUR));
    assert_eq!(shop.story.verdict(small), Verdict::Confirmed);
    shop.story.wait(SECOND).unwrap();
    shop.strand(Kind::Void { hold: shop.story.identity(small) });
    assert_eq!(shop.reason(pay(&shop.legs(401))), Some(Reason::Funds));
    shop.keep_sending(pay(&shop.legs(395)));
    shop.trades_freely();
    assert_eq!(shop.outcomes(), []);
}

#[test]
fn credits_that_fit_the_cap_only_if_a_stuck_one_fails_hold_up_nobody() {
    let mut shop = Shop::open();
    assert_eq!(shop.reason(cap(shop.merchant, Some(1_500))), None);
    shop.strand_payment(100);
    (0..3).for_each(|_| shop.keep_sending(pay(&shop.legs(-450))));
    shop.trades_freely();
    assert_eq!(shop.outcomes(), []);
}

#[test]
fn a_cap_that_allows_a_stuck_credit_does_not_wait_for_it() {
    let mut shop = Shop::open();
    shop.strand_payment(100);
    assert_eq!(shop.reason(cap(shop.merchant, Some(1_100))), None);
    shop.keep_sending(cap(shop.merchant, Some(1_099)));
    shop.story.wait(SECOND).unwrap();
    assert_eq!(shop.outcomes(), []);
}

#[test]
fn a_limit_or_a_chargeback_that_allows_a_stuck_debit_does_not_wait_for_it() {
    let mut shop = Shop::open();
    assert_eq!(shop.reason(pay(&shop.legs(50))), None);
    shop.strand_payment(-100);
    for (amount, window) in [(1_000, HOUR), (2_000, HOUR), (151, HOUR * 2)] {
        assert_eq!(shop.reason(debit_limit(shop.merchant, amount, window)), None);
    }
    assert_eq!(shop.reason(chargeback(&shop.legs(1))), None);
    shop.keep_sending(chargeback(&shop.legs(1)));
    shop.keep_sending(debit_limit(shop.merchant, 150, HOUR));
    shop.story.wait(SECOND).unwrap();
    assert_eq!(shop.outcomes(), []);
}

#[test]
fn no_debit_passes_between_the_resends_of_a_freeze_that_waits_for_a_stuck_one() {
    let mut shop = Shop::open();
    shop.strand_payment(-100);
    shop.keep_sending(set(shop.merchant, WalletStatus::DebitsFrozen));
    (0..20).for_each(|_| shop.keep_sending(pay(&shop.legs(1))));
    for _ in 0..100 {
        shop.story.wait(Span::from_millis(200)).unwrap();
        shop.resend();
    }
    assert_eq!(shop.outcomes(), []);

    // Once nobody asks for it, it holds up nobody.
    shop.waiting.clear();
    shop.story.wait(SECOND * 15).unwrap();
    assert_eq!(shop.reason(pay(&shop.legs(1))), None);
}
