//! The client's side of a connection, for the load generator's unary calls.

use std::collections::BTreeMap;

use bytes::Bytes;
use libnghttp2_sys::NGHTTP2_SETTINGS_ENABLE_PUSH;

use crate::callbacks::Handler;
use crate::session::{Error, Field, Session, Side, StreamId};

const WINDOW_BYTES: u32 = 16 << 20;

/// Each call has a `T`, which comes back with its response.
pub struct Client<T> {
    session: Session<Calls<T>>,
    calls: Calls<T>,
    out: Vec<u8>,
}

/// What had come when a stream ended or was reset.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Response {
    pub body: Vec<u8>,
    /// Its `grpc-status` was 0.
    pub is_ok: bool,
    /// Headers and trailers, but for those that every successful call has.
    pub fields: Vec<(Vec<u8>, Vec<u8>)>,
}

struct Calls<T> {
    open: BTreeMap<StreamId, Call<T>>,
    ended: Vec<(T, Response)>,
}

struct Call<T> {
    tag: T,
    unsent: Bytes,
    response: Response,
}

impl<T> Default for Client<T> {
    fn default() -> Self {
        Self {
            session: Session::new(Side::Client, &[(NGHTTP2_SETTINGS_ENABLE_PUSH, 0)], WINDOW_BYTES),
            calls: Calls { open: BTreeMap::new(), ended: Vec::new() },
            out: Vec::new(),
        }
    }
}

impl<T> Client<T> {
    pub fn call(&mut self, tag: T, headers: &[Field], body: Bytes) -> Result<(), Error> {
        let id = self.session.send_request(headers)?;
        self.calls.open.insert(id, Call { tag, unsent: body, response: Response::default() });
        Ok(())
    }

    /// Returns the calls that have ended.
    pub fn receive(&mut self, bytes: &[u8]) -> Result<impl Iterator<Item = (T, Response)>, Error> {
        self.session.receive(bytes, &mut self.calls)?;
        Ok(self.calls.ended.drain(..))
    }

    /// What is to be written. The caller removes what it has written.
    pub fn output(&mut self) -> Result<&mut Vec<u8>, Error> {
        while self.session.write_frame(&mut self.out, &mut self.calls)? {}
        Ok(&mut self.out)
    }
}

impl<T> Handler for Calls<T> {
    fn field(&mut self, stream: StreamId, name: &[u8], value: &[u8]) -> bool {
        if let Some(Call { response, .. }) = self.open.get_mut(&stream) {
            match (name, value) {
                (b":status", b"200") | (b"content-type", _) => {}
                (b"grpc-status", b"0") => response.is_ok = true,
                _ => response.fields.push((name.into(), value.into())),
            }
        }
        true
    }

    fn data(&mut self, stream: StreamId, bytes: &[u8]) {
        if let Some(call) = self.open.get_mut(&stream) {
            call.response.body.extend_from_slice(bytes);
        }
    }

    fn next_data(&mut self, stream: StreamId, most: usize) -> (Bytes, bool) {
        let Some(Call { unsent, .. }) = self.open.get_mut(&stream) else {
            return (Bytes::new(), true);
        };
        (unsent.split_to(most.min(unsent.len())), unsent.is_empty())
    }

    fn closed(&mut self, stream: StreamId) {
        self.ended.extend(self.open.remove(&stream).map(|call| (call.tag, call.response)));
    }
}
