//! The largest operation of each kind fits every form that it ever takes.

use meridian_api::pb;
use meridian_client::Error;
use meridian_fleet::{Goal, block_on, disk};
use meridian_model::packing::put_content;
use meridian_model::sizes::{API_EVENT_BYTES_MAX, DECISION_BYTES_MAX};
use meridian_model::*;
use meridian_time::{Span, Timestamp};
use prost::Message;

use crate::backup::{back_up, now, past, restore};
use crate::harness::{Cluster, small};

const FIRST: WalletId = WalletId::MAX - (LEGS_MAX as u64 - 1);
/// It owns everything, and the last id is the highest too.
const OWNER: WalletId = WalletId::MAX;
const CURRENCY: &str = "ZZZZZ";
/// Packed, it takes the most bytes that a number can.
const LARGE: i64 = 1 << 56;
const KEY: &str = "the key of them all";

/// Every limit on labels is reached.
fn full_memo() -> Memo {
    let keys = (1..KEYS_MAX).map(|it| format!("key {it:>20}")).chain([KEY.into()]);
    let (keys, names) = (Vec::from_iter(keys), (0..METADATA_MAX).map(|it| format!("{it:>16}")));
    let names = Vec::from_iter(names);
    let used: usize = keys.iter().chain(&names).map(String::len).sum();
    let rest = "v".repeat(LABEL_BYTES_MAX - used);
    let values = [rest.as_str()].into_iter().chain(std::iter::repeat(""));
    let metadata = names.iter().map(String::as_str).zip(values);
    let memo = Memo::new(&"r".repeat(REFERENCE_BYTES_MAX), keys.iter().map(|it| &**it), metadata);
    let memo = memo.unwrap();
    assert_eq!(memo.bytes().len(), MEMO_BYTES_MAX);
    memo
}

fn legs(change: impl Fn(WalletId) -> i64) -> Vec<AskedLeg> {
    let currency = CURRENCY.parse().ok();
    (FIRST..=OWNER).map(|wallet| AskedLeg { wallet, change: change(wallet), currency }).collect()
}

/// The odd wallets pay the even ones.
fn in_pairs(amount: i64) -> Vec<AskedLeg> {
    legs(|wallet| if wallet % 2 == 1 { -amount } else { amount })
}

/// A debit's step is longer than a credit's.
fn all_to_the_first(amount: i64) -> Vec<AskedLeg> {
    legs(|wallet| if wallet == FIRST { amount * (LEGS_MAX as i64 - 1) } else { -amount })
}

/// The same legs on wallets that are so many thousands lower. A plan has these and its hold's.
fn of_others(legs: Vec<AskedLeg>, thousands: u64) -> Vec<AskedLeg> {
    let moved = |it: AskedLeg| AskedLeg { wallet: it.wallet - thousands * LEGS_MAX as u64, ..it };
    legs.into_iter().map(moved).collect()
}

/// One payer of the hold among those others pays wallets that it does not name.
fn one_to_strangers() -> Vec<AskedLeg> {
    let mut legs = of_others(all_to_the_first(-(1 << 40)), 2);
    legs[0].wallet = FIRST - 1;
    legs
}

/// Each with the reason for which it is declined, if it is.
fn operations() -> Vec<(Transfer, Option<Reason>)> {
    let id = |number: u128| Identity { owner: OWNER, id: u128::MAX - 15 + number };
    let expiry = Expiry::After(Span::from_secs(3_600));
    let pay = |legs, refunds, is_privileged| Kind::Transfer { legs, refunds, is_privileged };
    let replace = |of, legs| Kind::Replace { hold: id(of), legs, expiry };
    let limit = Some(DebitLimit { amount: i64::MAX, window: DebitLimit::WINDOW_MAX });
    let all = [
        (pay(in_pairs(LARGE), None, false), None),
        (pay(in_pairs(-LARGE), Some(id(0)), false), None),
        (pay(in_pairs(LARGE), None, true), None),
        (Kind::Hold { legs: all_to_the_first(1 << 40), expiry }, None),
        (replace(3, all_to_the_first(1 << 50)), None),
        (replace(3, all_to_the_first(1 << 50)), Some(Reason::Settled)),
        (Kind::Capture { hold: id(4), legs: all_to_the_first(1 << 49), keeps_rest: true }, None),
        (Kind::CaptureWithTip { hold: id(4), legs: all_to_the_first(1 << 50) }, None),
        (Kind::Hold { legs: in_pairs(LARGE), expiry }, None),
        (Kind::Amend { wallet: OWNER, amendment: Amendment::DebitLimit(limit) }, None),
        (replace(8, in_pairs(2 * LARGE)), None),
        (Kind::Void { hold: id(10) }, None),
        (Kind::Hold { legs: all_to_the_first(1 << 40), expiry }, None),
        (replace(12, of_others(all_to_the_first(1 << 50), 1)), None),
        (Kind::Capture { hold: id(13), legs: one_to_strangers(), keeps_rest: false }, None),
        (Kind::Void { hold: id(13) }, Some(Reason::Settled)),
    ];
    let request = |(number, (kind, reason))| {
        let deadline = (number > 0).then_some(Timestamp::MAX);
        (
            Transfer::of_kind(id(number).id, Some(OWNER), kind, deadline, full_memo()).unwrap(),
            reason,
        )
    };
    (0..).zip(all).map(request).collect()
}

