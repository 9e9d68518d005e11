//! The ways in which a machine can be half broken: it does all that it should, but late.

use std::num::NonZeroU16;
use std::str::FromStr;

use meridian_model::NodeId;
use meridian_time::{Span, Timestamp};
use rustc_hash::FxHashMap;

use super::{Costs, START, World};
use crate::dice::{micros, millis};

/// The least time after which TCP sends again what it has not heard of.
const RETRANSMISSION: Span = millis(200);
/// How long the kernel lets a thread run while others wait for its core.
const SLICE: Span = millis(3);

#[derive(Clone, Copy, Debug)]
pub enum Sickness {
    /// So many percent of the packets that it sends are lost, and TCP repairs that.
    Lossy(u32),
    /// What it sends to other nodes takes so much longer.
    Late(Span),
    /// It has one core, which it shares with so many busy loops. It needs a host of its own.
    Crowded(i64),
    /// Its work takes so many percent of the usual time.
    Slow(i64),
    /// Other guests take so many percent of the time for which it wants a core, and its kernel knows.
    Stolen(i64),
    /// Its process is stopped for a while, runs for a while, and so on. Its kernel does not count that.
    Stopped { off: Span, run: Span },
    /// The machine is well, but a quarter of its time goes to turns that take this long, as in an audit.
    Chores(Span),
}

impl FromStr for Sickness {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (kind, amount) = text.split_once('=').unwrap_or_default();
        let span = |text: &str| Some(millis(text.parse::<NonZeroU16>().ok()?.get().into()));
        let pattern = amount.split_once('/').and_then(|(off, run)| span(off).zip(span(run)));
        match (kind, amount.parse::<u16>()) {
            ("stops", _) if let Some((off, run)) = pattern => Ok(Self::Stopped { off, run }),
            ("stolen", Ok(percent @ ..100)) => Ok(Self::Stolen(percent.into())),
            ("chores", Ok(ms)) => Ok(Self::Chores(millis(ms.into()))),
            ("loss", Ok(percent @ ..100)) => Ok(Self::Lossy(percent.into())),
            ("delay", Ok(ms)) => Ok(Self::Late(millis(ms.into()))),
            ("loops", Ok(loops)) => Ok(Self::Crowded(loops.into())),
            ("slow", Ok(percent)) => Ok(Self::Slow(percent.into())),
            _ => Err("a sickness is loss=PERCENT, delay=MS, loops=COUNT, slow=PERCENT, \
                 stolen=PERCENT, stops=MS/MS or chores=MS"),
        }
    }
}

pub struct Ailment {
    sickness: Sickness,
    until: Timestamp,
    /// By receiver: when the last packet left, and when the last that was lost is repaired.
    sent: FxHashMap<NodeId, (Timestamp, Timestamp)>,
    /// How long its threads have run since the busy loops or other guests last did.
    ran: Span,
    chore_at: Timestamp,
}

impl Ailment {
    pub fn new(sickness: Sickness, until: Timestamp) -> Self {
        Self { sickness, until, sent: FxHashMap::default(), ran: Span::ZERO, chore_at: START }
    }
}

impl World {
    fn sickness(&self, node: NodeId) -> Option<Sickness> {
        let ailment = self.nodes[usize::from(node)].ailment.as_ref()?;
        (self.now < ailment.until).then_some(ailment.sickness)
    }

    fn ailment(&mut self, node: NodeId) -> &mut Ailment {
        self.nodes[usize::from(node)].ailment.as_mut().expect("it is sick")
    }

    /// What the sender's sickness adds to a packet's trip. Those behind it wait, as in any stream.
    pub(super) fn sick_delay(&mut self, from: NodeId, to: NodeId) -> Span {
        let percent = match self.sickness(from).filter(|_| from != to) {
            Some(Sickness::Late(by)) if usize::from(to) < self.nodes.len() => return by,
            Some(Sickness::Lossy(percent)) => percent,
            _ => return Span::ZERO,
        };
        let now = self.now;
        let (last, repaired) = self.ailment(from).sent.get(&to).copied().unwrap_or_default();
        let mut delay = Span::ZERO;
        // The next packet shows a loss, and we take it to follow as closely as this one did. But
        // only the timer shows the loss of the repair.
        if now >= repaired && self.dice.percent(percent) {
            delay = (now - last + micros(500)).min(RETRANSMISSION);
            if self.dice.percent(percent) {
                delay = RETRANSMISSION;
            }
        }
        self.ailment(from).sent.insert(to, (now, repaired.max(now + delay)));
        delay
    }

    pub(super) fn costs_on(&self, node: NodeId) -> Costs {
        let mut costs = self.shape.hardware.expect("only hardware has costs").costs;
        if let Some(Sickness::Slow(percent)) = self.sickness(node) {
            for (_, cost) in costs.by_name() {
                *cost = Span::from_nanos(cost.as_nanos() * percent / 100);
            }
        }
        costs
    }

    pub(super) fn is_crowded(&self, node: NodeId) -> bool {
        matches!(self.sickness(node), Some(Sickness::Crowded(_)))
    }

    /// For how long the busy loops take the core after a job that `took` so long.
    pub(super) fn loops_after(&mut self, node: NodeId, took: Span) -> Span {
        let Some(Sickness::Crowded(loops)) = self.sickness(node) else { return Span::ZERO };
        self.slice_ended(node, took) * loops
    }

    /// The same for other guests. The thread cannot go to another core meanwhile.
    pub(super) fn stolen_after(&mut self, node: NodeId, took: Span) -> Span {
        let Some(Sickness::Stolen(percent)) = self.sickness(node) else { return Span::ZERO };
        Span::from_nanos(self.slice_ended(node, took).as_nanos() * percent / (100 - percent))
    }

    /// When the process goes on, if it is stopped now.
    pub(super) fn stopped_until(&self, node: NodeId) -> Option<Timestamp> {
        let Sickness::Stopped { off, run } = self.sickness(node)? else { return None };
        let passed = Span::from_nanos((self.now - START).as_nanos() % (off + run).as_nanos());
        (passed < off).then(|| self.now + (off - passed))
    }

    /// What is added to a turn that begins now.
    pub(super) fn chore(&mut self, node: NodeId) -> Span {
        let now = self.now;
        match self.sickness(node) {
            Some(Sickness::Chores(took)) if now >= self.ailment(node).chore_at => {
                self.ailment(node).chore_at = now + took * 4;
                took
            }
            _ => Span::ZERO,
        }
    }

    /// The length of the slice that a job has ended, or zero.
    fn slice_ended(&mut self, node: NodeId, took: Span) -> Span {
        let ran = &mut self.ailment(node).ran;
        *ran += took;
        if *ran < SLICE { Span::ZERO } else { std::mem::take(ran) }
    }
}
