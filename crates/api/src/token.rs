//! How a call carries its token. Which role a token gives is the cluster's business.

use tonic::metadata::AsciiMetadataValue;
use tonic::metadata::errors::InvalidMetadataValue;
use tonic::service::Interceptor;
use tonic::{Request, Status};

const KEY: &str = "authorization";
const SCHEME: &str = "Bearer ";

/// The token in a call's `authorization` header.
pub fn token_of(authorization: &[u8]) -> Option<&[u8]> {
    let (scheme, token) = authorization.split_at_checked(SCHEME.len())?;
    scheme.eq_ignore_ascii_case(SCHEME.as_bytes()).then_some(token)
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

#[test]
fn the_scheme_may_have_any_case() {
    let tokens =
        ["Bearer a", "bearer a", "BEARER a", "Basic a", "B"].map(|it| token_of(it.as_bytes()));
    assert_eq!(tokens, [Some(&b"a"[..]), Some(b"a"), Some(b"a"), None, None]);
}
