//! The bytes of one call, both ways. They are charged to its connection for as long as they are
//! kept, and a message that is begun must be finished in time.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use bytes::Bytes;
use h2::RecvStream;
use h2::server::SendResponse;
use hyper::Response;
use hyper::body::{Body, Frame};
use meridian_api::{MESSAGE_BYTES_MAX, status_of};
use meridian_model::Refusal;
use meridian_model::limits::{CALL_BYTES, Limit, MESSAGE_TIME};
use tokio::time::Sleep;
use tonic::Status;

use crate::port::{Charge, Place};

/// A flag, and the length of the message that follows.
pub const PREFIX_BYTES: usize = 5;
/// What HTTP/2 keeps for each piece of an answer, however small.
const PIECE_BYTES: usize = 256;

/// Follows gRPC's framing, to learn a message's length before memory is reserved for it.
#[derive(Default)]
struct Framing {
    prefix: [u8; PREFIX_BYTES],
    /// Of the present message, with its prefix.
    seen: usize,
    finished: u64,
    longest: usize,
}

impl Framing {
    fn advance(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            while self.seen < PREFIX_BYTES {
                let Some(&byte) = bytes.split_off_first() else { return };
                self.prefix[self.seen] = byte;
                self.seen += 1;
            }
            let [_, length @ ..] = self.prefix;
            let length = u32::from_be_bytes(length) as usize;
            // A longer one is refused by the decoder, which reserves nothing for it.
            self.longest = self.longest.max(if length <= MESSAGE_BYTES_MAX { length } else { 0 });
            let taken = bytes.len().min(PREFIX_BYTES + length - self.seen);
            (bytes, self.seen) = (&bytes[taken..], self.seen + taken);
            if self.seen == PREFIX_BYTES + length {
                (self.seen, self.finished) = (0, self.finished + 1);
            }
        }
    }
}

/// What a caller sends in one call.
pub struct Incoming {
    stream: RecvStream,
    /// It has been taken from the stream, and not yet from here.
    ahead: Bytes,
}

impl Incoming {
    pub fn new(stream: RecvStream) -> Self {
        Self { stream, ahead: Bytes::new() }
    }

    /// All of it, if it has all come and is no longer than this. It can still be read afterwards.
    pub fn whole(&mut self, most: usize) -> Option<&[u8]> {
        let context = &mut Context::from_waker(Waker::noop());
        while self.ahead.len() <= most && !self.stream.is_end_stream() {
            // An error is there again for the next reader.
            let Poll::Ready(Some(Ok(piece))) = self.poll_stream(context) else { return None };
            match self.ahead.is_empty() {
                true => self.ahead = piece,
                false if piece.is_empty() => {}
                false => self.ahead = [&self.ahead[..], &piece].concat().into(),
            }
        }
        Some(&self.ahead[..]).filter(|all| all.len() <= most)
    }

    fn poll_piece(&mut self, context: &mut Context) -> Poll<Option<Result<Bytes, h2::Error>>> {
        match self.ahead.is_empty() {
            true => self.poll_stream(context),
            false => Poll::Ready(Some(Ok(std::mem::take(&mut self.ahead)))),
        }
    }

    fn poll_stream(&mut self, context: &mut Context) -> Poll<Option<Result<Bytes, h2::Error>>> {
        let piece = ready!(self.stream.poll_data(context));
        if let Some(Ok(piece)) = &piece {
            // It fails only for more than has been received.
            let _ = self.stream.flow_control().release_capacity(piece.len());
        }
        Poll::Ready(piece)
    }
}

pub struct Inbound {
    /// `None` once the call has been refused.
    body: Option<Incoming>,
    place: Arc<Place>,
    /// It may be silent between messages. Any other call has one, and must then end.
    is_stream: bool,
    framing: Framing,
    /// The decoder's buffer keeps the size of the longest message, and the decoded form is as large.
    /// The call shares this, since it keeps that form after the body has been dropped.
    buffers: Arc<parking_lot::Mutex<Charge>>,
    deadline: Option<Pin<Box<Sleep>>>,
}

impl Inbound {
    pub fn new(body: Incoming, place: Arc<Place>, is_stream: bool) -> (Self, impl Send + use<>) {
        let buffers = Arc::new(parking_lot::Mutex::new(place.charge(0)));
        let (body, framing, kept) = (Some(body), Framing::default(), buffers.clone());
        (Self { body, place, is_stream, framing, buffers, deadline: None }, kept)
    }

    fn take_in(&mut self, bytes: &[u8]) -> Result<(), Limit> {
        let Framing { finished, longest, .. } = self.framing;
        self.place.account(|usage| usage.reached_a_call(bytes.len()));
        self.framing.advance(bytes);
        if self.framing.longest > longest {
            if !self.place.has_room_for(2 * (self.framing.longest - longest)) {
                return Err(Limit::ConnectionMemory);
            }
            self.buffers.lock().set(2 * self.framing.longest);
        }
        if self.is_stream && self.framing.finished > finished {
            self.deadline = None;
            self.place.note_use();
        }
        Ok(())
    }

    fn is_overdue(&mut self, context: &mut Context) -> bool {
        let owes_bytes = !self.is_stream || self.framing.seen > 0;
        let start = || Box::pin(tokio::time::sleep(MESSAGE_TIME));
        owes_bytes && self.deadline.get_or_insert_with(start).as_mut().poll(context).is_ready()
    }

