//! The bytes on a connection between two nodes: a greeting, its answer, and then frames.
//!
//! A frame is its length (4 bytes), the node and lane of its sender and of its receiver (2 bytes
//! each), its [`RelayHeader`] (1 byte) and the engine's payload, all little-endian. An empty one is a
//! receipt, one for [`ROUTER`] is a signal, and one for [`FILE_VERSIONS`] says which cluster file its sender
//! now follows. None of those goes to a lane.

use std::ops::Deref;

use bytes::{Buf, Bytes, BytesMut};
use meridian_cluster::FileVersion;
use meridian_engine::FRAME_BYTES_MAX;
use meridian_engine::relay::RelayHeader;
use meridian_model::{Endpoint, FORMAT, GroupId, NodeId, RELEASE};

const HEADER_BYTES: usize = 13;
/// Read at a time, unless a longer frame is arriving.
const CHUNK_BYTES: usize = 64 << 10;

/// The protocol's name. The format follows, and a greeting of any format begins so.
const MAGIC: [u8; 4] = *b"MRDN";
pub const HELLO_BYTES: usize = 33;
/// The one byte that accepts a [`Hello`]. A refusal closes the connection instead.
pub const WELCOME: u8 = 1;
pub const RECEIPT: [u8; HEADER_BYTES] = [0; HEADER_BYTES];
/// In place of a lane.
pub const ROUTER: u16 = u16::MAX;
pub const FILE_VERSIONS: u16 = u16::MAX - 1;
/// Its frames are those of [`Detours`](meridian_timekeeper::Detours).
pub const TIME: u16 = u16::MAX - 2;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    #[error("the caller is no node")]
    Protocol,
    #[error(
        "the caller's release has another format than {RELEASE}. All nodes need the same: run \
         `meridian upgrade status` for the next step"
    )]
    OtherFormat,
    #[error("a frame of {0} bytes is over the limit")]
    TooLong(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Frames,
    /// The caller wants the newest checkpoint of this group.
    Copy(GroupId),
    /// It has one question about the archive.
    Archive,
    /// It wants the cluster file.
    ClusterFile,
}

/// What the calling side says first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hello {
    pub cluster: u32,
    pub file_version: FileVersion,
    pub from: NodeId,
    pub to: NodeId,
    pub purpose: Purpose,
}

impl Hello {
    pub fn encode(&self) -> Vec<u8> {
        let (kind, group) = match self.purpose {
            Purpose::Frames => (0, 0),
            Purpose::Copy(group) => (1, group),
            Purpose::Archive => (2, 0),
            Purpose::ClusterFile => (3, 0),
        };
        let (from, to) = (self.from.to_le_bytes(), self.to.to_le_bytes());
        let (cluster, file_version) =
            (self.cluster.to_le_bytes(), encode_file_version(self.file_version));
        let opening = [MAGIC, FORMAT.to_le_bytes()].concat();
        [&opening[..], &cluster, &file_version, &from, &to, &[kind], &group.to_le_bytes()].concat()
    }

    pub fn decode(bytes: &[u8; HELLO_BYTES]) -> Result<Self, Malformed> {
        let mut rest = bytes.strip_prefix(&MAGIC).ok_or(Malformed::Protocol)?;
        if rest.get_u32_le() != FORMAT {
            return Err(Malformed::OtherFormat);
        }
        let (cluster, file_version) = (rest.get_u32_le(), decode_file_version(&mut rest)?);
        let (from, to) = (rest.get_u16_le(), rest.get_u16_le());
        let purpose = match (rest.get_u8(), rest.get_u32_le()) {
            (0, 0) => Purpose::Frames,
            (1, group) => Purpose::Copy(group),
            (2, 0) => Purpose::Archive,
            (3, 0) => Purpose::ClusterFile,
            _ => return Err(Malformed::Protocol),
        };
        Ok(Self { cluster, file_version, from, to, purpose })
    }
}

pub fn encode_file_version(file_version: FileVersion) -> Vec<u8> {
    [&file_version.epoch.to_le_bytes()[..], &file_version.nodes.to_le_bytes(), &file_version.digest]
        .concat()
}

pub fn decode_file_version(bytes: &mut &[u8]) -> Result<FileVersion, Malformed> {
    let mut read = || {
        let (epoch, nodes) = (bytes.try_get_u32_le()?, bytes.try_get_u16_le()?);
        let mut file_version = FileVersion { epoch, nodes, ..FileVersion::default() };
        bytes.try_copy_to_slice(&mut file_version.digest).map(|()| file_version)
    };
    read().map_err(|_| Malformed::Protocol)
}

const URGENT: u8 = 0x80;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame<Payload = Bytes> {
    pub from: Endpoint,
    pub to: Endpoint,
    pub way: RelayHeader,
    pub payload: Payload,
}

impl<Payload: Deref<Target = [u8]>> Frame<Payload> {
    pub fn encode(&self, out: &mut Vec<u8>) {
        assert!(self.payload.len() <= FRAME_BYTES_MAX, "a frame that no peer would accept");
        out.extend_from_slice(&(self.payload.len() as u32).to_le_bytes());
        for field in [self.from.node, self.from.lane, self.to.node, self.to.lane] {
            out.extend_from_slice(&field.to_le_bytes());
        }
        out.push(self.way.relays_left | if self.way.is_urgent { URGENT } else { 0 });
        out.extend_from_slice(&self.payload);
    }
}

