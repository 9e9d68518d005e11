//! How a frame spells its messages.
//!
//! Nearly all are of the same eight shapes. Those are packed
//! by hand and unpacked in the place where they will be used. The derived encoding, which the rest
//! keep, checks for room at every field and moves a message once for each enum that it is inside.
//!
//! Outside a [`Batch`] or a [`Slice`], numbers have fixed widths. A message is read once, so shorter ones would cost more than they save.

use borsh::BorshDeserialize;
use meridian_model::packing::{Unpacker, put_content, put_sized};
use meridian_model::{GroupId, Identity, Outcome};
use meridian_time::Timestamp;

use super::{
    Answer, Batch, CallId, LedgerMessage, Message, Query, Slice, SliceRow, TokenTag, encode,
};

const OTHER: u8 = 0;
const TRANSFER: u8 = 1;
const PREPARES: u8 = 2;
const VOTES: u8 = 3;
const COMMITS: u8 = 4;
const CONFIRMED: u8 = 5;
const SLICE: u8 = 6;
const SLICE_ROWS: u8 = 7;
const HASTY_TRANSFER: u8 = 8;
///  It has a [`TokenTag`], and then the message whose tag that is.
const BY_TOKEN: u8 = 9;
const TRANSFERS: u8 = 16;
const CREDITS: u8 = 17;
const CONFIRMATIONS: u8 = 18;

/// Always inlined, because the caller nearly always knows the shape.
#[inline(always)]
pub fn put(out: &mut Vec<u8>, message: &Message) {
    let is_packed = match message {
        Message::Ledger { group, message } => put_for_ledger(out, *group, message),
        Message::Answer { group, call, after, answer } => {
            put_answer(out, *group, *call, *after, answer)
        }
        Message::Confirmed { group, batch } => {
            out.push(CONFIRMATIONS);
            out.extend_from_slice(&group.to_le_bytes());
            batch.put(out);
            true
        }
        _ => false,
    };
    if !is_packed {
        put_other(out, message);
    }
}

#[inline(never)]
fn put_other(out: &mut Vec<u8>, message: &Message) {
    out.push(OTHER);
    encode(message, out);
}

/// Appends the bytes of these numbers in one step.
macro_rules! put {
    ($out:expr, $($number:expr),+) => {{
        let (mut bytes, mut end) = ([0; 64], 0);
        $(
            let field = $number.to_le_bytes();
            bytes[end..][..field.len()].copy_from_slice(&field);
            end += field.len();
        )+
        $out.extend_from_slice(&bytes[..end]);
    }};
}

macro_rules! take {
    ($input:expr, $number:ty) => {
        <$number>::from_le_bytes($input.array()?)
    };
}

/// Each shape starts with its tag and a group. A question or an answer goes on with a time.
#[inline(always)]
fn put_for_ledger(out: &mut Vec<u8>, group: GroupId, message: &LedgerMessage) -> bool {
    let token = match message {
        LedgerMessage::Ask { token, .. } => *token,
        LedgerMessage::Plan(request) => request.token,
        _ => 0,
    };
    if token != 0 {
        put!(out, BY_TOKEN, token);
    }
    match *message {
        LedgerMessage::Ask {
            call,
            stamp,
            deadline,
            query: ref query @ (Query::Transfer(ref transfer) | Query::HastyTransfer(ref transfer)),
            ..
        } => {
            let shape = if matches!(query, Query::Transfer(_)) { TRANSFER } else { HASTY_TRANSFER };
            let Identity { owner, id } = transfer.identity;
            put!(out, shape, group, stamp.as_nanos(), call, deadline.as_nanos(), owner, id);
            put_sized(out, |out| put_content(out, transfer));
        }
        LedgerMessage::Ask { call, stamp, deadline, query: Query::Slice(ref slice), .. } => {
            put!(out, SLICE, group, stamp.as_nanos(), call, deadline.as_nanos());
            slice.put(out);
        }
        LedgerMessage::Prepares(ref batch) => {
            put!(out, PREPARES, group);
            batch.put(out);
        }
        LedgerMessage::Transfers(ref batch) => {
            put!(out, TRANSFERS, group);
            batch.put(out);
        }
        LedgerMessage::Credits(ref batch) => {
            put!(out, CREDITS, group);
            batch.put(out);
        }
        LedgerMessage::Votes(ref batch) => {
            put!(out, VOTES, group);
            batch.put(out);
        }
        LedgerMessage::Commits(ref batch) => {
            put!(out, COMMITS, group);
            batch.put(out);
        }
        _ => return false,
    }
    true
}

