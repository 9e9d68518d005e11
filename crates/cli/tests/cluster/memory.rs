//! A caller with a token costs a node no more than the limits say. These tests judge the node's
//! resident memory, and each attack ends by itself after a few hundred MiB.

use std::io;

use meridian_api::pb::ledger_client::LedgerClient;
use meridian_api::{Bearer, MESSAGE_BYTES_MAX, OPEN_WALLETS_PER_CALL_MAX, failure_of, pb};
use meridian_client::{Client, Courier, Options};
use meridian_cluster::{LocalLayout, Role};
use meridian_fleet::{PATIENCE, block_on};
use meridian_model::limits::{CALL_BYTES, CONNECTION_BYTES, FRAME_BYTES, Limit, TOKEN_BYTES};
use meridian_model::{Invalid, ReadAt, Refusal, Terms};
use prost::Message;
use tonic::Code;

use crate::access::{call, channel, token};
use crate::harness::{Cluster, eventually, small};
use crate::raw::*;

/// For the node's own work meanwhile, and for the allocator's.
const SLACK: usize = 32 << 20;

/// With one lane, a node starts with little spare heap for an attack to hide in.
fn start() -> Cluster {
    Cluster::start_with(&LocalLayout { lanes: 1, ..small() })
}

fn assert_pays(cluster: &Cluster) {
    cluster.open(2, 10);
    cluster.pay(1, &[(1, -1), (2, 1)]);
    assert_eq!((cluster.balances(&[1, 2]), cluster.fleet.missing()), (vec![9, 11], vec![]));
}

/// The attack has one connection, which reads no answers. The node may close it.
#[track_caller]
fn assert_within_limit(attack: impl FnOnce(&Cluster, &mut Raw) -> io::Result<()>) {
    let cluster = start();
    let (before, mut raw) = (resident(&cluster), Raw::connect(&cluster, 0));
    if let Err(error) = attack(&cluster, &mut raw).and_then(|()| raw.settle()) {
        let closed = metric(&cluster, "over_limit_total{limit=\"connection_memory\"}");
        assert!(closed > 0, "the attack broke off for no limit: {error}");
    }
    let grown = resident(&cluster).saturating_sub(before);
    assert!(grown < CONNECTION_BYTES + SLACK, "one connection took {} MiB", grown >> 20);
    assert_pays(&cluster);
}

/// The attack is made on so many connections, which stay open. What they are charged is what the
/// limit of their token acts on.
#[track_caller]
fn assert_charged(role: Role, count: usize, attack: impl Fn(&Cluster, &mut Raw) -> io::Result<()>) {
    let cluster = start();
    let (before, mut crowd) = (resident(&cluster), Vec::<Raw>::new());
    for number in 0..count {
        let mut raw = Raw::connect(&cluster, i32::MAX as u32);
        attack(&cluster, &mut raw).and_then(|()| raw.settle()).unwrap();
        crowd.push(raw);
        // They must answer the node's pings.
        crowd[..number].iter_mut().for_each(|raw| raw.settle().unwrap());
    }
    let charged = metric(&cluster, &format!("token_bytes{{token=\"{role}\"}}"));
    let grown = resident(&cluster).saturating_sub(before);
    assert!(grown < charged + SLACK, "{} MiB were charged as {}", grown >> 20, charged >> 20);
    assert_pays(&cluster);
}

/// Fills most of a frame, by setting the size of HPACK's table to what it is, over and over.
fn stretched(head: &[u8]) -> Vec<u8> {
    [&b"\x3f\xe1\x1f".repeat(FRAME_BYTES / 3 - 200), head].concat()
}

/// Opens an `Exchange` whose answer cannot be sent, so that the node reads no more of it.
fn stall(raw: &mut Raw, stream: u32, head: &[u8]) -> io::Result<()> {
    raw.begin(stream, head).and_then(|()| raw.data(stream, &ping_batch()))
}

