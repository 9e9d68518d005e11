//! The cluster's own certificate authority, and the TLS 1.3 configurations that rest on it.
//!
//! A node's certificate names its id, so a peer is known by who it is and not by where it connects
//! from. Those that it makes do not expire: the system clock is the one thing here that is not trusted.

use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use meridian_model::NodeId;
use rcgen::{CertificateParams, DnType, ExtendedKeyUsagePurpose, KeyPair};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, ConfigBuilder, RootCertStore, ServerConfig, WantsVerifier};

use super::{Secret, Secrets, Signer, Trust, Verifier};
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

/// All that a node makes of its files.
pub struct NodeKeys {
    pub peer: PeerTls,
    /// For the API port. Clients show tokens, and other nodes their certificates.
    pub api: Arc<ServerConfig>,
    /// It asks for no certificate, or browsers would ask their users for one.
    pub http: Arc<ServerConfig>,
    pub trust: Trust,
    /// When its certificate or the authority of that expires, in seconds since 1970.
    pub expires: Option<i64>,
    pub signer: Signer,
    pub verifier: Verifier,
}

impl NodeKeys {
    pub fn trusts_all_of(&self, earlier: &Self) -> bool {
        earlier.trust.authorities.iter().all(|it| self.trust.authorities.contains(it))
    }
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
pub(super) fn provider() -> Arc<CryptoProvider> {
    use rustls::crypto::ring::{cipher_suite, default_provider, kx_group};
    // The cheapest with AES instructions comes first.
    let cipher_suites = vec![
        cipher_suite::TLS13_AES_128_GCM_SHA256,
        cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        cipher_suite::TLS13_AES_256_GCM_SHA384,
    ];
    // Not P-384: anyone could choose it, to make the node's side of a handshake many times dearer.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..default_provider() })
}

/// The library's default is P-384, whose signatures make a handshake many times dearer. P-256 is as strong as
/// our ciphers and key exchange.
pub(super) fn generate_key() -> std::result::Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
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

/// Whether a peer that trusts only `authority` would accept the chain now.
pub(super) fn is_issued_by(chain: &[CertificateDer], authority: &CertificateDer) -> bool {
    let verify = || {
        let mut roots = RootCertStore::empty();
        roots.add(authority.clone()).ok()?;
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider());
        let (own, rest) = chain.split_first()?;
        verifier.build().ok()?.verify_client_cert(own, rest, UnixTime::now()).ok()
    };
    verify().is_some()
}

impl Secrets {
    /// Fails unless the keys under the node's name were made for this very node.
    pub fn check_tag(&self, node: &Node) -> Result<()> {
        let file = format!("{}.crt", node.name);
        let (Some(wanted), chain) = (tag_name(node), self.certificates(&file)?) else {
            return Ok(());
        };
        let certificate = webpki::EndEntityCert::try_from(&chain[0]);
        match certificate.is_ok_and(|it| it.valid_dns_names().any(|name| name == wanted)) {
            true => Ok(()),
            false => Err(self.unusable(&file, "it was made for another node of that name")),
        }
    }

    /// Whether the node's certificate is at hand, and does not name the host that the node is on now.
    pub fn is_for_another_host(&self, node: &Node) -> bool {
        let names_it = || {
            let chain = self.certificates(&format!("{}.crt", node.name)).ok()?;
            let host = ServerName::try_from(node.api.host.as_str()).ok()?;
            let certificate = webpki::EndEntityCert::try_from(&chain[0]).ok()?;
            Some(certificate.verify_is_valid_for_subject_name(&host).is_ok())
        };
        names_it() == Some(false)
    }

    /// Two commands may finish one change, and the second must not replace the keys of the first.
    pub(crate) fn certify_once(&self, cluster: &ClusterFile, id: NodeId) -> Result<()> {
        let lock = std::fs::File::open(&self.folder).and_then(|it| it.lock().map(|()| it));
        let _lock = lock.map_err(Error::io("lock", &self.folder))?;
        let node = &cluster.nodes[usize::from(id)];
        self.check_tag(node).or_else(|_| {
            self.issue_time_keys(cluster, &node.name)?;
            self.certify(cluster, id)
        })
    }

