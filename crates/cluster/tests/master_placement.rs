//! Where the masters in the nodes go, and that a cluster survives what it is said to.

use std::collections::BTreeSet;

use meridian_clock::Quorums;
use meridian_cluster::{Change, ClusterFile, Edit, Node, REPLICAS, Shape, Source};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

fn node(index: usize, region: u16, zone: Option<char>, source: usize) -> Node {
    Node {
        zone: zone.map(String::from),
        source: Source::ntp_server(&format!("ntp{source}")).ok(),
        ..Node::on(&format!("node{index}"), region, &format!("host{index}"), 7400)
    }
}

/// A node for each letter, in that zone and with a source of its own. A dash is no zone.
fn in_zones(first: usize, zones: &str) -> Vec<Node> {
    let nodes = (first..).zip(zones.chars());
    nodes.map(|(it, zone)| node(it, 0, (zone != '-').then_some(zone), it)).collect()
}

fn found(nodes: Vec<Node>, replicas: u32, liars: u32) -> ClusterFile {
    let regions = nodes.iter().map(|it| u32::from(it.region) + 1).max().unwrap();
    let mut shape = Shape { regions, replicas, shards: 12, groups: Some(12), ..Shape::default() };
    shape.settings.liars = liars;
    ClusterFile::found(".".as_ref(), shape, vec![], vec![], nodes)
}

fn has_time(file: &ClusterFile, region: u16, serves: impl Fn(&str) -> bool) -> bool {
    let quorum = Quorums::new(file.masters_to_ask(region).count(), file.settings.liars as usize);
    file.masters_to_ask(region).filter(|it| serves(&it.name)).count() >= quorum.time
}

/// Takes every step that can be taken while the `silent` do not serve. Each must keep the time, and move one master.
fn moved(mut file: ClusterFile, silent: &[&str]) -> ClusterFile {
    let serves = |name: &str| !silent.contains(&name);
    loop {
        let step = file.next_step_of(&file.move_of_masters(|_| true, |_| false), serves);
        if step == Change::default() {
            return file;
        }
        let next = file.with(&step).unwrap();
        for region in next.active_regions() {
            let [before, after] = [&file, &next]
                .map(|it| BTreeSet::from_iter(it.masters_in(region).map(|it| &it.name)));
            assert!(before.symmetric_difference(&after).count() <= 1, "{step:?}");
            assert!(
                has_time(&next, region, serves) || !has_time(&file, region, serves),
                "{step:?}"
            );
        }
        file = next;
    }
}

fn names(file: &ClusterFile) -> Vec<&str> {
    file.masters.iter().map(|it| &*it.name).collect()
}

fn recount(replicas: u32) -> Change {
    Change { edits: vec![Edit::new(REPLICAS, replicas)], ..Change::default() }
}

#[test]
fn three_equal_zones_get_masters_that_do_without_any_one() {
    for (liars, masters) in [(1, 6), (2, 9)] {
        let file = found(in_zones(0, "abcabcabc"), 3, liars);
        assert_eq!(file.masters.len(), masters);
        assert!(file.tolerance().to_string().contains("without any one zone"));
    }
}

#[test]
fn a_zone_that_would_stop_the_time_is_named() {
    let said = found(in_zones(0, "abcabca"), 3, 2).tolerance().to_string();
    assert!(
        said.ends_with("zone a of region 0, 12 groups stop. It has too many of the time masters.")
    );
}

#[test]
fn masters_leave_the_first_zone_when_others_are_added() {
    let first = found(in_zones(0, "aaaa"), 3, 1);
    let grown = first.with(&first.adding(in_zones(4, "bcdbcd"))).unwrap();
    assert_eq!(names(&grown), names(&first), "only a step moves a master");
    assert!(grown.tolerance().zones[0].stops_the_time);
    assert!(moved(grown, &[]).tolerance().zones.iter().all(|it| it.groups_stopped == 0));
}

#[test]
fn more_replicas_get_more_masters_and_are_not_said_to_survive_more_until_then() {
    let first = found(in_zones(0, "---"), 3, 1);
    let grown = first.with(&first.adding(in_zones(3, "---"))).unwrap().with(&recount(6)).unwrap();
    assert!(grown.tolerance().to_string().contains("the loss of 2 machines can stop the time"));
    assert_eq!(moved(grown, &[]).tolerance().machines_down, 2);
}

