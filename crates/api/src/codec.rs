//! Protobuf's codec, which first counts the lists that could decode to many times their size.
//!
//! Two bytes on the wire are an empty leg or an empty string, which take 16 and 24 in memory. A
//! message with more of them than a valid one can have gets its answer without being decoded.
//!
//! It also measures the columns of the stream's messages, since growing them would cost more than decoding.

use std::any::{Any, TypeId};
use std::marker::PhantomData;

use meridian_model::{Invalid, LEGS_MAX};
use prost::Message;
use prost::bytes::Buf;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use tonic::Status;
use tonic::codec::{DecodeBuf, Decoder};
use tonic_prost::ProstEncoder;

use crate::{BATCH_OPERATION_LEGS_MAX, BATCH_OPERATIONS_MAX, Malformed, pb, status_of};

/// The numbers of the fields `Transfer.legs` and `Batch.transfers`, and of the latter's two
/// columns of strings.
const LEGS: u32 = 3;
const TRANSFERS: u32 = 1;
const TEXT_COLUMNS: [u32; 2] = [8, 9];
/// Likewise `Batch.operations`, `BatchedOperation.operation`, the kinds of operation that have legs, and those legs.
const OPERATIONS: u32 = 5;
const OPERATION: u32 = 2;
const KINDS_WITH_LEGS: [u32; 3] = [3, 4, 5];
const OPERATION_LEGS: u32 = 1;
/// Likewise `Batch.reads`, `Answers.confirmed` and `Answers.balances`.
const READS: u32 = 2;
const CONFIRMED: u32 = 1;
const BALANCES: u32 = 4;
/// A transfer in a batch has at least a tag, an id and a count of legs.
const TRANSFER_BYTES_MIN: usize = 25;

pub struct Codec<T, U>(PhantomData<(T, U)>);

impl<T, U> Default for Codec<T, U> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<T: Message + 'static, U: Message + Default + 'static> tonic::codec::Codec for Codec<T, U> {
    type Encode = T;
    type Decode = U;
    type Encoder = ProstEncoder<T>;
    type Decoder = Counting<U>;

    fn encoder(&mut self) -> Self::Encoder {
        ProstEncoder::new(Default::default())
    }

    fn decoder(&mut self) -> Self::Decoder {
        Counting(PhantomData)
    }
}

pub struct Counting<U>(PhantomData<U>);

impl<U: Message + Default + 'static> Decoder for Counting<U> {
    type Item = U;
    type Error = Status;

    fn decode(&mut self, message: &mut DecodeBuf) -> Result<Option<U>, Status> {
        check::<U>(message.chunk())?;
        let mut decoded = U::default();
        reserve_columns(&mut decoded, message.chunk());
        decoded.merge(message).map_err(|error| Status::internal(error.to_string()))?;
        Ok(Some(decoded))
    }
}

/// The bytes of each column of a message, by the number of its field. The first has the tags.
struct ColumnSizes([usize; 12]);

impl ColumnSizes {
    fn of(message: &[u8], field: u32) -> Option<Self> {
        let (columns, mut sizes) = (fields(message).find(|it| it.0 == field)?.1, [0; _]);
        for (number, bytes) in fields(columns) {
            if let Some(size) = sizes.get_mut(number as usize) {
                *size += bytes.len();
            }
        }
        Some(Self(sizes))
    }

    fn fixed<T>(&self, field: usize) -> Vec<T> {
        Vec::with_capacity(self.0[field] / size_of::<T>())
    }

    /// For a column that has at most one number for each tag.
    fn varints(&self, field: usize) -> Vec<u32> {
        Vec::with_capacity(self.0[field].min(self.0[1] / size_of::<u64>()))
    }
}

fn reserve_columns(empty: &mut dyn Any, message: &[u8]) {
    if let Some(batch) = empty.downcast_mut::<pb::Batch>() {
        batch.transfers = ColumnSizes::of(message, TRANSFERS).map(|sizes| pb::TransferColumns {
            tags: sizes.fixed(1),
            id_high: sizes.fixed(2),
            id_low: sizes.fixed(3),
            owners: sizes.fixed(4),
            leg_counts: sizes.varints(5),
            wallets: sizes.fixed(6),
            changes: sizes.fixed(7),
            millis_left: sizes.varints(10),
            seen: sizes.fixed(11),
            ..Default::default()
        });
        batch.reads = ColumnSizes::of(message, READS).map(|sizes| pb::ReadColumns {
            tags: sizes.fixed(1),
            wallet_counts: sizes.varints(2),
            wallets: sizes.fixed(3),
            millis_left: sizes.varints(6),
            seen: sizes.fixed(7),
            ..Default::default()
        });
    } else if let Some(answers) = empty.downcast_mut::<pb::Answers>() {
        answers.confirmed = ColumnSizes::of(message, CONFIRMED)
            .map(|sizes| pb::ConfirmedColumns { tags: sizes.fixed(1), timestamps: sizes.fixed(2) });
        answers.balances = ColumnSizes::of(message, BALANCES).map(|sizes| pb::BalanceColumns {
            tags: sizes.fixed(1),
            timestamps: sizes.fixed(2),
            counts: sizes.varints(3),
            balances: sizes.fixed(4),
        });
    }
}

