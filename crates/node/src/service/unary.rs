//! The short way for a payer's ordinary transfer or strong read that comes as a call of its own.
//!
//! Most callers make no other calls. Such a call gets no task and no buffers: its connection decodes
//! it and leaves it at its thread's [`Desk`], which deals all that it finds there to the lanes as one
//! batch, and so gets one wake-up for all the replies of a lane's turn.
//!
//! Anything else, such as a message that is malformed, limited or long, is left to
//! [`ledger`](super::ledger), which gives the same answers.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Instant;

use bytes::BufMut;
use meridian_api::{SICK_HEADER, pb};
use meridian_http2::Field;
use meridian_model::limits::{Metered, SUBMISSION_WEIGHT};
use meridian_model::{Conditions, Failure, Refusal, Reply, Request, Transfer};
use meridian_time::Timestamp;
use prost::Message;
use slab::Slab;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tonic::Status;

use super::access::Permit;
use super::bodies::PREFIX_BYTES;
use super::company::Company;
use super::door::{self, Kind, Pass};
use super::exchange::Mailbox;
use super::ledger::{balances_reply, transfer_reply};
use super::pile::Piles;
use super::session::Outgoing;
use super::tell_if_sick;
use super::visibility::Fact;
use crate::lane::Lanes;
use crate::port::{Charge, TokenId};

/// The bytes of a call are decoded here only up to this many.
pub const BYTES_MAX: usize = 512;

#[derive(Clone, Copy)]
pub enum Method {
    Transfer,
    Apply,
    Balances,
}

impl Method {
    pub fn at(path: &str) -> Option<Self> {
        [Self::Transfer, Self::Balances, Self::Apply].into_iter().find(|it| it.path() == path)
    }

    pub fn kind(self) -> Kind {
        match self {
            Self::Transfer | Self::Apply => Kind::Write,
            Self::Balances => Kind::Read,
        }
    }

    pub fn path(self) -> &'static str {
        match self {
            Self::Transfer => "/meridian.v1.Ledger/Transfer",
            Self::Apply => "/meridian.v1.Ledger/Apply",
            Self::Balances => "/meridian.v1.Ledger/Balances",
        }
    }

    /// A token that has ended, or a debit that it may not make, is left to the long way, which says so.
    #[inline]
    pub fn decode_for(self, permit: &Arc<Permit>, body: &[u8]) -> Option<Decoded> {
        permit.check_live().ok()?;
        let mut decoded =
            self.decode(body).filter(|it| permit.check_request(&it.request).is_ok())?;
        if let Request::Transfer(transfer) = &decoded.request
            && !permit.may_see(Fact::Cluster)
        {
            decoded.limited = Some(Box::new((permit.clone(), transfer.clone())));
        }
        Some(decoded)
    }

    /// `None` unless the body is exactly one valid message, to which no limit applies for a payer.
    fn decode(self, body: &[u8]) -> Option<Decoded> {
        let (&[0, length @ ..], message) = body.split_first_chunk::<PREFIX_BYTES>()? else {
            return None;
        };
        let message = Some(message).filter(|it| it.len() == u32::from_be_bytes(length) as usize)?;
        let (seen, request) = match self {
            Self::Transfer => {
                let wire = pb::Transfer::decode(message).ok()?;
                (wire.seen, Request::Transfer(wire.try_into().ok()?))
            }
            Self::Apply => {
                let wire = pb::Operation::decode(message).ok()?;
                (wire.seen, Request::Transfer(wire.try_into().ok()?))
            }
            Self::Balances => {
                let wire = pb::BalancesRequest::decode(message).ok()?;
                (wire.seen, wire.try_into().ok()?)
            }
        };
        matches!(Metered::of(&request, |_| true), None | Some(Metered::Small)).then_some(Decoded {
            request,
            seen: Timestamp::from_nanos(seen),
            limited: None,
        })
    }
}

pub struct Decoded {
    request: Request,
    seen: Timestamp,
    limited: Limited,
}

/// For a write whose reply is to be [redacted](Permit::redact).
type Limited = Option<Box<(Arc<Permit>, Transfer)>>;

/// A call that waits for its reply. It is charged until that has been sent, even if the caller has
/// cancelled it, which is what bounds a desk.
pub struct Waiting {
    pub method: Method,
    pub token: TokenId,
    pub pass: Pass,
    /// Its connection had another call under way.
    pub overlaps: bool,
    pub respond: Respond,
    pub charge: Charge,
}

pub enum Respond {
    Stream(Outgoing),
    /// For a call in JSON, which gets the message with its frame.
    Task(oneshot::Sender<Result<Vec<u8>, Status>>),
}

/// Each request comes with its milliseconds left.
pub struct Desk(mpsc::UnboundedSender<(Decoded, u32, Waiting)>);

impl Desk {
    /// All the desks of a node share `under_way`. Each connection of the thread has a clone of `thread`.
    pub fn open(
        thread: &Arc<Handle>,
        company: Company,
        lanes: Arc<Lanes>,
        under_way: Arc<AtomicUsize>,
    ) -> Self {
        let (desk, calls) = mpsc::unbounded_channel();
        thread.spawn(serve(calls, (Arc::downgrade(thread), company), lanes, under_way));
        Self(desk)
    }

