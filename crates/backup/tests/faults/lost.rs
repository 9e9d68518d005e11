//! Draws and marks of which write-offs have left no posting.

use std::time::Duration;

use meridian_backup::Record;
use meridian_model::{Draw, Identity, LostRecord, Position};
use meridian_time::{Span, Timestamp};
use tokio::time::sleep;

use crate::World;

const ORIGINAL: Identity = Identity { owner: 5, id: 1 };

fn draw_at(at: Timestamp) -> LostRecord {
    LostRecord::Draw { original: ORIGINAL, wallet: 5, at, amount: 9 }
}

impl World {
    /// Also returns the last half-applied transfer, which is a draw.
    async fn after_a_write_off() -> (Self, Position) {
        let world = Self::new(0);
        sleep(Duration::from_secs(5)).await;
        let mut state = world.cluster.state();
        state.write_off(Span::from_secs(2));
        let mut halves = state.records.iter_mut().filter_map(|it| match it {
            Record::HalfApplied(half) => Some(half),
            _ => None,
        });
        let half = halves.next_back().unwrap();
        half.drawn.push(Draw { original: ORIGINAL, wallet: 5, amount: 9 });
        let position = half.position;
        drop(state);
        (world, position)
    }

    async fn stored_lost(&self, at: Timestamp) -> Vec<LostRecord> {
        let records = self.restore(at).await.unwrap().into_iter();
        records.filter_map(|it| if let Record::Lost(it) = it { Some(it) } else { None }).collect()
    }
}

#[tokio::test(start_paused = true)]
async fn a_series_stores_only_the_draws_and_marks_that_no_posting_gives() {
    let (world, Position { timestamp: at, identity }) = World::after_a_write_off().await;
    let confirmed = at - Span::from_millis(1);
    let given = [
        draw_at(at),
        draw_at(confirmed),
        LostRecord::Mark { identity, at },
        LostRecord::PostedLate { identity, at, confirmed },
    ];
    let forgotten =
        [draw_at(at - Span::from_millis(2)), LostRecord::Mark { identity: ORIGINAL, at }];
    world.cluster.state().lost = [&given[..], &forgotten].concat();
    let end = world.back_up().await.unwrap();
    assert_eq!(world.stored_lost(end).await, forgotten);
    world.back_up().await.unwrap();
    assert_eq!(world.catalog().await.series.len(), 1);
}

/// Release 0.4.0 stored none, and a repair can find one long after the write-off.
#[tokio::test(start_paused = true)]
async fn a_series_that_lacks_a_lost_draw_gets_one_successor() {
    for follows in [false, true] {
        let (world, half) = World::after_a_write_off().await;
        let old_end = world.back_up().await.unwrap();
        let lost = draw_at(half.timestamp - Span::NANOSECOND);
        world.cluster.state().lost.push(lost);
        sleep(Duration::from_secs(1)).await;
        if follows {
            world.follow(200_000).await;
        }
        let end = if follows { world.last_reported() } else { world.back_up().await.unwrap() };
        assert_eq!(world.stored_lost(end).await, [lost]);
        assert_eq!(world.catalog().await.series.len(), 2);
        world.assert_restores_the_cluster(old_end).await;
    }
}