#[test]
fn a_cluster_that_can_heal_has_masters_for_the_loss_after_that() {
    let file = found(in_zones(0, "------"), 3, 1);
    assert_eq!(file.tolerance_of_nodes(|it| it.name != "node0").machines_down, 1);
}

#[test]
fn a_new_node_that_shares_a_source_gets_no_master_unless_all_share_one() {
    let grown = |first: ClusterFile| {
        moved(first.with(&first.adding(vec![first.next_node(0, "new")])).unwrap(), &[])
            .masters
            .len()
    };
    assert_eq!(grown(found(in_zones(0, "---"), 3, 1)), 3);
    assert_eq!(grown(found((0..3).map(|it| node(it, 0, None, 0)).collect(), 3, 1)), 4);
}

#[test]
fn no_step_counts_a_master_that_does_not_serve_or_stops_one_that_is_needed() {
    let first = found(in_zones(0, "---"), 3, 1);
    let change =
        Change { add: in_zones(3, "-"), retire: vec!["node2".into()], ..Change::default() };
    let replaced = first.with(&change).unwrap();
    assert_eq!(names(&moved(replaced.clone(), &["node2", "node3"])), names(&first));
    assert_eq!(names(&moved(replaced, &["node2"])), ["node0", "node1", "node3"]);

    let first = found(in_zones(0, "------"), 3, 1);
    let drained =
        first.with(&Change { retire: vec!["node5".into()], ..Change::default() }).unwrap();
    assert!(names(&moved(drained, &["node0", "node1"])).contains(&"node5"));
}

fn random_node(rng: &mut impl Rng, index: usize, region: u16, kinds: [usize; 2]) -> Node {
    let zone = b"abcd"[..kinds[0]].choose(rng).map(|&it| char::from(it));
    let new = node(index, region, zone, rng.random_range(0..kinds[1]));
    // Some share a machine, which is then in one zone.
    match rng.random_ratio(1, 8) {
        true => Node { machine: format!("big{region}{}", zone.unwrap_or('x')), ..new },
        false => new,
    }
}

/// Whether every group has a quorum of replicas that are up and have the time, and a quorum of regions has it.
fn pays_without(file: &ClusterFile, placement: &[Vec<u16>], lost: &[&str]) -> bool {
    let is_up = |name: &str| !lost.contains(&&*file.node(name).unwrap().1.machine);
    let is_well = |id: &&u16| {
        let node = &file.nodes[usize::from(**id)];
        is_up(&node.name) && has_time(file, node.region, is_up)
    };
    let regions = BTreeSet::from_iter(file.active_nodes().map(|it| it.1.region));
    let has_time = Vec::from_iter(regions.iter().map(|&it| has_time(file, it, is_up)));
    let votes = 2 * has_time.iter().filter(|&&it| it).count() + usize::from(has_time[0]);
    votes > regions.len()
        && placement.iter().all(|it| 2 * it.iter().filter(is_well).count() > it.len())
}

fn subsets<'a>(of: &[&'a str], size: usize) -> Vec<Vec<&'a str>> {
    let beginning_at = |at: usize| {
        subsets(&of[at + 1..], size - 1).into_iter().map(move |it| [&[of[at]], &it[..]].concat())
    };
    if size == 0 { vec![vec![]] } else { (0..of.len()).flat_map(beginning_at).collect() }
}

/// What is said must be true, and be all that is true.
fn check_tolerance(file: &ClusterFile, seed: u64) {
    let said = file.tolerance();
    let placement = Vec::from_iter(file.topology().placement.into_iter().map(|it| it.wanted));
    let machines = Vec::from_iter(BTreeSet::from_iter(file.nodes.iter().map(|it| &*it.machine)));
    let bears = |down| subsets(&machines, down).iter().all(|it| pays_without(file, &placement, it));
    assert!(bears(said.machines_down) && !bears(said.machines_down + 1), "seed {seed}: {said}");
    let pays_without_all = |is_lost: &dyn Fn(&Node) -> bool| {
        let lost = file.nodes.iter().filter(|it| is_lost(it)).map(|it| &*it.machine);
        pays_without(file, &placement, &Vec::from_iter(lost))
    };
    for loss in &said.zones {
        let pays = pays_without_all(&|it| {
            it.region == loss.region && file.zone_of(it) == Some(&loss.zone)
        });
        assert_eq!(pays, loss.groups_stopped == 0, "seed {seed}: {loss:?}");
    }
    for loss in &said.regions {
        assert_eq!(
            pays_without_all(&|it| it.region == loss.region),
            loss.groups_stopped == 0,
            "seed {seed}"
        );
    }
}

