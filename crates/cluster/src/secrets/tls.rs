//! The cluster's own certificate authority, and the TLS 1.3 configurations that rest on it.
//!
//! A node's certificate names its id, so a peer is known by who it is and not by where it connects
//! from. Certificates do not expire: the system clock is the one thing here that is not trusted.

use std::sync::Arc;

use meridian_model::NodeId;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, ConfigBuilder, RootCertStore, ServerConfig, WantsVerifier};

use super::Secrets;
use crate::{ClusterFile, Error, Node, Result};

/// A name in every node's certificate. Clients may verify it, whatever address they dialled.
pub const API_SERVER_NAME: &str = "api.meridian";

/// Mutual TLS between nodes.
#[derive(Clone)]
pub struct PeerTls {
    /// Accepts any node of this cluster: ask [`PeerTls::identify`] which.
    pub server: Arc<ServerConfig>,
    /// Dial with [`PeerTls::server_name`].
    pub client: Arc<ClientConfig>,
}

impl PeerTls {
    pub fn server_name(node: NodeId) -> ServerName<'static> {
        ServerName::try_from(identity(node)).expect("it is a DNS name")
    }

    /// The node that a connection's verified `peer_certificates()` belong to.
    pub fn identify(chain: &[CertificateDer]) -> Option<NodeId> {
        let certificate = webpki::EndEntityCert::try_from(chain.first()?).ok()?;
        let name = certificate.valid_dns_names().next()?;
        name.strip_prefix("node-")?.strip_suffix(".meridian")?.parse().ok()
    }
}

fn identity(node: NodeId) -> String {
    format!("node-{node}.meridian")
}

/// The name that ties a certificate to one entry of the file, and not just to its number.
fn tag_name(node: &Node) -> Option<String> {
    node.tag.as_ref().map(|tag| format!("{tag}.tag.meridian"))
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but needs only a C compiler")]
fn provider() -> Arc<CryptoProvider> {
    use rustls::crypto::ring::{cipher_suite, default_provider, kx_group};
    // The cheapest with AES instructions comes first.
    let cipher_suites =
        vec![cipher_suite::TLS13_AES_128_GCM_SHA256, cipher_suite::TLS13_CHACHA20_POLY1305_SHA256];
    // Not P-384: anyone could choose it, to make the node's side of a handshake many times dearer.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..default_provider() })
}

fn server_builder() -> ConfigBuilder<ServerConfig, WantsVerifier> {
    ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the suites are TLS 1.3's")
}

fn client_builder() -> ConfigBuilder<ClientConfig, WantsVerifier> {
    ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the suites are TLS 1.3's")
}

fn authority_params(cluster: &ClusterFile) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, format!("Meridian cluster {}", cluster.id));
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

impl Secrets {
    pub(super) fn generate_authority(&self, cluster: &ClusterFile) -> Result<()> {
        let failed = |error| self.unusable("ca.key", error);
        let key = KeyPair::generate().map_err(failed)?;
        let certificate = authority_params(cluster).self_signed(&key).map_err(failed)?;
        self.write("ca.key", &key.serialize_pem())?;
        self.write("ca.pem", &certificate.pem())
    }

    /// Fails if no certificate could be made.
    pub fn check_authority(&self) -> Result<()> {
        self.authority().map(drop)
    }

    fn authority(&self) -> Result<KeyPair> {
        KeyPair::from_pem(&self.read_private("ca.key")?).map_err(|it| self.unusable("ca.key", it))
    }

    /// Fails unless the keys under the node's name were made for this very node.
    pub fn check_tag(&self, node: &Node) -> Result<()> {
        let file = format!("{}.crt", node.name);
        let (Some(wanted), certificate) = (tag_name(node), self.certificate(&file)?) else {
            return Ok(());
        };
        let certificate = webpki::EndEntityCert::try_from(&certificate);
        match certificate.is_ok_and(|it| it.valid_dns_names().any(|name| name == wanted)) {
            true => Ok(()),
            false => Err(self.unusable(&file, "it was made for another node of that name")),
        }
    }

