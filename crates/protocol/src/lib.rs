//! What every part of the engine builds on: what drivers see ([`ports`]), what peers see ([`wire`]),
//! the limits of time and size, and the [`Turn`] that is under way.

pub mod batching;
mod budget;
mod counters;
mod fair_queue;
pub mod ports;
mod retry_hint;
pub mod terms;
pub mod timing;
mod turn;
pub mod wide_draws;
pub mod wire;

pub use budget::Budget;
pub use counters::Counters;
pub use fair_queue::FairQueue;
pub use meridian_model::sizes;
pub use retry_hint::RetryHint;
pub use turn::{Caller, Turn};
