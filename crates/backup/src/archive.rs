//! The nodes' archive in an object store. It is read by ranges, so each chunk has an envelope of its own.
//!
//! ```text
//! archive/<cluster>/<name>
//! ```

use std::io;
use std::ops::Range;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};

use crate::{Key, Location, Objects, Result, seal};

const PATIENCE: Duration = Duration::from_secs(10);
/// A call gets one more second for so many bytes.
const BYTES_PER_SECOND_MIN: u64 = 64 << 10;
/// For a folder. Calls to one that hangs keep theirs.
const THREADS_MAX: usize = 64;

/// Its calls block, and any number of threads may make them.
pub struct Archive {
    location: Location,
    key: Option<Key>,
    folder: String,
    chunk_bytes: u64,
    envelope_bytes: u64,
    runtime: Runtime,
}

impl Archive {
    /// Nothing is sent or written yet.
    pub fn new(
        location: Location,
        key: Option<Key>,
        cluster: &str,
        chunk_bytes: u64,
    ) -> io::Result<Self> {
        let runtime =
            Builder::new_current_thread().max_blocking_threads(THREADS_MAX).enable_all().build()?;
        let envelope_bytes = seal::seal(key.as_ref(), "", [&[], &[]]).len() as u64;
        let folder = format!("archive/{cluster}");
        Ok(Self { location, key, folder, chunk_bytes, envelope_bytes, runtime })
    }

    pub fn put(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let (name, mut object) = (format!("{}/{name}", self.folder), Vec::new());
        for (number, chunk) in bytes.chunks(self.chunk_bytes as usize).enumerate() {
            object.extend(seal::seal(self.key.as_ref(), &format!("{name}#{number}"), [chunk, &[]]));
        }
        self.wait(0, self.location.make_private(&self.folder))?;
        self.wait(bytes.len() as u64, self.location.put(name, object))
    }

    /// The range is whole chunks. Only an object's last may be short.
    pub fn get(&self, name: &str, Range { start, end }: Range<u64>) -> io::Result<Vec<u8>> {
        let name = format!("{}/{name}", self.folder);
        let sealed = |offset: u64| offset + offset.div_ceil(self.chunk_bytes) * self.envelope_bytes;
        let range = self.location.get_range(&name, sealed(start)..sealed(end));
        let (mut stored, mut bytes) = (self.wait(end - start, range)?, Vec::new());
        let chunks = stored.chunks_mut(sealed(self.chunk_bytes) as usize);
        for (number, chunk) in (start / self.chunk_bytes..).zip(chunks) {
            bytes.extend(
                seal::open(self.key.as_ref(), &format!("{name}#{number}"), chunk)
                    .map_err(io::Error::other)?,
            );
        }
        Ok(bytes)
    }

    fn wait<T>(&self, bytes: u64, call: impl Future<Output = Result<T>>) -> io::Result<T> {
        let patience = PATIENCE + Duration::from_secs(bytes / BYTES_PER_SECOND_MIN);
        let ended = self.runtime.block_on(async { tokio::time::timeout(patience, call).await });
        let late = |_| {
            io::Error::new(
                io::ErrorKind::TimedOut,
                format!("no answer in {} s", patience.as_secs()),
            )
        };
        ended.map_err(late)?.map_err(io::Error::other)
    }
}

#[test]
fn any_chunks_come_back_under_the_key_that_sealed_them() {
    let folder = tempfile::tempdir().unwrap();
    let open = |digit: Option<&str>| {
        let location = Location::parse(folder.path().to_str().unwrap(), |_| None).unwrap();
        Archive::new(location, digit.map(|it| it.repeat(64).parse().unwrap()), "c", 10).unwrap()
    };
    let bytes = Vec::from_iter(0..35);
    for archive in [open(None), open(Some("1"))] {
        archive.put("0/a", &bytes).unwrap();
        for (start, end) in [(0, 10), (10, 30), (30, 35), (0, 35)] {
            assert_eq!(archive.get("0/a", start as u64..end as u64).unwrap(), bytes[start..end]);
        }
        assert!(open(Some("2")).get("0/a", 0..10).is_err() && archive.get("0/b", 0..10).is_err());
    }
}

/// Any other error would say that the object is bad.
#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_read_from_a_server_that_is_down_ends_only_by_its_timeout() {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let endpoint = format!("http://{}", socket.local_addr().unwrap());
    let variable = |name: &str| match name {
        "AWS_ENDPOINT_URL" => Some(endpoint.clone()),
        "AWS_ACCESS_KEY_ID" | "AWS_SECRET_ACCESS_KEY" => Some("x".into()),
        _ => None,
    };
    let location = Location::parse_unseen("s3://bucket/archive", variable).unwrap();
    let patience = PATIENCE + Duration::from_secs((5 << 20) / BYTES_PER_SECOND_MIN);
    tokio::time::timeout(patience, location.get_range("a", 0..1)).await.unwrap_err();
}
