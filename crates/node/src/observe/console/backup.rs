//! What the console says of the backup. Like `meridian backup status`, it goes by the objects' names.

use std::sync::Arc;
use std::time::{Duration, Instant};

use meridian_backup::{Error, Location, Repository};
use meridian_time::Timestamp;
use parking_lot::Mutex;
use serde_json::{Value, json};

const PATIENCE: Duration = Duration::from_secs(60);
/// After a listing it rests for so many times as long, and a second.
const REST_FACTOR: u32 = 10;

pub struct BackupWatch {
    /// Locked during a listing and the rest after it.
    repository: Arc<tokio::sync::Mutex<Repository>>,
    seen: Arc<Mutex<Value>>,
}

impl BackupWatch {
    pub fn new(location: Location) -> Self {
        let repository = Arc::new(Repository::new(Arc::new(location), None).into());
        Self { repository, seen: Arc::default() }
    }

    /// What the last listing found. It starts the next if that is due, and never waits for the store.
    pub fn view(&self, cluster: &str, now: Timestamp) -> Value {
        if let Ok(repository) = self.repository.clone().try_lock_owned() {
            let (seen, cluster, began) = (self.seen.clone(), cluster.to_owned(), Instant::now());
            tokio::spawn(async move {
                *seen.lock() = match newest(&repository, &cluster).await {
                    Ok(at) => json!({ "behind_us": (now.max(at) - at).as_micros() }),
                    Err(error) => json!({ "trouble": error.to_string() }),
                };
                tokio::time::sleep(began.elapsed() * REST_FACTOR + Duration::from_secs(1)).await;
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
