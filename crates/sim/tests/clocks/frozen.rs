//! Two machines whose clocks are behind alike bear each other out. A strong read must not mind.
//! Nor must the order of transfers.
//! Most stories are also told without their safeguard, to show that they would end badly.

use meridian_engine::Safeguard::{self, ReadRound, ThirdClock};
use meridian_model::*;
use meridian_sim::{Check, Cut, Fault, Loss, Shape, Violation, play_the_operator};
use meridian_time::{Span, Timestamp};

use crate::bank::{Bank, ms, read, timestamp_of};

const TERMS: Terms = Terms { currency: Currency(*b"EUR"), opening_balance: 0, overdraft_limit: 0 };

fn needs_the_round(tell: impl Fn(Option<Safeguard>) -> Result<(), Violation>) {
    assert_eq!(tell(None), Ok(()));
    assert_eq!(tell(Some(ReadRound)).unwrap_err().check, Check::Durable);
}

/// The cuts are mended, the node answers from above the payment, and all that was said is judged.
fn end(mut bank: Bank, node: NodeId, request: &Request, paid: Timestamp) -> Result<(), Violation> {
    bank.world.inject(Fault::Mend);
    for _ in 0..30 {
        bank.world.run_for(ms(1_000))?;
        play_the_operator(&mut bank.world, &|_, _| false);
    }
    assert!(bank.insist(node, request)? >= paid);
    bank.world.run_for(ms(1_000))?;
    assert_eq!(bank.world.unsettled(), None);
    bank.world.judge()
}

/// Nodes 0 and 3 are frozen with their counters, and wake cut off. Node 0 led the group, and by both
/// their clocks its lease still holds. Meanwhile the others confirm the request that `write` makes.
fn read_at_a_deposed_leader(
    without: Option<Safeguard>,
    write: impl Fn(&Bank) -> Request,
    request: &Request,
) -> Result<(), Violation> {
    let mut bank = Bank::with_two_spare_nodes(without)?;
    bank.part(&[0], &[4], ms(60_000));
    bank.part(&[3], &[1, 2, 4], ms(60_000));
    for node in [3, 3, 0] {
        bank.insist(node, &read(1))?;
    }
    bank.part(&[0], &[1, 2], ms(60_000));
    for node in [0, 3] {
        bank.world.inject(Fault::Freeze { node, length: ms(3_000) });
    }
    let written = bank.insist(1, &write(&bank))?;
    let reply = bank.ask(3, request.clone())?;
    bank.world.judge_timing()?;
    assert!(matches!(reply, Reply::Failed(Failure::Refused(_))), "{reply:?}");
    end(bank, 3, request, written)
}

#[test]
fn two_frozen_machines_serve_no_stale_strong_read() {
    needs_the_round(|without| read_at_a_deposed_leader(without, |it| it.payment(1, 2), &read(1)));
}

#[test]
fn two_frozen_machines_give_no_stale_timestamp_to_a_journal_or_an_audit() {
    let request = &Request::Balances { wallets: Few::default(), at: ReadAt::Strong };
    needs_the_round(|without| read_at_a_deposed_leader(without, |it| it.payment(1, 2), request));
}

#[test]
fn two_frozen_machines_do_not_deny_a_wallet_that_was_opened_meanwhile() {
    let open = |_: &Bank| Request::Open { terms: TERMS, wallets: vec![31] };
    needs_the_round(|without| read_at_a_deposed_leader(without, open, &read(31)));
}

