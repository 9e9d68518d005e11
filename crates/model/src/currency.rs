//! Currency codes, each in three bytes on disk.
//!
//! A code of three letters is its own bytes. Longer ones are numbered in alphabetical order, first
//! those of four letters, and take the values that no letter begins: from `[` up, and on from zero.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Invalid;

const LETTERS: u32 = 26;
const VALUES: u32 = 1 << 24;
const FIRST_LONG_CODE: u32 = (b'Z' as u32 + 1) << 16;
const FOUR_LETTER_CODES: u32 = LETTERS.pow(4);
const _: () = assert!(FOUR_LETTER_CODES + LETTERS.pow(5) <= VALUES - (LETTERS << 16));

/// Three to five capital letters, such as EUR or USDC.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Currency(pub [u8; 3]);

impl FromStr for Currency {
    type Err = Invalid;
    fn from_str(code: &str) -> Result<Self, Invalid> {
        let first_number = match *code.as_bytes() {
            _ if !code.bytes().all(|it| it.is_ascii_uppercase()) => Err(Invalid::CurrencyCode)?,
            [a, b, c] => return Ok(Self([a, b, c])),
            [_, _, _, _] => 0,
            [_, _, _, _, _] => FOUR_LETTER_CODES,
            _ => Err(Invalid::CurrencyCode)?,
        };
        let number = code.bytes().fold(0, |number, it| number * LETTERS + u32::from(it - b'A'));
        let [_, value @ ..] = (FIRST_LONG_CODE + first_number + number).to_be_bytes();
        Ok(Self(value))
    }
}

impl fmt::Display for Currency {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [a, b, c] = self.0;
        if a.is_ascii_uppercase() {
            return f.pad(&String::from_utf8_lossy(&self.0));
        }
        let number = (u32::from_be_bytes([0, a, b, c]) + VALUES - FIRST_LONG_CODE) % VALUES;
        let (length, number) =
            number.checked_sub(FOUR_LETTER_CODES).map_or((4, number), |number| (5, number));
        let letter = |place| char::from(b'A' + (number / LETTERS.pow(place) % LETTERS) as u8);
        f.pad(&(0..length).rev().map(letter).collect::<String>())
    }
}

impl fmt::Debug for Currency {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_code_comes_back_as_it_was_given() {
        for length in 3..=5 {
            for number in (0..LETTERS.pow(length)).step_by(5).chain([LETTERS.pow(length) - 1]) {
                let letter = |place| char::from(b'A' + (number / LETTERS.pow(place) % 26) as u8);
                let code: String = (0..length).map(letter).collect();
                assert_eq!(code.parse::<Currency>().unwrap().to_string(), code);
            }
        }
    }

    #[test]
    fn stored_codes_keep_their_bytes() {
        assert_eq!("EUR".parse(), Ok(Currency(*b"EUR")));
        assert_eq!("USDC".parse(), Ok(Currency([0x60, 0x8C, 0xF8])));
    }

    #[test]
    fn anything_else_is_no_code() {
        for code in ["", "EU", "eur", "USDc", "EUR ", "1INCH", "DOLLAR", "É€"] {
            assert_eq!(code.parse::<Currency>(), Err(Invalid::CurrencyCode), "{code}");
        }
    }
}
