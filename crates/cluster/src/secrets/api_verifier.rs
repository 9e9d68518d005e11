//! How a client checks a node's certificate, if it knows of nodes whose keys may have left the cluster's hands.

use std::sync::Arc;

use meridian_model::NodeId;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{CertificateError, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};

use super::PeerTls;
use super::tls::provider;

#[derive(Debug)]
pub struct ApiVerifier {
    /// `None` takes any certificate.
    authorities: Option<Arc<WebPkiServerVerifier>>,
    refused: Vec<NodeId>,
}

impl ApiVerifier {
    /// `None` if `ca_pem` has no certificate.
    pub fn new(ca_pem: &str, refused: Vec<NodeId>) -> Option<Arc<Self>> {
        let mut roots = RootCertStore::empty();
        let certificates = CertificateDer::pem_slice_iter(ca_pem.as_bytes());
        roots.add_parsable_certificates(certificates.map_while(Result::ok));
        let authorities = WebPkiServerVerifier::builder_with_provider(roots.into(), provider());
        Some(Arc::new(Self { authorities: Some(authorities.build().ok()?), refused }))
    }

    /// Only for a host that has no authority yet, and fetches what a [`JoinToken`](super::JoinToken) has sealed.
    pub fn of_no_authority() -> Arc<Self> {
        Arc::new(Self { authorities: None, refused: Vec::new() })
    }
}

impl ServerCertVerifier for ApiVerifier {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        rest: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let Some(authorities) = &self.authorities else {
            return Ok(ServerCertVerified::assertion());
        };
        let verified = authorities.verify_server_cert(own, rest, name, ocsp, now)?;
        match PeerTls::identify(std::slice::from_ref(own)) {
            Some(node) if self.refused.contains(&node) => Err(CertificateError::Revoked.into()),
            _ => Ok(verified),
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let algorithms = provider().signature_verification_algorithms;
        rustls::crypto::verify_tls12_signature(message, certificate, signature, &algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let algorithms = provider().signature_verification_algorithms;
        rustls::crypto::verify_tls13_signature(message, certificate, signature, &algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        provider().signature_verification_algorithms.supported_schemes()
    }
}
