//! The symmetric key that a master shares with one asker.

use std::fmt;

use aes::Aes128;
use cmac::{Cmac, Mac};

/// A key id and a tag.
pub(crate) const TRAILER_LEN: usize = 4 + 16;

/// In chrony's key file this is the line `<id> AES128 HEX:<secret>`.
#[derive(Clone, PartialEq, Eq)]
pub struct Key {
    id: u32,
    secret: [u8; 16],
    /// One whose signatures pass too, while the key is being replaced.
    other: Option<Box<Self>>,
}

impl Key {
    pub fn new(id: u32, secret: [u8; 16]) -> Self {
        Self { id, secret, other: None }
    }

    pub fn also_accepting(self, other: Self) -> Self {
        Self { other: Some(other.into()), ..self }
    }

    /// The id of the key that a datagram claims to be signed with.
    pub fn id_in(datagram: &[u8]) -> u32 {
        let trailer = datagram.last_chunk::<TRAILER_LEN>();
        trailer.and_then(|it| it.first_chunk()).map_or(0, |&id| u32::from_be_bytes(id))
    }

    pub(crate) fn sign(&self, header: &[u8]) -> [u8; TRAILER_LEN] {
        let mut trailer = [0; TRAILER_LEN];
        trailer[..4].copy_from_slice(&self.id.to_be_bytes());
        trailer[4..].copy_from_slice(&self.mac(header).finalize().into_bytes());
        trailer
    }

    pub(crate) fn signed(&self, header: &[u8], trailer: &[u8]) -> bool {
        let tag = trailer.strip_prefix(&self.id.to_be_bytes());
        tag.is_some_and(|tag| self.mac(header).verify_slice(tag).is_ok())
            || self.other.as_ref().is_some_and(|it| it.signed(header, trailer))
    }

    fn mac(&self, header: &[u8]) -> Cmac<Aes128> {
        Cmac::<Aes128>::new(&self.secret.into()).chain_update(header)
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Key").field("id", &self.id).finish_non_exhaustive()
    }
}
