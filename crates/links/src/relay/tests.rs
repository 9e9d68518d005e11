//! Routers joined by links that take no time, some of which silently lose everything.

use std::collections::BTreeSet;

use super::*;

struct Net {
    routers: Vec<Router>,
    cut: BTreeSet<(NodeId, NodeId)>,
    /// Frames that lanes sent, at each link that they crossed, and signals likewise.
    hops: usize,
    signals: usize,
}

impl Net {
    fn new(nodes: NodeId, regions: u16, direct_peers_max: usize) -> Self {
        let regions = Vec::from_iter((0..nodes).map(|node| Some(node % regions)));
        let router = |me| {
            let mut router = Router::default();
            router.lay_out(me, relays(&regions, me, direct_peers_max));
            router
        };
        let routers = (0..nodes).map(router).collect();
        let mut net = Self { routers, cut: BTreeSet::new(), hops: 0, signals: 0 };
        net.run(RECEIPT_TICKS + 1, &[]);
        net
    }

    fn router(&mut self, node: NodeId) -> &mut Router {
        &mut self.routers[usize::from(node)]
    }

    fn write(&mut self, from: NodeId, to: NodeId, has_frames: bool) -> bool {
        let has_receipt = self.router(from).take_receipt(to);
        let passes = !self.cut.contains(&(from, to));
        if passes {
            self.router(from).connected(to);
            self.router(to).connected(from);
            self.router(to).read(from, has_receipt, has_frames);
        }
        passes
    }

    /// Returns whether it arrived.
    fn carry(&mut self, path: [NodeId; 3], mut way: RelayHeader, signal: Option<Signal>) -> bool {
        let [from, mut next, to] = path;
        let mut at = from;
        loop {
            *if signal.is_some() { &mut self.signals } else { &mut self.hops } += 1;
            if !self.write(at, next, true) {
                return false;
            } else if next == to {
                let answer = signal.and_then(|signal| self.router(to).hear(at, from, signal));
                answer.inspect(|&errand| self.perform(to, at, errand));
                return true;
            }
            (at, next) = (next, self.router(next).route(at, to, &mut way));
        }
    }

    fn perform(&mut self, node: NodeId, neighbour: NodeId, errand: LinkAction) {
        match errand {
            LinkAction::Write => _ = self.write(node, neighbour, false),
            LinkAction::Signal { to, way, signal } => {
                self.carry([node, neighbour, to], way, Some(signal));
            }
            LinkAction::HangUp => {}
        }
    }

    /// Each pair sends a frame in each tick. Returns how many were lost.
    fn run(&mut self, ticks: u32, pairs: &[(NodeId, NodeId, bool)]) -> usize {
        let mut lost = 0;
        for _ in 0..ticks {
            for &(from, to, is_urgent) in pairs {
                let mut way = RelayHeader::new(is_urgent);
                let next = self.router(from).route(from, to, &mut way);
                lost += usize::from(!self.carry([from, next, to], way, None));
            }
            for node in 0..self.routers.len() as NodeId {
                let errands = self.router(node).tick();
                errands.into_iter().for_each(|(peer, errand)| self.perform(node, peer, errand));
            }
        }
        lost
    }

    fn detours(&self) -> usize {
        self.routers.iter().map(|router| router.detours().count()).sum()
    }
}

fn everyone(nodes: NodeId, is_urgent: bool) -> Vec<(NodeId, NodeId, bool)> {
    let pairs = (0..nodes).flat_map(|a| (0..nodes).map(move |b| (a, b, is_urgent)));
    pairs.filter(|(a, b, _)| a != b).collect()
}