fn check<U: 'static>(message: &[u8]) -> Result<(), Status> {
    if TypeId::of::<U>() == TypeId::of::<pb::Transfer>() {
        check_legs(entries(message, &[LEGS]).count())?;
    } else if TypeId::of::<U>() == TypeId::of::<pb::Operation>() {
        check_legs(legs_of_operation(message))?;
    } else if TypeId::of::<U>() == TypeId::of::<pb::Batch>() {
        let texts = entries(message, &[TRANSFERS]).flat_map(|it| entries(it, &TEXT_COLUMNS));
        if texts.count() > TEXT_COLUMNS.len() * (message.len() / TRANSFER_BYTES_MIN) {
            return Err(Malformed("the transfer columns differ in length").end_of_stream());
        }
        let operations = || entries(message, &[OPERATIONS]);
        let legs = operations().flat_map(|it| entries(it, &[OPERATION])).map(legs_of_operation);
        if operations().count() > BATCH_OPERATIONS_MAX
            || legs.sum::<usize>() > BATCH_OPERATION_LEGS_MAX
        {
            return Err(
                Malformed("a batch has too many operations, or legs of them").end_of_stream()
            );
        }
    }
    Ok(())
}

fn check_legs(count: usize) -> Result<(), Status> {
    if count > LEGS_MAX {
        return Err(status_of(Invalid::LegCount { count: count as u64 }));
    }
    Ok(())
}

fn legs_of_operation(message: &[u8]) -> usize {
    entries(message, &KINDS_WITH_LEGS).flat_map(|kind| entries(kind, &[OPERATION_LEGS])).count()
}

/// The strings or messages in these fields.
fn entries<'a>(message: &'a [u8], wanted: &'a [u32]) -> impl Iterator<Item = &'a [u8]> {
    fields(message).filter(|it| wanted.contains(&it.0)).map(|it| it.1)
}

/// The fields that have a length, with their numbers. It ends at a fault, where the decoder will end too.
fn fields(mut message: &[u8]) -> impl Iterator<Item = (u32, &[u8])> {
    std::iter::from_fn(move || {
        while !message.is_empty() {
            let (field, kind) = decode_key(&mut message).ok()?;
            if kind == WireType::LengthDelimited {
                let length = decode_varint(&mut message).ok()?;
                return Some((field, message.split_off(..length as usize)?));
            }
            skip_field(kind, field, &mut message, DecodeContext::default()).ok()?;
        }
        None
    })
}

#[cfg(test)]
mod tests {
    use meridian_model::Failure;

    use super::*;
    use crate::failure_of;

    #[test]
    fn columns_are_decoded_into_just_the_room_that_they_need() {
        let mut sent = pb::Batch::default();
        (0..37).for_each(|tag| sent.push_read(tag, &[1, 2, 3], meridian_model::ReadAt::Strong));
        let (bytes, mut decoded) = (sent.encode_to_vec(), pb::Batch::default());
        reserve_columns(&mut decoded, &bytes);
        decoded.merge(&bytes[..]).unwrap();
        assert_eq!(decoded, sent);
        let pb::ReadColumns { tags, wallet_counts, wallets, seen, .. } = decoded.reads.unwrap();
        let room = [tags.capacity(), wallet_counts.capacity(), wallets.capacity(), seen.capacity()];
        assert_eq!(room, [37, 37, 111, 0]);
    }

    #[test]
    fn legs_are_counted_before_they_are_decoded() {
        let legs = |count| {
            let transfer = pb::Transfer { legs: vec![Default::default(); count], ..<_>::default() };
            check::<pb::Transfer>(&transfer.encode_to_vec()).map_err(|it| failure_of(&it))
        };
        assert_eq!(legs(LEGS_MAX), Ok(()));
        assert_eq!(legs(70_000), Err(Some(Failure::from(Invalid::LegCount { count: 70_000 }))));
    }

    #[test]
    fn operations_and_their_legs_are_counted_before_they_are_decoded() {
        let hold = |legs| {
            let hold = pb::operation::Hold { legs: vec![Default::default(); legs], expiry: None };
            pb::Operation { kind: Some(pb::operation::Kind::Hold(hold)), ..<_>::default() }
        };
        let alone = |legs| check::<pb::Operation>(&hold(legs).encode_to_vec()).is_ok();
        assert!(alone(LEGS_MAX) && !alone(LEGS_MAX + 1));
        let batched = |count, legs| {
            let item = pb::BatchedOperation { operation: Some(hold(legs)), ..<_>::default() };
            let batch = pb::Batch { operations: vec![item; count], ..<_>::default() };
            check::<pb::Batch>(&batch.encode_to_vec()).is_ok()
        };
        assert!(batched(4_096, 4) && !batched(4_097, 0) && !batched(17, LEGS_MAX));
    }

    #[test]
    fn a_batch_has_no_more_strings_than_its_transfers_could() {
        let batch = |items: usize, currencies: usize, references: usize| {
            let columns = pb::TransferColumns {
                tags: vec![0; items],
                id_high: vec![0; items],
                id_low: vec![0; items],
                leg_counts: vec![0; items],
                currencies: vec![String::new(); currencies],
                references: vec![String::new(); references],
                ..Default::default()
            };
            pb::Batch { transfers: Some(columns), ..Default::default() }.encode_to_vec()
        };
        let passes = |message: &[u8]| check::<pb::Batch>(message).is_ok();
        assert!([0, 1, 1_000].iter().all(|&items| passes(&batch(items, items, items))));
        assert!(!passes(&batch(1, 1_000, 0)) && !passes(&batch(1, 0, 1_000)));
        // Columns that come in several parts are joined.
        assert!(!passes(&batch(0, 1, 0).repeat(1_000)));
    }
}
