//! A caller over HTTP gets an answer that it can act on, however it sends.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::process::Stdio;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::{Duration, UNIX_EPOCH};

use meridian_cluster::Role;
use meridian_fleet::PATIENCE;
use serde_json::{Value, json};

use crate::access::token;
use crate::harness::{Cluster, eventually, nanos, small};
use crate::http::{Caller, legs, verdict};

fn connect(cluster: &Cluster) -> TcpStream {
    let socket = TcpStream::connect(cluster.fleet.cluster().nodes[0].api.to_string()).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket
}

/// `more` is further lines of the head.
fn posting(token: &str, more: &str, body: &str) -> String {
    let head = format!("Authorization: Bearer {token}\r\nContent-Type: application/json\r\n{more}");
    format!("POST /v1/transfers HTTP/1.1\r\n{head}Content-Length: {}\r\n\r\n{body}", body.len())
}

fn payment(id: u64) -> String {
    json!({ "id": id, "legs": legs(1, 2, 1) }).to_string()
}

/// The `status` in the next answer.
fn status(socket: &TcpStream) -> Value {
    let mut socket = BufReader::new(socket);
    let head = (&mut socket).lines().map(Result::unwrap).take_while(|it| !it.is_empty());
    let length = head.filter_map(|it| it.strip_prefix("content-length: ")?.parse().ok()).last();
    let body = socket.take(length.expect("no answer came"));
    serde_json::from_reader::<_, Value>(body).unwrap()["status"].clone()
}

#[test]
fn an_opening_says_that_it_is_confirmed() {
    let cluster = Cluster::start();
    let [caller, ..] = Caller::all(&cluster);
    for which in ["wallets", "names"] {
        let opening = json!({ which: ["11", "12"], "currency": "EUR" });
        assert_eq!(verdict(caller.post("/v1/wallets", &opening)), "200 confirmed");
    }
    let schemas = &caller.get("/v1/openapi.json")["components"]["schemas"];
    assert_eq!(schemas["OpenWalletsReply"]["properties"]["status"]["enum"], json!(["confirmed"]));
}

#[test]
fn a_statement_that_its_limit_cuts_short_says_so_and_no_way_of_going_on_skips_a_line() {
    let cluster = Cluster::start();
    cluster.open(2, 100);
    (1..=6).for_each(|id| _ = cluster.pay(id, &[(1, -1), (2, 1)]));
    let [caller, ..] = Caller::all(&cluster);
    for (order, place, expected) in [
        ("newest_first=false", "after_timestamp", "123456"),
        ("newest_first=false", "after_cursor", "123456"),
        ("newest_first=true", "before_cursor", "654321"),
    ] {
        let (mut ids, mut from) = (String::new(), String::new());
        for has_more in [true, true, false] {
            let page = caller.get(&format!("/v1/wallets/1/statement?limit=2&{order}{from}"));
            assert_eq!(page["end"], json!({ "rows": "2", "more": has_more }));
            let lines = page["lines"].as_array().unwrap();
            ids.extend(lines.iter().map(|it| it["position"]["id"].as_str().unwrap()));
            let next =
                if place == "after_timestamp" { &page["timestamp"] } else { &lines[1]["cursor"] };
            from = format!("&{place}={}", next.as_str().unwrap());
        }
        assert_eq!(ids, expected, "{place}");
    }
}

#[test]
fn a_caller_that_sends_all_before_it_reads_is_told_why_its_body_was_not_read() {
    let (cluster, body) = (Cluster::start(), " ".repeat(20 << 20));
    for (role, expected) in [(Role::Payer, "invalid"), (Role::Auditor, "denied")] {
        let mut socket = connect(&cluster);
        socket.write_all(posting(&token(&cluster, role), "", &body).as_bytes()).unwrap();
        assert_eq!(status(&socket), expected);
    }
}

#[test]
fn a_caller_that_closes_its_sending_side_is_answered() {
    let cluster = Cluster::start();
    cluster.open(2, 100);
    for id in 0..10 {
        let mut socket = connect(&cluster);
        let request = posting(&token(&cluster, Role::Payer), "", &payment(id));
        socket.write_all(request.as_bytes()).unwrap();
        socket.shutdown(Shutdown::Write).unwrap();
        assert!(status(&socket).is_string());
    }
}

