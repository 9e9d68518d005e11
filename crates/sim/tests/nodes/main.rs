//! Nodes that are killed, paused, restarted or half broken.

mod bounded_recovery;
mod failover;
mod handover;
mod paused_leader;
mod returning_follower;
mod sick_node;
mod successive_faults;
