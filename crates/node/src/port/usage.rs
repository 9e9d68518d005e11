//! The memory that one connection makes the node keep. It is free of I/O.

/// What TLS has encoded for a caller that does not read.
const BLOCKED_BYTES: usize = 96 << 10;

#[derive(Default)]
pub struct Usage {
    /// What its calls have allocated.
    pub charged: usize,
    /// The caller does not read its socket.
    pub is_blocked: bool,
    /// What HTTP/2 keeps: its streams, their unread data, and the frames that are not yet written.
    pub buffers: usize,
}

impl Usage {
    pub fn bytes(&self) -> usize {
        self.charged + self.buffers + BLOCKED_BYTES * usize::from(self.is_blocked)
    }
}
