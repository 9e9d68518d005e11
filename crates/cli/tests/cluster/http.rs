//! The API in JSON, called with curl over each protocol.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};

use meridian_cluster::Role;
use meridian_fleet::Goal;
use serde_json::{Value, json};

use crate::access::token;
use crate::harness::{Cluster, nanos};
use crate::tokens::add;

/// The scheme, and curl's flag.
const PROTOCOLS: [(&str, &str); 3] =
    [("http", "--http1.1"), ("https", "--http1.1"), ("https", "--http2")];

#[derive(Clone)]
pub struct Caller<'a> {
    cluster: &'a Cluster,
    protocol: (&'static str, &'static str),
    token: String,
    node: usize,
}

impl<'a> Caller<'a> {
    pub fn all(cluster: &'a Cluster) -> [Self; 3] {
        let token = token(cluster, Role::Operator);
        PROTOCOLS.map(|protocol| Self { cluster, protocol, token: token.clone(), node: 0 })
    }

    pub fn with_token(&self, token: &str) -> Self {
        Self { token: token.into(), ..self.clone() }
    }

    pub fn curl(&self, target: &str) -> Command {
        let (scheme, flag) = self.protocol;
        let address = &self.cluster.fleet.cluster().nodes[self.node].api;
        let mut curl = Command::new("curl");
        curl.args([
            "--silent",
            "--no-buffer",
            "--noproxy",
            "*",
            flag,
            "--oauth2-bearer",
            &self.token,
        ]);
        curl.arg("--cacert").arg(self.cluster.folder().join("secrets/ca.pem"));
        curl.arg(format!("{scheme}://{address}{target}"));
        curl.stdin(Stdio::piped()).stdout(Stdio::piped());
        curl
    }

    /// The code is 0 if no answer came.
    pub fn try_once(&self, target: &str, body: Option<&str>, flags: &[&str]) -> (u16, String) {
        let mut curl = self.curl(target);
        curl.args(["--write-out", "%{http_code}"]).args(flags);
        if body.is_some() {
            curl.args(["--json", "@-"]);
        }
        let mut curl = curl.spawn().unwrap();
        curl.stdin.take().unwrap().write_all(body.unwrap_or_default().as_bytes()).unwrap();
        let mut said = String::from_utf8(curl.wait_with_output().unwrap().stdout).unwrap();
        (said.split_off(said.len() - 3).parse().unwrap(), said)
    }

    /// Sends it again for as long as the guide says to.
    fn text(&self, target: &str, body: Option<&str>, flags: &[&str]) -> (u16, String) {
        let mut answer = (0, String::new());
        crate::harness::eventually("the answer is final", || {
            answer = self.try_once(target, body, flags);
            ![429, 503, 504].contains(&answer.0)
        });
        answer
    }

    #[track_caller]
    pub fn get(&self, target: &str) -> Value {
        let (code, text) = self.text(target, None, &[]);
        assert_eq!(code, 200, "{text}");
        text.parse().unwrap()
    }

    pub fn post(&self, target: &str, body: &Value) -> (u16, Value) {
        let (code, text) = self.text(target, Some(&body.to_string()), &[]);
        (code, text.parse().unwrap_or_else(|_| panic!("{code} {text}")))
    }
}

pub fn legs(from: u64, to: u64, amount: i64) -> Value {
    let leg = |wallet: u64, change: i64| json!({ "wallet": wallet.to_string(), "change": change.to_string() });
    json!([leg(from, -amount), leg(to, amount)])
}

pub fn verdict((code, body): (u16, Value)) -> String {
    let detail = ["reason", "kind"].iter().find_map(|it| body[it].as_str()).unwrap_or_default();
    format!("{code} {} {detail}", body["status"].as_str().unwrap()).trim_end().into()
}

