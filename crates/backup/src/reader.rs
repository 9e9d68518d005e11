//! Reads a series in order. It gives out every record up to a timestamp exactly once, or fails.

use std::ops::Range;

use futures_util::{StreamExt, stream};
use meridian_model::feed::Event;
use meridian_model::packing::Unpacker;
use meridian_model::{Fingerprint, LostRecord, WalletId};
use meridian_time::{Span, Timestamp};

use crate::lost::Restorable;
use crate::segment::Segment;
use crate::series::{Extent, Link};
use crate::unposted::Unposted;
use crate::{Audited, Error, Record, Repository, Result, Series, SeriesId, Sums};

/// So many segments are fetched, decrypted and checked side by side.
const SEGMENTS_AT_ONCE: usize = 8;

/// The records of one segment that lie between two timestamps. They have been checked.
pub struct Piece<I> {
    pub(crate) segment: Segment,
    pub(crate) range: Range<usize>,
    pub(crate) start: Sums,
    pub(crate) end: Sums,
    /// The segment's declines that are dated up to the piece's end, and come after it.
    pub(crate) late: Vec<Event>,
    /// The offsets of the records that [`Unposted`] and [`Restorable`] depend on.
    unposted: Vec<usize>,
    /// What the caller noted of each record while it was being checked.
    pub index: I,
}

impl<I: Default> Piece<I> {
    /// `offset` is one that was noted.
    #[inline]
    pub fn record(&self, offset: usize) -> Record {
        Record::take(&mut Unpacker(&self.segment.records[offset..])).expect("it was read before")
    }

    /// None unless all the segment's records add up to what its header says.
    fn of(
        segment: Segment,
        Link { after, until, .. }: Link,
        note: impl Fn(&mut I, &Record, usize),
    ) -> Option<Self> {
        let (bytes, mut sums) = (&segment.records[..], segment.header.start);
        let (mut start, mut end, mut range, mut index) = (sums, sums, 0..0, I::default());
        let (mut input, mut late, mut unposted) = (Unpacker(bytes), vec![], vec![]);
        while !input.0.is_empty() {
            let offset = bytes.len() - input.0.len();
            let record = Record::take(&mut input)?;
            let next = bytes.len() - input.0.len();
            let at = record.position().timestamp;
            if at <= segment.header.end.until {
                sums.add(&record, &bytes[offset..next]);
            }
            if at <= after {
                (start, end, range) = (sums, sums, next..next);
            } else if at <= until {
                note(&mut index, &record, offset);
                unposted.extend(Unposted::depends_on(&record).then_some(offset));
                (end, range.end) = (sums, next);
            } else if let Record::Event(event) = record
                && event.date() <= until
            {
                late.push(event);
            }
        }
        (start.until, end.until, sums.until) = (after, until, segment.header.end.until);
        (sums == segment.header.end).then_some(Self {
            segment,
            range,
            start,
            end,
            late,
            unposted,
            index,
        })
    }
}

impl Repository {
    /// The pieces of a chain, each fetched and checked by a task of its own.
    pub(crate) fn pieces<I: Default + Send + 'static>(
        &self,
        id: &SeriesId,
        chain: Vec<Link>,
        note: impl Fn(&mut I, &Record, usize) + Copy + Send + 'static,
    ) -> impl stream::Stream<Item = (Extent, Result<Piece<I>>)> + Unpin {
        let tasks = chain.into_iter().map(move |link @ Link { extent, .. }| {
            let (repository, id) = (self.clone(), id.clone());
            let read = async move {
                let piece = Piece::of(repository.read_link(&id, link).await?, link, note);
                let why = "its records do not add up to what its header says";
                piece.ok_or_else(|| Error::Damaged { name: id.segment_name(extent), why })
            };
            async move { (extent, tokio::spawn(read).await.expect("it does not panic")) }
        });
        stream::iter(tasks).buffered(SEGMENTS_AT_ONCE)
    }

    /// Reads and checks all of an older series, unless it is pruned meanwhile.
    pub async fn verify_older(&self, series: &Series) -> Result<()> {
        let until = series.last_restorable().unwrap_or(Timestamp::ZERO);
        let mut reader = Reader::new(self, series);
        let read = async {
            // A series that was given up at its first audit refuses all its times already.
            reader
                .check_audits(until - Span::from_nanos(series.given_up_at().is_some().into()))
                .await?;
            reader.read(until, |(), _, _| (), |_| Ok(())).await
        };
        match read.await {
            Err(_) if matches!(self.check_alive(&series.id).await, Err(Error::Deleted(_))) => {
                Ok(())
            }
            read => read.map(drop),
        }
    }
}

/// Fails unless the piece begins with the sums that all before it came to.
pub(crate) fn joined<I>(id: &SeriesId, sums: Sums, piece: Piece<I>) -> Result<Piece<I>> {
    if piece.start == sums {
        return Ok(piece);
    }
    let name = id.segment_name(Extent::of(&piece.segment.header));
    Err(Error::Damaged { name, why: "it continues another history than the segment before it" })
}