#[test]
fn a_byte_that_waits_does_not_keep_the_buffer_that_it_came_in() {
    assert_within_limit(|cluster, raw| {
        let head = head(cluster, Role::Auditor, EXCHANGE);
        stall(raw, 1, &head).and_then(|()| raw.begin(3, &head)).and_then(|()| raw.settle())?;
        let filler = message(&field(15, &[0; 8_200]));
        let pairs = [frame(DATA, 0, 1, &[0]), frame(DATA, 0, 3, &filler)].concat().repeat(50);
        (0..1_000)
            .try_for_each(|_| raw.reserve(50 * (1 + filler.len())).and_then(|()| raw.send(&pairs)))
    });
}

#[test]
fn bytes_behind_a_stalled_stream_count_until_it_moves() {
    const SENT: usize = 5 << 20;
    let cluster = start();
    let charged = || metric(&cluster, "token_bytes{token=\"payer\"}");
    let mut raw = Raw::connect(&cluster, 0);
    stall(&mut raw, 1, &head(&cluster, Role::Payer, EXCHANGE)).unwrap();
    // Its answer has begun, and has no room to go on.
    raw.wait_for(|frame| frame.kind == HEADERS).and_then(|_| raw.settle()).unwrap();
    let before = charged();

    // The call may still take the first few of these.
    let pings = [
        &pb::Batch { ping: true, ..Default::default() }.encode_to_vec()[..],
        &field(15, &[0; 8 << 10]),
    ]
    .concat();
    let pings = message(&pings).repeat(SENT / pings.len() + 64);
    raw.data(1, &pings).and_then(|()| raw.settle()).unwrap();
    assert!(charged() >= before + SENT, "{before} bytes became {}", charged());

    raw.send(&frame(WINDOW_UPDATE, 0, 1, &(1u32 << 30).to_be_bytes())).unwrap();
    eventually("the charge is back where it was", || {
        raw.settle().unwrap();
        charged() < before + SENT / 20
    });
    assert!(raw.answered.contains(&1) && !raw.ended.contains(&1));
}

#[test]
fn an_open_call_does_not_keep_the_buffer_that_its_path_came_in() {
    assert_within_limit(|cluster, raw| {
        let head = head(cluster, Role::Auditor, "/meridian.v1.Ledger/Balances");
        raw.begin(1, &head)?;
        let head = stretched(&head);
        streams(4_000).skip(1).try_for_each(|stream| raw.begin(stream, &head))
    });
}

#[test]
fn a_callers_trailers_are_not_kept() {
    assert_within_limit(|cluster, raw| {
        let head = head(cluster, Role::Auditor, EXCHANGE);
        let trailers: Vec<_> = (0..1_700).flat_map(|n| header(&format!("{n:x}"), "")).collect();
        streams(4_000)
            .try_for_each(|stream| stall(raw, stream, &head))
            .and_then(|()| raw.settle())?;
        let end = |stream| frame(HEADERS, END_HEADERS | END_STREAM, stream, &trailers);
        streams(4_000).try_for_each(|stream| raw.send(&end(stream)))
    });
}

#[test]
fn a_frame_of_many_small_messages_is_charged_as_one_large_one() {
    assert_within_limit(|cluster, raw| {
        let head = head(cluster, Role::Auditor, EXCHANGE);
        let small = message(&field(15, &[0; 1_000])).repeat(64);
        streams(4_000)
            .try_for_each(|stream| raw.begin(stream, &head).and_then(|()| raw.data(stream, &small)))
    });
}

#[test]
fn empty_legs_and_strings_are_not_decoded() {
    for role in [Role::Auditor, Role::Payer] {
        assert_within_limit(|cluster, raw| {
            let legs = message(&field(3, &[]).repeat(MESSAGE_BYTES_MAX / 2));
            let strings = message(&field(1, &field(9, &[]).repeat(MESSAGE_BYTES_MAX / 2 - 3)));
            let mut streams = streams(13);
            for stream in streams.by_ref().take(12) {
                raw.begin(stream, &head(cluster, role, TRANSFER))?;
                raw.settle().and_then(|()| raw.data(stream, &legs))?;
            }
            let last = streams.next().unwrap();
            raw.begin(last, &head(cluster, role, EXCHANGE))?;
            raw.data(last, &strings.repeat(3))
        });
    }
}

