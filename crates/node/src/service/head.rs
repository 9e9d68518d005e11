//! The few headers of a call that matter. The others are not kept.

use hyper::Request;
use hyper::header::HeaderValue;
use meridian_rest::TIMEOUT_HEADER;
use smallvec::SmallVec;

use super::deadline::millis_left;

const ENCODING: &str = "grpc-encoding";

/// Of a header that comes twice, the first counts.
#[derive(Default)]
pub struct Head {
    target: Option<SmallVec<[u8; 32]>>,
    authorization: Option<SmallVec<[u8; 96]>>,
    /// `None` inside stands for `identity`.
    encoding: Option<Option<HeaderValue>>,
    millis_left: Option<u32>,
    /// gRPC's calls have none.
    for_json: Option<Box<JsonHead>>,
}

#[derive(Default)]
struct JsonHead {
    /// Unless it is `POST`.
    method: Option<String>,
    content_type: Option<String>,
    accept: Option<String>,
    timeout: Option<String>,
    expect: Option<String>,
}

impl meridian_http2::Head for Head {
    fn note(&mut self, name: &[u8], value: &[u8]) {
        match name {
            b":path" if self.target.is_none() => self.target = Some(SmallVec::from_slice(value)),
            b"authorization" if self.authorization.is_none() => {
                self.authorization = Some(SmallVec::from_slice(value));
            }
            b"grpc-encoding" if self.encoding.is_none() => {
                let name = || value.try_into().unwrap_or(HeaderValue::from_static("unreadable"));
                self.encoding = Some((value != b"identity").then(name));
            }
            b"grpc-timeout" if self.millis_left.is_none() => {
                self.millis_left = Some(millis_left(value));
            }
            b":method" if value != b"POST" => self.keep(|it| &mut it.method, value),
            b"content-type" if !value.starts_with(b"application/grpc") => {
                self.keep(|it| &mut it.content_type, value);
            }
            b"accept" => self.keep(|it| &mut it.accept, value),
            b"expect" => self.keep(|it| &mut it.expect, value),
            _ if name == TIMEOUT_HEADER.as_bytes() => self.keep(|it| &mut it.timeout, value),
            _ => {}
        }
    }
}

impl Head {
    fn keep(&mut self, slot: fn(&mut JsonHead) -> &mut Option<String>, value: &[u8]) {
        let slot = slot(self.for_json.get_or_insert_default());
        slot.get_or_insert_with(|| String::from_utf8_lossy(value).into());
    }

    pub fn method(&self) -> &str {
        self.for_json.as_ref().and_then(|it| it.method.as_deref()).unwrap_or("POST")
    }

    pub fn content_type(&self) -> &str {
        self.for_json.as_ref().and_then(|it| it.content_type.as_deref()).unwrap_or_default()
    }

    pub fn accept(&self) -> &str {
        self.for_json.as_ref().and_then(|it| it.accept.as_deref()).unwrap_or_default()
    }

    pub fn timeout(&self) -> Option<&str> {
        self.for_json.as_ref()?.timeout.as_deref()
    }

    /// Whether the caller holds its body back until it is told to go on.
    pub fn expects_continue(&self) -> bool {
        let expect = self.for_json.as_ref().and_then(|it| it.expect.as_deref());
        expect.is_some_and(|it| it.eq_ignore_ascii_case("100-continue"))
    }

    /// The path with its query.
    pub fn target(&self) -> String {
        String::from_utf8_lossy(self.target.as_deref().unwrap_or_default()).into()
    }

    /// Without a query, as the router will see it. Otherwise a call could pass by another's rules.
    pub fn path(&self) -> &str {
        let target = self.target.as_deref().filter(|it| it.starts_with(b"/")).unwrap_or_default();
        let path = target.split(|byte| b"?#".contains(byte)).next().unwrap_or_default();
        str::from_utf8(path).unwrap_or_default()
    }

    pub fn token(&self) -> Option<&[u8]> {
        meridian_api::token_of(self.authorization.as_deref()?)
    }

    /// `None` if its messages are not compressed.
    pub fn encoding(&self) -> Option<&HeaderValue> {
        self.encoding.as_ref()?.as_ref()
    }

    /// Zero if it has no deadline.
    pub fn millis_left(&self) -> u32 {
        self.millis_left.unwrap_or(0)
    }
}

/// All that tonic needs of a call's head.
pub fn slim_request(path: &str, encoding: Option<&HeaderValue>) -> Request<()> {
    let mut request = Request::new(());
    *request.method_mut() = hyper::Method::POST;
    *request.uri_mut() = path.parse().unwrap_or_default();
    if let Some(encoding) = encoding {
        request.headers_mut().insert(ENCODING, encoding.clone());
    }
    request
}

#[test]
fn rules_and_router_see_the_same_path() {
    for (target, path) in
        [("/a/B", "/a/B"), ("/a/B?/C", "/a/B"), ("/a/B#/C", "/a/B"), ("h://h/a/B", "")]
    {
        let mut head = Head::default();
        meridian_http2::Head::note(&mut head, b":path", target.as_bytes());
        assert_eq!(head.path(), path);
        assert_eq!(slim_request(path, None).uri().path().trim_end_matches('/'), path);
    }
}
