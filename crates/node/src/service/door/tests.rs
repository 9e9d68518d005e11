use std::collections::VecDeque;

use meridian_time::{Monotonic, Span};

use super::rule::{Conditions, Door, Kind, Pass};

/// A node that finishes its calls in order, ten each millisecond.
#[derive(Default)]
struct Node {
    door: Door,
    millis: i64,
    line: VecDeque<Pass>,
    has_spare_cpu: bool,
    /// One call in so many waits for a dead leader.
    stuck_one_in: Option<u64>,
    calls: u64,
    longest: usize,
    hint: Span,
}

impl Node {
    /// Each flow is a token, a kind and its calls in a millisecond. Returns the percentage of each that was let in.
    fn run<const N: usize>(&mut self, millis: u64, flows: [(u64, Kind, u64); N]) -> [u64; N] {
        let mut taken = [0; N];
        self.longest = 0;
        for _ in 0..millis {
            self.millis += 1;
            let now = Monotonic::ZERO + Span::from_millis(self.millis);
            let conditions =
                Conditions { is_short_of_cpu: !self.has_spare_cpu, round_trip: Span::ZERO };
            for (taken, (token, kind, calls)) in taken.iter_mut().zip(flows) {
                for _ in 0..calls {
                    self.calls += 1;
                    let entered = self.door.enter(now, kind, token, || conditions);
                    *taken += u64::from(entered.is_ok());
                    match entered {
                        Ok(_)
                            if self
                                .stuck_one_in
                                .is_some_and(|it| self.calls.is_multiple_of(it)) => {}
                        Ok(pass) => self.line.push_back(pass),
                        Err(hint) => self.hint = hint,
                    }
                }
            }
            self.longest = self.longest.max(self.line.len());
            for pass in self.line.drain(..self.line.len().min(10)) {
                self.door.finish(now, pass);
            }
        }
        std::array::from_fn(|at| 100 * taken[at] / (millis * flows[at].2))
    }
}

#[test]
fn a_surge_is_served_at_full_speed_with_a_short_line_and_leaves_nothing_behind() {
    let node = &mut Node::default();
    assert_eq!(node.run(1_000, [(1, Kind::Write, 5)]), [100]);
    node.run(2_000, [(1, Kind::Write, 30)]);
    assert!(node.longest <= 5_100, "{}", node.longest);
    assert_eq!(node.run(5_000, [(1, Kind::Write, 30)]), [33]);
    assert!(node.longest <= 2_000, "{}", node.longest);
    assert_eq!(node.hint, Span::from_millis(12_800));
    assert_eq!(node.run(1_000, [(1, Kind::Write, 5)]), [100]);
    assert!(node.line.is_empty());
}

#[test]
fn the_backlog_of_a_pause_is_not_let_in_whole() {
    let node = &mut Node::default();
    node.run(1_000, [(1, Kind::Write, 5)]);
    node.millis += 3_000;
    node.run(1, [(1, Kind::Write, 15_000)]);
    assert!(node.longest <= 2_000, "{}", node.longest);
    assert_eq!(node.hint, Span::from_millis(50));
}

#[test]
fn calls_that_wait_for_a_dead_leader_keep_out_no_others() {
    let node = &mut Node { stuck_one_in: Some(3), ..Node::default() };
    assert_eq!(node.run(5_000, [(1, Kind::Write, 12)]), [100]);
}

#[test]
fn a_line_of_which_no_call_ever_finishes_does_not_shut_the_door_for_good() {
    let node = &mut Node { stuck_one_in: Some(1), ..Node::default() };
    node.run(1_000, [(1, Kind::Write, 5)]);
    node.stuck_one_in = None;
    node.run(1_000, [(1, Kind::Write, 5)]);
    assert_eq!(node.run(1_000, [(1, Kind::Write, 5)]), [100]);
}

#[test]
fn a_node_that_is_slow_with_cpu_to_spare_leaves_it_to_admission() {
    let node = &mut Node { has_spare_cpu: true, ..Node::default() };
    assert_eq!(node.run(2_000, [(1, Kind::Write, 30)]), [100]);
}

#[test]
fn reads_give_way_to_writes_and_still_get_some_turns() {
    let (node, flows) = (&mut Node::default(), [(1, Kind::Read, 10), (1, Kind::Write, 20)]);
    node.run(5_000, flows);
    let [reads, writes] = node.run(5_000, flows);
    assert!(reads >= 1 && writes >= 45, "{reads} {writes}");
}

#[test]
fn a_light_token_is_spared_anothers_surge() {
    let (node, flows) = (&mut Node::default(), [(1, Kind::Write, 40), (2, Kind::Write, 2)]);
    assert_eq!(node.run(5_000, flows)[1], 100);
}