    pub fn leave(&self, request: Decoded, millis_left: u32, waiting: Waiting) {
        let left = self.0.send((request, millis_left, waiting));
        assert!(left.is_ok(), "a desk is served for as long as it is open");
    }
}

/// Tasks run in the order of their waking. So by the time that the first call has woken this one,
/// every connection that was ready with it has left its calls too.
async fn serve(
    mut calls: mpsc::UnboundedReceiver<(Decoded, u32, Waiting)>,
    (thread, mut company): (Weak<Handle>, Company),
    lanes: Arc<Lanes>,
    under_way: Arc<AtomicUsize>,
) {
    let (mut replies, mut waiting) = (Mailbox::new(), Slab::<(Waiting, Limited)>::new());
    let (mut came, mut piles) = (Vec::new(), vec![Piles::default(); lanes.count()]);
    loop {
        tokio::select! {
            1.. = calls.recv_many(&mut came, SUBMISSION_WEIGHT) => {
                came.iter().for_each(|it| company.note_call(it.2.overlaps));
                let all = under_way.fetch_add(came.len(), Relaxed) + came.len();
                let arrivals = company.arrivals(all, thread.strong_count());
                let lane_for = lanes.dealer();
                came.sort_by_key(|it| it.2.token);
                while let Some(token) = came.last().map(|it| it.2.token) {
                    let own = came.drain(came.partition_point(|it| it.2.token < token)..);
                    let most = own.len();
                    for (Decoded { request, seen, limited }, millis_left, call) in own {
                        let piles = &mut piles[lane_for(request.first_wallet())];
                        piles.push(waiting.insert((call, limited)) as u64, request, Conditions { millis_left, seen }, most);
                    }
                    for (lane, piles) in piles.iter_mut().enumerate() {
                        piles.take(&replies.outlet, token).for_each(|it| lanes.submit(lane, it.among(arrivals)));
                    }
                }
            }
            Some(answered) = replies.receiver.recv() => {
                under_way.fetch_sub(answered.len(), Relaxed);
                let (is_sick, now) = (lanes.are_best_avoided(), Instant::now());
                for (tag, reply) in answered.into_each() {
                    let (call, limited) = waiting.remove(tag as usize);
                    door::finish(now, call.pass, &reply);
                    let reply = match limited.as_deref() {
                        Some((permit, request)) => permit.redact(Some(request), reply),
                        None => reply,
                    };
                    call.answer(reply, is_sick);
                }
            }
        }
    }
}

/// Those of every success. Only a sick node sends the last.
const HEADERS: [Field; 3] =
    [(":status", b"200"), ("content-type", b"application/grpc"), (SICK_HEADER, b"1")];
const TRAILERS: &[Field] = &[("grpc-status", b"0")];

impl Waiting {
    fn answer(self, reply: Reply, is_sick: bool) {
        if let Reply::Failed(Failure::Refused(refusal @ Refusal::Overloaded { .. })) = reply
            && let Respond::Stream(Outgoing(session, id)) = &self.respond
        {
            return session.refuse_for_overload(*id, refusal, is_sick);
        }
        let body = match self.method {
            Method::Transfer | Method::Apply => transfer_reply(reply).map(framed),
            Method::Balances => balances_reply(reply).map(framed),
        };
        let respond = match self.respond {
            Respond::Stream(respond) => respond,
            Respond::Task(task) => return drop(task.send(body)),
        };
        match body {
            Ok(body) => respond.with(|http, id| {
                http.send_headers(id, &HEADERS[..2 + usize::from(is_sick)], false);
                http.send_data(id, self.charge.until_sent(body), Some(TRAILERS));
            }),
            Err(status) => {
                let mut head = status.into_http::<()>();
                tell_if_sick(&mut head, is_sick);
                respond.send_headers(Some(head.status()), head.headers(), true);
            }
        }
    }
}

fn framed(message: impl Message) -> Vec<u8> {
    let length = message.encoded_len();
    let mut bytes = Vec::with_capacity(PREFIX_BYTES + length);
    bytes.put_u8(0);
    bytes.put_u32(length as u32);
    message.encode(&mut bytes).expect("a vector grows");
    bytes
}

#[test]
fn only_one_whole_valid_message_that_no_limit_applies_to_takes_the_short_way() {
    use meridian_model::ReadAt;
    let read = |wallets: u64, at: ReadAt| {
        framed(pb::BalancesRequest {
            wallets: (0..wallets).collect(),
            at: Some(at.into()),
            seen: 0,
        })
    };
    let is_short = |body: &[u8]| Method::Balances.decode(body).is_some();
    let plain = read(2, ReadAt::Strong);
    assert!(is_short(&plain) && (0..plain.len()).all(|cut| !is_short(&plain[..cut])));
    assert!(!is_short(&plain.repeat(2)) && !is_short(&[&[1], &plain[1..]].concat()));
    let past = ReadAt::Timestamp(meridian_time::Timestamp::ZERO);
    assert!(!is_short(&read(17, ReadAt::Strong)) && !is_short(&read(2, past)));
    assert!(Method::Transfer.decode(&framed(pb::Transfer::default())).is_none());
}
