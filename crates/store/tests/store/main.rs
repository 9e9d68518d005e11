//! The store through its public interface, on real files.

mod archive;
mod archive_copies;
mod books;
mod bucket;
mod copies;
mod damage;
mod failures;
mod folder;
mod foreign_files;
mod imitation;
mod keeping;
mod log;
mod model;
mod node;
mod parts;

use meridian_store::{ObjectStore, Peers, Store};
