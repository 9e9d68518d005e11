//! How a call carries its token. Which role a token gives is the cluster's business.

use tonic::metadata::AsciiMetadataValue;
use tonic::metadata::errors::InvalidMetadataValue;
use tonic::service::Interceptor;
use tonic::{Request, Status};

const KEY: &str = "authorization";
const SCHEME: &str = "Bearer ";

/// The token in a call's `authorization` header.
pub fn token_of(authorization: &[u8]) -> Option<&[u8]> {
    authorization.strip_prefix(SCHEME.as_bytes())
}

/// Adds a token to every call of a client. The default adds none.
#[derive(Clone, Default, PartialEq)]
pub struct Bearer(Option<AsciiMetadataValue>);

impl Bearer {
    pub fn new(token: &str) -> Result<Self, InvalidMetadataValue> {
        let mut value: AsciiMetadataValue = format!("{SCHEME}{token}").parse()?;
        value.set_sensitive(true);
        Ok(Self(Some(value)))
    }
}

impl Interceptor for Bearer {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        if let Some(value) = &self.0 {
            request.metadata_mut().insert(KEY, value.clone());
        }
        Ok(request)
    }
}
