//! A node's log lines go through a queue, since standard error may be a file on a disk that hangs,
//! or a pipe that nobody reads. No thread that logs waits for it. If the queue is full, lines are lost.

use std::io::{self, Write};
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Duration;

const LINES_MAX: usize = 4_096;
const FLUSH_PATIENCE: Duration = Duration::from_secs(1);

enum Item {
    Line(Vec<u8>),
    Flush(SyncSender<()>),
}

static QUEUE: OnceLock<SyncSender<Item>> = OnceLock::new();
static LINES_LOST: AtomicU64 = AtomicU64::new(0);

/// Standard error, through the queue once that is started. Each write must be a whole line.
pub struct LogOutput;

impl LogOutput {
    pub fn start_queue() -> io::Result<()> {
        let (queue, items) = sync_channel(LINES_MAX);
        let write = |item| match item {
            Item::Line(line) => {
                meridian_store::sickness::before_access();
                _ = io::stderr().write_all(&line)
            }
            Item::Flush(done) => _ = done.send(()),
        };
        std::thread::Builder::new()
            .name("log-output".into())
            .spawn(move || items.iter().for_each(write))?;
        _ = QUEUE.set(queue);
        Ok(())
    }

    /// Before the process ends.
    pub fn drain() {
        let (done, wait) = sync_channel(1);
        if QUEUE.get().is_some_and(|queue| queue.try_send(Item::Flush(done)).is_ok()) {
            _ = wait.recv_timeout(FLUSH_PATIENCE);
        }
    }

    pub(crate) fn lines_lost() -> u64 {
        LINES_LOST.load(Relaxed)
    }
}

impl Write for LogOutput {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let Some(queue) = QUEUE.get() else { return io::stderr().write(line) };
        LINES_LOST.fetch_add(queue.try_send(Item::Line(line.into())).is_err().into(), Relaxed);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
