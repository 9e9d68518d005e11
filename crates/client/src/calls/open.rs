//! Opening any number of wallets, as several calls of bounded size.

use std::future::ready;
use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};

use futures_util::{StreamExt, stream};
use meridian_api::{OPEN_WALLETS_PER_CALL_MAX, pb};
use meridian_model::{Terms, WalletId};
use meridian_time::Timestamp;

use super::Client;
use crate::{Cause, Error};

/// A call makes a log entry in every group, so it should be large, but must end well within the
/// deadline on a small cluster.
const WALLETS_PER_CALL: u64 = 1 << 17;
/// Between these it is one for each node, or six across regions, where a call takes half a second.
const CALLS_AT_ONCE: RangeInclusive<usize> = 4..=128;

// A range of one wallet takes 20 bytes.
const _: () = assert!(WALLETS_PER_CALL as usize <= OPEN_WALLETS_PER_CALL_MAX);
const _: () = assert!(20 * WALLETS_PER_CALL as usize <= meridian_api::MESSAGE_BYTES_MAX);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Opened {
    /// All the wallets exist from here on.
    pub timestamp: Timestamp,
    /// How many were new.
    pub created: u64,
    /// `created` may be too low, since a call was repeated and its first try may have created some.
    pub may_have_created_more: bool,
}

impl Client {
    /// Idempotent, but not atomic: whatever the error, some of the wallets may have been opened.
    /// `progress` is told how many are done so far.
    pub async fn open_wallets(
        &self,
        terms: Terms,
        wallets: &[RangeInclusive<WalletId>],
        mut progress: impl FnMut(u64),
    ) -> Result<Opened, Error> {
        terms.check()?;
        let wallets = &disjoint_ranges(wallets);
        let lengths = wallets.iter().map(|it| it.end() - it.start());
        let job =
            lengths.fold(0u64, |sum, less_one| sum.saturating_add(less_one).saturating_add(1));
        let is_denied = AtomicBool::new(false);
        let wanted = chunks(wallets).take_while(|_| !is_denied.load(Relaxed));
        let calls = stream::iter(wanted).map(|chunk| self.open_chunk(terms, chunk, job));
        let at_once = {
            let routes = self.routes();
            routes.active().len() * if routes.region_count() > 1 { 6 } else { 1 }
        };
        let mut calls =
            calls.buffer_unordered(at_once.clamp(*CALLS_AT_ONCE.start(), *CALLS_AT_ONCE.end()));
        let (mut opened, mut done) = (Opened::default(), 0);
        while let Some(result) = calls.next().await {
            if let Err(Error::Denied(why)) = &result {
                // The token may have ended after other calls were let in.
                is_denied.store(true, Relaxed);
                let was_let_in = |other| ready(!matches!(other, Err(Error::Denied(_))));
                if done > 0 || calls.by_ref().any(was_let_in).await {
                    return Err(Error::Unknown(Cause::Denied(why.clone())));
                }
            }
            let (count, part) = result.map_err(|error| match error {
                // Other calls are under way or done, so "nothing changed" cannot be said.
                Error::Refused(cause) if chunks(wallets).nth(1).is_some() => Error::Unknown(cause),
                // Terms never change, so no earlier try can make this one untrue.
                Error::Unknown(Cause::Node(meridian_model::Failure::Invalid(invalid))) => {
                    invalid.into()
                }
                error => error,
            })?;
            opened.timestamp = opened.timestamp.max(part.timestamp);
            self.0.seen.raise(opened.timestamp);
            opened.created += part.created;
            opened.may_have_created_more |= part.may_have_created_more;
            done += count;
            progress(done);
        }
        Ok(opened)
    }

    async fn open_chunk(
        &self,
        terms: Terms,
        ranges: Vec<pb::WalletRange>,
        job_wallets: u64,
    ) -> Result<(u64, Opened), Error> {
        let count = ranges.iter().map(|range| range.last - range.first + 1).sum();
        let first = ranges[0].first;
        let request = pb::OpenWalletsRequest {
            currency: terms.currency.to_string(),
            opening_balance: terms.opening_balance,
            overdraft_limit: terms.overdraft_limit,
            ranges,
            job_wallets,
            seen: self.0.seen.nanos(),
            ..Default::default()
        };
        let tries = AtomicU32::new(0);
        let reply = self.call_after_lookup(first, |mut to| {
            tries.fetch_add(1, Relaxed);
            let request = request.clone();
            async move { to.ledger.open_wallets(request).await }
        });
        let pb::OpenWalletsReply { timestamp, created, .. } = reply.await?;
        let timestamp = Timestamp::from_nanos(timestamp);
        let may_have_created_more = tries.into_inner() > 1 && created < count;
        Ok((count, Opened { timestamp, created, may_have_created_more }))
    }
}

/// The same wallets, in order and once each.
pub fn disjoint_ranges(wallets: &[RangeInclusive<WalletId>]) -> Vec<RangeInclusive<WalletId>> {
    let mut ranges = Vec::from_iter(wallets.iter().filter(|it| !it.is_empty()).cloned());
    ranges.sort_unstable_by_key(|it| *it.start());
    ranges.dedup_by(|next, kept| {
        let overlaps = next.start() <= kept.end();
        if overlaps {
            *kept = *kept.start()..=*kept.end().max(next.end());
        }
        overlaps
    });
    ranges
}

/// Cuts the ranges into lists of at most [`WALLETS_PER_CALL`] wallets, none of them empty.
fn chunks(
    wallets: &[RangeInclusive<WalletId>],
) -> impl Iterator<Item = Vec<pb::WalletRange>> + use<> {
    let mut rest: Vec<_> = wallets.iter().rev().cloned().collect();
    std::iter::from_fn(move || {
        let (mut chunk, mut room) = (Vec::new(), WALLETS_PER_CALL);
        while room > 0
            && let Some((first, end)) = rest.pop().map(RangeInclusive::into_inner)
        {
            let last = end.min(first.saturating_add(room - 1));
            if last < end {
                rest.push(last + 1..=end);
            }
            room -= last - first + 1;
            chunk.push(pb::WalletRange { first, last });
        }
        (!chunk.is_empty()).then_some(chunk)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunks_name_every_wallet_once_and_are_never_too_large() {
        let ranges = [5..=5, 10..=3 * WALLETS_PER_CALL, u64::MAX - 2..=u64::MAX];
        let wallets = |chunk: Vec<pb::WalletRange>| -> Vec<u64> {
            chunk.iter().flat_map(|range| range.first..=range.last).collect()
        };
        let chunks: Vec<_> = chunks(&ranges).map(wallets).collect();
        assert!(chunks.iter().all(|chunk| (1..=WALLETS_PER_CALL).contains(&(chunk.len() as u64))));
        assert_eq!(chunks.concat(), ranges.into_iter().flatten().collect::<Vec<_>>());
    }
}
