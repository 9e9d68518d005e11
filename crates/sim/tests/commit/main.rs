//! Stories of the commit protocol and of escrow, among three groups that share no node.

mod deadlines;
mod dependency_cycles;
mod disagreements;
mod far_participant;
mod far_reads;
mod feed_pages;
mod full_disks;
mod full_wallets;
mod half_applied;
mod idle;
mod invalid;
mod known_bugs;
mod late_decline;
mod late_draws;
mod lost_holds;
mod lost_votes;
mod missed_aborts;
mod openings;
mod operations;
mod orphaned_prepare;
mod overflow;
mod returning_holds;
mod stopped_payer;
mod story;
mod write_offs;
