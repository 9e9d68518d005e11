//! Overload, contended wallets and wide transfers, and the real client under faults.

mod bench;
mod contention;
mod far_regions;
mod no_room;
mod overload;
mod real_clients;
mod recovery;
mod stopped_group;
mod stuck_writes;
mod wide_transfers;
