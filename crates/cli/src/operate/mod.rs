//! The operator's commands: making a cluster, running it on one host, watching it and changing it.

pub mod cert;
pub mod changes;
pub mod dev;
mod disks;
pub mod drill;
pub mod init;
pub mod join;
pub mod local;
pub mod masters;
pub mod migrate;
pub mod move_masters;
pub mod placement;
mod protection;
pub mod rebalance;
mod regions;
pub mod release;
pub mod resize;
pub mod resume;
pub mod second_opinion;
pub mod set;
mod shape;
pub mod status;
pub mod token;
pub mod upgrade;
mod write_off;
