//! What goes onto the wire comes off it unchanged, and nothing that comes off it causes a panic.

use meridian_api::{
    AnswersBuilder, BadRequest, MESSAGE_BYTES_MAX, Period, failure_of, pb, status_of,
};
use meridian_model::*;
use meridian_time::{ClockRefusal, Span, Timestamp};
use prost::Message;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const EUR: Currency = Currency(*b"EUR");

fn failures() -> Vec<Failure> {
    let (wallet, timestamp, span) = (u64::MAX, Timestamp::MAX, Span::from_millis(12));
    let invalid = [
        Invalid::LegCount { count: 1 },
        Invalid::Unbalanced { sum: i128::MIN },
        Invalid::MovesNothing,
        Invalid::RepeatedWallet { wallet },
        Invalid::OwnerNotALeg { owner: wallet },
        Invalid::ReferenceTooLong,
        Invalid::CurrencyCode,
        Invalid::Terms,
        Invalid::OtherTerms { wallet },
        Invalid::UnknownWallet { wallet },
        Invalid::WrongCurrency { wallet, holds: EUR, expected: Currency(*b"USD") },
        Invalid::Overflow { wallet },
        Invalid::FutureTimestamp { timestamp },
        Invalid::Oversized,
        Invalid::Cursor,
        Invalid::Period { start: timestamp },
        Invalid::AncientTimestamp { timestamp },
    ];
    let refused = [
        ClockRefusal::Unsynchronised.into(),
        ClockRefusal::Behind { by: span }.into(),
        ClockRefusal::TooUncertain { bound: span }.into(),
        Refusal::NoWitness,
        Refusal::Overloaded { cause: Overload::Lasting, retry_after: span },
        Overload::SlowLeader.refusal(),
        Refusal::Expired,
        Refusal::Unavailable,
    ];
    let known = invalid.map(Failure::from).into_iter().chain(refused.map(Failure::from));
    known.chain([Failure::Unknown]).collect()
}

fn transfer(rng: &mut SmallRng, legs: u64) -> Transfer {
    let base = rng.random::<u64>() / 2;
    let change = |leg| if leg == 0 { 1 - legs as i64 } else { 1 };
    let legs = (0..legs).map(|leg| Leg { wallet: base + leg, change: change(leg) }).collect();
    let reference = if rng.random_bool(0.3) { "é".repeat(70) } else { String::new() };
    let (owner, currency) =
        (rng.random_bool(0.5).then_some(base + 1), rng.random_bool(0.3).then_some(EUR));
    Transfer::new(rng.random(), owner, legs, currency, reference.into()).unwrap()
}

fn batch(rng: &mut SmallRng) -> (pb::Batch, Vec<Request>) {
    let (mut batch, mut requests) = (pb::Batch::default(), Vec::new());
    for tag in 0..rng.random_range(0..12) {
        let size = rng.random_range(0..5);
        let times = [
            ReadAt::Strong,
            ReadAt::Unblocked,
            ReadAt::Leased,
            ReadAt::Stale(Span::MAX),
            ReadAt::Timestamp(Timestamp::MAX),
        ];
        requests.push(if rng.random() {
            let transfer = transfer(rng, size + 2);
            batch.push_transfer(tag, &transfer, None);
            Request::Transfer(transfer)
        } else {
            let (wallets, at): (Few<_>, _) = ((0..size).collect(), times[rng.random_range(0..4)]);
            batch.push_read(tag, &wallets, at);
            Request::Balances { wallets, at }
        });
    }
    (batch, requests)
}

fn answers(rng: &mut SmallRng) -> (pb::Answers, Vec<Reply>) {
    let failures = failures();
    let mut reply = |_| {
        let timestamp = Timestamp::from_nanos(rng.random());
        match rng.random_range(0..6) {
            0 => Reply::Transfer(Outcome::confirmed(timestamp)),
            1 => Reply::Transfer(Outcome::declined(timestamp, 0, meridian_model::Reason::Funds)),
            2 => Reply::Conflict,
            3 => Reply::Balances { timestamp, balances: (-2..rng.random_range(-2..3)).collect() },
            4 => Reply::Failed(Failure::Unknown),
            _ => Reply::Failed(failures[rng.random_range(0..failures.len())].clone()),
        }
    };
    let replies: Vec<_> = (0..12).map(&mut reply).collect();
    let mut builder = AnswersBuilder::default();
    (0..).zip(&replies).for_each(|(tag, reply)| builder.push(tag, reply.clone()));
    (builder.take(), replies)
}

