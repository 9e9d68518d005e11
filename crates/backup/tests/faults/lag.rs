//! How far `backup --follow` is behind, and what it keeps when the cluster fails.

use std::time::Duration;

use meridian_model::feed::BACKDATED_MAX;
use meridian_time::Span;
use tokio::time::{sleep, timeout};

use crate::World;
use crate::cluster::{START, State};

/// From the start of its fifth second, for a minute.
async fn most_behind(world: &World) -> Span {
    let mut most = Span::ZERO;
    let watch = async {
        sleep(Duration::from_secs(5)).await;
        loop {
            most = most.max(world.cluster.state().now - world.last_reported());
            sleep(Duration::from_millis(10)).await;
        }
    };
    let _ = tokio::join!(world.follow(65_000), timeout(Duration::from_secs(64), watch));
    most
}

#[tokio::test(start_paused = true)]
async fn it_keeps_up_wherever_the_watermarks_fall_among_the_transfers() {
    for millis in [10, 20, 70, 130, 150, 160] {
        let mut world = World::new(millis);
        world.repository.segment_bytes = usize::MAX;
        world.cluster.state().feed_period = Duration::from_millis(millis);
        world.cluster.state().watermarks_lag = Span::from_millis(millis as i64 % 3 * 33);
        let most = most_behind(&world).await;
        assert!(most < Span::from_millis(2_200), "{most} with a round every {millis} ms");
        world.assert_restores_the_cluster(world.last_reported()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn all_that_no_decline_can_still_join_is_stored_when_the_cluster_fails() {
    let failures: [fn(&mut State); 3] = [
        |it| it.stalled_until = it.now + Span::from_secs(60),
        |it| it.is_down = true,
        |it| (it.group_restarts, it.audits_hang) = (1, true),
    ];
    for (fail, millis) in failures.into_iter().flat_map(|it| (0..8).map(move |n| (it, 110 * n))) {
        let world = World::new(millis);
        let failure = async {
            sleep(Duration::from_millis(6_000 + millis)).await;
            fail(&mut world.cluster.state());
            world.cluster.state().now
        };
        let failed_at = tokio::join!(world.follow(9_000), failure).1;
        let lacking = failed_at - world.last_reported();
        assert!(
            lacking <= BACKDATED_MAX + Span::from_millis(200),
            "{lacking} at {}",
            failed_at - START
        );
        world.assert_restores_the_cluster(world.last_reported()).await;
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "versions are left behind")]
async fn known_bug_a_store_with_object_lock_keeps_a_head_for_each_second() {
    let world = World::new(1);
    world.follow(60_000).await;
    let count = world.store.state().overwritten;
    assert!(count < 10, "{count} versions are left behind");
}

/// A new connection audits the ledger twice before it stores anything, and a large ledger takes a second for each.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "behind after a new connection")]
async fn known_bug_a_backup_that_reconnects_falls_behind() {
    let most_behind_if = async |reconnects: bool| {
        let mut world = World::new(1);
        world.repository.segment_bytes = usize::MAX;
        let script = async {
            sleep(Duration::from_secs(20)).await;
            let mut state = world.cluster.state();
            state.audit_time = Duration::from_secs(1);
            state.restarts += u32::from(reconnects);
        };
        tokio::join!(most_behind(&world), script).0
    };
    let promised = Span::from_millis(2_500);
    assert!(most_behind_if(false).await < promised);
    let most = most_behind_if(true).await;
    assert!(most < promised, "{most} behind after a new connection");
}
