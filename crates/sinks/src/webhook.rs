//! A webhook, at least once and in order: one request at a time, sent until it is answered with a 2xx.
//!
//! Requests are signed as the Standard Webhooks specification says, so receivers can use its libraries.

use std::fs::{File, TryLockError};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, bail, ensure};
use atomic_write_file::AtomicWriteFile;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use meridian_api::Cursor;
use reqwest::header::{CONTENT_TYPE, DATE, HeaderMap, RETRY_AFTER};
use reqwest::{StatusCode, Url};
use ring::hmac;
use tokio::runtime::Handle;

use crate::{Record, Sink, bytes_of, count_that_fit, lines_of};

const SECRET_PREFIX: &str = "whsec_";
const SECRET_BYTES_MIN: usize = 24;
/// After so many requests in a row have been taken, one that had shrunk may be twice as large again.
const SUCCESSES_TO_GROW: u32 = 32;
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
    /// Two sinks that shared a place would each save it past what only the other's receiver has.
    _lock: File,
    saved: Option<Cursor>,
    /// It shrinks while the receiver finds requests too large, or takes too long for them.
    body_bytes: usize,
    successes: u32,
}

/// A request that the receiver has not taken.
struct Setback {
    why: String,
    asked_wait: Duration,
    may_be_too_large: bool,
}

impl Webhook {
    /// Below the 100 kB that web frameworks commonly take. A larger event must be given in pieces.
    pub const BODY_BYTES_MAX: usize = 96_000;

    pub fn open(
        WebhookOptions { url, secrets, cursor_file, timeout }: WebhookOptions,
    ) -> Result<Self> {
        let keys = lines_of(&secrets)?.iter().map(|it| key_of(it)).collect::<Option<Vec<_>>>();
        let keys = keys.filter(|it| !it.is_empty()).with_context(|| {
            let path = secrets.display();
            format!("{path} must have {SECRET_BYTES_MIN} random bytes or more in base64, as `openssl rand -base64 32` prints")
        })?;
        let (cursor_file, lock) =
            lock(&cursor_file).with_context(|| format!("cannot use {}", cursor_file.display()))?;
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
            _lock: lock,
            saved,
            body_bytes: Self::BODY_BYTES_MAX,
            successes: 0,
        })
    }

    /// Sends the first few records until they are taken, and gives their number.
    async fn deliver_some(&mut self, records: &[Record]) -> Result<usize> {
        let mut backoff = BACKOFF_FIRST;
        loop {
            let some = &records[..count_that_fit(records, self.body_bytes)];
            let Some(Setback { why, asked_wait, may_be_too_large }) = self.post(some).await? else {
                self.successes += 1;
                if self.successes == SUCCESSES_TO_GROW {
                    self.body_bytes = Self::BODY_BYTES_MAX.min(2 * self.body_bytes);
                    self.successes = 0;
                }
                return Ok(some.len());
            };
            // The first repeat is of the same request, which a receiver may know by its id.
            if may_be_too_large && backoff > BACKOFF_FIRST && some.len() > 1 {
                (self.body_bytes, self.successes) = (bytes_of(some) / 2, 0);
            }
            let wait = backoff.mul_f64(rand::random_range(0.5..1.0)).max(BACKOFF_FIRST);
            let wait = wait.max(asked_wait.min(RETRY_AFTER_MAX));
            tracing::warn!(why, ?wait, "the webhook has not taken its events, and gets them again");
            tokio::time::sleep(wait).await;
            backoff = BACKOFF_MAX.min(2 * backoff);
        }
    }

    async fn post(&self, records: &[Record]) -> Result<Option<Setback>> {
        let events = Vec::from_iter(records.iter().map(|it| &it.json[..])).join(&b',');
        let body = [br#"{"events":["#, &events[..], b"]}"].concat();
        let id = id_of(records);
        // The receiver compares it with its own system clock.
        let seconds = UNIX_EPOCH.elapsed()?.as_secs();
        let request = (self.http.post(self.url.clone()).header(CONTENT_TYPE, "application/json"))
            .header("webhook-id", &id)
            .header("webhook-timestamp", seconds)
            .header("webhook-signature", signatures(&self.keys, &id, seconds, &body));
        let mut response = match request.body(body).send().await {
            Ok(response) => response,
            Err(error) => {
                return Ok(Some(Setback {
                    // A server may hang up on a body that it finds too large.
                    may_be_too_large: !error.is_connect(),
                    asked_wait: Duration::ZERO,
                    // A URL can hold a secret.
                    why: format!("{:#}", anyhow!(error.without_url())),
                }));
            }
        };
        match response.status() {
            status if status.is_success() => {
                // Only then can the connection be used again.
                while let Ok(Some(_)) = response.chunk().await {}
                Ok(None)
            }
            StatusCode::GONE => {
                bail!("the webhook has answered 410 Gone, which asks for no more events")
            }
            status => Ok(Some(Setback {
                why: format!("it answered {status}"),
                asked_wait: asked_wait(response.headers()).unwrap_or_default(),
                may_be_too_large: matches!(
                    status,
                    StatusCode::PAYLOAD_TOO_LARGE
                        | StatusCode::REQUEST_TIMEOUT
                        | StatusCode::GATEWAY_TIMEOUT
                ),
            })),
        }
    }

    fn save(&self, cursor: Cursor) -> Result<()> {
        let save = || {
            let mut new = AtomicWriteFile::open(&self.cursor_file)?;
            new.write_all(format!("{cursor}\n").as_bytes())?;
            new.commit()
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
            let count = Handle::current().block_on(self.deliver_some(records))?;
            let last = &records[count - 1];
            records = &records[count..];
            if last.rest == 0 && !records.is_empty() && saved_at.elapsed() > SAVE_GAP {
                self.save(last.cursor)?;
                saved_at = Instant::now();
            }
        }
        self.save(reached)
    }
}

