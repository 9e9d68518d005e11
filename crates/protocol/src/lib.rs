//! What every part of the engine builds on: what drivers see ([`ports`]), what peers see ([`wire`]),
//! the limits of time and size, and the [`Turn`] that is under way.

pub mod batching;
mod counters;
pub mod ports;
pub mod sizes;
pub mod terms;
pub mod timing;
mod turn;
pub mod wire;

/// A switch of `MERIDIAN_TRY`, such as `zero,period=1500`. See journal/rounds.md.
#[macro_export]
macro_rules! tried {
    ($name:literal) => {{
        static VALUE: std::sync::LazyLock<Option<i64>> = std::sync::LazyLock::new(|| {
            let all = std::env::var("MERIDIAN_TRY").ok()?;
            let mut pairs = all.split(',').map(|it| it.split_once('=').unwrap_or((it, "1")));
            pairs.find(|it| it.0 == $name)?.1.parse().ok()
        });
        *VALUE
    }};
}

pub use counters::Counters;
pub use turn::{Caller, Turn};
