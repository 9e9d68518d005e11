//! What a node's three ports have in common: they accept anyone, and nobody can use them up.
//!
//! A connection is a *stranger* until it has shown a token or a certificate. Strangers are served by
//! the thread that accepts them, which carries no payments, and get little time and few bytes.
//! After that a connection may move to another thread, and its memory counts against its token.
//!
//! The numbers are in [`meridian_model::limits`], and the rules in [`places`], [`turns`], [`screen`] and [`usage`].

mod arrival;
pub mod congestion;
pub mod crowding;
mod places;
mod refusals;
mod screen;
mod socket;
mod turns;
mod usage;

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::{Duration, Instant};

use bytes::Bytes;
use meridian_cluster::Role;
use meridian_model::limits::{self, Limit};
use parking_lot::Mutex;
use rustix::event::PollFlags;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use places::{Key, Places};
pub use places::{TokenId, heaviest};
pub use refusals::Refusals;
use screen::{Fingerprint, Queued, Screen};
pub use socket::{Connection, Socket, adopt, buffered, exposes_token, secure};
use turns::{Origin, Stage, Turns};
use usage::Usage;

/// An honest caller at a flood's address may wait for so many handshakes.
const QUEUE_MAX: usize = 1_024;

pub struct Ports {
    pub api: Arc<Port>,
    pub http: Arc<Port>,
    pub peer: Arc<Port>,
    pub refusals: Arc<Refusals>,
}

impl Ports {
    pub fn new(places: limits::Ports, token_bytes_max: usize) -> Self {
        let refusals = Arc::new(Refusals::default());
        let port = |name, places| Port::new(name, places, token_bytes_max, refusals.clone());
        let (api, http) = (port("api", places.api), port("http", places.http));
        Self { api, http, peer: port("peer", places.peer), refusals }
    }
}

pub struct Port {
    pub name: &'static str,
    places: Mutex<Places<Arc<Place>>>,
    /// The strangers that are costly have one of these places too.
    costly: Mutex<Places<Arc<Place>>>,
    turns: Turns,
    /// How many from one familiar address may wait to be greeted.
    queue_max: usize,
    descriptors: Arc<Semaphore>,
    /// Indexed by role.
    token_bytes: [AtomicUsize; Role::MAIN.len()],
    token_bytes_max: usize,
    refusals: Arc<Refusals>,
    opened: Instant,
}

/// One connection at a port.
pub struct Place {
    port: Arc<Port>,
    key: Key,
    pub address: SocketAddr,
    /// When it came, a payer or a peer had lately called from its address.
    is_familiar: bool,
    /// Of one that has waited in a queue.
    greeting: OnceLock<Fingerprint>,
    is_stranger: AtomicBool,
    /// The node has sent its side of the handshake.
    is_greeted: AtomicBool,
    is_costly: AtomicBool,
    calls_denied: AtomicU32,
    /// Of the first token that it showed.
    role: OnceLock<Role>,
    token: AtomicU64,
    /// A proxy's connection may carry many.
    last_token: AtomicU64,
    /// The thread that it has moved to.
    home: OnceLock<Arc<Handle>>,
    /// `None` once it is closing, so that no other is closed for what this one is about to free.
    usage: Mutex<Option<Usage>>,
    /// When it last finished a message, in milliseconds since the port opened.
    used_at: AtomicU64,
    /// How long the bytes that were last read had lain in its socket, at least.
    pub waited_millis: AtomicU32,
    closed_for: OnceLock<Limit>,
    closing: Notify,
    /// A stranger has used up its bytes or calls.
    spent: Notify,
}

/// Keeps a place until it is dropped.
pub struct Accepted {
    pub place: Arc<Place>,
    _descriptor: OwnedSemaphorePermit,
}

impl Drop for Accepted {
    fn drop(&mut self) {
        self.place.leave();
    }
}

impl Port {
    pub fn new(
        name: &'static str,
        places: usize,
        token_bytes_max: usize,
        refusals: Arc<Refusals>,
    ) -> Arc<Self> {
        Arc::new(Self {
            name,
            places: Mutex::new(Places::new(places)),
            costly: Mutex::new(Places::new(limits::COSTLY_STRANGERS)),
            turns: Turns::default(),
            queue_max: (places / 4).clamp(2, QUEUE_MAX),
            descriptors: Arc::new(Semaphore::new(places + limits::CLOSING_CONNECTIONS)),
            token_bytes: Default::default(),
            token_bytes_max,
            refusals,
            opened: Instant::now(),
        })
    }

