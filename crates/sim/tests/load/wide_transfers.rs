//! Bursts of the widest legal transfers. However many are decided in one turn, no entry and no
//! answer outgrows a frame, and what waits for a wallet does not wait for ever.

use meridian_engine::{FRAME_BYTES_MAX, Load};
use meridian_model::*;
use meridian_sim::{CallId, Cut, Fault, Options, Shape, Violation, World};
use meridian_time::Span;

/// Their legs alone would fill a frame, and a quarter more.
const BURST: usize = FRAME_BYTES_MAX / (LEGS_MAX * size_of::<Leg>()) * 5 / 4;
const BALANCE: i64 = LEGS_MAX as i64 - 1;

struct Bank {
    world: World,
    /// The leader of group 1, and that group's wallets.
    leader: Endpoint,
    wallets: Vec<WalletId>,
    /// A wallet of group 0, which another node leads.
    far_wallet: WalletId,
}

impl Bank {
    fn open(balance: i64, load: Load) -> Result<Self, Violation> {
        let shape = Shape { groups: 2, load, ..Shape::default() };
        let mut world = World::new(shape, 1, Options::default());
        world.run_for(Span::from_secs(3))?;
        let sharding = world.topology().sharding;
        let wallets_of = |group| (1..).filter(move |&wallet| sharding.group_of(wallet) == group);
        let leader = Endpoint { node: world.leader_of(1).unwrap(), lane: 0 };
        let wallets: Vec<_> = wallets_of(1).take(LEGS_MAX).collect();
        let far_wallet = wallets_of(0).next().unwrap();
        let terms =
            Terms { currency: Currency(*b"EUR"), opening_balance: balance, overdraft_limit: 0 };
        for wallets in [wallets.clone(), vec![far_wallet]] {
            world.ask(leader, Request::Open { terms, wallets });
        }
        world.run_for(Span::from_secs(1))?;
        Ok(Self { world, leader, wallets, far_wallet })
    }

    fn pay(&mut self, front: Endpoint, owner: WalletId, legs: Few<Leg>) -> CallId {
        let id = self.world.calls().len() as u128;
        let transfer = Transfer::new(id, Some(owner), legs, None, "".into()).unwrap();
        self.world.ask(front, Request::Transfer(transfer)).unwrap()
    }

    /// Each takes [`BALANCE`] from the first wallet.
    fn send_payrolls(&mut self, count: usize) -> Vec<CallId> {
        let payer = self.wallets[0];
        let leg = |&wallet| Leg { wallet, change: if wallet == payer { -BALANCE } else { 1 } };
        let legs: Few<_> = self.wallets.iter().map(leg).collect();
        (0..count).map(|_| self.pay(self.leader, payer, legs.clone())).collect()
    }

    /// Leaves all the first wallet's money claimed by a transfer whose result cannot arrive.
    fn block_payer(&mut self, length: Span) -> Result<(), Violation> {
        let far = Endpoint { node: self.world.leader_of(0).unwrap(), lane: 0 };
        assert_ne!(far, self.leader);
        let legs = [(self.wallets[0], -BALANCE), (self.far_wallet, BALANCE)];
        let legs = legs.into_iter().map(|(wallet, change)| Leg { wallet, change }).collect();
        self.pay(far, self.far_wallet, legs);
        while self.open_prepares() == 0 {
            self.world.run_for(Span::from_micros(10))?;
        }
        for (from, to) in [(far.node, self.leader.node), (self.leader.node, far.node)] {
            let cut = Cut { from: vec![from], to: vec![to], delays: false };
            self.world.inject(Fault::Cut { cut, length });
        }
        Ok(())
    }

    fn open_prepares(&self) -> usize {
        let replicas = self.world.replicas_on(self.leader.node);
        replicas.iter().find(|it| it.group == 1).unwrap().open_prepares
    }

    fn have_outcomes(&self, calls: &[CallId]) -> bool {
        calls
            .iter()
            .all(|&call| matches!(self.world.calls()[call].reply(), Some(Reply::Transfer(_))))
    }

    fn still_pays(&mut self) -> Result<bool, Violation> {
        let legs = [(self.wallets[1], -1), (self.wallets[2], 1)];
        let legs = legs.into_iter().map(|(wallet, change)| Leg { wallet, change }).collect();
        let call = self.pay(self.leader, self.wallets[1], legs);
        self.world.run_for(Span::from_secs(1))?;
        Ok(self.have_outcomes(&[call]))
    }
}

#[test]
fn payrolls_that_are_declined_together_do_not_stop_the_group() -> Result<(), Violation> {
    // With the longest period, they all wait for their money at once.
    let mut bank = Bank::open(10, Load { node: 100, withheld: 90, ..Load::default() })?;
    let payrolls = bank.send_payrolls(BURST);
    bank.world.run_for(Span::from_secs(4))?;
    assert!(bank.have_outcomes(&payrolls) && bank.still_pays()?);
    Ok(())
}

#[test]
fn payrolls_that_were_parked_together_do_not_stop_the_group() -> Result<(), Violation> {
    let mut bank = Bank::open(BALANCE, Load::default())?;
    bank.block_payer(Span::from_secs(2))?;
    let payrolls = bank.send_payrolls(3 * BURST);
    bank.world.run_for(Span::from_secs(5))?;
    let coverage = bank.world.coverage();
    assert!(coverage["debits_parked"] >= payrolls.len() as u64);
    assert!(coverage["congested"] > 0, "they were all logged at once");
    assert!(bank.have_outcomes(&payrolls) && bank.still_pays()?);
    Ok(())
}

#[test]
fn a_parked_transfer_expires_once_nobody_waits_for_it() -> Result<(), Violation> {
    let mut bank = Bank::open(BALANCE, Load::default())?;
    bank.block_payer(Span::from_secs(10))?;
    let payroll = bank.send_payrolls(1)[0];
    bank.world.run_for(Span::from_secs(13))?;
    assert_eq!(bank.open_prepares(), 0);
    let Request::Transfer(transfer) = &bank.world.calls()[payroll].request else { unreachable!() };
    let lookup = bank.world.ask(bank.leader, Request::Lookup(transfer.identity)).unwrap();
    bank.world.run_for(Span::from_secs(1))?;
    let found = bank.world.calls()[lookup].reply();
    assert!(matches!(found, Some(Reply::Lookup(Found::Nothing))), "{found:?}");
    Ok(())
}

#[test]
fn a_journal_of_payrolls_comes_in_pages_that_fit_a_frame() -> Result<(), Violation> {
    let mut bank = Bank::open(BALANCE * BURST as i64, Load::default())?;
    let payrolls = bank.send_payrolls(BURST);
    bank.world.run_for(Span::from_secs(3))?;
    assert!(bank.have_outcomes(&payrolls));
    // The front's own replica would serve a settled timestamp, and no frame would be needed.
    let front = Endpoint { node: (bank.leader.node + 1) % 3, lane: 0 };
    let (at, mut rows) = (bank.world.now(), 0);
    let mut next = Some(Scan::Journal { after: Position::end_of(meridian_time::Timestamp::ZERO) });
    while let Some(scan) = next {
        let request = Request::Scan { group: 1, at, scan, limit: PAGE_ROWS_MAX };
        let call = bank.world.ask(front, request).unwrap();
        bank.world.run_for(Span::from_millis(200))?;
        let Some(Reply::Page(page)) = bank.world.calls()[call].reply() else { panic!("no page") };
        let Rows::Journal(commits) = &page.rows else { unreachable!() };
        (rows, next) = (rows + commits.len(), page.next);
    }
    assert_eq!(rows, BURST);
    Ok(())
}
