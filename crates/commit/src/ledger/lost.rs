//! Lists what the group remembers of lost operations. Write-offs can take every posting of one, and then a
//! backup has no other way to find it.

use meridian_model::{Identity, LostRecord, Page, Position, Rows, Scan, Verdict};
use meridian_protocol::ports::{Book, Decision, Unreadable};
use meridian_time::Timestamp;

use super::Ledger;

impl<B: Book> Ledger<B> {
    pub(super) fn lost_records(&self, after: Option<LostRecord>, limit: usize) -> Page {
        let agreement = &self.state.agreement;
        let first = Identity { owner: 0, id: 0 };
        let (mut drawn, mut marked, mut late) = (first, first, first);
        match after {
            Some(LostRecord::Draw { original, .. }) => drawn = original,
            Some(LostRecord::Mark { identity, .. }) => marked = identity,
            Some(LostRecord::PostedLate { identity, .. }) => late = identity,
            None => {}
        }
        let draws = agreement.lost_draws.range((drawn, 0, Timestamp::ZERO)..).map(
            |(&(original, wallet, at), &amount)| LostRecord::Draw { original, wallet, at, amount },
        );
        let marks = agreement.half_applied.range(marked..);
        let marks = marks.map(|(&identity, &at)| LostRecord::Mark { identity, at });
        let late = agreement.posted_late.range((late, Timestamp::ZERO)..);
        let late = late.filter_map(|&(identity, at)| {
            let confirmed = self.confirmed_before(Position { timestamp: at, identity })?;
            Some(LostRecord::PostedLate { identity, at, confirmed })
        });
        let all = draws.chain(marks).chain(late).skip_while(|&it| Some(it) <= after);
        let rows = Vec::from_iter(all.take(limit));
        let next = (rows.len() == limit).then(|| Scan::Lost { after: rows.last().copied() });
        Page { rows: Rows::Lost(rows), next }
    }

    /// Whether it is the decline of a deposed leader that survived a write-off, and whose successor paid the transfer.
    /// That cannot be told until each group with a leg has listed what it has posted for us.
    /// One that is `filed` at or below a loss's time had been committed by then, and is not in doubt.
    #[inline]
    pub(super) fn is_overruled(
        &self,
        filed: Timestamp,
        decision: &Decision,
    ) -> Result<bool, Unreadable> {
        let (agreement, Decision { transfer, outcome, attempt, .. }) =
            (&self.state.agreement, decision);
        if outcome.verdict == Verdict::Confirmed
            || agreement.losses.iter().all(|it| it.term <= attempt.term || filed <= it.after)
        {
            return Ok(false);
        }
        let is_awaited = |group| {
            agreement.awaited.contains_key(&group)
                || agreement.repairs.unrelisted.contains_key(&group)
        };
        let is_paid = agreement.half_applied.contains_key(&transfer.identity);
        let mut groups = transfer.legs.iter().map(|leg| self.sharding.group_of(leg.wallet));
        if is_paid || !groups.any(is_awaited) { Ok(is_paid) } else { Err(Unreadable) }
    }

    /// The timestamp by which other groups know a transfer that was posted late here.
    fn confirmed_before(&self, late: Position) -> Option<Timestamp> {
        let noted = self.state.agreement.noted_late.get(&late).map(|it| it.0);
        noted.or_else(|| self.unposted_before(late))
    }

    /// Release 0.4.0 did not log that timestamp, so it is that of the legs which were lost. None if there is
    /// any doubt.
    pub fn unposted_before(&self, late: Position) -> Option<Timestamp> {
        let owners = self.sharding.group_of(late.identity.owner);
        let earlier = (owners, Position::end_of(Timestamp::ZERO))..(owners, late);
        let lost = self.state.agreement.unposted.range(earlier).map(|it| it.1);
        let mut lost = lost.filter(|it| it.identity == late.identity).map(|it| it.timestamp);
        lost.next().filter(|_| lost.next().is_none())
    }
}