/// Node 3 hears no master, so a step forward leaves it behind. Node 0 follows the step and leads the
/// group. It is then frozen for as long as the step, which puts it back on the old line.
#[test]
fn a_frozen_machine_and_one_that_missed_a_step_serve_no_stale_strong_read() {
    let tell = |without, settled| {
        let shape = Shape { nodes: 5, groups: 1, ..Shape::default() };
        let mut bank = Bank::open(shape, without)?;
        bank.part(&[3], &[0], ms(settled));
        bank.part(&[3], &[1, 2, 4], ms(60_000));
        bank.world.inject(Fault::SlowTime { node: 3, lag: ms(-20_000), length: ms(20_000) });
        bank.step(ms(2_000));
        bank.world.run_for(ms(settled - 10))?;
        bank.insist(0, &read(1))?;
        bank.part(&[0], &[1, 2, 4], ms(60_000));
        bank.world.inject(Fault::SlowTime { node: 0, lag: ms(-20_000), length: ms(20_000) });
        bank.world.inject(Fault::Freeze { node: 0, length: ms(2_000) });
        let paid = bank.insist(1, &bank.payment(1, 2))?;
        if let Some(at) = bank.try_for(ms(2_500), 3, &read(1))?.filter(|&at| at < paid) {
            let what = format!("a strong read is {} below a confirmed transfer", paid - at);
            return Err(Violation { check: Check::Durable, what });
        }
        end(bank, 3, &read(1), paid)
    };
    // The two clocks must overlap, and the lease must last, so one telling could miss.
    let tell_all = |without| (10_000..13_000).step_by(230).try_for_each(|it| tell(without, it));
    assert_eq!(tell_all(None), Ok(()));
    // Node 3 gives no stamp, so the read does not even need its round.
    assert_eq!(tell_all(Some(ReadRound)), Ok(()));
}

/// The pair are group 0's leader and one of its followers. Both of the
/// other groups have their leader and a majority elsewhere.
fn a_pair_that_is_a_majority(
    without: Option<Safeguard>,
) -> Result<(Bank, [NodeId; 2], [GroupId; 2]), Violation> {
    let bank = Bank::open(Shape { nodes: 6, groups: 4, ..Shape::default() }, without)?;
    let placement = &bank.world.topology().placement;
    let pair = [0, 1].map(|at| placement[0].wanted[at]);
    let mut apart = (0..4).filter(|&group| {
        let wanted = &placement[group as usize].wanted;
        !pair.contains(&wanted[0]) && wanted.iter().filter(|it| pair.contains(it)).count() < 2
    });
    let groups = [(); 2].map(|()| apart.next().unwrap());
    assert_eq!(bank.world.leader_of(0), Some(pair[0]));
    Ok((bank, pair, groups))
}

/// They wake to hear only each other for `deaf`, and their masters no sooner.
fn freeze(bank: &mut Bank, pair: [NodeId; 2], length: Span, deaf: Span) {
    let from = bank.world.node_ids().filter(|it| !pair.contains(it)).collect();
    let cut = Cut { from, to: pair.to_vec(), delays: true };
    bank.world.inject(Fault::Cut { cut, length: length + deaf });
    for node in pair {
        bank.world.inject(Fault::Freeze { node, length });
        bank.world.inject(Fault::SlowTime { node, lag: ms(-5_000), length: length + deaf });
    }
}

