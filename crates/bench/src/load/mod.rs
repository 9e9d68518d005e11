//! What to send and when: a generated workload or a trace, dealt out to several senders.

mod cards;
mod population;
mod trace;
mod workload;
mod zipf;

use std::sync::Arc;

use meridian_history::{Op, Setup, Trace};
use meridian_model::WalletId;

use self::workload::Generator;
pub use self::workload::{Mix, Surge, Workload};

pub enum Load {
    Workload(Mix),
    Trace(Trace),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Request {
    /// When to send it, from the start of the load.
    pub at_us: u64,
    pub op: Op,
    pub class: Class,
}

/// Which figures a request counts towards.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Class {
    Transfer,
    /// A transfer of the most legs allowed, which has a latency target of its own.
    Wide,
    Read,
    Audit,
    /// Recorded and checked, but in no figure: a second copy, a lookup, a settlement of nothing, or part of the final read-back.
    Uncounted,
}

/// One of `count` senders, over all processes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Share {
    pub index: u32,
    pub count: u32,
    pub regions: u32,
    /// Generate only payers of this region.
    pub region: Option<u16>,
    /// Fixes the transfers' ids, which are otherwise new on every run.
    pub ids: Option<u64>,
}

pub(crate) type Requests<'a> = Box<dyn Iterator<Item = Request> + Send + 'a>;

impl Load {
    pub fn setup(&self) -> Setup {
        match self {
            Self::Workload(mix) => Setup::new(mix.wallets, mix.workload.opening_balance()),
            Self::Trace(trace) => Setup::new(trace.setup.wallets, trace.setup.balance),
        }
    }

    /// A workload draws new ids on every run.
    pub(crate) fn has_fixed_ids(&self) -> bool {
        matches!(self, Self::Trace(_))
    }

    /// The microseconds of the load that the figures cover. The load ends with them.
    pub(crate) fn window_us(&self, warmup_us: u64) -> std::ops::Range<u64> {
        let end = match self {
            Self::Workload(mix) => warmup_us + (mix.seconds * 1e6) as u64,
            Self::Trace(trace) => trace.requests.last().map_or(0, |&(at_us, _)| at_us + 1),
        };
        warmup_us..end.max(warmup_us + 1)
    }

    /// At the busiest, for sizing threads and queues.
    pub(crate) fn requests_per_s(&self) -> f64 {
        match self {
            Self::Workload(mix) => mix.requests_per_s(),
            Self::Trace(trace) => trace::requests_per_s(trace),
        }
    }

    /// Why this load cannot be sent to a cluster of so many regions, if it cannot.
    pub fn problem(&self, regions: u32) -> Option<String> {
        match self {
            Self::Workload(mix) => mix.problem(regions),
            Self::Trace(_) => None,
        }
    }

    /// Each share's requests, in the order of their times.
    pub(crate) fn requests(
        &self,
        shares: impl Iterator<Item = Share>,
        end_us: u64,
    ) -> Vec<Requests<'_>> {
        match self {
            Self::Workload(mix) => {
                shares.map(|share| Box::new(Generator::new(mix, share, end_us)) as _).collect()
            }
            Self::Trace(trace) => {
                let repeats = Arc::new(trace::repeats(trace));
                shares.map(|share| trace::requests(trace, repeats.clone(), share)).collect()
            }
        }
    }
}

pub(crate) fn region_of(wallet: WalletId, regions: u32) -> u16 {
    (wallet % u64::from(regions)) as u16
}
