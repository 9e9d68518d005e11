//! The shipped writer, reader and pruning against a model of a cluster and of an object store. Time is
//! simulated, and everything follows from a seed.

mod cluster;
mod exact;
mod lag;
mod lost;
mod old_series;
mod scripted;
mod seeds;
mod store;

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use cluster::{Cluster, told_by};
use meridian_backup::{Piece, Reader, Record, Repository, Result, Writer};
use meridian_time::Timestamp;
use store::Store;
use tokio::time::{sleep, timeout};

struct World {
    cluster: Cluster,
    store: Arc<Store>,
    repository: Repository,
    /// Every time that a writer has said can be restored.
    reported: RefCell<Vec<Timestamp>>,
}

impl World {
    /// Odd seeds encrypt.
    fn new(seed: u64) -> Self {
        let store = Arc::new(Store::new(seed));
        let key = (seed % 2 == 1).then(|| "7".repeat(64).parse().unwrap());
        let mut repository = Repository::new(store.clone(), key);
        repository.segment_bytes = 6_000;
        Self { cluster: Cluster::new(seed), store, repository, reported: RefCell::default() }
    }

    /// Runs `backup --follow`, and kills it after so long.
    async fn follow(&self, millis: u64) {
        let mut writer = Writer::new(&self.repository, &self.cluster);
        let follow = async {
            loop {
                writer.follow(|at| self.reported.borrow_mut().push(at)).await;
                sleep(Duration::from_millis(300)).await;
            }
        };
        timeout(Duration::from_millis(millis), follow).await.unwrap_err();
    }

    async fn back_up(&self) -> Result<Timestamp> {
        Ok(Writer::new(&self.repository, &self.cluster).catch_up().await?.at)
    }

    async fn restore(&self, at: Timestamp) -> Result<Vec<Record>> {
        let (catalog, mut records) = (self.repository.catalog().await?, vec![]);
        let each = |piece: Piece<Vec<usize>>| -> Result<()> {
            records.extend(piece.index.iter().map(|&offset| piece.record(offset)));
            Ok(())
        };
        let reader = Reader::new(&self.repository, catalog.covering(at)?);
        let cut =
            reader.cut_at(at, |offsets: &mut Vec<_>, _, offset| offsets.push(offset), each).await?;
        records.extend(cut.late.into_iter().map(Record::Event));
        Ok(records)
    }

    async fn assert_restores_the_cluster(&self, at: Timestamp) {
        let records = self.restore(at).await.unwrap();
        assert!(records == told_by(&self.cluster.state().records, at));
    }

    /// Of the segments.
    fn names(&self) -> Vec<String> {
        self.store.state().objects.keys().filter(|it| it.ends_with(".segment")).cloned().collect()
    }

    fn last_reported(&self) -> Timestamp {
        *self.reported.borrow().last().unwrap()
    }
}
