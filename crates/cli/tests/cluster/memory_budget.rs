//! Under a limit on its memory, a node outlives all that it has admitted, and starts again on it.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::join_all;
use meridian_api::MESSAGE_BYTES_MAX;
use meridian_client::{Cause, Client, Error, Options};
use meridian_cluster::{LocalLayout, Role};
use meridian_fleet::block_on;
use meridian_model::limits::{Limit, SMALL_TRANSFER_LEGS};
use meridian_model::{AskedLeg, Expiry, Kind, Refusal, Transfer, WalletId};
use meridian_time::Span;

use crate::harness::{Cluster, eventually, small, transfer};
use crate::limits::Confined;
use crate::raw::{EXCHANGE, Raw, field, head, message, streams};

const MEMORY: u64 = 640 << 20;
const PAYEES: u64 = SMALL_TRANSFER_LEGS as u64 - 1;
const AT_ONCE: u64 = 128;

fn start() -> (Cluster, Confined) {
    let mut cluster = Cluster::start_with(&LocalLayout { lanes: 1, ..small() });
    let node = confine(&mut cluster);
    cluster.open(10_000, 1 << 40);
    (cluster, node)
}

fn confine(cluster: &mut Cluster) -> Confined {
    Confined::start(cluster, &format!("-d {}", MEMORY >> 10))
}

fn of_group(cluster: &Cluster, group: u32) -> Vec<WalletId> {
    let sharding = cluster.fleet.cluster().sharding();
    (1..=10_000).filter(|&it| sharding.group_of(it) == group).collect()
}

#[test]
fn a_node_outlives_payouts_whose_postings_pass_its_memory_and_catches_up_with_as_many() {
    // A posting takes 64 bytes of memory, and 3 of the payees' log.
    const PAYOUTS: u64 = MEMORY / 64 / PAYEES / AT_ONCE;
    let (mut cluster, mut node) = start();
    let (payees, payers) = (of_group(&cluster, 0), of_group(&cluster, 1));
    let pay_out = |cluster: &Cluster, first_id: u64| {
        let pay = async |&payer: &WalletId| {
            let credits = payees[..PAYEES as usize].iter().map(|&it| (it, 1));
            let legs = Vec::from_iter(credits.chain([(payer, -(PAYEES as i64))]));
            for id in first_id..first_id + PAYOUTS {
                cluster.client.transfer(transfer(id.into(), &legs)).await.unwrap();
            }
        };
        block_on(join_all(payers[..AT_ONCE as usize].iter().map(pay)));
    };
    pay_out(&cluster, 0);
    assert!(node.is_running());
    drop(node);
    pay_out(&cluster, PAYOUTS);
    assert!(confine(&mut cluster).is_running());
    assert_eq!(cluster.balances(&payees[..1]), [(1 << 40) + (2 * PAYOUTS * AT_ONCE) as i64]);
}

#[test]
fn holds_that_the_smallest_node_has_no_memory_for_are_refused() {
    let (mut cluster, mut node) = start();
    let (payers, placed) = (of_group(&cluster, 0), AtomicU64::new(0));
    let hold = |id, payers: &[WalletId]| {
        let leg = |wallet, change| AskedLeg { wallet, change, currency: None };
        let debits = payers[1..].iter().map(|&it| leg(it, -1));
        let legs = debits.chain([leg(payers[0], PAYEES as i64)]).collect();
        let kind = Kind::Hold { legs, expiry: Expiry::After(Span::from_secs(86_400)) };
        Transfer::of_kind(id, None, kind, None, "".into()).unwrap()
    };
    let options = Options { deadline: std::time::Duration::from_secs(3), ..Options::default() };
    let client = Client::new(cluster.fleet.cluster(), options).unwrap();
    let is_full = Error::Refused(Cause::Node(Refusal::OverLimit(Limit::HoldsAndTerms).into()));
    // One group's share is a twelfth, and a reservation takes over 64 bytes.
    let most = MEMORY / 12 / 64 / PAYEES;
    let fill = async |payers| {
        for id in 0.. {
            match client.transfer(hold(id, payers)).await {
                Ok(_) => assert!(placed.fetch_add(1, Relaxed) < most, "no hold is refused"),
                Err(error) if error == is_full => return,
                Err(error) => assert!(matches!(error, Error::Refused(_) | Error::Unknown(_))),
            }
        }
    };
    block_on(join_all(payers.chunks_exact(SMALL_TRANSFER_LEGS).map(fill)));
    assert!(placed.into_inner() > most / 5 && node.is_running());
    cluster.pay(u128::MAX, &[(payers[1], -1), (payers[0], 1)]);
    drop(node);
    assert!(confine(&mut cluster).is_running());
}

