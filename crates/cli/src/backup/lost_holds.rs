//! What half-applied operations did to holds. Their records are lost, so that shows only in each wallet's
//! holds just before and at their timestamp, which other operations may share.

use std::collections::{BTreeMap, BTreeSet};

use meridian_backup::HalfApplied;
use meridian_client::{Client, Error, Period};
use meridian_model::{Commit, Identity, OpenHold, Position, ReadAt, WalletId};
use meridian_time::{Span, Timestamp};

/// How much more each hold, with its expiry, reserves of one wallet.
type Changes = BTreeMap<(Identity, Timestamp), i64>;

/// Fills in `held` for all the half-applied operations of one timestamp.
pub async fn find(client: &Client, tied: &mut [HalfApplied]) -> Result<(), Error> {
    let at = tied[0].position.timestamp;
    let (before, mut recorded) = (at - Span::NANOSECOND, Vec::new());
    let period =
        Period { after: Position::end_of(before), until: ReadAt::Timestamp(at), cursor: None };
    client.journal(period, |commits| recorded.extend(commits)).await?;
    let legs = tied.iter().flat_map(|it| &it.unrecorded);
    for wallet in BTreeSet::from_iter(legs.map(|leg| leg.wallet)) {
        let mut changes = Changes::new();
        for (at, sign) in [(before, -1), (at, 1)] {
            let each = |holds: Vec<OpenHold>| {
                for OpenHold { hold, amount, expiry } in holds {
                    *changes.entry((hold, expiry)).or_default() += sign * amount;
                }
            };
            client.holds(wallet, ReadAt::Timestamp(at), each).await?;
        }
        share_out(wallet, changes, &recorded, tied);
    }
    Ok(())
}

/// Gives each change that no `recorded` commit explains to one of the lost operations.
fn share_out(
    wallet: WalletId,
    mut changes: Changes,
    recorded: &[Commit],
    tied: &mut [HalfApplied],
) {
    let at = tied[0].position.timestamp;
    for Commit { transfer, .. } in recorded {
        let Some(plan) = transfer.operation.as_ref().map(|it| &it.plan) else { continue };
        let own = tied.iter().filter(|it| it.position.identity == transfer.identity);
        let is_posted = own.flat_map(|it| &it.missing).all(|leg| leg.wallet != wallet);
        if let Some((_, expiry)) = plan.hold.filter(|_| is_posted) {
            let hold = transfer.original().unwrap_or(transfer.identity);
            let by = Position { timestamp: at, identity: transfer.identity };
            for OpenHold { hold, amount, expiry } in
                plan.action_on(wallet).hold_changes((hold, expiry), by)
            {
                *changes.entry((hold, expiry)).or_default() -= amount;
            }
        }
    }
    for ((hold, expiry), amount) in changes.into_iter().filter(|it| it.1 != 0 && it.0.1 >= at) {
        // It placed a hold under its own identity, or drew on one. A draw has a leg for the hold's owner too.
        let may_be_its = |it: &&mut HalfApplied| {
            (it.position.identity == hold || amount < 0)
                && it.unrecorded.iter().any(|leg| leg.wallet == wallet)
        };
        let lacks_owner =
            |it: &&mut HalfApplied| it.unrecorded.iter().all(|leg| leg.wallet != hold.owner);
        if let Some(lost) = tied.iter_mut().filter(may_be_its).min_by_key(lacks_owner) {
            lost.held.push((wallet, OpenHold { hold, amount, expiry }));
        }
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::{Action, Currency, Expiry, Kind, Leg, Plan, Step, Transfer};

    use super::*;

    const AT: Timestamp = Timestamp::from_nanos(1 << 60);
    const HOLD: Identity = Identity { owner: 1, id: 1 };

    /// Wallet 2 owns it, and it debits the hold's wallet.
    fn lost(id: u128) -> HalfApplied {
        let position = Position { timestamp: AT, identity: Identity { owner: 2, id } };
        let unrecorded = vec![Leg { wallet: 1, change: -3 }];
        HalfApplied { position, missing: vec![], unrecorded, held: vec![], drawn: vec![] }
    }

    fn void_of_five() -> Commit {
        let mut transfer =
            Transfer::of_kind(9, None, Kind::Void { hold: HOLD }, None, "".into()).unwrap();
        let steps =
            vec![Step { wallet: 1, currency: Currency(*b"EUR"), action: Action::Release(5) }];
        transfer.operation.as_mut().unwrap().plan = Plan { hold: Some((1, Expiry::At(AT))), steps };
        Commit { timestamp: AT, transfer }
    }

    /// The draws that are given out when the hold has changed by so much.
    fn draws(change: i64, recorded: &[Commit], tied: &mut [HalfApplied]) -> Vec<i64> {
        share_out(1, [((HOLD, AT), change)].into(), recorded, tied);
        tied.iter().flat_map(|it| &it.held).map(|it| it.1.amount).collect()
    }

    #[test]
    fn a_lost_operation_is_not_given_the_draw_of_a_recorded_one_with_its_timestamp() {
        assert!(draws(-5, &[void_of_five()], &mut [lost(1)]).is_empty());
        assert_eq!(draws(-8, &[void_of_five()], &mut [lost(1)]), [-3]);
    }

    #[test]
    fn two_lost_operations_with_one_timestamp_are_given_a_draw_once() {
        assert_eq!(draws(-3, &[], &mut [lost(1), lost(2)]), [-3]);
    }

    #[test]
    fn a_recorded_draw_that_was_never_posted_explains_nothing() {
        let (position, missing) = (void_of_five().position(), vec![Leg { wallet: 1, change: 0 }]);
        let unposted =
            HalfApplied { position, missing, unrecorded: vec![], held: vec![], drawn: vec![] };
        assert_eq!(draws(-3, &[void_of_five()], &mut [unposted, lost(1)]), [-3]);
    }
}
