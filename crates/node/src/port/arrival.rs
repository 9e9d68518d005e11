//! How long bytes have lain in a socket, as while the process was paused. A request's deadline has run meanwhile.
//!
//! The kernel knows, but to ask is a system call. So a socket asks only at its first read, and after its thread has read
//! from none for a while.

use std::cell::Cell;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use tokio::net::TcpStream;

/// A shorter wait goes unnoticed.
const GAP: Duration = Duration::from_millis(50);
/// The kernel counts in ticks, of which this is the longest.
const TICK: Duration = Duration::from_millis(10);

thread_local! {
    /// When this thread last read from a socket, and when it last did so after a gap.
    static READS: Cell<Option<(Instant, Instant)>> = const { Cell::new(None) };
}

#[derive(Default)]
pub struct Arrival {
    /// When the kernel last said that nothing had waited.
    prompt_at: Option<Instant>,
}

impl Arrival {
    /// After a read. All that has been read so far has waited for at least so long.
    pub fn waited(&mut self, stream: &TcpStream) -> Duration {
        let now = Instant::now();
        let resumed_at = READS.get().filter(|it| now - it.0 < GAP).map_or(now, |it| it.1);
        READS.set(Some((now, resumed_at)));
        if self.prompt_at >= Some(resumed_at) {
            return Duration::ZERO;
        }
        let waited = Some(since_last_arrival(stream)).filter(|&it| it >= GAP);
        self.prompt_at = waited.is_none().then_some(now);
        waited.map_or(Duration::ZERO, |it| it - TICK)
    }
}

/// Zero if the kernel does not say.
fn since_last_arrival(stream: &TcpStream) -> Duration {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the structure has only integers, and the kernel writes at most `length` bytes of it.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (socket, into) = (stream.as_raw_fd(), (&raw mut info).cast());
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, into, &raw mut length);
        info
    };
    Duration::from_millis(info.tcpi_last_data_recv.into())
}
