//! A node's clock behind masters that each follow a real source, which steps back by less than it shows.

use meridian_clock::{
    Client, ClientOptions, Drift, Estimate, Master, Moment, Role, SOURCE_POLL, SourceOptions,
};
use meridian_time::{Interval, Monotonic, Span, Timestamp};

const STEP_AT: Monotonic = Monotonic::from_nanos(3_000_000_000);

fn time(now: Monotonic) -> Timestamp {
    let step = Span::from_millis(if now < STEP_AT { 0 } else { -15 });
    Timestamp::from_nanos(1_800_000_000_000_000_000) + (now - Monotonic::ZERO) + step
}

fn client(sources: usize, poll: Span, role: Role) -> Client {
    let all = vec![SourceOptions { name: String::new(), key: None }; sources];
    let options = ClientOptions::new(all, sources / 2, poll, 1);
    Client::new(
        ClientOptions { role, has_following_masters: role == Role::Node, ..options },
        Monotonic::ZERO,
    )
}

fn poll(
    client: &mut Client,
    now: &mut Monotonic,
    knows: impl Fn(usize, Monotonic) -> Option<Estimate>,
) {
    while let Some((place, request)) = client.poll_transmit(*now) {
        let estimate = knows(place, *now);
        let moment = Moment {
            received: *now,
            now: *now,
            estimate,
            line_id: None,
            leap: 0,
            source_stratum: 0,
        };
        let answer = Master::new(None).answer(&request, 0, moment).unwrap();
        *now += Span::from_micros(20);
        client.receive(Some(place), &answer, *now, *now);
    }
}

/// The first `lost` sources have no time from the step on. Returns whether the node is locked at the end.
fn check_that_a_locked_node_has_followed(lost: usize) -> bool {
    let mut masters = [(); 5].map(|()| client(1, SOURCE_POLL, Role::Follower));
    let (mut node, mut now) = (client(5, Span::from_millis(100), Role::Node), Monotonic::ZERO);
    while now < STEP_AT + Span::from_secs(6) {
        for (place, master) in masters.iter_mut().enumerate() {
            poll(master, &mut now, |_, at| {
                let exact = Interval { earliest: time(at), latest: time(at) };
                let interval = exact.widened(Span::from_millis(8));
                (place >= lost || at < STEP_AT).then_some(Estimate {
                    at,
                    interval,
                    drift: Drift::UNDER_SERVERS,
                })
            });
        }
        poll(&mut node, &mut now, |place, _| masters[place].estimate());
        // Another region's sources may have stepped 5 s earlier.
        let run = node.run();
        if now >= STEP_AT - Span::from_secs(5) + run.apart && now < run.locked_until {
            assert!(
                node.read(now).unwrap().contains(time(now)),
                "{} after the step",
                now - STEP_AT
            );
        }
        now += Span::from_millis(5);
    }
    assert!(node.read(now).is_ok() && now < node.run().fresh_until);
    assert_eq!(now < node.run().locked_until, now < node.run().covered_until);
    now < node.run().locked_until
}

#[test]
fn masters_pass_on_a_step_that_hides_in_their_sources_bound() {
    assert!(check_that_a_locked_node_has_followed(0));
}

#[test]
fn masters_that_have_lost_their_sources_leave_a_node_fresh_but_not_locked() {
    assert_eq!([2, 3, 5].map(check_that_a_locked_node_has_followed), [true, false, false]);
}

/// One exact source, whose answers take `slow` each way for two seconds. Checks the clock every few milliseconds.
fn through_a_slow_spell(mut clock: Client, slow: Span, check: impl Fn(&Client, Monotonic)) {
    let mut now = STEP_AT;
    while now < STEP_AT + Span::from_secs(5) {
        let is_slow = (2_000_000..4_000_000).contains(&(now - STEP_AT).as_micros());
        let one_way = if is_slow { slow } else { Span::from_micros(20) };
        if let Some((place, request)) = clock.poll_transmit(now) {
            let at = now + one_way;
            let interval = Interval { earliest: time(at), latest: time(at) };
            let estimate = Some(Estimate { at, interval, drift: Drift::UNDER_SERVERS });
            let moment = Moment {
                received: at,
                now: at,
                estimate,
                line_id: None,
                leap: 0,
                source_stratum: 0,
            };
            let answer = Master::new(None).answer(&request, 0, moment).unwrap();
            now = at + one_way;
            clock.receive(Some(place), &answer, now, now);
        }
        if now > STEP_AT + Span::from_secs(1) {
            check(&clock, now);
        }
        now += Span::from_millis(5);
    }
}

#[test]
fn a_master_serves_through_a_spell_of_slow_answers() {
    let master = client(1, SOURCE_POLL, Role::Follower);
    through_a_slow_spell(master, Span::from_millis(12), |it, now| assert!(it.read(now).is_ok()));
}

#[test]
fn slow_answers_that_would_serve_leave_no_gap_in_a_nodes_cover() {
    let node = client(1, Span::from_millis(100), Role::Node);
    through_a_slow_spell(node, Span::from_millis(3), |it, now| {
        assert!(now < it.run().covered_until)
    });
}

#[test]
fn a_master_takes_slow_answers_that_serve_rather_than_go_into_holdover() {
    through_a_slow_spell(
        client(1, SOURCE_POLL, Role::Follower),
        Span::from_millis(6),
        |it, now| {
            assert!(now - it.estimate().unwrap().at < Span::from_secs(1));
        },
    );
}

/// Commit-wait pays for the cover's width.
#[test]
fn the_cover_of_a_clock_that_polls_every_five_seconds_stays_within_25_ms() {
    let (mut node, mut now) = (client(5, Span::from_secs(5), Role::Node), STEP_AT);
    while now < STEP_AT + Span::from_secs(200) {
        poll(&mut node, &mut now, |_, at| {
            let interval = Interval { earliest: time(at), latest: time(at) };
            Some(Estimate { at, interval, drift: Drift::UNDER_SERVERS })
        });
        now += Span::from_millis(50);
        let width = node.cover().unwrap().project(now).width();
        assert!(width < Span::from_millis(25), "it is {width} wide");
        assert!(now < node.run().covered_until, "it has a gap");
    }
}
