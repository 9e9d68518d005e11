//! Two nodes that hold no replica were down, and start after a step back. What they are
//! asked reaches the groups only when the sources have caught up.

use meridian_model::*;
use meridian_sim::{Fault, Loss, Shape, Violation};
use meridian_time::Timestamp;

use crate::bank::{Bank, ms, timestamp_of};

const NEW: WalletId = 100;

struct Story {
    bank: Bank,
    front: NodeId,
    /// The last of ten payments of 1 from wallet 1 to wallet `NEW`.
    paid: Timestamp,
}

impl Story {
    /// It ends 2.5 s before time has caught up, and the cut 3.5 s later.
    fn begin() -> Result<Self, Violation> {
        let mut bank = Bank::open(Shape { nodes: 8, groups: 2, ..Shape::default() }, None)?;
        let placement = &bank.world.topology().placement;
        let (voters, blind): (Vec<_>, Vec<_>) =
            (0..8).partition(|node| placement.iter().any(|it| it.wanted.contains(node)));
        for &node in &blind {
            bank.world.inject(Fault::Crash { node, loss: Loss::Unsynced, length: ms(10_000) });
        }
        bank.world.run_for(ms(9_000))?;
        let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 0, overdraft_limit: 0 };
        let mut paid = bank.insist(voters[0], &Request::Open { terms, wallets: vec![NEW] })?;
        for _ in 0..10 {
            paid = bank.insist(voters[0], &bank.payment(1, NEW))?;
        }
        bank.step(ms(-5_000));
        bank.part(&voters, &blind, ms(6_000));
        bank.world.run_for(ms(2_500))?;
        Ok(Self { bank, front: blind[0], paid })
    }

    /// Sends it until it is neither refused nor left unknown.
    fn final_reply(&mut self, request: &Request) -> Result<Reply, Violation> {
        for _ in 0..1_000 {
            match self.bank.ask(self.front, request.clone())? {
                Reply::Failed(Failure::Refused(_) | Failure::Unknown) => {}
                reply => return Ok(reply),
            }
            self.bank.world.run_for(ms(20))?;
        }
        panic!("no answer to {request:?}")
    }

    fn rows(&mut self, wallet: WalletId, at: Timestamp, scan: Scan) -> Result<Rows, Violation> {
        let group = self.bank.world.topology().sharding.group_of(wallet);
        match self.final_reply(&Request::Scan { group, at, scan, limit: 100 })? {
            Reply::Page(page) if page.next.is_none() => Ok(page.rows),
            other => panic!("expected a last page, got {other:?}"),
        }
    }
}

#[test]
fn strong_reads_through_nodes_that_missed_a_step_have_every_confirmed_transfer() {
    let transfers_seen = |at| {
        let mut story = Story::begin()?;
        let pick = Request::Balances { wallets: Default::default(), at };
        let at = timestamp_of(&story.final_reply(&pick)?).unwrap();
        let after = Position::end_of(Timestamp::ZERO);
        let scans = [
            Scan::Statement { wallet: 1, after },
            Scan::Journal { after },
            Scan::Balances { from: 0 },
        ];
        let seen = |scan| match story.rows(1, at, scan)? {
            Rows::Statement(lines) => Ok(lines.len() as i64),
            Rows::Journal(commits) => Ok(commits.len() as i64),
            Rows::Balances(all) => {
                Ok(10_000 - all.iter().find(|it| it.wallet == 1).unwrap().balance)
            }
            other => panic!("{other:?}"),
        };
        scans.into_iter().map(seen).collect::<Result<Vec<_>, Violation>>()
    };
    // A read of the present that is not strong has only the clocks to go by.
    for at in [ReadAt::Strong, ReadAt::Stale(ms(0))] {
        assert_eq!(transfers_seen(at), Ok(vec![10; 3]));
    }
}

#[test]
fn an_open_wallet_can_be_paid_through_nodes_that_missed_a_step() {
    let is_stamped_too_early = || {
        let mut story = Story::begin()?;
        let sharding = story.bank.world.topology().sharding;
        let [payer, _] = story.bank.wallets_in(sharding.group_of(NEW));
        let reply = story.final_reply(&story.bank.payment(payer, NEW))?;
        let is_right = |it: Outcome| it.verdict == Verdict::Confirmed && it.timestamp > story.paid;
        assert!(matches!(reply, Reply::Transfer(it) if is_right(it)), "{reply:?}");
        // A transfer gets this refusal only for a stamp from below an opening.
        let too_early = Reply::Failed(Refusal::Unavailable.into());
        Ok::<_, Violation>(story.bank.world.calls().iter().any(|it| it.reply() == Some(&too_early)))
    };
    assert_eq!(is_stamped_too_early(), Ok(false));
}

/// Its owner is the payee, in the group of the earlier payments. The payer's group has seen none.
#[test]
fn nodes_that_missed_a_step_decline_no_transfer_below_an_earlier_one() {
    let is_in_order = || {
        let mut story = Story::begin()?;
        let sharding = story.bank.world.topology().sharding;
        let [[shop, _], [payer, _]] = [sharding.group_of(1), 1 - sharding.group_of(1)]
            .map(|group| story.bank.wallets_in(group));
        let legs = [Leg { wallet: payer, change: -20_000 }, Leg { wallet: shop, change: 20_000 }];
        let transfer = Transfer::new(1, Some(shop), legs.into_iter().collect(), None, "".into());
        let Reply::Transfer(outcome) = story.final_reply(&Request::Transfer(transfer.unwrap()))?
        else {
            panic!("it has no outcome")
        };
        assert_eq!(outcome.verdict, Verdict::Declined { wallet: payer });
        Ok::<_, Violation>(outcome.timestamp > story.paid)
    };
    assert_eq!(is_in_order(), Ok(true));
}
