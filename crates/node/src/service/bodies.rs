//! The bytes of one call, both ways. They are charged to its connection for as long as they are
//! kept, and a message that is begun must be finished in time.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Instant;

use bytes::Bytes;
use hyper::Response;
use hyper::body::{Body, Frame};
use hyper::header::{HeaderMap, HeaderValue};
use meridian_api::{MESSAGE_BYTES_MAX, status_of};
use meridian_http2::Reset;
use meridian_model::Refusal;
use meridian_model::limits::{CALL_BYTES, Limit, MESSAGE_TIME};
use tokio::time::Sleep;
use tonic::Status;

use super::methods::Rules;
use super::session::{Incoming, Outgoing};
use crate::port::{Charge, Place};

/// A flag, and the length of the message that follows.
pub const PREFIX_BYTES: usize = 5;
/// What each piece of an answer takes, however small.
const PIECE_BYTES: usize = 128;
/// The text of an error, as it is sent. Some of them quote what the caller sent.
const ERROR_BYTES_MAX: usize = 2 << 10;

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

pub struct Inbound {
    /// `None` once the call has been refused.
    body: Option<Incoming>,
    place: Arc<Place>,
    /// It may be silent between messages. Any other call has one, and must then end.
    is_stream: bool,
    growth: usize,
    framing: Framing,
    /// The decoder's buffer keeps the size of the longest message or piece, and the decoded form
    /// grows with that. The call shares this, since it keeps that form after the body has been dropped.
    buffers: Arc<parking_lot::Mutex<Charge>>,
    began: Instant,
    deadline: Option<Pin<Box<Sleep>>>,
}

impl Inbound {
    pub fn new(
        body: Incoming,
        place: Arc<Place>,
        rules: &Rules,
        began: Instant,
    ) -> (Self, impl Send + use<>) {
        let buffers = Arc::new(parking_lot::Mutex::new(place.charge(0)));
        let (body, framing, kept) = (Some(body), Framing::default(), buffers.clone());
        let &Rules { is_stream, growth, .. } = rules;
        (Self { body, place, is_stream, growth, framing, buffers, began, deadline: None }, kept)
    }

    fn take_in(&mut self, bytes: &[u8]) -> Result<(), Limit> {
        let (finished, mut buffers) = (self.framing.finished, self.buffers.lock());
        self.framing.advance(bytes);
        let needed = self.growth * self.framing.longest.max(bytes.len());
        if needed > buffers.bytes() {
            if !self.place.has_room_for(needed - buffers.bytes()) {
                return Err(Limit::ConnectionMemory);
            }
            buffers.set(needed);
        }
        if self.is_stream && self.framing.finished > finished {
            self.deadline = None;
            self.place.note_use();
        }
        Ok(())
    }

    fn is_overdue(&mut self, context: &mut Context) -> bool {
        let owes_bytes = !self.is_stream || self.framing.seen > 0;
        let (is_stream, began) = (self.is_stream, self.began);
        let start = || {
            let since = if is_stream { Instant::now() } else { began };
            Box::pin(tokio::time::sleep_until((since + MESSAGE_TIME).into()))
        };
        owes_bytes && self.deadline.get_or_insert_with(start).as_mut().poll(context).is_ready()
    }

