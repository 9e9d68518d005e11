//! Ties a long answer to one history of the ledger, so that no cursor leads from one into another.
//!
//! The groups' losses are read before the first row and again after the last. So a row's cursor never
//! vouches for a loss that came after the row was read, and an answer that straddles one has no end.

use std::collections::BTreeSet;

use futures_util::{StreamExt, TryStreamExt, stream};
use meridian_api::{Cursor, status_of};
use meridian_model::feed::{History, LOSSES_ACROSS, Loss, Partition};
use meridian_model::{GroupId, Invalid, Position, Reply, Request, Rows, Scan};
use meridian_time::Timestamp;
use tonic::Status;

use super::ledger::failure;
use super::long::LongRead;

impl LongRead {
    /// The partition's losses, in order. Fails if a cursor was made before one that lies below it.
    pub async fn losses_known_to(
        &self,
        partition: Partition,
        cursors: &[Option<Cursor>],
    ) -> Result<Vec<Loss>, Status> {
        let groups = BTreeSet::from_iter(partition.groups(self.sharding.groups));
        let losses = self.losses(groups.clone(), self.at, Position::end_of(self.at)).await?;
        for cursor in cursors.iter().flatten() {
            let Some((own, history)) = cursor.origin() else {
                self.check_bare_position(&losses, cursor.position().timestamp).await?;
                continue;
            };
            // Its reader has had nothing from any other group.
            let own = BTreeSet::from_iter(own.groups(self.sharding.groups));
            let mut all =
                Vec::from_iter(losses.iter().copied().filter(|it| own.contains(&it.group)));
            // A cursor without losses holds for each group by itself, so the rest need not be up.
            if history != History::default() {
                all.extend(self.losses(&own - &groups, self.at, Position::end_of(self.at)).await?);
                all.sort_unstable();
            }
            history.check(&all, cursor.position()).map_err(status_of)?;
        }
        Ok(losses)
    }

    /// For a cursor that does not say which losses it knows. Each group must show that its own came first.
    async fn check_bare_position(&self, losses: &[Loss], at: Timestamp) -> Result<(), Status> {
        let groups = losses.iter().filter(|it| it.after < at).map(|it| it.group).collect();
        let across = self.losses(groups, at, LOSSES_ACROSS).await?;
        match History::default().check(&across, Position::end_of(at)) {
            Err(Invalid::HistoryLost { after }) if self.has_old_cursors => {
                Err(status_of(Invalid::CursorTooOld { after }))
            }
            checked => checked.map_err(status_of),
        }
    }

    pub async fn check_no_new_loss(
        &self,
        partition: Partition,
        known: &[Loss],
    ) -> Result<(), Status> {
        let (losses, end) =
            (self.losses_known_to(partition, &[]).await?, Position::end_of(self.at));
        History::below(known, end).check(&losses, end).map_err(status_of)
    }

    /// An empty page of a group's feed has them.
    async fn losses(
        &self,
        groups: BTreeSet<GroupId>,
        at: Timestamp,
        after: Position,
    ) -> Result<Vec<Loss>, Status> {
        let scan = Scan::Feed { after };
        let of_group = |group| async move {
            match self.ask_unmetered(Request::Scan { group, at, scan, limit: 1 }).await {
                Reply::Page(page) => match page.rows {
                    Rows::Feed(rows) => Ok(rows.losses),
                    _ => panic!("a feed's page has other rows"),
                },
                other => Err(failure(other)),
            }
        };
        let pages = stream::iter(groups).map(of_group).buffer_unordered(self.pages_at_once);
        let mut losses: Vec<_> = pages.try_concat().await?;
        losses.sort_unstable();
        Ok(losses)
    }
}
