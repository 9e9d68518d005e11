//! Stories of the commit protocol and of escrow, among three groups that share no node.

mod disagreements;
mod full_disks;
mod half_applied;
mod invalid;
mod lost_votes;
mod missed_aborts;
mod overflow;
mod story;
mod write_offs;