/// What a series says of one instant, besides its records.
pub struct Cut {
    pub sums: Sums,
    /// Declines that are dated up to the instant, and have their place in the feed above it. In order.
    pub late: Vec<Event>,
    unposted: Vec<(WalletId, Fingerprint)>,
}

impl Cut {
    /// Of the wallets that count, given the sum of [`Record::posted`] for them.
    pub fn fingerprint(&self, posted: u128, counts: impl Fn(WalletId) -> bool) -> Fingerprint {
        let parts = self.unposted.iter().filter(|it| counts(it.0)).map(|it| it.1);
        parts.chain([Fingerprint { all: posted, posted }]).sum()
    }
}

pub struct Reader {
    repository: Repository,
    series: Series,
    /// Of all that has been given out.
    sums: Sums,
    unposted: Unposted,
    restorable: Restorable,
    /// Those of the last piece.
    late: Vec<Event>,
    unusable: Vec<Extent>,
    /// Of the last audit that [`Reader::check_newest`] found right.
    pub(crate) agreed_at: Option<Timestamp>,
}

impl Reader {
    pub fn new(repository: &Repository, series: &Series) -> Self {
        let (repository, series) = (repository.clone(), series.clone());
        let (sums, unposted, restorable, late, unusable) = Default::default();
        Self { repository, series, sums, unposted, restorable, late, unusable, agreed_at: None }
    }

    /// The cluster's last audit up to `at`, and its first after that, of those that can be read.
    async fn audits_around(&self, at: Timestamp) -> Result<[Option<Audited>; 2]> {
        let mut chain = self.series.chain(Timestamp::ZERO);
        chain.retain(|it| it.extent.is_audited && it.extent.until <= it.until);
        let (earlier, later) = chain.split_at(chain.partition_point(|it| it.until <= at));
        let mut last = None;
        for link in earlier.iter().rev().take(SEGMENTS_AT_ONCE) {
            last = self.audit_in(link.extent).await?;
            if last.is_some() {
                break;
            }
        }
        // An audit can be stored some segments after its time.
        for link in later.iter().take(SEGMENTS_AT_ONCE) {
            match self.audit_in(link.extent).await {
                Ok(Some(next)) if next.at > at => return Ok([last, Some(next)]),
                Err(Error::Store(_)) if link.after >= self.series.last_needed_for(at) => {}
                audit => last = audit?.or(last),
            }
        }
        Ok([last, None])
    }

    /// None if the segment cannot be used. If its records are needed, reading them reports it.
    async fn audit_in(&self, extent: Extent) -> Result<Option<Audited>> {
        match self.repository.read(&self.series.id, extent).await {
            Err(error @ Error::Store(_)) => Err(error),
            segment => Ok(segment.ok().and_then(|it| it.header.audited)),
        }
    }

    /// Reads and checks all that a restore does, and keeps nothing.
    pub async fn verify(self, at: Timestamp) -> Result<Sums> {
        self.cut_at(at, |(), _, _| (), |_| Ok(())).await.map(|it| it.sums)
    }

