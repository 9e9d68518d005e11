//! A restore gives exactly the ledger at its time, or is refused.

use std::time::Duration;

use meridian_backup::{Catalog, Error, Reader, Record};
use meridian_model::Fingerprint;
use meridian_model::feed::BACKDATED_MAX;
use meridian_time::{Span, Timestamp};
use tokio::time::sleep;

use crate::World;
use crate::cluster::{QUIET, START, State, told_by, unlabelled};

impl World {
    pub async fn catalog(&self) -> Catalog {
        self.repository.catalog().await.unwrap()
    }

    pub async fn after<T>(&self, millis: u64, act: impl FnOnce(&mut State) -> T) -> T {
        sleep(Duration::from_millis(millis)).await;
        act(&mut self.cluster.state())
    }

    pub fn delete_all_that_end_with(&self, ending: &str) {
        let deleted =
            self.store.state().objects.extract_if(.., |name, _| name.ends_with(ending)).count();
        assert_ne!(deleted, 0);
    }

    pub fn delete(&self, prefix: &str) {
        self.store.state().objects.retain(|name, _| !name.starts_with(prefix));
    }
}

#[tokio::test(start_paused = true)]
async fn the_backups_end_has_the_declines_that_are_dated_up_to_it_and_come_later() {
    let world = World::new(1);
    let declines = async {
        for _ in 0..50 {
            world.after(100, |it| it.decline(QUIET[0], BACKDATED_MAX)).await;
        }
    };
    sleep(Duration::from_secs(1)).await;
    tokio::join!(world.follow(5_000), declines);
    world.repository.prune(Span::ZERO).await.unwrap();
    for at in world.reported.take() {
        world.assert_restores_the_cluster(at).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_decline_that_an_earlier_release_filed_many_segments_late_is_restored() {
    let world = World::new(2);
    let decline = world.after(15_000, |it| it.decline(QUIET[0], Span::from_secs(10)));
    let ((), date) = tokio::join!(world.follow(20_000), decline);
    world.assert_restores_the_cluster(date - Span::NANOSECOND).await;
    world.assert_restores_the_cluster(date).await;
}

#[tokio::test(start_paused = true)]
async fn an_old_series_that_lacks_any_segment_or_all_is_not_replaced_by_the_next() {
    let world = World::new(3);
    world.follow(10_000).await;
    let (old, at) = (world.names(), world.last_reported());
    world.cluster.state().put_back(Span::from_secs(5));
    let newest = world.back_up().await.unwrap();
    world.catalog().await.check_unbroken().unwrap();
    let objects = world.store.state().objects.clone();
    for missing in old.iter().map(String::as_str).chain(old[0].split('/').next()) {
        world.delete(missing);
        assert!(world.restore(at).await.is_err(), "{missing}");
        assert!(world.catalog().await.check_unbroken().is_err(), "{missing}");
        world.assert_restores_the_cluster(newest).await;
        world.store.state().objects = objects.clone();
    }
}

#[tokio::test(start_paused = true)]
async fn pruning_series_after_series_never_changes_what_an_instant_gives() {
    let (world, mut given) = (World::new(4), vec![]);
    for lost in [3, 14, 3, 3] {
        world.follow(10_000).await;
        for at in world.reported.take() {
            given.extend(world.restore(at).await.map(|records| (at, records)));
        }
        world.repository.prune(Span::from_secs(2)).await.unwrap();
        for (at, records) in &given {
            let is_kept = told_by(&world.cluster.state().records, *at) == *records;
            match world.restore(*at).await {
                Ok(again) => assert!(again == *records, "{at} has changed"),
                Err(error) => assert!(!is_kept, "{error}"),
            }
        }
        world.cluster.state().put_back(Span::from_secs(lost));
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_off_during_the_minutes_audit_does_not_shorten_the_old_series() {
    let world = World::new(5);
    let loss = world.after(30_000, |it| it.write_off_in_audit = Some(Span::from_secs(20)));
    tokio::join!(world.follow(80_000), loss);
    let (at, lost) = (START + Span::from_secs(55), world.cluster.state().former[0].0.clone());
    assert!(world.restore(at).await.unwrap() == told_by(&lost, at));
}

#[tokio::test(start_paused = true)]
async fn a_backup_whose_end_was_deleted_says_so_and_is_mended() {
    for deletes_head in [false, true] {
        let world = World::new(7);
        world.follow(10_000).await;
        let end = world.last_reported();
        world.names().iter().rev().take(2).for_each(|name| world.delete(name));
        if deletes_head {
            world.delete("head");
            assert!(matches!(world.catalog().await.end(), Err(Error::HeadGone(_))));
        } else {
            assert_eq!(world.catalog().await.end().unwrap(), end);
            assert!(matches!(world.restore(end).await, Err(Error::Gap { .. })));
        }
        assert!(world.catalog().await.check_unbroken().is_err());
        world.back_up().await.unwrap();
        world.catalog().await.check_unbroken().unwrap();
        world.assert_restores_the_cluster(end).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_deleted_end_is_not_copied_again_from_a_cluster_that_has_lost_a_decline_in_it() {
    let world = World::new(8);
    world.back_up().await.unwrap();
    let date = world.cluster.state().decline(QUIET[0], Span::ZERO);
    world.back_up().await.unwrap();
    world.delete(&world.names()[1]);
    world.cluster.state().put_back_group_of(QUIET[0]);
    world.assert_restores_the_cluster(world.back_up().await.unwrap()).await;
    assert!(world.restore(date).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn one_group_that_is_put_back_and_loses_no_money_begins_a_new_series() {
    let losses: [fn(&mut State); 2] =
        [|it| _ = it.decline(QUIET[0], Span::ZERO), |it| it.touch(QUIET[1], QUIET[0])];
    for (lost, has_head) in losses.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let world = World::new(9);
        tokio::join!(world.follow(10_000), world.after(3_000, lost));
        if !has_head {
            ["head", "has-head"].into_iter().for_each(|name| world.delete(name));
        }
        world.cluster.state().put_back_group_of(QUIET[0]);
        world.assert_restores_the_cluster(world.back_up().await.unwrap()).await;
        assert_eq!(world.catalog().await.series.len(), 2);
    }
}

async fn a_group_is_put_back_during_one_call(stall: Span) {
    let world = World::new(10);
    let put_back = async {
        world.after(3_000, |it| it.decline(QUIET[0], Span::ZERO)).await;
        world.after(5_000, |it| it.stalled_until = it.now + stall).await;
        world.cluster.state().put_back_group_of(QUIET[0]);
    };
    tokio::join!(world.follow(20_000), put_back);
    let at = world.last_reported();
    let restored = world.restore(at).await.unwrap();
    assert!(restored == told_by(&world.cluster.state().records, at), "two histories are joined");
}

#[tokio::test(start_paused = true)]
async fn a_group_that_is_put_back_while_the_feed_waits_for_it_begins_a_new_series() {
    a_group_is_put_back_during_one_call(Span::from_secs(1)).await;
}

#[tokio::test(start_paused = true)]
async fn a_group_that_is_put_back_with_no_stall_to_be_seen_begins_a_new_series() {
    a_group_is_put_back_during_one_call(Span::ZERO).await;
}

#[tokio::test(start_paused = true)]
async fn a_series_that_misses_a_freeze_of_its_audit_is_refused_from_then_on_and_given_up() {
    let world = World::new(11);
    let freeze = async {
        world.after(30_000, |it| it.stray = Fingerprint::of_amended(1, 0, 2)).await;
        world.after(61_000, |it| it.stray = Fingerprint::default()).await;
    };
    let follow = async {
        sleep(Duration::from_secs(21)).await;
        world.follow(150_000).await;
    };
    tokio::join!(follow, freeze);
    let [sound, unaudited, spoiled, anew] = [20, 40, 91, 161].map(|it| START + Span::from_secs(it));
    assert!(matches!(world.restore(unaudited).await, Err(Error::Mixed(_))));
    assert!(matches!(world.restore(spoiled).await, Err(Error::Mixed(_))));
    assert_eq!(world.catalog().await.series.len(), 2);
    world.assert_restores_the_cluster(sound).await;
    world.assert_restores_the_cluster(anew).await;
}

/// Release 0.3.0 compared only posted money, so it went on in such a series and left no note.
#[tokio::test(start_paused = true)]
async fn the_times_before_a_failed_audit_are_refused_although_no_writer_has_noted_it() {
    let world = World::new(27);
    let good = world.back_up().await.unwrap();
    world.after(5_000, |it| it.stray = Fingerprint::of_amended(1, 0, 2)).await;
    world.back_up().await.unwrap_err();
    let (mixed, old) = (good + Span::from_secs(3), world.catalog().await.series.remove(0));
    world.repository.verify_older(&old).await.unwrap();
    [".end", ".end.twin"].into_iter().for_each(|it| world.delete_all_that_end_with(it));

    assert!(matches!(world.restore(mixed).await, Err(Error::Mixed(at)) if at == good));
    world.assert_restores_the_cluster(good).await;
    let old = world.catalog().await.series.remove(0);
    assert!(matches!(world.repository.verify_older(&old).await, Err(Error::Unsound(_))));
    let named = world.catalog().await.only(&old.id).unwrap();
    Reader::new(&world.repository, &named.series[0]).verify(mixed).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_first_backup_that_misses_a_freeze_fails_and_restores_no_earlier_time_either() {
    let world = World::new(12);
    world.after(5_000, |it| it.stray = Fingerprint::of_amended(1, 0, 2)).await;
    assert!(matches!(world.back_up().await, Err(Error::Unsound(_))));
    assert!(matches!(world.restore(START + Span::from_secs(2)).await, Err(Error::Unsound(_))));
}

#[tokio::test(start_paused = true)]
async fn a_series_that_has_lost_its_notes_does_not_answer_for_a_pruned_one() {
    let world = World::new(13);
    world.follow(10_000).await;
    let at = world.last_reported();
    world.cluster.state().put_back(Span::from_secs(5));
    world.follow(10_000).await;
    assert_eq!(world.repository.prune(Span::ZERO).await.unwrap().series_deleted, 1);
    let is_note = |name: &str| name.ends_with(".since") || name.ends_with(".pruned");
    world.store.state().objects.retain(|name, _| !is_note(name));
    assert!(world.restore(at).await.is_err(), "another history was restored");
}

/// The cluster would need its archive to find the old leg. Here it cannot find it at all.
#[tokio::test(start_paused = true)]
async fn an_old_leg_is_not_looked_for_once_its_group_has_later_events() {
    let world = World::new(14);
    let events = async {
        world.after(2_000, |it| it.touch(QUIET[1], QUIET[0])).await;
        world.after(3_000, |it| it.decline(QUIET[0], Span::ZERO)).await;
    };
    tokio::join!(world.follow(10_000), events);
    world.cluster.state().touched.clear();
    world.back_up().await.unwrap();
    assert_eq!(world.catalog().await.series.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_series_that_has_lost_its_note_does_not_answer_for_the_lost_end_of_the_last() {
    let world = World::new(15);
    world.follow(10_000).await;
    let (old, at) = (world.names(), world.last_reported());
    world.cluster.state().put_back(Span::from_secs(5));
    let newest = world.back_up().await.unwrap();
    old.iter().rev().take(2).for_each(|name| world.delete(name));
    world.store.state().objects.retain(|name, _| !name.ends_with(".since"));
    assert!(matches!(world.restore(at).await, Err(Error::SeriesGone(_))));
    world.assert_restores_the_cluster(newest).await;
}

#[tokio::test(start_paused = true)]
async fn last_events_that_lie_close_together_need_no_archive() {
    let world = World::new(17);
    let events =
        world.after(2_000, |it| QUIET.into_iter().for_each(|at| _ = it.decline(at, Span::ZERO)));
    tokio::join!(world.follow(10_000), events);
    world.cluster.state().archived_until = world.last_reported() - Span::from_secs(4);
    world.back_up().await.unwrap();
    assert_eq!(world.catalog().await.series.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_lost_note_costs_no_times_and_is_reported_if_the_head_is_lost_with_it() {
    let world = World::new(15);
    world.follow(10_000).await;
    let at = world.last_reported() + Span::from_secs(2);
    world.after(3_000, |it| it.put_back(Span::from_secs(8))).await;
    world.back_up().await.unwrap();
    let lose_note = || world.store.state().objects.retain(|name, _| !name.ends_with(".since"));
    let losses: [&dyn Fn(); 2] = [&lose_note, &|| world.delete("head")];
    for lose in losses {
        lose();
        world.assert_restores_the_cluster(at).await;
        world.back_up().await.unwrap();
        world.catalog().await.check_unbroken().unwrap();
    }
    losses.iter().for_each(|lose| lose());
    world.back_up().await.unwrap();
    assert!(matches!(world.restore(at).await, Err(Error::SeriesGone(_))));
    assert!(world.catalog().await.check_unbroken().is_err(), "the backup passes for whole");
}

/// The backlog fills several segments, and only the last of them ends at an audit.
#[tokio::test(start_paused = true)]
async fn a_single_backup_stores_no_part_of_a_backlog_that_has_lost_legs() {
    let world = World::new(16);
    let at = world.back_up().await.unwrap() + Span::from_secs(3);
    world.after(60_000, |it| it.put_back_a_payer(Span::from_secs(60))).await;
    world.back_up().await.unwrap();
    world.assert_restores_the_cluster(at).await;
}

/// The writer is shown no totals of money, so it is as if the lost legs cancelled out.
#[tokio::test(start_paused = true)]
async fn a_transfer_that_is_torn_before_the_writer_has_read_it_begins_a_new_series() {
    let world = World::new(16);
    let put_back = async {
        world.after(5_000, |it| it.stalled_until = it.now + Span::from_secs(6)).await;
        world.after(5_000, |it| it.put_back_a_payer(Span::from_secs(3))).await;
    };
    tokio::join!(world.follow(20_000), put_back);
    world.assert_restores_the_cluster(world.last_reported()).await;
}

#[tokio::test(start_paused = true)]
async fn a_write_off_that_is_learnt_of_late_does_not_shorten_the_old_series() {
    let world = World::new(5);
    let loss = world.after(30_000, |it| {
        it.write_off_in_audit = Some(Span::from_secs(20));
        it.timeless_until = START + Span::from_secs(70);
    });
    tokio::join!(world.follow(80_000), loss);
    let (at, lost) = (START + Span::from_secs(55), world.cluster.state().former[0].0.clone());
    assert!(world.restore(at).await.unwrap() == told_by(&lost, at));
}

/// The first writer's last uploads land after a second has gone on without them.
#[tokio::test(start_paused = true)]
async fn times_for_which_one_series_has_two_histories_are_refused_even_after_pruning() {
    let world = World::new(17);
    world.follow(5_000).await;
    let (shared, objects) = (world.last_reported(), world.store.state().objects.clone());
    sleep(Duration::from_secs(5)).await;
    let forked = world.back_up().await.unwrap();
    let mut under_way = std::mem::replace(&mut world.store.state().objects, objects);
    world.cluster.state().put_back(Span::from_secs(4));
    world.follow(10_000).await;
    under_way.remove("head");
    world.store.state().objects.append(&mut under_way);
    for _ in 0..2 {
        assert!(matches!(world.restore(forked).await, Err(Error::Forked { .. })));
        world.assert_restores_the_cluster(shared).await;
        world.assert_restores_the_cluster(world.last_reported()).await;
        world.repository.prune(Span::ZERO).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it passes for a shorter backup")]
async fn known_bug_a_store_that_is_put_back_whole_passes_for_a_shorter_backup() {
    let world = World::new(18);
    world.follow(5_000).await;
    let objects = world.store.state().objects.clone();
    world.follow(5_000).await;
    world.store.state().objects = objects;
    assert!(world.catalog().await.check_unbroken().is_err(), "it passes for a shorter backup");
}

/// That release writes no notes, and its series appears only after this one's writer has begun its own.
#[tokio::test(start_paused = true)]
async fn a_series_that_release_0_3_0_begins_beside_this_one_answers_for_its_times() {
    let world = World::new(19);
    world.follow(10_000).await;
    let (at, before) =
        (world.last_reported() + Span::NANOSECOND, world.store.state().objects.clone());
    world.cluster.state().write_off(Span::from_secs(5));
    world.back_up().await.unwrap();
    let mut others = std::mem::replace(&mut world.store.state().objects, before);
    world.back_up().await.unwrap();
    others.retain(|name, _| name.ends_with(".segment"));
    world.store.state().objects.append(&mut others);
    world.assert_restores_the_cluster(at).await;
}

/// The old series has 30 s. The cluster loses the last five, and says that it may have lost 25.
async fn after_a_loss_that_is_dated_early() -> (World, Vec<String>, Vec<(Timestamp, Vec<Record>)>) {
    let (world, mut given) = (World::new(20), vec![]);
    world.follow(30_000).await;
    let old = world.names();
    world.cluster.state().put_back(Span::from_secs(5));
    world.cluster.state().report_loss(Span::from_secs(25));
    for at in world.reported.take() {
        given.push((at, world.restore(at).await.unwrap()));
    }
    world.back_up().await.unwrap();
    (world, old, given)
}

#[tokio::test(start_paused = true)]
async fn pruning_keeps_just_the_instants_that_lost_nothing_however_early_the_loss_is_dated() {
    let (world, _, given) = after_a_loss_that_is_dated_early().await;
    assert_eq!(world.repository.prune(Span::ZERO).await.unwrap().series_deleted, 1);
    assert!(world.restore(given.last().unwrap().0).await.is_err());
    for (at, records) in given {
        let kept = Some(unlabelled(told_by(&world.cluster.state().records, at)));
        let kept = kept.filter(|it| *it == unlabelled(records));
        assert!(world.restore(at).await.ok().map(unlabelled) == kept, "{at}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_gap_in_an_old_series_is_filled_unless_the_cluster_has_lost_its_events() {
    let (world, old, given) = after_a_loss_that_is_dated_early().await;
    old[..2].iter().chain(&old[3..15]).for_each(|name| world.delete(name));
    world.back_up().await.unwrap();
    world.catalog().await.check_unbroken().unwrap();
    for (at, records) in given {
        assert!(world.restore(at).await.unwrap() == records, "{at}");
    }
    world.delete(&old[old.len() - 2]);
    let segments = world.catalog().await.series[0].objects();
    world.back_up().await.unwrap();
    assert_eq!(world.catalog().await.series[0].objects(), segments);
}

#[tokio::test(start_paused = true)]
async fn a_series_that_was_given_up_stays_so_if_that_note_is_lost() {
    let world = World::new(22);
    let at = world.back_up().await.unwrap() + Span::from_secs(1);
    world.after(5_000, |it| it.stray = Fingerprint::of_amended(1, 0, 2)).await;
    world.back_up().await.unwrap_err();
    world.delete_all_that_end_with(".end");
    assert!(matches!(world.restore(at).await, Err(Error::Mixed(_))));
}

#[tokio::test(start_paused = true)]
async fn instants_that_were_handed_over_stay_so_if_that_note_is_lost() {
    let (world, _, given) = after_a_loss_that_is_dated_early().await;
    world.repository.prune(Span::ZERO).await.unwrap();
    [".shared", ".pruned"].into_iter().for_each(|it| world.delete_all_that_end_with(it));
    world.assert_restores_the_cluster(given[3].0).await;
    world.catalog().await.check_unbroken().unwrap();
}

impl World {
    /// First the twins of the objects whose names end so are lost, and then those objects.
    async fn lose_each_copy_in_turn(&self, ending: &str) {
        let check = async || self.repository.check_twins(&self.catalog().await).await;
        check().await.unwrap();
        for ending in [&format!("{ending}.twin"), ending] {
            self.delete_all_that_end_with(ending);
            assert!(matches!(check().await, Err(Error::TwinGone(name)) if name.ends_with(ending)));
            self.back_up().await.unwrap();
            check().await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_twin_of_a_note_is_reported_and_written_again() {
    let (world, _, given) = after_a_loss_that_is_dated_early().await;
    world.repository.prune(Span::ZERO).await.unwrap();
    world.lose_each_copy_in_turn(".shared").await;
    world.lose_each_copy_in_turn(".pruned").await;
    world.assert_restores_the_cluster(given[3].0).await;
}

/// `backup --follow` ends at a mismatch, since copying again would only fill the store.
#[tokio::test(start_paused = true)]
async fn a_second_loss_during_the_copy_of_a_new_series_is_no_mismatch() {
    let world = World::new(23);
    world.follow(30_000).await;
    world.cluster.state().put_back(Span::from_secs(5));
    let second_loss = async {
        while !world.store.state().objects.keys().any(|it| it.ends_with(".since")) {
            sleep(Duration::from_millis(1)).await;
        }
        world.cluster.state().put_back(Span::from_secs(10));
    };
    assert!(matches!(tokio::join!(world.back_up(), second_loss).0, Err(Error::HistoryLost)));
    world.assert_restores_the_cluster(world.back_up().await.unwrap()).await;
}

/// Release 0.3.0 adds segments, and leaves the head as it is.
#[tokio::test(start_paused = true)]
async fn segments_beyond_the_head_make_the_backup_younger() {
    let world = World::new(24);
    let (first, head) =
        (world.back_up().await.unwrap(), world.store.state().objects["head"].clone());
    let second = world.back_up().await.unwrap();
    world.store.state().objects.insert("head".into(), head);
    assert_eq!(world.catalog().await.written, Some(START + (second - first)));
}

/// The hosts' clocks stand still, so all of the ledger's progress is a rise of its floor.
#[tokio::test(start_paused = true)]
async fn a_leap_of_the_ledgers_time_beyond_the_head_does_not_make_the_backup_younger() {
    let world = World::new(26);
    world.back_up().await.unwrap();
    let head = world.store.state().objects["head"].clone();
    world.after(60_000, |_| ()).await;
    world.back_up().await.unwrap();
    world.store.state().modified = START - Span::from_secs(1);
    assert_eq!(world.catalog().await.written, Some(START), "the store's clock is not needed");
    world.store.state().modified = START;
    world.store.state().objects.insert("head".into(), head);
    assert_eq!(world.catalog().await.written, Some(START));
    world.delete_all_that_end_with("head");
    assert_eq!(world.catalog().await.written, Some(START), "only 0.3.0 has written this one");
}

#[tokio::test(start_paused = true)]
async fn pruning_leaves_no_segment_of_a_second_writer_across_two_merged_ones() {
    for seed in 0..12 {
        let world = World::new(seed);
        tokio::join!(world.follow(60_000), async {
            sleep(Duration::from_millis(2_500)).await;
            world.follow(40_000).await;
        });
        world.repository.prune(Span::from_secs(5)).await.unwrap();
        let mut reached = 0;
        for name in world.names() {
            let mut times =
                name.split(['/', '-', '.']).skip(2).map(|it| it.parse::<u64>().unwrap());
            assert_eq!(times.next(), Some(reached), "{seed}: {name}");
            reached = times.next().unwrap();
        }
        for at in world.reported.take() {
            world.assert_restores_the_cluster(at).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_segment_blocks_only_the_times_whose_declines_it_may_have() {
    let world = World::new(25);
    let at = world.back_up().await.unwrap();
    world.follow(10_000).await;
    let mut blocked = vec![];
    for name in world.names() {
        world.store.state().unreadable = Some(name);
        blocked.push(world.restore(at).await.is_err());
        if blocked.last() == Some(&false) {
            world.assert_restores_the_cluster(at).await;
        }
    }
    let needed = blocked.iter().take_while(|&&it| it).count();
    assert!((2..5).contains(&needed) && blocked.len() > 6, "{blocked:?}");
    assert!(!blocked[needed..].contains(&true), "{blocked:?}");
}

/// Such a series may have been copied from a cluster whose declines came any time late.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "input/output error")]
async fn known_bug_an_unreadable_later_segment_blocks_earlier_times_of_a_series_from_before_0_5_0()
{
    let world = World::new(25);
    let at = world.back_up().await.unwrap();
    world.follow(10_000).await;
    [".compared", ".compared.twin"].into_iter().for_each(|it| world.delete_all_that_end_with(it));
    world.store.state().unreadable = world.names().pop();
    world.assert_restores_the_cluster(at).await;
}

#[tokio::test(start_paused = true)]
async fn a_series_that_is_pruned_while_it_is_verified_is_not_called_unsound() {
    let world = after_a_loss_that_is_dated_early().await.0;
    let old = world.catalog().await.series.remove(0);
    assert_eq!(world.repository.prune(Span::ZERO).await.unwrap().series_deleted, 1);
    world.repository.verify_older(&old).await.unwrap();
}
