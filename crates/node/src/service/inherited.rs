//! The details of a statement's lines, with what each inherits from its hold.
//!
//! A line with no reference shows that of the nearest hold before it that has one, however often that was replaced.
//! A statement follows each chain of replacements once, at one lookup for each hold that it does not list.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::{StreamExt, TryStreamExt, stream};
use meridian_model::{
    Failure, Found, Identity, LineDetails, Position, Reply, Request, Rows, Scan, TransferId,
    WalletId,
};
use meridian_time::Span;
use rustc_hash::FxHashMap;
use tonic::Status;

use super::ledger::failure;
use super::long::LongRead;
use super::visibility::Fact;

/// A statement remembers the references of about so many holds. Then it forgets them, and may follow a chain again.
const KNOWN_MAX: usize = 8_192;

/// Empty if there is none, or if the token may not see the hold that has it.
type Reference = Arc<str>;

/// What one statement has learned of the holds that its lines name.
pub struct Holds {
    wallet: WalletId,
    known: FxHashMap<Identity, Reference>,
}

impl Holds {
    pub fn of(wallet: WalletId) -> Self {
        Self { wallet, known: FxHashMap::default() }
    }
}

/// What the lines of one page share.
struct Page<'a> {
    holds: &'a Holds,
    listed: FxHashMap<Identity, &'a LineDetails>,
    /// The holds that they name, and whether any lacks a reference.
    named: FxHashMap<Identity, bool>,
    /// How many earlier holds have been passed on the way to references.
    passed: AtomicUsize,
}

/// What a named hold passes on.
struct Legacy {
    counterparty: Option<WalletId>,
    reference: Source,
    /// Some of the earlier holds that pass on the same reference.
    passed: Vec<Identity>,
}

enum Source {
    Found(Reference),
    /// Another named hold, earlier in the chain.
    SameAs(Identity),
    NotWanted,
}

impl LongRead {
    /// One for each line, unless a write-off has lost its operation.
    pub async fn details_of(
        &self,
        lines: Vec<Identity>,
        holds: &mut Holds,
        at_once: usize,
    ) -> Result<Vec<Option<LineDetails>>, Status> {
        let wallet = holds.wallet;
        let own = stream::iter(lines.clone()).map(|it| self.own_details(it, wallet));
        let mut all: Vec<_> = own.buffered(at_once).try_collect().await?;
        let listed = lines.into_iter().zip(&all).filter_map(|(it, own)| Some((it, own.as_ref()?)));
        let (named, passed) = Default::default();
        let mut page = Page { holds, listed: listed.collect(), named, passed };
        for line in all.iter().flatten() {
            if let Some(hold) = line.hold_to_ask() {
                *page.named.entry(hold).or_default() |= line.reference.is_empty();
            }
        }
        let (page, named) = (&page, Vec::from_iter(page.named.keys().copied()));
        let legacies = stream::iter(named)
            .map(|it| async move { self.legacy(it, page).await.map(|of| (it, of)) });
        let legacies: FxHashMap<_, _> = legacies.buffer_unordered(at_once).try_collect().await?;
        if holds.known.len() > KNOWN_MAX {
            holds.known.clear();
        }
        for (&hold, legacy) in &legacies {
            let sources = std::iter::successors(Some(&legacy.reference), |it| match it {
                Source::SameAs(earlier) => Some(&legacies[earlier].reference),
                _ => None,
            });
            if let Some(Source::Found(reference)) = sources.take(legacies.len()).last() {
                let heirs = legacy.passed.iter().copied().chain([hold]);
                holds.known.extend(heirs.map(|it| (it, reference.clone())));
            }
        }
        for line in all.iter_mut().flatten() {
            if let Some(hold) = line.hold_to_ask() {
                let reference = holds.known.get(&hold).map_or("", |it| it);
                line.inherit(legacies[&hold].counterparty, reference);
            }
        }
        Ok(all)
    }

