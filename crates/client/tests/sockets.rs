//! The client over real sockets, against a stand-in that misbehaves on demand.

mod support;

use std::time::Duration;

use meridian_api::pb;
use meridian_client::{Answer, Client, Error, Item, Options, Period};
use meridian_model::{ReadAt, Terms};
use support::{COMMITS, Cut, SIGN_OF_LIFE, StandIn, TODAY, payment};

fn patient() -> Options {
    Options { deadline: Duration::from_secs(60), ..Options::default() }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pipeline_gives_each_item_its_own_answer_and_holds_no_more_than_its_backlog() {
    let client =
        Client::new(&StandIn::default().serve(), Options { backlog: 1_000, ..patient() }).unwrap();
    let (sender, completions) = std::sync::mpsc::channel();
    let pipeline = client
        .pipeline(move |done| done.drain(..).for_each(|done| sender.send(done).unwrap()))
        .unwrap();
    let mut items: Vec<_> =
        (0..20_000).map(|id| (id, Item::Transfer(payment(id as u128)))).collect();
    pipeline.submit(&mut items);
    assert_eq!(items.len(), 19_000);
    while !items.is_empty() {
        tokio::time::sleep(Duration::from_millis(1)).await;
        pipeline.submit(&mut items);
    }
    pipeline.finish();
    let answered = completions.iter().map(|done| match done.result {
        Ok(Answer::Transfer(outcome)) if outcome.timestamp.as_nanos() == done.tag => done.tag,
        other => panic!("{other:?} for {}", done.tag),
    });
    let mut answered: Vec<_> = answered.collect();
    answered.sort_unstable();
    assert!(answered.into_iter().eq(0..20_000));
}

#[tokio::test]
async fn a_node_that_accepts_connections_and_says_nothing_is_passed_over() {
    let mut cluster = StandIn::default().serve();
    let mute = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    cluster.nodes[..2]
        .iter_mut()
        .for_each(|node| node.api.port = mute.local_addr().unwrap().port());
    let client = Client::new(&cluster, patient()).unwrap();
    for id in 0..10 {
        client.transfer(payment(id)).await.unwrap();
    }
    client.journal(Period::all(), drop).await.unwrap();
}

#[tokio::test]
async fn a_lookup_gets_past_two_nodes_that_are_cut_off_together() {
    let mut cluster = StandIn { is_cut_off: true, ..Default::default() }.serve();
    let (identity, topology) = (payment(1).identity, cluster.topology());
    let last = topology.placement[topology.sharding.group_of(identity.owner) as usize].wanted[2];
    cluster.nodes[usize::from(last)].api = StandIn::default().serve().nodes[0].api.clone();
    Client::new(&cluster, patient()).unwrap().lookup(identity).await.unwrap();
}

#[tokio::test]
async fn an_opening_gets_past_two_nodes_that_are_cut_off_together() {
    let mut cluster = StandIn { is_cut_off: true, ..Default::default() }.serve();
    let topology = cluster.topology();
    let last = topology.placement[topology.sharding.group_of(1) as usize].wanted[2];
    let serving = StandIn { opens_wallets: true, ..Default::default() }.serve();
    cluster.nodes[usize::from(last)].api = serving.nodes[0].api.clone();
    let terms = Terms { currency: "EUR".parse().unwrap(), opening_balance: 0, overdraft_limit: 0 };
    let client = Client::new(&cluster, Options::default()).unwrap();
    let opened = client.open_wallets(terms, &[1..=1], drop).await;
    assert!(opened.is_ok(), "the opening never reached the node that serves");
}

#[tokio::test]
async fn a_client_asks_for_changes_of_the_nodes_before_its_first_call() {
    let node = StandIn::default();
    let _client = Client::new(&node.serve(), patient()).unwrap();
    let asked = tokio::time::timeout(patient().deadline, node.was_asked_for_routes.notified());
    asked.await.expect("it never asked");
}

#[tokio::test]
async fn a_single_call_asks_for_the_members_as_it_connects() {
    let new = StandIn::default().serve();
    let address = new.nodes[0].api.to_string();
    let mut nodes = vec![pb::Member { retired: true, ..Default::default() }; 3];
    nodes.push(pb::Member { address, ..Default::default() });
    let members = pb::Members { cluster_id: new.id, epoch: 1, nodes, ..Default::default() };
    let old = StandIn { successors: Some(members), ..Default::default() }.serve();
    Client::new(&old, patient()).unwrap().lookup(payment(1).identity).await.unwrap();
}

#[tokio::test]
async fn a_denied_transfer_does_not_take_reads_down_with_it() {
    let cluster = StandIn { denies_transfers: true, ..Default::default() }.serve();
    let client = Client::new(&cluster, patient()).unwrap();
    let wallets = [payment(1).identity.owner];
    let (paid, read) =
        tokio::join!(client.transfer(payment(1)), client.balances(&wallets, ReadAt::Strong));
    assert!(matches!(paid, Err(Error::Denied(_))), "{paid:?}");
    assert_eq!(read.unwrap().balances[..], [wallets[0] as i64]);
}

#[tokio::test]
async fn a_journal_that_is_cut_short_goes_on_at_the_same_timestamp() {
    let node = StandIn::default();
    node.cuts.lock().unwrap().extend([Cut::Error, Cut::Quietly]);
    let client = Client::new(&node.serve(), patient()).unwrap();
    let mut commits = Vec::new();
    let until = client.journal(Period::all(), |part| commits.extend(part)).await.unwrap();
    assert!(commits.iter().map(|commit| commit.timestamp.as_nanos() - TODAY).eq(1..=COMMITS));
    assert_eq!(until.as_nanos(), TODAY + 98);
}

#[tokio::test]
async fn an_audit_without_its_end_never_looks_complete() {
    let node = StandIn::default();
    node.cuts.lock().unwrap().push(Cut::Quietly);
    let client = Client::new(&node.serve(), patient()).unwrap();
    assert!(client.audit_balances(ReadAt::Strong, drop).await.is_err());
    assert!(client.audit_balances(ReadAt::Strong, drop).await.is_ok());
}

#[tokio::test]
async fn signs_of_life_keep_an_audit_going_past_its_deadline() {
    let cluster = StandIn { signs_of_life: 100, ..Default::default() }.serve();
    let options = Options { deadline: SIGN_OF_LIFE * 60, ..Options::default() };
    let client = Client::new(&cluster, options).unwrap();
    let mut rows = 0;
    client.audit_balances(ReadAt::Strong, |part| rows += part.len()).await.unwrap();
    assert_eq!(rows, 3);
}

#[tokio::test]
async fn a_write_is_unknown_once_it_has_left_and_refused_if_it_never_did() {
    let terms = Terms { currency: "EUR".parse().unwrap(), opening_balance: 0, overdraft_limit: 0 };
    let options = Options { deadline: Duration::from_secs(2), ..Options::default() };
    let mut cluster = StandIn::default().serve();
    let reachable = Client::new(&cluster, options).unwrap();
    // Nothing listens on the port reserved for TCP's own multiplexer.
    cluster.nodes.iter_mut().for_each(|node| node.api.port = 1);
    let unreachable = Client::new(&cluster, options).unwrap();
    let wallets = [1..=9];
    let (sent, unsent) = tokio::join!(
        reachable.open_wallets(terms, &wallets, drop),
        unreachable.open_wallets(terms, &wallets, drop)
    );
    assert!(matches!(sent, Err(Error::Unknown(_))), "{sent:?}");
    assert!(matches!(unsent, Err(Error::Refused(_))), "{unsent:?}");
}

/// Lookups run on the runtime's only blocking thread, so to keep that busy makes them slow.
#[test]
fn a_command_waits_for_a_slow_lookup_and_the_next_does_not() {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_all().max_blocking_threads(1).build().unwrap().block_on(async {
        let mut cluster = StandIn::default().serve();
        cluster.nodes.iter_mut().for_each(|node| node.api.host = "localhost".into());
        let deadline = Duration::from_millis(200);
        let client = Client::new(&cluster, Options { deadline, ..patient() }).unwrap();
        let (release, held) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || held.recv());
        let early = tokio::time::timeout(5 * deadline, client.now_on(0)).await;
        assert!(early.is_err(), "a slow lookup was given up");

        // That lookup ends after its caller has left, and no other ever does.
        let (_release, held) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || held.recv());
        drop(release);
        // The stand-in's answer is that it does not know the call.
        let is_answered =
            async { while !format!("{:?}", client.now_on(0).await).contains("Now") {} };
        tokio::time::timeout(patient().deadline, is_answered).await.unwrap();
    });
}
