//! Wallets' names, keys and metadata, tokens that read only some wallets, and the console's search.

use meridian_client::Role;
use meridian_fleet::block_on;
use meridian_model::{Memo, ReadAt, Terms, Transfer, candidates};
use serde_json::{Value, json};

use crate::access::{curl, token};
use crate::archive::{rebuild, restart_with, runs_archived};
use crate::backup::restore;
use crate::harness::{Cluster, Ran, eventually, transfer};
use crate::observe::document_at;
use crate::tokens::{add, run_with};

/// They have the same first candidate.
const TWINS: [&str; 2] = ["twin447886~0", "twin460657~0"];
const UUID: &str = "0193a5f2-7c1e-7b6a-9f00-5d2c8e41b7aa";

impl Cluster {
    fn open_name(&self, rest: &str) -> u64 {
        self.run(&format!("open --json --name {rest}")).json()["wallet"].as_u64().unwrap()
    }

    fn found_ids(&self, rest: &str) -> Vec<String> {
        ids_in(&self.run(&format!("find --json {rest}")).json())
    }

    /// A customer who has paid a shop, and has a hold and a declined payment. Gives the two wallets.
    fn with_a_shop(&self) -> [u64; 2] {
        let ada = self.open_name("users:ada/EUR --class customer --balance 100");
        let shop = self.open_name("shop --class merchant");
        self.run("open 1-2 --balance 5").succeeds();
        let labels = "--key order:17 --key psp:8811 --meta note=<b>=1;+2 --meta till=7";
        let pay = format!("transfer --id {UUID} @users:ada/EUR:-30:EUR @shop:29 1:1 {labels}");
        assert!(self.run(&pay).succeeds().contains(UUID));
        self.run("hold --id 2 --expires 1h @users:ada/EUR:-20 @shop:20 --key order:17").succeeds();
        self.run("transfer --id 3 2:-6 1:6 --key order:17").fails(1, "lacked the funds");
        [ada, shop]
    }
}

fn ids_in(answer: &Value) -> Vec<String> {
    let id = |it: &Value| it.get("uuid").unwrap_or(&it["id"]).as_str().unwrap().to_owned();
    answer["found"].as_array().unwrap().iter().map(id).collect()
}

fn by_class(cluster: &Cluster, flags: &str) -> Vec<Value> {
    let totals = cluster.run(&format!("totals --json {flags}")).json();
    let columns = ["class", "opening", "opened_with", "debits", "credits", "closing"];
    let row = |it: &Value| Value::from_iter(columns.map(|column| it[column].clone()));
    totals["classes"].as_array().unwrap().iter().map(row).collect()
}