fn names() -> Vec<String> {
    (0..NAMES_MAX).map(|it| format!("{it:n>NAME_BYTES_MAX$}")).collect()
}

#[track_caller]
fn assert_has_all(cluster: &Cluster, told: &[(Transfer, Outcome)]) {
    let (client, mut found) = (&cluster.client, vec![]);
    block_on(client.find(KEY, ReadAt::Strong, |more| found.extend(more))).unwrap();
    assert_eq!(found.len(), told.len());
    for ((request, outcome), (recorded, its_outcome)) in told.iter().zip(found) {
        assert!(recorded.is_same_request(request) && its_outcome == *outcome);
        assert_eq!(block_on(client.transfer(request.clone())), Ok(*outcome));
        let mut content = vec![];
        put_content(&mut content, &recorded);
        assert!(content.len() + 128 <= DECISION_BYTES_MAX, "{} bytes", content.len());
        let event = pb::event::Decided::new(&recorded, *outcome).encoded_len();
        assert!(event + 256 <= API_EVENT_BYTES_MAX, "{event} bytes");
        let looked_up = block_on(client.lookup(request.identity)).unwrap();
        assert!(looked_up == Found::Final(Box::new((recorded, *outcome))));
    }
    let mut named = 0;
    block_on(client.names(ReadAt::Strong, |more| named += more.len())).unwrap();
    assert_eq!((named, cluster.fleet.missing()), (NAMES_MAX, vec![]));
}

fn commit_copy_restart_and_restore(shards: u32) {
    let mut layout = small();
    layout.shape.shards = shards;
    let (mut cluster, place) = (Cluster::start_with(&layout), tempfile::tempdir().unwrap());
    let currency = CURRENCY.parse().unwrap();
    let terms = Terms { currency, opening_balance: 1 << 60, overdraft_limit: i64::MAX >> 2 };
    let most = FIRST - OPEN_WALLETS_MAX as u64..=OWNER;
    block_on(cluster.client.open_wallets(terms, &[most], drop)).unwrap();
    let (names, class) = (names(), "c".repeat(CLASS_BYTES_MAX));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    block_on(cluster.client.open_named(terms, &names, &class)).unwrap();
    let send = |(request, reason): (Transfer, _)| {
        let outcome = block_on(cluster.client.transfer(request.clone())).unwrap();
        assert_eq!(outcome.reason, reason, "{:?}", LineKind::of(&request));
        (request, outcome)
    };
    let told = Vec::from_iter(operations().into_iter().map(send));
    assert_has_all(&cluster, &told);
    let at = now(&cluster);
    let before = past(&cluster.client, at);

    let restart = |cluster: &mut Cluster| {
        for name in cluster.fleet.names() {
            cluster.fleet.kill_process(&name).unwrap();
        }
        cluster.fleet.up().unwrap();
        assert_has_all(cluster, &told);
    };
    // From the logs, and then from checkpoints: a node that has lost its disk is sent a copy of one.
    restart(&mut cluster);
    for name in ["node0", "node1"] {
        cluster.fleet.kill(name).unwrap();
        disk::erase(&cluster.fleet.data_dir(name).unwrap()).unwrap();
        cluster.fleet.start(name).unwrap();
        cluster.fleet.wait_for(Goal::Whole).unwrap();
    }
    assert!(cluster.surveyor().survey().total("installs") > 0);
    restart(&mut cluster);
    assert!(past(&cluster.client, at) == before);

    back_up(&cluster, place.path());
    let restored = restore(place.path(), "--shards 2");
    assert_has_all(&restored, &told);
    assert!(past(&restored.client, at) == before);
}

#[test]
fn the_widest_operations_in_one_group_are_committed_copied_replayed_and_restored() {
    commit_copy_restart_and_restore(1);
}

#[test]
fn the_widest_operations_across_groups_are_committed_copied_replayed_and_restored() {
    commit_copy_restart_and_restore(3);
}

#[test]
fn a_read_of_a_group_that_does_not_exist_is_invalid() {
    let cluster = Cluster::start();
    for group in [cluster.fleet.cluster().groups, GroupId::MAX] {
        let read = block_on(cluster.client.lost_records(group, now(&cluster)));
        assert!(matches!(read, Err(Error::Invalid(Invalid::Malformed { .. }))), "{read:?}");
    }
    assert_eq!(cluster.fleet.missing(), Vec::<String>::new());
}
