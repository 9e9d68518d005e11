//! A payer's `Exchange` stream without HTTP/2: gRPC messages go in and come out as bytes.

use std::convert::Infallible;
use std::net::{Ipv4Addr, TcpListener, TcpStream, UdpSocket};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use anyhow::{Context as _, anyhow};
use bytes::Bytes;
use futures_util::StreamExt;
use http_body_util::StreamBody;
use hyper::body::{Body, Frame};
use meridian_api::{Codec, pb};
use meridian_cluster::Role;
use meridian_store::Store;
use meridian_time::Span;
use meridian_timekeeper::{Clock, ClockOptions, TimeSource};
use tokio::sync::mpsc;
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::codec::{Codec as _, EncodeBody};
use tonic::{Status, Streaming};

use super::access::Permit;
use super::exchange::Exchange;
use super::meters::{Caller, Meters};
use crate::lane::Lanes;
use crate::port::{self, Accepted, Port};

pub struct Stream {
    requests: mpsc::UnboundedSender<Bytes>,
    answers: Pin<Box<dyn Body<Data = Bytes, Error = Status>>>,
    _place: Accepted,
    _silent_master: UdpSocket,
}

impl Stream {
    pub async fn open(lanes: Arc<Lanes>, store: &Store) -> anyhow::Result<Self> {
        let (accepted, role) = (accept_one().await?, Role::Payer);
        let permit = Permit::unlimited("payer".into(), role);
        accepted.place.identify(role, permit.id);
        // Only reads of the future need this clock, so it may never learn the time.
        let master = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
        let source = TimeSource::at("silent", master.local_addr()?, None);
        let clock = Clock::start(ClockOptions::new(vec![source], 0, Span::from_secs(2)))?;
        let meters = Arc::new(Meters::new(lanes, clock, 1, store));
        let place = accepted.place.clone();
        let caller = Caller { permit, role, place, queues: Arc::default(), meters };

        let (requests, arriving) = mpsc::unbounded_channel();
        let frames = UnboundedReceiverStream::new(arriving).map(Frame::data);
        let body = StreamBody::new(frames.map(Ok::<_, Infallible>));
        let mut codec = Codec::<pb::Answers, pb::Batch>::default();
        let batches = Streaming::new_request(codec.decoder(), body, None, None);
        let exchange = Exchange::new(caller, batches);
        let answers =
            EncodeBody::new_server(codec.encoder(), exchange, None, Default::default(), None);
        Ok(Self { requests, answers: Box::pin(answers), _place: accepted, _silent_master: master })
    }

    pub fn send(&self, messages: Bytes) {
        self.requests.send(messages).expect("the exchange holds the receiver");
    }

    /// Takes in what was sent, and returns some whole messages of answers if there are any.
    pub fn poll(&mut self) -> anyhow::Result<Option<Bytes>> {
        let context = &mut Context::from_waker(Waker::noop());
        let Poll::Ready(frame) = self.answers.as_mut().poll_frame(context) else { return Ok(None) };
        let data = frame.context("the stream has ended")??.into_data();
        data.map(Some).map_err(|trailers| anyhow!("the stream has ended: {trailers:?}"))
    }
}

/// A place at a port, against which a connection's memory is counted.
pub(super) async fn accept_one() -> anyhow::Result<Accepted> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let _caller = TcpStream::connect(listener.local_addr()?)?;
    let (taken, mut accepted) = mpsc::unbounded_channel();
    let take = move |_, place| {
        let _ = taken.send(place);
        std::future::ready(())
    };
    let port = Port::new("api", 64, meridian_model::limits::TOKEN_BYTES, Arc::default());
    tokio::select! {
        () = port.listen(port::adopt(listener)?, take) => unreachable!("it listens for ever"),
        place = accepted.recv() => place.context("nobody called"),
    }
}
