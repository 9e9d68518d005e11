//! Moving a book's oldest ordinary run to the archive. See `stub.rs` for what takes its place.

use std::io;
use std::sync::Arc;

use meridian_time::Timestamp;
use xxhash_rust::xxh3::xxh3_128;

use super::file::Prefix;
use super::rows::{DecisionRow, PostingRow};
use super::run::{DECISIONS, POSTINGS, Run, TOTALS};
use super::stub::Head;
use super::table::Root;
use super::{RunArchive, write};
use crate::bucket::{Content, Locator, Name, Upload};
use crate::budget::Booking;

/// An upload that has failed so far, with the number of its run's file.
pub type Unfinished = Option<(u64, Upload)>;

pub struct Departure {
    /// Without its runs, so that a slow upload keeps no others on the disk.
    book: RunArchive,
    base: Option<Arc<Run>>,
    /// Of the totals of debits in that.
    debits: Option<Root>,
    run: Arc<Run>,
}

/// Durable files that are not yet part of any book.
pub struct Departed {
    base: Run,
    stub: Run,
}

impl RunArchive {
    /// For the oldest ordinary run, if it has nothing above `until`.
    pub fn next_departure(&self, until: Timestamp) -> Option<Departure> {
        let run = self.local_runs().first().filter(|run| run.summary.newest <= until)?.clone();
        let last_stub = self.runs[..self.first_local()].last().and_then(|it| it.stub.as_ref());
        Some(Departure {
            book: Self { runs: Vec::new(), screen: None, union: None, ..self.clone() },
            base: self.base().cloned(),
            debits: last_stub.and_then(|it| it.head.debits.flatten()),
            run,
        })
    }

    pub fn substitute_stub(&mut self, departure: &Departure, Departed { base, stub }: Departed) {
        let number = self.first_local();
        assert!(Arc::ptr_eq(&self.runs[number], &departure.run), "no merge takes a departing run");
        self.runs[number] = Arc::new(stub);
        self.runs.splice(..number.min(1), [Arc::new(base)]);
    }
}

impl Departure {
    pub fn level(&self) -> u8 {
        self.run.summary.level
    }

    /// About what it writes to this disk.
    pub fn bytes(&self) -> u64 {
        self.base.as_ref().map_or(0, |base| base.summary.bytes)
    }

    /// When this returns, every byte of the run has been read back from the store.
    pub fn write(
        &self,
        unfinished: &mut Unfinished,
        booking: impl Fn() -> Booking,
    ) -> io::Result<Departed> {
        let (RunArchive { folder, group, hasher, .. }, run) = (&self.book, &self.run);
        unfinished.take_if(|it| it.0 != run.file.number);
        let upload = |object| Upload::new(folder.bucket.clone(), object);
        let (_, rows) =
            unfinished.get_or_insert_with(|| (run.file.number, upload(self.name_rows())));
        self.upload(run, rows)?;
        let rows = rows.object;

        let create = || Ok::<_, io::Error>(folder.create(*group, hasher.seed())?.paced(booking()));
        let inputs: Vec<_> = self.base.iter().chain([run]).cloned().collect();
        let (base, totals_bytes, debits) = write::base(create()?.optional(), &inputs, self.debits)?;
        let name = Name { content: Content::Totals, ..rows.name };
        self.upload(&base, &mut upload(Locator { name, bytes: totals_bytes, ..rows }))?;

        let head = Head {
            id: name.id,
            seed: rows.seed,
            rows_bytes: rows.bytes,
            totals_bytes,
            totals: base.summary.roots[TOTALS.0],
            oldest: self.oldest()?,
            has_identities: true,
            parts_offset: run.summary.bytes,
            debits: Some(debits),
            uploader: Some(folder.bucket.peers()?.me()),
        };
        #[cfg(test)]
        let head = Head {
            debits: head
                .debits
                .filter(|_| !folder.omits_debits.load(std::sync::atomic::Ordering::Relaxed)),
            ..head
        };
        let stub = write::stub(create()?.optional(), run, &head)?;
        stub.stub.iter().for_each(|it| it.custody.note_uploaded());
        *unfinished = None;
        Ok(Departed { base, stub })
    }

    /// A machine that is restored from memory draws its secrets again, perhaps for another run. So the id also
    /// covers all that decides the bytes of the two objects.
    fn name_rows(&self) -> Locator {
        let (host, summary) = (&self.book.folder.host, &self.run.summary);
        let secrets = [(); 3].map(|()| host.secret());
        let origin = (secrets, summary, self.base.as_ref().map(|base| &base.summary));
        let id = xxh3_128(&borsh::to_vec(&origin).expect("a vector takes any write"));
        let name = Name { group: self.book.group, id, content: Content::Rows };
        Locator { name, seed: secrets[0], bytes: summary.bytes + self.run.parts_bytes() }
    }

    /// It fails if the file is not as it was written, so damage never reaches a stub.
    fn upload(&self, run: &Run, upload: &mut Upload) -> io::Result<()> {
        let (bytes, checksum) = upload.resume();
        run.read_with_parts(Prefix { bytes, checksum }, |piece| {
            self.book.folder.closing.check().and_then(|()| upload.append(piece))
        })?
    }

    fn oldest(&self) -> io::Result<Timestamp> {
        let first = self.run.scan(DECISIONS)?.numbers().map(|row| DecisionRow(*row).position());
        let mut oldest = first.map_or(Timestamp::MAX, |it| it.timestamp);
        let mut postings = self.run.scan(POSTINGS)?;
        while let Some(row) = postings.numbers() {
            oldest = oldest.min(PostingRow(*row).position().timestamp);
            postings.advance(self.run.source())?;
        }
        Ok(oldest)
    }
}