    async fn legacy(&self, named: Identity, page: &Page<'_>) -> Result<Legacy, Status> {
        let details_of = async |hold| match page.listed.get(&hold) {
            Some(&listed) => Ok(Some(listed.clone())),
            None => self.own_details(hold, page.holds.wallet).await,
        };
        let (mut hold, mut found) = (named, details_of(named).await?);
        let counterparty = found.as_ref().and_then(|it| it.counterparty);
        // An id that a write-off has freed can close a chain into a ring, which Brent's method finds.
        let (mut passed, mut mark, mut steps) = (Vec::new(), named, 0u64);
        let reference = loop {
            let earlier = match found {
                _ if !page.named[&named] => break Source::NotWanted,
                Some(details) if !details.reference.is_empty() => {
                    let is_shown = self.may_see_hold(hold, &details).await?;
                    break Source::Found(if is_shown { &*details.reference } else { "" }.into());
                }
                found => found.and_then(|it| it.original).filter(|&it| it != mark),
            };
            match earlier {
                None => break Source::Found("".into()),
                Some(it) if let Some(known) = page.holds.known.get(&it) => {
                    break Source::Found(known.clone());
                }
                Some(it) if page.named.get(&it) == Some(&true) => break Source::SameAs(it),
                Some(it) => (hold, found) = (it, details_of(it).await?),
            }
            steps += 1;
            if steps.is_power_of_two() {
                mark = hold;
            }
            if page.passed.fetch_add(1, Relaxed) < KNOWN_MAX / 2 {
                passed.push(hold);
            }
        };
        Ok(Legacy { counterparty, reference, passed })
    }

    async fn may_see_hold(&self, hold: Identity, details: &LineDetails) -> Result<bool, Status> {
        let permit = &self.caller.as_ref().expect("a statement has a caller").permit;
        // With a counterparty, the statement's own wallet has a leg in it.
        if details.counterparty.is_some() || permit.may_see(Fact::Wallet(hold.owner)) {
            return Ok(true);
        }
        match self.ask(Request::Find(hold)).await {
            Reply::Find { found: Found::Final(it), .. } => {
                Ok(permit.may_see(Fact::Operation(&it.0, it.1)))
            }
            Reply::Find { .. } | Reply::Failed(Failure::HalfApplied { .. }) => Ok(false),
            other => Err(failure(other)),
        }
    }

    /// None if the owner's group has lost the transfer in a write-off.
    async fn own_details(
        &self,
        identity: Identity,
        wallet: WalletId,
    ) -> Result<Option<LineDetails>, Status> {
        match self.ask(Request::Line(identity, wallet)).await {
            Reply::Line(found) => Ok(found.map(|it| *it)),
            Reply::Failed(Failure::HalfApplied { timestamp }) => {
                self.in_journal(Position { timestamp, identity }, wallet).await
            }
            other => Err(failure(other)),
        }
    }

    /// The journal has a half-applied transfer if only other groups than its owner's have lost it.
    async fn in_journal(
        &self,
        position: Position,
        wallet: WalletId,
    ) -> Result<Option<LineDetails>, Status> {
        let Position { timestamp, identity: Identity { owner, id } } = position;
        let at = |owner, id| Position { timestamp, identity: Identity { owner, id } };
        let mut after = match (owner, id) {
            (0, 0) => Position::end_of(timestamp - Span::NANOSECOND),
            (_, 0) => at(owner - 1, TransferId::MAX),
            _ => at(owner, id - 1),
        };
        loop {
            let page = self.page(self.sharding.group_of(owner), Scan::Journal { after }, 1).await?;
            let Rows::Journal(rows) = page.rows else { panic!("a journal's page has other rows") };
            if let Some(found) = rows.into_iter().find(|it| it.position() == position) {
                return Ok(Some(LineDetails::of(&found.transfer, wallet)));
            }
            match page.next {
                Some(Scan::Journal { after: next }) if next < position => after = next,
                _ => return Ok(None),
            }
        }
    }
}
