//! How much is read while somebody waits.

use std::fs;
use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;

use meridian_engine::{Book as _, Decision};
use meridian_model::{LEGS_MAX, Position, Scan};
use meridian_time::Timestamp;

use super::watched::{GROUP, Watched, decision, founded, save};
use crate::{Options, Store};

/// A few inner blocks, and a leaf that ends in the widest row.
const LOOKUP_BYTES_MAX: usize = 64 << 10;

#[test]
fn a_lookup_reads_a_few_blocks_whatever_was_decided_around_it() {
    let (folder, host) = (founded(), Watched::new());
    let (store, mut book) = host.start(folder.path(), Options::default()).unwrap();
    let mut all: Vec<Decision> = Vec::new();
    for checkpoint in 0..8 {
        // Quiet times and bursts of wide transfers, in one run and in runs that a merge interleaves.
        let (id, late) = (1_000 * checkpoint as u128, (1 << 36) + 1_000 * checkpoint);
        let mut new = vec![decision(id, checkpoint, 2), decision(id + 1, late + 999, 2)];
        let burst = (2..200).map(|n| decision(id + n, late + n as i64 / 4, LEGS_MAX as u64));
        new.extend(burst.filter(|_| checkpoint % 4 == 0));
        save(&store, &mut book, &new);
        all.extend(new);
        for it in &all {
            host.watch.lock().bytes_read = 0;
            assert_eq!(book.decision(it.transfer.identity).unwrap().as_ref(), Some(it));
            let bytes = host.watch.lock().bytes_read;
            assert!((1..=LOOKUP_BYTES_MAX).contains(&bytes), "a lookup read {bytes} bytes");
        }
    }
    assert_eq!(store.stats().merges, 1);
}

#[test]
fn a_lookup_reads_a_few_blocks_at_any_timestamp_and_among_any_number_that_share_it() {
    for (first, step) in [(i64::MIN, 0), (-700, 1), (-9_000, 37), (0, i64::MAX / 4_000)] {
        let (folder, host) = (founded(), Watched::new());
        let (store, mut book) = host.start(folder.path(), Options::default()).unwrap();
        // A burst, and one long after it.
        let all = (0..3_000).map(|n| first + n * step).chain([i64::MAX]);
        let all: Vec<_> = all.zip(0..).map(|(nanos, id)| decision(id, nanos, 8)).collect();
        save(&store, &mut book, &all);
        for it in &all {
            host.watch.lock().bytes_read = 0;
            assert_eq!(book.decision(it.transfer.identity).unwrap().as_ref(), Some(it));
            let bytes = host.watch.lock().bytes_read;
            assert!((1..=LOOKUP_BYTES_MAX).contains(&bytes), "a lookup read {bytes} bytes");
        }
    }
}

#[test]
fn a_feed_does_not_make_later_runs_fill_the_page_cache() {
    let after = Position::end_of(Timestamp::ZERO);
    for (scan, is_cached) in [(Scan::Feed { after }, false), (Scan::Journal { after }, true)] {
        let (folder, host) = (founded(), Watched::new());
        let (store, mut book) = host.start(folder.path(), Options::default()).unwrap();
        let all = Vec::from_iter((1..2_000).map(|n| decision(n, n as i64, 2)));
        save(&store, &mut book, &all[..1_000]);
        let page = meridian_engine::Read::Page(scan, Timestamp::MAX, 512);
        assert!(book.page_in(page).is_some());
        host.watch.lock().bypasses = 0;
        save(&store, &mut book, &all[1_000..]);
        assert_eq!(host.watch.lock().bypasses == 0, is_cached, "{scan:?}");
    }
}

/// The source's end of a connection, whose peer gives up when it has long heard nothing.
struct Impatient<'a> {
    stream: UnixStream,
    source: &'a Watched,
    /// How many bytes the source may read from its disk between two writes.
    patience: usize,
    writes_left: usize,
}

impl Read for Impatient<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.stream.read(buffer)
    }
}

impl Write for Impatient<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let waited = std::mem::take(&mut self.source.watch.lock().bytes_read);
        if waited > self.patience || self.writes_left == 0 {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        self.writes_left -= 1;
        self.stream.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn a_copy_with_a_spoilt_prefix_ends_although_its_source_is_slow_to_check_itself() {
    let (theirs, ours, host) = (founded(), founded(), Watched::new());
    let (source, mut book) = host.start(theirs.path(), Options::default()).unwrap();
    let all: Vec<_> = (0..20).map(|n| decision(n, n as i64, LEGS_MAX as u64)).collect();
    save(&source, &mut book, &all);
    let patience = book.saved_bytes() as usize / 2;
    let round = |receiver: &Store, writes_left| {
        let (near, stream) = UnixStream::pair().unwrap();
        host.watch.lock().bytes_read = 0;
        let far = Impatient { stream, source: &host, patience, writes_left };
        std::thread::scope(|scope| {
            scope.spawn(|| source.send_copy(GROUP, far));
            receiver.fetch(GROUP, 2).run(|| Ok(near))
        })
    };
    let start = || Watched::new().start(ours.path(), Options::default()).unwrap().0;
    assert!(round(&start(), 40).is_err());
    let staged = ours.path().join(format!("books/{GROUP}-1.run"));
    let mut bytes = fs::read(&staged).unwrap();
    bytes[8_192..][..512].fill(0);
    fs::write(staged, bytes).unwrap();

    let receiver = start();
    assert!(round(&receiver, usize::MAX).is_err());
    let copy = round(&receiver, usize::MAX).expect("the spoilt part was kept");
    assert_eq!(book.damage(), None);
    all.into_iter().for_each(|it| assert_eq!(copy.decision(it.transfer.identity), Ok(Some(it))));
}
