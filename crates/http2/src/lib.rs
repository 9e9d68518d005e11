//! As much of HTTP/2 (RFC 9113) and HPACK (RFC 7541) as gRPC needs: no push and no priorities.
//!
//! It does no I/O. A [`Deframer`] cuts what was read into frames, a [`Server`] or a [`Client`] acts
//! on them, and each keeps the bytes that are to be written. An idle connection keeps a few hundred
//! bytes, and a server can say how many, so that a caller is charged for what it really takes.
//!
//! `journal/lean-http2.md` says why this is not a library's job.

#![forbid(unsafe_code)]

mod client;
mod frame;
mod headers;
pub mod hpack;
mod huffman;
mod server;

pub use client::{Client, Response};
pub use frame::{Deframer, Error, Frame, StreamId};
pub use server::{Event, Limits, Request, Reset, Server};
