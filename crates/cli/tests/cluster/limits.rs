//! No caller may stop payments. Each test is an attack, which must meet a limit that names itself,
//! while others are served.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt, stream};
use http_body::Frame;
use http_body_util::StreamBody;
use meridian_api::pb::ledger_client::LedgerClient;
use meridian_api::{Bearer, MESSAGE_BYTES_MAX, Period, failure_of, pb};
use meridian_client::Error;
use meridian_cluster::{Address, Role};
use meridian_fleet::{Goal, PATIENCE, block_on};
use meridian_model::limits::{self, Limit};
use meridian_model::{Invalid, ReadAt, Refusal, Reply, Terms, Verdict};
use meridian_time::Span;
use rustix::process::{
    Resource, Rlimit, Signal, getrlimit, set_parent_process_death_signal, setrlimit,
};
use tonic::Status;
use tonic::codegen::{InterceptedService, Service, http};
use tonic::transport::Channel;

use crate::access::{channel, endpoint, token};
use crate::harness::{BINARY, Cluster, eventually, transfer};

type Ledger = LedgerClient<InterceptedService<Channel, Bearer>>;

fn ledger(cluster: &Cluster, channel: Channel, role: Role) -> Ledger {
    LedgerClient::with_interceptor(channel, Bearer::new(&token(cluster, role)).unwrap())
}

/// Node0, started again under a limit.
pub struct Confined(pub Child);

impl Confined {
    /// The limit is one of the shell's `ulimit`.
    pub fn start(cluster: &mut Cluster, limit: &str) -> Self {
        Self::after(cluster, Command::new("sh"), &format!("ulimit {limit}"))
    }

    /// Its file systems are its own, and `mount` changes them.
    pub fn with_mounts(cluster: &mut Cluster, mount: &str) -> Self {
        let mut shell = Command::new("unshare");
        shell.args(["--map-root-user", "--mount", "sh"]);
        Self::after(cluster, shell, mount)
    }

