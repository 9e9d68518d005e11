//! Disks that are slow, hung or damaged, and replicas whose stored state has diverged.

mod archive;
mod damage;
mod divergence;
mod retention;
mod sick_disk;
mod slow_copies;
mod slow_disks;