#[test]
fn streams_share_their_connections_memory_for_items_and_one_that_is_read_only_waits_for_it() {
    const ITEMS: u64 = 250_000;
    let cluster = start();
    let mut batch = pb::Batch::default();
    (0..ITEMS).for_each(|tag| batch.push_read(tag, &[], ReadAt::Strong));
    let refusals = || metric(&cluster, "over_limit_total{limit=\"connection_memory\"}");
    block_on(async {
        let bearer = Bearer::new(&token(&cluster, Role::Auditor)).unwrap();
        let mut ledger = LedgerClient::with_interceptor(channel(&cluster).await, bearer);
        let batches = futures_util::stream::iter(vec![batch.clone(); 6]);
        let (mut answers, mut count) = (ledger.exchange(batches).await.unwrap().into_inner(), 0);
        while let Some(message) = answers.message().await.unwrap() {
            message.for_each_reply(|_, _| count += 1).unwrap();
        }
        assert_eq!(count, 6 * ITEMS);
    });
    assert_eq!(refusals(), 0);

    let (head, batch) = (head(&cluster, Role::Auditor, EXCHANGE), message(&batch.encode_to_vec()));
    let mut deaf = Raw::connect(&cluster, 0);
    for stream in streams(6) {
        // From now on the stream has its buffer, so only the items need more memory.
        let longer = message(&field(15, &vec![0; batch.len()]));
        deaf.begin(stream, &head).and_then(|()| deaf.data(stream, &longer)).unwrap();
    }
    streams(6).for_each(|stream| deaf.data(stream, &batch).unwrap());
    eventually("a batch is refused", || refusals() > 0);
    assert_pays(&cluster);
}

#[test]
fn the_buffers_that_the_table_of_headers_keeps_are_charged() {
    assert_charged(Role::Auditor, 15, |cluster, raw| {
        let head = head(cluster, Role::Auditor, "/none");
        raw.begin(1, &head)?;
        // An `:authority` of one byte goes into the table, and stays in the buffer of this frame.
        let head = stretched(&[b"\x41\x01a", &head[..]].concat());
        streams(95).skip(1).try_for_each(|stream| raw.begin(stream, &head))?;
        // Nothing that it has sent is unread any more.
        raw.begin(201, &crate::raw::head(cluster, Role::Auditor, EXCHANGE))
    });
}

#[test]
fn the_tables_of_streams_that_were_denied_are_charged() {
    assert_charged(Role::Auditor, 25, |cluster, raw| {
        raw.begin(1, &head(cluster, Role::Auditor, EXCHANGE))?;
        let call = |stream| frame(HEADERS, END_HEADERS, stream, &[0x83, 0x87, 0x84]);
        let calls: Vec<_> = streams(8_000).skip(1).map(call).collect();
        calls
            .chunks(1_000)
            .try_for_each(|calls| raw.send(&calls.concat()).and_then(|()| raw.settle()))
    });
}

#[test]
fn the_memory_of_failed_items_goes_back_when_they_are_answered() {
    const ITEMS: usize = 60_000;
    let zeros = || vec![0; ITEMS];
    let (tags, id_high, id_low, leg_counts) = (zeros(), zeros(), zeros(), vec![0; ITEMS]);
    let columns = pb::TransferColumns { tags, id_high, id_low, leg_counts, ..Default::default() };
    let batch =
        message(&pb::Batch { transfers: Some(columns), ..Default::default() }.encode_to_vec());
    assert_charged(Role::Payer, 40, |cluster, raw| {
        raw.send(&frame(WINDOW_UPDATE, 0, 0, &(1u32 << 30).to_be_bytes()))?;
        raw.begin(1, &head(cluster, Role::Payer, EXCHANGE)).and_then(|()| raw.data(1, &batch))?;
        let mut answered = 0;
        let is_last = |frame: &Frame| {
            answered += if frame.kind == DATA { frame.payload.len() } else { 0 };
            answered > 8 * ITEMS
        };
        raw.wait_for(is_last).map(drop)
    });
}

