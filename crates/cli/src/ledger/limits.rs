//! A wallet's cap and its limit on debits, as the commands take and print them.

use meridian_model::{Amendment, DebitLimit};
use meridian_time::Span;
use serde::Serialize;

const NONE: &str = "none";

pub fn parse_max_balance(text: &str) -> Result<Amendment, &'static str> {
    let cap = (!text.eq_ignore_ascii_case(NONE)).then(|| text.parse()).transpose();
    cap.map(Amendment::MaxBalance).or(Err("give an amount in whole minor units, or none"))
}

pub fn parse_debit_limit(text: &str) -> Result<Amendment, &'static str> {
    let limit = || {
        let (amount, window) = text.split_once('/')?;
        let window = crate::common::duration(window).ok()?.into();
        Some(DebitLimit { amount: amount.parse().ok()?, window })
    };
    match limit() {
        None if !text.eq_ignore_ascii_case(NONE) => {
            Err("write AMOUNT/WINDOW, such as 50000/24h, or none")
        }
        limit => Ok(Amendment::DebitLimit(limit)),
    }
}

/// A number, or the word for no cap.
#[derive(Serialize)]
#[serde(untagged)]
pub enum Cap {
    Amount(i64),
    None(&'static str),
}

impl From<Option<i64>> for Cap {
    fn from(cap: Option<i64>) -> Self {
        cap.map_or(Self::None(NONE), Self::Amount)
    }
}

impl std::fmt::Display for Cap {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::Amount(amount) => amount.fmt(f),
            Self::None(word) => word.fmt(f),
        }
    }
}

/// As [`parse_debit_limit`] takes it.
pub fn spell_debit_limit(limit: Option<DebitLimit>) -> String {
    let Some(DebitLimit { amount, window }) = limit else { return NONE.into() };
    let units = [
        ("h", Span::from_secs(3_600)),
        ("m", Span::from_secs(60)),
        ("s", Span::from_secs(1)),
        ("ms", Span::from_millis(1)),
    ];
    let whole = units.into_iter().find(|it| window.as_nanos() % it.1.as_nanos() == 0);
    let (name, unit) = whole.unwrap_or(("ns", Span::NANOSECOND));
    format!("{amount}/{}{name}", window.as_nanos() / unit.as_nanos())
}

#[test]
fn a_limit_on_debits_is_printed_as_the_commands_take_it() {
    for text in ["500/24h", "0/90m", "7/1500ms", "1/3ns", "none"] {
        let Ok(Amendment::DebitLimit(limit)) = parse_debit_limit(text) else { panic!("{text}") };
        assert_eq!(spell_debit_limit(limit), text);
    }
    assert!(["500", "500/", "/24h", "5.5/1h", ""].iter().all(|it| parse_debit_limit(it).is_err()));
}
