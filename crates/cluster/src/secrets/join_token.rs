//! The token with which a new host fetches its [host file](HostFile) from a node, once.
//!
//! The operator leaves that file with one node, sealed under a key that follows from the token. The host shows the node
//! another value that follows from it. So the node cannot read the keys that it holds, and the host needs no
//! certificate to trust: nobody else could have made what it can open.

use std::path::Path;
use std::str::FromStr;

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use ring::hmac;

use super::{Secret, Token, random_hex};
use crate::{ClusterFile, HostFile};

const PREFIX: &str = "mrd_join_";
/// For a cluster without keys.
const PLAIN: &str = "plain_";

#[derive(Clone, Debug)]
pub struct JoinToken(Token);

impl FromStr for JoinToken {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.trim_start_matches('\u{feff}').trim();
        let digits = text.strip_prefix(PREFIX).map(|it| it.strip_prefix(PLAIN).unwrap_or(it));
        match digits.is_some_and(|it| hex::decode(it).is_ok_and(|it| it.len() == 32)) {
            true => Ok(Self(Secret(text.to_owned()))),
            false => Err(
                "a token to join with is `mrd_join_` and 64 digits, as `meridian invite` prints it",
            ),
        }
    }
}

impl JoinToken {
    fn new(cluster: &ClusterFile) -> Self {
        let plain = if cluster.secrets.is_some() { "" } else { PLAIN };
        Self(Secret(format!("{PREFIX}{plain}{}", random_hex::<32>())))
    }

    pub fn expose(&self) -> &str {
        self.0.expose()
    }

    /// Whether the cluster's nodes speak TLS.
    pub fn is_for_tls(&self) -> bool {
        !self.expose()[PREFIX.len()..].starts_with(PLAIN)
    }

    /// What the host shows to the node. That keeps only its hash.
    pub fn bearer(&self) -> Token {
        Secret(hex::encode(self.derive("bearer")))
    }

    fn derive(&self, purpose: &str) -> hmac::Tag {
        hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, self.expose().as_bytes()), purpose.as_bytes())
    }

    /// A token seals one file, so the nonce can be fixed.
    fn cipher(&self) -> (LessSafeKey, Nonce) {
        let key = UnboundKey::new(&CHACHA20_POLY1305, self.derive("seal").as_ref());
        (LessSafeKey::new(key.expect("a tag has 32 bytes")), Nonce::assume_unique_for_key([0; 12]))
    }

    /// Makes a token for that host file, and seals it.
    pub fn seal(cluster: &ClusterFile, host: &HostFile) -> (Self, Vec<u8>) {
        let (token, mut bytes) = (Self::new(cluster), host.to_text().0.into_bytes());
        let (key, nonce) = token.cipher();
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut bytes)
            .expect("a file is not too long");
        (token, bytes)
    }

    /// `None` unless this token has sealed it.
    pub fn open(&self, mut sealed: Vec<u8>) -> Option<HostFile> {
        let (key, nonce) = self.cipher();
        let text =
            str::from_utf8(key.open_in_place(nonce, Aad::empty(), &mut sealed).ok()?).ok()?;
        HostFile::parse(text, Path::new("")).ok()
    }
}