    /// Two commands may finish one change, and the second must not replace the keys of the first.
    pub(crate) fn certify_once(&self, cluster: &ClusterFile, id: NodeId) -> Result<()> {
        let lock = std::fs::File::open(&self.folder).and_then(|it| it.lock().map(|()| it));
        let _lock = lock.map_err(Error::io("lock", &self.folder))?;
        self.check_tag(&cluster.nodes[usize::from(id)]).or_else(|_| self.certify(cluster, id))
    }

    /// Makes a key and a certificate for a node of the file. It needs `ca.key`.
    pub fn certify(&self, cluster: &ClusterFile, id: NodeId) -> Result<()> {
        let node = &cluster.nodes[usize::from(id)];
        let failed = |error| self.unusable("ca.key", error);
        let issuer = Issuer::new(authority_params(cluster), self.authority()?);
        // The identity comes first, where `identify` looks. The host is for tools such as curl.
        let names = [identity(id), API_SERVER_NAME.to_owned(), node.api.host.clone()];
        let names: Vec<_> = names.into_iter().chain(tag_name(node)).collect();
        let mut params = CertificateParams::new(names).map_err(failed)?;
        params.distinguished_name.push(DnType::CommonName, &node.name);
        params.use_authority_key_identifier_extension = true;
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = KeyPair::generate().map_err(failed)?;
        let certificate = params.signed_by(&key, &issuer).map_err(failed)?;
        self.write(&format!("{}.key", node.name), &key.serialize_pem())?;
        self.write(&format!("{}.crt", node.name), &certificate.pem())
    }

    /// The authority's certificate, for libraries that take PEM.
    pub fn ca_pem(&self) -> Result<String> {
        self.read("ca.pem")
    }

    pub fn peer_tls(&self, node: &str) -> Result<PeerTls> {
        let (chain, key) = self.identity(node)?;
        let roots = self.roots()?;
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider());
        let verifier = verifier.build().map_err(|error| self.unusable("ca.pem", error))?;
        let failed = |error| self.unusable(&format!("{node}.key"), error);
        let server = server_builder().with_client_cert_verifier(verifier);
        let mut server = server.with_single_cert(chain.clone(), key.clone_key()).map_err(failed)?;
        // A peer that only writes would leave tickets unread, and its close would become a reset.
        server.send_tls13_tickets = 0;
        let client = client_builder().with_root_certificates(roots);
        let client = client.with_client_auth_cert(chain, key).map_err(failed)?;
        Ok(PeerTls { server: Arc::new(server), client: Arc::new(client) })
    }

    /// For a node's gRPC port. Clients prove who they are with tokens.
    pub fn api_server_tls(&self, node: &str) -> Result<ServerConfig> {
        let (chain, key) = self.identity(node)?;
        let config = server_builder().with_no_client_auth().with_single_cert(chain, key);
        let mut config = config.map_err(|error| self.unusable(&format!("{node}.key"), error))?;
        config.alpn_protocols = vec![b"h2".to_vec()];
        Ok(config)
    }

    /// For a client of the gRPC port. Verify the name [`API_SERVER_NAME`].
    pub fn api_client_tls(&self) -> Result<ClientConfig> {
        let mut config =
            client_builder().with_root_certificates(self.roots()?).with_no_client_auth();
        config.alpn_protocols = vec![b"h2".to_vec()];
        Ok(config)
    }

    fn roots(&self) -> Result<Arc<RootCertStore>> {
        let mut roots = RootCertStore::empty();
        roots.add(self.certificate("ca.pem")?).map_err(|error| self.unusable("ca.pem", error))?;
        Ok(Arc::new(roots))
    }

    fn certificate(&self, file: &str) -> Result<CertificateDer<'static>> {
        CertificateDer::from_pem_slice(self.read(file)?.as_bytes())
            .map_err(|_| self.unusable(file, "it is not a PEM certificate"))
    }

    fn identity(
        &self,
        node: &str,
    ) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>)> {
        let file = format!("{node}.key");
        // The parser's own error could quote the key.
        let key = PrivateKeyDer::from_pem_slice(self.read_private(&file)?.as_bytes())
            .map_err(|_| self.unusable(&file, "it is not a PEM private key"))?;
        Ok((vec![self.certificate(&format!("{node}.crt"))?], key))
    }
}