/// The pair prepare a credit and are frozen. A third group prepares its leg later, so the transfer
/// commits above their clocks. They still lead when they wake, and know only the Prepare.
/// After a freeze of over 100 ms they would take it for a restore, and a new leader would answer.
#[test]
fn a_strong_read_moves_up_to_a_commit_that_its_group_had_only_prepared() {
    needs_the_round(|without| {
        let (mut bank, pair, [owner, late]) = a_pair_that_is_a_majority(without)?;
        let wallets = [owner, 0, late].map(|group| bank.wallets_in(group)[0]);
        let [from, to] = [owner, late].map(|group| bank.world.leader_of(group).unwrap());
        let legs =
            wallets.into_iter().zip([-2, 1, 1]).map(|(wallet, change)| Leg { wallet, change });
        let transfer = Transfer::new(1_000, None, legs.collect(), None, "".into()).unwrap();
        let cut = Cut { from: vec![from], to: vec![to], delays: true };
        bank.world.inject(Fault::Cut { cut, length: ms(90) });
        let payment = bank.send(from, Request::Transfer(transfer));
        bank.world.run_for(ms(30))?;
        freeze(&mut bank, pair, ms(90), ms(40));
        // Their first questions are lost. Two answers would correct their clocks before the result comes.
        let others = bank.world.node_ids().filter(|it| !pair.contains(it)).collect();
        let cut = Cut { from: pair.to_vec(), to: others, delays: false };
        bank.world.inject(Fault::Cut { cut, length: ms(125) });
        bank.world.run_for(ms(50))?;
        bank.send(to, read(bank.wallets_in(late)[1]));
        bank.world.run_for(ms(40))?;

        let paid =
            bank.world.calls()[payment].reply().and_then(timestamp_of).expect("it is confirmed");
        let reply = bank.ask(pair[0], read(wallets[1]))?;
        bank.world.judge_timing()?;
        assert_eq!(timestamp_of(&reply), Some(paid));
        end(bank, pair[0], &read(wallets[1]), paid)
    });
}

/// A wallet is opened while the pair are frozen. They stamp a payment to it below that, and send it
/// to the right leader. A third clock refuses that stamp, so the leader's own check shows only without one.
#[test]
fn a_transfer_that_two_frozen_machines_stamp_is_not_told_that_its_payee_does_not_exist() {
    let tell = |without, third_clock: bool, frozen_for, failure| {
        let (mut bank, pair, [group, _]) = a_pair_that_is_a_majority(without)?;
        if !third_clock {
            bank.world.remove_safeguard(ThirdClock);
        }
        let sharding = bank.world.topology().sharding;
        let payee = (31..).find(|&it| sharding.group_of(it) == group).unwrap();
        let leader = bank.world.leader_of(group).unwrap();
        freeze(&mut bank, pair, frozen_for, ms(40));
        bank.world.run_for(ms(20))?;
        let opened = bank.insist(leader, &Request::Open { terms: TERMS, wallets: vec![payee] })?;
        let payment = bank.payment(bank.wallets_in(group)[0], payee);
        let reply = bank.ask(pair[0], payment.clone())?;
        bank.world.judge_timing()?;
        match failure {
            Some(failure) => assert_eq!(reply, Reply::Failed(failure)),
            // Their clocks may be put right in time for a new stamp.
            None => assert!(
                matches!(reply, Reply::Failed(Failure::Refused(_)))
                    || timestamp_of(&reply) > Some(opened),
                "{reply:?}"
            ),
        }
        end(bank, pair[0], &payment, Timestamp::ZERO)
    };
    needs_the_round(|without| tell(without, false, ms(90), Some(Refusal::Unavailable.into())));
    assert_eq!([90, 200].map(|it| tell(None, true, ms(it), None)), [Ok(()), Ok(())]);
}

/// The last of eight nodes holds no replica. It is frozen with its witness, and they may wake `deaf` to the
/// rest. Meanwhile a transfer is confirmed. How far above that is one that the node is then sent?
fn rise_at_a_frozen_front(
    without: Option<Safeguard>,
    front: NodeId,
    (length, deaf): (Span, Span),
) -> Result<Span, Violation> {
    rise_at_a_front_frozen_after(ms(2_000), without, front, (length, deaf))
}

