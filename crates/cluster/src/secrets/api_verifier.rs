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
    authorities: Arc<WebPkiServerVerifier>,
    refused: Vec<NodeId>,
}

impl ApiVerifier {
    /// `None` if `ca_pem` has no certificate.
    pub fn new(ca_pem: &str, refused: Vec<NodeId>) -> Option<Arc<Self>> {
        let mut roots = RootCertStore::empty();
        let certificates = CertificateDer::pem_slice_iter(ca_pem.as_bytes());
        roots.add_parsable_certificates(certificates.map_while(Result::ok));
        let authorities = WebPkiServerVerifier::builder_with_provider(roots.into(), provider());
        Some(Arc::new(Self { authorities: authorities.build().ok()?, refused }))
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
        let verified = self.authorities.verify_server_cert(own, rest, name, ocsp, now)?;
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
        self.authorities.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.authorities.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.authorities.supported_verify_schemes()
    }
}