    /// Runs `serve` for each connection. It must end soon after [`Place::closed`] does.
    pub async fn listen<F>(
        self: Arc<Self>,
        listener: TcpListener,
        serve: impl Fn(Socket, Accepted) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = ()> + Send + 'static,
    {
        let (screen, serve) = (Screen::new(listener, self.queue_max), Arc::new(serve));
        // How many have been turned away since the kernel's queue was last seen empty.
        let mut behind = 0;
        for serial in 0.. {
            let next = async {
                (self.descriptors.clone().acquire_owned().await, accept(&screen.listener).await)
            };
            // To turn one away is cheap, so the kernel's queue is emptied before any more are greeted.
            let (descriptor, (stream, address)) = match (1..self.queue_max).contains(&behind) {
                true => tokio::task::coop::unconstrained(next).await,
                false => next.await,
            };
            let key = Key::new(address.ip(), serial);
            let is_familiar = self.places.lock().knows(key.address());
            let origin = Origin { address: key.address(), is_familiar, greeting: None };
            let is_crowded = self.turns.is_crowded(origin);
            let must_queue = is_familiar && (is_crowded || screen.has_queue(origin.address));
            if behind > 0 && !socket::is_ready(&screen.listener, PollFlags::IN) {
                behind = 0;
            }
            // One whose greeting has come already is turned away before it costs more.
            let greeting = must_queue.then(|| socket::fingerprint_of(&stream)).flatten();
            let queued = greeting.and_then(|it| screen.enqueue(origin.address, it));
            if greeting.is_some() && queued.is_none() {
                self.refusals.count(Limit::Strangers, 1, (self.name, address, None));
                behind += 1;
                if behind >= self.queue_max {
                    screen.filter_out(origin.address);
                }
                continue;
            }
            let place = Arc::new(Place {
                port: self.clone(),
                key,
                address,
                is_familiar,
                greeting: OnceLock::new(),
                is_stranger: true.into(),
                is_greeted: false.into(),
                is_costly: false.into(),
                calls_denied: 0.into(),
                role: OnceLock::new(),
                token: 0.into(),
                last_token: 0.into(),
                home: OnceLock::new(),
                usage: Mutex::new(Some(Usage::default())),
                waited_millis: 0.into(),
                used_at: self.millis().into(),
                closed_for: OnceLock::new(),
                closing: Notify::new(),
                spent: Notify::new(),
            });
            let displaced = self.places.lock().arrive(place.key, place.clone());
            displaced.inspect(|stranger| stranger.close(Limit::Strangers));
            let mut socket = Socket::new(stream, place.clone());
            let _descriptor = descriptor.expect("the semaphore is never closed");
            let accepted = Accepted { place: place.clone(), _descriptor };
            let (screen, serve) = (screen.clone(), serve.clone());
            tokio::spawn(async move {
                if must_queue && !place.wait_in_queue(&mut socket, &screen, queued).await {
                    return;
                }
                place.in_turns(Box::pin(serve(socket, accepted))).await;
            });
            if !is_familiar && is_crowded && turns::holds_back(self.millis()) {
                turns::let_lines_move().await;
            }
        }
    }

    /// The connections that are strangers.
    pub fn strangers(&self) -> usize {
        self.places.lock().strangers()
    }

    /// A role's connections, and the memory that they are charged.
    pub fn use_by(&self, role: Role) -> (usize, usize) {
        (self.places.lock().of(role).len(), self.token_bytes[role as usize].load(Relaxed))
    }

    fn millis(&self) -> u64 {
        self.opened.elapsed().as_millis() as u64
    }

    #[cold]
    fn free_memory_of(&self, role: Role) {
        while self.token_bytes[role as usize].load(Relaxed) > self.token_bytes_max {
            let now = self.millis();
            let burden = |place: &&Arc<Place>| place.burden(place.bytes(), now);
            let places = self.places.lock();
            let token = heaviest(places.of(role).map(|it| (it.token(), it.bytes() as u64)));
            let own = places.of(role).filter(|it| Some(it.token()) == token);
            let Some(worst) = own.max_by_key(burden).cloned() else { return };
            drop(places);
            worst.close(Limit::TokenMemory);
        }
    }
}

/// Failures, such as having no file descriptor to spare, pass: they are waited out.
async fn accept(listener: &TcpListener) -> (tokio::net::TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        }
    }
}

