//! A background thread that sleeps on a socket, and ends when its owner is dropped.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;

use meridian_time::Span;
use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::eventfd::{EfdFlags, EventFd};

pub struct Worker {
    bell: Arc<Bell>,
    thread: Option<JoinHandle<()>>,
}

/// The thread's side of a [`Worker`].
pub struct Bell {
    event: EventFd,
    stopping: AtomicBool,
}

impl Worker {
    pub fn spawn(name: &str, work: impl FnOnce(&Bell) + Send + 'static) -> io::Result<Self> {
        let event = EventFd::from_flags(EfdFlags::EFD_NONBLOCK | EfdFlags::EFD_CLOEXEC)?;
        let bell = Arc::new(Bell { event, stopping: AtomicBool::new(false) });
        let theirs = bell.clone();
        let thread = std::thread::Builder::new().name(name.into()).spawn(move || work(&theirs))?;
        Ok(Self { bell, thread: Some(thread) })
    }

    pub fn wake(&self) {
        self.bell.ring();
    }

    pub fn bell(&self) -> Arc<Bell> {
        self.bell.clone()
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.bell.stopping.store(true, Ordering::Release);
        self.wake();
        if self.thread.take().is_some_and(|thread| thread.join().is_err()) {
            assert!(std::thread::panicking(), "a clock thread panicked");
        }
    }
}

impl Bell {
    /// Ends the thread's current wait, or its next.
    pub fn ring(&self) {
        // It fails only when so many wake-ups are pending that one more changes nothing.
        let _ = self.event.write(1);
    }

    pub fn stopping(&self) -> bool {
        self.stopping.load(Ordering::Acquire)
    }

    /// Waits for `readable`, a wake-up or `timeout`. Returns whether it was the timeout.
    pub fn wait(&self, readable: Option<BorrowedFd>, timeout: Span) -> bool {
        let event = self.event.as_fd();
        let mut fds =
            [event, readable.unwrap_or(event)].map(|fd| PollFd::new(fd, PollFlags::POLLIN));
        let ready = ppoll(&mut fds, Some(timeout.to_duration().into()), None);
        if fds[0].any() == Some(true) {
            let _ = self.event.read();
        }
        ready == Ok(0)
    }
}
