//! Protobuf's codec, which first counts the lists that could decode to many times their size.
//!
//! Two bytes on the wire are an empty leg or an empty string, which take 16 and 24 in memory. A
//! message with more of them than a valid one can have gets its answer without being decoded.

use std::any::TypeId;
use std::marker::PhantomData;

use meridian_model::{Invalid, LEGS_MAX};
use prost::Message;
use prost::bytes::Buf;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use tonic::Status;
use tonic::codec::{DecodeBuf, Decoder};
use tonic_prost::{ProstDecoder, ProstEncoder};

use crate::{Malformed, pb, status_of};

/// The numbers of the fields `Transfer.legs` and `Batch.transfers`, and of the latter's two
/// columns of strings.
const LEGS: u32 = 3;
const TRANSFERS: u32 = 1;
const TEXT_COLUMNS: [u32; 2] = [8, 9];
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
        Counting(ProstDecoder::new(Default::default()))
    }
}

pub struct Counting<U>(ProstDecoder<U>);

impl<U: Message + Default + 'static> Decoder for Counting<U> {
    type Item = U;
    type Error = Status;

    fn decode(&mut self, message: &mut DecodeBuf) -> Result<Option<U>, Status> {
        check::<U>(message.chunk())?;
        self.0.decode(message)
    }
}

fn check<U: 'static>(message: &[u8]) -> Result<(), Status> {
    if TypeId::of::<U>() == TypeId::of::<pb::Transfer>() {
        let count = entries(message, &[LEGS]).count();
        if count > LEGS_MAX {
            return Err(status_of(Invalid::LegCount { count: count as u64 }));
        }
    } else if TypeId::of::<U>() == TypeId::of::<pb::Batch>() {
        let texts = entries(message, &[TRANSFERS]).flat_map(|it| entries(it, &TEXT_COLUMNS));
        if texts.count() > TEXT_COLUMNS.len() * (message.len() / TRANSFER_BYTES_MIN) {
            return Err(Malformed("the transfer columns differ in length").into());
        }
    }
    Ok(())
}

/// The strings or messages in these fields. It ends at a fault, where the decoder will end too.
fn entries<'a>(mut message: &'a [u8], fields: &'a [u32]) -> impl Iterator<Item = &'a [u8]> {
    std::iter::from_fn(move || {
        while !message.is_empty() {
            let (field, kind) = decode_key(&mut message).ok()?;
            if kind == WireType::LengthDelimited && fields.contains(&field) {
                let length = decode_varint(&mut message).ok()?;
                return message.split_off(..length as usize);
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
