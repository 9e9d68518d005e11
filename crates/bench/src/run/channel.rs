//! One caller's connection, and the task that does its I/O.

use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use meridian_http2::{Client, Deframer, Response, hpack};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::{mpsc, oneshot};

const READ_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, Debug)]
pub(super) enum Method {
    Now,
    Transfer,
    Apply,
    Balances,
}

/// For each method, the headers of a connection's first call and of its later ones.
pub(super) struct Heads([[Vec<u8>; 2]; 4]);

impl Heads {
    /// They are compressed as tonic's client does it. The path and the token are sent with every
    /// call, in Huffman's code, and the rest goes into the node's table.
    pub fn new(pseudo: &[(&str, String)], others: &[(&str, String)]) -> Self {
        let is_kept = |name| !matches!(name, ":path" | "authorization");
        Self([Method::Now, Method::Transfer, Method::Apply, Method::Balances].map(|method| {
            let path = [(":path", format!("/meridian.v1.Ledger/{method:?}"))];
            let fields = [pseudo, &path, others].concat();
            let [mut first, mut later] = Default::default();
            for (at, &(name, ref value)) in fields.iter().enumerate() {
                let newer = fields[at + 1..].iter().filter(|it| is_kept(it.0)).count();
                hpack::put_coded(&mut first, name, value.as_bytes(), is_kept(name));
                match is_kept(name) {
                    true => hpack::put_kept(&mut later, newer),
                    false => hpack::put_coded(&mut later, name, value.as_bytes(), false),
                }
            }
            [first, later]
        }))
    }
}

type Call = (Method, Bytes, oneshot::Sender<Response>);

/// The connection closes when the last clone is dropped.
#[derive(Clone)]
pub(super) struct Channel(mpsc::UnboundedSender<Call>);

impl Channel {
    pub fn new(
        socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        heads: Arc<Heads>,
    ) -> Self {
        let (sender, calls) = mpsc::unbounded_channel();
        let (http, deframer) = (Client::default(), Deframer::for_client());
        let mut task =
            Task { socket, calls, heads, http, deframer, has_called: false, is_flushed: true };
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
    heads: Arc<Heads>,
    http: Client<oneshot::Sender<Response>>,
    deframer: Deframer,
    has_called: bool,
    is_flushed: bool,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Task<S> {
    fn poll(&mut self, context: &mut Context) -> Poll<anyhow::Result<()>> {
        while let Poll::Ready(call) = self.calls.poll_recv(context) {
            let Some((method, body, respond)) = call else { return Poll::Ready(Ok(())) };
            let is_later = std::mem::replace(&mut self.has_called, true);
            self.http.call(
                respond,
                self.heads.0[method as usize][usize::from(is_later)].clone(),
                body,
            );
        }
        let mut room = [MaybeUninit::uninit(); READ_BYTES];
        let mut read = ReadBuf::uninit(&mut room);
        while Pin::new(&mut self.socket).poll_read(context, &mut read)?.is_ready() {
            if read.filled().is_empty() {
                return Poll::Ready(Ok(()));
            }
            self.deframer.feed(read.filled(), |frame| {
                if let Some((respond, response)) = self.http.receive(frame)? {
                    // The call may have been given up.
                    let _ = respond.send(response);
                }
                Ok(())
            })?;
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
