//! Lets one thread that watches over the callers' effects sleep for long while there are none.

use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::Thread;
use std::time::{Duration, Instant};

#[derive(Default)]
pub struct Stir {
    is_stirred: AtomicBool,
    watcher: OnceLock<Thread>,
}

/// Every long call stirs it, and so does a payers' thread whenever it wakes.
pub static CALLERS: Stir = Stir { is_stirred: AtomicBool::new(false), watcher: OnceLock::new() };

impl Stir {
    pub(crate) fn stir(&self) {
        if !self.is_stirred.load(SeqCst) && !self.is_stirred.swap(true, SeqCst) {
            self.watcher.get().inspect(|it| it.unpark());
        }
    }

    /// Returns whether it has been stirred since the last return, and at once if so.
    pub fn wait(&self, at_most: Duration) -> bool {
        self.watcher.get_or_init(std::thread::current);
        let until = Instant::now() + at_most;
        while !self.is_stirred.load(SeqCst)
            && let Some(left) = until.checked_duration_since(Instant::now())
        {
            std::thread::park_timeout(left);
        }
        self.is_stirred.swap(false, SeqCst)
    }
}

#[test]
fn a_stir_ends_a_wait_whether_it_comes_before_it_or_during_it() {
    let (stir, for_ever) = (Stir::default(), Duration::from_secs(3_600));
    stir.stir();
    assert!(stir.wait(for_ever) && !stir.wait(Duration::from_millis(1)));
    std::thread::scope(|scope| {
        scope.spawn(|| stir.stir());
        assert!(stir.wait(for_ever));
    });
}
