//! A master's file as release 0.5.0 wrote it, with the steps that other regions might lack.

use borsh::BorshDeserialize;
use meridian_time::{Monotonic, Span, Timestamp};

use super::doubt::{HELD_MAX, Steps, UNKNOWN_STEP};
use super::line::Line;
use super::saved::{Running, Saved};
use super::source::Source;
use crate::Estimate;
use crate::recent::Recent;

#[derive(BorshDeserialize)]
pub(super) struct SavedV1 {
    ceiling: Timestamp,
    host: u128,
    restarted: Timestamp,
    offset: Span,
    lags: Lags,
    running: Option<(u128, Line, bool, SourceV1)>,
}

#[derive(BorshDeserialize)]
struct Lags {
    ranges: [Option<(Span, Span)>; 6],
    _is_undone: bool,
    excused: Span,
    _excused_anywhere: Span,
    owed: Series,
    _smallest: Option<Span>,
}

#[derive(BorshDeserialize)]
struct Series {
    sum: Span,
    _rest: (Span, Span, bool, bool),
}

#[derive(BorshDeserialize)]
struct SourceV1 {
    known: Option<Estimate>,
    together: Option<Estimate>,
    stepped: Option<Monotonic>,
    slipped: Option<Monotonic>,
    offset: Span,
    others: (Span, Span),
    _lags: Lags,
    doubt: Span,
    missed: [Span; 2],
    turned: Option<Monotonic>,
    _hidden: ([Span; 2], Span, Series),
    unwatched: Span,
    recent: Recent,
}

impl From<SavedV1> for Saved {
    fn from(SavedV1 { ceiling, host, restarted, offset, lags, running }: SavedV1) -> Self {
        let ends = lags.ranges.into_iter().flatten().flat_map(|it| [it.0, it.1]);
        let most = ends.chain([lags.excused, lags.owed.sum]).map(Span::abs).max();
        let mut steps = Steps::default();
        // The file does not say how far the other regions' sources had come.
        if let Some(most) = most.filter(|&it| it > HELD_MAX) {
            (steps.travel, steps.awaited) = (most, UNKNOWN_STEP);
        }
        let running = running.map(|(boot, line, is_witness, it)| {
            let source = Source {
                known: it.known,
                together: it.together,
                stepped: it.stepped,
                slipped: it.slipped,
                counted: None,
                offset: it.offset,
                others: it.others,
                steps,
                doubt: it.doubt,
                missed: it.missed,
                turned: it.turned,
                unwatched: it.unwatched,
                recent: it.recent,
            };
            Running { boot, line, is_witness, source, samples: Default::default(), hull: None }
        });
        Self { ceiling, host, restarted, offset, steps, running, ..Self::default() }
    }
}

/// Of a master in one of two regions, whose source alone has just stepped by 8 ms.
#[test]
fn a_file_of_the_last_release_keeps_its_ceiling_its_clock_and_its_doubt() {
    let saved = Saved::decode(include_bytes!("../../tests/fixtures/master-0.5.0.bin")).unwrap();
    assert_eq!(saved.ceiling, Timestamp::from_nanos(1_799_611_138_555_603_270));
    assert_eq!(saved.offset, Span::from_nanos(-8_000_486));
    assert_eq!((saved.steps.travel, saved.steps.awaited), (saved.offset.abs(), UNKNOWN_STEP));
    let running = saved.running.as_ref().unwrap();
    assert!(running.is_witness && running.source.offset == saved.offset);
    assert_eq!(Saved::decode(&saved.encode()), Some(saved));
}
