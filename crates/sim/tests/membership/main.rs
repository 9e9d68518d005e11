//! Ways in which restarts, moves and replacements could lose confirmed money, each told step by step.
//!
//! A story goes on when a step that it waits for does not come, since a sound design may refuse that
//! step. The world judges every turn of it, and the books and replies at its end.

mod dead_voter;
mod diverged_cluster_files;
mod drop_in_flight;
mod even_voters;
mod forgotten_votes;
mod former_leaders;
mod half_refilled;
mod healing;
mod interrupted_write_offs;
mod known_stops;
mod look_alikes;
mod missed_moves;
mod new_ids;
mod new_replicas;
mod old_copies;
mod operator;
mod power_cuts;
mod process_restarts;
mod recounts;
mod recovering_voters;
mod removed_voter;
mod replaced_replicas;
mod second_groups;
mod sole_voters;
mod story;
mod successive_old_disks;
mod terms;
mod trusted_disks;
mod unheard_write_offs;
mod written_off;