#[test]
fn random_shapes_and_histories_survive_just_what_they_are_said_to() {
    let (mut checked, mut limited) = (0, 0);
    for seed in 0..300 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (regions, kinds) = (
            *[1, 1, 2, 3].choose(rng).unwrap(),
            [rng.random_range(0..=4), rng.random_range(1..=12)],
        );
        let count = rng.random_range(3 * usize::from(regions)..=11);
        let nodes = (0..count).map(|it| random_node(rng, it, it as u16 % regions, kinds)).collect();
        let mut file = found(nodes, rng.random_range(3..=7), rng.random_range(0..=2));
        if file.validate().is_err() {
            continue;
        }
        assert_eq!(file.move_of_masters(|_| true, |_| false), Change::default(), "seed {seed}");
        for _ in 0..4 {
            check_tolerance(&file, seed);
            (checked, limited) =
                (checked + 1, limited + usize::from(file.tolerance().is_limited_by_masters));
            let some = file.nodes.choose(rng).unwrap().clone();
            let change = match rng.random_range(0..3) {
                0 => file.adding(vec![random_node(rng, file.nodes.len(), some.region, kinds)]),
                1 => Change { retire: vec![some.name], ..Change::default() },
                _ => recount(rng.random_range(3..=7)),
            };
            let Ok(next) = file.with(&change) else { continue };
            check_tolerance(&next, seed);
            let silent = file.nodes.choose_multiple(rng, 2).map(|it| &*it.name);
            let next = moved(next, &Vec::from_iter(silent));
            check_tolerance(&next, seed);
            file = moved(next, &[]);
            assert_eq!(file.move_of_masters(|_| true, |_| false), Change::default(), "seed {seed}");
        }
    }
    assert!(
        checked > 400 && limited > 10,
        "{checked} were checked, and {limited} limited by masters"
    );
}

#[test]
fn a_node_whose_master_has_left_runs_one_again_when_that_survives_more() {
    let mut shape = meridian_cluster::Shape::default();
    shape.settings.liars = 1;
    let layout = meridian_cluster::LocalLayout { shape, nodes: 4, masters: 0, lanes: 1 };
    let mut files = vec![layout.found(std::path::Path::new("."), 1000)];
    let mut apply = |change: &dyn Fn(&ClusterFile) -> Change| {
        let (last, first) = (files.last().unwrap().clone(), &files[0]);
        let next = last.with(&change(&last)).unwrap();
        assert_eq!(next.change_in(next.epoch).describe(), change(&last).describe());
        let parsed = ClusterFile::parse(&next.to_text().unwrap(), &next.path).unwrap();
        assert_eq!(first.extended_by(&parsed).unwrap().masters, next.masters);
        assert_eq!(last.extended_by(&parsed).unwrap().nodes, next.nodes);
        files.push(next.clone());
        next
    };
    for _ in 0..2 {
        let without = apply(&|it| it.move_of_masters(|node| node != 0, |node| node == 0));
        assert!(without.masters.len() == 3 && !without.is_learner(&without.nodes[0]));
        let edits = vec![meridian_cluster::Edit::making_a_learner("node0")];
        let learning = apply(&|_| Change { edits: edits.clone(), ..Change::default() });
        assert_eq!(learning.counting_learners(|_| true).masters.len(), 4);
        assert_eq!(apply(&|it| it.move_of_masters(|_| true, |_| false)).masters.len(), 4);
    }
    let mut edited = files.pop().unwrap();
    edited.nodes[0].master_again.truncate(1);
    assert!(files.pop().unwrap().extended_by(&edited).is_err(), "its history was rewritten");
}
