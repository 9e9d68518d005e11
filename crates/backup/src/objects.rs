//! The object store: a folder, or a bucket of S3.

use std::ops::Range;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures_util::TryStreamExt;
use futures_util::future::BoxFuture;
use meridian_time::Timestamp;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ListResult, ObjectStore, ObjectStoreExt};
use url::Url;

use crate::s3::{self, Patience};
use crate::{Error, Result, SeriesId};

pub struct Listed {
    pub name: String,
    pub bytes: u64,
    /// By the store's clock. It only tells the backup's age.
    pub modified: Timestamp,
}

pub trait Objects: Send + Sync {
    /// Every object at the top or in a series' folder.
    fn list(&self) -> BoxFuture<'_, Result<Vec<Listed>>>;
    /// Fails with [`Error::Deleted`] if there is none.
    fn get(&self, name: String) -> BoxFuture<'_, Result<Vec<u8>>>;
    /// Atomic, and durable when it returns. After an error it may have taken effect.
    fn put(&self, name: String, bytes: Vec<u8>) -> BoxFuture<'_, Result<()>>;
    /// Succeeds if there is none.
    fn delete(&self, name: String) -> BoxFuture<'_, Result<()>>;
}

type Store = PrefixStore<Arc<dyn ObjectStore>>;

pub struct Location {
    store: Store,
    /// The same, with the time that a slow link needs for a large object.
    for_large_puts: Store,
    /// Its path, if it is one.
    folder: Option<PathBuf>,
}

impl Location {
    /// Takes a folder, `file:///FOLDER` or `s3://BUCKET/PREFIX`. `variable` looks one up in the
    /// environment. Nothing is sent or written yet.
    pub fn parse(text: &str, variable: impl Fn(&str) -> Option<String>) -> Result<Self> {
        Self::parse_with(
            text,
            variable,
            std::path::Path::exists,
            Patience::retrying_for(Duration::from_secs(60)),
        )
    }

    /// The same without looking at a folder, whose mount may hang. Its callers have timeouts of
    /// their own, and only those end a request to a server that is down.
    pub fn parse_unseen(text: &str, variable: impl Fn(&str) -> Option<String>) -> Result<Self> {
        Self::parse_with(
            text,
            variable,
            |folder| folder.parent().is_none(),
            Patience::retrying_for(Duration::from_secs(3_600)),
        )
    }

    pub(crate) fn parse_with(
        text: &str,
        variable: impl Fn(&str) -> Option<String>,
        exists: fn(&std::path::Path) -> bool,
        patience: Patience,
    ) -> Result<Self> {
        let unknown =
            || Error::Setup(format!("`{text}` is neither a folder nor s3://BUCKET/PREFIX"));
        if !text.contains("://") {
            return Self::folder(text.as_ref(), exists);
        }
        let url = Url::parse(text).map_err(|_| unknown())?;
        match (url.scheme(), url.host_str()) {
            ("file", _) => Self::folder(&url.to_file_path().map_err(|()| unknown())?, exists),
            ("s3", Some(bucket)) if url.authority() == bucket => {
                let prefix = Path::from_url_path(url.path()).map_err(setup)?;
                let open = |patience| s3::open(bucket, &variable, patience);
                Ok(Self::of([open(patience)?, open(patience.for_large_puts())?], &prefix, None))
            }
            _ => Err(unknown()),
        }
    }

    /// It need not exist: the first write makes it.
    fn folder(path: &std::path::Path, exists: fn(&std::path::Path) -> bool) -> Result<Self> {
        let path = std::path::absolute(path).map_err(setup)?;
        let root = path.ancestors().find(|it| exists(it)).expect("the root exists");
        if !root.is_dir() {
            return Err(Error::Setup(format!("{} is not a folder", root.display())));
        }
        let rest = path.strip_prefix(root).expect("it is an ancestor").to_string_lossy();
        let store = LocalFileSystem::new_with_prefix(root).map_err(setup)?.with_fsync(true);
        let (store, prefix) = (Arc::new(store), Path::parse(rest).map_err(setup)?);
        Ok(Self::of([store.clone(), store], &prefix, Some(path)))
    }

