//! `meridian import`.

use serde_json::{Value, json};

use crate::harness::*;

/// Each row passes on all the money that the row before it brought, round wallets 1 to 6.
fn chain(rows: u64) -> String {
    let row = |id| format!("{id},{},{},100\r\n", id % 6 + 1, (id + 1) % 6 + 1);
    format!("\u{feff}id,from,to,amount\r\n{}", String::from_iter((0..rows).map(row)))
}

fn saved(cluster: &Cluster, name: &str, text: &str) -> String {
    std::fs::write(cluster.folder().join(name), text).unwrap();
    cluster.folder().join(name).display().to_string()
}

#[test]
fn an_import_that_is_killed_and_run_again_pays_each_row_once_and_in_order() {
    let cluster = Cluster::start();
    cluster.open(1, 100);
    cluster.run("open 2-6").succeeds();
    let file = saved(&cluster, "chain.CSV", &chain(600));
    let ids = || {
        let journal = cluster.run("journal --json --timeout 2m").json();
        let id = |commit: &Value| commit["id"].as_str().unwrap().parse::<u64>().unwrap();
        Vec::from_iter(journal["commits"].as_array().unwrap().iter().map(id))
    };
    let mut first = cluster.fleet.command("import").arg(&file).spawn().unwrap();
    eventually("some rows are paid", || !ids().is_empty());
    first.kill().unwrap();
    first.wait().unwrap();

    let report = cluster.run(&format!("import {file} --json --timeout 2m")).json();
    assert_eq!((&report["confirmed"], &report["problems"]), (&json!(600), &json!([])));
    assert_eq!(ids(), Vec::from_iter(0..600));
}

#[test]
fn nothing_is_sent_if_a_leg_contradicts_its_rows_currency() {
    let cluster = Cluster::start();
    cluster.run("open 1-2 --currency EUR --balance 10").succeeds();
    cluster.run("open 3-4 --currency USD --balance 10").succeeds();
    let import = |row: &str| {
        let text = format!("id,currency,legs\n1,eur,1:-1:EUR 2:1\n2,{row}\n");
        cluster.run(&format!("import {} --timeout 2m", saved(&cluster, "rows.csv", &text)))
    };
    for row in ["EUR,3:-5:USD 4:5:USD", "EUR,1:-2 2:2 3:-5:USD 4:5:USD"] {
        import(row).fails(2, "line 3: the row's currency is EUR");
    }
    assert_eq!(cluster.balances(&[1, 2, 3, 4]), [10; 4]);
    import(",1:-2:EUR 2:2:EUR 3:-5:USD 4:5:USD").succeeds();
    assert_eq!(cluster.balances(&[1, 2, 3, 4]), [7, 13, 5, 15]);
}

#[test]
fn rows_that_follow_an_invalid_one_on_its_wallets_wait_until_it_is_mended() {
    let cluster = Cluster::start();
    cluster.open(4, 10);
    let rows = [(1, 1, 9, 10), (2, 9, 2, 10), (3, 2, 1, 20), (4, 3, 4, 11), (5, 3, 4, 10)];
    let line = |(id, from, to, by): (u8, u8, u8, i8)| {
        json!({"id": id, "legs": [[from, -by], [to, by]]}).to_string()
    };
    let text = rows.map(line).join("\n");
    let import = format!("import {} --timeout 2m", saved(&cluster, "rows.jsonl", &text));
    let said = cluster.run(&import).fails(1, "1 confirmed, 1 declined, 1 failed, 2 not sent");
    assert!(said.contains("line 1, id 1, invalid: wallet 9 does not exist"), "{said}");
    cluster.run("open 9").succeeds();
    cluster.run(&import).fails(1, "4 confirmed, 1 declined, 0 failed, 0 not sent");
    assert_eq!(cluster.balances(&[1, 2, 3, 4, 9]), [20, 0, 0, 20, 0]);

    let faulty = saved(&cluster, "faulty.csv", "id,from,to,amount\n6,1,2,5\n7,1,2,5.50\n");
    cluster.run(&format!("import {faulty}")).fails(2, "line 3");
    assert_eq!(cluster.balances(&[1]), [20]);
}
