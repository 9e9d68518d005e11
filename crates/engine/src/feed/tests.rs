use meridian_model::feed::Partition;
use meridian_model::{Currency, Terms};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

const END: Timestamp = Timestamp::from_nanos(100);

pub fn event(wallet: u64, nanos: i64) -> Event {
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 0, overdraft_limit: 0 };
    Event::opened(Timestamp::from_nanos(nanos), terms, vec![wallet])
}

fn round(feed: &mut Feed, groups: &[GroupEvents], now: Timestamp) -> Result<Vec<Event>, Invalid> {
    for (group, scan) in feed.begin_round(now) {
        let (Scan::Feed { after }, at) = (scan, feed.at()) else { panic!("{scan:?}") };
        let mut rows = groups[group as usize].clone();
        rows.events.retain(|it| it.position > after && it.position.timestamp <= at);
        rows.events.truncate(4);
        let next = rows.events.get(3).map(|it| Scan::Feed { after: it.position });
        feed.add(group, Page { rows: Rows::Feed(rows), next });
    }
    feed.take()
}

fn read(query: Query, groups: &[GroupEvents]) -> Result<Vec<Event>, Invalid> {
    let mut feed = Feed::new(Query { until: Some(END), ..query }, groups.len() as u32, 4);
    let mut events = vec![];
    while !feed.is_finished() {
        events.extend(round(&mut feed, groups, END)?);
    }
    Ok(events)
}

fn without_watermarks(events: &[Event]) -> Vec<Position> {
    events.iter().filter(|it| it.kind != Kind::Complete).map(|it| it.position).collect()
}

#[test]
fn partitions_that_resume_anywhere_give_each_event_once_and_none_below_a_watermark() {
    for seed in 0..200 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (count, partitions) = (rng.random_range(1..6), rng.random_range(1..4));
        let mut all = Vec::from_iter((0..200).map(|it| event(it, rng.random_range(1..30) * 3)));
        all.sort_by_key(|it| it.position);
        let mut groups = vec![GroupEvents::default(); count];
        all.iter().for_each(|it| groups[rng.random_range(0..count)].events.push(it.clone()));
        let mut found = vec![];
        for index in 0..partitions {
            let partition = Partition::new(index, partitions).unwrap();
            let mut rest =
                Query { partition, until: Some(END), ..Query::after_time(Timestamp::ZERO) };
            let (mut feed, mut had) = (Feed::new(rest, count as u32, 4), vec![]);
            while !rest.is_finished() {
                let now = Timestamp::from_nanos(rng.random_range(1..120));
                let mut events = round(&mut feed, &groups, now).unwrap();
                let breaks = rng.random_bool(0.3);
                events.truncate(if breaks { rng.random_range(0..4) } else { usize::MAX });
                rest = events.last().map_or(rest, |last| rest.resumed(last));
                had.extend(events);
                if breaks {
                    feed = Feed::new(rest, count as u32, 4);
                }
            }
            assert!(had.is_sorted_by(|a, b| a.position < b.position), "seed {seed}");
            found.extend(without_watermarks(&had));
        }
        found.sort_unstable();
        assert_eq!(found, without_watermarks(&all), "seed {seed}");
    }
}

fn group(times: &[i64], losses: &[i64]) -> GroupEvents {
    let loss = |&nanos| Loss { after: Timestamp::from_nanos(nanos), group: 0, term: 9 };
    let events = times.iter().map(|&nanos| event(nanos as u64, nanos)).collect();
    GroupEvents { events, losses: losses.iter().map(loss).collect(), source: 0 }
}

#[test]
fn a_cursor_is_refused_only_if_a_loss_that_it_does_not_know_lies_below_it() {
    let start = Query::after_time(Timestamp::ZERO);
    let before = read(start, &[group(&[10, 20, 30], &[5])]).unwrap();
    let after = [group(&[10, 20, 25, 40], &[5, 20])];
    let lost = Invalid::HistoryLost { after: Timestamp::from_nanos(20) };
    assert_eq!(read(start.resumed(&before[2]), &after), Err(lost));
    let again = read(start.resumed(&before[1]), &after).unwrap();
    assert_eq!(without_watermarks(&again), without_watermarks(&after[0].events[2..]));
    assert_eq!(read(start.resumed(&again[0]), &after).unwrap(), again[1..]);
}

