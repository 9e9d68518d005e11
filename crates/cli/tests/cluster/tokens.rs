//! Tokens are added, limited, revoked and left to expire on a running cluster.

use meridian_api::pb::ledger_client::LedgerClient;
use meridian_api::{Bearer, pb};
use meridian_cluster::{ClusterFile, Role, TOKEN_VARIABLE};
use meridian_fleet::{Goal, PATIENCE, block_on};
use meridian_model::{Failure, Invalid, Leg, Reply, Transfer};
use tokio::sync::mpsc;
use tonic::{Code, Status};
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_client::HealthClient;

use crate::access::{call, channel, curl, token};
use crate::harness::{Cluster, Ran, eventually, small, transfer};
use crate::hosts::{Hosts, OPERATOR, layout};
use crate::observe::once_it_shows;

const STATUS: &str = "/meridian.v1.Admin/Status";
const TRANSFER: &str = "/meridian.v1.Ledger/Transfer";

pub fn add(cluster: &Cluster, arguments: &str) -> String {
    let added = cluster.run(&format!("token add {arguments} --json")).json();
    added["token"].as_str().unwrap().to_owned()
}

pub fn run_with(cluster: &Cluster, token: &str, line: &str) -> Ran {
    let mut words = line.split(' ');
    let mut command = cluster.fleet.command(words.next().unwrap());
    Ran(command.args(words).env(TOKEN_VARIABLE, token).output().unwrap())
}

/// What node0 makes of the token.
fn try_token(cluster: &Cluster, token: &str) -> Result<(), Status> {
    call(cluster, STATUS, Some(token), ())
}

fn batch(transfers: &[Transfer]) -> pb::Batch {
    let mut batch = pb::Batch::default();
    (0..).zip(transfers).for_each(|(tag, transfer)| batch.push_transfer(tag, transfer, None));
    batch
}

struct Stream {
    batches: mpsc::UnboundedSender<pb::Batch>,
    answers: tonic::Streaming<pb::Answers>,
}

impl Stream {
    async fn open(cluster: &Cluster, token: &str) -> Self {
        let (batches, mut outgoing) = mpsc::unbounded_channel();
        let outgoing = futures_util::stream::poll_fn(move |context| outgoing.poll_recv(context));
        let bearer = Bearer::new(token).unwrap();
        let mut ledger = LedgerClient::with_interceptor(channel(cluster).await, bearer);
        Self { batches, answers: ledger.exchange(outgoing).await.unwrap().into_inner() }
    }

    /// In their order.
    async fn send(&mut self, transfers: &[Transfer]) -> Result<Vec<Reply>, Status> {
        let _ = self.batches.send(batch(transfers));
        let mut replies = Vec::new();
        while replies.len() < transfers.len() {
            let answers = self.answers.message().await?.expect("the stream is open");
            answers.for_each_reply(|tag, reply| replies.push((tag, reply)))?;
        }
        replies.sort_by_key(|it| it.0);
        Ok(replies.into_iter().map(|it| it.1).collect())
    }
}

#[test]
fn a_limited_token_debits_only_its_own_wallets_in_calls_and_in_streams() {
    let cluster = Cluster::start();
    cluster.run("open 1 --overdraft 1000000").succeeds();
    cluster.run("open 2-100 --balance 100").succeeds();
    let shop = add(&cluster, "shop --role payer --debits 2-50,70");
    let minting = transfer(1, &[(1, -5), (2, 5)]);
    let legs = [(2, -1), (1, -5), (3, 6)].map(|(wallet, change)| Leg { wallet, change });
    let hidden = Transfer::new(2, Some(2), legs.into_iter().collect(), None, "".into()).unwrap();
    let credits = (2..=100).map(|wallet| (wallet, 1));
    let wide = transfer(3, &Vec::from_iter(credits.chain([(1, -99)])));
    let forbidden = [minting, hidden, wide];
    for transfer in &forbidden {
        let denial =
            call(&cluster, TRANSFER, Some(&shop), pb::Transfer::from(transfer)).unwrap_err();
        assert_eq!(denial.code(), Code::PermissionDenied, "{denial}");
    }
    let mixed = [&forbidden[..], &[transfer(4, &[(70, -5), (1, 5)])]].concat();
    let replies =
        block_on(async { Stream::open(&cluster, &shop).await.send(&mixed).await }).unwrap();
    let denied = Reply::Failed(Failure::Invalid(Invalid::DebitDenied { wallet: 1 }));
    assert!(replies[..3].iter().all(|it| *it == denied), "{replies:?}");
    assert!(matches!(replies[3], Reply::Transfer(_)), "{replies:?}");
    run_with(&cluster, &shop, "transfer --id 5 51:-5 2:5")
        .fails(1, "denied: this token may not debit wallet 51");
    run_with(&cluster, &shop, "transfer --id 5 50:-5 2:5").succeeds();
    assert_eq!(cluster.balances(&[1, 2, 50, 51, 70]), [5, 105, 95, 100, 95]);
}

