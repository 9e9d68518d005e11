//! Backups that earlier releases wrote.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_backup::{Error, Record, Series};
use meridian_model::feed::unpack;
use meridian_time::{Span, Timestamp};
use tokio::time::sleep;

use crate::World;
use crate::cluster::{QUIET, START, told_by};

/// Under format 26, a segment's late declines had an object of their own. Each file has the objects of such a
/// backup, the times that its writer reported, and the cluster's events.
const FORMAT_26: [&[u8]; 2] =
    [include_bytes!("format-26-plain.bin"), include_bytes!("format-26-encrypted.bin")];

struct Recorded {
    world: World,
    reported: Vec<Timestamp>,
    records: Vec<Record>,
}

impl Recorded {
    fn both() -> [Self; 2] {
        [0, 1].map(|seed| {
            let (objects, reported, events): (BTreeMap<_, _>, _, Vec<u8>) =
                borsh::from_slice(FORMAT_26[seed]).unwrap();
            let world = World::new(seed as u64);
            world.store.state().objects = objects;
            let records = unpack(&events).unwrap().into_iter().map(Record::Event).collect();
            Self { world, reported, records }
        })
    }

    async fn assert_whole(&self) {
        for &at in &self.reported {
            assert!(self.world.restore(at).await.unwrap() == told_by(&self.records, at));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn late_declines_in_objects_of_their_own_are_restored_also_after_pruning() {
    for old in Recorded::both() {
        old.assert_whole().await;
        old.world.repository.prune(Span::ZERO).await.unwrap();
        old.assert_whole().await;
        let objects = &old.world.store.state().objects;
        let mut segments = objects.keys().filter_map(|it| Some(it.split_once(".late")?.0));
        assert!(segments.all(|it| objects.contains_key(it)), "pruning has left some behind");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_twin_of_late_declines_costs_none_and_is_written_again_unless_the_other_is_damaged()
{
    for old in Recorded::both() {
        let world = &old.world;
        let check = async || world.repository.check_twins(&world.catalog().await).await;
        let mend = async || world.repository.mend_twins(&world.catalog().await).await.unwrap();
        for ending in [".late.twin", ".late"] {
            world.delete_all_that_end_with(ending);
            assert!(matches!(check().await, Err(Error::TwinGone(name)) if name.ends_with(ending)));
            old.assert_whole().await;
            mend().await;
            check().await.unwrap();
        }

        world.delete_all_that_end_with(".twin");
        for (_, late) in world.store.state().objects.iter_mut().filter(|it| it.0.ends_with(".late"))
        {
            *late.last_mut().unwrap() ^= 1;
        }
        mend().await;
        assert!(!world.store.state().objects.keys().any(|it| it.ends_with(".twin")));
    }
}

impl World {
    /// Makes the backup look as an earlier release left it.
    fn forget_comparisons(&self) {
        [".compared", ".compared.twin"]
            .into_iter()
            .for_each(|it| self.delete_all_that_end_with(it));
    }

    /// Release 0.3.0 did not look at restarts, so this writer is told of none. Returns the lost decline's date.
    async fn mix_two_histories(&self) -> Timestamp {
        let put_back_unseen = async {
            let date = self.after(3_000, |it| it.decline(QUIET[0], Span::ZERO)).await;
            self.after(5_000, |it| it.put_back_group_of(QUIET[0])).await;
            self.cluster.state().group_restarts = 0;
            date
        };
        let date = tokio::join!(self.follow(20_000), put_back_unseen).1;
        self.forget_comparisons();
        date
    }
}

#[tokio::test(start_paused = true)]
async fn a_series_that_release_0_3_0_mixed_is_refused_from_its_first_difference() {
    for (is_single, has_head) in [(true, true), (true, false), (false, true), (false, false)] {
        let world = World::new(28);
        let (date, mixed) = (world.mix_two_histories().await, world.last_reported());
        if !has_head {
            ["head", "has-head"].into_iter().for_each(|name| world.delete(name));
        }
        let newest = match is_single {
            true => world.back_up().await.unwrap(),
            false => (world.follow(80_000).await, world.last_reported()).1,
        };
        for at in [date, mixed] {
            assert!(matches!(world.restore(at).await, Err(Error::Mixed(_))));
        }
        world.assert_restores_the_cluster(date - Span::NANOSECOND).await;
        world.assert_restores_the_cluster(newest).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_mixed_series_is_left_although_it_ends_in_what_the_cluster_has() {
    let world = World::new(29);
    let events = async {
        world.after(3_000, |it| it.decline(QUIET[0], Span::ZERO)).await;
        world.after(5_000, |it| it.put_back_group_of(QUIET[0])).await;
        world.cluster.state().group_restarts = 0;
        world.after(5_000, |it| it.decline(QUIET[0], Span::ZERO)).await;
    };
    tokio::join!(world.follow(20_000), events);
    world.forget_comparisons();
    let newest = world.back_up().await.unwrap();
    world.assert_restores_the_cluster(newest).await;
    assert!(matches!(world.restore(world.last_reported()).await, Err(Error::Mixed(_))));
}

#[tokio::test(start_paused = true)]
async fn sound_old_series_keep_all_their_times_and_what_a_write_off_took() {
    let world = World::new(30);
    world.follow(10_000).await;
    let before = world.last_reported();
    let whole = told_by(&world.cluster.state().records, before);
    world.cluster.state().write_off(Span::from_secs(5));
    world.follow(20_000).await;
    world.forget_comparisons();
    assert!(!world.catalog().await.series.iter().any(Series::is_compared));

    world.assert_restores_the_cluster(world.back_up().await.unwrap()).await;
    assert!(world.restore(before).await.unwrap() == whole);
    let series = world.catalog().await.series;
    assert!(series.len() == 2 && series.iter().all(Series::is_compared));
}

#[tokio::test(start_paused = true)]
async fn an_archive_that_is_away_puts_the_comparison_off_and_stops_no_backup() {
    let world = World::new(31);
    world.follow(10_000).await;
    world.forget_comparisons();
    world.cluster.state().archived_until = START + Span::from_secs(2);
    world.assert_restores_the_cluster(world.back_up().await.unwrap()).await;
    assert!(!world.catalog().await.series[0].is_compared());

    world.cluster.state().archived_until = Timestamp::ZERO;
    sleep(Duration::from_secs(1)).await;
    world.back_up().await.unwrap();
    assert!(world.catalog().await.series[0].is_compared());
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "two histories are joined")]
async fn known_bug_a_series_that_release_0_3_0_mixed_is_restored_if_its_cluster_is_gone() {
    let world = World::new(28);
    world.mix_two_histories().await;
    assert!(!world.catalog().await.series[0].is_compared());
    let at = world.last_reported();
    if let Ok(restored) = world.restore(at).await {
        let whole = told_by(&world.cluster.state().records, at);
        assert!(restored == whole, "two histories are joined");
    }
}
