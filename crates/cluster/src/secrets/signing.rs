//! Signatures by a node's key, or by the authority's. Their texts begin with "meridian", so none can be
//! taken for a part of a TLS handshake or of a certificate.

use std::sync::Arc;

use meridian_model::NodeId;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::SigningKey;

use super::tls::provider;
use super::{PeerTls, Secrets, TokenHash};
use crate::Result;

#[derive(Clone, Debug, PartialEq)]
pub struct Signature {
    pub(crate) bytes: Vec<u8>,
    /// The certificates of the node that made it. An authority's has none.
    pub(crate) chain: Vec<CertificateDer<'static>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Signatory {
    Authority,
    Node(NodeId),
}

/// A private key, in memory.
pub struct Signer {
    key: Arc<dyn SigningKey>,
    chain: Vec<CertificateDer<'static>>,
}

/// The authorities that a host trusts, in memory.
pub struct Verifier {
    authorities: Vec<CertificateDer<'static>>,
    nodes: Arc<dyn ClientCertVerifier>,
}

fn command_text(cluster_id: &str, token: &TokenHash) -> String {
    format!("meridian command {cluster_id} {}", hex::encode(token))
}

impl Signer {
    pub(crate) fn sign(&self, text: &str) -> Signature {
        let schemes = provider().signature_verification_algorithms.supported_schemes();
        let scheme = self.key.choose_scheme(&schemes).expect("the provider has loaded the key");
        let bytes = scheme.sign(text.as_bytes()).expect("the system has randomness");
        Signature { bytes, chain: self.chain.clone() }
    }

    /// The authority's word for a token, for a node that cannot find out whether that has been revoked.
    pub fn countersign(&self, cluster_id: &str, token: &TokenHash) -> Vec<u8> {
        self.sign(&command_text(cluster_id, token)).bytes
    }
}

impl Verifier {
    pub(crate) fn signatory(&self, signature: &Signature, text: &str) -> Option<Signatory> {
        let algorithms = provider().signature_verification_algorithms.all;
        let has_signed = |certificate| {
            webpki::EndEntityCert::try_from(certificate).is_ok_and(|key| {
                let verify = |&it| key.verify_signature(it, text.as_bytes(), &signature.bytes);
                algorithms.iter().any(|it| verify(it).is_ok())
            })
        };
        let Some((own, rest)) = signature.chain.split_first() else {
            return self.authorities.iter().any(has_signed).then_some(Signatory::Authority);
        };
        self.nodes.verify_client_cert(own, rest, UnixTime::now()).ok()?;
        PeerTls::identify(&signature.chain).filter(|_| has_signed(own)).map(Signatory::Node)
    }

    pub fn is_countersigned(&self, cluster_id: &str, token: &TokenHash, bytes: &[u8]) -> bool {
        let signature = Signature { bytes: bytes.to_vec(), chain: Vec::new() };
        self.signatory(&signature, &command_text(cluster_id, token)).is_some()
    }
}

impl Secrets {
    pub fn verifier(&self) -> Result<Verifier> {
        let nodes = WebPkiClientVerifier::builder_with_provider(self.roots()?, provider()).build();
        let nodes = nodes.map_err(|error| self.unusable("ca.pem", error))?;
        Ok(Verifier { authorities: self.certificates("ca.pem")?, nodes })
    }

    pub fn node_signer(&self, node: &str) -> Result<Signer> {
        self.signer(&format!("{node}.key"), self.certificates(&format!("{node}.crt"))?)
    }

    pub fn authority_signer(&self) -> Result<Signer> {
        self.check_authority()?;
        self.signer("ca.key", Vec::new())
    }

    fn signer(&self, file: &str, chain: Vec<CertificateDer<'static>>) -> Result<Signer> {
        let key = provider().key_provider.load_private_key(self.private_key(file)?);
        Ok(Signer { key: key.map_err(|error| self.unusable(file, error))?, chain })
    }
}