/// Requests with the same id have the same events.
fn id_of(records: &[Record]) -> String {
    match &records[records.len() - 1] {
        Record { cursor, rest: 0, .. } => format!("{cursor}-{}", records.len()),
        Record { cursor, rest, .. } => format!("{cursor}-{}-{rest}", records.len()),
    }
}

/// `Retry-After` has seconds or a date. A date is by the receiver's clock, which its answer's `Date` tells.
fn asked_wait(headers: &HeaderMap) -> Option<Duration> {
    let text = |name| Some(headers.get(name)?.to_str().ok()?.trim());
    let date = |name| httpdate::parse_http_date(text(name)?).ok();
    match text(RETRY_AFTER)?.parse() {
        Ok(seconds) => Some(Duration::from_secs(seconds)),
        Err(_) => {
            date(RETRY_AFTER)?.duration_since(date(DATE).unwrap_or_else(SystemTime::now)).ok()
        }
    }
}

/// Gives the file that the path leads to. Each save replaces that, so the lock is on another beside it.
fn lock(path: &Path) -> Result<(PathBuf, File)> {
    let path = if path.is_symlink() { path.canonicalize()? } else { std::path::absolute(path)? };
    let lock = File::options().append(true).create(true).open(path.with_added_extension("lock"))?;
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another sink is running with this --cursor-file"),
        other => other?,
    }
    Ok((path, lock))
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

#[test]
fn retry_after_is_read_in_both_its_forms_and_by_the_receivers_clock() {
    let wait = |retry_after: &str| {
        let headers = [(DATE, "Sun, 06 Nov 1994 08:49:30 GMT"), (RETRY_AFTER, retry_after)];
        let headers = headers.into_iter().map(|(name, text)| (name, text.parse().unwrap()));
        asked_wait(&headers.collect()).map(|it| it.as_secs())
    };
    for text in ["7", "Sun, 06 Nov 1994 08:49:37 GMT", "Sunday, 06-Nov-94 08:49:37 GMT"] {
        assert_eq!(wait(text), Some(7));
    }
    assert_eq!(["Sun, 06 Nov 1994 08:49:00 GMT", "-1", "soon"].map(wait), [None; 3]);
}
