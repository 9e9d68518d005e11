//! HTTP/2 by hand, for tests that send node0 what no gRPC library would.

use std::collections::HashSet;
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::Instant;

use meridian_api::pb;
use meridian_cluster::{API_SERVER_NAME, Role};
use meridian_fleet::PATIENCE;
use meridian_model::limits::FRAME_BYTES;
use rustls::{ClientConnection, StreamOwned};

use crate::access::{curl, token};
use crate::harness::Cluster;

pub const DATA: u8 = 0x0;
pub const HEADERS: u8 = 0x1;
pub const RST_STREAM: u8 = 0x3;
const SETTINGS: u8 = 0x4;
pub const PING: u8 = 0x6;
pub const WINDOW_UPDATE: u8 = 0x8;

pub const ACK: u8 = 0x1;
pub const END_STREAM: u8 = 0x1;
pub const END_HEADERS: u8 = 0x4;

pub const CANCEL: [u8; 4] = [0, 0, 0, 8];

pub const EXCHANGE: &str = "/meridian.v1.Ledger/Exchange";
pub const TRANSFER: &str = "/meridian.v1.Ledger/Transfer";

pub fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// With gRPC's prefix.
pub fn message(bytes: &[u8]) -> Vec<u8> {
    [&[0][..], &(bytes.len() as u32).to_be_bytes(), bytes].concat()
}

/// A field of protobuf that holds these bytes.
pub fn field(number: u32, bytes: &[u8]) -> Vec<u8> {
    let mut encoded = Vec::new();
    prost::encoding::bytes::encode(number, &bytes.to_vec(), &mut encoded);
    encoded
}

pub fn ping_batch() -> Vec<u8> {
    message(&prost::Message::encode_to_vec(&pb::Batch { ping: true, ..Default::default() }))
}

/// Names and values must be shorter than 127 bytes.
pub fn header(name: &str, value: &str) -> Vec<u8> {
    [&[0, name.len() as u8], name.as_bytes(), &[value.len() as u8], value.as_bytes()].concat()
}

/// The headers of a call.
pub fn head(cluster: &Cluster, role: Role, path: &str) -> Vec<u8> {
    let bearer = format!("Bearer {}", token(cluster, role));
    [vec![0x83, 0x87], header(":path", path), header("authorization", &bearer)].concat()
}

/// The numbers of a client's first so many streams.
pub fn streams(count: u32) -> impl Iterator<Item = u32> {
    (0..count).map(|number| 2 * number + 1)
}

/// One of node0's metrics.
pub fn metric(cluster: &Cluster, name: &str) -> usize {
    let token = token(cluster, Role::Auditor);
    let (_, page) = curl(cluster, "http", "/metrics", &["--oauth2-bearer", &token]);
    let value = page.lines().find_map(|it| it.strip_prefix("meridian_")?.strip_prefix(name));
    value.expect("there is such a metric").trim().parse().unwrap()
}

/// Node0's resident memory. Its heap stays at the most that it has been.
pub fn resident(cluster: &Cluster) -> usize {
    let (surveyor, mut bytes) = (cluster.surveyor(), 0);
    crate::harness::eventually("node0 gives its status", || {
        let survey = surveyor.survey();
        survey.nodes[0].as_ref().map(|node| bytes = node.resident_bytes as usize).is_ok()
    });
    bytes
}

pub struct Frame {
    pub kind: u8,
    pub flags: u8,
    pub stream: u32,
    pub payload: Vec<u8>,
}

pub struct Raw {
    socket: StreamOwned<ClientConnection, TcpStream>,
    /// What is left of the connection's window.
    room: usize,
    /// The streams on which the node has sent data, and those that it has ended.
    pub answered: HashSet<u32>,
    pub ended: HashSet<u32>,
}

impl Raw {
    /// `window` is the room that it gives each answer.
    pub fn connect(cluster: &Cluster, window: u32) -> Self {
        let file = cluster.fleet.cluster();
        let tls = Arc::new(file.secrets().unwrap().api_client_tls().unwrap());
        let tls = ClientConnection::new(tls, API_SERVER_NAME.try_into().unwrap()).unwrap();
        let socket = TcpStream::connect(file.nodes[0].api.to_string()).unwrap();
        socket.set_nodelay(true).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        let (socket, answered, ended) =
            (StreamOwned::new(tls, socket), HashSet::new(), HashSet::new());
        let mut raw = Self { socket, room: 65_535, answered, ended };
        let settings = frame(SETTINGS, 0, 0, &[&[0, 4][..], &window.to_be_bytes()].concat());
        raw.send(&[&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &settings].concat()).unwrap();
        raw.wait_for(|frame| frame.kind == WINDOW_UPDATE).unwrap();
        raw
    }

    pub fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.socket.write_all(bytes).and_then(|()| self.socket.flush())
    }

    pub fn begin(&mut self, stream: u32, head: &[u8]) -> io::Result<()> {
        self.send(&frame(HEADERS, END_HEADERS, stream, head))
    }

    /// Waits until the connection's window has room for so much data, and takes it.
    pub fn reserve(&mut self, bytes: usize) -> io::Result<()> {
        while self.room < bytes {
            self.next()?;
        }
        self.room -= bytes;
        Ok(())
    }

    pub fn data(&mut self, stream: u32, bytes: &[u8]) -> io::Result<()> {
        bytes.chunks(FRAME_BYTES).try_for_each(|piece| {
            self.reserve(piece.len()).and_then(|()| self.send(&frame(DATA, 0, stream, piece)))
        })
    }

    pub fn next(&mut self) -> io::Result<Frame> {
        let mut head = [0; 9];
        self.socket.read_exact(&mut head)?;
        let [a, b, c, kind, flags, stream @ ..] = head;
        let mut payload = vec![0; u32::from_be_bytes([0, a, b, c]) as usize];
        self.socket.read_exact(&mut payload)?;
        let stream = u32::from_be_bytes(stream);
        match (kind, flags & ACK) {
            (DATA, _) => _ = self.answered.insert(stream),
            (HEADERS, END_STREAM) => _ = self.ended.insert(stream),
            (SETTINGS, 0) => self.send(&frame(SETTINGS, ACK, 0, &[]))?,
            (PING, 0) => self.send(&frame(PING, ACK, 0, &payload))?,
            (WINDOW_UPDATE, _) if stream == 0 => {
                self.room += u32::from_be_bytes(payload[..].try_into().unwrap()) as usize;
            }
            _ => {}
        }
        Ok(Frame { kind, flags, stream, payload })
    }

    pub fn wait_for(&mut self, mut is_it: impl FnMut(&Frame) -> bool) -> io::Result<Frame> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            assert!(Instant::now() < deadline, "the frame never came");
            match self.next()? {
                frame if is_it(&frame) => return Ok(frame),
                _ => {}
            }
        }
    }

    /// Returns once the node has begun every call that was sent. The answer to one ping could leave
    /// before that.
    pub fn settle(&mut self) -> io::Result<()> {
        (0..2).try_for_each(|_| {
            self.send(&frame(PING, 0, 0, &[0; 8]))?;
            self.wait_for(|frame| frame.kind == PING && frame.flags == ACK).map(drop)
        })
    }
}
