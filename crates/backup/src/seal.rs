//! The envelope of every object, which binds its bytes to its name.
//!
//! ```text
//! plain       "MRDNBKUP" version 0                  content  XXH3-128 of all before it, seeded by the name
//! encrypted   "MRDNBKUP" version 1  key id  salt    content, in AES-256-GCM
//! ```
//!
//! Each object has a key of its own, derived from the user's and 32 random bytes, so no nonce is reused.

use std::str::FromStr;

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce};
use ring::rand::SystemRandom;
use ring::{hkdf, hmac};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use crate::{Error, Result};

const MAGIC: &[u8; 8] = b"MRDNBKUP";
/// Covers the envelope, the objects' names, and the segments with their packed events.
const VERSION: u8 = 1;
/// Of a segment that ends in late declines, which release 0.3.0 cannot read.
const VERSION_WITH_LATE: u8 = 2;
const KEY_ID_BYTES: usize = 8;
const SALT_BYTES: usize = 32;
const TAG_BYTES: usize = 16;

#[derive(Clone)]
pub struct Key([u8; 32]);

impl FromStr for Key {
    type Err = Error;
    fn from_str(text: &str) -> Result<Self> {
        let digits = text.trim_start_matches('\u{feff}').trim();
        let advice = "a key is 64 hexadecimal digits, as `openssl rand -hex 32` prints";
        hex::FromHex::from_hex(digits).map(Self).map_err(|_| Error::Setup(advice.into()))
    }
}

impl Key {
    /// Tells a wrong key from damage.
    fn id(&self) -> [u8; KEY_ID_BYTES] {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.0), b"meridian backup key");
        *tag.as_ref().first_chunk().expect("a tag is longer")
    }

    fn for_object(&self, name: &str, salt: &[u8]) -> (LessSafeKey, Nonce) {
        let (secret, info) =
            (hkdf::Salt::new(hkdf::HKDF_SHA256, salt).extract(&self.0), [name.as_bytes()]);
        let key = secret.expand(&info, &AES_256_GCM).expect("one key is not too long");
        (LessSafeKey::new(key.into()), Nonce::assume_unique_for_key([0; 12]))
    }
}

fn checksum(name: &str, bytes: &[u8]) -> [u8; TAG_BYTES] {
    xxh3_128_with_seed(bytes, xxh3_64(name.as_bytes())).to_le_bytes()
}

/// The content is all of `parts`.
pub fn seal(key: Option<&Key>, name: &str, parts: [&[u8]; 2]) -> Vec<u8> {
    seal_as(VERSION, key, name, parts)
}

pub fn seal_with_late(key: Option<&Key>, name: &str, parts: [&[u8]; 2]) -> Vec<u8> {
    seal_as(VERSION_WITH_LATE, key, name, parts)
}

pub fn has_late(object: &[u8]) -> bool {
    object.get(MAGIC.len()) == Some(&VERSION_WITH_LATE)
}

fn seal_as(version: u8, key: Option<&Key>, name: &str, parts: [&[u8]; 2]) -> Vec<u8> {
    let mut object = Vec::with_capacity(parts[0].len() + parts[1].len() + 80);
    object.extend(MAGIC.iter().chain(&[version, key.is_some().into()]));
    let cipher = key.map(|key| {
        let salt = ring::rand::generate(&SystemRandom::new()).expect("the system has randomness");
        let salt: [u8; SALT_BYTES] = salt.expose();
        object.extend(key.id().iter().chain(&salt));
        key.for_object(name, &salt)
    });
    let start = object.len();
    parts.iter().for_each(|part| object.extend_from_slice(part));
    if let Some((cipher, nonce)) = cipher {
        let (head, content) = object.split_at_mut(start);
        let tag = cipher.seal_in_place_separate_tag(nonce, Aad::from(head), content);
        object.extend(tag.expect("a segment is not too long").as_ref());
    } else {
        object.extend(checksum(name, &object));
    }
    object
}

/// Returns the content.
pub fn open<'a>(key: Option<&Key>, name: &str, object: &'a mut [u8]) -> Result<&'a [u8]> {
    let damaged = |why| Error::Damaged { name: name.into(), why };
    let altered = || damaged("its checksum fails, so it was altered or renamed");
    let foreign = |what: &str| Err(Error::Setup(format!("{name} {what}")));
    let Some(&[version, is_encrypted, ref rest @ ..]) = object.strip_prefix(MAGIC) else {
        return Err(damaged("it does not begin as a segment does"));
    };
    let start = object.len() - rest.len();
    match (key, is_encrypted != 0) {
        _ if !(VERSION..=VERSION_WITH_LATE).contains(&version) => foreign(&format!(
            "has backup format {version}, and this release reads up to {VERSION_WITH_LATE}; use the release that wrote it"
        )),
        (None, true) => foreign("is encrypted; give its key with --key-file"),
        (Some(_), false) => foreign("is not encrypted, but a key was given"),
        (None, false) if rest.len() >= TAG_BYTES => {
            let (bytes, tag) = object.split_at(object.len() - TAG_BYTES);
            (checksum(name, bytes) == tag).then_some(&bytes[start..]).ok_or_else(altered)
        }
        (Some(key), true) if rest.len() >= KEY_ID_BYTES + SALT_BYTES => {
            let (head, content) = object.split_at_mut(start + KEY_ID_BYTES + SALT_BYTES);
            let Some(salt) = head[start..].strip_prefix(&key.id()) else {
                return foreign("is encrypted with another key");
            };
            let (cipher, nonce) = key.for_object(name, salt);
            Ok(cipher.open_in_place(nonce, Aad::from(head), content).map_err(|_| altered())?)
        }
        _ => Err(damaged("it is cut short")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_object_opens_only_whole_and_under_its_own_name_and_key() {
        let keys = [None, Some(Key([1; 32])), Some(Key([2; 32]))];
        for (number, key) in keys.iter().map(Option::as_ref).enumerate() {
            let object = seal(key, "a", [b"sec", b"ret"]);
            assert_eq!(open(key, "a", &mut object.clone()).unwrap(), b"secret");
            assert_eq!(object.windows(6).any(|it| it == b"secret"), key.is_none());
            assert_eq!(seal(key, "a", [b"sec", b"ret"]) == object, key.is_none());
            assert!(open(key, "b", &mut object.clone()).is_err());
            for other in [1, 2].map(|step| keys[(number + step) % 3].as_ref()) {
                assert!(matches!(open(other, "a", &mut object.clone()), Err(Error::Setup(_))));
            }
            for bit in 0..8 * object.len() {
                let mut flipped = object.clone();
                flipped[bit / 8] ^= 1 << (bit % 8);
                assert!(open(key, "a", &mut flipped).is_err());
                assert!(open(key, "a", &mut object.clone()[..bit / 8]).is_err());
            }
        }
    }

    #[test]
    fn a_key_file_may_have_a_byte_order_mark_capitals_and_a_line_end() {
        let key: Key = format!("\u{feff}{}\r\n", "aB".repeat(32)).parse().unwrap();
        assert_eq!(key.0, [0xab; 32]);
        assert!("a password".parse::<Key>().is_err());
    }
}
