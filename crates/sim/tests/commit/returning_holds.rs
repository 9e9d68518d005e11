//! A write-off takes a hold from a payer's group. The hold is then ended, and its lost leg comes back.

use meridian_model::*;
use meridian_sim::{Fault, Loss, Violation, Weather};

use crate::operations::{capture, hold};
use crate::story::{Ending, MOMENT, SECOND, Story};

/// The shop owns a hold on 900 of the payer's 1,000, and on 100 of a sponsor's. Each has its own group.
struct Order {
    story: Story,
    shop: WalletId,
    payer: WalletId,
    sponsor: WalletId,
    hold: Identity,
}

impl Order {
    /// `prepare` comes just before the hold.
    fn place(seed: u64, prepare: impl Fn(&mut Story)) -> Result<Self, Violation> {
        let mut story = Story::begin(seed)?;
        let ([shop], [payer], [sponsor]) =
            (story.open(0, [0]), story.open(1, [1_000]), story.open(2, [100]));
        story.wait(SECOND)?;
        prepare(&mut story);
        let legs = [(shop, 1_000), (payer, -900), (sponsor, -100)];
        let placed = story.apply(shop, hold(&legs, SECOND * 10_000));
        assert_eq!(story.verdict(placed), Verdict::Confirmed);
        Ok(Self { hold: story.identity(placed), story, shop, payer, sponsor })
    }

    fn confirms(&mut self, kind: Kind) -> bool {
        let call = self.story.apply(self.shop, kind);
        self.story.verdict(call) == Verdict::Confirmed
    }

    /// By a void, or by a final capture of the sponsor's share.
    fn end(&mut self, is_void: bool) {
        let last = capture(self.hold, &[(self.shop, 100), (self.sponsor, -100)], false);
        assert!(self.confirms(if is_void { Kind::Void { hold: self.hold } } else { last }));
    }

    fn held(&mut self) -> i64 {
        let (wallets, at) = ([self.payer].into_iter().collect(), self.story.world.now());
        let call = self.story.ask(2, Request::Wallets { wallets, at });
        let Reply::Wallets(states) = self.story.reply(call) else { panic!() };
        states[0].held
    }

    fn captures_the_payers_share(&mut self) -> bool {
        self.confirms(capture(self.hold, &[(self.shop, 900), (self.payer, -900)], false))
    }
}

#[test]
fn a_late_copy_of_its_prepare_does_not_bring_back_a_hold_that_has_ended() -> Ending {
    let mut lost = 0;
    for seed in 1..=20 {
        // The Prepare commits on the followers' disks alone, and a copy of its frame is very late.
        let mut it = Order::place(seed, |story| {
            story.world.inject(Fault::SlowDisk { node: story.nodes(1)[0], length: MOMENT * 10 });
            let weather = Weather { repeated: 100, delay: SECOND * 60, ..Weather::default() };
            story.world.inject(Fault::Weather { weather, length: MOMENT });
        })?;
        let nodes = it.story.nodes(1);
        it.story.stop(&nodes);
        it.story.write_off(&nodes[1..])?;
        lost += usize::from(it.held() == 0);
        it.end(seed % 2 == 0);
        it.story.wait(SECOND * 80)?;
        assert_eq!((it.held(), it.captures_the_payers_share()), (0, false), "seed {seed}");
    }
    assert!(lost > 0, "no hold was lost");
    Ok(())
}

fn end_a_hold_that_a_written_off_disk_brings_back(is_void: bool) -> Ending {
    let mut it = Order::place(1, |story| story.stop(&[story.nodes(1)[2]]))?;
    let [first, second, behind] = it.story.nodes(1);
    it.story.wait(SECOND)?;
    it.story.world.inject(Fault::BackUp { node: first });
    it.story.stop(&[first, second]);
    it.story.write_off(&[first, second])?;
    assert_eq!(it.held(), 0);
    it.end(is_void);

    it.story.stop(&[first, second, behind]);
    it.story.world.inject(Fault::Start { node: first, loss: Loss::SinceBackup });
    it.story.write_off(&[second, behind])?;
    it.story.wait(SECOND * 30)?;
    assert!(!it.captures_the_payers_share(), "a hold that has ended is captured");
    Ok(())
}

#[test]
fn a_written_off_disk_does_not_bring_back_a_voided_hold() -> Ending {
    end_a_hold_that_a_written_off_disk_brings_back(true)
}

#[test]
fn a_written_off_disk_does_not_bring_back_a_hold_after_its_final_capture() -> Ending {
    end_a_hold_that_a_written_off_disk_brings_back(false)
}

/// The sponsor's group can take no step on a wallet that it lacks, or that has been opened anew in dollars.
#[test]
fn a_hold_on_a_wallet_whose_opening_was_lost_can_be_voided() -> Ending {
    for is_opened_anew in [false, true] {
        let mut story = Story::begin(1)?;
        let ([shop], [payer]) = (story.open(0, [0]), story.open(1, [1_000]));
        let [first, second, behind] = story.nodes(2);
        story.wait(SECOND)?;
        story.stop(&[behind]);
        let [sponsor] = story.open(2, [100]);
        let legs = [(shop, 1_000), (payer, -900), (sponsor, -100)];
        let placed = story.apply(shop, hold(&legs, SECOND * 10_000));
        assert_eq!(story.verdict(placed), Verdict::Confirmed);
        story.wait(SECOND)?;
        story.stop(&[first, second]);
        story.write_off(&[first, second])?;
        if is_opened_anew {
            let terms =
                Terms { currency: Currency(*b"USD"), opening_balance: 0, overdraft_limit: 0 };
            let opened = story.ask(2, Request::Open { terms, wallets: vec![sponsor] });
            assert!(matches!(story.reply(opened), Reply::Opened { .. }));
        }

        let mut it = Order { hold: story.identity(placed), story, shop, payer, sponsor };
        assert_eq!(it.held(), 900);
        assert!(it.confirms(Kind::Void { hold: it.hold }));
        assert_eq!((it.held(), it.confirms(Kind::Void { hold: it.hold })), (0, false));
    }
    Ok(())
}
