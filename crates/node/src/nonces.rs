//! Keeps the lanes' [`KeptNonces`] in a file of shared memory, beside the mark. Without it the node works as ever, and
//! a restart forgets what it has sent and heard.
//!
//! A copy in the data folder keeps what it has heard across a reboot.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use meridian_engine::KeptNonces;
use meridian_model::Endpoint;
use meridian_timekeeper::shared_memory;
use rustc_hash::FxHashMap;

/// It divides a page, so a record is written whole or not at all.
const RECORD_BYTES: usize = 64;
const COPY: &str = "link-tokens";
/// A power cut loses what was heard since the last copy.
const COPYING: Duration = Duration::from_secs(1);

pub struct TokenFile {
    file: File,
    path: PathBuf,
    copy: PathBuf,
    /// With the place and the lane of each.
    found: Vec<(u64, u16, KeptNonces)>,
    next_place: AtomicU64,
}

impl TokenFile {
    /// Only for the process that has the mark, whose lock serves for both. `folder` is the data folder.
    pub fn open(path: &Path, folder: &Path) -> io::Result<Arc<Self>> {
        let (file, copy) = (shared_memory::open_unlocked(path)?, folder.join(COPY));
        let mut bytes = read_records(&file)?;
        if bytes.is_empty() {
            // The copy lags, so it cannot tell what we last sent. No mark has the id 0.
            let copied = fs::read(&copy).unwrap_or_default();
            let records = copied.as_chunks().0.iter().filter_map(decode);
            bytes.extend(
                records.flat_map(|(lane, it)| encode(lane, KeptNonces { mark_id: 0, ..it })),
            );
            file.write_all_at(&bytes, 0)?;
        }
        let (records, _) = bytes.as_chunks::<RECORD_BYTES>();
        let found = (0..).zip(records).filter_map(|(place, record)| {
            decode(record).map(|(lane, nonces)| (place, lane, nonces))
        });
        let (found, next_place) = (found.collect(), (records.len() as u64).into());
        Ok(Arc::new(Self { file, path: path.into(), copy, found, next_place }))
    }

    /// In place, since each record has its own checksum.
    fn save_copy(&self) -> io::Result<()> {
        let bytes = read_records(&self.file)?;
        let copy = File::options().write(true).create(true).truncate(false).open(&self.copy)?;
        copy.write_all_at(&bytes, 0)?;
        copy.set_len(bytes.len() as u64)?;
        copy.sync_data()
    }

    pub fn keep_copying(self: Arc<Self>) -> io::Result<()> {
        let copy = move || loop {
            std::thread::sleep(COPYING);
            // An older copy is still true, and the node reports a failing disk in other ways.
            let _ = self.save_copy();
        };
        std::thread::Builder::new().name("tokens".into()).spawn(copy).map(drop)
    }
}

fn read_records(file: &File) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; file.metadata()?.len() as usize];
    file.read_exact_at(&mut bytes, 0)?;
    Ok(bytes)
}

/// One lane's records.
pub struct LaneTokens {
    file: Option<Arc<TokenFile>>,
    lane: u16,
    places: FxHashMap<Endpoint, u64>,
}

impl LaneTokens {
    /// Calls `recall` with each record that the last process has left.
    pub fn new(
        file: Option<Arc<TokenFile>>,
        lane: u16,
        mut recall: impl FnMut(KeptNonces),
    ) -> Self {
        let found = file.iter().flat_map(|it| &it.found).filter(|it| it.1 == lane);
        let places = found.inspect(|it| recall(it.2)).map(|it| (it.2.peer, it.0)).collect();
        Self { file, lane, places }
    }

