//! A statement's details, as the manual states them.

use meridian_engine::Decision;
use meridian_history::serial::Wallets;
use meridian_history::{Kind, Operation};
use meridian_model::{Leg, LineDetails, LineKind, Verdict, WalletId};
use meridian_time::{Span, Timestamp};

use super::ledger::Ledger;

pub fn is_line_of(
    ledger: &Ledger,
    decision: &Decision,
    wallet: WalletId,
    told: &LineDetails,
) -> bool {
    let (transfer, at) = (&decision.transfer, decision.outcome.timestamp);
    let asked = Operation::from(transfer);
    let (kind, legs) = match asked.kind {
        Kind::Transfer { refunds: None, .. } => (LineKind::Transfer, &asked.legs),
        Kind::Transfer { .. } => (LineKind::Refund, &asked.legs),
        Kind::Hold(_) | Kind::Replace { .. } => (LineKind::Hold, &asked.legs),
        Kind::Capture { .. } | Kind::CaptureWithTip { .. } => (LineKind::Capture, &transfer.legs),
        Kind::Void { .. } => (LineKind::Void, &transfer.legs),
        Kind::Amend { .. } => (LineKind::Terms, &transfer.legs),
    };
    if (told.kind, told.original, &*told.reference)
        != (kind, asked.kind.original(), transfer.memo.reference())
    {
        return false;
    } else if decision.outcome.verdict != Verdict::Confirmed {
        return true;
    }
    let own = legs.iter().find(|it| it.wallet == wallet).map_or(0, |it| it.change);
    let currency = |wallet| ledger.opened_with(wallet).currency;
    let is_opposite = |it: &&Leg| {
        it.change.signum() * own.signum() < 0 && currency(it.wallet) == currency(wallet)
    };
    let other = legs.iter().filter(is_opposite).min_by_key(|it| (-it.change.abs(), it.wallet));
    let held = |at: Timestamp| -> i64 {
        let holds = ledger.serial.holds_at(wallet, at).into_iter();
        let is_its = |hold| hold == asked.identity || Some(hold) == asked.kind.original();
        holds.filter(|it| is_its(it.hold)).map(|it| it.amount).sum()
    };
    told.counterparty == other.map(|it| it.wallet)
        && told.held_change == held(at) - held(at - Span::NANOSECOND)
}
