//! The commands that measure Meridian and check its promises.

pub mod bench;
pub mod check;
pub mod clock_bench;
#[cfg(feature = "sim")]
pub mod sim;
#[cfg(feature = "sim")]
mod sim_load;
