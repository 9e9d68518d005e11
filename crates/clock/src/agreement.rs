//! One interval from many, when up to `f` of them may be lies.
//!
//! Of the `f + 1` largest lower ends at least one is honest, so the smallest of them is at or below
//! true time; likewise for the upper ends. That needs no majority and no guess at who is lying. A
//! silent master is an infinite interval and moves neither end, so `f` never shrinks.

use meridian_time::{Interval, Span, Timestamp};

/// The most sources that one clock follows. It keeps the agreement off the heap.
pub const SOURCES_MAX: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Agreement {
    Within(Interval),
    /// Every source that was heard might be a liar.
    TooFew,
    /// No time satisfies all but `f` sources: more are lying, or the local counter is broken.
    Impossible,
}

/// Bounds that hold true time if at most `liars` of the intervals in `heard` miss it.
pub fn agree(heard: &[Interval], liars: usize) -> Agreement {
    if heard.len() <= liars {
        return Agreement::TooFew;
    }
    let earliest = nth_smallest(heard, heard.len() - 1 - liars, |source| source.earliest);
    let latest = nth_smallest(heard, liars, |source| source.latest);
    if earliest <= latest {
        Agreement::Within(Interval { earliest, latest })
    } else {
        Agreement::Impossible
    }
}

/// The narrowest interval whose ends `quorum` of those `heard` each bear out.
pub(crate) fn agreed_by(quorum: usize, heard: &[Interval]) -> Option<Interval> {
    match agree(heard, quorum - 1) {
        Agreement::Within(interval) => Some(interval),
        Agreement::TooFew | Agreement::Impossible => None,
    }
}

/// The offset nearest to zero that the honest ones among these masters allow.
pub(crate) fn agreed_offset(offsets: impl Iterator<Item = Span>, liars: usize) -> Span {
    let points: Vec<_> = offsets.map(|it| Interval::point(Timestamp::ZERO + it)).collect();
    let range = agreed_by(liars.max(points.len() / 2) + 1, &points);
    range.map_or(Span::ZERO, |it| Timestamp::ZERO.clamp(it.earliest, it.latest) - Timestamp::ZERO)
}

/// The most that `n` of them each reach.
pub(crate) fn nth_highest<T: Ord>(n: usize, all: impl Iterator<Item = T>) -> Option<T> {
    let mut all = Vec::from_iter(all);
    all.sort_unstable_by(|a, b| b.cmp(a));
    all.into_iter().nth(n - 1)
}

fn nth_smallest(heard: &[Interval], n: usize, end: impl Fn(&Interval) -> Timestamp) -> Timestamp {
    let mut ends = [Timestamp::ZERO; SOURCES_MAX];
    let ends = &mut ends[..heard.len()];
    ends.iter_mut().zip(heard).for_each(|(slot, source)| *slot = end(source));
    *ends.select_nth_unstable(n).1
}

/// The textbook rule: the smallest interval that the most sources overlap. **Unsafe**: a narrow lie
/// inside the honest intervals is overlapped by everyone, and wins.
#[cfg(any(test, feature = "sabotage"))]
pub fn most_overlap(heard: &[Interval]) -> Agreement {
    let candidates = heard.iter().filter_map(|source| {
        let earliest = source.earliest;
        let covering = || heard.iter().filter(|other| other.contains(earliest));
        let latest = covering().map(|other| other.latest).min()?;
        Some((covering().count(), Interval { earliest, latest }))
    });
    candidates
        .min_by_key(|(count, interval)| (std::cmp::Reverse(*count), interval.width()))
        .map_or(Agreement::TooFew, |(_, interval)| Agreement::Within(interval))
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn between(earliest: i64, latest: i64) -> Interval {
        Interval {
            earliest: Timestamp::from_nanos(earliest),
            latest: Timestamp::from_nanos(latest),
        }
    }

    fn holds(agreement: Agreement, time: i64) -> bool {
        match agreement {
            Agreement::Within(interval) => interval.contains(Timestamp::from_nanos(time)),
            Agreement::TooFew => true,
            Agreement::Impossible => false,
        }
    }

    /// The twin: try every point, and rule it out only if more than `liars` sources put true time
    /// above it, or more than `liars` below.
    fn brute_force(heard: &[Interval], liars: usize, points: i64) -> Agreement {
        let possible: Vec<i64> = (-1..=points)
            .filter(|&point| {
                let above = heard.iter().filter(|source| source.earliest.as_nanos() > point);
                let below = heard.iter().filter(|source| source.latest.as_nanos() < point);
                above.count() <= liars && below.count() <= liars
            })
            .collect();
        match possible[..] {
            [] => Agreement::Impossible,
            [-1, ..] => Agreement::TooFew,
            [first, ..] => Agreement::Within(between(first, possible[possible.len() - 1])),
        }
    }

    #[test]
    fn matches_its_twin_and_keeps_every_time_that_could_be_true() {
        const POINTS: i64 = 4;
        let mut shapes = vec![None];
        shapes.extend((0..POINTS).flat_map(|a| (a..POINTS).map(move |b| Some(between(a, b)))));
        for case in 0..shapes.len().pow(5) {
            let pick = |place| shapes[case / shapes.len().pow(place) % shapes.len()];
            let heard: Vec<Interval> = (0..5).filter_map(pick).collect();
            for liars in 0..=2 {
                let agreement = agree(&heard, liars);
                assert_eq!(agreement, brute_force(&heard, liars, POINTS), "{heard:?}, f={liars}");
                for truth in 0..POINTS {
                    let wrong = heard.iter().filter(|s| !s.contains(Timestamp::from_nanos(truth)));
                    assert!(wrong.count() > liars || holds(agreement, truth), "{heard:?}");
                }
            }
        }
    }

    /// Prints the table in `journal/interval-agreement.md` when run with `--nocapture`.
    #[test]
    fn narrow_liars_fool_the_textbook_rule_but_not_ours() {
        const TRIALS: i64 = 100_000;
        let mut rng = SmallRng::seed_from_u64(1);
        for liars in 0..=2 {
            let mut misses = [0; 3];
            let mut widths = [0; 3];
            for _ in 0..TRIALS {
                let mut heard = Vec::new();
                for _ in liars..5 {
                    heard.push(between(-rng.random_range(20..200), rng.random_range(20..200)));
                }
                for _ in 0..liars {
                    let middle = rng.random_range(5..100);
                    heard.push(between(middle - 2, middle + 2));
                }
                let rules = [agree(&heard, 2), most_overlap(&heard), agree(&heard, 0)];
                for (rule, agreement) in rules.into_iter().enumerate() {
                    misses[rule] += i64::from(!holds(agreement, 0));
                    if let Agreement::Within(interval) = agreement {
                        widths[rule] += interval.width().as_nanos();
                    }
                }
            }
            let widths = widths.map(|sum| sum / TRIALS);
            println!("{liars} liars: [ours, textbook, all] missed {misses:?}, width {widths:?}");
            assert_eq!(misses[0], 0);
            assert_eq!(misses[1] > TRIALS / 4, liars > 0);
        }
    }
}