    /// Gives out the records up to `at`, as [`Reader::read`] does, and checks the series against the cluster's
    /// audits on both sides. Another history may have joined it at any time before one that fails.
    pub async fn cut_at<I: Default + Send + 'static, E: From<Error>>(
        mut self,
        at: Timestamp,
        note: impl Fn(&mut I, &Record, usize) + Copy + Send + 'static,
        mut each: impl FnMut(Piece<I>) -> std::result::Result<(), E>,
    ) -> std::result::Result<Cut, E> {
        let [last, mut next] = self.audits_around(at).await?;
        if let Some(last) = last {
            self.read(last.at, note, &mut each).await?;
            self.compare(last)?;
            // A writer gives a series up at an audit that it found good, which pruning may have dropped since.
            let end = self.series.given_up_at();
            next.take_if(|it| {
                last.at == at || self.series.is_named || end.is_some_and(|end| end < it.at)
            });
        }
        self.read(at, note, each).await?;
        self.repository.check_unforked(&self.series, self.sums).await?;
        let mut cut = self.cut();
        match self.read_rest(next, &mut cut.late).await {
            Ok(()) | Err(Error::Gap { .. }) => {}
            Err(Error::Store(_)) if self.sums.until >= self.series.last_needed_for(at) => {}
            Err(Error::Unsound(_)) if let Some(last) = last => {
                return Err(Error::Mixed(last.at).into());
            }
            Err(error) => return Err(error.into()),
        }
        cut.late.sort_by_key(|it| it.position);
        cut.late.dedup();
        Ok(cut)
    }

    /// Reads on to the series' newest audit, and compares each on the way.
    pub(crate) async fn check_newest(&mut self) -> Result<()> {
        self.unusable.clear();
        self.list_again().await?;
        self.check_audits(Timestamp::MAX).await
    }

    async fn check_audits(&mut self, until: Timestamp) -> Result<()> {
        let mut chain = self.series.chain(self.sums.until);
        chain.retain(|it| it.extent.is_audited && it.extent.until <= it.until);
        for Link { extent, .. } in chain {
            let audit = self.audit_in(extent).await?;
            if let Some(audit) = audit.filter(|it| (self.sums.until..=until).contains(&it.at)) {
                self.read(audit.at, |(), _, _| (), |_| Result::Ok(())).await?;
                self.compare(audit)?;
                self.agreed_at = Some(audit.at);
            }
        }
        Ok(())
    }

    pub(crate) fn read_until(&self) -> Timestamp {
        self.sums.until
    }

    /// Whether a restore of what has been read would lack one of the cluster's records up to there.
    pub(crate) fn lacks_any(&mut self, cluster: &[LostRecord]) -> bool {
        self.restorable.add_late(cluster);
        let mut due = cluster.iter().filter(|it| it.position().timestamp <= self.sums.until);
        due.any(|&it| self.restorable.lacks(it))
    }

    pub(crate) fn series(&self) -> &SeriesId {
        &self.series.id
    }

    /// Looks through all later segments for late declines. Release 0.3.0 stored none with their own
    /// segments, and put no bound on how late they come.
    async fn read_rest(&mut self, audit: Option<Audited>, late: &mut Vec<Event>) -> Result<()> {
        let at = self.sums.until;
        let note = move |late: &mut Vec<Event>, record: &Record, _| match record {
            Record::Event(event) if event.date() <= at => late.push(event.clone()),
            _ => {}
        };
        let mut each = |piece: Piece<Vec<Event>>| -> Result<()> {
            late.extend(piece.index);
            Ok(())
        };
        if let Some(audit) = audit {
            self.read(audit.at, note, &mut each).await?;
            self.compare(audit)?;
        }
        self.read(self.series.last_active(), note, each).await.map(drop)
    }

    fn cut(&self) -> Cut {
        let unposted = self.unposted.parts(self.sums.until);
        Cut { sums: self.sums, late: self.late.clone(), unposted }
    }

    fn compare(&self, audit: Audited) -> Result<()> {
        let found = self.cut().fingerprint(self.sums.posted, |_| true);
        (found == audit.fingerprint).then_some(()).ok_or(Error::Unsound(audit.at))
    }

    /// Carries on up to `until`. `note` sees each record with its offset, on any thread, and then
    /// `each` gets the pieces in order. A segment that cannot be used is replaced by others that cover it.
    pub async fn read<I: Default + Send + 'static, E: From<Error>>(
        &mut self,
        until: Timestamp,
        note: impl Fn(&mut I, &Record, usize) + Copy + Send + 'static,
        mut each: impl FnMut(Piece<I>) -> std::result::Result<(), E>,
    ) -> std::result::Result<Sums, E> {
        let (repository, id) = (self.repository.clone(), self.series.id.clone());
        let (mut cause, mut is_listing_fresh) = (None, false);
        while self.sums.until < until {
            let (after, mut chain) = (self.sums.until, self.series.chain(self.sums.until));
            if chain.is_empty() && is_listing_fresh {
                return Err(Error::Gap { after, cause }.into());
            }
            chain.retain(|link| link.after < until);
            chain.iter_mut().for_each(|link| link.until = link.until.min(until));
            let mut pieces = repository.pieces(&id, chain, note);
            while let Some((extent, piece)) = pieces.next().await {
                match piece.and_then(|piece| joined(&id, self.sums, piece)) {
                    Ok(mut piece) => {
                        (self.sums, cause) = (piece.end, None);
                        self.late = std::mem::take(&mut piece.late);
                        for record in piece.unposted.iter().map(|&it| piece.record(it)) {
                            self.restorable.add(&record);
                            self.unposted.add(record);
                        }
                        each(piece)?;
                    }
                    Err(error @ Error::Store(_)) => return Err(error.into()),
                    // Once one segment has opened, the key and the format are known to be right.
                    Err(error @ Error::Setup(_)) if self.sums == Sums::default() => {
                        return Err(error.into());
                    }
                    Err(error) => {
                        self.unusable.push(extent);
                        cause = Some(Box::new(error));
                        break;
                    }
                }
            }
            if self.sums.until < until {
                self.list_again().await?;
                is_listing_fresh = true;
            }
        }
        Ok(self.sums)
    }

    /// Pruning may have merged segments since the last listing, or during it.
    async fn list_again(&mut self) -> Result<()> {
        let mut all = self.repository.catalog().await?.series.into_iter();
        let found = all.find(|it| it.id == self.series.id);
        (self.series.segments, self.series.late) =
            found.map(|it| (it.segments, it.late)).unwrap_or_default();
        self.series.segments.retain(|extent, _| !self.unusable.contains(extent));
        Ok(())
    }
}