#[test]
fn a_message_that_would_grow_gets_its_usual_answer_and_an_error_quotes_little() {
    let cluster = start();
    let [auditor, payer] = [Role::Auditor, Role::Payer].map(|role| token(&cluster, role));
    let legs = pb::Transfer { legs: vec![Default::default(); 1 << 20], ..Default::default() };
    let denied = call(&cluster, TRANSFER, Some(&auditor), legs.clone()).unwrap_err();
    assert_eq!(denied.code(), Code::PermissionDenied);
    let invalid = call(&cluster, TRANSFER, Some(&payer), legs).unwrap_err();
    assert_eq!(failure_of(&invalid), Some(Invalid::LegCount { count: 1 << 20 }.into()));

    // Field 4 is a transfer's currency, and the symbol that reflection is asked for.
    let symbol = pb::Transfer { currency: "\u{1}".repeat(1 << 20), ..Default::default() };
    let path = "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo";
    let unknown = call(&cluster, path, Some(&auditor), symbol).unwrap_err();
    assert_eq!(unknown.code(), Code::NotFound);
    assert!(unknown.message().len() < 2 << 10);
}

#[test]
fn an_opening_is_charged_for_the_wallets_that_it_names() {
    let cluster = start();
    block_on(async {
        let bearer = Bearer::new(&token(&cluster, Role::Operator)).unwrap();
        let mut ledger = LedgerClient::with_interceptor(channel(&cluster).await, bearer);
        // Each stream keeps a buffer of the size of its longest message.
        let mut streams = Vec::new();
        for _ in 0..12 {
            let wallets = vec![0; MESSAGE_BYTES_MAX / 8 - 10];
            let (tags, wallet_counts) = (vec![0], vec![wallets.len() as u32]);
            let reads = pb::ReadColumns { tags, wallet_counts, wallets, ..Default::default() };
            let batch = futures_util::stream::iter([pb::Batch {
                reads: Some(reads),
                ..Default::default()
            }]);
            let batches = futures_util::StreamExt::chain(batch, futures_util::stream::pending());
            let mut answers = ledger.exchange(batches).await.unwrap().into_inner();
            answers.message().await.unwrap();
            streams.push(answers);
        }
        let opening = |repeats| pb::OpenWalletsRequest {
            currency: "EUR".into(),
            ranges: vec![pb::WalletRange { first: 1, last: 1_024 }; repeats],
            ..Default::default()
        };
        let refused = ledger.open_wallets(opening(OPEN_WALLETS_PER_CALL_MAX / 1_024)).await;
        let over = Refusal::OverLimit(Limit::ConnectionMemory).into();
        assert_eq!(refused.err().as_ref().and_then(failure_of), Some(over));
        assert_eq!(ledger.open_wallets(opening(1)).await.unwrap().into_inner().created, 1_024);
    });
}

