//! One fault at a time, with what the operator then sees.

use std::time::Duration;

use meridian_backup::{Error, Repository, Writer};
use meridian_time::{Span, Timestamp};
use tokio::time::sleep;

use crate::World;
use crate::cluster::{Cluster, START, told_by};

#[tokio::test(start_paused = true)]
async fn a_store_slower_than_a_segment_a_second_gets_longer_segments_and_no_backlog() {
    let world = World::new(1);
    world.store.state().millis_max = 1_500;
    world.follow(200_000).await;
    assert!(world.cluster.state().now - world.last_reported() < Span::from_secs(7));
    world.assert_restores_the_cluster(world.last_reported()).await;
}

#[tokio::test(start_paused = true)]
async fn a_missing_segment_refuses_only_later_times_and_the_next_backup_fills_it() {
    let world = World::new(2);
    world.follow(10_000).await;
    let (names, newest) = (world.names(), world.last_reported());
    world.store.state().objects.remove(&names[4]);
    let Err(Error::Gap { after, .. }) = world.restore(newest).await else { panic!() };
    world.assert_restores_the_cluster(after).await;
    assert!(world.restore(after + Span::NANOSECOND).await.is_err());

    let newest = world.back_up().await.unwrap();
    assert_eq!(world.names().len(), names.len() + 1, "only the gap and the end are copied");
    world.assert_restores_the_cluster(newest).await;
    let beyond = world.restore(newest + Span::NANOSECOND).await;
    assert!(matches!(beyond, Err(Error::NotCovered { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_first_backup_that_was_killed_restores_nothing_until_it_is_resumed() {
    let world = World::new(3);
    sleep(Duration::from_secs(600)).await;
    world.follow(2_000).await;
    let names = world.names();
    assert!(!names.is_empty() && world.reported.borrow().is_empty());
    assert!(matches!(world.restore(START).await, Err(Error::Empty)));
    world.assert_restores_the_cluster(world.back_up().await.unwrap()).await;
    assert_eq!(world.repository.catalog().await.unwrap().series.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn transfers_lost_in_a_write_off_can_be_restored_until_their_series_is_pruned() {
    let world = World::new(4);
    world.follow(10_000).await;
    let before = world.last_reported();
    let whole = told_by(&world.cluster.state().records, before);
    world.cluster.state().write_off(Span::from_secs(5));
    world.follow(20_000).await;
    world.assert_restores_the_cluster(world.last_reported()).await;

    assert_eq!(world.repository.prune(Span::from_secs(25)).await.unwrap().series_deleted, 0);
    assert!(world.restore(before).await.unwrap() == whole);
    assert_eq!(world.repository.prune(Span::from_secs(10)).await.unwrap().series_deleted, 1);
    assert!(matches!(world.restore(before).await, Err(Error::SeriesGone(_))));
    world.assert_restores_the_cluster(START + Span::from_secs(5)).await;
    world.repository.catalog().await.unwrap().check_unbroken().unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_old_series_is_not_pruned_while_the_newest_is_damaged() {
    let world = World::new(5);
    world.follow(10_000).await;
    let old = world.names();
    world.cluster.state().write_off(Span::from_secs(5));
    world.follow(20_000).await;
    let last = world.names().pop().unwrap();
    world.store.state().objects.get_mut(&last).unwrap().pop();
    assert!(world.repository.prune(Span::from_secs(10)).await.is_err());
    assert!(world.names().starts_with(&old));
}

#[tokio::test(start_paused = true)]
async fn history_lost_with_no_sign_ends_the_series_at_the_next_audit() {
    let world = World::new(6);
    let put_back = async {
        sleep(Duration::from_secs(90)).await;
        world.cluster.state().put_back(Span::from_secs(5));
    };
    tokio::join!(world.follow(150_000), put_back);
    let first = &world.repository.catalog().await.unwrap().series[0];
    assert!(first.newest().unwrap() < START + Span::from_secs(125));
    world.assert_restores_the_cluster(START + Span::from_secs(125)).await;
    world.assert_restores_the_cluster(START + Span::from_secs(55)).await;
    for at in (86..120).map(|secs| START + Span::from_secs(secs)) {
        let is_refused = matches!(world.restore(at).await, Err(Error::Mixed(_)));
        assert!(is_refused, "two histories were restored as one at {at}");
    }
    let mixed = START + Span::from_secs(100);
    assert!(
        world.repository.catalog().await.unwrap().only(&first.id).unwrap().covering(mixed).is_ok()
    );
}

#[tokio::test(start_paused = true)]
async fn pruning_merges_old_segments_and_every_time_can_still_be_restored() {
    let world = World::new(7);
    tokio::join!(world.follow(60_000), async {
        sleep(Duration::from_millis(2_500)).await;
        world.follow(50_000).await;
    });
    let objects = world.names().len();
    world.repository.prune(Span::from_secs(5)).await.unwrap();
    assert!(world.names().len() < objects / 4, "{:?}", world.names());
    for millis in (0..58_000).step_by(777) {
        world.assert_restores_the_cluster(START + Span::from_millis(millis)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn another_cluster_or_key_cannot_write_to_a_backup() {
    let world = World::new(9);
    world.back_up().await.unwrap();
    let (names, mut other) = (world.names(), Cluster::new(1));
    other.id = "c2";
    let refused = Writer::new(&world.repository, &other).catch_up().await;
    assert!(matches!(refused, Err(Error::Setup(_))));
    for key in [None, "8".repeat(64).parse().ok()] {
        let repository = Repository::new(world.store.clone(), key);
        let refused = Writer::new(&repository, &world.cluster).catch_up().await;
        assert!(matches!(refused, Err(Error::Setup(_))));
    }
    assert_eq!(world.names(), names);
}

#[tokio::test(start_paused = true)]
async fn a_gap_is_not_filled_from_a_cluster_that_has_since_lost_its_events() {
    let world = World::new(10);
    world.follow(10_000).await;
    let gap = world.names().remove(6);
    world.store.state().objects.remove(&gap);
    let names = world.names();
    let after = Timestamp::from_nanos(gap.split_once('/').unwrap().1[..19].parse().unwrap());
    let since_its_middle = world.cluster.state().now - (after + Span::from_millis(400));
    world.cluster.state().put_back(since_its_middle);
    let newest = world.back_up().await.unwrap();
    assert!(world.names().starts_with(&names), "{gap} was filled");
    world.assert_restores_the_cluster(newest).await;
}

#[tokio::test(start_paused = true)]
async fn a_last_segment_whose_envelope_is_damaged_is_copied_again() {
    for byte in [8, 9, 12] {
        let world = World::new(11);
        world.follow(5_000).await;
        let last = world.names().pop().unwrap();
        world.store.state().objects.get_mut(&last).unwrap()[byte] ^= 1;
        world.assert_restores_the_cluster(world.back_up().await.unwrap()).await;
    }
}