#[test]
fn any_one_link_may_be_cut_either_way_at_any_size_and_is_used_again_once_healed() {
    for (nodes, regions, direct_peers_max) in [(3, 1, 63), (3, 3, 63), (11, 1, 2), (14, 3, 2)] {
        let usual = everyone(nodes, false);
        for (&(a, b, _), both_ways) in usual.iter().flat_map(|it| [(it, false), (it, true)]) {
            let mut net = Net::new(nodes, regions, direct_peers_max);
            let pairs = [&usual[..], &[(a, b, true), (b, a, true)]].concat();
            net.run(10, &pairs);
            assert_eq!((net.run(10, &pairs), net.detours()), (0, 0));

            net.cut.extend([(a, b), if both_ways { (b, a) } else { (a, b) }]);
            assert!(net.run(LATE_TICKS + 3, &pairs) > 0);
            assert_eq!(net.run(2 * HANG_UP_TICKS, &pairs), 0, "{a} to {b} of {nodes}");
            assert!(net.router(a).detours().map(|it| it.0).eq([b]));

            net.cut.clear();
            assert_eq!((net.run(RETRY_TICKS + RECEIPT_TICKS, &pairs), net.detours()), (0, 0));
        }
    }
}

#[test]
fn frames_go_round_a_ring_in_which_each_node_reaches_only_two() {
    for nodes in 4..=9 {
        let (mut net, pairs) = (Net::new(nodes, 1, 63), everyone(nodes, true));
        net.run(10, &pairs);
        let apart =
            |&&(a, b, _): &&(NodeId, NodeId, bool)| ![1, nodes - 1].contains(&a.abs_diff(b));
        net.cut.extend(pairs.iter().filter(apart).map(|&(a, b, _)| (a, b)));
        net.run(LATE_TICKS + 4, &pairs);
        assert_eq!(net.run(2 * HANG_UP_TICKS, &pairs), 0, "{nodes} nodes");
    }
}

#[test]
fn a_detour_that_fails_further_on_is_replaced() {
    let (mut net, pairs) = (Net::new(4, 1, 63), everyone(4, true));
    net.run(10, &pairs);
    net.cut.insert((0, 1));
    net.run(20, &pairs);
    let (_, through) = net.router(0).detours().next().unwrap();
    net.cut.insert((through, 1));
    net.run(3 * LATE_TICKS, &pairs);
    assert_eq!(net.run(100, &pairs), 0);
}

#[test]
fn frames_do_not_go_round_in_search_of_a_dead_node_and_the_seeking_ends() {
    let (mut net, pairs) = (Net::new(9, 1, 63), everyone(9, true));
    net.run(10, &pairs);
    assert_eq!(net.signals, 0);
    net.cut.extend((1..9).flat_map(|node| [(0, node), (node, 0)]));
    net.hops = 0;
    net.run(100, &pairs);
    assert_eq!((net.hops, net.detours()), (100 * pairs.len(), 0));
    net.run(10 * RETRY_TICKS, &[]);
    net.signals = 0;
    net.run(10 * RETRY_TICKS, &[]);
    assert_eq!(net.signals, 0);
}

/// Every link of these nodes loses everything.
fn links_of(dead: &[NodeId], nodes: NodeId) -> impl Iterator<Item = (NodeId, NodeId)> {
    dead.iter().flat_map(move |&it| (0..nodes).flat_map(move |other| [(it, other), (other, it)]))
}

/// One costs only the time in which a link is found late. More may cost a hang-up, and a spare's turn to be tried.
#[test]
fn whichever_nodes_die_the_living_reach_each_other_and_then_go_back_to_their_hubs() {
    let (nodes, all) = (18, everyone(18, false));
    let ones = (0..nodes).map(|it| (vec![it], LATE_TICKS + 1));
    let twos = all.iter().filter(|it| it.0 < it.1).map(|it| vec![it.0, it.1]);
    let hubs = [vec![0, 6, 12], vec![0, 1, 6, 7, 12, 13]];
    for (dead, pause) in ones.chain(twos.chain(hubs).map(|it| (it, HANG_UP_TICKS + 4 * LATE_TICKS)))
    {
        let mut net = Net::new(nodes, 2, 2);
        net.run(10 * SHORTCUT_TICKS, &[]);
        net.hops = 0;
        assert_eq!(net.run(1, &all), 0);
        let usual_hops = net.hops;

        net.cut.extend(links_of(&dead, nodes));
        let is_alive = |it: &(NodeId, NodeId, bool)| !dead.contains(&it.0) && !dead.contains(&it.1);
        let living = Vec::from_iter(all.iter().copied().filter(is_alive));
        net.run(pause, &living);
        assert_eq!(net.run(HANG_UP_TICKS, &living), 0, "without {dead:?}");

        net.cut.clear();
        net.run(2 * RETRY_TICKS, &all);
        net.hops = 0;
        assert_eq!((net.run(1, &all), net.hops), (0, usual_hops), "after {dead:?}");
    }
}