/// Callers of every role keep all that they may.
fn flood(cluster: &Cluster, node: &mut Confined) {
    // Each stream keeps a buffer of the size of its longest message.
    let (batch, mut crowd) = (message(&field(15, &vec![0; MESSAGE_BYTES_MAX - 16])), vec![]);
    for role in Role::MAIN.repeat(8) {
        let (raw, head) = (crowd.push_mut(Raw::connect(cluster, 0)), head(cluster, role, EXCHANGE));
        // The node may close it.
        let _ = streams(12).try_for_each(|stream| {
            raw.begin(stream, &head).and_then(|()| raw.data(stream, &batch))?;
            raw.settle()
        });
        crowd.retain_mut(|raw| raw.settle().is_ok());
        assert!(node.is_running());
    }
}

#[test]
fn a_small_node_outlives_callers_of_every_role_who_keep_all_that_they_may() {
    let mut cluster = Cluster::start_with(&LocalLayout { lanes: 1, ..small() });
    let mut node = Confined::start(&mut cluster, &format!("-d {}", 1 << 20));
    flood(&cluster, &mut node);
}

#[test]
fn a_flood_of_callers_fits_beside_a_full_ledger_under_a_wider_limit_on_data() {
    let (cluster, mut node) = start();
    cluster.open(meridian_model::memory::wallets_within(MEMORY) / 10 * 9, 1 << 40);
    let mut ordinary = Raw::connect(&cluster, 0);
    ordinary.begin(1, &head(&cluster, Role::Payer, EXCHANGE)).unwrap();
    flood(&cluster, &mut node);
    ordinary.settle().unwrap();
    cluster.pay(1, &[(1, -1), (2, 1)]);
    assert!(node.is_running());
}

/// Less than a full ledger and a flood take together.
const TIGHT_MEMORY: u64 = 448 << 20;

fn start_full(confine: impl FnOnce(&mut Cluster) -> Confined) -> (Confined, Cluster) {
    let mut cluster = Cluster::start_with(&LocalLayout { lanes: 1, ..small() });
    let node = confine(&mut cluster);
    cluster.open(meridian_model::memory::wallets_within(TIGHT_MEMORY) / 10 * 9, 100);
    (node, cluster)
}

#[test]
fn a_flood_of_callers_fits_beside_a_full_ledger_and_an_ordinary_caller_stays() {
    let meminfo = tempfile::NamedTempFile::new().unwrap();
    // The three nodes share the machine.
    std::fs::write(&meminfo, format!("MemTotal: {} kB", (3 * TIGHT_MEMORY) >> 10)).unwrap();
    let mount = format!("mount --bind {} /proc/meminfo", meminfo.path().display());
    let (mut node, cluster) = start_full(|it| Confined::with_mounts(it, &mount));
    let mut ordinary = Raw::connect(&cluster, 0);
    ordinary.begin(1, &head(&cluster, Role::Payer, EXCHANGE)).unwrap();
    flood(&cluster, &mut node);
    ordinary.settle().unwrap();
    cluster.pay(1, &[(1, -1), (2, 1)]);
    let most = crate::memory::most_resident_of(node.0.id()) as u64;
    assert!(most < TIGHT_MEMORY, "it took {} MiB", most >> 20);
}

/// Such a limit counts addresses, which stacks and the allocator take long before they use them.
#[test]
#[should_panic(expected = "the node has run out")]
fn known_bug_a_flood_of_callers_ends_a_full_node_under_a_limit_on_data() {
    let is_running = {
        let limit = format!("-d {}", TIGHT_MEMORY >> 10);
        let (mut node, cluster) = start_full(|it| Confined::start(it, &limit));
        if catch_unwind(AssertUnwindSafe(|| flood(&cluster, &mut node))).is_err() {
            eventually("the flood broke off because the node ended", || !node.is_running());
        }
        node.is_running()
    };
    assert!(is_running, "the node has run out");
}
