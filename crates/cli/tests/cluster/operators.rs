//! An operator's mistakes cost a node no more than any other caller's.

use meridian_api::{MESSAGE_BYTES_MAX, pb};
use meridian_cluster::Role;
use meridian_model::limits::CONNECTION_BYTES;
use prost::Message;

use crate::access::{call, token};
use crate::harness::{Cluster, eventually};
use crate::raw::*;

/// For the node's own work meanwhile, and for the allocator's.
const SLACK: usize = 64 << 20;

/// The most memory that node0 has had.
fn peak(cluster: &Cluster) -> usize {
    let status = format!("/proc/{}/status", cluster.fleet.process("node0").unwrap().pid);
    let status = std::fs::read_to_string(status).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<usize>().unwrap() << 10
}

#[test]
fn a_list_that_repeats_its_nodes_is_not_logged_whole() {
    let cluster = Cluster::start();
    let operator = token(&cluster, Role::Operator);
    let many = || vec![2; 1 << 20];
    let cut = pb::CutLinksRequest { drop_to: many(), drop_from: many(), ..Default::default() };
    call(&cluster, "/meridian.v1.Admin/CutLinks", Some(&operator), cut).unwrap();
    // A line may be written after the answer has left.
    let log = || std::fs::read_to_string(cluster.fleet.log_path("node0")).unwrap();
    eventually("the call is logged", || log().contains("to=[2] from=[2]"));
    let longest = log().lines().map(str::len).max().unwrap();
    assert!(longest < 2 << 10, "a line of {longest} bytes");
}

#[test]
fn files_that_are_offered_and_cancelled_do_not_pile_up() {
    let cluster = Cluster::start();
    // It takes longer to read than to send.
    let keys: String = (0..100_000).map(|key| format!("{key:x}=1\n")).collect();
    let text = keys + "#" + &"x".repeat(MESSAGE_BYTES_MAX - (1 << 20));
    let offer = message(&pb::OfferClusterFileRequest { text }.encode_to_vec());
    let head = head(&cluster, Role::Operator, "/meridian.v1.Admin/OfferClusterFile");
    let (before, mut raw) = (resident(&cluster), Raw::connect(&cluster, 65_535));
    for stream in streams(150) {
        raw.begin(stream, &head).and_then(|()| raw.data(stream, &offer)).unwrap();
        raw.send(&frame(DATA, END_STREAM, stream, &[])).and_then(|()| raw.settle()).unwrap();
        raw.send(&frame(RST_STREAM, 0, stream, &CANCEL)).unwrap();
    }
    let grown = peak(&cluster) - before;
    assert!(grown < CONNECTION_BYTES + SLACK, "one connection took {} MiB", grown >> 20);
}

#[test]
fn no_file_takes_more_memory_than_its_connection_may() {
    let cluster = Cluster::start();
    let (before, operator) = (resident(&cluster), token(&cluster, Role::Operator));
    let full = |unit: &str| unit.repeat((MESSAGE_BYTES_MAX - (16 << 10)) / unit.len());
    let dotted: String = (0..300).map(|key| format!("k{key}{}=1\n", ".a".repeat(70))).collect();
    let ours = cluster.fleet.cluster().to_text().unwrap();
    for text in [
        format!("a=[{}]", full("{a=1},")),
        full(&format!("[[pins]]\n{dotted}")),
        full("\n"),
        // Only its last check finds this one faulty, since there is no such group.
        ours.clone() + &full("[[pins]]\nepoch=0\ngroup=99\nnode=''\n"),
    ] {
        let (base, change) = (ours.clone(), Some(text.clone()));
        let vote =
            pb::VoteOnChangeRequest { node: 0, base, ballot: 1, change, ..Default::default() };
        _ = call(&cluster, "/meridian.v1.Admin/VoteOnChange", Some(&operator), vote);
        let offer = pb::OfferClusterFileRequest { text };
        call(&cluster, "/meridian.v1.Admin/OfferClusterFile", Some(&operator), offer).unwrap_err();
        let grown = peak(&cluster) - before;
        assert!(grown < CONNECTION_BYTES + SLACK, "reading one file took {} MiB", grown >> 20);
    }
    let offer = pb::OfferClusterFileRequest { text: ours };
    call(&cluster, "/meridian.v1.Admin/OfferClusterFile", Some(&operator), offer).unwrap();
}