/// The small calls that stay lie so close that no large message fits between them.
#[test]
fn what_one_kind_of_call_has_freed_does_not_add_to_the_next_kind() {
    /// What a node may keep beyond the most that it has needed, which here is under `TOKEN_BYTES`.
    const SPARE: usize = 64 << 20;
    let cluster = start();
    let before = resident(&cluster);
    let connect = |role| (Raw::connect(&cluster, 0), head(&cluster, role, EXCHANGE));
    // Each stream keeps a buffer of the size of its longest message.
    let call_in_turns = |crowd: &mut [(Raw, Vec<u8>)], count, at_once, bytes| {
        let batch = message(&field(15, &vec![0; bytes]));
        for turn in Vec::from_iter(streams(count)).chunks(at_once) {
            for (raw, head) in &mut *crowd {
                for &stream in turn {
                    raw.begin(stream, head).and_then(|()| raw.data(stream, &batch)).unwrap();
                }
                raw.settle().unwrap();
            }
        }
    };
    let mut small = Vec::from([Role::Payer; 4].map(connect));
    call_in_turns(&mut small, 4_000, 25, 7_000);
    small.truncate(1);
    let charged = || metric(&cluster, "token_bytes{token=\"payer\"}");
    eventually("the others have ended", || charged() < CONNECTION_BYTES);

    let mut large = Vec::from([Role::Operator; 5].map(connect));
    large.extend([Role::Payer; 2].map(connect));
    call_in_turns(&mut large, 12, 1, MESSAGE_BYTES_MAX - 16);
    eventually("what they freed has been given back", || {
        // They must answer the node's pings.
        small.iter_mut().chain(&mut large).for_each(|(raw, _)| raw.settle().unwrap());
        resident(&cluster) < before + TOKEN_BYTES + SPARE
    });
    assert_pays(&cluster);
}

#[test]
fn openings_whose_connections_have_closed_do_not_pile_up() {
    let cluster = start();
    let head = head(&cluster, Role::Operator, "/meridian.v1.Ledger/OpenWallets");
    // Out of order, so that they take long to sort.
    let firsts = (0..1_000).map(|at| 3 + at * 397 % 1_000 * 1_000);
    let ranges = firsts.map(|first| pb::WalletRange { first, last: first + 999 }).collect();
    let call = pb::OpenWalletsRequest { currency: "EUR".into(), ranges, ..Default::default() };
    let (call, before) = (message(&call.encode_to_vec()), resident(&cluster));
    for _ in 0..200 {
        let mut raw = Raw::connect(&cluster, 0);
        for stream in streams(4) {
            raw.begin(stream, &head).and_then(|()| raw.data(stream, &call)).unwrap();
            raw.send(&frame(DATA, END_STREAM, stream, &[])).unwrap();
        }
        raw.settle().unwrap();
    }
    let grown = most_resident(&cluster).saturating_sub(before);
    assert!(grown < TOKEN_BYTES, "one connection at a time took {} MiB", grown >> 20);
    assert_pays(&cluster);
}

/// Audits that share a scan are all ready at once. Their answers fit the limit once they are encoded.
#[test]
fn the_totals_of_many_currencies_are_not_copied_for_all_audits_at_once() {
    const CURRENCIES: u64 = 26 * 26 * 26;
    const AUDITS: u32 = 40;
    let cluster = start();
    // These calls would keep the threads that all tests share from the others' calls.
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let options = Options { deadline: PATIENCE, ..Options::default() };
    let client = Client::new(cluster.fleet.cluster(), options).unwrap();
    runtime.block_on(async {
        // The client tries again if a busy node refuses.
        let open = async |number: u64| {
            let letters = [676, 26, 1].map(|unit| char::from(b'A' + (number / unit % 26) as u8));
            let (currency, wallet) = (String::from_iter(letters).parse().unwrap(), 10 + number);
            let terms = Terms { currency, opening_balance: 0, overdraft_limit: 0 };
            client.open_wallets(terms, &[wallet..=wallet], drop).await.unwrap();
        };
        for some in Vec::from_iter(0..CURRENCIES).chunks(200) {
            futures_util::future::join_all(some.iter().copied().map(open)).await;
        }
    });
    let (head, before) =
        (head(&cluster, Role::Auditor, "/meridian.v1.Ledger/Audit"), resident(&cluster));
    let begin = |_| {
        let mut raw = Raw::connect(&cluster, i32::MAX as u32);
        streams(AUDITS)
            .try_for_each(|it| raw.begin(it, &head))
            .and_then(|()| raw.settle())
            .unwrap();
        raw
    };
    let mut crowd = Vec::from_iter((0..20).map(begin));
    let ends = streams(AUDITS).flat_map(|stream| frame(DATA, END_STREAM, stream, &message(&[])));
    let ends = Vec::from_iter(ends);
    crowd.iter_mut().for_each(|raw| raw.send(&ends).unwrap());
    // A busy node may refuse it. One that is answered was behind all of those, since it has their token.
    let bearer = Bearer::new(&token(&cluster, Role::Auditor)).unwrap();
    let connect = async || LedgerClient::with_interceptor(channel(&cluster).await, bearer.clone());
    eventually("another audit is answered", || {
        runtime.block_on(async {
            let parts = connect().await.audit(pb::AuditRequest::default()).await;
            let Ok(mut parts) = parts.map(|it| it.into_inner()) else { return false };
            while let Ok(Some(part)) = parts.message().await {
                if part.end.is_some() {
                    return part.totals.len() as u64 == CURRENCIES;
                }
            }
            false
        })
    });
    let grown = most_resident(&cluster).saturating_sub(before);
    assert!(grown < TOKEN_BYTES, "the audits took {} MiB", grown >> 20);
    assert_pays(&cluster);
}

