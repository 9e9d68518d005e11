//! One caller's connection, and the task that does its I/O.

use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use meridian_http2::{Client, Field, Response};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::{mpsc, oneshot};

const READ_BYTES: usize = 16 << 10;

#[derive(Clone, Copy)]
pub(super) enum Method {
    Now,
    Transfer,
    Apply,
    Balances,
}

impl Method {
    fn path(self) -> &'static str {
        match self {
            Self::Now => "/meridian.v1.Ledger/Now",
            Self::Transfer => "/meridian.v1.Ledger/Transfer",
            Self::Apply => "/meridian.v1.Ledger/Apply",
            Self::Balances => "/meridian.v1.Ledger/Balances",
        }
    }
}

/// Those of every call, which follow its path.
pub(super) type Headers = Arc<[(&'static str, String)]>;

type Call = (Method, Bytes, oneshot::Sender<Response>);

/// The connection closes when the last clone is dropped.
#[derive(Clone)]
pub(super) struct Channel(mpsc::UnboundedSender<Call>);

impl Channel {
    pub fn new(
        socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        headers: Headers,
    ) -> Self {
        let (sender, calls) = mpsc::unbounded_channel();
        let mut task = Task { socket, calls, headers, http: Client::default(), is_flushed: true };
        tokio::spawn(std::future::poll_fn(move |context| task.poll(context)));
        Self(sender)
    }

    /// `None` if the connection has ended.
    pub async fn call(&self, method: Method, body: Bytes) -> Option<Response> {
        let (respond, response) = oneshot::channel();
        self.0.send((method, body, respond)).ok()?;
        response.await.ok()
    }
}

struct Task<S> {
    socket: S,
    calls: mpsc::UnboundedReceiver<Call>,
    headers: Headers,
    http: Client<oneshot::Sender<Response>>,
    is_flushed: bool,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Task<S> {
    fn poll(&mut self, context: &mut Context) -> Poll<anyhow::Result<()>> {
        while let Poll::Ready(call) = self.calls.poll_recv(context) {
            let Some((method, body, respond)) = call else { return Poll::Ready(Ok(())) };
            let path: Field = (":path", method.path().as_bytes());
            let others = self.headers.iter().map(|(name, value)| (*name, value.as_bytes()));
            self.http.call(respond, &Vec::from_iter([path].into_iter().chain(others)), body)?;
        }
        let mut room = [MaybeUninit::uninit(); READ_BYTES];
        let mut read = ReadBuf::uninit(&mut room);
        while Pin::new(&mut self.socket).poll_read(context, &mut read)?.is_ready() {
            if read.filled().is_empty() {
                return Poll::Ready(Ok(()));
            }
            for (respond, response) in self.http.receive(read.filled())? {
                // The call may have been given up.
                let _ = respond.send(response);
            }
            read.clear();
        }
        let out = self.http.output()?;
        while !out.is_empty() {
            let written = ready!(Pin::new(&mut self.socket).poll_write(context, out))?;
            if written == 0 {
                return Poll::Ready(Ok(()));
            }
            out.drain(..written);
            self.is_flushed = false;
        }
        if !self.is_flushed {
            ready!(Pin::new(&mut self.socket).poll_flush(context))?;
            self.is_flushed = true;
        }
        Poll::Pending
    }
}
