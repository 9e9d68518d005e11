//! A client of S3. No server has a default, be it the bucket's or the one that gives out a role's credentials, so
//! nothing is sent to an address that nobody named.

use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Key, Checksum};
use object_store::{BackoffConfig, ClientOptions, ObjectStore, RetryConfig};
use url::Url;

use crate::objects::setup;
use crate::{Error, Result};

const ROLE: &str = "MERIDIAN_S3_ROLE";
/// The usual timeout allows for so much at 64 KiB a second. A download that times out goes on where it was.
pub const LARGE_BYTES: usize = 1 << 20;

#[derive(Clone, Copy)]
pub struct Patience {
    /// For one request, with its body.
    request: Duration,
    retries: Duration,
}

impl Patience {
    pub fn retrying_for(retries: Duration) -> Self {
        Self { request: Duration::from_secs(30), retries }
    }

    /// Enough for two segments of 16 MiB at 64 KiB a second.
    pub fn for_large_puts(self) -> Self {
        Self { request: self.request * 20, ..self }
    }
}

/// The variables that give each kind of credentials.
fn variables_for(role: Option<&str>) -> Result<&'static [(&'static str, Key)]> {
    Ok(match role.map(str::to_ascii_lowercase).as_deref() {
        None => &[
            ("AWS_ACCESS_KEY_ID", Key::AccessKeyId),
            ("AWS_SECRET_ACCESS_KEY", Key::SecretAccessKey),
        ],
        Some("web-identity") => &[
            ("AWS_WEB_IDENTITY_TOKEN_FILE", Key::WebIdentityTokenFile),
            ("AWS_ROLE_ARN", Key::RoleArn),
            ("AWS_ENDPOINT_URL_STS", Key::StsEndpoint),
        ],
        Some("container") => &[
            ("AWS_CONTAINER_CREDENTIALS_FULL_URI", Key::ContainerCredentialsFullUri),
            ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", Key::ContainerAuthorizationTokenFile),
        ],
        Some("instance") => &[("AWS_EC2_METADATA_SERVICE_ENDPOINT", Key::MetadataEndpoint)],
        Some(_) => {
            return Err(setup(format!("{ROLE} must be web-identity, container or instance")));
        }
    })
}

