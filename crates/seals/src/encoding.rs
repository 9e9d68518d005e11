//! How values are spelled in JSON, and how the files that people pass around are read.

use std::fmt::Display;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, anyhow};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// A string in JSON, so that no reader rounds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Text<T>(pub T);

impl<T: Display> Serialize for Text<T> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.collect_str(&self.0)
    }
}

impl<'de, T: FromStr<Err: Display>> Deserialize<'de> for Text<T> {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        String::deserialize(input)?.parse().map(Self).map_err(de::Error::custom)
    }
}

/// For `#[serde(with)]`: a timestamp as a string of digits.
pub mod nanos {
    use meridian_time::Timestamp;

    use super::{Deserialize, Deserializer, Serialize, Serializer, Text};

    pub fn serialize<S: Serializer>(time: &Timestamp, out: S) -> Result<S::Ok, S::Error> {
        Text(time.as_nanos()).serialize(out)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Timestamp, D::Error> {
        Ok(Timestamp::from_nanos(Text::deserialize(input)?.0))
    }
}

pub fn read_text(path: &Path) -> Result<String> {
    let bytes = std::fs::read(path).context("cannot read it")?;
    let text = String::from_utf8(bytes).ok().filter(|it| !it.contains('\0'));
    let text =
        text.ok_or_else(|| anyhow!("it is not text in UTF-8. If it is UTF-16, save it again"))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}
