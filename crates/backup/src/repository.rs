//! A backup's place together with its key: segments in, segments out.

use std::sync::Arc;

use borsh::BorshDeserialize;

use crate::segment::{Header, Segment};
use crate::series::{Extent, Link};
use crate::{Catalog, Error, Key, Objects, Result, SeriesId, head, seal};

#[derive(Clone)]
pub struct Repository {
    pub(crate) objects: Arc<dyn Objects>,
    pub(crate) key: Option<Key>,
    /// A segment ends at the first timestamp with which it has reached this size.
    pub segment_bytes: usize,
}

impl Repository {
    pub fn new(objects: Arc<dyn Objects>, key: Option<Key>) -> Self {
        Self { objects, key, segment_bytes: 16 << 20 }
    }

    pub async fn catalog(&self) -> Result<Catalog> {
        // The head comes first, so that its segment is in the listing.
        let (head, listing) = (self.head().await?, self.objects.list().await?);
        let lacks_head = head.is_none()
            && listing.iter().any(|it| it.name == head::FLAG)
            && self.head().await?.is_none();
        Ok(Catalog::of(listing, head, lacks_head))
    }

    /// Fails if the series has been pruned.
    pub(crate) async fn check_alive(&self, series: &SeriesId) -> Result<()> {
        match self.objects.get(series.tombstone_name()).await {
            Err(Error::Deleted(_)) => Ok(()),
            found => found.and(Err(Error::Deleted(series.to_string()))),
        }
    }

    pub(crate) async fn write(&self, series: &SeriesId, segment: Segment) -> Result<Header> {
        let Segment { header, records, has_late } = segment;
        let (extent, packed) = (Extent::of(&header), borsh::to_vec(&header).expect("it encodes"));
        let name = series.segment_name(extent);
        let seal = if has_late { seal::seal_with_late } else { seal::seal };
        let object = seal(self.key.as_ref(), &name, [&packed, &records]);
        self.objects.put(name, object).await.map(|()| header)
    }

    pub(crate) async fn read(&self, series: &SeriesId, extent: Extent) -> Result<Segment> {
        let name = series.segment_name(extent);
        let mut object = self.objects.get(name.clone()).await?;
        let has_late = seal::has_late(&object);
        let mut content = seal::open(self.key.as_ref(), &name, &mut object)?;
        match Header::deserialize(&mut content) {
            Ok(header) if Extent::of(&header) == extent => {
                Ok(Segment { header, records: content.into(), has_late })
            }
            _ => Err(Error::Damaged { name, why: "its header does not match its name" }),
        }
    }

    /// The same, with its late declines even if they have an object of their own.
    pub(crate) async fn read_link(&self, series: &SeriesId, link: Link) -> Result<Segment> {
        let mut segment = self.read(series, link.extent).await?;
        if link.has_late_object && !segment.has_late {
            let name = series.late_name(link.extent);
            let mut object = self.get_either(&name).await?;
            let end = borsh::to_vec(&segment.header.end).expect("it encodes");
            // Otherwise its writer was killed before the segment, and the cluster then lost history.
            let late = seal::open(self.key.as_ref(), &name, &mut object)?.strip_prefix(&end[..]);
            segment.records.extend(late.unwrap_or_default());
        }
        Ok(segment)
    }
}
