//! Times as people write and read them.

use std::str::FromStr;
use std::time::{Duration, UNIX_EPOCH};

use meridian_client::{Client, Cursor, Error, Period};
use meridian_model::{Position, ReadAt};
use meridian_time::{Span, Timestamp};

/// The end of the help of each command that takes a [`Moment`].
pub const HELP: &str = "A TIME is nanoseconds since 1970, as other commands print it; a date and \
    time, such as 2027-01-31T09:30:00+01:00, which is in UTC if it has no offset; an age, such as \
    5m-ago; or now.";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    At(Timestamp),
    Ago(Span),
}

impl FromStr for Moment {
    type Err = String;
    fn from_str(given: &str) -> Result<Self, String> {
        let given = given.trim();
        if let Ok(nanos) = given.parse() {
            return Ok(Self::At(Timestamp::from_nanos(nanos)));
        }
        let text = given.to_ascii_lowercase();
        let parsed = match text.strip_suffix("ago") {
            _ if text == "now" => Some(Self::NOW),
            // In an age, `M` is a month and `m` a minute.
            Some(age) => humantime::parse_duration(given[..age.len()].trim_end_matches(['-', ' ']))
                .ok()
                .map(|age| Self::Ago(age.into())),
            None => (text.parse::<jiff::Timestamp>().or_else(|_| format!("{text}z").parse()).ok())
                .and_then(|time| time.as_nanosecond().try_into().ok())
                .map(|nanos| Self::At(Timestamp::from_nanos(nanos))),
        };
        parsed.ok_or_else(|| HELP.to_owned())
    }
}

/// Where a statement or journal starts.
#[derive(Clone, Copy, Debug)]
pub enum Start {
    Moment(Moment),
    Cursor(Cursor),
}

impl FromStr for Start {
    type Err = String;
    fn from_str(text: &str) -> Result<Self, String> {
        let cursor = |help| format!("give a row's whole cursor, or a TIME. {help}");
        text.parse().map(Self::Cursor).or_else(|_| text.parse().map(Self::Moment).map_err(cursor))
    }
}

/// From `start`, or else from the beginning, to the present.
pub async fn period_after(start: Option<Start>, client: &Client) -> Result<Period, Error> {
    match start {
        Some(Start::Cursor(cursor)) => client.period_after(cursor),
        Some(Start::Moment(moment)) => {
            Ok(Period { after: Position::end_of(moment.resolve(client).await?), ..Period::all() })
        }
        None => Ok(Period::all()),
    }
}

impl Moment {
    const NOW: Self = Self::Ago(Span::ZERO);

    /// An age counts from the cluster's time, since this host's clock may be far from it.
    pub async fn resolve(self, client: &Client) -> Result<Timestamp, Error> {
        match self {
            Self::At(timestamp) => Ok(timestamp),
            Self::Ago(age) => Ok(client.now().await?.earliest - age),
        }
    }
}

/// A timestamp in nanoseconds or as a date, or zero for none.
pub fn printed(text: &str) -> anyhow::Result<i64> {
    let Ok(Moment::At(timestamp)) = text.parse() else {
        anyhow::bail!("give the nanoseconds or the date that an earlier command printed");
    };
    let nanos = timestamp.as_nanos();
    if nanos != 0 {
        meridian_api::check_unit(ReadAt::Timestamp(timestamp))?;
    }
    Ok(nanos)
}

/// A strong read, unless a moment is given.
pub async fn read_at(moment: Option<Moment>, client: &Client) -> Result<ReadAt, Error> {
    match moment {
        None | Some(Moment::NOW) => Ok(ReadAt::Strong),
        Some(moment) => moment.resolve(client).await.map(ReadAt::Timestamp),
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

    #[test]
    fn an_offset_from_utc_is_applied_and_a_time_without_one_is_in_utc() {
        let nine = Ok(Moment::At(Timestamp::from_nanos(1_801_386_000_000_000_000)));
        for text in [
            "2027-01-31T09:00:00Z",
            "2027-01-31 09:00:00",
            "2027-01-31T10:00:00+01:00",
            "2027-01-31t03:30:00,000-0530",
        ] {
            assert_eq!(text.parse(), nine, "{text}");
        }
        assert_eq!("Now".parse(), Ok(Moment::NOW));
        for unclear in ["2027-01-31", "1801386000.5", "2027-01-31T09:00:00 CET"] {
            assert!(unclear.parse::<Moment>().is_err(), "{unclear}");
        }
    }
}