#[test]
fn a_limited_token_uses_only_the_ids_of_wallets_that_it_debits_or_was_granted() {
    let cluster = Cluster::start();
    cluster.open(6, 100);
    let small = add(&cluster, "small --role payer --debits 5");
    let checkout = add(&cluster, "checkout --role payer --debits 1 --owners 2");
    run_with(&cluster, &small, "hold --id 1 --expires 1h 5:-9 2:9").succeeds();
    cluster.run("transfer --id 1 2:-1 5:1").succeeds();
    for line in [
        "transfer --owner 2 --id 7 5:-1 2:1",
        "transfer --owner 2 --id 7 5:-999 2:999",
        "hold --owner 2 --id 7 --expires 1h 5:-1 2:1",
        "capture --owner 2 --id 7 --hold 5:1 5:-1 2:1",
        "transfer --id 7 --refunds 2:1 5:-1 2:1",
    ] {
        run_with(&cluster, &small, line).fails(1, "wallet 2, or may not name it as owner");
    }
    let legs = [(5, -1), (2, 1)].map(|(wallet, change)| Leg { wallet, change });
    let order = Transfer::new(7, Some(2), legs.into_iter().collect(), None, "".into()).unwrap();
    let replies = block_on(async { Stream::open(&cluster, &small).await.send(&[order]).await });
    assert_eq!(replies.unwrap(), [Reply::Failed(Invalid::DebitDenied { wallet: 2 }.into())]);

    run_with(&cluster, &checkout, "transfer --owner 2 --id 7 1:-30 2:30").succeeds();
    run_with(&cluster, &small, "transfer --owner 5 --id 7 --refunds 2:1 5:-1 2:1").succeeds();
    run_with(&cluster, &checkout, "hold --owner 2 --id 8 --expires 1h 1:-5 2:5").succeeds();
    for line in ["transfer --id 9 2:-1 1:1", "capture --id 9 --hold 2:8"] {
        run_with(&cluster, &checkout, line).fails(1, "may not debit wallet 2");
    }
    assert_eq!(cluster.balances(&[1, 2, 5]), [70, 130, 100]);
}

#[test]
fn a_revocation_ends_open_streams_and_every_transfer_that_took_effect_is_answered() {
    let cluster = Cluster::start();
    cluster.open(2, 1_000_000);
    let shop = add(&cluster, "shop --role payer");
    let confirmed = block_on(async {
        let bearer = Bearer::new(&shop).unwrap();
        let mut health = HealthClient::with_interceptor(channel(&cluster).await, bearer);
        let mut watch = health.watch(HealthCheckRequest::default()).await.unwrap().into_inner();
        let (mut idle, mut busy) =
            (Stream::open(&cluster, &shop).await, Stream::open(&cluster, &shop).await);
        let mut revoke = cluster.fleet.command("token").args(["revoke", "shop"]).spawn().unwrap();
        let mut confirmed = 0;
        let denial = loop {
            match busy.send(&[transfer(confirmed as u128, &[(1, -1), (2, 1)])]).await {
                Ok(replies) => confirmed += i64::from(matches!(replies[0], Reply::Transfer(_))),
                Err(denial) => break denial,
            }
        };
        assert!(revoke.wait().unwrap().success());
        let watched = async {
            while watch.message().await?.is_some() {}
            Ok::<_, Status>(())
        };
        let watched = tokio::time::timeout(PATIENCE, watched).await.unwrap().unwrap_err();
        for end in [denial, idle.answers.message().await.unwrap_err(), watched] {
            assert_eq!(
                (end.code(), end.message()),
                (Code::Unauthenticated, "the token has been revoked")
            );
        }
        confirmed
    });
    assert_eq!(cluster.balances(&[2]), [1_000_000 + confirmed]);
    assert_eq!(curl(&cluster, "https", "/metrics", &["--oauth2-bearer", &shop]).0, 401);
}

