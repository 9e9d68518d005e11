//! Replacing the certificate authority. `ca.pem` may hold several certificates, which are all trusted,
//! and `ca.key` is the key of the one that signs.

use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use rustls::pki_types::CertificateDer;
use x509_parser::parse_x509_certificate;

use super::tls::{generate_key, is_issued_by};
use super::{Secrets, hash_of, random_hex};
use crate::{ClusterFile, Result};

/// The start of a certificate's SHA-256 fingerprint.
fn fingerprint(certificate: &CertificateDer) -> String {
    hex::encode(&hash_of(certificate)[..8])
}

/// Which authorities a host's files name, by their fingerprints.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Trust {
    pub authorities: Vec<String>,
    /// Of those, the one that signed the node's own certificate.
    pub issuer: Option<String>,
}

impl Secrets {
    /// Makes an authority that signs from now on. Those in `trusted`, which is PEM, stay trusted.
    pub(super) fn generate_authority(&self, cluster: &ClusterFile, trusted: &str) -> Result<()> {
        let failed = |error| self.unusable("ca.key", error);
        let mut params = CertificateParams::default();
        // Some libraries try only the first authority of a name.
        let name = format!("Meridian cluster {} {}", cluster.id, random_hex::<4>());
        params.distinguished_name.push(DnType::CommonName, name);
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let key = generate_key().map_err(failed)?;
        let certificate = params.self_signed(&key).map_err(failed)?;
        // In this order, so that after a crash `ca.key` still has its certificate.
        self.write("ca.pem", &(certificate.pem() + trusted))?;
        self.write("ca.key", &key.serialize_pem())
    }

    /// Makes an authority that signs from now on, beside those that are trusted already.
    pub fn add_authority(&self, cluster: &ClusterFile) -> Result<()> {
        self.generate_authority(cluster, &self.ca_pem()?)
    }

    /// Leaves in `ca.pem` only the authority that signs.
    pub fn drop_old_authorities(&self) -> Result<()> {
        let (_, certificate) = self.authority()?;
        let config = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
        let text = pem::encode_config(&pem::Pem::new("CERTIFICATE", &*certificate), config);
        self.write("ca.pem", &text)
    }

    /// The fingerprint of the authority that signs. It fails if no certificate could be made.
    pub fn check_authority(&self) -> Result<String> {
        Ok(fingerprint(&self.authority()?.1))
    }

    pub(super) fn issuer(&self) -> Result<Issuer<'static, KeyPair>> {
        let (key, certificate) = self.authority()?;
        Issuer::from_ca_cert_der(&certificate, key).map_err(|it| self.unusable("ca.pem", it))
    }

    fn authority(&self) -> Result<(KeyPair, CertificateDer<'static>)> {
        let key = KeyPair::from_pem(&self.read_private("ca.key")?);
        let key = key.map_err(|it| self.unusable("ca.key", it))?;
        let is_its = |certificate: &CertificateDer| {
            webpki::anchor_from_trusted_cert(certificate)
                .is_ok_and(|it| it.subject_public_key_info.ends_with(key.public_key_raw()))
        };
        match self.certificates("ca.pem")?.into_iter().find(is_its) {
            Some(certificate) => Ok((key, certificate)),
            None => Err(self.unusable("ca.key", "no certificate in ca.pem is for this key")),
        }
    }

    pub fn trust(&self, node: &str) -> Result<Trust> {
        let (all, chain) =
            (self.certificates("ca.pem")?, self.certificates(&format!("{node}.crt"))?);
        let issuer = all.iter().find(|it| is_issued_by(&chain, it)).map(fingerprint);
        Ok(Trust { authorities: all.iter().map(fingerprint).collect(), issuer })
    }

    /// When the first of a node's chain and its authority expires, in seconds since 1970.
    pub(super) fn expiry(&self, chain: &[CertificateDer]) -> Result<Option<i64>> {
        let end = |it: &CertificateDer| {
            Some(parse_x509_certificate(it).ok()?.1.validity().not_after.timestamp())
        };
        let authorities = self.certificates("ca.pem")?;
        // One that was renewed with the same key may be listed twice.
        let issuer = authorities.iter().filter(|it| is_issued_by(chain, it)).filter_map(end).max();
        Ok(chain.iter().filter_map(end).chain(issuer).min())
    }
}

#[test]
fn keys_expire_with_the_first_of_the_certificate_and_its_authority() {
    let folder = tempfile::tempdir().unwrap();
    let mut cluster = crate::LocalLayout::default().found(folder.path(), 1);
    cluster.create().unwrap();
    let secrets = cluster.secrets().unwrap();
    let expires = || secrets.node_keys(&cluster.nodes[0]).unwrap().expires.unwrap();
    let (in_2100, in_2200) = (4_102_444_800, 7_258_118_400);
    assert!(expires() > in_2200);

    for (own, authority) in [(2100, 2200), (2200, 2100)] {
        let until = |year| {
            let mut params = CertificateParams::new(["node-0.meridian".to_owned()]).unwrap();
            params.not_after = rcgen::date_time_ymd(year, 1, 1);
            params
        };
        let (mut params, key) = (until(authority), generate_key().unwrap());
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        let mut earlier = params.clone();
        earlier.not_after = rcgen::date_time_ymd(2090, 1, 1);
        let both = [&earlier, &params].map(|it| it.self_signed(&key).unwrap().pem());
        secrets.write("ca.pem", &both.concat()).unwrap();
        let (issuer, key) = (Issuer::new(params, key), generate_key().unwrap());
        secrets.write("node0.crt", &until(own).signed_by(&key, &issuer).unwrap().pem()).unwrap();
        secrets.write("node0.key", &key.serialize_pem()).unwrap();
        assert_eq!(expires(), in_2100);
    }
}
