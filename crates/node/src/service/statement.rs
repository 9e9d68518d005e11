//! One wallet's postings, oldest or newest first.

use meridian_api::{Lines, Period, RowCursors, pb, statement_part};
use meridian_model::limits::{Metered, PAGE_ROWS};
use meridian_model::{Position, Rows, Scan, WalletId};
use tonic::Status;

use super::inherited::Holds;
use super::long::{LongRead, Out};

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
        let mut holds = Holds::of(wallet);
        let mut first_left_out = None;
        while let Some(scan) = next.filter(|_| first_left_out.is_none()) {
            let room = most - rows;
            // One more shows whether the limit cuts it short.
            let limit = room.saturating_add(1).min(PAGE_ROWS.into()) as u32;
            let page = self.page(self.sharding.group_of(wallet), scan, limit).await?;
            let Rows::Statement(mut lines) = page.rows else {
                panic!("a statement's page has other rows")
            };
            let read = lines.len();
            lines.retain(|line| after < line.position && line.position < before);
            next = page.next.filter(|_| lines.len() == read);
            first_left_out = lines.get(room as usize).map(|line| line.position.timestamp);
            lines.truncate(room as usize);
            rows += lines.len() as u64;
            let mut part = statement_part(self.at, &lines, &cursors);
            if wanted.with_references {
                let at_once = (LOOKUPS_OF_A_ROLE / self.rivals()).max(LOOKUPS_AT_ONCE_MIN);
                let identities = Vec::from_iter(lines.iter().map(|it| it.position.identity));
                let found = self.details_of(identities, &mut holds, at_once).await?;
                for (line, details) in part.lines.iter_mut().zip(found) {
                    details.into_iter().for_each(|it| line.set_details(it));
                }
            }
            out.send(part).await?;
        }
        self.check_no_new_loss(cursors.partition, &cursors.losses).await?;
        let timestamp = wanted.complete_until(self.at, first_left_out).as_nanos();
        let end = Some(pb::End { rows, more: first_left_out.is_some() });
        out.send(pb::StatementPart { timestamp, end, ..Default::default() }).await
    }
}
