//! The store through its public interface, on real files.

mod archive;
mod books;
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