fn rise_at_a_front_frozen_after(
    wait: Span,
    without: Option<Safeguard>,
    front: NodeId,
    (length, deaf): (Span, Span),
) -> Result<Span, Violation> {
    let mut bank = Bank::open(Shape { nodes: 8, groups: 2, ..Shape::default() }, without)?;
    bank.world.run_for(wait)?;
    let pair = [front, (front + 1) % 8];
    let placement = &bank.world.topology().placement;
    assert!(placement.iter().all(|it| !it.wanted.contains(&front)));
    let other = bank.world.leader_of(1).unwrap();
    bank.insist(front, &bank.payment_in(0))?;
    let rest: Vec<_> = bank.world.node_ids().filter(|it| !pair.contains(it)).collect();
    if deaf > Span::ZERO {
        bank.part(&pair, &rest, length + deaf);
    }
    for node in pair {
        bank.world.inject(Fault::Freeze { node, length });
        bank.world.inject(Fault::SlowTime { node, lag: ms(-5_000), length: length + ms(40) });
    }
    bank.world.run_for(length - ms(20))?;
    let first = bank.insist(other, &bank.payment_in(1))?;
    let payment = bank.payment_in(0);
    let rise = bank.insist(front, &payment)? - first;
    end(bank, front, &payment, Timestamp::ZERO)?;
    Ok(rise)
}

/// No link is cut, and the group's leader has the right time.
#[test]
fn a_leader_takes_no_transfer_that_two_frozen_machines_have_stamped() {
    for length in [150, 3_000] {
        let rise = |without| rise_at_a_frozen_front(without, 6, (ms(length), Span::ZERO)).unwrap();
        assert!(rise(None) > Span::ZERO && rise(Some(ThirdClock)) < Span::ZERO);
        let early = rise_at_a_front_frozen_after(Span::ZERO, None, 6, (ms(length), Span::ZERO));
        assert!(early.unwrap() > Span::ZERO);
    }
}

/// By the time that the leader is in reach, their clocks have been corrected.
#[test]
fn a_stamp_of_two_frozen_machines_is_not_sent_again_once_they_know_the_time() {
    let rise = |without| rise_at_a_frozen_front(without, 6, (ms(1_000), ms(450))).unwrap();
    assert!(rise(None) > Span::ZERO && rise(Some(ThirdClock)) < Span::ZERO);
}

/// Node 7's witness is node 0, which leads the group and logs the transfer at once.
#[test]
fn a_frozen_leader_commits_no_transfer_that_it_has_witnessed_for_a_frozen_front() {
    for (length, deaf) in [(150, 0), (150, 450), (3_000, 0), (3_000, 450)] {
        let rise = |without| rise_at_a_frozen_front(without, 7, (ms(length), ms(deaf))).unwrap();
        assert!(rise(None) > Span::ZERO);
    }
}

/// Their frames seem no later than those of a slow link.
#[test]
fn two_machines_that_are_frozen_for_under_100_ms_keep_the_order() {
    for length in [30, 60, 90] {
        let rise = |without| rise_at_a_frozen_front(without, 6, (ms(length), Span::ZERO)).unwrap();
        assert!(rise(None) > Span::ZERO && rise(Some(ThirdClock)) < Span::ZERO, "{length} ms");
    }
}

/// The pair are a majority of their group, and hear nobody else, not even a master. Another group
/// confirms a transfer, and then they are sent one. Gives the timestamps of the two.
fn two_transfers_across_a_cut(
    without: Option<Safeguard>,
    frozen_for: Span,
) -> (Timestamp, Option<Timestamp>) {
    let (mut bank, pair, [other, _]) = a_pair_that_is_a_majority(without).unwrap();
    freeze(&mut bank, pair, frozen_for, ms(1_000));
    bank.world.run_for(frozen_for.min(ms(1_000))).unwrap();
    let node = bank.world.leader_of(other).unwrap();
    let first = bank.insist(node, &bank.payment_in(other)).unwrap();
    let payment = bank.payment_in(0);
    let second = bank.try_for(ms(1), pair[0], &payment).unwrap();
    // If they have only waited, that ends with the cut.
    assert!(
        frozen_for > Span::ZERO
            || bank.try_for(ms(2_000), pair[0], &payment).unwrap() > Some(first)
    );
    (first, second)
}