#[test]
fn every_protocol_pays_and_reads_and_only_a_confirmed_write_is_a_success() {
    let cluster = Cluster::start();
    let base = cluster.run("status --json").json()["nodes"][0]["http_api"].clone();
    assert_eq!(base, format!("http://{}", cluster.fleet.cluster().nodes[0].api));
    for (round, caller) in (1..).zip(Caller::all(&cluster)) {
        let (a, b) = (u64::MAX - 2 * round, u64::MAX - 2 * round + 1);
        let wallets = [a, b].map(|it| it.to_string());
        let opening = json!({ "wallets": wallets, "currency": "EUR", "opening_balance": 100 });
        assert_eq!(caller.post("/v1/wallets", &opening).0, 200);

        let uuid = "ffffffff-ffff-ffff-ffff-ffffffffffff";
        let payment = json!({ "id": uuid, "legs": legs(a, b, 30), "reference": "café" });
        let paid = caller.post("/v1/transfers", &payment);
        assert_eq!(
            (verdict(paid.clone()), caller.post("/v1/transfers", &payment)),
            ("200 confirmed".into(), paid.clone())
        );
        let at = nanos(&paid.1["timestamp"]);
        assert_eq!(
            nanos(&cluster.run(&format!("lookup --owner {a} --id {uuid} --json")).json()["ts"]),
            at
        );
        for (id, legs, expected) in [
            (uuid, legs(a, b, 31), "409 conflict"),
            ("2", legs(a, b, 71), "402 declined funds"),
            ("3", legs(a, 5, 1), "400 invalid unknown-wallet"),
            ("3", legs(a, a, 1), "400 invalid repeated-wallet"),
        ] {
            assert_eq!(
                verdict(caller.post("/v1/transfers", &json!({ "id": id, "legs": legs }))),
                expected
            );
        }
        let hold = json!({ "id": "4", "hold": { "legs": legs(a, b, 20), "expires_after_nanos": "3600000000000" } });
        assert_eq!(verdict(caller.post("/v1/operations", &hold)), "200 confirmed");
        assert_eq!(caller.get(&format!("/v1/wallets/{a}/holds"))["holds"][0]["amount"], "20");
        assert_eq!(caller.get(&format!("/v1/wallets?wallets={a}"))["wallets"][0]["held"], "20");
        let batch = json!([
            { "id": "5", "capture": { "hold": { "owner": wallets[0], "id": "4" } } },
            { "id": "6", "transfer": { "legs": legs(a, b, 1_000) } },
            { "id": uuid, "transfer": { "legs": legs(a, b, 30) }, "reference": "café" },
        ]);
        let (code, results) = caller.post("/v1/batch", &batch);
        let statuses = [0, 1].map(|it| results["results"][it]["status"].clone());
        assert_eq!(
            (code, json!(statuses), &results["results"][2]),
            (402, json!(["confirmed", "declined"]), &paid.1)
        );

        assert!(nanos(&caller.get("/v1/now")["earliest"]) > at);
        assert_eq!(
            caller.get(&format!("/v1/balances?wallets={b},{a}"))["balances"],
            json!(["150", "50"])
        );
        let before = json!({ "wallets": wallets, "at": (at - 1).to_string() });
        assert_eq!(caller.post("/v1/balances/read", &before).1["balances"], json!(["100", "100"]));
        assert_eq!(
            caller.get(&format!("/v1/balances/settled?wallets={a}"))["balances"][0]["balance"],
            "50"
        );
        assert_eq!(
            caller.get(&format!("/v1/wallets/{a}/operations/2"))["outcome"]["status"],
            "declined"
        );
        let statement =
            caller.get(&format!("/v1/wallets/{b}/statement?with_references=true&limit=1"));
        assert_eq!(statement["lines"][0]["reference"], "café");
        assert_eq!(statement["lines"][0]["position"]["id"], u128::MAX.to_string());
        assert_eq!(caller.get("/v1/audit")["totals"][0]["balance"], (200 * round).to_string());
        assert_eq!(caller.get("/v1/status")["name"], "node0");
        assert_eq!(caller.text("/v1/wallets/5/statement", None, &[]).0, 400);
    }
}

#[test]
fn tokens_and_bounds_are_those_of_grpc() {
    let cluster = Cluster::start();
    cluster.open(2, 100);
    let shop = add(&cluster, "shop --role payer --debits 1");
    let transfer = |from, to| json!({ "id": "1", "legs": legs(from, to, 1) });
    let batch = json!([{ "id": "1", "transfer": { "legs": legs(2, 1, 1) } }]);
    for operator in Caller::all(&cluster) {
        let [stranger, auditor, shop] =
            ["guess", &token(&cluster, Role::Auditor), &shop].map(|it| operator.with_token(it));
        assert!(stranger.get("/v1/openapi.json")["paths"]["/v1/transfers"].is_object());
        assert_eq!(stranger.text("/v1/balances?wallets=1", None, &[]).0, 401);
        assert_eq!(verdict(stranger.post("/v1/transfers", &transfer(1, 2))), "401 denied");
        assert_eq!(verdict(auditor.post("/v1/transfers", &transfer(1, 2))), "403 denied");
        assert_eq!(verdict(auditor.post("/v1/batch", &batch)), "403 denied");
        assert_eq!(verdict(shop.post("/v1/transfers", &transfer(2, 1))), "403 denied");
        assert_eq!(verdict(shop.post("/v1/batch", &batch)), "403 denied");
        assert_eq!(
            verdict(shop.post("/v1/wallets", &json!({ "wallets": [3], "currency": "EUR" }))),
            "403 denied"
        );

        assert_eq!(
            operator.text("/v1/transfers", None, &["--data", &transfer(2, 1).to_string()]).0,
            415
        );
        assert_eq!(operator.text("/v1/transfers", Some(&" ".repeat((4 << 20) + 1)), &[]).0, 413);
        assert_eq!(operator.text("/v1/now", None, &["--header", "Meridian-Timeout-Ms: 1s"]).0, 400);
        assert_eq!(
            [operator.text("/", None, &[]).0, operator.text("/v1/batch", None, &[]).0],
            [404, 405]
        );
        let wide = json!({ "wallets": vec![1; 10_001] });
        assert_eq!(verdict(auditor.post("/v1/balances/read", &wide)), "400 invalid oversized");
        let legs = vec![json!({ "wallet": 1, "change": 1 }); 20_000];
        let wide = json!([{ "id": "1", "transfer": { "legs": legs } }]);
        assert_eq!(operator.post("/v1/batch", &wide).1["status"], "invalid");
    }
    assert_eq!(cluster.balances(&[1, 2]), [100, 100]);
}

