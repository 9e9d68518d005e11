//! The API as HTTP and JSON. `docs/http.md` is the guide.
//!
//! This is only a translation, and does no I/O. A request becomes the message of a gRPC call, which the
//! node serves as it would any other, and the reply becomes JSON. Both directions, and the OpenAPI
//! description, follow the descriptors of `proto/`. So a new field needs no code here, and a new call
//! needs a row in `routes.rs`.

mod answer;
mod id;
mod listing;
mod openapi;
mod read;
mod routes;
mod schema;
#[cfg(test)]
mod tests;
mod write;

pub use answer::{Answer, BatchAnswer};
pub use id::Id;
pub use listing::Listing;
pub use openapi::OPENAPI;
pub use routes::{Reply, Route};

/// Every path begins so, and none of gRPC's does.
pub const PREFIX: &str = "/v1/";
/// The only path that takes no token.
pub const OPENAPI_PATH: &str = "/v1/openapi.json";
/// A request is not started once so many milliseconds have passed.
pub const TIMEOUT_HEADER: &str = "meridian-timeout-ms";
pub const JSON: &str = "application/json";
pub const JSON_LINES: &str = "application/x-ndjson";
