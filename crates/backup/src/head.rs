//! The one object that is overwritten. It says where the backup ends, which segments cannot: without
//! its last ones, a series looks just as it did before they were written.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::{Span, Timestamp};

use crate::landmarks::Landmarks;
use crate::segment::Header;
use crate::{Error, Repository, Result, SeriesId, seal};

pub const NAME: &str = "head";
/// An empty object, written after the first head. It tells a lost head from a backup of release 0.3.0, which has none.
pub const FLAG: &str = "has-head";

/// A second copy of the `.since` of the series that began then.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Noted {
    pub began: Timestamp,
    pub since: Timestamp,
}

/// It is written after its segment, and before that segment's time is reported.
pub struct Head {
    pub series: SeriesId,
    pub until: Timestamp,
    /// By its writer's host.
    pub written: Timestamp,
    /// How far the ledger's time was ahead of that host's. Before format 29 it was not kept.
    pub lead: Span,
    pub noted: Vec<Noted>,
    /// For the next writer. Only this part is encrypted, since `backup status` needs no key.
    state: Vec<u8>,
}

impl Repository {
    /// The newest time that a writer has reported. It takes one small read, however large the backup is.
    pub async fn reported_end(&self, cluster: &str) -> Result<Option<Timestamp>> {
        Ok(self.head().await?.filter(|it| it.series.cluster == cluster).map(|it| it.until))
    }

    /// None if it is absent or damaged.
    pub(crate) async fn head(&self) -> Result<Option<Head>> {
        let mut object = match self.objects.get(NAME.into()).await {
            Err(Error::Deleted(_)) => return Ok(None),
            object => object?,
        };
        let mut parse = || {
            let mut content = seal::open(None, NAME, &mut object).ok()?;
            let (series, until, written, noted, state) =
                <(String, _, _, _, _)>::deserialize(&mut content).ok()?;
            let lead =
                if content.is_empty() { Span::ZERO } else { borsh::from_slice(content).ok()? };
            Some(Head { series: series.parse().ok()?, until, written, lead, noted, state })
        };
        Ok(parse())
    }

    /// The header of the head's segment, and the landmarks at its end.
    pub(crate) fn state_at(&self, head: &Head) -> Result<(Header, Landmarks)> {
        let mut object = head.state.clone();
        borsh::from_slice(seal::open(self.key.as_ref(), NAME, &mut object)?)
            .map_err(|_| Error::Damaged { name: NAME.into(), why: "it cannot be decoded" })
    }

    pub(crate) async fn write_head(
        &self,
        series: &SeriesId,
        header: &Header,
        landmarks: &Landmarks,
        (written, lead): (Timestamp, Span),
        noted: &[Noted],
        is_first: bool,
    ) -> Result<()> {
        let state = borsh::to_vec(&(header, landmarks)).expect("it encodes");
        let state = seal::seal(self.key.as_ref(), NAME, [&state, &[]]);
        let head =
            borsh::to_vec(&(series.to_string(), header.end.until, written, noted, state, lead));
        let object = seal::seal(None, NAME, [&head.expect("it encodes"), &[]]);
        self.objects.put(NAME.into(), object).await?;
        if is_first {
            self.objects.put(FLAG.into(), vec![]).await?;
        }
        Ok(())
    }
}
