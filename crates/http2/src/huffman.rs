//! Decodes HPACK's Huffman code, with one look-up for each common character.
//!
//! Many clients send the path and the token in it with every call.

use std::sync::LazyLock;

use httlib_huffman::encoder::table::ENCODE_TABLE;
use smallvec::SmallVec;

/// Room for a token without an allocation.
pub type Text = SmallVec<[u8; 128]>;

const CODE_BITS_MIN: usize = 5;

#[derive(Clone, Copy)]
struct Symbol {
    bits: u8,
    /// `None` for the symbol that only pads.
    byte: Option<u8>,
}

struct Table {
    /// By the next eight bits. It is right if its code is no longer than that.
    short: [Symbol; 256],
    /// In the order of their codes, which are in the high bits.
    all: Vec<(u32, Symbol)>,
}

static TABLE: LazyLock<Table> = LazyLock::new(|| {
    let entry = |(symbol, (bits, code)): (usize, (u8, u32))| {
        (code << (32 - bits), Symbol { bits, byte: symbol.try_into().ok() })
    };
    let mut all = Vec::from_iter(ENCODE_TABLE.into_iter().enumerate().map(entry));
    all.sort_by_key(|it| it.0);
    Table { short: std::array::from_fn(|first| search(&all, (first as u32) << 24)), all }
});

/// Any 32 bits begin with some code, and the lowest is all zeros.
fn search(all: &[(u32, Symbol)], next: u32) -> Symbol {
    all[all.partition_point(|it| it.0 <= next) - 1].1
}

pub fn decode<'a>(mut coded: &[u8], room: &'a mut Text) -> Option<&'a [u8]> {
    *room = Text::from_elem(0, coded.len() * 8 / CODE_BITS_MIN);
    let (table, text) = (&*TABLE, &mut room[..]);
    // The high `count` bits of `next` are still to be decoded.
    let (mut next, mut count, mut length) = (0u64, 0, 0);
    loop {
        if count < 32 {
            for &byte in coded.split_off(..coded.len().min(4))? {
                next |= u64::from(byte) << (56 - count);
                count += 8;
            }
        }
        let mut symbol = table.short[(next >> 56) as usize];
        if symbol.bits > 8 {
            symbol = search(&table.all, (next >> 32) as u32);
        }
        if u32::from(symbol.bits) > count {
            let is_padding = count < 8 && next.leading_ones() == count;
            return is_padding.then_some(&text[..length]);
        }
        text[length] = symbol.byte?;
        (next, count, length) = (next << symbol.bits, count - u32::from(symbol.bits), length + 1);
    }
}

#[test]
fn exactly_what_an_encoder_can_write_is_decoded() {
    use rand::{Rng, SeedableRng};
    let (mut random, mut room) = (rand::rngs::SmallRng::seed_from_u64(1), Text::new());
    let encode = |text: &[u8]| {
        let mut coded = Vec::new();
        httlib_huffman::encode(text, &mut coded).unwrap();
        coded
    };
    for round in 0..50_000 {
        let bytes = Vec::from_iter((0..round % 40).map(|_| random.random::<u8>()));
        assert_eq!(decode(&encode(&bytes), &mut room), Some(&bytes[..]));
        assert!(decode(&bytes, &mut room).is_none_or(|text| encode(text) == bytes));
    }
    assert!((1..9).all(|length| decode(&vec![0xff; length], &mut room).is_none()));
}
