//! The writing half of a connection, which any thread may push bytes through without blocking.
//!
//! Whatever the socket will not take at once stays here, and the link's task finishes it.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};

use tokio::io::{AsyncWrite, WriteHalf};

use crate::socket::Connection;

/// A buffer that one burst made larger than this is not kept.
const KEPT_BYTES_MAX: usize = 1 << 20;

pub struct Outflow {
    writer: WriteHalf<Connection>,
    /// The link's task, which is the one to wake when the socket has room again.
    task: Waker,
    bytes: Vec<u8>,
    written: usize,
    pub failure: Option<io::Error>,
}

impl Outflow {
    pub fn new(writer: WriteHalf<Connection>, task: Waker) -> Self {
        Self { writer, task, bytes: Vec::new(), written: 0, failure: None }
    }

    /// Whether everything given so far is in the socket.
    pub fn is_clear(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Takes `bytes`, and leaves an empty buffer in their place.
    pub fn load(&mut self, bytes: &mut Vec<u8>) {
        assert!(self.is_clear(), "frames would overtake each other");
        std::mem::swap(&mut self.bytes, bytes);
    }

    pub fn advance(&mut self) {
        match self.poll_write() {
            Poll::Pending => {}
            Poll::Ready(Ok(())) => {
                self.written = 0;
                self.bytes.clear();
                self.bytes.shrink_to(KEPT_BYTES_MAX);
            }
            Poll::Ready(Err(error)) => {
                self.failure = Some(error);
                self.task.wake_by_ref();
            }
        }
    }

    fn poll_write(&mut self) -> Poll<io::Result<()>> {
        let context = &mut Context::from_waker(&self.task);
        while self.written < self.bytes.len() {
            match ready!(
                Pin::new(&mut self.writer).poll_write(context, &self.bytes[self.written..])
            )? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => self.written += count,
            }
        }
        Pin::new(&mut self.writer).poll_flush(context)
    }
}