fn over_the_wire<M: Message + Default>(message: M) -> M {
    M::decode(message.encode_to_vec().as_slice()).unwrap()
}

fn in_tag_order<T>(mut tagged: Vec<(u64, T)>) -> Vec<T> {
    tagged.sort_by_key(|&(tag, _)| tag);
    tagged.into_iter().map(|(_, value)| value).collect()
}

#[test]
fn every_failure_keeps_its_meaning() {
    for failure in failures() {
        assert_eq!(failure_of(&status_of(failure.clone())), Some(failure));
    }
}

#[test]
fn a_bare_status_code_is_not_a_refusal() {
    assert_eq!(failure_of(&tonic::Status::unavailable("a proxy says so")), None);
    assert_eq!(Failure::from(&pb::Failure::default()), Failure::Unknown);
}

#[test]
fn batches_and_answers_survive_the_wire() {
    let mut rng = SmallRng::seed_from_u64(1);
    for _ in 0..2_000 {
        let ((batch, requests), mut got) = (batch(&mut rng), Vec::new());
        over_the_wire(batch).for_each_request(|tag, item| got.push((tag, item.unwrap()))).unwrap();
        assert_eq!(in_tag_order(got), requests);

        let ((answers, replies), mut got) = (answers(&mut rng), Vec::new());
        over_the_wire(answers).for_each_reply(|tag, reply| got.push((tag, reply))).unwrap();
        assert_eq!(in_tag_order(got), replies);
    }
}

#[test]
fn an_invalid_item_fails_alone_and_a_malformed_batch_has_no_effect() {
    let (mut rng, mut batch) = (SmallRng::seed_from_u64(2), pb::Batch::default());
    (0..2).for_each(|tag| batch.push_transfer(tag, &transfer(&mut rng, 2), None));
    batch.transfers.as_mut().unwrap().changes[0] += 5;
    let mut errors = Vec::new();
    batch.clone().for_each_request(|_, item| errors.push(item.err())).unwrap();
    assert_eq!(errors, [Some(Invalid::Unbalanced { sum: 5 }), None]);

    batch.reads = Some(pb::ReadColumns { tags: vec![9], ..Default::default() });
    assert!(batch.for_each_request(|_, _| panic!("an item got through")).is_err());
}

#[test]
fn an_item_with_a_missing_or_meaningless_field_fails_alone() {
    let mut batch = pb::Batch::default();
    batch.push_transfer(0, &transfer(&mut SmallRng::seed_from_u64(5), 2), None);
    batch.push_read(1, &[1], ReadAt::Stale(Span::ZERO));
    batch.reads.as_mut().unwrap().at_nanos[0] = -1;
    let (id, kind) = (Some(7.into()), Some(pb::operation::Kind::Hold(Default::default())));
    let operations = [
        None,
        Some(pb::Operation { id, ..Default::default() }),
        Some(pb::Operation { id, kind, ..Default::default() }),
    ];
    let item = |(tag, operation)| pb::BatchedOperation { tag, operation, millis_left: 0 };
    batch.operations.extend((2..).zip(operations).map(item));
    let mut got = Vec::new();
    batch.for_each_request(|_, item| got.push(item)).unwrap();
    assert!(got.len() == 5 && got[0].is_ok());
    assert!(got[1..].iter().all(|it| matches!(it, Err(Invalid::Malformed { .. }))), "{got:?}");
}

#[test]
fn a_column_of_deadlines_or_of_times_seen_may_not_be_longer_than_the_tags() {
    let spoilers: [fn(&mut pb::Batch); 4] = [
        |it| it.transfers.get_or_insert_default().millis_left.push(1),
        |it| it.transfers.get_or_insert_default().seen.push(1),
        |it| it.reads.get_or_insert_default().millis_left.push(1),
        |it| it.reads.get_or_insert_default().seen.push(1),
    ];
    for spoil in spoilers {
        let mut batch = pb::Batch::default();
        spoil(&mut batch);
        assert!(batch.for_each_request(|_, _| ()).is_err());
    }
}