#[test]
fn a_caller_that_expects_it_is_told_to_continue() {
    let cluster = Cluster::start();
    cluster.open(2, 100);
    for caller in Caller::all(&cluster) {
        let mut curl = caller.curl("/v1/transfers");
        curl.args(["--include", "--header", "Expect: 100-continue", "--json", &payment(1)]);
        let said = String::from_utf8(curl.stdin(Stdio::null()).output().unwrap().stdout).unwrap();
        assert_eq!(said.split_whitespace().nth(1), Some("100"), "{said}");
        assert!(said.contains(r#""status":"#), "{said}");
    }
}

#[test]
fn a_partition_without_groups_has_no_watermark_ahead_of_true_time() {
    let mut layout = small();
    layout.shape.groups = Some(3);
    let cluster = Cluster::start_with(&layout);
    let [caller, ..] = Caller::all(&cluster);
    let (watermarks, is_over) = (AtomicU32::new(0), AtomicBool::new(false));
    let follow = || {
        let mut most_ahead = i64::MIN;
        while !is_over.load(Relaxed) {
            let mut curl = caller.curl("/v1/feed?partition=3&partitions=4");
            let mut curl = curl.args(["--max-time", "0.5"]).spawn().unwrap();
            let lines = BufReader::new(curl.stdout.take().unwrap()).lines();
            let events = lines.filter_map(|it| it.unwrap().parse::<Value>().ok());
            for event in events.filter(|it| it["cursor"].is_string()) {
                let now = UNIX_EPOCH.elapsed().unwrap().as_nanos() as i64;
                most_ahead = most_ahead.max(nanos(&event["timestamp"]) - now);
                watermarks.fetch_add(1, Relaxed);
            }
            curl.wait().unwrap();
        }
        most_ahead
    };
    // A node soon finds out that its clock has jumped, so several feeds try to meet that moment.
    let most_ahead = std::thread::scope(|scope| {
        let feeds = [(); 4].map(|()| scope.spawn(follow));
        let jumps = scope.spawn(|| {
            for _ in 0..12 {
                let before = watermarks.load(Relaxed);
                eventually("the feeds go on", || watermarks.load(Relaxed) > before + 100);
                cluster.run("fault node0 jump 5s").succeeds();
            }
        });
        let jumped = jumps.join();
        is_over.store(true, Relaxed);
        jumped.unwrap();
        feeds.map(|it| it.join().unwrap())
    });
    assert!(
        most_ahead.iter().all(|&it| it < 1_000_000_000),
        "they were ahead by {most_ahead:?} ns"
    );
}

#[test]
fn a_paused_node_starts_no_request_that_expired_in_its_socket() {
    let started = {
        let cluster = Cluster::start();
        cluster.open(2, 100);
        let (token, [caller, ..]) = (token(&cluster, Role::Payer), Caller::all(&cluster));
        // After a pause the node may refuse for its clock, which shows nothing.
        let is_started = |&id: &u64| {
            caller.post("/v1/transfers", &payment(0).parse().unwrap());
            let mut socket = connect(&cluster);
            socket.write_all(posting(&token, "", &payment(0)).as_bytes()).unwrap();
            status(&socket);
            cluster.fleet.pause("node0").unwrap();
            let request = posting(&token, "Meridian-Timeout-Ms: 500\r\n", &payment(id));
            socket.write_all(request.as_bytes()).unwrap();
            std::thread::sleep(Duration::from_millis(700));
            cluster.fleet.resume("node0").unwrap();
            status(&socket) == "confirmed"
        };
        (1..20).find(is_started)
    };
    assert_eq!(started, None, "it was started after its deadline");
}

/// The test is the proxy: it drops the first answer, and sends the request again. Any refusal of that try will do,
/// and one for lateness is steady.
#[test]
#[should_panic(expected = "a confirmed transfer is called refused")]
fn known_bug_a_proxy_that_retries_passes_on_the_refusal_of_its_second_try() {
    let second = {
        let cluster = Cluster::start();
        cluster.open(2, 100);
        let [caller, ..] = Caller::all(&cluster);
        let first = caller.post("/v1/transfers", &payment(1).parse().unwrap());
        assert_eq!(verdict(first), "200 confirmed");
        let mut socket = connect(&cluster);
        let request =
            posting(&token(&cluster, Role::Payer), "Meridian-Timeout-Ms: 1\r\n", &payment(1));
        let (head, body) = request.split_at(request.len() - 1);
        socket.write_all(head.as_bytes()).unwrap();
        std::thread::sleep(Duration::from_secs(2));
        socket.write_all(body.as_bytes()).unwrap();
        status(&socket)
    };
    assert_ne!(second, "refused", "a confirmed transfer is called refused");
}
