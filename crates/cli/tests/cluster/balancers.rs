//! Commands that can reach the cluster only at the address that they were given.

use std::process::Command;

use meridian_cluster::Role;
use meridian_fleet::Goal;

use crate::access::token;
use crate::harness::{BINARY, Ran};
use crate::hosts::{Hosts, OPERATOR, layout};

#[test]
fn bench_and_backup_keep_the_address_that_they_were_given() {
    let mut hosts = Hosts::start(&layout(3));
    // The file that node0 gives out has a name for each node that only others could use.
    let mut file = hosts.file("node0");
    file.nodes
        .iter_mut()
        .for_each(|it| (it.api.host, it.bind) = ("127.2.0.99".into(), "127.0.0.1".parse().ok()));
    hosts.host("node0").stop("node0").unwrap();
    hosts.give("node0", &file);
    hosts.boot("node0");
    hosts.wait_for(Goal::Whole);
    let run = |line: &str| {
        let mut command = Command::new(BINARY);
        command.env("MERIDIAN_CLUSTER", hosts.file(OPERATOR).nodes[0].api.to_string());
        command.env("MERIDIAN_CA", hosts.home(OPERATOR).join("secrets/ca.pem"));
        command.env("MERIDIAN_TOKEN", token(&hosts.cluster, Role::Operator));
        Ran(command.args(line.split(' ')).output().unwrap()).succeeds()
    };
    run("bench --workload peak --rate 50 --seconds 1 --warmup 0 --wallets 100");
    run("bench --workload peak --rate 50 --seconds 1 --warmup 0 --wallets 100 --callers 2");
    run(&format!("backup --to {}", hosts.home("backup").display()));
}
