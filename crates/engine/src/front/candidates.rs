//! Whom a lane asks to be its witness, and whom next when that one is slow.
//!
//! A few near nodes share the work. But all of them may be down or not yet started. So once they
//! have long been silent, each pass over them ends with whoever was last heard from, and with one
//! more of all the rest. In the end every node on another machine is asked. That must not come
//! sooner, since each new witness costs a connection, and slow ones may only be short of CPU.

use meridian_model::{Endpoint, NodeId, Topology};
use rustc_hash::FxHashMap;

const NEAR_WITNESSES: usize = 4;
/// Asked only when the near ones fail: a stamp from afar is slow, but better than none.
const FAR_WITNESSES: usize = 2;

pub struct Candidates {
    /// Nearest first.
    usual: Vec<Endpoint>,
    rest: Vec<Endpoint>,
    /// How far the present pass over the usual ones has come, and all the passes over the rest.
    step: usize,
    rest_asked: usize,
}

impl Candidates {
    /// Takes the nodes that follow `me` in the ring, so that each is asked by as many as it asks.
    /// A machine's second node comes after every other machine's first.
    pub fn new(topology: &Topology, me: Endpoint) -> Self {
        let (nodes, mine) = (&topology.nodes, &topology.nodes[usize::from(me.node)]);
        let ring = (1..nodes.len()).map(|step| (usize::from(me.node) + step) % nodes.len());
        let mut seen = FxHashMap::<_, usize>::default();
        let mut others: Vec<_> = (ring.filter(|&node| nodes[node].machine != mine.machine))
            .map(|node| {
                let count = seen.entry((nodes[node].machine, nodes[node].retired)).or_default();
                *count += 1;
                (nodes[node].retired, *count, node)
            })
            .collect();
        others.sort_by_key(|&(retired, count, _)| (retired, count));
        let mut take = |is_near: bool, most: usize| {
            let suits = |&mut (retired, _, node): &mut (bool, usize, usize)| {
                !retired && (nodes[node].region == mine.region) == is_near
            };
            others.extract_if(.., suits).take(most).collect::<Vec<_>>()
        };
        let mut usual = [take(true, NEAR_WITNESSES), take(false, FAR_WITNESSES)].concat();
        if usual.is_empty() {
            usual.extend(others.pop());
        }
        let endpoint = |(_, _, node): (bool, usize, usize)| Endpoint {
            node: node as NodeId,
            lane: me.lane % nodes[node].lanes,
        };
        Self {
            usual: usual.into_iter().map(endpoint).collect(),
            rest: others.into_iter().map(endpoint).collect(),
            step: 0,
            rest_asked: 0,
        }
    }

    /// `None` if the whole cluster is one machine.
    pub fn first(&self) -> Option<Endpoint> {
        self.usual.first().copied()
    }

    pub fn usual(&self) -> &[Endpoint] {
        &self.usual
    }

    /// The next to try in place of `slow`. That is tried again at the end of each pass, since it may
    /// only have had no reading for a moment, and be the only one in reach.
    pub fn next(&mut self, slow: Endpoint, widely: bool, last_heard: Option<Endpoint>) -> Endpoint {
        for _ in 0..self.usual.len() + 3 {
            let step = self.step;
            self.step = (step + 1) % (self.usual.len() + 3);
            let next = match step.checked_sub(self.usual.len()) {
                None => Some(self.usual[step]),
                Some(2) => return slow,
                Some(_) if !widely => None,
                Some(0) => last_heard.filter(|heard| !self.usual.contains(heard)),
                Some(_) => self.next_of_the_rest(),
            };
            if let Some(next) = next.filter(|&next| next != slow) {
                return next;
            }
        }
        slow
    }

    pub fn next_of_the_rest(&mut self) -> Option<Endpoint> {
        self.rest_asked += 1;
        self.rest.get((self.rest_asked - 1) % self.rest.len().max(1)).copied()
    }

    /// A near one has answered, so the next search begins with the nearest again.
    pub fn start_over(&mut self) {
        self.step = 0;
    }
}