pub fn open(
    bucket: &str,
    variable: impl Fn(&str) -> Option<String>,
    patience: Patience,
) -> Result<Arc<dyn ObjectStore>> {
    let variable = |name| variable(name).map(|it| it.trim().to_owned()).filter(|it| !it.is_empty());
    let required = |name| variable(name).ok_or(Error::Setup(format!("an s3:// URL needs {name}")));
    let endpoint = Url::parse(&required("AWS_ENDPOINT_URL")?).ok();
    let endpoint = (endpoint.filter(|it| ["http", "https"].contains(&it.scheme())))
        .ok_or_else(|| setup("AWS_ENDPOINT_URL must begin with https:// or http://"))?;
    // The library would wait up to 15 s between tries, and the backup falls behind meanwhile.
    let backoff = BackoffConfig { max_backoff: Duration::from_millis(500), ..Default::default() };
    let mut builder = AmazonS3Builder::new()
        .with_client_options(ClientOptions::new().with_timeout(patience.request))
        .with_retry(RetryConfig {
            backoff,
            max_retries: usize::MAX,
            retry_timeout: patience.retries,
        })
        // A bucket with Object Lock takes no object without one.
        .with_checksum_algorithm(Checksum::SHA256)
        .with_bucket_name(bucket)
        .with_allow_http(endpoint.scheme() == "http")
        .with_endpoint(endpoint)
        .with_region(variable("AWS_REGION").unwrap_or("us-east-1".into()));
    for &(name, key) in variables_for(variable(ROLE).as_deref())? {
        builder = builder.with_config(
            key,
            required(name)?.trim_end_matches(|it| it == '/' && key == Key::MetadataEndpoint),
        );
    }
    if let Some(token) = variable("AWS_SESSION_TOKEN") {
        builder = builder.with_token(token);
    }
    // It fails only if there is one already.
    #[allow(deprecated, reason = "ring has no post-quantum key exchange")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    Ok(Arc::new(builder.build().map_err(setup)?))
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Read, Write};
    use std::sync::mpsc;

    use super::*;
    use crate::Location;
    use crate::objects::Objects;

    /// It plays the bucket and the giver of credentials, which expire at once. It passes on the head of each request
    /// for the bucket, and answers that after `delay`.
    fn mock(delay: Duration) -> (String, mpsc::Receiver<String>) {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (url, (heads, heard)) =
            (format!("http://{}", listener.local_addr().unwrap()), mpsc::channel());
        std::thread::spawn(move || {
            for (number, stream) in listener.incoming().enumerate() {
                let mut stream = BufReader::new(stream.unwrap());
                let lines = stream.by_ref().lines().map_while(std::io::Result::ok);
                let head = Vec::from_iter(lines.take_while(|it| !it.is_empty())).join("\n");
                let length =
                    head.lines().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
                _ = stream.read_exact(&mut vec![0; length.unwrap_or(0)]);
                let body = if head.starts_with("PUT /bucket/") {
                    heads.send(head).unwrap();
                    std::thread::sleep(delay);
                    String::new()
                } else if head.contains("/api/token ") || head.contains("/security-credentials/ ") {
                    "word".into()
                } else {
                    format!(
                        r#"{{"AccessKeyId":"key{number}","SecretAccessKey":"s","Token":"t","Expiration":"2001-01-01T00:00:00Z"}}"#
                    )
                };
                let length = body.len();
                let head = format!(
                    "HTTP/1.1 200 OK\r\netag: a\r\nconnection: close\r\ncontent-length: {length}"
                );
                _ = write!(stream.get_mut(), "{head}\r\n\r\n{body}");
            }
        });
        (url, heard)
    }

    fn locate(variables: &[(&str, &str)], request: Duration) -> Result<Location> {
        let variable =
            |name: &str| variables.iter().find(|it| it.0 == name).map(|it| it.1.to_owned());
        Location::parse_with(
            "s3://bucket/ledger",
            variable,
            |_| true,
            Patience { request, retries: Duration::ZERO },
        )
    }

    #[test]
    fn a_bucket_is_refused_unless_its_server_and_credentials_are_named() {
        for role in ["", "web-identity", "container", "instance"] {
            let names = variables_for(Some(role).filter(|it| !it.is_empty()))
                .unwrap()
                .iter()
                .map(|it| it.0);
            let all = Vec::from_iter(
                names.chain(["AWS_ENDPOINT_URL"]).map(|it| (it, "http://127.0.0.1:1")),
            );
            for (missing, _) in &all {
                let given = all.iter().copied().filter(|it| it.0 != *missing).chain([(ROLE, role)]);
                let error = locate(&Vec::from_iter(given), Duration::MAX).err().unwrap();
                assert!(error.to_string().contains(missing), "{error}");
            }
        }
        assert!(
            variables_for(Some("any")).is_err()
                && Location::parse("ftp://bucket", |_| None).is_err()
        );
    }

    #[tokio::test]
    async fn a_roles_credentials_are_fetched_again_when_they_expire() {
        let (url, heard) = mock(Duration::ZERO);
        let token = tempfile::NamedTempFile::new().unwrap();
        for role in ["container", "Instance"] {
            let variables = [
                (ROLE, role),
                ("AWS_ENDPOINT_URL", &url),
                ("AWS_CONTAINER_CREDENTIALS_FULL_URI", &url),
                ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", token.path().to_str().unwrap()),
                ("AWS_EC2_METADATA_SERVICE_ENDPOINT", &url),
            ];
            let (location, mut keys) =
                (locate(&variables, Duration::from_secs(60)).unwrap(), vec![]);
            for _ in 0..2 {
                location.put("head".into(), vec![0]).await.unwrap();
                let head = heard.recv().unwrap();
                keys.push(
                    head.split_once("Credential=key")
                        .unwrap()
                        .1
                        .split('/')
                        .next()
                        .unwrap()
                        .to_owned(),
                );
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
            assert_ne!(keys[0], keys[1], "{role}");
        }
    }

    #[tokio::test]
    async fn only_a_large_object_is_given_longer() {
        let (url, _heard) = mock(Duration::from_secs(2));
        let variables = [
            ("AWS_ENDPOINT_URL", &*url),
            ("AWS_ACCESS_KEY_ID", "a"),
            ("AWS_SECRET_ACCESS_KEY", "b"),
        ];
        let location = locate(&variables, Duration::from_secs(1)).unwrap();
        location.put("segment".into(), vec![0; LARGE_BYTES + 1]).await.unwrap();
        assert!(location.put("head".into(), vec![0]).await.is_err());
    }
}