#[test]
fn a_name_never_gets_a_wallet_that_another_opening_has() {
    let cluster = Cluster::start();
    let series = |name| Vec::from_iter(candidates(name).take(3));
    cluster.run(&format!("open {}", series("ada")[0])).succeeds();
    let ada = cluster.open_name("ada");
    assert_eq!(ada, series("ada")[1]);
    cluster.run(&format!("open {ada}")).fails(1, "already open, on other terms");
    cluster.run("open --name ada --class shop").fails(1, "already open, on other terms");
    cluster.run("open --name ada --currency USD").fails(1, "already open, on other terms");

    let terms = Terms { currency: "EUR".parse().unwrap(), opening_balance: 0, overdraft_limit: 0 };
    let names = TWINS.repeat(10);
    let race = names.chunks(1).map(|name| cluster.client.open_named(terms, name, ""));
    let opened = block_on(futures_util::future::try_join_all(race)).unwrap();
    assert_eq!(opened.iter().map(|it| it.1.created).sum::<u64>(), 2);
    let wallets = Vec::from_iter(opened.iter().map(|it| it.0[0]));
    assert!(wallets[0] != wallets[1] && wallets == wallets[..2].repeat(10));
    let shown = cluster.run(&format!("balance @{},@{} @ada --json", TWINS[0], TWINS[1])).json();
    assert_eq!(shown["wallets"], json!([wallets[0], wallets[1], ada]));

    let missing = cluster.run("transfer @ada:-1 @bob:1 --json").fails(1, "no wallet is named @bob");
    assert!(missing.contains(r#""outcome":"invalid""#));
    cluster.run("open --name a,b").fails(1, "no comma");
    cluster.run("open 7 --class shop").fails(2, "--class");
}

#[test]
fn names_and_keys_show_everywhere_and_outlast_restarts_copies_the_archive_and_a_restore_onto_another_layout()
 {
    let mut cluster = Cluster::start();
    let [ada, shop] = cluster.with_a_shop();
    let before = cluster.run("find order:17 --json").json()["ts"].as_str().unwrap().to_owned();
    let file = cluster.folder().join("late.csv");
    std::fs::write(&file, "id,from,to,amount,key\n4,@shop,@users:ada/EUR,9,order:17\n").unwrap();
    cluster.run(&format!("import {}", file.display())).succeeds();
    cluster.run("transfer --id 4 @shop:-9 @users:ada/EUR:9").fails(1, "already");

    let check = |run: &dyn Fn(&str) -> Ran| {
        assert_eq!(ids_in(&run("find order:17 --json").json()), [UUID, "2", "3", "4"]);
        assert_eq!(ids_in(&run(&format!("find order:17 --at {before} --json")).json()).len(), 3);
        assert_eq!(ids_in(&run("find order:1 --json").json()), [""; 0]);
        let found = run(&format!("lookup --owner @users:ada/EUR --id {UUID} --json")).json();
        assert_eq!(
            (&found["owner"], &found["keys"]),
            (&json!(ada), &json!(["order:17", "psp:8811"]))
        );
        assert_eq!(found["metadata"], json!({ "note": "<b>=1;+2", "till": "7" }));
        let shown = &run("wallet show @shop --json").json()["wallets"][0];
        assert_eq!([&shown["wallet"], &shown["class"]], [&json!(shop), &json!("merchant")]);
        assert_eq!(run("open --name shop --class merchant --json").json()["created"], 0);
    };
    check(&|line| cluster.run(line));
    for line in ["journal", "feed --until now", "export --format csv --to -", "statement @shop"] {
        let printed = cluster.run(line).succeeds();
        assert!(printed.contains(UUID), "{line}: {printed}");
        assert!(line.starts_with("statement") || printed.contains("psp:8811"), "{line}: {printed}");
    }
    let exported = cluster.run("export --format csv --to -").succeeds();
    assert!(exported.contains(r#""{""note"":""<b>=1\u003b+2"",""till"":""7""}""#), "{exported}");
    assert!(cluster.run("feed --until now --json").succeeds().contains(r#""class":"merchant""#));
    let whole = [json!(["", 0, 10, 0, 1, 11]), json!(["customer", 0, 100, 30, 9, 79])];
    assert_eq!(by_class(&cluster, "")[..2], whole);
    cluster.open_name("bob --class customer --balance 3");
    let late = [json!(["customer", 70, 3, 0, 9, 82]), json!(["merchant", 29, 0, 9, 0, 20])];
    assert_eq!(by_class(&cluster, &format!("--after {before}"))[1..], late);

    cluster.fleet.kill_all().unwrap();
    cluster.fleet.up().unwrap();
    check(&|line| cluster.run(line));

    let nodes = ["node0", "node1", "node2"];
    rebuild(&mut cluster, &nodes);
    check(&|line| cluster.run(line));
    restart_with(&mut cluster, &nodes, "store", "1");
    eventually("all have archived", || (0..3).all(|it| runs_archived(&cluster, it) > Some(0)));
    check(&|line| cluster.run(line));

    let backup = cluster.folder().join("backup");
    cluster.run(&format!("backup --to {}", backup.display())).succeeds();
    let copy = restore(&backup, "--shards 5");
    check(&|line| copy.run(line));
}

#[test]
fn a_limited_token_is_told_of_its_own_wallets_and_of_no_others() {
    let cluster = Cluster::start();
    cluster.with_a_shop();
    // More than a page of them, between those that it may see.
    let memo = Memo::new("", ["order:17"], []).unwrap();
    let foreign = |id| Transfer { memo: memo.clone(), ..transfer(id, &[(1, -99), (2, 99)]) };
    let sent = (100..700).map(|id| cluster.client.transfer(foreign(id)));
    block_on(futures_util::future::try_join_all(sent)).unwrap();
    let token = add(&cluster, "till --role payer --debits @shop --reads @shop");
    let run = |line: &str| run_with(&cluster, &token, line);

    run("transfer --id 9 @shop:-1 @users:ada/EUR:1 --key order:17").succeeds();
    assert_eq!(ids_in(&run("find order:17 --json").json()), [UUID, "2", "9"]);
    assert_eq!(cluster.found_ids("order:17").len(), 604);
    let lookup = format!("lookup --owner @users:ada/EUR --id {UUID}");
    for line in
        ["balance @shop", "statement @shop --newest 5", "wallet holds @shop", &lookup, "now"]
    {
        run(line).succeeds();
    }
    for line in [
        "balance @shop 1",
        "balance 1 --settled",
        "wallet show @users:ada/EUR",
        "wallet holds @users:ada/EUR",
        "statement 1",
        "lookup --owner 2 --id 3",
        "lookup --owner 2 --id 4",
    ] {
        run(line).fails(1, "may not read wallet");
    }
    for line in ["journal", "feed --until now", "audit", "totals", "export --format csv --to -"] {
        run(line).fails(1, "may read only some wallets");
    }
    let ca_pem = std::fs::read_to_string(cluster.folder().join("secrets/ca.pem")).unwrap();
    let credentials = meridian_client::Credentials { ca_pem, token: token.clone() };
    let denied = block_on(async {
        let addresses = [cluster.fleet.cluster().nodes[0].api.clone()];
        let client =
            meridian_client::Client::connect(&addresses, Some(&credentials), <_>::default());
        client.await.unwrap().balances(&[1], ReadAt::Strong).await
    });
    assert!(matches!(denied, Err(meridian_client::Error::Denied(_))), "{denied:?}");
    for page in ["/v1/wallets?wallets=1", "/metrics", "/overview.json"] {
        assert_eq!(curl(&cluster, "https", page, &["--oauth2-bearer", &token]).0, 403, "{page}");
    }
    cluster.run("token add boss --role operator --reads 1").fails(2, "an operator's cannot");
}

#[test]
fn the_console_finds_payments_and_wallets_in_a_browser() {
    let cluster = Cluster::start();
    let [ada, _] = cluster.with_a_shop();
    for id in 10..30 {
        cluster.pay(id, &[(ada, -1), (1, 1)]);
    }
    let address = &cluster.fleet.cluster().nodes[0].http;
    let open = |token: &str, target: &str| {
        document_at(&format!("http://any:{token}@{address}{target}"), "--virtual-time-budget=60000")
    };
    let auditor = token(&cluster, Role::Auditor);
    let shows = |target: &str, wanted: &[&str]| {
        let page = open(&auditor, target);
        wanted.iter().for_each(|text| assert!(page.contains(text), "no `{text}` in:\n{page}"));
        page
    };
    let link = |page: &str, text: &str| {
        let head = page.split_once(&format!("\">{text}</a>")).expect(text).0;
        head.rsplit('"').next().unwrap().replace("&amp;", "&")
    };
    let paid = [UUID, ">confirmed<", ">@shop<", ">-30<", ">psp:8811<", "&lt;b&gt;=1;+2"];
    let by_key =
        shows("/find?q=order:17", &[&paid[..], &[">declined<", "funds, on", "hold "]].concat());
    shows(&format!("/find?q=@users:ada/EUR:{UUID}"), &paid);
    let wallet = shows(&link(&by_key, "@users:ada/EUR"), &[">customer<", ">50 EUR<", ">20<"]);
    assert!(!wallet.contains(UUID));
    let older = shows(&link(&wallet, "Older lines"), &[UUID, ">hold<", ">@shop<"]);
    shows(&link(&older, "2"), &[">open<", "left to capture"]);
    shows("/find?q=shop", &[">merchant<", ">29 EUR<"]);
    cluster.run("open --name 1 --class digits --balance 77").succeeds();
    shows("/find?q=1", &[">digits<", ">77 EUR<", "?wallet=1\">1<"]);
    cluster.run("hold --id 40 --expires 1h @1:-50 @shop:50").succeeds();
    cluster.run("hold --id 41 --expires 1h --replaces @1:40 @1:-73 @shop:73").succeeds();
    shows("/find?q=1:41", &[">replaces<", ">40<", ">23<", ">73<"]);
    shows("/find?q=%3Cb%3Enobody", &["Nothing was found."]);

    let page =
        open(&add(&cluster, "till --role auditor --reads @shop"), &format!("/find?wallet={ada}"));
    assert!(page.contains("may not read wallet") && !page.contains("customer"), "{page}");
}
