//! Nothing but a quorum's honest master keeps order among masters that have no sources, which takes 3f+1 of them.

use std::path::Path;

use meridian_cluster::{Change, ClusterFile, LocalLayout, Shape};

fn found(masters: u16, liars: u32, has_sources: bool) -> ClusterFile {
    let mut shape = Shape::default();
    shape.settings.liars = liars;
    let like = LocalLayout { shape, nodes: 4, masters, lanes: 1 }.found(Path::new("."), 1000);
    let references = if has_sources { like.references } else { vec![] };
    let cluster = ClusterFile::found(Path::new("."), shape, references, like.masters, like.nodes);
    cluster.validate().unwrap();
    cluster
}

fn in_nodes(cluster: &ClusterFile) -> Vec<&str> {
    cluster.masters_to_ask(0).filter(|it| it.is_in_node).map(|it| &*it.name).collect()
}

#[test]
fn nodes_make_up_the_number_of_separate_masters_that_have_no_sources() {
    assert_eq!(in_nodes(&found(3, 1, false)), ["node0"]);
    assert_eq!(in_nodes(&found(5, 2, false)), ["node0", "node1"]);
    for enough in [found(4, 1, false), found(1, 0, false), found(3, 1, true)] {
        assert!(in_nodes(&enough).is_empty());
    }
}

#[test]
fn such_a_master_leaves_a_retired_node() {
    let first = found(3, 1, false);
    let mut cluster =
        first.with(&Change { retire: vec!["node0".into()], ..Change::default() }).unwrap();
    cluster = cluster.with(&cluster.whole_move_of_masters(|_| true).unwrap()).unwrap();
    assert_eq!(in_nodes(&cluster), ["node1"]);
    first.check_change_of_masters(&cluster).unwrap();
}
