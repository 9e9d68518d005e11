//! The client and the masters together, on a seeded network, with every reading checked.

mod hostile;
mod jumps;
mod promises;
mod world;
