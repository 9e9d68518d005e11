//! Meridian's own messages on an NTP port: a byte that names their kind, a Borsh body, and the key's tag.
//!
//! No NTP packet begins with a byte below 8, as it would be of version 0.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::ntp::{Key, Reject, TRAILER_LEN};

pub(crate) const ABOUT_PROTECTION: u8 = 2;
pub(crate) const QUESTION: u8 = 3;
pub(crate) const ANSWER: u8 = 4;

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
) -> Result<T, Reject> {
    let signed = datagram.len().checked_sub(key.map_or(0, |_| TRAILER_LEN)).ok_or(Reject::Short)?;
    let (message, trailer) = datagram.split_at(signed);
    let body = message.strip_prefix(&[kind]).ok_or(Reject::Malformed)?;
    if key.is_some_and(|key| !key.signed(message, trailer)) {
        return Err(Reject::WrongKey);
    }
    borsh::from_slice(body).map_err(|_| Reject::Malformed)
}
