//! What a consumer of the feed was sent, against the rebuilt ledger.

use meridian_engine::Decision;
use meridian_model::feed::{BACKDATED_MAX, Event, Kind, Partition};
use meridian_model::{Position, Reply, Rows, Verdict};
use meridian_time::Timestamp;

use super::ledger::Ledger;
use super::{Check, Judgement, Violation, require};
use crate::World;
use crate::disk::Contents;

/// Over all the streams of one consumer.
#[derive(Clone)]
pub struct Consumed {
    pub partition: Partition,
    pub events: Vec<Event>,
    /// The times to which it was told to go back.
    pub refusals: Vec<Timestamp>,
}

/// A group's feed. Only a decline may be placed above its outcome, and nothing below it.
pub fn events_of(book: &Contents) -> Result<Vec<Event>, Violation> {
    let names = super::labels::names_of(book)?;
    let openings = book.accounts.chunk_by(|a, b| a.opened_at == b.opened_at).map(|all| {
        let wallets = all.iter().map(|it| it.wallet);
        let names = wallets.clone().filter_map(|it| names.get(&it).cloned()).collect();
        Event::opened_with_names(all[0].opened_at, all[0].terms, wallets.collect(), names)
    });
    let mut events: Vec<_> = openings.collect();
    for &position in &book.filed {
        let Some(decision) = book.decisions.get(&position.identity) else { continue };
        let Decision { transfer, outcome, .. } = (**decision).clone();
        let is_moved_up =
            outcome.verdict != Verdict::Confirmed && position.timestamp > outcome.timestamp;
        let is_near = position.timestamp - outcome.timestamp <= BACKDATED_MAX;
        let is_placed = position.timestamp == outcome.timestamp || is_moved_up && is_near;
        require!(is_placed, Whole, "{decision:?} is filed at {position:?}");
        let owner = book.accounts.iter().find(|it| it.wallet == position.identity.owner);
        let currency = owner.expect("the replay has found every leg's wallet").terms.currency;
        events.push(Event::new(position, Kind::Decided { transfer, outcome, currency }));
    }
    events.sort_by_key(|event| event.position);
    Ok(events)
}

pub fn check(world: &World, ledger: &Ledger, consumed: &Consumed) -> Judgement {
    for [earlier, later] in consumed.events.array_windows() {
        require!(
            earlier.position < later.position,
            Whole,
            "the feed sent {later:?} after {earlier:?}"
        );
    }
    let end = consumed.events.last().map_or(Position::end_of(Timestamp::ZERO), |it| it.position);
    let groups = consumed.partition.groups(world.shape.groups);
    let due = groups.flat_map(|group| &ledger.events[group as usize]);
    let mut due: Vec<_> = due.filter(|it| it.position <= end).collect();
    due.sort_by_key(|event| event.position);
    let sent: Vec<_> = consumed.events.iter().filter(|it| it.kind != Kind::Complete).collect();
    for at in 0..due.len().max(sent.len()) {
        let [due, sent] = [&due, &sent].map(|all| all.get(at).map(|it| (it.position, &it.kind)));
        require!(due == sent, Whole, "the feed sent {sent:?} in place of {due:?}");
    }
    for &after in &consumed.refusals {
        let tells_of_it = |reply: &Reply| {
            matches!(reply, Reply::Page(page) if matches!(&page.rows, Rows::Feed(rows)
                if rows.losses.iter().any(|loss| loss.after == after)))
        };
        let is_earned = world.calls().iter().filter_map(|call| call.reply()).any(tells_of_it);
        require!(is_earned, Whole, "a cursor was refused, but nothing was lost after {after}");
    }
    Ok(())
}
