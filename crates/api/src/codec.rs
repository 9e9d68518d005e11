//! Protobuf's codec, which first counts the lists that could decode to many times their size.
//!
//! Two bytes on the wire are an empty leg or an empty string, which take 16 and 24 in memory. A
//! message with more of them than a valid one can have gets its answer without being decoded.
//!
//! The stream's [columns] are read and written whole.

use std::any::{Any, TypeId};
use std::marker::PhantomData;

use meridian_model::{Invalid, KEYS_MAX, LEGS_MAX, METADATA_MAX, NAMES_MAX};
use prost::Message;
use prost::bytes::Buf;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use tonic::Status;
use tonic::codec::{DecodeBuf, Decoder, EncodeBuf, Encoder};

use crate::{
    BATCH_LABELS_MAX, BATCH_OPERATION_LEGS_MAX, BATCH_OPERATIONS_MAX, Malformed, columns, pb,
    status_of,
};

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
/// The keys and the metadata of a transfer or an operation, and the names to open and to resolve.
const LABELS: [u32; 2] = [40, 41];
const OPENED_NAMES: u32 = 40;
const RESOLVED_NAMES: u32 = 1;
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
    type Encoder = Writing<T>;
    type Decoder = Counting<U>;

    fn encoder(&mut self) -> Self::Encoder {
        Writing(PhantomData)
    }

    fn decoder(&mut self) -> Self::Decoder {
        Counting(PhantomData)
    }
}

pub struct Writing<T>(PhantomData<T>);

impl<T: Message + 'static> Encoder for Writing<T> {
    type Item = T;
    type Error = Status;

    fn encode(&mut self, mut message: T, out: &mut EncodeBuf) -> Result<(), Status> {
        if let Some(answers) = (&mut message as &mut dyn Any).downcast_mut() {
            columns::put_usual(answers, out);
        } else if let Some(batch) = (&mut message as &mut dyn Any).downcast_mut() {
            columns::put_items(batch, out);
        }
        message.encode(out).map_err(|error| Status::internal(error.to_string()))
    }
}

pub struct Counting<U>(PhantomData<U>);

impl<U: Message + Default + 'static> Decoder for Counting<U> {
    type Item = U;
    type Error = Status;

    fn decode(&mut self, message: &mut DecodeBuf) -> Result<Option<U>, Status> {
        check::<U>(message.chunk())?;
        let mut decoded = U::default();
        let read = columns::merge(&mut decoded, message.chunk())
            .unwrap_or_else(|| decoded.merge(message.chunk()));
        read.map_err(|error| Status::internal(error.to_string()))?;
        message.advance(message.remaining());
        Ok(Some(decoded))
    }
}

fn check<U: 'static>(message: &[u8]) -> Result<(), Status> {
    if TypeId::of::<U>() == TypeId::of::<pb::Transfer>() {
        check_legs(entries(message, &[LEGS]).count())?;
        check_labels(message)?;
    } else if TypeId::of::<U>() == TypeId::of::<pb::Operation>() {
        check_legs(legs_of_operation(message))?;
        check_labels(message)?;
    } else if TypeId::of::<U>() == TypeId::of::<pb::OpenWalletsRequest>() {
        check_names(entries(message, &[OPENED_NAMES]).count())?;
    } else if TypeId::of::<U>() == TypeId::of::<pb::ResolveRequest>() {
        check_names(entries(message, &[RESOLVED_NAMES]).count())?;
    } else if TypeId::of::<U>() == TypeId::of::<pb::Batch>() {
        let texts = entries(message, &[TRANSFERS]).flat_map(|it| entries(it, &TEXT_COLUMNS));
        if texts.count() > TEXT_COLUMNS.len() * (message.len() / TRANSFER_BYTES_MIN) {
            return Err(Malformed("the transfer columns differ in length").end_of_stream());
        }
        let operations = || entries(message, &[OPERATIONS]);
        let bodies = || operations().flat_map(|it| entries(it, &[OPERATION]));
        if operations().count() > BATCH_OPERATIONS_MAX
            || bodies().map(legs_of_operation).sum::<usize>() > BATCH_OPERATION_LEGS_MAX
            || bodies().flat_map(|it| entries(it, &LABELS)).count() > BATCH_LABELS_MAX
        {
            return Err(Malformed(
                "a batch has too many operations, or legs, keys or metadata of them",
            )
            .end_of_stream());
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

fn check_labels(message: &[u8]) -> Result<(), Status> {
    let fits = entries(message, &LABELS).count() <= KEYS_MAX + METADATA_MAX;
    fits.then_some(()).ok_or_else(|| status_of(Invalid::Labels))
}

fn check_names(count: usize) -> Result<(), Status> {
    (count <= NAMES_MAX).then_some(()).ok_or_else(|| status_of(Invalid::Oversized))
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
            let hold =
                pb::operation::Hold { legs: vec![Default::default(); legs], ..<_>::default() };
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
