//! HTTP/2 for gRPC. The protocol is all nghttp2's, and this crate keeps the data of its streams.
//!
//! It does no I/O: a [`Server`] or a [`Client`] is given what was read, and keeps what is to be
//! written. A server counts every allocation, so that a caller is charged for what it really takes.
//!
//! `journal/lean-http2.md` compares this with the `h2` crate.

mod callbacks;
mod client;
mod heap;
mod server;
mod session;

pub use client::{Client, Response};
pub use server::{Event, Head, Limits, Received, Request, Reset, Server};
pub use session::{Error, Field, StreamId};