#[test]
fn a_long_cluster_file_is_not_copied_for_all_who_ask_at_once() {
    const FILE_BYTES: usize = 3 << 20;
    const CALLS: u32 = 20;
    let cluster = start();
    let mut file = cluster.fleet.cluster().clone();
    // No node uses this, so it is the quickest way to a long file.
    file.references[0].machine = "x".repeat(FILE_BYTES);
    file.save().unwrap();
    let courier = Courier::new(&file, Role::Auditor, PATIENCE).unwrap();
    let is_given = || block_on(courier.fetch_any(0)).is_ok_and(|it| it.unwrap().len() > FILE_BYTES);
    eventually("node0 has the long file", is_given);

    let (head, before) =
        (head(&cluster, Role::Auditor, "/meridian.v1.Admin/GetClusterFile"), resident(&cluster));
    let begin = |_| {
        let mut raw = Raw::connect(&cluster, 0);
        streams(CALLS).try_for_each(|it| raw.begin(it, &head)).and_then(|()| raw.settle()).unwrap();
        raw
    };
    let mut crowd = Vec::from_iter((0..16).map(begin));
    let ends = streams(CALLS).flat_map(|stream| frame(DATA, END_STREAM, stream, &message(&[])));
    let ends = Vec::from_iter(ends);
    crowd.iter_mut().for_each(|raw| raw.send(&ends).unwrap());
    eventually("a call behind those is answered", is_given);
    let grown = most_resident(&cluster).saturating_sub(before);
    assert!(grown < TOKEN_BYTES, "the calls took {} MiB", grown >> 20);
    assert_pays(&cluster);
}

fn most_resident(cluster: &Cluster) -> usize {
    most_resident_of(cluster.fleet.process("node0").unwrap().pid)
}

pub fn most_resident_of(pid: impl std::fmt::Display) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|it| it.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<usize>().unwrap() << 10
}

/// A page of the allocator has blocks of one size, and is free only when all of them are.
#[test]
fn a_few_calls_of_each_size_do_not_keep_the_pages_of_many() {
    const PAGE: usize = 512 << 10;
    let cluster = start();
    let (before, mut crowd) = (resident(&cluster), Vec::<Raw>::new());
    let head = head(&cluster, Role::Auditor, EXCHANGE);
    for bytes in [64, 56, 48, 40, 32, 28, 24, 20, 16].map(|it| it * 1_000) {
        // Each stream keeps a buffer of the size of its longest message.
        let batch = message(&field(15, &vec![0; bytes]));
        let (count, first) = (((64 << 20) / (2 * bytes + CALL_BYTES)) as u32, crowd.len());
        for _ in 0..4 {
            let mut raw = Raw::connect(&cluster, 0);
            for stream in streams(count) {
                raw.begin(stream, &head).and_then(|()| raw.data(stream, &batch)).unwrap();
                raw.settle().unwrap();
            }
            crowd.push(raw);
        }
        for raw in &mut crowd[first..] {
            for (_, stream) in streams(count).enumerate().filter(|it| it.0 % (PAGE / bytes) > 0) {
                raw.send(&frame(RST_STREAM, 0, stream, &CANCEL)).unwrap();
            }
        }
        crowd.iter_mut().for_each(|raw| raw.settle().unwrap());
    }
    // The token has room left for more.
    for _ in 0..3 {
        let mut raw = Raw::connect(&cluster, 0);
        let large = message(&field(15, &vec![0; MESSAGE_BYTES_MAX - 16]));
        for stream in streams(12) {
            raw.begin(stream, &head).and_then(|()| raw.data(stream, &large)).unwrap();
            raw.settle().unwrap();
        }
        crowd.push(raw);
        crowd.iter_mut().for_each(|raw| raw.settle().unwrap());
    }
    let grown = resident(&cluster).saturating_sub(before);
    assert!(grown < TOKEN_BYTES, "one token's calls took {} MiB", grown >> 20);
}