#[inline(always)]
fn put_answer(
    out: &mut Vec<u8>,
    group: GroupId,
    call: CallId,
    after: Timestamp,
    answer: &Answer,
) -> bool {
    match answer {
        Answer::Outcome(outcome) if *outcome == Outcome::confirmed(after) => {
            put!(out, CONFIRMED, group, after.as_nanos(), call);
        }
        Answer::Slice(rows) => {
            put!(out, SLICE_ROWS, group, after.as_nanos(), call);
            SliceRow::put_all(rows, after, out);
        }
        _ => return false,
    }
    true
}

/// Reads the next message into `place`. None if it is malformed, and no input makes it panic.
#[inline(always)]
pub fn take(input: &mut Unpacker, place: &mut Message) -> Option<()> {
    let [shape] = input.array()?;
    if shape == OTHER {
        let mut rest = input.0;
        *place = Message::deserialize(&mut rest).ok()?;
        input.0 = rest;
        return Some(());
    }
    if shape == BY_TOKEN {
        return take_by_token(input, place);
    }
    let group = take!(input, u32);
    let tell = |message| Message::Ledger { group, message };
    if shape == CONFIRMATIONS {
        *place = Message::Confirmed { group, batch: Batch::take(input)? };
        return Some(());
    }
    if let PREPARES | VOTES | COMMITS | TRANSFERS | CREDITS = shape {
        *place = tell(match shape {
            TRANSFERS => LedgerMessage::Transfers(super::TransferBatch::take(input)?.into()),
            CREDITS => LedgerMessage::Credits(Batch::take(input)?),
            PREPARES => LedgerMessage::Prepares(Batch::take(input)?),
            VOTES => LedgerMessage::Votes(Batch::take(input)?),
            _ => LedgerMessage::Commits(Batch::take(input)?),
        });
        return Some(());
    }
    let time = Timestamp::from_nanos(take!(input, i64));
    let ask = |(call, deadline), query| {
        tell(LedgerMessage::Ask {
            call,
            stamp: time,
            deadline: Timestamp::from_nanos(deadline),
            query,
            token: 0,
        })
    };
    let answer = |call, answer| Message::Answer { group, call, after: time, answer };
    match shape {
        TRANSFER | HASTY_TRANSFER => {
            let (call, identity) = ((take!(input, u64), take!(input, i64)), take_identity(input)?);
            let transfer = Unpacker(input.sized()?).transfer(identity)?;
            *place = ask(
                call,
                if shape == TRANSFER {
                    Query::Transfer(transfer)
                } else {
                    Query::HastyTransfer(transfer)
                },
            );
        }
        SLICE => {
            *place = ask((take!(input, u64), take!(input, i64)), Query::Slice(Slice::take(input)?))
        }
        CONFIRMED => *place = answer(take!(input, u64), Answer::Outcome(Outcome::confirmed(time))),
        SLICE_ROWS => {
            *place = answer(take!(input, u64), Answer::Slice(SliceRow::take_all(input, time)?))
        }
        _ => return None,
    }
    Some(())
}

#[inline(never)]
fn take_by_token(input: &mut Unpacker, place: &mut Message) -> Option<()> {
    let tag = take!(input, TokenTag);
    input.0.first().filter(|&&shape| shape != BY_TOKEN)?;
    take(input, place)?;
    match place {
        Message::Ledger { message: LedgerMessage::Ask { token, .. }, .. } => *token = tag,
        Message::Ledger { message: LedgerMessage::Plan(request), .. } => request.token = tag,
        _ => return None,
    }
    Some(())
}