/// Cuts a stream into frames without copying them.
#[derive(Default)]
pub struct Decoder {
    buffer: BytesMut,
    /// It has passed one since this was last cleared.
    pub has_receipt: bool,
}

impl Decoder {
    /// Where the stream's next bytes go. Memory follows what has arrived, not what a header claims.
    pub fn space(&mut self) -> &mut BytesMut {
        if self.buffer.capacity() - self.buffer.len() < CHUNK_BYTES / 4 {
            self.buffer.reserve(CHUNK_BYTES.max(self.buffer.len()));
        }
        &mut self.buffer
    }

    pub fn next_frame(&mut self) -> Result<Option<Frame>, Malformed> {
        while let Some(mut header) = self.buffer.get(..HEADER_BYTES) {
            let length = header.get_u32_le() as usize;
            let mut endpoint = || Endpoint { node: header.get_u16_le(), lane: header.get_u16_le() };
            let (from, to) = (endpoint(), endpoint());
            let way = header.get_u8();
            let way = RelayHeader { is_urgent: way & URGENT != 0, relays_left: way & !URGENT };
            if length > FRAME_BYTES_MAX {
                return Err(Malformed::TooLong(length));
            }
            if self.buffer.len() < HEADER_BYTES + length {
                break;
            }
            self.buffer.advance(HEADER_BYTES);
            if length > 0 {
                let payload = self.buffer.split_to(length).freeze();
                return Ok(Some(Frame { from, to, way, payload }));
            }
            self.has_receipt = true;
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn random_stream(rng: &mut SmallRng) -> (Vec<Frame>, Vec<u8>) {
        let (mut frames, mut stream) = (Vec::new(), Vec::new());
        for _ in 0..rng.random_range(1..20) {
            let longest = if rng.random_ratio(1, 50) { 3 * CHUNK_BYTES } else { 100 };
            let mut payload = vec![0; rng.random_range(1..longest)];
            rng.fill(&mut payload[..]);
            let [from, to] = [(); 2].map(|()| Endpoint { node: rng.random(), lane: rng.random() });
            let way =
                RelayHeader { is_urgent: rng.random(), relays_left: rng.random_range(0..URGENT) };
            let frame = Frame { from, to, way, payload: payload.into() };
            frame.encode(&mut stream);
            frames.push(frame);
            if rng.random_ratio(1, 5) {
                stream.extend_from_slice(&RECEIPT);
            }
        }
        (frames, stream)
    }

    fn decode_in_pieces(mut stream: &[u8], rng: &mut SmallRng) -> Result<Vec<Frame>, Malformed> {
        let (mut decoder, mut frames) = (Decoder::default(), Vec::new());
        let allowed = 4 * (stream.len() + CHUNK_BYTES);
        while !stream.is_empty() {
            let (piece, rest) = stream.split_at(rng.random_range(1..=stream.len()));
            stream = rest;
            decoder.space().extend_from_slice(piece);
            while let Some(frame) = decoder.next_frame()? {
                frames.push(frame);
            }
            assert!(decoder.space().capacity() <= allowed, "a header alone claimed memory");
        }
        Ok(frames)
    }

    #[test]
    fn frames_survive_being_cut_anywhere() {
        for seed in 0..2_000 {
            let rng = &mut SmallRng::seed_from_u64(seed);
            let (frames, stream) = random_stream(rng);
            assert_eq!(decode_in_pieces(&stream, rng), Ok(frames), "seed {seed}");
        }
    }

    #[test]
    fn damaged_streams_decode_alike_however_they_are_cut() {
        let mut refused = 0;
        for seed in 0..20_000 {
            let rng = &mut SmallRng::seed_from_u64(seed);
            let (_, mut stream) = random_stream(rng);
            for _ in 0..rng.random_range(1..10) {
                let at = rng.random_range(0..stream.len());
                stream[at] = rng.random();
            }
            let first = decode_in_pieces(&stream, rng);
            assert_eq!(first, decode_in_pieces(&stream, rng), "seed {seed}");
            refused += u32::from(first.is_err());
        }
        assert!(refused > 1_000, "the damage hardly ever reached a header");
    }

    #[test]
    fn a_damaged_hello_is_refused_or_means_what_it_says() {
        let rng = &mut SmallRng::seed_from_u64(0);
        for _ in 0..50_000 {
            let purpose = if rng.random() { Purpose::Frames } else { Purpose::Copy(rng.random()) };
            let file_version =
                FileVersion { epoch: rng.random(), nodes: rng.random(), digest: rng.random() };
            let (cluster, from, to) = (rng.random(), rng.random(), rng.random());
            let hello = Hello { cluster, file_version, from, to, purpose };
            let mut bytes: [u8; HELLO_BYTES] = hello.encode().try_into().unwrap();
            assert_eq!(Hello::decode(&bytes), Ok(hello));
            bytes[rng.random_range(0..HELLO_BYTES)] = rng.random();
            if let Ok(other) = Hello::decode(&bytes) {
                assert_eq!(other.encode(), bytes);
            }
        }
    }
}
