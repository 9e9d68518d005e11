//! One wallet's postings, oldest or newest first.

use futures_util::{StreamExt, TryStreamExt, stream};
use meridian_api::{Lines, Period, RowCursors, pb, statement_part};
use meridian_model::limits::PAGE_ROWS;
use meridian_model::{
    Failure, Identity, Position, Reply, Request, Rows, Scan, TransferId, WalletId,
};
use meridian_time::Span;
use tonic::Status;

use super::ledger::failure;
use super::long::{LongRead, Out};

/// A screenful takes one round trip.
const LOOKUPS_AT_ONCE: usize = 64;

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
                let lookups = stream::iter(lines).map(|line| self.reference(line.position));
                let references: Vec<_> = lookups.buffered(LOOKUPS_AT_ONCE).try_collect().await?;
                part.lines.iter_mut().zip(references).for_each(|(line, it)| line.reference = it);
            }
            out.send(part).await?;
        }
        self.check_no_new_loss(cursors.partition, &cursors.losses).await?;
        let (timestamp, end) = (self.at.as_nanos(), Some(pb::End { rows }));
        out.send(pb::StatementPart { timestamp, end, ..Default::default() }).await
    }

    /// It is empty if the owner's group has lost the transfer in a write-off.
    async fn reference(&self, position: Position) -> Result<String, Status> {
        match self.ask(Request::Reference(position.identity)).await {
            Reply::Reference(reference) => Ok(reference.into()),
            Reply::Failed(Failure::HalfApplied { .. }) => self.reference_in_journal(position).await,
            other => Err(failure(other)),
        }
    }

    /// The journal has a half-applied transfer if only other groups than its owner's have lost it.
    async fn reference_in_journal(&self, position: Position) -> Result<String, Status> {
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
                return Ok(found.transfer.reference.into());
            }
            match page.next {
                Some(Scan::Journal { after: next }) if next < position => after = next,
                _ => return Ok(String::new()),
            }
        }
    }
}
