//! A backup's place together with its key: segments in, segments out.

use std::sync::Arc;

use borsh::BorshDeserialize;

use crate::segment::{Header, Segment};
use crate::series::Extent;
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
            && listing.iter().any(|it| it.0 == head::FLAG)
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
        let Segment { header, records, is_extended } = segment;
        let name = series.segment_name(Extent::of(&header));
        let parts = [&borsh::to_vec(&header).expect("it encodes")[..], &records];
        let seal = if is_extended { seal::seal_with_late } else { seal::seal };
        let object = seal(self.key.as_ref(), &name, parts);
        self.objects.put(name, object).await.map(|()| header)
    }

    pub(crate) async fn read(&self, series: &SeriesId, extent: Extent) -> Result<Segment> {
        let name = series.segment_name(extent);
        let mut object = self.objects.get(name.clone()).await?;
        let mut content = seal::open(self.key.as_ref(), &name, &mut object)?;
        match Header::deserialize(&mut content) {
            Ok(header) if Extent::of(&header) == extent => {
                Ok(Segment { header, records: content.into(), is_extended: false })
            }
            _ => Err(Error::Damaged { name, why: "its header does not match its name" }),
        }
    }
}
