//! A webhook, at least once and in order: one request at a time, sent until it is answered with a 2xx.
//!
//! Requests are signed as the Standard Webhooks specification says, so receivers can use its libraries.

use std::fs::File;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, bail, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use meridian_api::Cursor;
use reqwest::header::{CONTENT_TYPE, RETRY_AFTER};
use reqwest::{StatusCode, Url};
use ring::hmac;
use tokio::runtime::Handle;

use crate::{Record, Sink, lines_of};

const SECRET_PREFIX: &str = "whsec_";
const SECRET_BYTES_MIN: usize = 24;
/// Below the 100 kB that web frameworks commonly take. One event alone may be larger.
const BODY_BYTES_MAX: usize = 96_000;
const BACKOFF_FIRST: Duration = Duration::from_millis(100);
const BACKOFF_MAX: Duration = Duration::from_secs(30);
const RETRY_AFTER_MAX: Duration = Duration::from_secs(3_600);
/// A crash repeats what was delivered in about this long. To save the cursor takes two syncs.
const SAVE_GAP: Duration = Duration::from_millis(200);

pub struct WebhookOptions {
    pub url: String,
    /// It has a secret on each line. With two, a receiver can change from one to the other.
    pub secrets: PathBuf,
    pub cursor_file: PathBuf,
    /// For one request.
    pub timeout: Duration,
}

pub struct Webhook {
    http: reqwest::Client,
    url: Url,
    keys: Vec<hmac::Key>,
    cursor_file: PathBuf,
    saved: Option<Cursor>,
}

impl Webhook {
    pub fn open(
        WebhookOptions { url, secrets, cursor_file, timeout }: WebhookOptions,
    ) -> Result<Self> {
        let keys = lines_of(&secrets)?.iter().map(|it| key_of(it)).collect::<Option<Vec<_>>>();
        let keys = keys.filter(|it| !it.is_empty()).with_context(|| {
            let path = secrets.display();
            format!("{path} must have {SECRET_BYTES_MIN} random bytes or more in base64, as `openssl rand -base64 32` prints")
        })?;
        let cursor_file = std::path::absolute(cursor_file)?;
        let saved = read_cursor(&cursor_file)
            .with_context(|| format!("cannot read {}", cursor_file.display()))?;
        // It fails only if there is one already.
        #[allow(deprecated, reason = "ring has no post-quantum key exchange")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let http =
            reqwest::Client::builder().timeout(timeout).redirect(reqwest::redirect::Policy::none());
        let http = http.user_agent(concat!("meridian/", env!("CARGO_PKG_VERSION"))).build()?;
        Ok(Self {
            http,
            url: url.parse().context("the URL is malformed")?,
            keys,
            cursor_file,
            saved,
        })
    }

    async fn post(&self, records: &[Record], last: Cursor) -> Result<()> {
        let events = Vec::from_iter(records.iter().map(|it| &it.json[..])).join(&b',');
        let (id, body) =
            (format!("{last}-{}", records.len()), [br#"{"events":["#, &events[..], b"]}"].concat());
        let mut backoff = BACKOFF_FIRST;
        loop {
            // The receiver compares it with its own system clock.
            let seconds = UNIX_EPOCH.elapsed()?.as_secs();
            let request =
                (self.http.post(self.url.clone()).header(CONTENT_TYPE, "application/json"))
                    .header("webhook-id", &id)
                    .header("webhook-timestamp", seconds)
                    .header("webhook-signature", signatures(&self.keys, &id, seconds, &body));
            let mut wait = backoff.mul_f64(rand::random_range(0.5..1.0));
            let why = match request.body(body.clone()).send().await {
                Ok(mut response) if response.status().is_success() => {
                    // Only then can the connection be used again.
                    while let Ok(Some(_)) = response.chunk().await {}
                    return Ok(());
                }
                Ok(response) if response.status() == StatusCode::GONE => {
                    bail!("the webhook has answered 410 Gone, which asks for no more events")
                }
                Ok(response) => {
                    let asked = response
                        .headers()
                        .get(RETRY_AFTER)
                        .and_then(|it| it.to_str().ok()?.parse().ok());
                    wait = wait.max(Duration::from_secs(asked.unwrap_or(0)).min(RETRY_AFTER_MAX));
                    format!("it answered {}", response.status())
                }
                // A URL can hold a secret.
                Err(error) => format!("{:#}", anyhow!(error.without_url())),
            };
            tracing::warn!(why, ?wait, "the webhook has not taken its events, and gets them again");
            tokio::time::sleep(wait).await;
            backoff = BACKOFF_MAX.min(2 * backoff);
        }
    }

    fn save(&self, cursor: Cursor) -> Result<()> {
        let save = || {
            let folder = self.cursor_file.parent().context("it is no file")?;
            let mut new = tempfile::NamedTempFile::new_in(folder)?;
            new.write_all(format!("{cursor}\n").as_bytes())?;
            new.as_file().sync_all()?;
            new.persist(&self.cursor_file)?;
            anyhow::Ok(File::open(folder)?.sync_all()?)
        };
        save().with_context(|| format!("cannot save the cursor in {}", self.cursor_file.display()))
    }
}

impl Sink for Webhook {
    fn saved(&self) -> Option<Cursor> {
        self.saved
    }

    fn deliver(&mut self, mut records: &[Record], reached: Cursor) -> Result<()> {
        let mut saved_at = Instant::now();
        while !records.is_empty() {
            let mut bytes = 0;
            let fit = records.iter().take_while(|it| {
                bytes += it.json.len() + 1;
                bytes <= BODY_BYTES_MAX
            });
            let now;
            (now, records) = records.split_at(fit.count().max(1));
            let last = now[now.len() - 1].cursor;
            Handle::current().block_on(self.post(now, last))?;
            if !records.is_empty() && saved_at.elapsed() > SAVE_GAP {
                self.save(last)?;
                saved_at = Instant::now();
            }
        }
        self.save(reached)
    }
}

fn key_of(secret: &str) -> Option<hmac::Key> {
    let bytes =
        BASE64_STANDARD.decode(secret.strip_prefix(SECRET_PREFIX).unwrap_or(secret)).ok()?;
    (bytes.len() >= SECRET_BYTES_MIN).then(|| hmac::Key::new(hmac::HMAC_SHA256, &bytes))
}

fn signatures(keys: &[hmac::Key], id: &str, seconds: u64, body: &[u8]) -> String {
    let signed = [format!("{id}.{seconds}.").as_bytes(), body].concat();
    let sign = |key| format!("v1,{}", BASE64_STANDARD.encode(hmac::sign(key, &signed)));
    Vec::from_iter(keys.iter().map(sign)).join(" ")
}

/// A file that is damaged must not pass for a new sink's, which might start from now.
fn read_cursor(path: &Path) -> Result<Option<Cursor>> {
    if path.symlink_metadata().is_err_and(|it| it.kind() == ErrorKind::NotFound) {
        return Ok(None);
    }
    let cursor = lines_of(path)?.concat().parse().ok();
    ensure!(cursor.is_some(), "it has no cursor. Put one in it, or delete it and give --after");
    Ok(cursor)
}
