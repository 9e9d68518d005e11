//! Strangers share one thread, and take turns at it.
//!
//! A crowd can open its connections at leisure and then make them all ready at once. If each were
//! a task in the thread's queue, every step of a newcomer's handshake would wait for all of them.
//! So they wait in lines, by address and by how far they have come, and only one of each line is
//! in the queue.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::task::{Poll, Waker};

use parking_lot::Mutex;

use super::screen::Fingerprint;

/// Addresses that fall in one line wait for each other. More lines would make a round longer.
const LINES: usize = 32;
/// A line of so many is a flood, or a crowd that will take a while.
const CROWD: usize = 64;
/// A flood from an unfamiliar address is held back for the first part of each period. One that waits
/// for its connections then stalls for a second more, until TCP tries again. The period is no whole
/// number of seconds, so that an honest caller's tries do not all fall in the same part.
const HELD_MILLIS: u64 = 400;
const PERIOD_MILLIS: u64 = 1_700;

/// Familiar addresses have lines of their own, so that no flood from elsewhere shares theirs.
#[derive(Clone, Copy)]
pub struct Origin {
    pub address: IpAddr,
    pub is_familiar: bool,
    /// Only of one that came in a crowd from a familiar address.
    pub greeting: Option<Fingerprint>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// It is from a familiar address whose greetings were a crowd when it came.
    Queued,
    /// Its handshake has not been answered. That is the dearest step, and costs a caller nothing
    /// to ask for. The newest goes first: in a flood the oldest is about to lose its place anyway.
    Greeting,
    Plain,
    Costly,
}

#[derive(Default)]
struct Line {
    tickets: u64,
    waiting: BTreeMap<u64, Waker>,
    /// The ticket whose turn it is.
    called: Option<u64>,
}

/// Passes the turn on, or leaves the line, when it is dropped.
pub struct Ticket<'a> {
    line: &'a Mutex<Line>,
    number: u64,
    stage: Stage,
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        let line = &mut *self.line.lock();
        line.waiting.remove(&self.number);
        if line.called == Some(self.number) {
            let next = match self.stage {
                Stage::Greeting => line.waiting.pop_last(),
                Stage::Queued | Stage::Plain | Stage::Costly => line.waiting.pop_first(),
            };
            line.called = next.as_ref().map(|(number, _)| *number);
            next.inspect(|(_, waker)| waker.wake_by_ref());
        }
    }
}

#[derive(Default)]
pub struct Turns {
    /// Indexed by whether the address is familiar, and by stage.
    lines: [[[Mutex<Line>; LINES]; 4]; 2],
    hasher: RandomState,
}

impl Turns {
    fn line(&self, from: Origin, stage: Stage) -> &Mutex<Line> {
        let lines = &self.lines[usize::from(from.is_familiar)][stage as usize];
        &lines[self.hasher.hash_one((from.address, from.greeting)) as usize % LINES]
    }

    pub fn is_crowded(&self, from: Origin) -> bool {
        self.line(from, Stage::Greeting).lock().waiting.len() >= CROWD
    }

    pub async fn wait(&self, from: Origin, stage: Stage) {
        let _ticket = self.come_first(from, stage).await;
        // Whoever else is ready joins the line meanwhile, and does not run ahead of other lines.
        tokio::task::yield_now().await;
    }

    pub async fn come_first(&self, from: Origin, stage: Stage) -> Ticket<'_> {
        let line = self.line(from, stage);
        let number = {
            let mut line = line.lock();
            line.tickets += 1;
            line.tickets
        };
        let ticket = Ticket { line, number, stage };
        std::future::poll_fn(|context| {
            let mut line = line.lock();
            if *line.called.get_or_insert(number) == number {
                return Poll::Ready(());
            }
            line.waiting.insert(number, context.waker().clone());
            Poll::Pending
        })
        .await;
        ticket
    }
}

/// Whether to accept no faster than handshakes are answered, after one of an unfamiliar crowd.
///
/// A flood that is accepted as fast as it comes drowns the honest callers in its line. One that
/// is held back fills the kernel's queue, which all addresses share. An unfamiliar address may
/// have honest callers or not, so it gets each treatment in turn.
pub fn holds_back(millis: u64) -> bool {
    millis % PERIOD_MILLIS < HELD_MILLIS
}

/// Lets each line move on by a handshake. That takes two turns, and a turn takes two rounds.
pub async fn let_lines_move() {
    for _ in 0..4 {
        tokio::task::yield_now().await;
    }
}

#[test]
fn a_newcomer_does_not_wait_for_a_crowd_of_handshakes_or_costly_ones_from_its_own_address() {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    let (turns, served) = (Arc::new(Turns::default()), Arc::new(AtomicUsize::new(0)));
    let arrive = |steps: &'static [Stage]| {
        let (turns, served) = (turns.clone(), served.clone());
        tokio::spawn(async move {
            for &stage in steps {
                turns
                    .wait(
                        Origin {
                            address: [192, 0, 2, 1].into(),
                            is_familiar: false,
                            greeting: None,
                        },
                        stage,
                    )
                    .await;
            }
            served.fetch_add(1, Relaxed)
        })
    };
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    runtime.block_on(async {
        let both = |_| [arrive(&[Stage::Greeting]), arrive(&[Stage::Costly])];
        let crowd: Vec<_> = (0..1_000).flat_map(both).collect();
        let before_it = arrive(&[Stage::Greeting, Stage::Plain, Stage::Plain]).await.unwrap();
        assert!(before_it < 200, "{before_it}");
        // Some leave while they wait, and all the others still get their turns.
        crowd.iter().step_by(3).for_each(|task| task.abort());
        futures_util::future::join_all(crowd).await;
    });
    let is_empty = |line: &Mutex<Line>| line.lock().called.is_none();
    assert!(turns.lines.iter().flatten().flatten().all(is_empty));
}

#[test]
fn a_flood_from_many_addresses_does_not_bury_a_familiar_one() {
    let turns = std::sync::Arc::new(Turns::default());
    let arrive = |host: u16, is_familiar| {
        let (turns, [high, low]) = (turns.clone(), host.to_be_bytes());
        let from = Origin { address: [10, 0, high, low].into(), is_familiar, greeting: None };
        tokio::spawn(async move { turns.wait(from, Stage::Greeting).await })
    };
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    runtime.block_on(async {
        let flood = || (1..=1_000).map(|host| arrive(host, false)).collect::<Vec<_>>();
        let (_before, payer, after) = (flood(), arrive(0, true), flood());
        payer.await.unwrap();
        let served_first = after.iter().filter(|it| it.is_finished()).count();
        assert!(served_first < 200, "{served_first}");
    });
}