/// They could have been frozen, so they must not commit on their two clocks alone.
#[test]
fn two_machines_that_are_a_majority_wait_while_they_hear_no_third_and_no_master() {
    assert_eq!(two_transfers_across_a_cut(None, Span::ZERO).1, None);
    let (first, second) = two_transfers_across_a_cut(Some(ThirdClock), Span::ZERO);
    assert!(second > Some(first));
}

/// Every other node dies or is cut off at once.
#[test]
fn two_machines_that_are_a_majority_commit_while_they_hear_only_their_masters() {
    let (mut bank, pair, _) = a_pair_that_is_a_majority(None).unwrap();
    let rest: Vec<_> = bank.world.node_ids().filter(|it| !pair.contains(it)).collect();
    bank.part(&pair, &rest, ms(6_000));
    for _ in 0..20 {
        assert!(bank.try_for(ms(1), pair[0], &bank.payment_in(0)).unwrap().is_some());
    }
}

/// The same pair have been cut off for a second, but hear their masters. Each transfer waits for those.
#[test]
fn two_machines_that_know_that_they_are_alone_keep_the_order_across_a_freeze() {
    let (mut bank, pair, [other, _]) = a_pair_that_is_a_majority(None).unwrap();
    let rest: Vec<_> = bank.world.node_ids().filter(|it| !pair.contains(it)).collect();
    bank.part(&pair, &rest, ms(6_000));
    bank.world.run_for(ms(1_000)).unwrap();
    for _ in 0..5 {
        let began = bank.world.now();
        bank.insist(pair[0], &bank.payment_in(0)).unwrap();
        assert!(bank.world.now() - began < ms(250));
    }
    for node in pair {
        bank.world.inject(Fault::Freeze { node, length: ms(3_000) });
    }
    bank.world.run_for(ms(1_000)).unwrap();
    let node = bank.world.leader_of(other).unwrap();
    let first = bank.insist(node, &bank.payment_in(other)).unwrap();
    let payment = bank.payment_in(0);
    let second = bank.try_for(ms(1), pair[0], &payment).unwrap();
    assert!(second.is_none_or(|it| it > first), "a later transfer has a lower timestamp");
    end(bank, pair[0], &payment, first).unwrap();
}

#[test]
fn two_frozen_machines_that_are_a_majority_keep_the_order() {
    let keeps_it = |without| {
        let (first, second) = two_transfers_across_a_cut(without, ms(3_000));
        second.is_none_or(|it| it > first)
    };
    assert!(keeps_it(None) && !keeps_it(Some(ThirdClock)));
}

/// Their region has no third machine, and they had heard the other regions until the freeze.
#[test]
fn two_frozen_machines_that_are_a_whole_region_keep_the_order() {
    for length in [90, 3_000] {
        assert!(rise_in_a_region_of_two(None, ms(length)) > Span::ZERO);
    }
    assert!(rise_in_a_region_of_two(Some(ThirdClock), ms(90)) < Span::ZERO);
}

fn rise_in_a_region_of_two(without: Option<Safeguard>, length: Span) -> Span {
    let shape = Shape { nodes: 6, regions: 3, groups: 6, wan_delay: ms(2), ..Shape::default() };
    let mut bank = Bank::open(shape, without).unwrap();
    let pair = [0, 3];
    let led_elsewhere = |&group: &GroupId| {
        let wanted = &bank.world.topology().placement[group as usize].wanted;
        !pair.contains(&wanted[0]) && wanted.iter().filter(|it| pair.contains(it)).count() < 2
    };
    let groups = Vec::from_iter((0..6).filter(led_elsewhere));
    bank.insist(pair[0], &bank.payment_in(groups[0])).unwrap();
    freeze(&mut bank, pair, length, ms(5));
    bank.world.run_for(length - ms(30)).unwrap();
    let leader = bank.world.leader_of(groups[1]).unwrap();
    let first = bank.insist(leader, &bank.payment_in(groups[1])).unwrap();
    bank.insist(pair[0], &bank.payment_in(groups[0])).unwrap() - first
}