    fn after(cluster: &mut Cluster, mut shell: Command, first: &str) -> Self {
        cluster.fleet.kill("node0").unwrap();
        let log = std::fs::File::create(cluster.folder().join("confined.log")).unwrap();
        let script = format!("{first} && exec \"$0\" node --name node0 --cluster \"$1\"");
        shell.args(["-c", &script, BINARY]).arg(cluster.folder().join("cluster.toml"));
        // SAFETY: it makes one system call, and allocates nothing.
        unsafe { shell.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        let node = Self(shell.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap());
        cluster.fleet.wait_for(Goal::Whole).unwrap();
        node
    }

    pub fn is_running(&mut self) -> bool {
        self.0.try_wait().unwrap().is_none()
    }
}

impl Drop for Confined {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

fn counted(cluster: &Cluster, limit: Limit) -> u64 {
    let (surveyor, mut count) = (cluster.surveyor(), 0);
    // A survey leaves out a node that a flood has made slow to answer.
    eventually("node0 answers", || {
        let survey = surveyor.survey();
        count = survey.total(&format!("over_limit_{}", limit.name()));
        survey.nodes[0].is_ok()
    });
    count
}

fn is_over(status: &Status, limit: Limit) -> bool {
    failure_of(status) == Some(Refusal::OverLimit(limit).into())
}

fn connect(address: &Address) -> TcpStream {
    let address = address.to_string().parse().unwrap();
    TcpStream::connect_timeout(&address, PATIENCE).expect("the port still accepts")
}

#[test]
fn silent_strangers_on_every_port_use_up_neither_places_nor_descriptors() {
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
    let mut cluster = Cluster::start();
    cluster.open(2, 10);
    let mut node = Confined::start(&mut cluster, "-n 1024");
    let entry = cluster.fleet.cluster().nodes[0].clone();
    let crowd = |address| (0..1_100).map(|_| connect(address)).collect::<Vec<_>>();
    let _strangers = [&entry.api, &entry.http, &entry.peer].map(crowd);

    let mut scrape = connect(&entry.http);
    let token = token(&cluster, Role::Auditor);
    write!(scrape, "GET /metrics HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n").unwrap();
    let mut page = String::new();
    scrape.set_read_timeout(Some(PATIENCE)).unwrap();
    scrape.read_to_string(&mut page).unwrap();
    block_on(async {
        let mut payer = ledger(&cluster, channel(&cluster).await, Role::Payer);
        payer.transfer(pb::Transfer::from(&transfer(1, &[(1, -1), (2, 1)]))).await.unwrap();
    });
    assert_eq!(cluster.balances(&[1, 2]), [9, 11]);
    // Node1 has to get through the peer port again, or it could not rejoin its groups.
    cluster.fleet.kill("node1").unwrap();
    cluster.fleet.start("node1").unwrap();
    cluster.fleet.wait_for(Goal::Whole).unwrap();

    let log = std::fs::read_to_string(cluster.folder().join("confined.log")).unwrap();
    assert!(!log.contains("Too many open files"), "{log}");
    assert!(node.is_running() && counted(&cluster, Limit::Strangers) > 2_000);
    assert!((1..50).contains(&log.matches("over the limit `strangers`").count()), "{log}");
    assert!(page.contains("meridian_over_limit_total{limit=\"strangers\"}"), "{page}");
}

#[test]
fn an_auditors_connections_give_way_to_a_payers() {
    let mut cluster = Cluster::start();
    let _node = Confined::start(&mut cluster, "-n 512");
    block_on(async {
        let open = async |role| {
            let channel = tokio::time::timeout(PATIENCE, channel(&cluster)).await;
            let mut ledger = ledger(&cluster, channel.expect("the port still accepts"), role);
            let idle = ledger.exchange(stream::pending()).await.unwrap().into_inner();
            (ledger, idle)
        };
        let (_payer, mut payers_stream) = open(Role::Payer).await;
        let mut auditors = vec![];
        for _ in 0..200 {
            auditors.push(open(Role::Auditor).await);
        }
        let idlest = tokio::time::timeout(PATIENCE, auditors[0].1.message());
        idlest.await.expect("it is closed").unwrap_err();
        open(Role::Payer).await;
        let still_open = tokio::time::timeout(Duration::from_millis(50), payers_stream.message());
        assert!(still_open.await.is_err());
    });
    assert!(counted(&cluster, Limit::Connections) > 0);
}

/// Sends them to node0 as an auditor. Returns the answers in the order of their tags.
pub async fn exchange(cluster: &Cluster, role: Role, batches: Vec<pb::Batch>) -> Vec<Reply> {
    let mut ledger = ledger(cluster, channel(cluster).await, role);
    let mut answers = ledger.exchange(stream::iter(batches)).await.unwrap().into_inner();
    let mut replies = Vec::new();
    while let Some(message) = answers.message().await.unwrap() {
        message.for_each_reply(|tag, reply| replies.push((tag, reply))).unwrap();
    }
    replies.sort_by_key(|&(tag, _)| tag);
    assert!(replies.iter().map(|it| it.0).eq(0..replies.len() as u64));
    replies.into_iter().map(|it| it.1).collect()
}

/// None may have been refused but for `limit`, nor all. Returns the others, and whether any was.
fn served(replies: Vec<Reply>, limit: Limit) -> (Vec<Vec<i64>>, bool) {
    let (count, refused) = (replies.len(), Reply::Failed(Refusal::OverLimit(limit).into()));
    let balances = |reply| match reply {
        Reply::Balances { balances, .. } => balances.to_vec(),
        other => panic!("{other:?}"),
    };
    let served: Vec<_> = replies.into_iter().filter(|it| *it != refused).map(balances).collect();
    assert!(count == 0 || !served.is_empty(), "none of {count} was served");
    let is_met = served.len() < count;
    (served, is_met)
}

#[test]
fn reads_of_the_future_never_fill_a_lane() {
    let cluster = Cluster::start();
    eventually("the reads meet the limit", || {
        let at = block_on(cluster.client.now()).unwrap().earliest + Span::from_millis(1_950);
        let mut batch = pb::Batch::default();
        (0..100_000).for_each(|tag| batch.push_read(tag, &[], ReadAt::Timestamp(at)));
        let replies = block_on(exchange(&cluster, Role::Auditor, vec![batch]));
        // A slow machine may bring some so late that they are of the past.
        let late = Reply::Failed(Refusal::OverLimit(Limit::PastReads).into());
        served(replies.into_iter().filter(|it| *it != late).collect(), Limit::FutureReads).1
    });
    assert!(counted(&cluster, Limit::FutureReads) > 0);
    assert_eq!(cluster.surveyor().survey().total("requests_shed"), 0);
}

/// Wallet 1 pays 1 to each of the wallets 2 to 1,000.
fn payroll() -> Vec<(u64, i64)> {
    [(1, -999)].into_iter().chain((2..=1_000).map(|wallet| (wallet, 1))).collect()
}

#[test]
fn wide_reads_and_wide_journals_come_in_small_steps_and_are_right() {
    let cluster = Cluster::start();
    cluster.open(10_000, 60 * 999);
    let pay = |id| cluster.pay(id, &payroll());
    let half = (0..30).map(|id| pay(id).timestamp).max().unwrap();
    // Half of these are declined, which a journal has to pass over.
    let outcomes: Vec<_> = (30..90).map(pay).collect();
    assert_eq!(outcomes.iter().filter(|it| it.verdict == Verdict::Confirmed).count(), 30);

    let wallets: Vec<u64> = (1..=10_000).rev().collect();
    let batch = |first: u64| {
        let mut batch = pb::Batch::default();
        (first..first + 50).for_each(|tag| batch.push_read(tag, &wallets, ReadAt::Timestamp(half)));
        batch
    };
    let due = |wallet: &u64| match wallet {
        1 => 30 * 999,
        2..=1_000 => 60 * 999 + 30,
        _ => 60 * 999,
    };
    let due: Vec<i64> = wallets.iter().map(due).collect();
    // A node may answer as fast as one connection asks, so each try has one more.
    let mut connections = 0;
    eventually("the reads meet the limit", || {
        connections += 1;
        let ask = |_| exchange(&cluster, Role::Auditor, (0..12).map(|n| batch(50 * n)).collect());
        let replies = block_on(join_all((0..connections.min(4)).map(ask))).concat();
        let (served, is_met) = served(replies, Limit::WideReads);
        assert!(served.iter().all(|balances| *balances == due));
        is_met
    });
    // A survey leaves out the nodes that are slow to answer it.
    eventually("bulk reads are counted", || cluster.surveyor().survey().total("bulk_reads") > 0);

    let mut parts = vec![];
    block_on(cluster.client.journal(Period::all(), |part| parts.push(part))).unwrap();
    assert!(parts.iter().flatten().map(|commit| commit.transfer.identity.id).eq(0..60));
    let most = limits::PAGE_ROWS as usize / limits::journal_rows(1_000) + 1;
    assert!(parts.iter().all(|part| part.len() <= most));
}

#[test]
fn a_flood_of_wide_transfers_takes_no_room_from_ordinary_ones_and_what_is_refused_moves_nothing() {
    const MONEY: i64 = 1_000_000_000;
    let cluster = Cluster::start();
    cluster.open(1_002, MONEY);
    let is_ordinary = |tag: u64| tag.is_multiple_of(50);
    let batch = |round: u128, first: u64| {
        let mut batch = pb::Batch::default();
        for tag in first..first + 50 {
            let legs = if is_ordinary(tag) { vec![(1_001, -1), (1_002, 1)] } else { payroll() };
            batch.push_transfer(tag, &transfer(round << 64 | u128::from(tag), &legs), None);
        }
        batch
    };
    let over = Reply::Failed(Refusal::OverLimit(Limit::WideTransfers).into());
    let is_paid = |reply: &Reply| matches!(reply, Reply::Transfer(_));
    let (mut rounds, mut paid) = (0, 0);
    // On a busy machine the client may be too slow to reach the limit at its first try.
    eventually("the flood meets the limit", || {
        rounds += 1;
        // Or the nodes may commit as fast as it sends.
        for node in (0..3).filter(|_| rounds == 5) {
            cluster.run(&format!("fault node{node} slow-disk 50ms")).succeeds();
        }
        let batches = (0..80).map(|n| batch(rounds, 50 * n)).collect();
        let replies = (0..).zip(block_on(exchange(&cluster, Role::Payer, batches)));
        let (ordinary, wide): (Vec<_>, Vec<_>) = replies.partition(|it| is_ordinary(it.0));
        assert!(ordinary.iter().all(|it| is_paid(&it.1)), "{ordinary:?}");
        paid += wide.iter().filter(|it| is_paid(&it.1)).count() as i64;
        wide.iter().any(|it| it.1 == over)
    });
    assert_eq!(cluster.balances(&[2, 1_002]), [MONEY + paid, MONEY + 80 * rounds as i64]);
}

const PAYROLLS: usize = 200;
const READERS: usize = 8;

/// Reads whole journals beside a payer. Returns how long that took, and whether the payer was held up
/// for so long that the node may have had none. Nothing is limited then.
async fn read_beside_a_payer(cluster: &Cluster, period: Period, id: &mut u128) -> (Duration, bool) {
    let channel = channel(cluster).await;
    let mut payer = ledger(cluster, channel.clone(), Role::Payer);
    let mut pay = async || {
        let sent = Instant::now();
        *id += 1;
        payer
            .transfer(pb::Transfer::from(&transfer(*id, &[(1_001, -1), (1_002, 1)])))
            .await
            .unwrap();
        tokio::time::sleep(Duration::from_millis(10)).await;
        sent
    };
    let read = async |_| {
        let mut auditor = ledger(cluster, channel.clone(), Role::Auditor);
        let request = pb::JournalRequest { period: Some(period.into()), ..Default::default() };
        let parts = auditor.journal(request).await.unwrap().into_inner();
        let count = parts.try_fold(0, async |sum, part| Ok(sum + part.commits.len()));
        assert_eq!(count.await.unwrap(), PAYROLLS);
    };
    let (mut sent, start, mut had_gap) = (pay().await, Instant::now(), false);
    let keep_paying = async {
        loop {
            let next = pay().await;
            had_gap |= std::mem::replace(&mut sent, next).elapsed() >= limits::PAYERS_LINGER;
        }
    };
    tokio::select! {
        _ = join_all((0..READERS).map(read)) => {}
        never = keep_paying => never,
    }
    (start.elapsed(), had_gap || sent.elapsed() >= limits::PAYERS_LINGER)
}

/// The limit is a rate, so this bounds the speed from above. A slow machine cannot exceed it.
#[test]
fn beside_payers_a_tokens_journals_share_one_rate_and_are_whole() {
    let cluster = Cluster::start();
    cluster.open(1_002, 1_000_000_000);
    let until = (0..PAYROLLS as u128).map(|id| cluster.pay(id, &payroll()).timestamp).max();
    let period = Period { until: ReadAt::Timestamp(until.unwrap()), ..Period::all() };
    let rows = READERS * PAYROLLS * limits::journal_rows(1_000);
    // A page may run over by one transfer, which is a quarter more here.
    let least = 0.75 * rows as f64 / limits::rows_beside_payers(100, 3) as f64;
    let mut id = 1_000;
    eventually("the journals keep to their rate", || {
        let (took, had_gap) = block_on(read_beside_a_payer(&cluster, period, &mut id));
        let is_within = took.as_secs_f64() > least;
        assert!(is_within || had_gap, "{took:?}");
        is_within
    });
}

#[test]
fn journals_that_nobody_reads_block_no_audit() {
    let cluster = Cluster::start();
    cluster.open(1_000, 100 * 999);
    (0..60).for_each(|id| _ = cluster.pay(id, &payroll()));
    let (_unread, refusals) = block_on(async {
        let mut calls = vec![];
        for count in [32, 8] {
            let deaf = endpoint(&cluster).initial_stream_window_size(1).connect().await.unwrap();
            let deaf = ledger(&cluster, deaf, Role::Auditor);
            let journal = async |_| deaf.clone().journal(pb::JournalRequest::default()).await;
            calls.extend(join_all((0..count).map(journal)).await);
        }
        calls.into_iter().partition::<Vec<_>, _>(Result::is_ok)
    });

    let list = |role| {
        block_on(async {
            let request = pb::AuditRequest { every_balance: true, ..Default::default() };
            let parts = ledger(&cluster, channel(&cluster).await, role).audit(request).await?;
            parts.into_inner().try_collect::<Vec<_>>().await
        })
    };
    assert_eq!(list(Role::Operator).unwrap().last().unwrap().end.unwrap().rows, 1_000);
    eventually("another auditor is served", || list(Role::Auditor).is_ok());
    assert_eq!(refusals.len(), 32 - limits::LONG_READS_PER_CONNECTION);
    assert!(refusals.iter().all(|it| is_over(it.as_ref().unwrap_err(), Limit::LongReads)));
    eventually("the reader that gave way is counted", || counted(&cluster, Limit::ReaderTime) > 0);
}

#[test]
fn journals_that_a_connection_leaves_unread_give_way_to_its_next() {
    let cluster = Cluster::start();
    cluster.open(1_000, 100 * 999);
    (0..60).for_each(|id| _ = cluster.pay(id, &payroll()));
    let deaf = block_on(endpoint(&cluster).initial_stream_window_size(1).connect()).unwrap();
    let deaf = ledger(&cluster, deaf, Role::Auditor);
    let mut unread = vec![];
    eventually("it has begun more than it has places for", || {
        unread.extend(block_on(deaf.clone().journal(pb::JournalRequest::default())));
        unread.len() > limits::LONG_READS_PER_CONNECTION + 2
    });
    assert!(counted(&cluster, Limit::ReaderTime) > 0);
}

#[test]
fn unfinished_requests_are_limited_by_connection_by_token_and_in_time() {
    let cluster = Cluster::start();
    cluster.open(2, 10);
    let begin = async |mut channel: Channel| {
        let prefix = [&[0][..], &(MESSAGE_BYTES_MAX as u32).to_be_bytes(), &[0; 9]].concat();
        let body = stream::iter([Ok::<_, Status>(Frame::data(Bytes::from(prefix)))]);
        let request = http::Request::post("/meridian.v1.Ledger/Balances")
            .header("content-type", "application/grpc")
            .header("authorization", format!("Bearer {}", token(&cluster, Role::Auditor)))
            .body(tonic::body::Body::new(StreamBody::new(body.chain(stream::pending()))));
        std::future::poll_fn(|context| channel.poll_ready(context)).await.ok()?;
        Status::from_header_map(channel.call(request.unwrap()).await.ok()?.headers())
    };
    let ends: Vec<_> = block_on(async {
        let calls = FuturesUnordered::new();
        for _ in 0..8 {
            let channel = channel(&cluster).await;
            (0..40).for_each(|_| calls.push(begin(channel.clone())));
        }
        let paid = cluster.client.transfer(transfer(1, &[(1, -1), (2, 1)]));
        let ends = tokio::time::timeout(limits::MESSAGE_TIME + PATIENCE, calls.collect());
        let (ends, paid) = tokio::join!(ends, paid);
        paid.unwrap();
        ends.expect("every call ends")
    });
    for limit in [Limit::ConnectionMemory, Limit::MessageTime] {
        assert!(ends.iter().flatten().any(|status| is_over(status, limit)), "{limit}");
    }
    // Those that lasted until their time was up all had their memory at once.
    let lasted = ends.iter().flatten().filter(|status| is_over(status, Limit::MessageTime));
    assert!(lasted.count() * MESSAGE_BYTES_MAX <= limits::TOKEN_BYTES);
    assert!(counted(&cluster, Limit::TokenMemory) > 0);
}

#[test]
fn wallets_that_the_smallest_node_has_no_memory_for_are_refused() {
    const MEMORY: u64 = 640 << 20;
    let mut cluster = Cluster::start();
    let mut node = Confined::start(&mut cluster, &format!("-d {}", MEMORY >> 10));
    let terms = Terms { currency: "EUR".parse().unwrap(), opening_balance: 1, overdraft_limit: 0 };
    let open = |range| block_on(cluster.client.open_wallets(terms, &[range], drop));
    let wallets = || block_on(cluster.client.audit(ReadAt::Strong)).unwrap().totals[0].wallets;
    open(1..=2).unwrap();
    cluster.run("open 1-1000000000000 --currency EUR --balance 1").fails(1, "would not fit");
    assert_eq!(wallets(), 2);

    // Each of these would fit by itself, and any number of them on the other two nodes.
    let most = meridian_model::memory::wallets_within(MEMORY);
    let refused = (0..8).find_map(|n| open(n * most / 4 + 1..=(n + 1) * most / 4).err());
    assert!(matches!(refused, Some(Error::Invalid(Invalid::LedgerFull { .. }))), "{refused:?}");
    assert!((most * 3 / 4..=most).contains(&wallets()));
    open(1..=1_000).unwrap();
    cluster.pay(1, &[(1, -1), (2, 1)]);
    assert!(node.is_running() && counted(&cluster, Limit::Wallets) > 0);
}
