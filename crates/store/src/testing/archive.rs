//! The archive, step by step.

#[path = "../../tests/store/bucket.rs"]
mod bucket;

use std::sync::Arc;

use meridian_engine::Book as _;
use meridian_time::Timestamp;

use super::watched::{Watched, decision, founded, save};
use crate::{Job, ObjectStore, Options, Peers, Store, fetching};
use bucket::{Bucket, Member};

fn archive_all(store: &Store) {
    store.archive_until(Timestamp::MAX);
    while store.has_queued(Job::Upload) {
        store.step(Job::Upload);
    }
}

#[test]
fn a_machine_that_draws_its_secrets_again_writes_over_no_object() {
    let bucket = Arc::<Bucket>::default();
    let lives = [1, 2].map(|id| {
        let (folder, host, decided) = (founded(), Watched::new(), [decision(id, 5, 2)]);
        host.watch.lock().secret = Some(7);
        let (store, mut book) = host.start(folder.path(), Options::default()).unwrap();
        store.use_archive(bucket.clone(), Member::alone()).unwrap();
        save(&store, &mut book, &decided);
        archive_all(&store);
        assert_eq!((store.stats().runs_archived, book.saved().is_some()), (1, true));
        (book, decided, store, folder)
    });
    for (book, [decided], ..) in &lives {
        assert_eq!(
            fetching(|| book.decision(decided.transfer.identity)),
            Ok(Some(decided.clone()))
        );
    }
}