/// The other regions are 60 ms away and back, and so is the commit.
#[test]
fn a_region_of_two_takes_its_third_clock_from_its_masters() {
    let shape = Shape { nodes: 6, regions: 3, groups: 6, wan_delay: ms(30), ..Shape::default() };
    let mut bank = Bank::open(shape, None).unwrap();
    // The cover is wider for some seconds after a start on long links.
    bank.world.run_for(ms(8_000)).unwrap();
    let front = bank.world.leader_of(0).unwrap();
    for _ in 0..20 {
        let began = bank.world.now();
        bank.insist(front, &bank.payment_in(0)).unwrap();
        assert!(bank.world.now() - began < ms(90));
    }
}

/// Three machines need no third clock, and their transfers are hasty. Whichever two are frozen, and
/// however long, one of them has let the earlier answer out.
#[test]
fn three_machines_keep_the_order_whichever_two_are_frozen() {
    for (spared, length) in (0..3).flat_map(|it| [(it, 30), (it, 150), (it, 3_000)]) {
        let shape = Shape { nodes: 3, groups: 3, ..Shape::default() };
        let mut bank = Bank::open(shape, None).unwrap();
        let pair = [1, 2].map(|step| (spared + step) % 3);
        let led_by = |node| (0..3).find(|&it| bank.world.leader_of(it) == Some(node)).unwrap();
        let [own, payer, payee] = [spared, pair[0], pair[1]].map(led_by);
        // The second is frozen later, so that the two who are awake can confirm a transfer.
        let cut = |node| Fault::SlowTime { node, lag: ms(-5_000), length: ms(2 * length + 100) };
        pair.into_iter().for_each(|node| bank.world.inject(cut(node)));
        bank.world.inject(Fault::Freeze { node: pair[0], length: ms(length) });
        bank.world.run_for(ms(length - 25)).unwrap();
        let first = bank.insist(spared, &bank.payment_in(own)).unwrap();
        bank.world.inject(Fault::Freeze { node: pair[1], length: ms(length) });
        let payment = bank.payment(bank.wallets_in(payer)[0], bank.wallets_in(payee)[0]);
        assert!(bank.insist(pair[0], &payment).unwrap() > first, "{spared}, {length} ms");
    }
}

/// Its usual witnesses but one are dead, and its masters are silent.
#[test]
fn a_front_finds_a_third_clock_beyond_its_usual_witnesses() {
    let mut bank = Bank::open(Shape { nodes: 9, groups: 1, ..Shape::default() }, None).unwrap();
    assert_eq!(bank.world.topology().placement[0].wanted, [0, 1, 2]);
    for node in 5..8 {
        bank.world.inject(Fault::Crash { node, loss: Loss::Unsynced, length: ms(60_000) });
    }
    bank.world.inject(Fault::SlowTime { node: 3, lag: ms(-5_000), length: ms(5_000) });
    bank.world.run_for(ms(300)).unwrap();
    assert!(bank.try_for(ms(1_000), 3, &bank.payment_in(0)).unwrap().is_some());
}

/// Three machines of six are frozen, and their clocks agree with each other. Meanwhile another group
/// confirms a transfer. Gives one of the three, and that timestamp.
pub fn with_three_frozen() -> (Bank, NodeId, Timestamp) {
    let mut bank = Bank::open(Shape { nodes: 6, groups: 2, ..Shape::default() }, None).unwrap();
    let frozen = bank.world.topology().placement[0].wanted.clone();
    let rest: Vec<_> = bank.world.node_ids().filter(|it| !frozen.contains(it)).collect();
    bank.part(&frozen, &rest, ms(4_000));
    for &node in &frozen {
        bank.world.inject(Fault::Freeze { node, length: ms(3_000) });
        bank.world.inject(Fault::SlowTime { node, lag: ms(-5_000), length: ms(4_000) });
    }
    bank.world.run_for(ms(1_000)).unwrap();
    let first = bank.insist(bank.world.leader_of(1).unwrap(), &bank.payment_in(1)).unwrap();
    (bank, frozen[0], first)
}