#[test]
fn a_token_expires_and_the_list_and_the_metrics_say_when() {
    let cluster = Cluster::start();
    let (brief, long) = (
        add(&cluster, "brief --role auditor --expires 2s"),
        add(&cluster, "long --role auditor --expires 2100-01-01T00:00:00Z"),
    );
    let metrics = curl(&cluster, "https", "/metrics", &["--oauth2-bearer", &long]).1;
    assert!(metrics.contains("token_expiry_timestamp_seconds{name=\"long\"} 4102444800"));
    eventually("it expires", || {
        try_token(&cluster, &brief).is_err_and(|it| it.message().contains("expired"))
    });
    try_token(&cluster, &long).unwrap();
    let list = once_it_shows(&["expired", "2100-01-01T00:00:00Z"], || {
        cluster.run("token list").succeeds()
    });
    assert!(!list.contains(&long));
}

/// It must not wait for a timer, which after a pause can be late by any amount.
#[test]
fn a_node_denies_a_token_as_soon_as_its_clock_has_passed_the_expiry() {
    let cluster = Cluster::start();
    let brief = add(&cluster, "brief --role auditor --expires 3s");
    let file = ClusterFile::load(&cluster.fleet.cluster().path).unwrap();
    // The next sync can take `earliest` back by the widest interval.
    let expiry = i64::from(file.tokens[3].expires.unwrap()) * 1_000_000_000 + 20_000_000;
    block_on(async {
        let bearer = Bearer::new(&brief).unwrap();
        let mut ledger = LedgerClient::with_interceptor(channel(&cluster).await, bearer);
        let mut has_passed = false;
        loop {
            match ledger.now(pb::NowRequest::default()).await {
                Ok(_) if has_passed => panic!("an expired token was answered"),
                Ok(now) => has_passed = now.get_ref().earliest > expiry,
                Err(denial) if denial.code() == Code::Unauthenticated => break,
                Err(_) => {}
            }
        }
    });
}

#[test]
fn a_node_that_was_down_learns_of_tokens_from_its_peers_and_keeps_no_secret() {
    let mut hosts = Hosts::start(&layout(3));
    let old = token(&hosts.cluster, Role::Payer);
    for node in ["node0", "node1", "node2"] {
        for role in Role::MAIN {
            std::fs::remove_file(hosts.home(node).join(format!("secrets/{role}.token"))).unwrap();
        }
    }
    // Its port for faults takes the operator's token as a key.
    let mut file = hosts.file("node0");
    hosts.power_off("node0");
    file.settings.allow_faults = false;
    file.save().unwrap();
    let added = hosts.run(OPERATOR, "token add shop --role payer --json").json();
    let new = added["token"].as_str().unwrap();
    hosts.run(OPERATOR, "token revoke payer").succeeds();
    hosts.boot("node0");
    let address = file.nodes[0].api.to_string();
    eventually("node0 listens", || std::net::TcpStream::connect(&address).is_ok());
    eventually("node0 knows the new token", || {
        let tried = try_token(&hosts.cluster, new);
        assert!(tried.as_ref().err().is_none_or(|it| it.code() == Code::Unavailable), "{tried:?}");
        tried.is_ok()
    });
    assert_eq!(try_token(&hosts.cluster, &old).unwrap_err().code(), Code::Unauthenticated);
    let text = std::fs::read_to_string(&file.path).unwrap();
    assert!(text.contains("shop") && !text.contains(new) && !text.contains(&old));
}

