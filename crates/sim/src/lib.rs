//! Runs the shipped engine, clock and store under one seeded event queue that alone knows true time.
//!
//! A seed picks a cluster's [`Shape`], a workload and a mix of [`Fault`]s, and replays exactly. The
//! run is a storm and then a calm, in which everything must finish; then the oracle compares every
//! reply with the ledger that the replicas agree on.
//!
//! - `world`: machines, network and clocks, the loop that drives them, and what must hold of
//!   replication after every turn. Scripts use it directly. Given [`Hardware`], it also has the
//!   daemon's threads, links and streams and the real client, and their work takes time.
//! - `disk`: a file system for the real store, and the log and books in memory that are its model.
//! - `run`: one seed's clients, faults, operator and calm, many seeds in parallel, and `bench`'s loads.
//! - `timekeeping`: a second world for some seeds, of masters and clocks alone.
//! - `oracle`: the promises as checks.
//!
//! Known gaps: the store's threads, sockets, TLS, HTTP/2 and the limits on callers are not here.
//! `chaos` covers those on real processes.

mod dice;
mod disk;
#[cfg(test)]
mod fuzz;
mod oracle;
mod run;
mod shape;
mod timekeeping;
mod world;

pub use disk::StoreSafeguard;
pub use oracle::{Check, Violation};
pub use run::{
    Campaign, Failure, LargeReport, LargeRun, LoadRun, Summary, Verdict, play_the_operator,
    run_archive, run_recounting, run_seed,
};
pub use shape::{Options, Safeguard, Shape};
pub use timekeeping::run_timekeeping;
pub use world::{
    ArchiveFault, Bucket, Call, CallId, Corruption, Costs, Cut, Fault, Hardware, Loss, Moment,
    Sickness, Step, Weather, World,
};
