//! Tests on real processes, each with a cluster of its own. They assert what happens and never how
//! fast, so their waits are long. A test that fails keeps its folder, and says where it is.

mod access;
mod agreeing;
mod bad_input;
mod chrony;
mod client_commands;
mod clock;
mod commands;
mod damage;
mod digests;
mod edited_file;
mod exchange;
mod faults;
mod half_applied;
mod harness;
mod healing;
mod hosts;
mod ledger;
mod limits;
mod links;
mod long_reads;
mod measuring;
mod memory;
mod observe;
mod old_files;
mod raw;
mod rebuilding;
mod references;
mod resizing;
mod sick_disk;
mod sick_node;
mod sources;
mod spreading;
mod strangers;
mod unary;
mod write_off;
