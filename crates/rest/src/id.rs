//! An operation's id as text, for HTTP and the commands alike.

use std::fmt;
use std::str::FromStr;

use meridian_model::TransferId;
use serde::{Serialize, Serializer};
use uuid::Uuid;

const AMBIGUOUS: &str =
    "32 digits may be a UUID: write a UUID with its hyphens, and a number with a 0 in front";

/// A transfer's id. It is given in decimal or as a UUID, and printed as a decimal string.
///
/// Without its hyphens a UUID may be all digits, and would then name two ids. So no id is spelled in 32 digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Id(pub TransferId);

impl Id {
    /// If it was most likely given as one. The ledger keeps only its bits, and a number is seldom so long.
    pub fn uuid(self) -> Option<Uuid> {
        let uuid = Uuid::from_u128(self.0);
        let is_marked = uuid.get_variant() == uuid::Variant::RFC4122 && uuid.get_version_num() > 0;
        (is_marked || self.0 >> 96 > 0).then_some(uuid)
    }
}

impl FromStr for Id {
    type Err = &'static str;
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if is_bare_uuid(text) {
            return Err(AMBIGUOUS);
        }
        let id = text.parse().ok().or_else(|| Some(Uuid::try_parse(text).ok()?.as_u128()));
        id.map(Self).ok_or("write a whole number of up to 128 bits, or a UUID with its hyphens")
    }
}

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let digits = self.0.to_string();
        f.pad_integral(true, "", &if is_bare_uuid(&digits) { format!("0{digits}") } else { digits })
    }
}

fn is_bare_uuid(text: &str) -> bool {
    text.len() == uuid::fmt::Simple::LENGTH && Uuid::try_parse(text).is_ok()
}

impl Serialize for Id {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.collect_str(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_has_one_meaning() {
        assert_eq!("00000000-0000-0000-0000-00000000001f".parse(), Ok(Id(31)));
        assert_eq!("00000000000000000000000000000031".parse::<Id>(), Err(AMBIGUOUS));
        assert_eq!("000000000000000000000000000000031".parse(), Ok(Id(31)));
        for rounded in ["1.7014118346046923e+38", "7.0", "0000000000000000000000000000001f"] {
            assert!(rounded.parse::<Id>().is_err(), "{rounded}");
        }
    }

    #[test]
    fn an_id_of_any_length_is_taken_back_as_it_is_printed() {
        for id in (0..=38).map(|zeros| 10u128.pow(zeros)).flat_map(|it| [it - 1, it]) {
            let printed = Id(id).to_string();
            assert_eq!((printed.parse(), printed.parse()), (Ok(Id(id)), Ok(id)));
        }
    }
}