    /// Makes a key and a certificate for a node of the file. It needs `ca.key`.
    pub fn certify(&self, cluster: &ClusterFile, id: NodeId) -> Result<()> {
        let node = &cluster.nodes[usize::from(id)];
        let failed = |error| self.unusable("ca.key", error);
        let issuer = self.issuer()?;
        // The identity comes first, where `identify` looks. The host is for tools such as curl.
        let names = [identity(id), API_SERVER_NAME.to_owned(), node.api.host.clone()];
        let names: Vec<_> = names.into_iter().chain(tag_name(node)).collect();
        let mut params = CertificateParams::new(names).map_err(failed)?;
        params.distinguished_name.push(DnType::CommonName, &node.name);
        params.use_authority_key_identifier_extension = true;
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = generate_key().map_err(failed)?;
        let certificate = params.signed_by(&key, &issuer).map_err(failed)?;
        self.write(&format!("{}.key", node.name), &key.serialize_pem())?;
        self.write(&format!("{}.crt", node.name), &certificate.pem())
    }

    /// The authorities' certificates, for libraries that take PEM.
    pub fn ca_pem(&self) -> Result<String> {
        self.read("ca.pem")
    }

    /// A node's certificates and key, likewise.
    pub fn identity_pem(&self, node: &str) -> Result<(String, Secret<String>)> {
        let key = Secret::new(self.read_private(&format!("{node}.key"))?);
        Ok((self.read(&format!("{node}.crt"))?, key))
    }

    /// It differs from an earlier answer if the files of [`Secrets::node_keys`] have changed.
    pub fn key_stamps(&self, node: &str) -> [Option<(u64, u64, i64, i64)>; 3] {
        ["ca.pem".to_owned(), format!("{node}.crt"), format!("{node}.key")].map(|file| {
            let it = self.path_of(&file).metadata().ok()?;
            Some((it.ino(), it.len(), it.ctime(), it.ctime_nsec()))
        })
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

    pub fn node_keys(&self, node: &Node) -> Result<NodeKeys> {
        self.check_tag(node)?;
        let name = &node.name;
        let (chain, key) = self.identity(name)?;
        let serving = |verifier, protocols: &[&[u8]]| {
            let builder = server_builder().with_client_cert_verifier(verifier);
            let config = builder.with_single_cert(chain.clone(), key.clone_key());
            let mut config = config.map_err(|it| self.unusable(&format!("{name}.key"), it))?;
            config.alpn_protocols = protocols.iter().map(|it| it.to_vec()).collect();
            Ok(Arc::new(config))
        };
        let nodes = WebPkiClientVerifier::builder_with_provider(self.roots()?, provider());
        let nodes = nodes.clear_root_hint_subjects().allow_unauthenticated().build();
        Ok(NodeKeys {
            api: serving(
                nodes.map_err(|error| self.unusable("ca.pem", error))?,
                &[b"h2", b"http/1.1"],
            )?,
            http: serving(WebPkiClientVerifier::no_client_auth(), &[b"http/1.1"])?,
            peer: self.peer_tls(name)?,
            trust: self.trust(name)?,
            expires: self.expiry(&chain)?,
            signer: self.node_signer(name)?,
            verifier: self.verifier()?,
        })
    }

    /// For a client of the gRPC port. Verify the name [`API_SERVER_NAME`].
    pub fn api_client_tls(&self) -> Result<ClientConfig> {
        let mut config =
            client_builder().with_root_certificates(self.roots()?).with_no_client_auth();
        config.alpn_protocols = vec![b"h2".to_vec()];
        Ok(config)
    }

    pub(super) fn roots(&self) -> Result<Arc<RootCertStore>> {
        let mut roots = RootCertStore::empty();
        for authority in self.certificates("ca.pem")? {
            roots.add(authority).map_err(|error| self.unusable("ca.pem", error))?;
        }
        Ok(Arc::new(roots))
    }

    /// There is at least one.
    pub(super) fn certificates(&self, file: &str) -> Result<Vec<CertificateDer<'static>>> {
        let text = self.read(file)?;
        let all = CertificateDer::pem_slice_iter(text.as_bytes())
            .collect::<std::result::Result<Vec<_>, _>>();
        let all = all.ok().filter(|all| !all.is_empty());
        all.ok_or_else(|| self.unusable(file, "it is not a PEM certificate"))
    }

    fn identity(
        &self,
        node: &str,
    ) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>)> {
        let key = self.private_key(&format!("{node}.key"))?;
        Ok((self.certificates(&format!("{node}.crt"))?, key))
    }

    pub(super) fn private_key(&self, file: &str) -> Result<PrivateKeyDer<'static>> {
        // The parser's own error could quote the key.
        PrivateKeyDer::from_pem_slice(self.read_private(file)?.as_bytes())
            .map_err(|_| self.unusable(file, "it is not a PEM private key"))
    }
}
