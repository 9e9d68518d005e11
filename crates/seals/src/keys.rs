//! Ed25519 keys, in the PEM files that OpenSSL writes.

use std::path::Path;

use anyhow::{Context, Result, anyhow, bail};
use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};

use crate::encoding::read_text;

/// What comes before the key in an Ed25519 `SubjectPublicKeyInfo`, by RFC 8410.
const PUBLIC_PREFIX: [u8; 12] = *b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

pub struct SigningKey(Ed25519KeyPair);

#[derive(Clone, Copy)]
pub struct PublicKey([u8; 32]);

fn read_pem(path: &Path, label: &str) -> Result<Vec<u8>> {
    let block = pem::parse(read_text(path)?).map_err(|_| anyhow!("it is not in PEM"))?;
    if block.tag() != label {
        bail!("it has a {}, and a {label} is needed", block.tag().escape_debug());
    }
    Ok(block.into_contents())
}

impl SigningKey {
    pub fn read(path: &Path) -> Result<Self> {
        read_pem(path, "PRIVATE KEY").and_then(|der| Self::from_pkcs8(&der)).with_context(|| {
            format!(
                "{} is no key such as `openssl genpkey -algorithm ed25519` makes",
                path.display()
            )
        })
    }

    pub(crate) fn from_pkcs8(der: &[u8]) -> Result<Self> {
        let pair = Ed25519KeyPair::from_pkcs8_maybe_unchecked(der);
        pair.map(Self).map_err(|_| anyhow!("it is damaged, or not for Ed25519"))
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.public_key().as_ref().try_into().expect("it has 32 bytes"))
    }

    pub(crate) fn sign(&self, message: &[u8]) -> String {
        hex::encode(self.0.sign(message))
    }
}

impl PublicKey {
    pub fn read(path: &Path) -> Result<Self> {
        let key = read_pem(path, "PUBLIC KEY").and_then(|der| {
            let bytes = der.strip_prefix(&PUBLIC_PREFIX).and_then(|it| it.try_into().ok());
            bytes.map(Self).context("it is damaged, or not for Ed25519")
        });
        key.with_context(|| {
            format!("{} is no key such as `openssl pkey -pubout` makes", path.display())
        })
    }

    pub(crate) fn has_signed(&self, message: &[u8], signature: &str) -> bool {
        let key = UnparsedPublicKey::new(&ED25519, self.0);
        hex::decode(signature).is_ok_and(|it| key.verify(message, &it).is_ok())
    }
}
