//! What a caller with no token sends costs a node little memory, little work and no lines of log.

use meridian_api::pb;
use meridian_api::pb::ledger_client::LedgerClient;
use meridian_cluster::Role;
use meridian_fleet::block_on;
use meridian_model::limits::{COSTLY_STRANGERS, STRANGER_CALLS, STRANGER_FIELDS};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tonic::Code;

use crate::access::{channel, token};
use crate::harness::{Cluster, eventually};
use crate::raw::*;

/// `POST`, `https` and the path `/`, from HPACK's fixed table.
const BARE_CALL: [u8; 3] = [0x83, 0x87, 0x84];

fn allow_many_files() {
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
}

fn assert_pays(cluster: &Cluster) {
    cluster.open(2, 10);
    cluster.run("transfer --id 1 1:-1 2:1").succeeds();
    assert_eq!(cluster.balances(&[1, 2]), [9, 11]);
}

#[test]
fn frames_that_never_become_calls_cost_a_stranger_no_more_memory_than_calls() {
    const CROWD: usize = 500;
    allow_many_files();
    let cluster = Cluster::start();
    let pathless = streams(1_000).flat_map(|stream| frame(HEADERS, END_HEADERS, stream, &[0x83]));
    let call = frame(HEADERS, END_HEADERS, 2_001, &BARE_CALL);
    let crumbs = [call.clone(), frame(DATA, 0, 2_001, b"x").repeat(1_600)].concat();
    let on_unopened = streams(1_000).flat_map(|stream| frame(DATA, 0, stream, b"x"));
    let attacks = [
        pathless.chain(crumbs.clone()).collect(),
        crumbs,
        call.into_iter().chain(on_unopened).collect(),
    ];
    let before = resident(&cluster);
    let attack = |bytes: &Vec<u8>| {
        let mut raw = Raw::connect(&cluster, 65_535);
        _ = raw.send(bytes);
        raw
    };
    let mut crowd: Vec<_> = attacks.iter().cycle().take(CROWD).map(attack).collect();
    // Each has been read to its end, or closed.
    crowd.iter_mut().for_each(|raw| _ = raw.settle());
    let each = (resident(&cluster) - before) / CROWD;
    assert!(each < 128 << 10, "{each} bytes for each connection");
    assert_pays(&cluster);
}

#[test]
fn only_so_many_strangers_stay_after_a_call_has_failed() {
    allow_many_files();
    let cluster = Cluster::start();
    let mut crowd = Vec::new();
    for _ in 0..COSTLY_STRANGERS + 100 {
        let mut raw = Raw::connect(&cluster, 65_535);
        raw.begin(1, &BARE_CALL).unwrap();
        raw.wait_for(|frame| frame.kind == HEADERS).unwrap();
        crowd.push(raw);
    }
    // The test's own clients may be strangers for a moment too.
    assert!(metric(&cluster, "strangers{port=\"api\"}") < COSTLY_STRANGERS + 50);
    assert_pays(&cluster);
}

#[test]
fn a_strangers_headers_count_as_they_are_decoded() {
    const FIELDS: usize = 480;
    let cluster = Cluster::start();
    let mut raw = Raw::connect(&cluster, 65_535);
    let first = [&BARE_CALL[..], b"\x40\x01a\x00"].concat();
    let again = [&BARE_CALL[..], &[0xbe; FIELDS]].concat();
    let call = |stream| {
        frame(HEADERS, END_HEADERS | END_STREAM, stream, if stream == 1 { &first } else { &again })
    };
    raw.send(&streams(60).flat_map(call).collect::<Vec<_>>()).unwrap();
    // It reads until the node closes the connection, which may be before it hears why.
    let denied = std::iter::from_fn(|| raw.next().ok()).filter(|it| it.kind == HEADERS).count();
    assert!(denied <= 1 + STRANGER_FIELDS.div_ceil(FIELDS), "{denied} calls were decoded");
    assert_eq!(metric(&cluster, "over_limit_total{limit=\"stranger_bytes\"}"), 1);
    assert_pays(&cluster);
}

#[test]
fn a_client_that_was_denied_may_still_show_a_token_with_the_longest_headers() {
    let cluster = Cluster::start();
    let bearer = format!("Bearer {}", token(&cluster, Role::Auditor));
    block_on(async {
        let mut ledger = LedgerClient::new(channel(&cluster).await);
        for _ in 1..STRANGER_CALLS {
            let denied = ledger.routes(pb::RoutesRequest::default()).await.unwrap_err();
            assert_eq!(denied.code(), Code::Unauthenticated);
        }
        let mut call = tonic::Request::new(pb::RoutesRequest::default());
        call.metadata_mut().insert("baggage", "x".repeat(15_000).parse().unwrap());
        call.metadata_mut().insert("authorization", bearer.parse().unwrap());
        ledger.routes(call).await.unwrap();
    });
}

#[test]
fn a_strangers_faults_write_nothing_to_the_log_but_the_limit() {
    let cluster = Cluster::start();
    let mut raw = Raw::connect(&cluster, 65_535);
    _ = raw.send(&frame(PING, ACK, 0, &[0xff; 8]).repeat(3_000));
    let mut log = String::new();
    eventually("the limit is logged", || {
        log = std::fs::read_to_string(cluster.fleet.log_path("node0")).unwrap();
        log.contains("over the limit `stranger_")
    });
    assert_eq!(log.matches("PING").count(), 0);
}
