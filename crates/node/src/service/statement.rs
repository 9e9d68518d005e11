//! One wallet's postings, oldest or newest first.

use futures_util::{StreamExt, TryStreamExt, stream};
use meridian_api::{Lines, Period, RowCursors, pb, statement_part};
use meridian_model::limits::{Metered, PAGE_ROWS};
use meridian_model::{
    Failure, Identity, LineDetails, Position, Reply, Request, Rows, Scan, TransferId, WalletId,
};
use meridian_time::Span;
use tonic::Status;

use super::ledger::failure;
use super::long::{LongRead, Out};

/// So a line takes a bounded time, however often its hold was replaced.
const INHERITED_HOLDS_MAX: usize = 16;
/// Lookups spend their time in flight. A role's statements share half of what it may have under way.
const LOOKUPS_OF_A_ROLE: usize = Metered::Small.limit().under_way / 2;
/// A screenful always takes one round trip.
const LOOKUPS_AT_ONCE_MIN: usize = 64;

impl LongRead {
    pub async fn statement(
        self,
        wallet: WalletId,
        Period { after, cursor, .. }: Period,
        wanted: Lines,
        mut cursors: RowCursors,
        out: Out<pb::StatementPart>,
    ) -> Result<(), Status> {
        cursors.losses = self.losses_known_to(cursors.partition, &[cursor, wanted.before]).await?;
        let before = wanted
            .before
            .map_or(Position::end_of(meridian_time::Timestamp::MAX), |it| it.position());
        let (most, mut rows) = (wanted.limit.map_or(u64::MAX, u64::from), 0);
        let mut next = Some(match wanted.newest_first {
            true => Scan::StatementBetween { wallet, after, before },
            false => Scan::Statement { wallet, after },
        });
        while let Some(scan) = next.filter(|_| rows < most) {
            let limit = (most - rows).min(PAGE_ROWS.into()) as u32;
            let page = self.page(self.sharding.group_of(wallet), scan, limit).await?;
            let Rows::Statement(mut lines) = page.rows else {
                panic!("a statement's page has other rows")
            };
            let read = lines.len();
            lines.retain(|line| after < line.position && line.position < before);
            next = page.next.filter(|_| lines.len() == read);
            rows += lines.len() as u64;
            let mut part = statement_part(self.at, &lines, &cursors);
            if wanted.with_references {
                let lookups = stream::iter(lines).map(|line| self.details(line.position, wallet));
                let at_once = (LOOKUPS_OF_A_ROLE / self.rivals()).max(LOOKUPS_AT_ONCE_MIN);
                let found: Vec<_> = lookups.buffered(at_once).try_collect().await?;
                for (line, details) in part.lines.iter_mut().zip(found) {
                    details.into_iter().for_each(|it| line.set_details(it));
                }
            }
            out.send(part).await?;
        }
        self.check_no_new_loss(cursors.partition, &cursors.losses).await?;
        let (timestamp, end) = (self.at.as_nanos(), Some(pb::End { rows }));
        out.send(pb::StatementPart { timestamp, end, ..Default::default() }).await
    }

    /// With what it inherits from its hold, and from those that this has replaced.
    async fn details(
        &self,
        position: Position,
        wallet: WalletId,
    ) -> Result<Option<LineDetails>, Status> {
        let Some(mut details) = self.own_details(position.identity, wallet).await? else {
            return Ok(None);
        };
        let mut next = details.hold_to_ask();
        for _ in 0..INHERITED_HOLDS_MAX {
            let Some(hold) = next else { break };
            let Some(found) = self.own_details(hold, wallet).await? else { break };
            let earlier = found.original;
            details.inherit(found);
            next = earlier.filter(|_| details.reference.is_empty());
        }
        Ok(Some(details))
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
