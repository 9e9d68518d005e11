//! Times as people write and read them.

use std::str::FromStr;
use std::time::{Duration, UNIX_EPOCH};

use meridian_client::{Client, Error};
use meridian_model::ReadAt;
use meridian_time::{Span, Timestamp};

/// The end of the help of each command that takes a [`Moment`].
pub const HELP: &str = "A TIME is nanoseconds since 1970, as other commands print it; a date in \
    UTC, such as 2027-01-31T09:30:00Z; or an age, such as 5m-ago.";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    At(Timestamp),
    Ago(Span),
}

impl FromStr for Moment {
    type Err = String;
    fn from_str(text: &str) -> Result<Self, String> {
        if let Ok(nanos) = text.parse() {
            return Ok(Self::At(Timestamp::from_nanos(nanos)));
        }
        let parsed = match text.strip_suffix("ago") {
            Some(age) => humantime::parse_duration(age.trim_end_matches(['-', ' ']))
                .ok()
                .map(|age| Self::Ago(age.into())),
            None => humantime::parse_rfc3339_weak(text)
                .ok()
                .and_then(|time| time.duration_since(UNIX_EPOCH).ok())
                .map(|since| Self::At(Timestamp::ZERO + since.into())),
        };
        parsed.ok_or_else(|| HELP.to_owned())
    }
}

impl Moment {
    /// An age counts from the cluster's time, since this host's clock may be far from it.
    pub async fn resolve(self, client: &Client) -> Result<Timestamp, Error> {
        match self {
            Self::At(timestamp) => Ok(timestamp),
            Self::Ago(age) => Ok(client.now().await?.earliest - age),
        }
    }
}

/// A strong read, unless a moment is given.
pub async fn read_at(moment: Option<Moment>, client: &Client) -> Result<ReadAt, Error> {
    match moment {
        Some(moment) => moment.resolve(client).await.map(ReadAt::Timestamp),
        None => Ok(ReadAt::Strong),
    }
}

/// To the nanosecond, so that it can be given back to `--at`.
pub fn date(timestamp: Timestamp) -> String {
    match u64::try_from(timestamp.as_nanos()) {
        Ok(nanos) => {
            humantime::format_rfc3339_nanos(UNIX_EPOCH + Duration::from_nanos(nanos)).to_string()
        }
        Err(_) => timestamp.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_printed_can_be_given_back() {
        let timestamp = Timestamp::from_nanos(1_798_772_871_000_000_007);
        assert_eq!(date(timestamp).parse(), Ok(Moment::At(timestamp)));
        assert_eq!(timestamp.to_string().parse(), Ok(Moment::At(timestamp)));
        assert_eq!("5m-ago".parse(), Ok(Moment::Ago(Span::from_secs(300))));
        assert!("5m".parse::<Moment>().is_err());
    }
}
