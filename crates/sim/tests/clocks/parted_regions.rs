//! Regions whose sources part unseen. Each group lives in one region, so no commit takes long enough to hide that.

use meridian_clock::planted::Mistake;
use meridian_model::*;
use meridian_sim::{Fault, Safeguard, Shape};
use meridian_time::{Span, Timestamp};

use crate::bank::{Bank, ms, read};

/// Node 0's region falls 17 ms behind node 1's, as if it smeared a leap second.
fn after_a_smear(without: Option<&str>) -> Bank {
    let shape = Shape { regions: 3, nodes: 9, groups: 9, replicas: 1, ..Shape::default() };
    let mut bank = Bank::open_without(shape, without.map(|it| it.parse().unwrap())).unwrap();
    for stair in 1..=480 {
        bank.step_regions(&[0], Span::from_micros(-35) * stair, ms(250) * stair);
    }
    bank.world.run_for(ms(120_000)).unwrap();
    bank
}

fn leased_read(wallet: WalletId) -> Request {
    Request::Balances { wallets: [wallet].into_iter().collect(), at: ReadAt::Leased }
}

impl Bank {
    fn payment_at(&self, node: NodeId) -> Request {
        self.payment_in(self.world.topology().sharding.group_of(self.wallet_at(node)))
    }

    /// Whether each kind of request to node 0 is above the one that `first` has just had answered.
    fn all_follow(&mut self, first: impl Fn(&mut Self) -> Timestamp) -> [bool; 4] {
        let wallet = self.wallet_at(0);
        [self.payment_at(0), read(wallet), leased_read(wallet), Request::Now]
            .map(|request| first(self) < self.insist(0, &request).unwrap())
    }

    fn time_to_answer(&mut self, node: NodeId, request: &Request) -> Span {
        let began = self.world.now();
        self.insist(node, request).unwrap();
        self.world.now() - began
    }
}

#[test]
fn nothing_is_below_a_transfer_or_a_strong_read_of_a_region_that_is_ahead() {
    for (without, is_ordered) in [(Some("far-wait"), false), (None, true)] {
        let mut bank = after_a_smear(without);
        let pay = |it: &mut Bank| it.insist(1, &it.payment_at(1)).unwrap();
        assert_eq!(bank.all_follow(pay), [is_ordered; 4]);
        let look = |it: &mut Bank| it.insist(1, &read(it.wallet_at(1))).unwrap();
        assert_eq!(bank.all_follow(look), [is_ordered; 4]);
    }
}

/// By its own clock, which runs ahead once the transfer has its stamp, all regions have passed that.
#[test]
fn a_wrong_clock_does_not_shorten_the_wait_for_the_other_regions() {
    let pay = |it: &mut Bank| {
        it.world.run_for(ms(3_000)).unwrap();
        let fault = Box::new(Fault::Delusion { node: 1, by: ms(60), length: ms(30) });
        it.world.inject(Fault::Later { after: ms(3), fault });
        it.insist(1, &it.payment_at(1)).unwrap()
    };
    assert_eq!(after_a_smear(None).all_follow(pay), [true; 4]);
}

#[test]
fn leased_reads_and_now_wait_for_other_regions_only_while_one_lacks_a_step() {
    let mut bank = Bank::open(Shape { regions: 3, nodes: 9, ..Shape::default() }, None).unwrap();
    let requests = [leased_read(bank.wallet_at(0)), Request::Now];
    let longest = |bank: &mut Bank| {
        bank.world.run_for(ms(15_000)).unwrap();
        // The first takes the group's lease.
        bank.insist(0, &requests[0]).unwrap();
        requests.iter().map(|it| bank.time_to_answer(0, it)).max().unwrap()
    };
    assert!(longest(&mut bank) < ms(10));
    bank.step_regions(&[1, 2], ms(1_000), Span::ZERO);
    assert!((ms(30)..ms(45)).contains(&longest(&mut bank)));
    bank.step_regions(&[0], ms(1_000), Span::ZERO);
    assert!(longest(&mut bank) < ms(10));
    bank.world.judge_timing().unwrap();
}

/// Region 1's sources alone have stepped, and its masters have given the offset back.
#[test]
fn in_doubt_now_tells_only_a_time_that_all_regions_have_passed() {
    let shape = Shape { regions: 3, nodes: 9, groups: 9, replicas: 1, ..Shape::default() };
    let mut bank = Bank::open(shape, None).unwrap();
    bank.step_regions(&[1], ms(20), Span::ZERO);
    bank.world.run_for(ms(210_000)).unwrap();
    assert_eq!(bank.all_follow(|it| it.insist(1, &Request::Now).unwrap()), [true; 4]);
}

#[test]
fn a_region_that_is_cut_off_for_too_long_serves_the_past_and_refuses_the_present() {
    let mut bank = Bank::open(Shape { regions: 3, nodes: 9, ..Shape::default() }, None).unwrap();
    let wallet = bank.wallet_at(0);
    let (group, paid) = (bank.world.topology().sharding.group_of(wallet), bank.payment_at(0));
    let at = bank.insist(0, &paid).unwrap();
    bank.world.run_for(ms(2_000)).unwrap();
    bank.world.inject(Fault::CutMasters {
        from: masters_of(&[0]),
        to: masters_of(&[1, 2]),
        length: ms(2_265_000),
    });
    bank.world.run_for(ms(2_250_000)).unwrap();

    let balance = |at| Request::Balances { wallets: [wallet].into_iter().collect(), at };
    let past =
        [balance(ReadAt::Timestamp(at)), balance(ReadAt::Stale(ms(60_000))), Request::LocalNow];
    let journal = Request::Scan { group, at, scan: Scan::Balances { from: 0 }, limit: 10 };
    for request in past.into_iter().chain([journal]) {
        let reply = bank.ask(0, request).unwrap();
        assert!(!matches!(reply, Reply::Failed(_)), "{reply:?}");
    }
    for request in [bank.payment_at(0), read(wallet), leased_read(wallet), Request::Now] {
        let reply = bank.ask(0, request).unwrap();
        assert!(matches!(reply, Reply::Failed(Failure::Refused(Refusal::Clock(_)))), "{reply:?}");
    }
    // Its leaders need no order of their own.
    bank.insist(1, &bank.payment_in(group)).unwrap();
    bank.world.run_for(ms(16_000)).unwrap();
    assert!(bank.tells_the_time(0).unwrap());
    bank.world.judge_timing().unwrap();
}