#[test]
fn events_that_were_read_but_not_sent_before_a_loss_are_dropped() {
    let slow = group(&[1, 2, 3, 4, 5], &[]);
    let mut feed = Feed::new(Query::after_time(Timestamp::ZERO), 2, 4);
    let sent = round(&mut feed, &[group(&[30], &[]), slow.clone()], Timestamp::from_nanos(50));
    assert_eq!(without_watermarks(&sent.unwrap()).len(), 4);
    let after = [group(&[25], &[20]), slow];
    let rest = [(); 2].map(|()| round(&mut feed, &after, END).unwrap()).concat();
    assert_eq!(without_watermarks(&rest), [event(5, 5).position, event(25, 25).position]);
}

#[test]
fn a_feed_that_is_behind_still_hears_of_a_loss_in_a_group_that_it_has_read_to_the_end() {
    let slow = group(&[1, 2, 3, 4, 5], &[]);
    let mut feed = Feed::new(Query::after_time(Timestamp::ZERO), 2, 4);
    round(&mut feed, &[group(&[30], &[]), slow.clone()], END).unwrap();
    let (after, later) = ([group(&[25], &[20]), slow], END + QUICK_ROUND * 2);
    let rest = [(); 2].map(|()| round(&mut feed, &after, later).unwrap()).concat();
    assert_eq!(without_watermarks(&rest), [event(5, 5).position, event(25, 25).position]);
}

#[test]
fn nothing_that_was_read_before_a_new_process_served_is_sent_after_that_is_told() {
    let slow = group(&[1, 2, 3, 4, 5], &[]);
    let mut feed = Feed::new(Query::after_time(Timestamp::ZERO), 2, 4);
    round(&mut feed, &[group(&[30], &[]), slow.clone()], Timestamp::from_nanos(50)).unwrap();
    assert_eq!(feed.new_sources(), 0);
    let after = [GroupEvents { source: 7, ..group(&[60], &[]) }, slow];
    let rest = [(); 2].map(|()| round(&mut feed, &after, END).unwrap()).concat();
    assert_eq!(without_watermarks(&rest), [event(5, 5).position, event(60, 60).position]);
    assert_eq!(feed.new_sources(), 1);
}

#[test]
fn a_feed_waits_for_the_present_once_for_all_the_pages_that_are_safe() {
    // A page of four takes 10 ms once its timestamp is 150 ms old. An event comes every 5 ms.
    let [gap, page, safe] = [5, 10, 150].map(Span::from_millis);
    let groups = [group(&Vec::from_iter((1..4_000).map(|it| (gap * it).as_nanos())), &[])];
    for stalled in [Span::ZERO, Span::from_secs(5)] {
        let mut feed = Feed::new(Query::after_time(Timestamp::ZERO), 1, 4);
        let (mut now, mut pages, mut waits) = (Timestamp::ZERO + stalled, 0, 0);
        while now < Timestamp::ZERO + Span::from_secs(19) {
            round(&mut feed, &groups, now).unwrap();
            (pages, waits) = (pages + 1, waits + usize::from(now < feed.at() + safe));
            now = now.max(feed.at() + safe) + page;
        }
        let behind = now - feed.rest.after.timestamp;
        assert!(behind < Span::from_millis(700) && waits * 10 < pages, "{behind:?}, {waits}");
    }
}

/// That event's place is also the watermark's.
#[test]
fn a_feed_that_resumes_from_the_highest_owner_and_id_ends_with_one_watermark() {
    let last = Event { position: Position::end_of(END), ..event(u64::MAX, END.as_nanos()) };
    let (query, groups) = (Query::after_time(Timestamp::ZERO), [GroupEvents::default()]);
    let rest = read(query.resumed(&last), &groups).unwrap();
    assert_eq!(rest, [Event::new(last.position, Kind::Complete)]);
    assert_eq!(read(query.resumed(&rest[0]), &groups), Ok(vec![]));
}