#[test]
fn a_feed_whose_token_is_revoked_says_so_and_is_broken_off() {
    let cluster = Cluster::start();
    cluster.open(2, 100);
    let reader = add(&cluster, "reader --role auditor");
    let mut feeds = Caller::all(&cluster).map(|it| {
        let caller = it.with_token(&reader);
        caller.get("/v1/audit");
        let mut curl = caller.curl("/v1/feed").spawn().unwrap();
        (BufReader::new(curl.stdout.take().unwrap()).lines(), curl)
    });
    let paid = cluster.pay(7, &[(1, -5), (2, 5)]);
    let event = |line: std::io::Result<String>| line.unwrap().parse::<Value>().unwrap();
    for (lines, _) in &mut feeds {
        let commit = lines.map(event).find(|it| it.get("decided").is_some()).unwrap();
        assert_eq!(commit["decided"]["outcome"]["status"], "confirmed");
        assert_eq!(nanos(&commit["timestamp"]), paid.timestamp.as_nanos());
    }
    cluster.run("token revoke reader").succeeds();
    for (lines, mut curl) in feeds {
        assert_eq!(lines.map(event).last().unwrap()["status"], "denied");
        assert!(!curl.wait().unwrap().success());
    }
}

/// One call on a connection that is kept. `None` if that breaks.
fn call(socket: &mut BufReader<TcpStream>, token: &str, body: &str) -> Option<(u16, Value)> {
    let head = format!("Authorization: Bearer {token}\r\nContent-Type: application/json");
    let request = format!(
        "POST /v1/transfers HTTP/1.1\r\n{head}\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    );
    socket.get_mut().write_all(request.as_bytes()).ok()?;
    let head: Vec<_> =
        socket.lines().map_while(Result::ok).take_while(|it| !it.is_empty()).collect();
    let length = head.iter().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok())?;
    Some((head[0][9..12].parse().unwrap(), serde_json::from_reader(socket.take(length)).ok()?))
}

#[test]
fn callers_that_send_again_until_the_answer_is_final_pay_once_while_their_node_is_killed() {
    const CALLERS: u64 = 32;
    const EACH: u64 = 60;
    let mut cluster = Cluster::start();
    cluster.open(CALLERS + 1, EACH as i64 - 10);
    let (nodes, token) = (cluster.fleet.cluster().nodes.clone(), token(&cluster, Role::Payer));
    let (under_way, has_begun) = std::sync::mpsc::channel();
    let pay = |payer: u64| {
        let mut addresses = nodes.iter().cycle().map(|it| it.api.to_string());
        let mut connect =
            || addresses.find_map(|it| TcpStream::connect(it).ok().map(BufReader::new)).unwrap();
        let mut socket = connect();
        Vec::from_iter((0..EACH).map(|id| {
            let body = json!({ "id": id, "legs": legs(payer, CALLERS + 1, 1) }).to_string();
            under_way.send(()).unwrap();
            loop {
                match call(&mut socket, &token, &body) {
                    Some((200, it)) => return Some(((payer, id), it["timestamp"].clone())),
                    Some((402, _)) => return None,
                    None | Some((429 | 503 | 504, _)) => socket = connect(),
                    Some(other) => panic!("{other:?}"),
                }
                std::thread::sleep(std::time::Duration::from_millis(20));
            }
        }))
    };
    let told: BTreeMap<_, _> = std::thread::scope(|scope| {
        let callers = Vec::from_iter((1..=CALLERS).map(|payer| scope.spawn(move || pay(payer))));
        has_begun.iter().nth(5 * CALLERS as usize);
        cluster.fleet.kill("node0").unwrap();
        callers.into_iter().flat_map(|it| it.join().unwrap()).flatten().collect()
    });
    cluster.fleet.wait_for(Goal::Led).unwrap();
    let [.., caller] = Caller::all(&cluster);
    let journal = Caller { node: 1, ..caller }.get("/v1/journal");
    let commits = journal["commits"].as_array().unwrap().iter().map(|it| {
        let [owner, id] = ["owner", "id"].map(|key| nanos(&it["transfer"][key]) as u64);
        ((owner, id), it["timestamp"].clone())
    });
    assert_eq!(journal["end"]["rows"], (CALLERS * (EACH - 10)).to_string());
    assert_eq!(BTreeMap::from_iter(commits), told);
}

