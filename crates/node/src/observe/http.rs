//! The HTTP port: `/metrics`, the console and two probes. Nothing on it changes anything.
//!
//! With keys, all but the probes want a token, as a bearer token or as the password of basic
//! authentication, which is what makes a browser ask for it. So that the token never crosses a
//! network in the clear, only a caller on this host may leave out TLS.

use std::convert::Infallible;
use std::sync::Arc;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::header::{self, HeaderValue};
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use meridian_backup::Location;
use tokio::net::TcpListener;

use super::backup::BackupWatch;
use super::console::{self, Console};
use super::metrics;
use crate::Node;
use crate::port::{self, Accepted, Place, Socket, exposes_token};
use crate::service::ConsoleReads;

/// Of a request's head, and of answers that wait to be sent.
const BUFFER_BYTES: usize = 32 << 10;
const TEXT: &str = "text/plain; charset=utf-8";

type Response = hyper::Response<Bytes>;

struct Site {
    node: Arc<Node>,
    console: Console,
    reads: ConsoleReads,
}

pub async fn listen(
    node: Arc<Node>,
    listener: TcpListener,
    backup: Option<Location>,
    reads: ConsoleReads,
) {
    let port = node.ports.http.clone();
    let site = Arc::new(Site { node, reads, console: Console::new(backup.map(BackupWatch::new)) });
    let serve = move |socket, accepted: Accepted| {
        let site = site.clone();
        async move {
            let place = &accepted.place;
            tokio::select! {
                served = site.serve(socket, place) => if let Err(error) = served {
                    tracing::debug!(address = %place.address, %error, "an HTTP connection failed");
                },
                _counted_and_logged = place.closed() => {}
            }
            drop(accepted);
        }
    };
    port.listen(listener, serve).await;
}

impl Site {
    async fn serve(&self, socket: Socket, place: &Arc<Place>) -> anyhow::Result<()> {
        let secured = port::secure(socket, self.node.keys().map(|it| it.http.clone())).await?;
        let exposed = exposes_token(self.node.keys.is_some(), secured.is_encrypted, place.address);
        let connection = TokioIo::new(secured.connection);
        let service = hyper::service::service_fn(|request| async move {
            let response = match request.uri().path() {
                "/livez" => respond(StatusCode::OK, TEXT, "alive\n"),
                "/readyz" if self.node.was_serving_lately().await => {
                    respond(StatusCode::OK, TEXT, "ready\n")
                }
                "/readyz" => respond(StatusCode::SERVICE_UNAVAILABLE, TEXT, "not ready\n"),
                _ if exposed => {
                    respond(StatusCode::FORBIDDEN, TEXT, "use https:// from another host\n")
                }
                _ => self.answer(request, place).await,
            };
            let charged = |page: Bytes| Full::new(place.charge(page.len()).until_sent(page));
            Ok::<_, Infallible>(response.map(charged))
        });
        let mut http = hyper::server::conn::http1::Builder::new();
        http.timer(TokioTimer::new()).max_buf_size(BUFFER_BYTES);
        Ok(http.serve_connection(connection, service).await?)
    }

    async fn answer(&self, request: Request<Incoming>, place: &Arc<Place>) -> Response {
        let token = request.headers().get(header::AUTHORIZATION).and_then(token_of);
        self.node.expire_due_tokens();
        let permit = match self.node.access.permit_for(token.as_deref()) {
            Ok(permit) => permit,
            Err(why) => {
                place.deny();
                let mut response = respond(StatusCode::UNAUTHORIZED, TEXT, format!("{why}\n"));
                let challenge = "Basic realm=\"Meridian: the password is the auditor's token\"";
                response
                    .headers_mut()
                    .insert(header::WWW_AUTHENTICATE, HeaderValue::from_static(challenge));
                return response;
            }
        };
        place.identify(permit.role.budget(), permit.id);
        if request.method() != Method::GET {
            return respond(StatusCode::METHOD_NOT_ALLOWED, TEXT, "this port is read-only\n");
        }
        let ok = StatusCode::OK;
        match request.uri().path() {
            "/metrics" | "/overview.json" if !permit.may_see(crate::service::Fact::Cluster) => {
                respond(
                    StatusCode::FORBIDDEN,
                    TEXT,
                    "this token may read only some wallets: try /find\n",
                )
            }
            "/metrics" => {
                let page = metrics::render(&self.node, self.console.backup.as_ref()).await;
                respond(ok, "text/plain; version=0.0.4", page)
            }
            "/" => respond(ok, "text/html; charset=utf-8", console::PAGE),
            "/console.css" => respond(ok, "text/css; charset=utf-8", console::STYLE),
            "/console.js" => respond(ok, "text/javascript; charset=utf-8", console::SCRIPT),
            "/find" => respond(ok, "text/html; charset=utf-8", console::FIND_PAGE),
            "/find.js" => respond(ok, "text/javascript; charset=utf-8", console::FIND_SCRIPT),
            path if path.starts_with(meridian_rest::PREFIX) => {
                let target = request.uri().path_and_query().map_or(path, |it| it.as_str());
                self.reads.get(target, permit, place).await
            }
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

fn token_of(authorization: &HeaderValue) -> Option<Vec<u8>> {
    let (scheme, rest) = authorization.to_str().ok()?.split_once(' ')?;
    match (&*scheme.to_ascii_lowercase(), rest) {
        ("bearer", token) => Some(token.into()),
        ("basic", encoded) => {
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
        .body(body.into())
        .expect("the headers are constants")
}
