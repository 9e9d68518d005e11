//! Time datagrams that go by the nodes' own links, to a master in a node that does not answer over UDP.
//!
//! Those links find a way round any cut, so a node reaches such a master wherever it reaches its peers. The datagrams
//! are the same, and as signed. Each still goes over UDP too, so the detour ends with the first answer from there.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use meridian_cluster::ClusterFile;
use meridian_model::NodeId;
use meridian_time::Monotonic;

use crate::os::counter::raw_counter;
use crate::os::socket::BUFFER_LEN;
use crate::os::worker::Bell;

/// A master that has left so many questions unanswered is silent.
const UNANSWERED_MAX: u8 = 2;
/// Two rounds of questions from the largest cluster.
const QUEUE_MAX: usize = 8_192;

/// The first byte of a frame, which the datagram follows.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Kind {
    QuestionOfClock,
    QuestionOfMaster,
    AnswerToClock,
    AnswerToMaster,
}

pub(crate) struct Relayed {
    pub from: NodeId,
    kind: Kind,
    pub bytes: Vec<u8>,
    /// On the raw counter.
    pub at: Monotonic,
}

/// The datagrams that wait for one thread.
#[derive(Default)]
pub(crate) struct Inbox(Mutex<(VecDeque<Relayed>, Option<Arc<Bell>>)>);

impl Inbox {
    pub fn wake_by(&self, bell: Arc<Bell>) {
        lock(&self.0).1 = Some(bell);
    }

    pub fn take(&self) -> Option<Relayed> {
        lock(&self.0).0.pop_front()
    }

    fn put(&self, relayed: Relayed) -> bool {
        let (queue, bell) = &mut *lock(&self.0);
        let bell = bell.as_ref().filter(|it| !it.stopping() && queue.len() < QUEUE_MAX);
        bell.inspect(|_| queue.push_back(relayed)).inspect(|it| it.ring()).is_some()
    }
}

type Carrier = Box<dyn Fn(NodeId, Vec<u8>) + Send + Sync>;

/// Between a node's links on one side, and its clock and master on the other.
#[derive(Default)]
pub struct Detours {
    carrier: OnceLock<Carrier>,
    /// The other nodes that run masters, by name.
    hosts: Mutex<BTreeMap<String, NodeId>>,
    pub(crate) for_clock: Inbox,
    pub(crate) for_master: Inbox,
}

impl Detours {
    /// `send` must not block. It takes only the first.
    pub fn carry_by(&self, send: impl Fn(NodeId, Vec<u8>) + Send + Sync + 'static) {
        let _ = self.carrier.set(Box::new(send));
    }

    /// Takes what another node's carrier was given, without blocking. Returns false if it is dropped.
    pub fn deliver(&self, from: NodeId, frame: &[u8]) -> bool {
        use Kind::*;
        let kinds = [QuestionOfClock, QuestionOfMaster, AnswerToClock, AnswerToMaster];
        let Some((&first, bytes)) = frame.split_first().filter(|it| it.1.len() < BUFFER_LEN) else {
            return false;
        };
        kinds.into_iter().find(|&it| it as u8 == first).is_some_and(|kind| {
            let inbox = if kind == AnswerToClock { &self.for_clock } else { &self.for_master };
            inbox.put(Relayed { from, kind, bytes: bytes.to_vec(), at: raw_counter() })
        })
    }

    pub(crate) fn follow(&self, cluster: &ClusterFile, me: &str) {
        let hosts = (0..).zip(&cluster.nodes).filter(|it| it.1.runs_a_master() && it.1.name != me);
        *lock(&self.hosts) = hosts.map(|(id, node)| (node.name.clone(), id)).collect();
    }

    pub(crate) fn host_of(&self, master: &str) -> Option<NodeId> {
        lock(&self.hosts).get(master).copied()
    }

    /// It does nothing for a separate master.
    pub(crate) fn ask(&self, master: &str, kind: Kind, question: &[u8]) {
        self.host_of(master).inspect(|&node| self.send(node, kind, question));
    }

    pub(crate) fn reply(&self, answer: &[u8], asked: &Relayed) {
        match asked.kind {
            Kind::QuestionOfClock => self.send(asked.from, Kind::AnswerToClock, answer),
            Kind::QuestionOfMaster => self.send(asked.from, Kind::AnswerToMaster, answer),
            Kind::AnswerToClock | Kind::AnswerToMaster => {}
        }
    }

    fn send(&self, to: NodeId, kind: Kind, datagram: &[u8]) {
        self.carrier.get().inspect(|send| send(to, [&[kind as u8], datagram].concat()));
    }
}

/// How many questions each master has left unanswered over UDP, by its place.
pub(crate) struct Silences(Vec<u8>);

impl Silences {
    pub fn new(masters: usize) -> Self {
        Self(vec![0; masters])
    }

    pub fn note_question(&mut self, master: usize) {
        self.0[master] = self.0[master].saturating_add(1);
    }

    pub fn note_answer(&mut self, master: usize) {
        self.0[master] = 0;
    }

    pub fn is_silent(&self, master: usize) -> bool {
        self.0[master] > UNANSWERED_MAX
    }

    pub fn answering(&self) -> usize {
        (0..self.0.len()).filter(|&it| !self.is_silent(it)).count()
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a clock thread panicked")
}

#[test]
fn only_so_many_frames_of_a_known_kind_and_length_wait_and_only_for_a_thread_that_runs() {
    let (detours, question) = (Detours::default(), [Kind::QuestionOfClock as u8, 7]);
    assert!(!detours.deliver(1, &question), "no master runs");
    let worker = crate::os::worker::Worker::spawn("idle", |_| {}).unwrap();
    detours.for_master.wake_by(worker.bell());
    for bad in [&[][..], &[4, 7], &[0; BUFFER_LEN + 1]] {
        assert!(!detours.deliver(1, bad));
    }
    assert_eq!((0..=QUEUE_MAX).filter(|_| detours.deliver(1, &question)).count(), QUEUE_MAX);
    assert_eq!(detours.for_master.take().unwrap().bytes, [7]);
    drop(worker);
    assert!(!detours.deliver(1, &question), "the master has ended");
}
