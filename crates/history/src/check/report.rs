//! The checker's verdict.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Part, Record, format};

/// One fault can spoil every later read of a wallet. The first few tell the story.
const EXAMPLES_PER_PROMISE: u64 = 5;
const QUOTE_BYTES_MAX: usize = 400;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    /// A read or a lookup lacks a transfer that was confirmed before it began.
    #[serde(rename = "P1")]
    Durable,
    /// Timestamps contradict the order in real time.
    #[serde(rename = "P2")]
    Ordered,
    /// A read or audit is not the replay at its timestamp.
    #[serde(rename = "P3")]
    Whole,
    /// A timestamp cannot have been the true time during its request.
    #[serde(rename = "P4")]
    Honest,
    /// Two outcomes, an overdraft, money made or lost, or a baseless decline or conflict.
    #[serde(rename = "P5")]
    Once,
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "P{} {self:?}", *self as u8 + 1)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    pub promise: Promise,
    pub what: String,
    /// The history's lines that show it.
    pub lines: Vec<String>,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.promise, self.what)?;
        self.lines.iter().try_for_each(|line| write!(f, "\n    {line}"))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub violations: u64,
    pub by_promise: BTreeMap<Promise, u64>,
    /// The first few for each promise.
    pub examples: Vec<Violation>,
    /// False if a part was missing, so that only identities and real-time order could be checked.
    pub complete: bool,
    /// Balances were checked only for this part's share of the wallets.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub share: Option<Part>,
    pub transfer_lines: u64,
    /// Reads and audits that were answered.
    pub reads: u64,
    /// Lookups that were answered.
    #[serde(default)]
    pub lookups: u64,
    /// Transfers with no final outcome. Each makes the check of its wallets looser.
    pub undecided: u64,
}

impl Report {
    pub(super) fn new(complete: bool) -> Self {
        Self { complete, ..Self::default() }
    }

    /// The verdict on a run that was checked by shares. It is complete only if each is there once.
    pub fn of_shares(mut reports: Vec<Self>) -> Self {
        let (share, count) = (|it: &Self| it.share.unwrap_or(Part::WHOLE), reports.len() as u32);
        reports.sort_by_key(|report| share(report).index);
        let all = (0..count.max(1)).map(|index| Part { index, count });
        let mut whole = Self::new(reports.iter().map(share).eq(all));
        reports.into_iter().for_each(|report| whole.absorb(report));
        whole
    }

    pub fn broke(&self, promise: Promise) -> bool {
        self.by_promise.contains_key(&promise)
    }

    pub(super) fn add(&mut self, promise: Promise, what: fmt::Arguments, lines: &[&Record]) {
        self.violations += 1;
        let count = self.by_promise.entry(promise).or_default();
        *count += 1;
        if *count <= EXAMPLES_PER_PROMISE {
            let lines = lines.iter().map(|record| quote(record)).collect();
            self.examples.push(Violation { promise, what: what.to_string(), lines });
        }
    }

    /// Adds the findings of another check, of other lines or of other promises.
    pub fn absorb(&mut self, other: Self) {
        self.complete &= other.complete;
        self.transfer_lines += other.transfer_lines;
        self.reads += other.reads;
        self.lookups += other.lookups;
        self.undecided += other.undecided;
        self.violations += other.violations;
        for (promise, count) in other.by_promise {
            *self.by_promise.entry(promise).or_default() += count;
        }
        for example in other.examples {
            let kept = self.examples.iter().filter(|kept| kept.promise == example.promise).count();
            if (kept as u64) < EXAMPLES_PER_PROMISE {
                self.examples.push(example);
            }
        }
    }
}

fn quote(record: &Record) -> String {
    let mut line = String::new();
    format::json::write(record, &mut line);
    line.pop();
    if line.len() > QUOTE_BYTES_MAX {
        line.replace_range(QUOTE_BYTES_MAX / 2..line.len() - QUOTE_BYTES_MAX / 2, " ... ");
    }
    line
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.examples.iter().try_for_each(|example| writeln!(f, "{example}"))?;
        let Self { violations, transfer_lines, reads, undecided, .. } = self;
        write!(f, "{violations} violations in {transfer_lines} transfer lines and {reads} reads")?;
        if self.lookups > 0 {
            write!(f, ", with {} lookups", self.lookups)?;
        }
        if *undecided > 0 {
            write!(f, "; {undecided} transfers have no final outcome")?;
        }
        if !self.complete {
            write!(f, "; balances were NOT checked, because parts of the history are missing")?;
        } else if let Some(Part { index, count }) = self.share {
            write!(f, "; balances were checked for the share {index}/{count} of the wallets")?;
        }
        Ok(())
    }
}
