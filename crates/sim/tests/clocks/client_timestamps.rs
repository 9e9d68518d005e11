//! A caller that says what it has seen stays in order however many clocks are wrong.

use meridian_model::*;
use meridian_sim::{Fault, Shape};
use meridian_time::{Span, Timestamp};

use crate::bank::{Bank, ms, read, timestamp_of};
use crate::frozen::with_three_frozen;
use crate::old_disks::after_draining_two_that_told_the_time;

fn send(bank: &mut Bank, node: NodeId, request: &Request, seen: Timestamp) -> usize {
    bank.world.ask_above(Endpoint { node, lane: 0 }, request.clone(), seen).unwrap()
}

fn reply_to(bank: &mut Bank, call: usize) -> Reply {
    while bank.world.calls()[call].end.is_none() {
        bank.world.run_for(Span::from_micros(100)).unwrap();
    }
    bank.world.calls()[call].reply().unwrap().clone()
}

fn ask(bank: &mut Bank, node: NodeId, request: &Request, seen: Timestamp) -> Reply {
    let call = send(bank, node, request, seen);
    reply_to(bank, call)
}

fn insist(bank: &mut Bank, node: NodeId, request: &Request, seen: Timestamp) -> Timestamp {
    for _ in 0..1_000 {
        match timestamp_of(&ask(bank, node, request, seen)) {
            Some(timestamp) => return timestamp,
            None => bank.world.run_for(ms(100)).unwrap(),
        }
    }
    panic!("node {node} never answered {request:?}")
}

fn judge(mut bank: Bank) {
    bank.world.run_for(ms(5_000)).unwrap();
    bank.world.judge().unwrap();
}

fn is_behind(reply: &Reply) -> bool {
    matches!(reply, Reply::Failed(Failure::Refused(Refusal::BehindCaller { .. })))
}

/// Those whose answers have a timestamp. The wallets are all of group 0.
fn stamped_requests(bank: &Bank) -> [Request; 4] {
    let sharding = bank.world.topology().sharding;
    let wallets = Vec::from_iter((31..).find(|&it| sharding.group_of(it) == 0));
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 0, overdraft_limit: 0 };
    let open = Request::Open { terms, wallets };
    [bank.payment_in(0), Request::Now, read(bank.wallets_in(0)[0]), open]
}

fn healthy() -> Bank {
    Bank::open(Shape { nodes: 3, groups: 3, ..Shape::default() }, None).unwrap()
}

#[test]
fn one_client_stays_in_order_beside_three_frozen_machines() {
    for kind in 0..4 {
        let (mut bank, node, first) = with_three_frozen();
        let request = &stamped_requests(&bank)[kind];
        let reply = ask(&mut bank, node, request, first);
        assert!(is_behind(&reply), "{request:?}: {reply:?}");
        assert!(insist(&mut bank, node, request, first) > first, "{request:?}");
        judge(bank);
    }
}

/// Only the two know of the time that they told.
fn after_writing_off_two_that_told_the_time() -> (Bank, Timestamp) {
    let (mut bank, said) = after_draining_two_that_told_the_time().unwrap();
    bank.world.run_for(ms(1_000)).unwrap();
    bank.world.inject(Fault::WriteOff { groups: vec![], lost: vec![0, 1] });
    (bank, said)
}

#[test]
fn a_write_off_of_two_machines_forgets_no_time_that_they_told_another_client() {
    let (mut bank, said) = after_writing_off_two_that_told_the_time();
    let told = bank.try_for(ms(20_000), 2, &Request::Now).unwrap();
    assert!(told > Some(said), "time goes back after a write-off");
}

#[test]
fn now_does_not_go_back_for_one_client_after_a_write_off_and_a_step_back() {
    let (mut bank, said) = after_writing_off_two_that_told_the_time();
    assert!(insist(&mut bank, 2, &Request::Now, said) > said);
}

#[test]
fn a_request_waits_for_a_time_that_is_a_little_ahead() {
    let mut bank = healthy();
    for request in &stamped_requests(&bank) {
        let seen = bank.world.now() + ms(50);
        assert!(timestamp_of(&ask(&mut bank, 0, request, seen)) > Some(seen), "{request:?}");
    }
    judge(bank);
}

#[test]
fn every_kind_of_request_is_refused_for_a_time_that_is_far_ahead() {
    let mut bank = healthy();
    let (at, scan) = (bank.insist(0, &read(1)).unwrap(), Scan::Totals { from: 0 });
    let reads = [ReadAt::Timestamp(at), ReadAt::Stale(ms(1)), ReadAt::Unblocked]
        .map(|at| Request::Balances { wallets: [1].into_iter().collect(), at });
    let lookup = Request::Lookup(Identity { owner: 1, id: 1 });
    let others = [lookup, Request::Scan { group: 0, at, scan, limit: 1 }];
    for request in stamped_requests(&bank).iter().chain(&reads).chain(&others) {
        for seen in [bank.world.now() + ms(200), Timestamp::MAX] {
            assert!(is_behind(&ask(&mut bank, 0, request, seen)), "{request:?}");
        }
        let reply = ask(&mut bank, 0, request, Timestamp::from_nanos(i64::MIN));
        assert!(!matches!(reply, Reply::Failed(_)), "{request:?}: {reply:?}");
    }
    judge(bank);
}

#[test]
fn false_times_hold_up_no_other_request_and_raise_no_stamp() {
    let mut bank = healthy();
    let began = bank.world.now();
    for ahead in [90, 3_600_000].repeat(1_000) {
        let payment = bank.payment_in(0);
        send(&mut bank, 0, &payment, began + ms(ahead));
    }
    let paid = bank.insist(0, &bank.payment_in(0)).unwrap();
    assert!(paid < bank.world.now() && bank.world.now() < began + ms(50));
    judge(bank);
}

#[test]
fn what_a_caller_has_seen_is_no_part_of_its_transfer() {
    let mut bank = healthy();
    let payment = bank.payment_in(0);
    let paid = insist(&mut bank, 0, &payment, Timestamp::ZERO);
    assert_eq!(insist(&mut bank, 1, &payment, paid), paid);
}

#[test]
fn a_caller_that_sends_its_last_timestamp_never_waits_for_it() {
    let (mut bank, mut seen) = (healthy(), Timestamp::ZERO);
    for step in 0..120 {
        let request = &stamped_requests(&bank)[step % 4];
        seen = seen.max(timestamp_of(&ask(&mut bank, step as NodeId % 3, request, seen)).unwrap());
    }
    assert_eq!(bank.world.coverage()["waited_for_caller"], 0);
}