    #[cold]
    fn refuse(&mut self, limit: Limit) -> Status {
        self.place.refuse(limit, 1);
        // A caller that is still sending would otherwise be reset, and might never see the reason.
        if let Some(mut body) = self.body.take().filter(|_| limit != Limit::MessageTime) {
            let (place, charge) = (self.place.clone(), self.place.charge(CALL_BYTES));
            tokio::spawn(tokio::time::timeout(MESSAGE_TIME, async move {
                while let Some(Ok(piece)) = poll_fn(|context| body.poll_piece(context)).await {
                    place.account(|usage| usage.reached_a_call(piece.len()));
                }
                drop(charge);
            }));
        }
        match self.is_stream {
            // "Refused" would say that its earlier messages had no effect either.
            true => Status::resource_exhausted(limit.to_string()),
            false => status_of(Refusal::OverLimit(limit)),
        }
    }
}

impl Body for Inbound {
    type Data = Bytes;
    type Error = Box<dyn std::error::Error + Send + Sync>;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        let Some(body) = &mut self.body else { return Poll::Ready(None) };
        let polled = body.poll_piece(context);
        let kept = match &polled {
            Poll::Ready(Some(Ok(piece))) => self.take_in(piece),
            _ => {
                self.place.account(|usage| usage.call_is_drained());
                let is_overdue = polled.is_pending() && self.is_overdue(context);
                if is_overdue { Err(Limit::MessageTime) } else { Ok(()) }
            }
        };
        match kept {
            Ok(()) => polled.map_ok(Frame::data).map_err(Into::into),
            Err(limit) => Poll::Ready(Some(Err(self.refuse(limit).into()))),
        }
    }
}

/// The way back for one call.
pub struct Outbound {
    place: Arc<Place>,
    is_stream: bool,
    /// It has a piece that the caller has no room for, so its own messages are not read.
    is_stalled: bool,
    /// The encoder's buffer keeps the size of the largest piece.
    buffer: Charge,
}

impl Outbound {
    pub fn new(place: Arc<Place>, is_stream: bool) -> Self {
        Self { buffer: place.charge(0), place, is_stream, is_stalled: false }
    }

    /// Sends the response as fast as the caller takes it, and drops it if the caller cancels.
    pub async fn send(
        mut self,
        response: impl Future<Output = Response<tonic::body::Body>>,
        mut respond: SendResponse<Bytes>,
    ) -> Result<(), h2::Error> {
        let (head, body) = tokio::select! {
            biased;
            response = response => response.into_parts(),
            reason = poll_fn(|context| respond.poll_reset(context)) => return Err(reason?.into()),
        };
        let (is_all, mut body) = (body.is_end_stream(), pin!(body));
        let mut stream = respond.send_response(Response::from_parts(head, ()), is_all)?;
        if is_all {
            return Ok(());
        }
        loop {
            let next = poll_fn(|context| match stream.poll_reset(context)? {
                Poll::Ready(reason) => Poll::Ready(Err(h2::Error::from(reason))),
                Poll::Pending => body.as_mut().poll_frame(context).map(Ok),
            });
            let piece = match next.await?.map(|frame| frame.map(Frame::into_data)) {
                Some(Ok(Ok(piece))) => self.charged(piece),
                Some(Ok(Err(trailers))) => {
                    stream.reserve_capacity(0);
                    return stream.send_trailers(trailers.into_trailers().unwrap_or_default());
                }
                Some(Err(_)) => {
                    stream.send_reset(h2::Reason::INTERNAL_ERROR);
                    return Ok(());
                }
                None => return stream.send_data(Bytes::new(), true),
            };
            // Room that is reserved is kept from the connection's other calls, so a byte must do.
            stream.reserve_capacity(1);
            while stream.capacity() == 0 {
                self.set_stalled(true);
                let room = poll_fn(|context| stream.poll_capacity(context)).await;
                room.ok_or(h2::Reason::CANCEL)??;
            }
            self.set_stalled(false);
            stream.send_data(piece, false)?;
        }
    }

    fn set_stalled(&mut self, is_stalled: bool) {
        if self.is_stream && std::mem::replace(&mut self.is_stalled, is_stalled) != is_stalled {
            self.place.account(|usage| match is_stalled {
                true => usage.stalled_streams += 1,
                false => usage.stalled_streams -= 1,
            });
        }
    }

    fn charged(&mut self, bytes: Bytes) -> Bytes {
        self.buffer.set(self.buffer.bytes().max(bytes.len()));
        // The last piece of a call keeps the encoder's whole buffer alive.
        let least = if self.is_stream { PIECE_BYTES } else { CALL_BYTES / 2 };
        let charge = self.place.charge(least + bytes.len());
        charged(bytes, charge)
    }
}

impl Drop for Outbound {
    fn drop(&mut self) {
        self.set_stalled(false);
    }
}

/// HTTP/2 drops a piece when it has been sent, which may be long after its call has ended.
pub fn charged(bytes: impl AsRef<[u8]> + Send + 'static, charge: Charge) -> Bytes {
    struct Piece<B>(B, #[expect(dead_code, reason = "it acts when dropped")] Charge);
    impl<B: AsRef<[u8]>> AsRef<[u8]> for Piece<B> {
        fn as_ref(&self) -> &[u8] {
            self.0.as_ref()
        }
    }
    Bytes::from_owner(Piece(bytes, charge))
}

#[test]
fn framing_is_followed_wherever_the_bytes_are_cut() {
    let message =
        |length: u32| [&[0][..], &length.to_be_bytes(), &vec![9; length as usize]].concat();
    let bytes = [message(3), message(0), message(300), message(7)[..8].to_vec()].concat();
    for piece in 1..bytes.len() {
        let mut framing = Framing::default();
        bytes.chunks(piece).for_each(|piece| framing.advance(piece));
        assert_eq!((framing.finished, framing.longest, framing.seen), (3, 300, 8), "{piece}");
    }
}