    pub fn keep(&mut self, nonces: KeptNonces) {
        let Some(kept) = &self.file else { return };
        let next = || kept.next_place.fetch_add(1, Relaxed);
        let offset = *self.places.entry(nonces.peer).or_insert_with(next) * RECORD_BYTES as u64;
        if kept.file.write_all_at(&encode(self.lane, nonces), offset).is_err() {
            // The next process would begin this link again in the series of the others, and seem to have forked.
            let _ = fs::remove_file(&kept.path);
        }
    }
}

fn encode(lane: u16, KeptNonces { peer, mark_id, own, heard }: KeptNonces) -> [u8; RECORD_BYTES] {
    let mut record = [0; RECORD_BYTES];
    let (checksum, body) = record.split_at_mut(size_of::<u32>());
    let fields = (lane, peer.node, peer.lane, mark_id, own, heard);
    borsh::to_writer(&mut *body, &fields).expect("it fits");
    checksum.copy_from_slice(&crc32fast::hash(body).to_le_bytes());
    record
}

fn decode(record: &[u8; RECORD_BYTES]) -> Option<(u16, KeptNonces)> {
    let (checksum, mut body) = record.split_first_chunk()?;
    (crc32fast::hash(body).to_le_bytes() == *checksum).then_some(())?;
    let (own_lane, node, lane, mark_id, own, heard) =
        borsh::BorshDeserialize::deserialize(&mut body).ok()?;
    Some((own_lane, KeptNonces { peer: Endpoint { node, lane }, mark_id, own, heard }))
}

#[test]
fn a_record_that_cannot_be_written_leaves_the_next_process_no_line_to_go_on_in() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("tokens");
    let open = || TokenFile::open(&path, folder.path()).unwrap();
    let own = meridian_engine::Nonce { series: 1, round: 5, salt: 2 };
    let of = |node| KeptNonces { peer: Endpoint { node, lane: 0 }, mark_id: 9, own, heard: own };
    LaneTokens::new(Some(open()), 0, drop).keep(of(1));
    let file = Arc::into_inner(open()).unwrap();
    assert_eq!(file.found.len(), 1);

    let unwritable = TokenFile { file: File::open(&path).unwrap(), ..file };
    LaneTokens::new(Some(unwritable.into()), 0, drop).keep(of(2));
    assert!(open().found.is_empty());
}

#[test]
fn each_lane_recalls_its_own_last_records_and_none_that_is_damaged() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("tokens");
    let start = || {
        let (file, mut recalled) =
            (TokenFile::open(&path, folder.path()).unwrap(), [vec![], vec![]]);
        let of = |lane: u16| {
            LaneTokens::new(Some(file.clone()), lane, |it| recalled[usize::from(lane)].push(it))
        };
        ([0, 1].map(of), recalled)
    };
    let nonces = |node, round| {
        let own = meridian_engine::Nonce { series: 1, round, salt: 2 };
        KeptNonces { peer: Endpoint { node, lane: 0 }, mark_id: 9, own, heard: Default::default() }
    };
    let ([mut first, mut second], _) = start();
    [nonces(1, 1), nonces(2, 1), nonces(1, 2)].into_iter().for_each(|it| first.keep(it));
    second.keep(nonces(1, 5));
    let ([mut first, _], recalled) = start();
    assert_eq!(recalled, [vec![nonces(1, 2), nonces(2, 1)], vec![nonces(1, 5)]]);

    [nonces(2, 3), nonces(3, 1)].into_iter().for_each(|it| first.keep(it));
    let file = first.file.unwrap();
    file.file.write_all_at(&[0xff], 10).unwrap();
    let kept = [vec![nonces(2, 3), nonces(3, 1)], vec![nonces(1, 5)]];
    assert_eq!(start().1, kept);

    file.save_copy().unwrap();
    fs::remove_file(&path).unwrap();
    let unmarked = |it| KeptNonces { mark_id: 0, ..it };
    let after_a_reboot = kept.map(|lane| Vec::from_iter(lane.into_iter().map(unmarked)));
    assert_eq!([start().1, start().1], [after_a_reboot.clone(), after_a_reboot]);
}