#[test]
fn a_few_unread_frames_of_each_size_do_not_keep_the_pages_of_many() {
    let cluster = start();
    let (before, mut crowd) = (resident(&cluster), Vec::<Raw>::new());
    let head = head(&cluster, Role::Auditor, EXCHANGE);
    for bytes in [5_000, 6_000, 7_000, 8_000] {
        let first = crowd.len();
        for _ in 0..14 {
            let mut raw = Raw::connect(&cluster, 0);
            streams(2).try_for_each(|it| stall(&mut raw, it, &head)).unwrap();
            for stream in [1, 3, 3, 3, 3, 3, 3].into_iter().cycle().take((14 << 20) / bytes) {
                raw.data(stream, &message(&field(15, &vec![0; bytes]))).unwrap();
            }
            raw.settle().unwrap();
            crowd.push(raw);
        }
        let cancel = frame(RST_STREAM, 0, 3, &CANCEL);
        crowd[first..].iter_mut().for_each(|raw| raw.send(&cancel).unwrap());
        crowd.iter_mut().for_each(|raw| raw.settle().unwrap());
    }
    let grown = resident(&cluster).saturating_sub(before);
    assert!(grown < TOKEN_BYTES, "one token's calls took {} MiB", grown >> 20);
}

#[test]
fn a_few_idle_calls_do_not_keep_the_pages_of_many() {
    let cluster = start();
    let (before, mut crowd) = (resident(&cluster), Vec::<Raw>::new());
    let head = head(&cluster, Role::Auditor, EXCHANGE);
    let settle = |crowd: &mut [Raw]| crowd.iter_mut().for_each(|raw| raw.settle().unwrap());
    for _ in 0..5 {
        let mut raw = Raw::connect(&cluster, 0);
        streams(4_000).try_for_each(|it| raw.begin(it, &head).and_then(|()| raw.settle())).unwrap();
        crowd.push(raw);
        settle(&mut crowd);
    }
    let most = streams(4_000).filter(|it| it % 8 > 1);
    let cancel = Vec::from_iter(most.flat_map(|it| frame(RST_STREAM, 0, it, &CANCEL)));
    crowd.iter_mut().for_each(|raw| raw.send(&cancel).unwrap());
    let charged = || metric(&cluster, "token_bytes{token=\"auditor\"}");
    eventually("they are cancelled", || charged() < TOKEN_BYTES / 3);
    while charged() < TOKEN_BYTES - SLACK {
        let mut raw = Raw::connect(&cluster, 0);
        stall(&mut raw, 1, &head).and_then(|()| raw.wait_for(|it| it.kind == HEADERS)).unwrap();
        raw.data(1, &message(&field(15, &[0; 1 << 10])).repeat(14 << 10)).unwrap();
        crowd.push(raw);
        settle(&mut crowd);
    }
    let grown = resident(&cluster).saturating_sub(before);
    assert!(grown < TOKEN_BYTES, "one token's calls took {} MiB", grown >> 20);
}