fn masters_of(regions: &[usize]) -> Vec<(usize, usize)> {
    let masters = Shape::default().masters();
    regions.iter().flat_map(|&region| (0..masters).map(move |it| (region, it))).collect()
}

/// Each group lives in one region. Node 0's hears no other's masters, and falls `behind` by 35 µs a time.
fn without_a_quorum(behind: i64, mistake: Option<Mistake>) -> Bank {
    let shape = Shape { regions: 3, nodes: 9, groups: 9, replicas: 1, ..Shape::default() };
    let mut bank = Bank::open_without(shape, mistake.map(Safeguard::Clock)).unwrap();
    let (from, to) = (masters_of(&[0]), masters_of(&[1, 2]));
    bank.world.inject(Fault::CutMasters { from, to, length: ms(400_000) });
    for stair in 1..=1_200 {
        bank.step_regions(&[0], Span::from_micros(-35 * behind) * stair, ms(250) * stair);
    }
    bank.world.run_for(ms(300_000)).unwrap();
    bank
}

#[test]
fn a_region_without_a_quorum_of_regions_pays_and_keeps_order_both_ways() {
    let pay_at = |node| move |it: &mut Bank| it.insist(node, &it.payment_at(node)).unwrap();
    assert!(
        without_a_quorum(1, Some(Mistake::AnswersAlone)).all_follow(pay_at(1)).contains(&false)
    );
    for behind in [1, -1] {
        let mut bank = without_a_quorum(behind, None);
        assert_eq!(bank.all_follow(pay_at(1)), [true; 4]);
        for request in [bank.payment_at(1), leased_read(bank.wallet_at(1)), Request::Now] {
            assert!(pay_at(0)(&mut bank) < bank.insist(1, &request).unwrap());
        }
        let [ours, theirs] = [0, 1].map(|it| bank.payment_at(it));
        assert!((ms(540)..ms(660)).contains(&bank.time_to_answer(0, &ours)));
        assert!(bank.time_to_answer(1, &theirs) < ms(50));
    }
}

/// Its stamps are in no log before their time, so they hold up neither each other nor another region's.
#[test]
fn its_wait_does_not_grow_under_load() {
    let mut bank = without_a_quorum(0, None);
    let group = bank.world.topology().sharding.group_of(bank.wallet_at(0));
    for round in 0..6 {
        for _ in 0..1_000 {
            bank.send(0, bank.payment_in(group));
            bank.send(0, read(bank.wallet_at(0)));
            bank.world.run_for(ms(1)).unwrap();
        }
        let request = bank.payment_in(group);
        let (node, most) = [(0, 660), (1, 110)][round % 2];
        assert!(bank.time_to_answer(node, &request) < ms(most));
    }
    bank.world.run_for(ms(2_000)).unwrap();
    assert_eq!(bank.world.coverage().get("refused").copied().unwrap_or(0), 0);
    bank.world.judge_timing().unwrap();
}

/// By its own clock, which runs ahead once the request has its stamp, the wait is over.
#[test]
fn a_wrong_clock_does_not_shorten_the_wait_for_a_lead() {
    let mut bank = without_a_quorum(1, None);
    let fault = Box::new(Fault::Delusion { node: 0, by: ms(400), length: ms(100) });
    bank.world.inject(Fault::Later { after: ms(10), fault });
    let request = bank.payment_at(0);
    assert!(bank.time_to_answer(0, &request) > ms(540));
}

#[test]
fn a_lone_node_leaves_a_witness_whose_region_has_no_quorum() {
    let mut bank = Bank::open(Shape { regions: 3, nodes: 3, ..Shape::default() }, None).unwrap();
    let (from, to) = (masters_of(&[0]), masters_of(&[1, 2]));
    bank.world.inject(Fault::CutMasters { from, to, length: ms(400_000) });
    bank.world.run_for(ms(300_000)).unwrap();
    for (node, most) in [(0, 900), (1, 250), (2, 250)] {
        let [first, second] = [(); 2].map(|()| bank.payment_at(node));
        bank.insist(node, &first).unwrap();
        let took = bank.time_to_answer(node, &second);
        assert!(took < ms(most), "node {node} took {took}");
    }
    bank.world.judge_timing().unwrap();
}

#[test]
fn a_node_whose_only_witnesses_have_no_quorum_serves_reads() {
    let mut bank = Bank::open(Shape { regions: 2, nodes: 4, ..Shape::default() }, None).unwrap();
    let (from, to) = (masters_of(&[0]), masters_of(&[1]));
    bank.world.inject(Fault::CutMasters { from, to, length: ms(400_000) });
    let wallet = bank.wallet_at(0);
    bank.kill([2]);
    bank.world.run_for(ms(100_000)).unwrap();
    for request in [read(wallet), leased_read(wallet), read(wallet)] {
        let reply = bank.ask(0, request).unwrap();
        assert!(matches!(reply, Reply::Balances { .. }), "{reply:?}");
    }
    bank.world.judge_timing().unwrap();
}
