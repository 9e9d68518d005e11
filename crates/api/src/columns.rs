//! Reads and writes the stream's columns of numbers whole. Protobuf's library takes them a number at a time, which
//! costs more than all else that the API does with an item. Every other field is left to it.

use std::cell::RefCell;

use prost::bytes::BufMut;
use prost::encoding::{
    DecodeContext, WireType, decode_key, decode_varint, encode_key, encode_varint,
};
use prost::{DecodeError, Message};

use crate::pb;
use crate::spares::Spare;

enum Column<'a> {
    Unsigned(&'a mut Vec<u64>),
    Signed(&'a mut Vec<i64>),
    Varints(&'a mut Vec<u32>),
    Nested(&'a mut dyn Columns),
}

/// A message some of whose fields are columns, or messages with such.
trait Columns {
    fn column(&mut self, field: u32) -> Option<Column<'_>>;
    fn merge_other(&mut self, key: (u32, WireType), bytes: &mut &[u8]) -> Result<(), DecodeError>;
}

macro_rules! columns {
    ($message:ty, $it:ident, $($field:literal => $column:expr),+) => {
        impl Columns for $message {
            fn column(&mut self, field: u32) -> Option<Column<'_>> {
                let $it = self;
                match field {
                    $($field => Some($column),)+
                    _ => None,
                }
            }

            fn merge_other(&mut self, (field, kind): (u32, WireType), bytes: &mut &[u8]) -> Result<(), DecodeError> {
                self.merge_field(field, kind, bytes, DecodeContext::default())
            }
        }
    };
}

use Column::{Nested, Signed, Unsigned, Varints};

columns!(pb::Batch, it,
    1 => Nested(it.transfers.get_or_insert_with(Spare::spare)),
    2 => Nested(it.reads.get_or_insert_with(Spare::spare)));
columns!(pb::TransferColumns, it,
    1 => Unsigned(&mut it.tags),
    2 => Unsigned(&mut it.id_high),
    3 => Unsigned(&mut it.id_low),
    4 => Unsigned(&mut it.owners),
    5 => Varints(&mut it.leg_counts),
    6 => Unsigned(&mut it.wallets),
    7 => Signed(&mut it.changes),
    10 => Varints(&mut it.millis_left),
    11 => Signed(&mut it.seen));
columns!(pb::ReadColumns, it,
    1 => Unsigned(&mut it.tags),
    2 => Varints(&mut it.wallet_counts),
    3 => Unsigned(&mut it.wallets),
    6 => Varints(&mut it.millis_left),
    7 => Signed(&mut it.seen));
columns!(pb::Answers, it,
    1 => Nested(it.confirmed.get_or_insert_with(Spare::spare)),
    4 => Nested(it.balances.get_or_insert_with(Spare::spare)));
columns!(pb::ConfirmedColumns, it,
    1 => Unsigned(&mut it.tags),
    2 => Signed(&mut it.timestamps));
columns!(pb::BalanceColumns, it,
    1 => Unsigned(&mut it.tags),
    2 => Signed(&mut it.timestamps),
    3 => Varints(&mut it.counts),
    4 => Signed(&mut it.balances));

/// None unless it is one of the stream's two messages.
pub fn merge(message: &mut dyn std::any::Any, bytes: &[u8]) -> Option<Result<(), DecodeError>> {
    if let Some(batch) = message.downcast_mut::<pb::Batch>() {
        return Some(merge_columns(batch, bytes));
    }
    Some(merge_columns(message.downcast_mut::<pb::Answers>()?, bytes))
}

fn merge_columns(message: &mut dyn Columns, mut bytes: &[u8]) -> Result<(), DecodeError> {
    while !bytes.is_empty() {
        let key @ (field, kind) = decode_key(&mut bytes)?;
        let mut rest = bytes;
        let length = (kind == WireType::LengthDelimited).then(|| decode_varint(&mut rest).ok());
        let content = length.flatten().and_then(|it| rest.split_off(..usize::try_from(it).ok()?));
        match content
            .and_then(|content| Some((message.column(field)?, content.as_chunks(), content)))
        {
            Some((Unsigned(column), (words, []), _)) => {
                column.extend(words.iter().map(|&it| u64::from_le_bytes(it)))
            }
            Some((Signed(column), (words, []), _)) => {
                column.extend(words.iter().map(|&it| i64::from_le_bytes(it)))
            }
            Some((Varints(column), _, content)) => merge_varints(column, content)?,
            Some((Nested(nested), _, content)) => merge_columns(nested, content)?,
            _ => {
                message.merge_other(key, &mut bytes)?;
                continue;
            }
        }
        bytes = rest;
    }
    Ok(())
}

fn merge_varints(column: &mut Vec<u32>, mut bytes: &[u8]) -> Result<(), DecodeError> {
    if bytes.is_ascii() {
        column.extend(bytes.iter().map(|&it| u32::from(it)));
        return Ok(());
    }
    column.reserve(bytes.iter().filter(|it| it.is_ascii()).count());
    while !bytes.is_empty() {
        column.push(match *bytes {
            [low @ 0x80..=0xff, high @ 0..0x80, ref rest @ ..] => {
                bytes = rest;
                u32::from(low & 0x7f) | u32::from(high) << 7
            }
            _ => decode_varint(&mut bytes)? as u32,
        });
    }
    Ok(())
}

/// Writes the two usual kinds of answer, and takes them out. Protobuf lets the other fields follow.
pub fn put_usual(answers: &mut pb::Answers, out: &mut impl BufMut) {
    if let Some(columns) = answers.confirmed.take() {
        put_nested(1, out, |bytes| {
            put_words(1, &columns.tags, u64::to_le_bytes, bytes);
            put_words(2, &columns.timestamps, i64::to_le_bytes, bytes);
        });
        columns.keep();
    }
    if let Some(columns) = answers.balances.take() {
        put_nested(4, out, |bytes| {
            put_words(1, &columns.tags, u64::to_le_bytes, bytes);
            put_words(2, &columns.timestamps, i64::to_le_bytes, bytes);
            put_words(4, &columns.balances, i64::to_le_bytes, bytes);
            put_varints(3, &columns.counts, bytes);
        });
        columns.keep();
    }
}

/// The same for a batch's transfers and reads.
pub fn put_items(batch: &mut pb::Batch, out: &mut impl BufMut) {
    if let Some(mut it) = batch.transfers.take() {
        let is_small = it.is_small();
        put_nested(1, out, |bytes| {
            for (field, column) in [
                (1, &mut it.tags),
                (2, &mut it.id_high),
                (3, &mut it.id_low),
                (4, &mut it.owners),
                (6, &mut it.wallets),
            ] {
                move_words(field, column, u64::to_le_bytes, bytes);
            }
            move_words(7, &mut it.changes, i64::to_le_bytes, bytes);
            move_words(11, &mut it.seen, i64::to_le_bytes, bytes);
            move_varints(5, &mut it.leg_counts, bytes);
            move_varints(10, &mut it.millis_left, bytes);
            it.encode_raw(bytes);
        });
        is_small.then(|| it.keep());
    }
    if let Some(mut it) = batch.reads.take() {
        let is_small = it.is_small();
        put_nested(2, out, |bytes| {
            move_words(1, &mut it.tags, u64::to_le_bytes, bytes);
            move_words(3, &mut it.wallets, u64::to_le_bytes, bytes);
            move_words(7, &mut it.seen, i64::to_le_bytes, bytes);
            move_varints(2, &mut it.wallet_counts, bytes);
            move_varints(6, &mut it.millis_left, bytes);
            it.encode_raw(bytes);
        });
        is_small.then(|| it.keep());
    }
}

#[inline(always)]
fn move_words<T: Copy>(
    field: u32,
    column: &mut Vec<T>,
    bytes: impl Fn(T) -> [u8; 8],
    out: &mut Vec<u8>,
) {
    put_words(field, column, bytes, out);
    column.clear();
}

fn move_varints(field: u32, column: &mut Vec<u32>, out: &mut Vec<u8>) {
    put_varints(field, column, out);
    column.clear();
}

fn put_nested(field: u32, out: &mut impl BufMut, put: impl FnOnce(&mut Vec<u8>)) {
    thread_local!(static BYTES: RefCell<Vec<u8>> = const { RefCell::new(vec![]) });
    BYTES.with_borrow_mut(|bytes| {
        put(bytes);
        encode_key(field, WireType::LengthDelimited, out);
        encode_varint(bytes.len() as u64, out);
        out.put_slice(bytes);
        bytes.clear();
        bytes.shrink_to(crate::MESSAGE_BYTES_FULL);
    })
}

#[inline(always)]
fn put_varints(field: u32, column: &[u32], out: &mut Vec<u8>) {
    if column.iter().all(|&it| it < 0x80) {
        put_words(field, column, |it| [it as u8], out)
    } else if column.iter().all(|it| (0x80..0x4000).contains(it)) {
        put_words(field, column, |it| [it as u8 | 0x80, (it >> 7) as u8], out)
    } else {
        prost::encoding::uint32::encode_packed(field, column, out)
    }
}

#[inline(always)]
fn put_words<T: Copy, const N: usize>(
    field: u32,
    column: &[T],
    bytes: impl Fn(T) -> [u8; N],
    out: &mut Vec<u8>,
) {
    if column.is_empty() {
        return;
    }
    encode_key(field, WireType::LengthDelimited, out);
    encode_varint((N * column.len()) as u64, out);
    let start = out.len();
    out.resize(start + N * column.len(), 0);
    out[start..].as_chunks_mut().0.iter_mut().zip(column).for_each(|(to, &it)| *to = bytes(it));
}

#[cfg(test)]
mod tests {
    use meridian_model::{Leg, Outcome, ReadAt, Reply, Transfer, scatter};
    use meridian_time::{Span, Timestamp};

    use super::*;

    /// Also if it is cut short, repeated or has any one byte changed.
    fn is_read_as_by_the_library<M: Message + Default + PartialEq + std::fmt::Debug + 'static>(
        bytes: &[u8],
    ) {
        let changed = (0..bytes.len()).flat_map(|at| {
            [1, 2, 0x80].map(|bit| {
                let mut bytes = bytes.to_vec();
                bytes[at] ^= bit;
                bytes
            })
        });
        for bytes in (0..=bytes.len())
            .map(|end| bytes[..end].to_vec())
            .chain([bytes.repeat(2)])
            .chain(changed)
        {
            let mut ours = M::default();
            let read = merge(&mut ours, &bytes).unwrap();
            assert_eq!(read.ok().map(|()| ours), M::decode(&bytes[..]).ok());
        }
    }

    #[test]
    fn a_batch_is_written_and_read_as_the_library_does() {
        let mut batch = pb::Batch { ping: true, sent_micros: 7, ..Default::default() };
        for tag in 0..6 {
            let legs =
                [(tag, -5), (scatter(tag + 1), 5)].map(|(wallet, change)| Leg { wallet, change });
            let memo = "é".repeat(tag as usize % 3).into();
            let transfer =
                Transfer::new(scatter(tag).into(), None, legs.into_iter().collect(), None, memo);
            let left = Span::from_millis(9_i64.pow(tag as u32));
            batch.push_transfer(tag, &transfer.unwrap(), Some(left));
            batch.push_read(
                tag,
                &vec![tag; tag as usize],
                [ReadAt::Strong, ReadAt::Leased][tag as usize % 2],
            );
            batch.limit_read(left);
        }
        batch.set_seen(Timestamp::from_nanos(1 << 60));
        is_read_as_by_the_library::<pb::Batch>(&batch.encode_to_vec());
        for millis in [[0x7f, 1], [0x80, 0x3fff], [0x80, 0x4000], [0x7f, 0x80]] {
            batch.reads.as_mut().unwrap().millis_left = millis.into();
            let (mut rest, mut bytes) = (batch.clone(), vec![]);
            put_items(&mut rest, &mut bytes);
            rest.encode(&mut bytes).unwrap();
            assert_eq!(pb::Batch::decode(&bytes[..]).as_ref(), Ok(&batch));
        }
    }

    #[test]
    fn answers_are_written_and_read_as_the_library_does() {
        for wallets in [2, 130] {
            let (mut builder, timestamp) =
                (crate::AnswersBuilder::default(), Timestamp::from_nanos(-3));
            builder.push(1, Reply::Transfer(Outcome::confirmed(timestamp)));
            builder.push(2, Reply::Conflict);
            builder.push(3, Reply::Balances { timestamp, balances: (-1..wallets).collect() });
            let (answers, mut bytes) = (builder.take(), vec![]);
            let mut rest = answers.clone();
            put_usual(&mut rest, &mut bytes);
            rest.encode(&mut bytes).unwrap();
            assert_eq!(pb::Answers::decode(&bytes[..]), Ok(answers));
            is_read_as_by_the_library::<pb::Answers>(&bytes);
        }
    }
}
