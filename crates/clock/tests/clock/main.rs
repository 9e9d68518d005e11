//! The client and the masters together, on a seeded network, with every reading checked.

mod cold_start;
mod following;
mod hostile;
mod jumps;
mod promises;
mod stock_servers;
mod world;
