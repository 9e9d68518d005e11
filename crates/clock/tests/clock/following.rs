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
        let moment = Moment { received: *now, now: *now, estimate, line_id: None, leap: 0 };
        let answer = Master::new(None).answer(&request, 0, moment).unwrap();
        *now += Span::from_micros(20);
        client.receive(Some(place), &answer, *now, *now);
    }
}

/// The first `lost` sources have no time from the step on. Returns whether the node is fresh at the end.
fn check_that_a_fresh_node_has_followed(lost: usize) -> bool {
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
        if now >= STEP_AT - Span::from_secs(5) + run.apart && now < run.fresh_until {
            assert!(
                node.read(now).unwrap().contains(time(now)),
                "{} after the step",
                now - STEP_AT
            );
        }
        now += Span::from_millis(5);
    }
    assert!(node.read(now).is_ok());
    assert_eq!(now < node.run().fresh_until, now < node.run().covered_until);
    now < node.run().fresh_until
}

#[test]
fn masters_pass_on_a_step_that_hides_in_their_sources_bound() {
    assert!(check_that_a_fresh_node_has_followed(0));
}

#[test]
fn masters_that_have_lost_their_sources_make_no_node_fresh() {
    assert_eq!([2, 3, 5].map(check_that_a_fresh_node_has_followed), [true, false, false]);
}
