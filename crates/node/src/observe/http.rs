//! The HTTP port: `/metrics` and the console. Nothing on it changes anything.
//!
//! With keys, every path wants an auditor's token, as a bearer token or as the password of basic
//! authentication, which is what makes a browser ask for it. So that the token never crosses a
//! network in the clear, only a caller on this host may leave out TLS.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::header::{self, HeaderValue};
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use rustls::ServerConfig;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

use super::console::{self, Console};
use super::metrics;
use crate::Node;
use crate::socket::{self, CLIENT_HANDSHAKE_TIMEOUT};

const CONNECTIONS_MAX: usize = 256;
/// The first byte of a TLS handshake, and of no HTTP request.
const TLS_HANDSHAKE: u8 = 0x16;
const TEXT: &str = "text/plain; charset=utf-8";

type Response = hyper::Response<Full<Bytes>>;

struct Site {
    node: Arc<Node>,
    console: Console,
    tls: Option<Arc<ServerConfig>>,
}

pub async fn listen(node: Arc<Node>, listener: TcpListener, tls: Option<Arc<ServerConfig>>) {
    let tls = tls.map(|tls| {
        let mut tls = ServerConfig::clone(&tls);
        tls.alpn_protocols = vec![b"http/1.1".to_vec()];
        Arc::new(tls)
    });
    let site = Arc::new(Site { node, console: Console::default(), tls });
    let places = Arc::new(Semaphore::new(CONNECTIONS_MAX));
    loop {
        let place = places.clone().acquire_owned().await;
        let (socket, address) = socket::accept(&listener).await;
        let site = site.clone();
        tokio::spawn(async move {
            if let Err(error) = site.serve(socket, address).await {
                tracing::debug!(%address, %error, "an HTTP connection failed");
            }
            drop(place);
        });
    }
}

impl Site {
    async fn serve(&self, socket: TcpStream, caller: SocketAddr) -> anyhow::Result<()> {
        let mut first = [0];
        tokio::time::timeout(CLIENT_HANDSHAKE_TIMEOUT, socket.peek(&mut first)).await??;
        let tls = self.tls.clone().filter(|_| first == [TLS_HANDSHAKE]);
        let exposed = exposes_token(self.tls.is_some(), tls.is_some(), caller);
        let connection = TokioIo::new(socket::secure(socket, tls).await?);
        let service = hyper::service::service_fn(|request| async move {
            Ok::<_, Infallible>(match exposed {
                true => respond(StatusCode::FORBIDDEN, TEXT, "use https:// from another host\n"),
                false => self.answer(request).await,
            })
        });
        let mut http = hyper::server::conn::http1::Builder::new();
        Ok(http.timer(TokioTimer::new()).serve_connection(connection, service).await?)
    }

    async fn answer(&self, request: Request<Incoming>) -> Response {
        let token = request.headers().get(header::AUTHORIZATION).and_then(token_of);
        if let Err(why) = self.node.access.role_of(token.as_deref()) {
            let mut response = respond(StatusCode::UNAUTHORIZED, TEXT, format!("{why}\n"));
            let challenge = "Basic realm=\"Meridian: the password is the auditor's token\"";
            response
                .headers_mut()
                .insert(header::WWW_AUTHENTICATE, HeaderValue::from_static(challenge));
            return response;
        }
        if request.method() != Method::GET {
            return respond(StatusCode::METHOD_NOT_ALLOWED, TEXT, "this port is read-only\n");
        }
        let ok = StatusCode::OK;
        match request.uri().path() {
            "/metrics" => {
                respond(ok, "text/plain; version=0.0.4", metrics::render(&self.node).await)
            }
            "/" => respond(ok, "text/html; charset=utf-8", console::PAGE),
            "/console.css" => respond(ok, "text/css; charset=utf-8", console::STYLE),
            "/console.js" => respond(ok, "text/javascript; charset=utf-8", console::SCRIPT),
            "/favicon.ico" => respond(StatusCode::NO_CONTENT, TEXT, ""),
            "/overview.json" => match self.console.overview(&self.node).await {
                Ok(overview) => respond(ok, "application/json", overview),
                Err(error) => {
                    respond(StatusCode::INTERNAL_SERVER_ERROR, TEXT, format!("{error}\n"))
                }
            },
            _ => respond(StatusCode::NOT_FOUND, TEXT, "try / or /metrics\n"),
        }
    }
}

/// Whether to turn `caller` away, rather than ask it for a token that a network would see.
fn exposes_token(has_keys: bool, encrypted: bool, caller: SocketAddr) -> bool {
    has_keys && !encrypted && !caller.ip().to_canonical().is_loopback()
}

fn token_of(authorization: &HeaderValue) -> Option<Vec<u8>> {
    match authorization.to_str().ok()?.split_once(' ')? {
        ("Bearer", token) => Some(token.into()),
        ("Basic", encoded) => {
            let both = BASE64_STANDARD.decode(encoded).ok()?;
            both.splitn(2, |&byte| byte == b':').nth(1).map(Vec::from)
        }
        _ => None,
    }
}

fn respond(status: StatusCode, content_type: &'static str, body: impl Into<Bytes>) -> Response {
    hyper::Response::builder()
        .status(status)
        .header(header::CONTENT_TYPE, content_type)
        .header(header::CACHE_CONTROL, "no-store")
        .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
        .header(header::CONTENT_SECURITY_POLICY, "default-src 'self'; frame-ancestors 'none'")
        .body(Full::new(body.into()))
        .expect("the headers are constants")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn with_keys_only_this_host_may_speak_plain_http() {
        for caller in ["127.0.0.1:1", "[::1]:1", "[::ffff:127.0.0.1]:1"] {
            assert!(!exposes_token(true, false, caller.parse().unwrap()), "{caller}");
        }
        for caller in ["192.0.2.1:1", "[2001:db8::1]:1", "[::ffff:192.0.2.1]:1"] {
            let caller = caller.parse().unwrap();
            assert!(exposes_token(true, false, caller), "{caller}");
            assert!(!exposes_token(true, true, caller), "{caller} with TLS");
            assert!(!exposes_token(false, false, caller), "{caller} with no token to expose");
        }
    }
}