    fn of(stores: [Arc<dyn ObjectStore>; 2], prefix: &Path, folder: Option<PathBuf>) -> Self {
        let [store, for_large_puts] = stores.map(|it| PrefixStore::new(it, prefix.clone()));
        Self { store, for_large_puts, folder }
    }

    /// Makes a folder that only this user can enter, whatever the umask. A bucket has its own rules.
    pub(crate) async fn make_private(&self, folder: &str) -> Result<()> {
        let Some(path) = self.folder.as_ref().map(|it| it.join(folder)) else { return Ok(()) };
        let shown = path.display().to_string();
        let make = move || {
            let missing = path.ancestors().take_while(|it| !it.exists()).count();
            std::fs::DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
            let mut changed = path.ancestors().skip(1).take(missing);
            changed.try_for_each(|it| std::fs::File::open(it)?.sync_all())
        };
        let made = tokio::task::spawn_blocking(make).await.unwrap_or_else(|it| Err(it.into()));
        made.map_err(|error| Error::Store(format!("cannot make {shown}: {error}")))
    }

    pub(crate) async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Vec<u8>> {
        self.store.get_range(&name.into(), range).await.map(Vec::from).map_err(failed)
    }
}

pub(crate) fn setup(error: impl ToString) -> Error {
    Error::Setup(error.to_string())
}

fn failed(error: object_store::Error) -> Error {
    Error::Store(error.to_string())
}

impl Objects for Location {
    fn list(&self) -> BoxFuture<'_, Result<Vec<Listed>>> {
        Box::pin(async {
            let ListResult { mut objects, common_prefixes, .. } =
                self.store.list_with_delimiter(None).await.map_err(failed)?;
            // Any other folder may be closed to us, as a disk's `lost+found` is.
            for series in common_prefixes {
                if series.as_ref().parse::<SeriesId>().is_ok() {
                    objects.append(
                        &mut self.store.list(Some(&series)).try_collect().await.map_err(failed)?,
                    );
                }
            }
            let listed = objects.into_iter().map(|it| Listed {
                name: it.location.to_string(),
                bytes: it.size,
                modified: (it.last_modified.timestamp_nanos_opt())
                    .map_or(Timestamp::MAX, Timestamp::from_nanos),
            });
            Ok(listed.collect())
        })
    }

    fn get(&self, name: String) -> BoxFuture<'_, Result<Vec<u8>>> {
        Box::pin(async move {
            match self.store.get(&name.as_str().into()).await {
                Err(object_store::Error::NotFound { .. }) => Err(Error::Deleted(name)),
                found => Ok(found.map_err(failed)?.bytes().await.map_err(failed)?.into()),
            }
        })
    }

    fn put(&self, name: String, bytes: Vec<u8>) -> BoxFuture<'_, Result<()>> {
        let store = if bytes.len() > s3::LARGE_BYTES { &self.for_large_puts } else { &self.store };
        Box::pin(async { store.put(&name.into(), bytes.into()).await.map(drop).map_err(failed) })
    }

    fn delete(&self, name: String) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            match self.store.delete(&name.into()).await {
                Err(object_store::Error::NotFound { .. }) => Ok(()),
                deleted => deleted.map_err(failed),
            }
        })
    }
}

/// Root may enter any folder, so a loop of links stands for a closed one.
#[cfg(test)]
#[tokio::test]
async fn a_folder_that_cannot_be_walked_and_is_no_series_spoils_no_listing() {
    let place = tempfile::tempdir().unwrap();
    let other = place.path().join("lost+found");
    std::fs::create_dir(&other).unwrap();
    std::os::unix::fs::symlink(&other, other.join("loop")).unwrap();
    let location = Location::parse(place.path().to_str().unwrap(), |_| None).unwrap();
    let objects = ["head", "c-0000000000000000007/tombstone"].map(|it| (it.to_owned(), 1));
    for (name, _) in objects.clone() {
        location.put(name, vec![0]).await.unwrap();
    }
    let listed = location.list().await.unwrap().into_iter().map(|it| (it.name, it.bytes));
    assert_eq!(Vec::from_iter(listed), objects);
}