#[inline(always)]
fn take_identity(input: &mut Unpacker) -> Option<Identity> {
    Some(Identity { owner: take!(input, u64), id: take!(input, u128) })
}

#[cfg(test)]
mod tests {
    use meridian_model::{Currency, Few, Leg, Transfer};

    use super::*;
    use crate::ports::Serial;
    use crate::wire::{AttemptId, PlanRequest, ReadMode, Stamped, StampedHead, Vote};

    /// One of each packed shape, and then some that come close to one.
    fn messages(n: u64) -> Vec<Message> {
        let (group, call, time) = (n as u32, n ^ 1, Timestamp::from_nanos(n as i64));
        let (serial, other) =
            (Serial { term: n ^ 2, sequence: n ^ 3 }, Timestamp::from_nanos(!n as i64));
        let attempt = AttemptId { owner: group ^ 1, serial };
        let legs = [Leg { wallet: n, change: -i64::MAX }, Leg { wallet: !n, change: i64::MAX }];
        let (legs, currency) = (Few::from_iter(legs), Currency(*b"EUR"));
        let transfer = Transfer::new(!0, None, legs, Some(currency), "é".repeat(70).into());
        let transfer = transfer.unwrap();
        let rows = vec![Stamped { sequence: n, position: !n, at: other }];
        let stamps = Batch { head: StampedHead { from: group ^ 2, term: n }, rows };
        let tell = |message| Message::Ledger { group, message };
        let (token, deadline) = (n as TokenTag, Timestamp::MAX);
        let ask = |query| tell(LedgerMessage::Ask { call, stamp: time, deadline, query, token });
        let plan = PlanRequest { transfer: transfer.clone(), stamp: time, currency, token };
        let vote = |vote| tell(LedgerMessage::Vote { serial, participant: group ^ 2, vote });
        let answer = |answer| Message::Answer { group, call, after: time, answer };
        let strong = ReadMode::Strong(n.try_into().ok());
        let modes = [strong, ReadMode::Waiting, ReadMode::Unblocked, ReadMode::States];
        vec![
            ask(Query::Transfer(transfer.clone())),
            ask(Query::HastyTransfer(transfer)),
            tell(LedgerMessage::Prepares(Batch::default())),
            tell(LedgerMessage::Votes(stamps.clone())),
            tell(LedgerMessage::Commits(stamps)),
            answer(Answer::Outcome(Outcome::confirmed(time))),
            ask(Query::Slice(Slice {
                how: strong,
                wallets: (0..5).map(|at| n >> at).collect(),
                places: (0..5).collect(),
            })),
            answer(Answer::Slice(
                (0..4)
                    .map(|place| SliceRow { place, balance: n as i64, from: time, until: other })
                    .collect(),
            )),
            ask(Query::Balances {
                wallets: (0..5).map(|at| n >> at).collect(),
                how: modes[n as usize % modes.len()],
            }),
            answer(Answer::Balances([i64::MIN, n as i64].into_iter().collect())),
            answer(Answer::Outcome(Outcome::confirmed(other))),
            tell(LedgerMessage::Abort { attempt, lost_until: None }),
            vote(Vote::Fenced),
            ask(Query::Lookup(Identity { owner: n, id: 1 })),
            tell(LedgerMessage::Plan(Box::new(plan))),
        ]
    }

    #[test]
    fn every_shape_comes_back_whole_unless_cut_short() {
        for message in [0, 1, 300, 1 << 40, 1 << 63, u64::MAX].into_iter().flat_map(messages) {
            let (mut bytes, mut taken) = (vec![], Message::Alive);
            put(&mut bytes, &message);
            assert!(
                (0..bytes.len())
                    .all(|end| take(&mut Unpacker(&bytes[..end]), &mut taken).is_none())
            );
            let mut input = Unpacker(&bytes);
            take(&mut input, &mut taken).unwrap();
            assert_eq!((format!("{taken:?}"), input.0), (format!("{message:?}"), &[][..]));
        }
    }
}
