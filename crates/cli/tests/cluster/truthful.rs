//! Commands and the console claim no more than they know.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use meridian_cluster::Role;
use serde_json::Value;

use crate::access::{curl, token};
use crate::harness::Cluster;
use crate::observe::{document_at, once_it_shows};

#[test]
fn a_statement_that_its_limit_cuts_short_is_complete_only_below_the_next_line() {
    let cluster = Cluster::start();
    cluster.open(2, 100);
    (1..=4).for_each(|id| _ = cluster.pay(id, &[(1, -1), (2, 1)]));
    let first = cluster.run("statement 1 --limit 2 --json").json();
    let after = first["time"].as_str().unwrap();
    let second = cluster.run(&format!("statement 1 --limit 2 --after {after} --json")).json();
    let rows = [&first, &second].into_iter().flat_map(|it| it["postings"].as_array().unwrap());
    assert_eq!(Vec::from_iter(rows.map(|it| it["id"].as_str().unwrap())), ["1", "2", "3", "4"]);
    assert_eq!([&first["more"], &second["more"]], [true, false]);
    for flag in ["--limit", "--newest"] {
        assert!(!cluster.run(&format!("statement 1 {flag} 3")).succeeds().contains("complete"));
        assert!(cluster.run(&format!("statement 1 {flag} 4")).succeeds().contains("complete"));
    }
}

#[test]
fn a_closed_wallet_is_not_called_open() {
    let cluster = Cluster::start();
    cluster.run("open 5").succeeds();
    cluster.run("wallet close 5 --id 1").succeeds();
    let said = cluster.run("open 5").succeeds();
    assert!(!said.contains("open") && said.contains("unchanged"), "{said}");
}

#[test]
fn the_time_of_a_decline_is_a_date_too_which_seen_takes_back() {
    let cluster = Cluster::start();
    cluster.open(2, 0);
    let told = cluster.run("transfer --id 1 1:-5 2:5 --json").0.stdout;
    let told: Value = serde_json::from_slice(&told).unwrap();
    let (time, feed) = (&told["time"], cluster.run("feed --until now --json").succeeds());
    assert!(feed.contains(&format!("\"declined_time\":{time}")), "{feed}");
    cluster.run(&format!("balance 1 --seen {}", time.as_str().unwrap())).succeeds();
    cluster.run("balance 1 --seen 5m-ago").fails(2, "earlier command");
}

#[test]
fn a_command_that_cannot_write_to_stderr_ends_with_its_own_code() {
    let cluster = Cluster::start();
    cluster.open(2, 0);
    let full = || std::fs::File::options().write(true).open("/dev/full").unwrap();
    for (name, flags, code) in [
        ("transfer", "--id 1 1:-5 2:5", 1),
        ("import", "no-such-file.csv", 2),
        ("token", "add shop --role payer", 0),
    ] {
        let ended = cluster.fleet.command(name).args(flags.split(' ')).stderr(full()).output();
        assert_eq!(ended.unwrap().status.code(), Some(code), "{name}");
    }
}

/// The server gives the page, and then hangs as a paused node does.
#[test]
fn the_console_says_when_its_own_node_hangs() {
    let cluster = Cluster::start();
    let token = token(&cluster, Role::Auditor);
    let get = |path| curl(&cluster, "https", path, &["--oauth2-bearer", &token]).1;
    // The image never comes, so the browser waits out its timeout. That ends a poll too, so the title keeps every verdict.
    let additions = "<img src=/image><script>new MutationObserver(() => \
        document.title += verdict.textContent).observe(verdict, {childList: true})</script>";
    let files = [
        ("GET / ", get("/") + additions),
        ("GET /console.js ", get("/console.js")),
        ("GET /console.css ", String::new()),
    ];
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/", server.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut caller in server.incoming().flatten() {
            let files = files.clone();
            std::thread::spawn(move || {
                let lines = BufReader::new(caller.try_clone()?).lines().map_while(Result::ok);
                let mut asked =
                    lines.filter_map(|line| files.iter().find(|it| line.starts_with(it.0)));
                asked.try_for_each(|(_, body)| {
                    write!(
                        caller,
                        "HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{body}",
                        body.len()
                    )
                })
            });
        }
    });
    once_it_shows(&["No news from this node: signal timed out"], || {
        document_at(&url, "--timeout=8000")
    });
}

#[test]
fn a_retry_that_only_adds_the_currency_is_not_told_to_use_a_new_id() {
    let cluster = Cluster::start();
    cluster.run("open 1-2 --currency EUR --balance 100").succeeds();
    cluster.run("transfer --id 1 1:-1 2:1").succeeds();
    let said = cluster.run("transfer --id 1 --currency EUR 1:-1 2:1").said();
    assert!(
        !said.contains("a new --id") && said.contains("pay twice"),
        "a new id is advised: {said}"
    );
}