#[test]
fn a_node_whose_relays_are_down_makes_links_slowly_and_closes_them_once_idle() {
    let (mut net, me) = (Net::new(100, 1, 63), 7);
    let usual = net.router(me).connected_peers();
    let (relays, others): (Vec<_>, Vec<_>) = (0..100).partition(|node| node % 20 < 2);
    let pairs = Vec::from_iter(others.iter().filter(|&&to| to != me).map(|&to| (me, to, false)));
    net.cut.extend(links_of(&relays, 100));

    net.run(10 * SHORTCUT_TICKS, &pairs);
    let tried = net.router(me).links.iter().flatten().filter(|link| link.is_shortcut).count();
    assert!(tried == 10 && net.router(me).connected_peers() <= 10, "spare relays count too");
    net.run(100 * SHORTCUT_TICKS, &pairs);
    assert_eq!((net.run(10, &pairs), net.router(me).connected_peers()), (0, pairs.len()));

    net.cut.clear();
    assert_eq!(net.run(2 * IDLE_TICKS, &pairs), 0);
    assert_eq!((net.router(me).connected_peers(), net.detours()), (usual, 0));
}

#[test]
fn a_link_to_no_usual_relay_is_not_idle_while_frames_come_by_it() {
    let mut net = Net::new(100, 1, 63);
    let usual = net.router(0).connected_peers();
    net.router(0).connected(55);
    for has_frames in [true, false] {
        for _ in 0..=IDLE_TICKS {
            net.router(0).read(55, false, has_frames);
            net.router(0).take_receipt(55);
            net.run(1, &[]);
        }
        assert_eq!(net.router(0).connected_peers(), usual + usize::from(has_frames));
    }
}

/// Node 0 of 600, whose first ten neighbours are well. The other forty take 3 s for a receipt, on any connection.
/// Returns its hang-ups and its seeks in each of two minutes.
fn beside_slow_neighbours() -> [(usize, usize); 2] {
    let mut router = Router::default();
    router.lay_out(0, relays(&[Some(0); 600], 0, DIRECT_PEERS_MAX));
    let mut waited = [0; 51];
    [(); 2].map(|()| {
        let (mut hang_ups, mut seeks) = (0, 0);
        for _ in 0..1_200 {
            for peer in 1..=50 {
                let waited = &mut waited[usize::from(peer)];
                if *waited == 0 {
                    router.connected(peer);
                }
                router.route(0, peer, &mut RelayHeader::new(true));
                *waited = (*waited + 1) % if peer <= 10 { 1 } else { 60 };
                router.read(peer, *waited == 0, false);
            }
            for (peer, errand) in router.tick() {
                match errand {
                    LinkAction::HangUp => (hang_ups, waited[usize::from(peer)]) = (hang_ups + 1, 0),
                    LinkAction::Signal { signal: Signal::Seek { .. }, .. } => seeks += 1,
                    _ => {}
                }
            }
        }
        (hang_ups, seeks)
    })
}

#[test]
fn a_node_does_not_go_on_hanging_up_on_neighbours_that_are_only_slow() {
    assert_eq!(beside_slow_neighbours().map(|it| it.0), [40, 0]);
}

#[test]
fn a_node_seeks_no_more_for_having_many_slow_neighbours() {
    let [_, (_, seeks)] = beside_slow_neighbours();
    assert!(seeks <= 1_201 * SEEKS_EARNED, "{seeks}");
}
