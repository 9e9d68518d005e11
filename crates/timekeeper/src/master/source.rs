//! The thread that reads a master's source of time, and tells the master what that says.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;

use meridian_clock::agreement::{Agreement, agree};
use meridian_clock::follower::Follower;
use meridian_clock::{Drift, Estimate};
use meridian_cluster::PtpDevice;
use meridian_time::{Monotonic, Span};

use super::Shared;
use crate::TimeSource;
use crate::clock::socket_for;
use crate::os::worker::{Bell, Worker};
use crate::os::{self, counter::raw_counter};
use crate::ptp::PtpClock;

/// Between two requests to a real source, the bound grows by about 0.1 ms.
const SOURCE_POLL: Span = Span::from_millis(500);
/// For sources that limit nobody's rate.
const NEAR_POLL: Span = Span::from_millis(50);
/// A silent server's name is looked up again after so long.
const LOOKUP_PERIOD: Span = Span::from_secs(2);
/// A flood of datagrams must not keep requests from leaving.
const DATAGRAMS_PER_TURN: usize = 64;

#[derive(Clone, Debug, PartialEq)]
pub enum Upstream {
    /// The masters keep time among themselves.
    Nothing,
    /// Most of them outvote the rest.
    References(Vec<TimeSource>),
    Ntp(TimeSource),
    Ptp(PtpDevice),
}

impl Upstream {
    /// The thread runs until the result is dropped.
    pub(super) fn follow(self, shared: Shared) -> io::Result<Option<Worker>> {
        let (servers, poll) = match self {
            Self::Nothing => return Ok(None),
            Self::References(all) => (all, NEAR_POLL),
            Self::Ntp(server) => (vec![server], SOURCE_POLL),
            Self::Ptp(options) => {
                let device = PtpClock::open(options)?;
                return Worker::spawn("source", move |bell| read(&device, &shared, bell)).map(Some);
            }
        };
        Worker::spawn("source", move |bell| ask(&servers, poll, &shared, bell)).map(Some)
    }
}

fn read(device: &PtpClock, shared: &Shared, bell: &Bell) {
    let mut has_failed = false;
    while !bell.stopping() {
        match device.estimate() {
            Ok(estimate) => {
                has_failed = false;
                shared.hear_source(estimate);
            }
            Err(error) if !std::mem::replace(&mut has_failed, true) => {
                tracing::warn!(%error, "cannot read the PTP clock");
            }
            Err(_) => {}
        }
        bell.wait(None, NEAR_POLL);
    }
}

struct Server<'a> {
    source: &'a TimeSource,
    address: Option<SocketAddr>,
    follower: Follower,
    /// As it was last logged.
    restraint: Option<String>,
    /// On the raw counter, as all that this thread measures.
    newest: Option<Estimate>,
}

fn ask(sources: &[TimeSource], poll: Span, shared: &Shared, bell: &Bell) {
    let server = |source| {
        let follower = Follower::new(TimeSource::clone(source).key, poll, os::random());
        Server { source, address: None, follower, restraint: None, newest: None }
    };
    let mut servers: Vec<_> = sources.iter().map(server).collect();
    let (mut socket, mut next_lookup) = (None, Monotonic::ZERO);
    while !bell.stopping() {
        if raw_counter() >= next_lookup {
            if look_up(&mut servers) || socket.is_none() {
                let opened = socket_for(&Vec::from_iter(servers.iter().map(|it| it.address)));
                socket = opened
                    .inspect_err(|error| tracing::warn!(%error, "no socket can reach the source"))
                    .ok();
            }
            for Server { source, follower, restraint, .. } in &mut servers {
                if std::mem::replace(restraint, follower.restraint()) != *restraint {
                    restraint
                        .iter()
                        .for_each(|it| tracing::warn!("the source {} {it}", source.name));
                }
            }
            next_lookup = raw_counter() + LOOKUP_PERIOD;
        }
        let Some(socket) = &mut socket else {
            bell.wait(None, LOOKUP_PERIOD);
            continue;
        };
        for server in &mut servers {
            if let Some((request, to)) =
                server.follower.poll_transmit(raw_counter()).zip(server.address)
            {
                socket.send(&request, to);
            }
        }
        for arrival in std::iter::from_fn(|| socket.receive()).take(DATAGRAMS_PER_TURN) {
            if let Some(server) = servers.iter_mut().find(|it| it.address == Some(arrival.from))
                && let Some(estimate) = server.follower.receive(arrival.bytes(), arrival.at)
            {
                server.newest = Some(estimate);
                agreed(&servers, arrival.at, poll).inspect(|&it| shared.hear_source(it));
            }
        }
        let due = servers.iter().map(|it| it.follower.next_deadline()).fold(next_lookup, Ord::min);
        bell.wait(Some(socket.as_fd()), due - raw_counter());
    }
}

/// Returns whether any silent server has moved.
fn look_up(servers: &mut [Server]) -> bool {
    let mut has_moved = false;
    for server in servers {
        if server.newest.is_none_or(|it| raw_counter() - it.at > LOOKUP_PERIOD)
            && let Ok(address) = server.source.address.resolve()
        {
            has_moved |= server.address.replace(address) != Some(address);
        }
    }
    has_moved
}

/// What the servers have said lately, if fewer than half of all are wrong.
fn agreed(servers: &[Server], at: Monotonic, poll: Span) -> Option<Estimate> {
    let fresh = servers.iter().filter_map(|it| it.newest).filter(|it| at - it.at < poll * 4);
    let heard: Vec<_> = fresh.map(|it| it.project(at)).collect();
    match agree(&heard, (servers.len() - 1) / 2) {
        Agreement::Within(interval) => Some(Estimate { at, interval, drift: Drift::UNDER_SERVERS }),
        Agreement::TooFew | Agreement::Impossible => None,
    }
}
