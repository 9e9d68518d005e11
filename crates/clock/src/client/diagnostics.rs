//! What a clock thinks of each of its masters. Doubt is for operators: it never enters the
//! agreement, which is sound without knowing who lies.

use std::fmt;

use meridian_time::{ERROR_BOUND_MAX, Interval, Monotonic, Span};
use serde::{Deserialize, Serialize};

use super::Client;
use super::source::Source;
use crate::estimate::gap;
use crate::ntp::Dropped;

/// Times are in nanoseconds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Diagnostics {
    /// Whether a reading would succeed.
    pub serving: bool,
    /// The agreement aged to now, even if it is too wide to serve. Never use it as a reading.
    pub agreed: Option<Interval>,
    pub error_bound: Option<Span>,
    /// What the ledger orders by.
    pub cover: Option<Interval>,
    /// How far the masters' time is ahead of their sources'.
    pub offset: Span,
    pub liars: usize,
    /// How often the clock has dropped its samples, having found itself broken or been told so.
    pub resyncs: u64,
    pub dropped: Dropped,
    pub sources: Vec<SourceDiagnostics>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceDiagnostics {
    pub name: String,
    /// The middle of its interval less the middle of the agreed one.
    pub offset: Option<Span>,
    /// Half the width of its interval.
    pub error_bound: Option<Span>,
    /// How far it last said that it is ahead of its source.
    pub booked: Option<Span>,
    /// What it last said of its own error.
    pub stated_bound: Option<Span>,
    /// Of the last exchange, less the time that the master held the request.
    pub round_trip: Option<Span>,
    pub last_answer_ago: Option<Span>,
    pub requests: u64,
    pub answers: u64,
    pub doubt: Option<Doubt>,
}

/// Why a master is doubted. In JSON it is an object whose `kind` names the variant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "kebab-case")]
pub enum Doubt {
    Silent,
    WrongKey,
    Unsynchronised,
    /// Its interval lies this far ahead of the agreed one, or behind if negative.
    Disagrees {
        by: Span,
    },
    LostReference,
    ContradictsItself,
    TooWide,
}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Silent => f.write_str("does not answer"),
            Self::WrongKey => f.write_str("answers with the wrong key"),
            Self::Unsynchronised => f.write_str("says that it does not know the time"),
            Self::Disagrees { by } => write!(f, "misses the agreed time by {by}"),
            Self::LostReference => f.write_str("says that it has lost its reference"),
            Self::ContradictsItself => f.write_str("contradicts its own answers"),
            Self::TooWide => write!(f, "is less sure than {ERROR_BOUND_MAX}"),
        }
    }
}

impl Client {
    pub fn diagnostics(&self, now: Monotonic) -> Diagnostics {
        let agreed = self.agreed.map(|it| it.estimate.project(now));
        let since = now - self.options.window();
        Diagnostics {
            serving: self.read(now).is_ok(),
            agreed,
            error_bound: agreed.map(Interval::error_bound),
            cover: self.read(now).ok().map(|it| it.cover),
            offset: self.agreed.map_or(Span::ZERO, |it| it.offset),
            liars: self.options.liars,
            resyncs: self.resyncs,
            dropped: self.dropped,
            sources: self.sources.iter().map(|s| describe(s, agreed, since, now)).collect(),
        }
    }
}

/// Only what happened after `since` counts against a source.
fn describe(
    source: &Source,
    agreed: Option<Interval>,
    since: Monotonic,
    now: Monotonic,
) -> SourceDiagnostics {
    let recent = |at: Option<Monotonic>| at.is_some_and(|at| at >= since);
    let said = source.last_answer.filter(|(at, _)| *at >= since).map(|(_, said)| said);
    let interval = said.and(source.intervals(super::NEVER, now)).map(|[interval, ..]| interval);
    let both = agreed.zip(interval);
    let error_bound = interval.map(Interval::error_bound);
    let doubt = match (said, both.and_then(|(agreed, own)| gap(agreed, own))) {
        (Some(None), _) => Some(Doubt::Unsynchronised),
        (_, Some(by)) => Some(Doubt::Disagrees { by }),
        (Some(Some(time)), _) if time.has_lost_source => Some(Doubt::LostReference),
        _ if recent(source.contradicted_itself_at) => Some(Doubt::ContradictsItself),
        (None, _) if recent(source.wrong_key_at) => Some(Doubt::WrongKey),
        (None, _) => Some(Doubt::Silent),
        _ if error_bound > Some(ERROR_BOUND_MAX) => Some(Doubt::TooWide),
        _ => None,
    };
    SourceDiagnostics {
        name: source.options.name.clone(),
        offset: both.map(|(agreed, own)| own.middle() - agreed.middle()),
        error_bound,
        booked: source.last_time().map(|it| it.offset),
        stated_bound: source.last_time().map(|it| it.interval.error_bound()),
        round_trip: source.round_trip,
        last_answer_ago: source.last_answer.map(|(at, _)| now - at),
        requests: source.asked,
        answers: source.answered,
        doubt,
    }
}
