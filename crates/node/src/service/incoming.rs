//! What a caller has sent and its calls have not yet read.
//!
//! It does not wait in HTTP/2, where a byte can keep a whole buffer and cannot be counted. The
//! connection copies it out after every few frames. Flow control still follows what the call reads.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker, ready};

use bytes::Bytes;
use h2::RecvStream;
use parking_lot::Mutex;

use crate::port::Charge;

/// Small frames are joined into pieces of up to this size.
const PIECE_BYTES: usize = 8 << 10;

/// The body of a call that has just begun.
pub struct Arrived {
    stream: RecvStream,
    /// It has been taken from the stream, and not yet from here.
    ahead: Bytes,
}

impl Arrived {
    pub fn new(stream: RecvStream) -> Self {
        Self { stream, ahead: Bytes::new() }
    }

    /// All of it, if it has all come and is no longer than this. It can still be read afterwards.
    pub fn whole(&mut self, most: usize) -> Option<&[u8]> {
        let context = &mut Context::from_waker(Waker::noop());
        while self.ahead.len() <= most && !self.stream.is_end_stream() {
            // An error is there again for the next reader.
            let Poll::Ready(Some(Ok(piece))) = self.stream.poll_data(context) else { return None };
            match self.ahead.is_empty() {
                true => self.ahead = piece,
                false if piece.is_empty() => {}
                false => self.ahead = [&self.ahead[..], &piece].concat().into(),
            }
        }
        Some(&self.ahead[..]).filter(|all| all.len() <= most)
    }

    /// The call needs no more than [`Self::whole`] gave.
    pub fn finish(mut self) {
        release(&mut self.stream, self.ahead.len());
    }
}

fn release(stream: &mut RecvStream, bytes: usize) {
    // It fails only for more than has been received.
    let _ = stream.flow_control().release_capacity(bytes);
}

struct Inbox {
    stream: RecvStream,
    pieces: VecDeque<Vec<u8>>,
    /// The capacity of the pieces.
    bytes: usize,
    charge: Charge,
    /// The call's, which HTTP/2 wakes whoever asked it last.
    waker: Waker,
}

impl Inbox {
    /// Takes all that HTTP/2 has for it, and returns what comes after that.
    fn gather(&mut self) -> Poll<Result<(), h2::Error>> {
        loop {
            let context = &mut Context::from_waker(&self.waker);
            match ready!(self.stream.poll_data(context)) {
                Some(piece) => self.push(&piece?),
                // gRPC has no use for a caller's trailers, which would stay as long as the call.
                None => return self.stream.poll_trailers(context).map_ok(drop),
            }
        }
    }

    fn push(&mut self, bytes: &[u8]) {
        match self.pieces.back_mut() {
            _ if bytes.is_empty() => {}
            Some(last) if last.len() + bytes.len() <= PIECE_BYTES => {
                self.bytes -= last.capacity();
                last.extend_from_slice(bytes);
                self.bytes += last.capacity();
            }
            _ => {
                self.pieces.push_back(bytes.to_vec());
                self.bytes += bytes.len();
            }
        }
    }

    fn recharge(&mut self) {
        self.charge.set(self.bytes + self.pieces.capacity() * size_of::<Vec<u8>>());
    }

    fn fill(&mut self) {
        // An end or an error is there again for the call.
        let _ = self.gather();
        self.recharge();
    }
}

/// Those of one connection's calls, by stream.
#[derive(Default)]
pub struct Inboxes(Mutex<HashMap<u32, Weak<Mutex<Inbox>>>>);

impl Inboxes {
    pub fn open(self: &Arc<Self>, Arrived { stream, ahead }: Arrived, charge: Charge) -> Incoming {
        let (id, waker) = (stream.stream_id().as_u32(), Waker::noop().clone());
        let mut inbox = Inbox { stream, pieces: VecDeque::new(), bytes: 0, charge, waker };
        inbox.push(&ahead);
        inbox.fill();
        let inbox = Arc::new(Mutex::new(inbox));
        self.0.lock().insert(id, Arc::downgrade(&inbox));
        Incoming { inbox, inboxes: self.clone(), id }
    }

    /// These streams have been sent something. HTTP/2 drops what comes for one that nobody reads.
    pub fn fill(&self, streams: &[u32]) {
        let inboxes = self.0.lock();
        for same in streams.chunk_by(|a, b| a == b) {
            inboxes.get(&same[0]).and_then(Weak::upgrade).inspect(|inbox| inbox.lock().fill());
        }
    }
}

/// What a caller sends in one call.
pub struct Incoming {
    inbox: Arc<Mutex<Inbox>>,
    inboxes: Arc<Inboxes>,
    id: u32,
}

impl Incoming {
    /// Shows all of it to `look` once it has all come, unless it is longer than this or fails. It can
    /// still be read afterwards.
    pub fn poll_whole<T>(
        &mut self,
        context: &mut Context,
        most: usize,
        look: impl FnOnce(&[u8]) -> Option<T>,
    ) -> Poll<Option<T>> {
        debug_assert!(most <= PIECE_BYTES);
        let inbox = &mut *self.inbox.lock();
        inbox.waker.clone_from(context.waker());
        let after = inbox.gather();
        inbox.recharge();
        let all = inbox.pieces.front().map_or(&[][..], Vec::as_slice);
        if inbox.pieces.len() > 1 || all.len() > most {
            return Poll::Ready(None);
        }
        after.map(|ended| ended.ok().and_then(|()| look(all)))
    }

    /// The call needs no more than [`Self::poll_whole`] showed.
    pub fn finish(mut self) {
        let _ = self.poll_piece(&mut Context::from_waker(Waker::noop()));
    }

    pub fn poll_piece(&mut self, context: &mut Context) -> Poll<Option<Result<Bytes, h2::Error>>> {
        let inbox = &mut *self.inbox.lock();
        inbox.waker.clone_from(context.waker());
        let after = inbox.gather();
        let Some(piece) = inbox.pieces.pop_front() else {
            return after.map(|ended| ended.err().map(Err));
        };
        inbox.bytes -= piece.capacity();
        inbox.recharge();
        release(&mut inbox.stream, piece.len());
        Poll::Ready(Some(Ok(piece.into())))
    }
}

impl Drop for Incoming {
    fn drop(&mut self) {
        self.inboxes.0.lock().remove(&self.id);
    }
}
