//! One master as a client sees it: a window of its samples. Delay on one path loosens one end of
//! one sample, so the window keeps the best of each end apart.

use std::collections::VecDeque;

use meridian_time::{Interval, Monotonic, Span, Timestamp};

use super::far::FarSample;
use super::{NEVER, SAMPLE_LIFE, SourceOptions};
use crate::estimate::gap;
use crate::message::{Answer, Asker, Far, Question, Time};
use crate::ntp::Reject;
use crate::requests::{Requests, Trip};
use crate::signed::{self, ANSWER, QUESTION};
use crate::{Drift, Estimate};

#[derive(Debug)]
struct Sample {
    asked: Monotonic,
    /// In the order of [`Time::intervals`].
    said: [Estimate; 3],
    far: Far,
}

#[derive(Debug, Default)]
pub(super) struct Source {
    pub options: SourceOptions,
    requests: Requests<4>,
    /// Oldest first. They all overlap.
    samples: VecDeque<Sample>,
    /// If a request is wanted before the next round.
    pub wanted_from: Option<Monotonic>,
    pub last_answer: Option<(Monotonic, Option<Time>)>,
    pub contradicted_itself_at: Option<Monotonic>,
    pub wrong_key_at: Option<Monotonic>,
    pub round_trip: Option<Span>,
    pub asked: u64,
    pub answered: u64,
}

impl Source {
    pub fn new(options: SourceOptions) -> Self {
        Self { options, ..Self::default() }
    }

    pub fn request(
        &mut self,
        random: u64,
        used_for: Span,
        asker: Option<Asker>,
        now: Monotonic,
    ) -> Vec<u8> {
        self.asked += 1;
        self.wanted_from.take_if(|from| *from <= now);
        let question =
            Question { nonce: self.requests.open(random, now), used_for: Some(used_for), asker };
        signed::encode(QUESTION, &question, self.options.key.as_ref())
    }

    /// When a wanted request may leave. A source that owes an answer gets none, so a slow one is not crowded out.
    pub fn hurried_at(&self, gap: Span) -> Option<Monotonic> {
        let (wanted, (answered, _)) = self.wanted_from.zip(self.last_answer)?;
        self.requests.last_is_answered().then_some(wanted.max(answered + gap))
    }

    /// Takes an answer into a window of at most `keep` samples.
    pub fn take(&mut self, bytes: &[u8], received: Monotonic, keep: usize) -> Result<(), Reject> {
        let answer = signed::decode(ANSWER, bytes, self.options.key.as_ref());
        if matches!(answer, Err(Reject::WrongKey)) {
            self.wrong_key_at = Some(received);
        }
        let Answer { nonce, held, time, .. } = answer?;
        let trip = Trip { sent: self.requests.close(nonce)?, received, held };
        self.answered += 1;
        if let Some(time) = time {
            let said = time.intervals().map(|it| trip.carry(it, Drift::UNDER_MASTERS));
            let [Ok(interval), Ok(across_offsets), Ok(cover)] = said else {
                self.contradicted_itself_at = Some(received);
                return Err(Reject::Implausible);
            };
            if self
                .intervals(NEVER, received)
                .is_some_and(|it| gap(it[0], interval.interval).is_some())
            {
                // It lied then or lies now, or our counter broke. The agreement will tell which.
                self.contradicted_itself_at = Some(received);
                self.samples.clear();
            }
            if self.samples.len() == keep {
                self.samples.pop_front();
            }
            let said = [interval, across_offsets, cover];
            self.samples.push_back(Sample { asked: trip.sent, said, far: time.far });
            self.round_trip = Some(trip.on_the_way());
        }
        self.last_answer = Some((received, time));
        Ok(())
    }

    pub fn last_time(&self) -> Option<Time> {
        self.last_answer?.1
    }

    /// The best lower end and the best upper end of each kind among the samples that were asked for from `since` on, aged to `now`.
    pub fn intervals(&self, since: Monotonic, now: Monotonic) -> Option<[Interval; 3]> {
        let young = self.samples.iter().filter(|it| it.asked >= since);
        let aged = young.map(|sample| sample.said.map(|it| it.project(now)));
        aged.reduce(|a, b| {
            std::array::from_fn(|kind| Interval {
                earliest: a[kind].earliest.max(b[kind].earliest),
                latest: a[kind].latest.min(b[kind].latest),
            })
        })
    }

    /// What it has lately said of the other regions, if that lasts until about `like`. A slow answer does not count beside a quicker one.
    pub fn far(&self, like: Monotonic, now: Monotonic) -> Option<FarSample> {
        let [best, ..] = self.intervals(NEVER, now)?;
        let of = |sample: &Sample| {
            let (below, above, lasts, is_in_doubt, is_carried) = match sample.far {
                Far::Alone => (Span::ZERO, Span::ZERO, SAMPLE_LIFE, false, false),
                Far::CutOff => return None,
                Far::Ordered { below, above, lasts, is_in_doubt, is_carried } => {
                    (below, above, lasts, is_in_doubt, is_carried)
                }
            };
            let said = sample.said[0].project(now);
            let latest = if above > Span::ZERO { said.latest + above } else { best.latest };
            Some(FarSample {
                bounds: Interval { earliest: said.earliest - below.max(Span::ZERO), latest },
                until: sample.asked + lasts.min(SAMPLE_LIFE),
                local: (!is_in_doubt).then(|| sample.said[2].project(now).earliest),
                is_carried,
            })
        };
        let newest = of(self.samples.iter().max_by_key(|it| it.asked)?)?;
        let lasting = self
            .samples
            .iter()
            .filter_map(of)
            .filter(|it| it.lasts_like(newest.until.max(like), now));
        let narrowest = lasting.min_by_key(|it| it.bounds.width())?;
        // A cover from a time of doubt leaves out the other regions' offsets.
        let local = newest.local.and(self.samples.iter().filter_map(|it| of(it)?.local).max());
        Some(FarSample { local, ..narrowest })
    }

    pub fn tells_of_far_regions(&self) -> bool {
        self.samples.back().is_some_and(|it| it.far != Far::Alone)
    }

    /// What its newest answer says of its own source's time.
    pub fn source_time(&self, now: Monotonic) -> Option<Interval> {
        let said = self.samples.back()?.said[0].project(now);
        Some(said.shifted(self.last_time()?.offset * -1))
    }

    pub fn first_asked(&self, since: Monotonic) -> Option<Monotonic> {
        self.samples.iter().map(|it| it.asked).filter(|&it| it >= since).min()
    }

    /// When it was last asked, if it answered that the time is at most `latest` now.
    pub fn bore_out(&self, latest: Timestamp, now: Monotonic) -> Option<Monotonic> {
        let near = self.samples.iter().filter(|it| it.said[0].project(now).latest <= latest);
        near.map(|it| it.asked).max()
    }

    /// If the newest is from before `last_before`, only that is kept.
    pub fn expire(&mut self, received_before: Monotonic, last_before: Monotonic) {
        let last = self.samples.back().map(|it| it.said[0].at).filter(|&it| it < last_before);
        let received_before = received_before.max(last.unwrap_or(NEVER));
        self.samples.retain(|it| it.said[0].at >= received_before);
    }

    /// Drops everything that was measured with the counter, open requests included.
    pub fn forget(&mut self) {
        self.requests.forget();
        self.samples.clear();
        (self.last_answer, self.contradicted_itself_at, self.wrong_key_at) = (None, None, None);
    }
}
