//! The faults that can be injected into a clock or a master, and how an operator spells them.

use meridian_time::Span;
use serde::{Deserialize, Serialize};

/// The first four act on any process's [`Oscillator`](crate::Oscillator), and the next six on a
/// [`Master`](crate::master::Master).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    Drift {
        ppb: i64,
    },
    Jump(Span),
    /// The counter stands still while the process runs.
    Stall(Span),
    /// Counter and process both stand still, like a paused virtual machine.
    Freeze(Span),
    /// The master ignores its reference, is wrong by most of this much, and says so.
    LoseReference(Span),
    /// What the master hears from its source is off by this much, until the next such fault.
    Step(Span),
    Lie(Lie),
    /// The master stays honest, but its intervals are this much wider.
    Widen(Span),
    /// Every request waits this long before the master looks at it.
    Queue(Span),
    /// Every answer is this long on its way.
    Slow(Span),
    /// The simulated host reports that the machine was restored or cloned.
    NewGeneration,
    Heal,
}

/// Ways for a master to claim bounds that miss true time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Lie {
    /// Off by this much, with its usual bound.
    Offset(Span),
    /// Off by this much, claiming to be exact.
    Narrow(Span),
    /// Starts true and slides away at this rate.
    Slide { ppb: i64 },
    /// Off by a different amount for each client, up to this much either way.
    Split(Span),
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum FaultSyntax {
    #[error("unknown fault `{0}`; the faults are {kinds}", kinds = Fault::KINDS)]
    UnknownKind(String),
    #[error("expected {0}")]
    Amount(&'static str),
}

impl Fault {
    pub const KINDS: &str = "drift, jump, stall, freeze, lose-reference, step, lie, lie-narrow, \
                             lie-slide, lie-split, widen, queue, slow, new-generation and heal";

    /// Reads the command line's `KIND [AMOUNT]`, such as `jump -3s` or `drift 150ppm`.
    pub fn parse(kind: &str, amount: Option<&str>) -> Result<Self, FaultSyntax> {
        let signed = || parse_span(amount.unwrap_or(""));
        let length = || match signed()? {
            span if span >= Span::ZERO => Ok(span),
            _ => Err(FaultSyntax::Amount("a time that is not negative")),
        };
        let ppb = || {
            scaled(amount.unwrap_or(""), &[("ppm", 1e3), ("ppb", 1.0)])
                .ok_or(FaultSyntax::Amount("a rate such as 150ppm"))
        };
        Ok(match kind {
            "drift" => Self::Drift { ppb: ppb()? },
            "jump" => Self::Jump(signed()?),
            "stall" => Self::Stall(length()?),
            "freeze" => Self::Freeze(length()?),
            "lose-reference" if amount.is_none() => Self::LoseReference(Span::ZERO),
            "lose-reference" => Self::LoseReference(length()?),
            "step" => Self::Step(signed()?),
            "lie" => Self::Lie(Lie::Offset(signed()?)),
            "lie-narrow" => Self::Lie(Lie::Narrow(signed()?)),
            "lie-slide" => Self::Lie(Lie::Slide { ppb: ppb()? }),
            "lie-split" => Self::Lie(Lie::Split(length()?)),
            "widen" => Self::Widen(length()?),
            "queue" => Self::Queue(length()?),
            "slow" => Self::Slow(length()?),
            "heal" if amount.is_none() => Self::Heal,
            "new-generation" if amount.is_none() => Self::NewGeneration,
            "heal" | "new-generation" => return Err(FaultSyntax::Amount("no amount")),
            _ => return Err(FaultSyntax::UnknownKind(kind.to_owned())),
        })
    }
}

/// Reads a signed time with its unit, such as `-3s` or `0.5ms`.
pub fn parse_span(text: &str) -> Result<Span, FaultSyntax> {
    let units =
        [("ns", 1.0), ("us", 1e3), ("µs", 1e3), ("ms", 1e6), ("s", 1e9), ("m", 6e10), ("h", 36e11)];
    scaled(text, &units).map(Span::from_nanos).ok_or(FaultSyntax::Amount("a time such as 5ms"))
}

fn scaled(text: &str, units: &[(&str, f64)]) -> Option<i64> {
    let (number, scale) =
        units.iter().find_map(|(unit, scale)| Some((text.strip_suffix(unit)?, scale)))?;
    let value = number.parse::<f64>().ok()? * scale;
    // About thirty years in nanoseconds, which leaves room to add it to any counter.
    (value.abs() <= 1e18).then(|| value.round() as i64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_amounts_with_their_units_and_refuses_the_rest() {
        assert_eq!(Fault::parse("drift", Some("-1.5ppm")), Ok(Fault::Drift { ppb: -1_500 }));
        assert_eq!(Fault::parse("jump", Some("-3s")), Ok(Fault::Jump(Span::from_secs(-3))));
        assert_eq!(Fault::parse("widen", Some("0.5ms")), Ok(Fault::Widen(Span::from_micros(500))));
        for (kind, amount) in [
            ("jump", None),
            ("jump", Some("3")),
            ("jump", Some("NaNs")),
            ("jump", Some("1e30s")),
            ("drift", Some("3s")),
            ("freeze", Some("-1s")),
            ("heal", Some("1s")),
            ("melt", None),
        ] {
            assert!(Fault::parse(kind, amount).is_err(), "{kind} {amount:?}");
        }
    }
}