impl Place {
    /// The queue moves no faster than handshakes are answered, so that none is buried in its line.
    /// Returns whether it is still to be served. One whose caller has left costs the queue nothing,
    /// and a flood that waits for nothing must soon close what it has opened.
    async fn wait_in_queue(
        &self,
        socket: &mut Socket,
        screen: &Arc<Screen>,
        mut queued: Option<Queued>,
    ) -> bool {
        let turn = async {
            if queued.is_none() {
                let Some(greeting) = socket.fingerprint().await else { return false };
                queued = screen.enqueue(self.key.address(), greeting);
            }
            let Some(queued) = queued else {
                self.close(Limit::Strangers);
                return false;
            };
            self.greeting.get_or_init(|| queued.greeting());
            let _turn = self.port.turns.come_first(self.origin(), Stage::Queued).await;
            let is_wanted = !socket.has_ended();
            if is_wanted {
                turns::let_lines_move().await;
            }
            is_wanted
        };
        tokio::select! {
            is_wanted = turn => is_wanted,
            _ = self.closed() => false,
        }
    }

    /// While it is a stranger, it waits for a turn whenever `work` can go on. One that must close
    /// does not, since a newcomer may be waiting for its descriptor.
    async fn in_turns(self: Arc<Self>, mut work: impl Future<Output = ()> + Unpin) {
        while futures_util::poll!(&mut work).is_pending() {
            futures_util::pending!();
            let stage = match [&self.is_costly, &self.is_greeted].map(|it| it.load(Relaxed)) {
                [true, _] => Stage::Costly,
                [false, true] => Stage::Plain,
                [false, false] => Stage::Greeting,
            };
            let mut turn = pin!(self.port.turns.wait(self.origin(), stage));
            std::future::poll_fn(|context| match self.is_stranger() && self.is_open() {
                true => turn.as_mut().poll(context),
                false => Poll::Ready(()),
            })
            .await;
        }
    }

    fn origin(&self) -> Origin {
        Origin {
            address: self.key.address(),
            is_familiar: self.is_familiar,
            greeting: self.greeting.get().copied(),
        }
    }

    pub fn is_stranger(&self) -> bool {
        self.is_stranger.load(Relaxed)
    }

    pub fn is_open(&self) -> bool {
        self.closed_for.get().is_none()
    }

    /// It has done more than it takes to show a token. Only so many strangers may stay who have.
    pub fn note_costly(self: &Arc<Self>) {
        if self.is_stranger() && !self.is_costly.swap(true, Relaxed) {
            let displaced = self.port.costly.lock().arrive(self.key, self.clone());
            displaced.inspect(|stranger| stranger.close(Limit::Strangers));
        }
    }

    /// A stranger has used up what it may send, and is read no more.
    pub fn note_spent(&self) {
        self.spent.notify_one();
    }

    /// A call has come with a valid token.
    pub fn identify(&self, role: Role, token: TokenId) {
        self.last_token.store(token, Relaxed);
        if self.role.set(role).is_ok() {
            self.token.store(token, Relaxed);
            match role {
                // Its token must not make a flood from its address dearer for payers elsewhere.
                Role::Auditor => self.stop_being_strange(),
                _ => self.trust(),
            }
            let used_at = |place: &Arc<Place>| place.used_at.load(Relaxed);
            let displaced =
                self.port.places.lock().identify(self.key, role, |it| it.token(), used_at);
            displaced.inspect(|idlest| idlest.close(Limit::Connections));
        }
        self.note_use();
    }

    fn token(&self) -> TokenId {
        self.token.load(Relaxed)
    }

    pub fn last_token(&self) -> TokenId {
        self.last_token.load(Relaxed)
    }

    /// A call has come without a valid token.
    pub fn deny(self: &Arc<Self>) {
        self.note_costly();
        self.calls_denied.fetch_add(1, Relaxed);
    }

    /// It is no stranger any more. Unless it has shown a token it is another node of the cluster,
    /// to which no limit applies.
    pub fn trust(&self) {
        self.port.places.lock().remember(self.key.address());
        self.stop_being_strange();
    }

    fn stop_being_strange(&self) {
        self.is_stranger.store(false, Relaxed);
        self.port.costly.lock().leave(self.key);
    }

    pub fn note_use(&self) {
        self.used_at.store(self.port.millis(), Relaxed);
    }

