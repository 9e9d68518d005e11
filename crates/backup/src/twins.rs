//! Nothing would show the loss of a note or of late declines, so each is stored twice. The loss of one copy
//! shows in the listing, and is mended from the other.

use crate::series::{Extent, LATE_SUFFIX, Note};
use crate::{Catalog, Error, Repository, Result, seal};

/// Of the second copy's name.
pub(crate) const TWIN_SUFFIX: &str = ".twin";

fn first_name(name: &str) -> &str {
    name.strip_suffix(TWIN_SUFFIX).unwrap_or(name)
}

fn other_name(name: &str) -> String {
    name.strip_suffix(TWIN_SUFFIX).map_or(format!("{name}{TWIN_SUFFIX}"), Into::into)
}

impl Catalog {
    /// The names of the copies that are missing. The head is the twin of a `.since`.
    fn lost_twins(&self) -> Vec<String> {
        let mut lost = vec![];
        for series in &self.series {
            let has_segment = |it: &&Extent| series.segments.contains_key(it);
            let late = series.late.iter().filter(has_segment).map(|&it| series.id.late_name(it));
            let notes = series.notes.iter().filter(|it| !matches!(it, Note::Since(_)));
            for name in late.chain(notes.map(|&it| series.id.note_name(it))) {
                let both = [other_name(&name), name];
                lost.extend(both.into_iter().filter(|it| !self.small_objects.contains(it)));
            }
        }
        lost
    }
}

impl Repository {
    pub(crate) async fn put_twice(&self, name: String, bytes: Vec<u8>) -> Result<()> {
        let twin = self.objects.put(other_name(&name), bytes.clone());
        let (first, second) = tokio::join!(self.objects.put(name, bytes), twin);
        first.and(second)
    }

    pub(crate) async fn delete_twice(&self, name: String) -> Result<()> {
        self.objects.delete(other_name(&name)).await?;
        self.objects.delete(name).await
    }

    pub(crate) async fn get_either(&self, name: &str) -> Result<Vec<u8>> {
        match self.objects.get(name.into()).await {
            Err(Error::Deleted(_)) => self.objects.get(other_name(name)).await,
            object => object,
        }
    }

    /// A pair is written and deleted one copy at a time, so a second listing must agree.
    async fn lost_twins(&self, catalog: &Catalog) -> Result<Vec<String>> {
        let mut lost = catalog.lost_twins();
        if !lost.is_empty() {
            let again = self.catalog().await?.lost_twins();
            lost.retain(|it| again.contains(it));
        }
        Ok(lost)
    }

    pub async fn check_twins(&self, catalog: &Catalog) -> Result<()> {
        self.lost_twins(catalog).await?.pop().map_or(Ok(()), |it| Err(Error::TwinGone(it)))
    }

    /// A copy that is damaged is not spread.
    pub async fn mend_twins(&self, catalog: &Catalog) -> Result<()> {
        for name in self.lost_twins(catalog).await? {
            let object = match self.objects.get(other_name(&name)).await {
                Err(Error::Deleted(_)) => continue,
                object => object?,
            };
            let first = first_name(&name);
            if first.ends_with(LATE_SUFFIX)
                && let Err(error) = seal::open(self.key.as_ref(), first, &mut object.clone())
            {
                tracing::warn!(%error, "cannot write {name} again");
            } else {
                tracing::warn!("writing {name} again, since it is missing");
                self.objects.put(name, object).await?;
            }
        }
        Ok(())
    }
}