    #[cold]
    fn refuse(&mut self, limit: Limit) -> Status {
        self.place.refuse(limit, 1);
        // A caller that is still sending would otherwise be reset, and might never see the reason.
        if let Some(mut body) = self.body.take().filter(|_| limit != Limit::MessageTime) {
            let charge = self.place.charge(CALL_BYTES);
            tokio::spawn(tokio::time::timeout(MESSAGE_TIME, async move {
                while let Some(Ok(_)) = poll_fn(|context| body.poll_piece(context)).await {}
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
            Poll::Pending if self.is_overdue(context) => Err(Limit::MessageTime),
            _ => Ok(()),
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
    /// The encoder's buffer keeps the size of the largest piece.
    buffer: Charge,
}

impl Outbound {
    pub fn new(place: Arc<Place>, is_stream: bool) -> Self {
        Self { buffer: place.charge(0), place, is_stream }
    }

    /// Sends the response as fast as the caller takes it, and drops it if the caller cancels.
    /// If `cut_off` ends first, so does the answer, with that status.
    pub async fn send(
        mut self,
        response: impl Future<Output = Response<tonic::body::Body>>,
        respond: Outgoing,
        cut_off: impl Future<Output = Status>,
    ) -> Result<(), Reset> {
        let reset = || poll_fn(|context| respond.with(|http, id| http.poll_reset(id, context)));
        let (mut head, body) = tokio::select! {
            biased;
            response = response => response.into_parts(),
            reset = reset() => return Err(reset),
        };
        bound_error(&mut head.headers);
        let (is_all, mut body) = (body.is_end_stream(), pin!(body));
        respond.send_headers(Some(head.status), &head.headers, is_all);
        if is_all {
            return Ok(());
        }
        let mut cut_off = pin!(cut_off);
        let mut trailers = loop {
            let frame = tokio::select! {
                biased;
                reset = reset() => return Err(reset),
                status = &mut cut_off => break trailers_of(&status),
                frame = poll_fn(|context| body.as_mut().poll_frame(context)) => frame,
            };
            let piece = match frame.map(|frame| frame.map(Frame::into_data)) {
                Some(Ok(Ok(piece))) => self.charged(piece),
                Some(Ok(Err(trailers))) => break trailers.into_trailers().unwrap_or_default(),
                Some(Err(status)) => break trailers_of(&status),
                None => break HeaderMap::new(),
            };
            respond.with(|http, id| http.send_data(id, piece, None));
            poll_fn(|context| respond.with(|http, id| http.poll_sent(id, context))).await?;
            // A body that is always ready must not keep the thread.
            tokio::task::coop::consume_budget().await;
        };
        bound_error(&mut trailers);
        respond.send_headers(None, &trailers, true);
        Ok(())
    }

    fn charged(&mut self, bytes: Bytes) -> Bytes {
        self.buffer.set(self.buffer.bytes().max(bytes.len()));
        // The last piece of a call keeps the encoder's whole buffer alive.
        let least = if self.is_stream { PIECE_BYTES } else { CALL_BYTES / 2 };
        self.place.charge(least + bytes.len()).until_sent(bytes)
    }
}

fn trailers_of(status: &Status) -> HeaderMap {
    let mut trailers = HeaderMap::new();
    // Only its text can fail, and that is added after its code.
    let _ = status.add_header(&mut trailers);
    trailers
}

fn bound_error(headers: &mut HeaderMap) {
    if let Some(value) = headers.get_mut(Status::GRPC_MESSAGE) {
        *value =
            HeaderValue::try_from(cut_short(value.as_bytes())).expect("it was a header before");
    }
}

/// The text is UTF-8 in which a byte may be written `%XX`. It is cut between two characters.
fn cut_short(text: &[u8]) -> Vec<u8> {
    if text.len() <= ERROR_BYTES_MAX {
        return text.to_vec();
    }
    let is_between = |&at: &usize| {
        !text[at - 2..at].contains(&b'%')
            && !matches!(text[at..], [b'%', b'8' | b'9' | b'A' | b'B', ..])
    };
    let end = (2..=ERROR_BYTES_MAX - 3).rev().find(is_between).unwrap_or(0);
    [&text[..end], b"..."].concat()
}

#[test]
fn a_long_error_is_cut_where_it_can_still_be_read() {
    for start in 0..12 {
        let said = "x".repeat(start) + &"€ ".repeat(1_000);
        let mut headers = Status::not_found(&said).into_http::<()>().into_parts().0.headers;
        let text = cut_short(headers[Status::GRPC_MESSAGE].as_bytes());
        assert!((ERROR_BYTES_MAX - 12..=ERROR_BYTES_MAX).contains(&text.len()));
        headers.insert(Status::GRPC_MESSAGE, HeaderValue::from_bytes(&text).unwrap());
        let heard = Status::from_header_map(&headers).unwrap();
        assert!(said.starts_with(heard.message().strip_suffix("...").unwrap()), "{heard}");
    }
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
