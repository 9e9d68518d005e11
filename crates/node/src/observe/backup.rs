//! What the console and the metrics say of the backup. Like `meridian backup status`, it reads no segment.

use std::sync::Arc;
use std::time::{Duration, Instant};

use meridian_backup::{Error, Location, Repository};
use meridian_time::{Span, Timestamp};
use parking_lot::Mutex;
use serde_json::{Value, json};

const PATIENCE: Duration = Duration::from_secs(60);
/// A scrape waits no longer for the store.
const SCRAPE_PATIENCE: Duration = Duration::from_secs(1);
/// After a listing it rests for so many times as long, and a second.
const REST_FACTOR: u32 = 10;

pub struct BackupWatch {
    repository: Repository,
    /// Locked during a listing and the rest after it.
    listing: Arc<tokio::sync::Mutex<()>>,
    seen: Arc<Mutex<Value>>,
    /// The newest time that the backup was seen to have.
    end: Mutex<Option<Timestamp>>,
}

impl BackupWatch {
    pub fn new(location: Location) -> Self {
        let (listing, seen, end) = Default::default();
        Self { repository: Repository::new(Arc::new(location), None), listing, seen, end }
    }

    /// None if there is no backup. While the store does not answer, the age goes on growing.
    pub async fn age(&self, cluster: &str, now: Timestamp) -> Option<Span> {
        let read = tokio::time::timeout(SCRAPE_PATIENCE, self.repository.reported_end(cluster));
        if let Ok(Ok(end)) = read.await {
            *self.end.lock() = end;
        }
        self.end.lock().map(|end| now.max(end) - end)
    }

    /// What the last listing found. It starts the next if that is due, and never waits for the store.
    pub fn view(&self, cluster: &str, now: Timestamp) -> Value {
        if let Ok(listing) = self.listing.clone().try_lock_owned() {
            let repository = self.repository.clone();
            let (seen, cluster, began) = (self.seen.clone(), cluster.to_owned(), Instant::now());
            tokio::spawn(async move {
                *seen.lock() = match newest(&repository, &cluster).await {
                    Ok(at) => json!({ "behind_us": (now.max(at) - at).as_micros() }),
                    Err(error) => json!({ "trouble": error.to_string() }),
                };
                tokio::time::sleep(began.elapsed() * REST_FACTOR + Duration::from_secs(1)).await;
                drop(listing);
            });
        }
        self.seen.lock().clone()
    }
}

async fn newest(repository: &Repository, cluster: &str) -> Result<Timestamp, Error> {
    let listed = tokio::time::timeout(PATIENCE, repository.catalog()).await;
    let catalog = listed.map_err(|_| Error::Store("it does not answer".into()))??;
    catalog.check_cluster(cluster)?;
    catalog.check_unbroken().and_then(|()| catalog.end())
}