#[test]
fn a_malformed_call_has_the_nodes_word_that_it_is_invalid() {
    let request = pb::FeedRequest { partition: 2, partitions: 2, ..Default::default() };
    let bad = request.checked(meridian_api::Cursors::of_cluster("a")).unwrap_err();
    let word = failure_of(&bad.into());
    assert!(matches!(word, Some(Failure::Invalid(Invalid::Malformed { .. }))), "{word:?}");
}

#[test]
fn the_largest_items_fit_in_a_message() {
    let mut rng = SmallRng::seed_from_u64(3);
    let (largest, wallets) =
        (transfer(&mut rng, LEGS_MAX as u64), vec![u64::MAX; READ_WALLETS_MAX]);
    let (mut batch, mut answers) = (pb::Batch::default(), AnswersBuilder::default());
    while !batch.is_full() {
        batch.push_transfer(0, &largest, None);
        batch.push_read(0, &wallets, ReadAt::Strong);
    }
    while !answers.is_full() {
        let balances = wallets.iter().map(|_| i64::MIN).collect();
        answers.push(0, Reply::Balances { timestamp: Timestamp::MAX, balances });
    }
    let commits = vec![Commit { timestamp: Timestamp::MAX, transfer: largest }; 1_000];
    let parts = meridian_api::journal_parts(
        Timestamp::MAX,
        &commits,
        Some(&meridian_api::RowCursors {
            cursors: meridian_api::Cursors::of_cluster("a"),
            partition: feed::Partition::WHOLE,
            losses: vec![],
            is_terse: false,
            always_names_groups: true,
        }),
    );
    assert_eq!(parts.iter().map(|part| part.commits.len()).sum::<usize>(), commits.len());
    let sizes = parts
        .iter()
        .map(Message::encoded_len)
        .chain([batch.encoded_len(), answers.take().encoded_len()]);
    assert!(sizes.max().unwrap() < MESSAGE_BYTES_MAX);
}

#[test]
fn opening_all_wallets_at_once_is_refused_before_any_is_listed() {
    let ranges = vec![pb::WalletRange { first: 0, last: u64::MAX }];
    let request = pb::OpenWalletsRequest { currency: "EUR".into(), ranges, ..Default::default() };
    assert_eq!(request.into_wallets(), Err(BadRequest::Invalid(Invalid::Oversized)));
}

/// Feeds the bytes to every decoder, whatever message they came from.
fn decode_as_anything(bytes: &[u8]) {
    let _ = pb::Batch::decode(bytes).map(|batch| batch.for_each_request(|_, _| ()));
    let _ = pb::Answers::decode(bytes).map(|answers| answers.for_each_reply(|_, _| ()));
    let _ = pb::Transfer::decode(bytes).map(Transfer::try_from);
    let _ = pb::OpenWalletsRequest::decode(bytes).map(pb::OpenWalletsRequest::into_wallets);
    let _ = pb::BalancesRequest::decode(bytes).map(Request::try_from);
    let _ = pb::LookupReply::decode(bytes).map(Found::try_from);
    let _ = pb::Period::decode(bytes).map(|it| it.checked(meridian_api::Cursors::of_cluster("a")));
    let _ = pb::Commit::decode(bytes).map(Commit::try_from);
    let _ = pb::AuditPart::decode(bytes).map(|part| part.rows());
}

#[test]
fn damaged_messages_never_cause_a_panic() {
    let mut rng = SmallRng::seed_from_u64(4);
    for round in 0..100_000 {
        let ranges = vec![pb::WalletRange { first: 1, last: 9 }];
        let row = WalletBalance { wallet: 1, currency: EUR, opening_balance: 1, balance: 2 };
        let mut bytes = match round % 6 {
            0 => batch(&mut rng).0.encode_to_vec(),
            1 => answers(&mut rng).0.encode_to_vec(),
            2 => pb::Transfer::from(&transfer(&mut rng, 3)).encode_to_vec(),
            3 => pb::Period::from(Period::all()).encode_to_vec(),
            4 => pb::AuditPart::listing(Timestamp::ZERO, &[row, row]).encode_to_vec(),
            _ => pb::OpenWalletsRequest { currency: "EUR".into(), ranges, ..Default::default() }
                .encode_to_vec(),
        };
        for _ in 0..bytes.len().min(rng.random_range(1..4)) {
            let at = rng.random_range(0..bytes.len());
            bytes[at] ^= 1 << rng.random_range(0..8);
        }
        decode_as_anything(&bytes);
    }
}
