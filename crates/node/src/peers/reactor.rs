//! Runs the transport's tasks on whichever thread is awake anyway.
//!
//! While little happens, the transport's own thread waits on the sockets. Once that thread is busy
//! enough to be resting between rounds, a lane that is about to turn reads the sockets itself. A
//! frame then waits for one pace, its lane's, and not for two in a row.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use meridian_timekeeper::precise::tighten_timers;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::Notify;
use tokio::task::yield_now;

use crate::pace::Pacer;

pub struct Reactor {
    runtime: Mutex<Runtime>,
    pub handle: Handle,
    stirred: Arc<Notify>,
}

impl Reactor {
    pub fn new() -> io::Result<Self> {
        let stirred = Arc::new(Notify::new());
        let on_wake = stirred.clone();
        let mut builder = Builder::new_current_thread();
        let runtime =
            builder.enable_all().on_thread_unpark(move || on_wake.notify_one()).build()?;
        Ok(Self { handle: runtime.handle().clone(), runtime: Mutex::new(runtime), stirred })
    }

    /// The life of the transport's own thread.
    pub fn run(&self, period: Duration, after_each_round: impl Fn()) -> ! {
        tighten_timers();
        let mut pacer = Pacer::new(period);
        loop {
            self.runtime.lock().block_on(async {
                self.stirred.notified().await;
                // A yield returns once the tasks that are ready have run.
                yield_now().await;
            });
            after_each_round();
            pacer.rest();
        }
    }

    /// Makes that thread end a round soon. It costs a system call only if the thread is waiting.
    pub fn stir(&self) {
        self.stirred.notify_one();
    }

    /// One round without waiting, unless another thread is at the sockets.
    pub fn poll(&self) {
        if let Some(runtime) = self.runtime.try_lock() {
            runtime.block_on(async {
                // The first yield learns which sockets are ready, and the second runs their tasks.
                yield_now().await;
                yield_now().await;
            });
        }
    }
}
