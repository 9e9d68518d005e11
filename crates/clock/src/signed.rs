//! Meridian's own messages on an NTP port: a byte that names their kind, a Borsh body, and the key's tag.
//!
//! No NTP packet begins with a byte below 8, as it would be of version 0.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::ntp::{Key, TRAILER_LEN};

pub(crate) const BETWEEN_REFERENCES: u8 = 1;
pub(crate) const ABOUT_PROTECTION: u8 = 2;

pub(crate) fn encode(kind: u8, body: &impl BorshSerialize, key: Option<&Key>) -> Vec<u8> {
    let mut bytes = borsh::to_vec(&(kind, body)).expect("a vector takes any bytes");
    if let Some(key) = key {
        bytes.extend(key.sign(&bytes));
    }
    bytes
}

pub(crate) fn decode<T: BorshDeserialize>(
    kind: u8,
    datagram: &[u8],
    key: Option<&Key>,
) -> Option<T> {
    let signed = datagram.len().checked_sub(key.map_or(0, |_| TRAILER_LEN))?;
    let (message, trailer) = datagram.split_at(signed);
    let body = message.strip_prefix(&[kind])?;
    if key.is_some_and(|key| !key.signed(message, trailer)) {
        return None;
    }
    borsh::from_slice(body).ok()
}
