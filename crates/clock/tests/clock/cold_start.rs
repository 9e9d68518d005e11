//! Where a pair of references begins time anew.

use meridian_clock::reference::{Destination, Options, Reference, State, TICK};
use meridian_clock::{ClientOptions, Drift, Estimate, Master, Moment, SourceOptions};
use meridian_time::{Interval, Monotonic, Span, Timestamp};

use crate::world::POLL;

const HOP: Span = Span::from_micros(50);

/// The first hears a master for a second. Then that falls silent, and its own counter jumps.
#[test]
fn one_counter_that_jumps_does_not_begin_time_far_ahead() {
    let mut pair = [0, 1].map(|place| {
        let sources = vec![SourceOptions { name: String::new(), key: None }];
        let masters = (place == 0).then(|| ClientOptions::new(sources, 0, POLL, 0));
        let options = Options {
            place,
            key: None,
            masters,
            seed: place as u64,
            generation: Default::default(),
        };
        let mut reference = Reference::new(options, State::default(), Monotonic::ZERO);
        reference.create();
        reference
    });
    for passed in (0..3_000).map(|ticks| TICK * ticks) {
        let time = Timestamp::from_nanos(1_800_000_000_000_000_000) + passed;
        let is_late = passed > Span::from_secs(1);
        let counters = [Span::from_secs(3_600) * is_late.into(), Span::ZERO]
            .map(|jump| Monotonic::ZERO + passed + jump);
        for me in 0..2 {
            let (now, other) = (counters[me], 1 - me);
            pair[me].tick(now, time);
            let questions: Vec<_> = std::iter::from_fn(|| pair[me].poll_transmit(now)).collect();
            for (to, question) in questions {
                let (master, answer) = match to {
                    Destination::Master(place) if !is_late => {
                        let interval = Interval { earliest: time, latest: time + HOP };
                        let estimate = Estimate { at: now, interval, drift: Drift::UNDER_SERVERS };
                        let moment = Moment {
                            received: now,
                            now,
                            estimate: Some(estimate),
                            line_id: None,
                            leap: meridian_clock::ntp::LEAP_NONE,
                            source_stratum: 0,
                        };
                        let answer = Master::new(None).answer(&question, 0, moment);
                        (Some(place), answer.unwrap().to_vec())
                    }
                    Destination::Reference(place) if is_late && place == other => {
                        let at = counters[other] + HOP;
                        (None, pair[other].receive(None, &question, at, at).unwrap())
                    }
                    _ => continue,
                };
                pair[me].receive(master, &answer, now + HOP, now + HOP);
            }
            pair[me].unsaved().inspect(|state| pair[me].saved(state));
        }
        let status = pair[0].status(counters[0], counters[0]);
        if status.era > 0 {
            let ahead = status.time.unwrap().earliest - time;
            return assert!(ahead < Span::from_secs(30), "it began {ahead} ahead");
        }
    }
    panic!("time never began");
}