#[test]
#[should_panic(expected = "a later transfer has a lower timestamp")]
fn known_bug_three_frozen_machines_misorder_the_transfers_of_two_clients() {
    let (mut bank, node, first) = with_three_frozen();
    let second = bank.try_for(ms(1), node, &bank.payment_in(0)).unwrap();
    assert!(second.is_none_or(|it| it > first), "a later transfer has a lower timestamp");
}

/// The other three are all needed then, whichever of them the front had been asking.
#[test]
fn a_third_clock_costs_no_longer_wait_when_one_of_four_machines_dies_and_the_masters_are_silent() {
    for victim in 0..4 {
        let shape = Shape { nodes: 4, groups: 3, ..Shape::default() };
        let mut bank = Bank::open(shape, None).unwrap();
        let rest = Vec::from_iter(bank.world.node_ids().filter(|&it| it != victim));
        let pay_all_round = |bank: &mut Bank| {
            for (&node, group) in rest.iter().flat_map(|it| (0..3).map(move |group| (it, group))) {
                let began = bank.world.now();
                bank.insist(node, &bank.payment_in(group)).unwrap();
                assert!(bank.world.now() - began < ms(250), "{node} without {victim}");
            }
        };
        pay_all_round(&mut bank);
        for &node in &rest {
            bank.world.inject(Fault::SlowTime { node, lag: ms(-5_000), length: ms(5_000) });
        }
        bank.kill([victim]);
        (0..3).for_each(|_| pay_all_round(&mut bank));
    }
}

/// It can let answers out together with the one machine that is not frozen. Only a transfer that needs
/// no third clock is hasty.
#[test]
fn a_retired_machine_is_the_fourth_until_all_have_revoked_it() {
    let is_hasty = |is_dead, faults: &[Fault]| {
        let shape = Shape { nodes: 4, groups: 4, ..Shape::default() };
        let mut bank = Bank::open(shape, None).unwrap();
        if is_dead {
            bank.kill([3]);
            bank.world.run_for(ms(1_000)).unwrap();
        }
        bank.world.inject(Fault::Retire { node: 3 });
        bank.world.run_for(ms(20_000)).unwrap();
        faults.iter().for_each(|it| bank.world.inject(it.clone()));
        bank.world.run_for(ms(10_000)).unwrap();
        for (front, payee) in [(0, 1), (1, 2), (2, 0)] {
            let payment = bank.payment(bank.wallet_at(front), bank.wallet_at(payee));
            bank.insist(front, &payment).unwrap();
        }
        bank.world.coverage()["hasty"] > 0
    };
    let faults = [Fault::StaleFile { node: 2, length: ms(60_000) }, Fault::Revoke { node: 3 }];
    assert!(!is_hasty(false, &[]) && !is_hasty(true, &[]));
    assert!(!is_hasty(true, &faults));
    assert!(is_hasty(true, &faults[1..]));
}

#[test]
fn a_strong_read_within_its_lease_needs_a_follower_but_no_disk() -> Result<(), Violation> {
    let mut bank = Bank::with_two_spare_nodes(None)?;
    let paid = bank.insist(0, &bank.payment(1, 2))?;
    bank.insist(0, &read(1))?;
    (0..3).for_each(|node| bank.world.inject(Fault::SlowDisk { node, length: ms(200) }));
    let began = bank.world.now();
    assert!(bank.insist(0, &read(1))? >= paid && bank.world.now() - began < ms(20));

    bank.part(&[0], &[1, 2], ms(60_000));
    let reply = bank.ask(3, read(1))?;
    assert!(matches!(reply, Reply::Balances { .. }) && bank.world.leader_of(0) != Some(0));
    Ok(())
}
