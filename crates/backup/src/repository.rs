//! A backup's place together with its key: segments in, segments out.

use std::sync::Arc;

use borsh::BorshDeserialize;

use crate::catalog::Extent;
use crate::segment::{Header, Segment};
use crate::{Catalog, Error, Key, Objects, Result, SeriesId, seal};

#[derive(Clone)]
pub struct Repository {
    pub(crate) objects: Arc<dyn Objects>,
    key: Option<Key>,
    /// A segment ends at the first timestamp with which it has reached this size.
    pub segment_bytes: usize,
}

impl Repository {
    pub fn new(objects: Arc<dyn Objects>, key: Option<Key>) -> Self {
        Self { objects, key, segment_bytes: 16 << 20 }
    }

    pub async fn catalog(&self) -> Result<Catalog> {
        self.objects.list().await.map(Catalog::of)
    }

    pub(crate) async fn write(&self, series: &SeriesId, segment: Segment) -> Result<Header> {
        let Segment { header, records } = segment;
        let name = series.segment_name(Extent::of(&header));
        let parts = [&borsh::to_vec(&header).expect("it encodes")[..], &records];
        let object = seal::seal(self.key.as_ref(), &name, parts);
        self.objects.put(name, object).await.map(|()| header)
    }

    pub(crate) async fn read(&self, series: &SeriesId, extent: Extent) -> Result<Segment> {
        let name = series.segment_name(extent);
        let mut object = self.objects.get(name.clone()).await?;
        let mut content = seal::open(self.key.as_ref(), &name, &mut object)?;
        match Header::deserialize(&mut content) {
            Ok(header) if Extent::of(&header) == extent => {
                Ok(Segment { header, records: content.into() })
            }
            _ => Err(Error::Damaged { name, why: "its header does not match its name" }),
        }
    }
}
