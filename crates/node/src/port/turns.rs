//! Strangers share one thread, and take turns at it.
//!
//! A crowd can open its connections at leisure and then make them all ready at once. If each were
//! a task in the thread's queue, every step of a newcomer's handshake would wait for all of them.
//! So they wait in lines, by address and by whether they are costly, and only the first of each
//! line is in the queue.

use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;

use tokio::sync::Mutex;

/// Addresses that fall in one line wait for each other. More lines would make a round longer.
const LINES: usize = 32;

#[derive(Default)]
pub struct Turns {
    lines: [[Mutex<()>; LINES]; 2],
    hasher: RandomState,
}

impl Turns {
    pub async fn wait(&self, address: IpAddr, is_costly: bool) {
        let line = self.hasher.hash_one(address) as usize % LINES;
        let _first = self.lines[usize::from(is_costly)][line].lock().await;
        tokio::task::yield_now().await;
    }
}

#[test]
fn a_newcomer_does_not_wait_for_a_costly_crowd_even_from_its_own_address() {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    let (turns, served) = (Arc::new(Turns::default()), Arc::new(AtomicUsize::new(0)));
    let arrive = |is_costly, steps| {
        let (turns, served) = (turns.clone(), served.clone());
        tokio::spawn(async move {
            for _ in 0..steps {
                turns.wait([192, 0, 2, 1].into(), is_costly).await;
            }
            served.fetch_add(1, Relaxed)
        })
    };
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let before_it = runtime.block_on(async {
        (0..1_000).for_each(|_| drop(arrive(true, 1)));
        arrive(false, 5).await.unwrap()
    });
    assert!(before_it < 100, "{before_it}");
}