#[test]
fn a_cluster_file_that_lists_no_tokens_goes_by_the_three_files_until_its_first_change() {
    let mut cluster = Cluster::create(&small());
    ClusterFile { tokens: Vec::new(), ..cluster.fleet.cluster().clone() }.save().unwrap();
    cluster.fleet.reload().unwrap();
    cluster.fleet.up().unwrap();
    let [auditor, payer] = [Role::Auditor, Role::Payer].map(|role| token(&cluster, role));
    try_token(&cluster, &auditor).unwrap();
    let file = cluster.folder().join("secrets/payer.token");
    std::fs::write(&file, "a-token-that-was-replaced").unwrap();
    cluster.run("token add books --role auditor").fails(1, "your `payer.token` is not the one");
    std::fs::write(&file, &payer).unwrap();
    cluster.run("token revoke auditor").succeeds();
    assert!(try_token(&cluster, &auditor).is_err() && try_token(&cluster, &payer).is_ok());
    cluster.run("status --wait whole").succeeds();
    let tokens = cluster.run("token list --json").json()["tokens"].clone();
    assert_eq!([0, 1, 2].map(|at| tokens[at]["state"].clone()), ["revoked", "active", "active"]);
}

#[test]
fn the_logs_name_the_token_that_gave_each_command() {
    let cluster = Cluster::start();
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    let (desk, ada) =
        (add(&cluster, "desk --role registrar"), add(&cluster, "ada --role operator"));
    run_with(&cluster, &desk, "open 7-8 --overdraft 55").succeeds();
    run_with(&cluster, &desk, "transfer --id 1 7:-1 8:1").fails(1, "payer");
    run_with(&cluster, &desk, "token revoke ada").fails(1, "operator");
    run_with(&cluster, &ada, "token revoke desk").succeeds();
    let read = |node| std::fs::read_to_string(cluster.fleet.log_path(node)).unwrap();
    let lines_of = |name: &str| {
        let logs = ["node0", "node1", "node2"].map(read).concat();
        assert!(!logs.contains(&desk) && !logs.contains(&ada));
        logs.lines().filter(|it| it.contains(&format!("token=\"{name}\""))).collect::<String>()
    };
    once_it_shows(&["OpenWallets", "first=7", "overdraft_limit=55"], || lines_of("desk"));
    once_it_shows(&["VoteOnChange", "revokes desk"], || lines_of("ada"));
}

#[test]
fn a_faulty_change_of_tokens_is_explained_and_changes_nothing() {
    let cluster = Cluster::create(&small());
    for (line, saying) in [
        ("token add payer --role payer", "already been a token `payer`"),
        ("token add a/b --role payer", "needs a name"),
        ("token add ada --role operator --debits 5", "only a payer's"),
        ("token add ada --role payer --debits 9-5", "FIRST-LAST"),
        ("token add ada --role payer --debits 1,000-1,999", "without separators"),
        ("token add ada --role payer --debits 5 --owners 1,500", "without separators"),
        ("token add ada --role payer --expires 2001-01-01T00:00:00Z", "has passed"),
        ("token revoke nobody", "no token `nobody`"),
        ("token revoke operator", "no operator's token would be left"),
        ("cert revoke node0", "drain it first"),
    ] {
        cluster.run(line).fails(2, saying);
    }
    assert_eq!(ClusterFile::load(&cluster.fleet.cluster().path).unwrap().epoch, 0);
}

#[test]
fn a_token_whose_secret_cannot_be_given_out_is_revoked() {
    let cluster = Cluster::start();
    let full = std::fs::File::options().write(true).open("/dev/full").unwrap();
    let (unread, reader) = std::os::unix::net::UnixStream::pair().unwrap();
    reader.shutdown(std::net::Shutdown::Read).unwrap();
    for (name, stdout) in [("full", std::os::fd::OwnedFd::from(full)), ("unread", unread.into())] {
        let mut command = cluster.fleet.command("token");
        command.args(["add", name, "--role", "operator"]).stdout(stdout);
        Ran(command.output().unwrap()).fails(1, "it has been revoked");
    }
    let folder = cluster.folder().join("secrets");
    let line = format!("token add misplaced --role operator --out {}", folder.display());
    cluster.run(&line).fails(1, "it has been revoked");
    let listed = cluster.run("token list --json").json();
    let states = listed["tokens"].as_array().unwrap()[3..].iter().map(|it| &it["state"]);
    assert_eq!(Vec::from_iter(states), ["revoked"; 3]);
}