#[test]
fn a_line_has_its_details_and_a_lookup_its_remainder_only_when_asked() {
    let cluster = Cluster::start();
    cluster.open(2, 100);
    cluster.run("hold --id 1 --expires 1h --reference bill 1:-60 2:60").succeeds();
    cluster.run("capture --id 2 --hold 1:1 --keep 1:-10 2:10").succeeds();
    let [caller, ..] = Caller::all(&cluster);
    let line =
        |query: &str| caller.get(&format!("/v1/wallets/1/statement{query}"))["lines"][1].clone();
    let original = json!({"owner": "1", "id": "1"});
    let details =
        json!({"kind": "capture", "counterparty": "2", "held_change": "-10", "original": original});
    let asked = line("?with_references=true");
    assert_eq!([&asked["details"], &asked["reference"]], [&details, &json!("bill")]);
    assert_eq!(line("")["details"], Value::Null);
    let left = |query: &str| {
        caller.get(&format!("/v1/wallets/1/operations/1{query}"))["remainder"].clone()
    };
    let legs = json!([{"wallet": "1", "left": "50", "refunded": "0"}]);
    assert_eq!(
        left("?with_remainder=true"),
        json!({"hold_state": "open", "captured": "10", "legs": legs})
    );
    assert_eq!(left(""), Value::Null);
}

#[test]
fn limits_are_set_read_and_named_in_declines() {
    let cluster = Cluster::start();
    cluster.open(2, 100);
    let [caller, ..] = Caller::all(&cluster);
    let amend = |id: &str, key: &str, value: Value| {
        let body = json!({ "id": id, "amendment": { "wallet": "1", key: value } });
        caller.text("/v1/operations", Some(&body.to_string()), &[]).0
    };
    let limit = json!({ "amount": "5", "window_nanos": "60000000000" });
    assert_eq!(amend("1", "debit_limit", json!({ "window_nanos": "1" })), 400);
    assert_eq!(
        [amend("1", "debit_limit", limit.clone()), amend("2", "max_balance", json!("105"))],
        [200; 2]
    );
    let wallet = caller.get("/v1/wallets?wallets=1")["wallets"][0].clone();
    assert_eq!([&wallet["debit_limit"], &wallet["max_balance"]], [&limit, &json!("105")]);
    for (from, to, reason) in [(1, 2, "limit"), (2, 1, "cap")] {
        let body = json!({ "id": "3", "legs": legs(from, to, 6) }).to_string();
        let (code, said) = caller.text("/v1/transfers", Some(&body), &[]);
        assert_eq!(
            (code, &serde_json::from_str::<Value>(&said).unwrap()["reason"]),
            (402, &json!(reason))
        );
    }
    assert_eq!(amend("4", "remove_limit", json!("max-balance")), 200);
    assert_eq!(caller.get("/v1/wallets?wallets=1")["wallets"][0]["max_balance"], Value::Null);
}

#[test]
fn a_hold_is_raised_and_captured_with_a_tip() {
    let cluster = Cluster::start();
    cluster.open(2, 100);
    cluster.run("hold --id 1 --expires 1h 1:-10 2:10").succeeds();
    let [caller, ..] = Caller::all(&cluster);
    let send = |body: Value| caller.text("/v1/operations", Some(&body.to_string()), &[]).0;
    let [first, second] = ["1", "2"].map(|id| json!({ "owner": "1", "id": id }));
    let hold =
        json!({ "legs": legs(1, 2, 20), "expires_after_nanos": "60000000000", "replaces": first });
    assert_eq!(send(json!({ "id": "2", "hold": hold })), 200);
    for (keep_rest, code) in [(true, 400), (false, 200)] {
        let capture = json!({ "hold": second, "legs": legs(1, 2, 25), "allow_tip": true, "keep_rest": keep_rest });
        assert_eq!(send(json!({ "id": "3", "capture": capture })), code);
    }
    assert_eq!(
        caller.get("/v1/wallets/1/operations/1?with_remainder=true")["remainder"]["replaced_by"],
        "2"
    );
    assert_eq!(cluster.balances(&[1, 2]), [75, 125]);
}
