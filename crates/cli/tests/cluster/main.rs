//! Tests on real processes, each with a cluster of its own. They assert what happens and never how
//! fast, so their waits are long. A test that fails keeps its folder, and says where it is.

mod access;
mod bad_input;
mod chrony;
mod client_commands;
mod clock;
mod commands;
mod damage;
mod digests;
mod exchange;
mod faults;
mod harness;
mod healing;
mod ledger;
mod limits;
mod links;
mod long_reads;
mod marks;
mod measuring;
mod observe;
mod rebuilding;
mod references;
mod resizing;
mod searching;
mod sick_disk;
mod sick_node;
mod sources;
mod spreading;
mod unary;
mod write_off;
mod written_off;
