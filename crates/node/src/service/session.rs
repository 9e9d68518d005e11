//! A connection's HTTP/2, which its calls share with its own task. They never touch the socket:
//! when they leave something to write, that task is woken.

use std::cell::RefCell;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use hyper::header::HeaderMap;
use hyper::{Response, StatusCode};
use meridian_api::status_of;
use meridian_http2::{Limits, Reset, Server, StreamId};
use meridian_model::Refusal;
use meridian_model::limits::{CALLS_PER_CONNECTION, FRAME_BYTES, WINDOW_BYTES, charge_for_frames};
use parking_lot::Mutex;
use tonic::Status;

use super::head::Head;
use super::tell_if_sick;
use crate::port::Place;

const LIMITS: Limits = Limits {
    streams: CALLS_PER_CONNECTION,
    window_bytes: WINDOW_BYTES as u32,
    frame_bytes: FRAME_BYTES as u32,
    header_bytes: 16 << 10,
};
/// Memory is charged in such steps, so that an ordinary call changes nothing that other threads read.
const CHARGE_STEP_BYTES: usize = 2 << 10;

pub struct Session {
    pub place: Arc<Place>,
    pub state: Mutex<State>,
}

pub struct State {
    pub http: Server<Head>,
    /// The connection's task, while it waits.
    pub task: Option<Waker>,
    /// One of its calls has found no room since it last rested.
    pub must_rest: bool,
}

impl Session {
    pub fn new(place: Arc<Place>) -> Arc<Self> {
        let state = State { http: Server::new(LIMITS), task: None, must_rest: false };
        Arc::new(Self { place, state: state.into() })
    }

    pub fn with<T>(&self, act: impl FnOnce(&mut Server<Head>) -> T) -> T {
        let State { http, task, .. } = &mut *self.state.lock();
        let result = act(http);
        if let Some(task) = task.take_if(|_| http.has_frames()) {
            task.wake();
        }
        result
    }

    pub fn recharge(&self) {
        let state = self.state.lock();
        let bytes = charge_for_frames(state.http.memory());
        self.place.account(|usage| usage.buffers = bytes.next_multiple_of(CHARGE_STEP_BYTES));
    }

    /// Ends a call that has not been handed on.
    #[cold]
    pub fn refuse(&self, id: StreamId, status: Status) {
        let response: Response<()> = status.into_http();
        self.send_headers(id, Some(response.status()), response.headers(), true);
        self.with(|http| http.stop_reading(id));
    }

    /// The same for a short call that has been read. Its answer is kept for the next, since making it costs more than all the rest.
    pub fn refuse_for_overload(&self, id: StreamId, refusal: Refusal, is_sick: bool) {
        thread_local! {
            static LAST: RefCell<Option<(Refusal, bool, Response<()>)>> = const { RefCell::new(None) };
        }
        LAST.with_borrow_mut(|last| {
            last.take_if(|kept| (kept.0, kept.1) != (refusal, is_sick));
            let (_, _, response) = last.get_or_insert_with(|| {
                let mut response = status_of(refusal).into_http();
                tell_if_sick(&mut response, is_sick);
                (refusal, is_sick, response)
            });
            self.send_headers(id, Some(response.status()), response.headers(), true);
        });
        self.state.lock().must_rest = true;
    }

    fn send_headers(
        &self,
        id: StreamId,
        status: Option<StatusCode>,
        headers: &HeaderMap,
        is_end: bool,
    ) {
        let status = status.iter().map(|it| (":status", it.as_str().as_bytes()));
        let headers = headers.iter().map(|(name, value)| (name.as_str(), value.as_bytes()));
        let fields = Vec::from_iter(status.chain(headers));
        self.with(|http| http.send_headers(id, &fields, is_end));
    }
}

/// What a caller sends in one call.
pub struct Incoming(pub Arc<Session>, pub StreamId);

impl Incoming {
    pub fn poll_piece(&mut self, context: &Context) -> Poll<Option<Result<Bytes, Reset>>> {
        self.0.with(|http| http.poll_read(self.1, context)).map(|piece| {
            self.0.recharge();
            piece.map(|piece| piece.map(Bytes::from)).transpose()
        })
    }
}

impl Drop for Incoming {
    fn drop(&mut self) {
        self.0.with(|http| http.stop_reading(self.1));
    }
}

/// The way back for one call. If it is dropped before the response is complete, the call is reset.
pub struct Outgoing(pub Arc<Session>, pub StreamId);

impl Outgoing {
    pub fn with<T>(&self, act: impl FnOnce(&mut Server<Head>, StreamId) -> T) -> T {
        self.0.with(|http| act(http, self.1))
    }

    /// They are trailers if there is no status.
    pub fn send_headers(&self, status: Option<StatusCode>, headers: &HeaderMap, is_end: bool) {
        self.0.send_headers(self.1, status, headers, is_end);
    }
}

impl Drop for Outgoing {
    fn drop(&mut self) {
        self.with(Server::stop_sending);
    }
}