    /// From now on that thread waits for its socket. Only the first call counts.
    pub fn move_to(&self, thread: impl FnOnce() -> Arc<Handle>) {
        self.home.get_or_init(thread);
    }

    pub fn home(&self) -> Option<&Handle> {
        self.home.get().map(|home| &**home)
    }

    /// Counts and logs so many refusals.
    pub fn refuse(&self, limit: Limit, count: usize) {
        let who = (self.port.name, self.address, self.role.get().copied());
        self.port.refusals.count(limit, count, who);
    }

    /// Ends when the connection must, with the reason.
    pub async fn closed(&self) -> Limit {
        let outstayed = async {
            let spent = tokio::time::timeout(limits::STRANGER_TIME, self.spent.notified()).await;
            if spent.is_ok() {
                tokio::time::sleep(limits::STRANGER_GRACE).await;
            }
            if self.is_stranger() {
                self.close(if spent.is_ok() { Limit::StrangerBytes } else { Limit::StrangerTime });
            }
        };
        let mut closing = pin!(self.closing.notified());
        tokio::select! {
            () = &mut closing => {}
            () = outstayed => closing.await,
        }
        *self.closed_for.get().expect("it is set before the notice")
    }

    fn close(&self, limit: Limit) {
        self.leave();
        if self.closed_for.set(limit).is_ok() {
            self.refuse(limit, 1);
            self.closing.notify_one();
        }
    }

    fn leave(&self) {
        self.port.places.lock().leave(self.key);
        self.port.costly.lock().leave(self.key);
        if let (Some(usage), Some(&role)) = (self.usage.lock().take(), self.role.get()) {
            self.port.token_bytes[role as usize].fetch_sub(usage.bytes(), Relaxed);
        }
    }

    fn bytes(&self) -> usize {
        self.usage.lock().as_ref().map_or(0, Usage::bytes)
    }

    /// Memory that has long stood still counts for more, so a busy honest connection outlasts a
    /// crowd of smaller ones that do nothing.
    fn burden(&self, bytes: usize, now: u64) -> u64 {
        bytes as u64 * (100 + now.saturating_sub(self.used_at.load(Relaxed)).min(1_000))
    }

    /// Whether it may be given so much more memory.
    pub fn has_room_for(&self, bytes: usize) -> bool {
        self.usage.lock().as_ref().is_some_and(|it| it.bytes() + bytes <= limits::ADMITTED_BYTES)
    }

    /// Changes what it is known to use. If it then uses too much it is closed, and if its token
    /// does, some connection is.
    pub fn account(&self, change: impl FnOnce(&mut Usage)) {
        let Some(&role) = self.role.get() else { return };
        let mut guard = self.usage.lock();
        let Some(usage) = &mut *guard else { return };
        let before = usage.bytes();
        change(usage);
        let after = usage.bytes();
        if after != before {
            let growth = after.wrapping_sub(before);
            let total = self.port.token_bytes[role as usize].fetch_add(growth, Relaxed);
            drop(guard);
            if after > limits::CONNECTION_BYTES {
                self.close(Limit::ConnectionMemory);
            } else if after > before && total + growth > self.port.token_bytes_max {
                self.port.free_memory_of(role);
            }
        }
    }

    pub fn charge(self: &Arc<Self>, bytes: usize) -> Charge {
        let mut charge = Charge { place: self.clone(), bytes: 0 };
        charge.set(bytes);
        charge
    }
}

/// Memory that counts against a connection until this is dropped.
pub struct Charge {
    place: Arc<Place>,
    bytes: usize,
}

impl Charge {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn set(&mut self, bytes: usize) {
        let before = std::mem::replace(&mut self.bytes, bytes);
        if before != bytes {
            self.place.account(|usage| usage.charged = usage.charged + bytes - before);
        }
    }

    /// Makes a piece of an answer, which keeps this until it is dropped. That happens when it has
    /// been sent, which may be long after its call has ended.
    pub fn until_sent(self, bytes: impl AsRef<[u8]> + Send + 'static) -> Bytes {
        Bytes::from_owner(Piece { bytes, _charge: self })
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}

struct Piece<B> {
    bytes: B,
    _charge: Charge,
}

impl<B: AsRef<[u8]>> AsRef<[u8]> for Piece<B> {
    fn as_ref(&self) -> &[u8] {
        self.bytes.as_ref()
    }
}

#[cfg(test)]
mod tests;
