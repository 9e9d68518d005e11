//! Transports on real loopback sockets.

use std::io::{Read, Write};
use std::sync::mpsc;
use std::time::Instant;

use meridian_cluster::{ClusterFile, LOOPBACK, LocalLayout, PeerTls};
use rustls::ClientConfig;
use tempfile::TempDir;

use super::*;

mod file_versions;
mod names;

const PATIENCE: Duration = Duration::from_secs(60);
const AT_ONCE: Haste = Haste { hurries: true, may_wait: false };
const IN_TURN: Haste = Haste { hurries: false, may_wait: false };

struct Cluster {
    file: ClusterFile,
    _folder: TempDir,
}

impl Cluster {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let mut file = LocalLayout::default().found(folder.path(), 1);
        file.create().unwrap();
        Self { file, _folder: folder }
    }

    fn tls(&self, node: NodeId) -> PeerTls {
        self.file.secrets().unwrap().peer_tls(&self.file.nodes[usize::from(node)].name).unwrap()
    }

    fn credentials(&self, node: NodeId) -> Credentials {
        Credentials::new(&self.file.id, node, Some(self.tls(node)))
    }
}

struct Collect(mpsc::Sender<(Endpoint, u16, Bytes)>);

impl Receiver for Collect {
    fn frame(&self, from: Endpoint, lane: u16, frame: Bytes, _: bool) -> bool {
        self.0.send((from, lane, frame)).is_ok()
    }

    fn answer_about_archive(&self, question: &[u8]) -> io::Result<Vec<u8>> {
        Ok(question.into())
    }

    fn cluster_file(&self) -> io::Result<String> {
        Err(io::ErrorKind::NotFound.into())
    }

    fn export(&self, group: GroupId, out: &mut dyn Duplex) -> io::Result<()> {
        match group {
            0 => Err(io::ErrorKind::NotFound.into()),
            _ => out.write_all(&vec![group as u8; 3 << 20]),
        }
    }
}

struct End {
    transport: Arc<Transport>,
    port: u16,
    received: mpsc::Receiver<(Endpoint, u16, Bytes)>,
}

impl End {
    fn start(credentials: Credentials) -> Self {
        let listener = std::net::TcpListener::bind((LOOPBACK, 0)).unwrap();
        let port = listener.local_addr().unwrap().port();
        let runtime = crate::pace::spawn_runtime("peers".into(), Default::default);
        let (sender, received) = mpsc::channel();
        let peers = peers_at([port; 3], Duration::ZERO);
        let transport = Transport::start(
            runtime.unwrap(),
            (listener, Port::new("peer", 64, meridian_model::limits::TOKEN_BYTES, Arc::default())),
            credentials,
            (peers, Roster::default()),
            SharedPeriod::default(),
            Collect(sender),
        );
        Self { transport: transport.unwrap(), port, received }
    }

    fn send(&self, node: NodeId, payload: impl Into<Bytes>) {
        let (to, frame) = (Endpoint { node, lane: 2 }, payload.into().to_vec());
        self.transport.send(1, &mut [Outgoing { to, frame, direct: true, haste: AT_ONCE }]);
    }

    fn send_any_way(&self, node: NodeId, payload: &'static str) {
        let (to, frame) = (Endpoint { node, lane: 2 }, payload.into());
        self.transport.send(1, &mut [Outgoing { to, frame, direct: false, haste: IN_TURN }]);
    }

    fn next(&self) -> Bytes {
        self.received.recv_timeout(PATIENCE).expect("a frame").2
    }

    /// Sends `payload` again and again until `to` gets it, and returns what it got before that.
    fn reach(&self, to: &End, payload: &'static str) -> Vec<Bytes> {
        let mut before = Vec::new();
        until(payload, || {
            self.send(to.transport.credentials.me, payload);
            before.extend(to.received.try_iter().map(|frame| frame.2));
            before.iter().any(|frame| frame == payload)
        });
        before.into_iter().take_while(|frame| frame != payload).collect()
    }

    fn fetch(&self, group: GroupId, from: NodeId) -> io::Result<Vec<u8>> {
        let (sender, fetched) = mpsc::channel();
        let import = |dial: super::copy::Dial| {
            let mut bytes = Vec::new();
            dial()?.read_to_end(&mut bytes).map(|_| bytes)
        };
        self.transport.fetch(group, from, import, move |copy| sender.send(copy).unwrap());
        fetched.recv_timeout(PATIENCE).expect("every fetch is answered")
    }
}

fn peers_at(ports: [u16; 3], delay: Duration) -> Vec<Peer> {
    let address = |port| Address::new(LOOPBACK, port);
    let peer = |(id, port)| Peer {
        is_revoked: false,
        id,
        name: format!("n{id}"),
        address: address(port),
        lookup: Default::default(),
        delay,
        is_far: false,
        relays: Relays::default(),
    };
    (0..).zip(ports).map(peer).collect()
}

fn pair(cluster: &Cluster, delay: Duration) -> [End; 2] {
    let ends = [0, 1].map(|node| End::start(cluster.credentials(node)));
    for end in &ends {
        end.transport.set_peers(peers_at([ends[0].port, ends[1].port, 1], delay));
    }
    ends
}

fn until(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "never happened: {what}");
        std::thread::sleep(Duration::from_millis(2));
    }
}

#[test]
fn a_frame_that_may_wait_leaves_before_the_next_or_when_it_is_sent_for() {
    let [a, b] = pair(&Cluster::new(), Duration::ZERO);
    a.reach(&b, "hello");
    let hold = |payload: &str| {
        let (to, frame) = (Endpoint { node: 1, lane: 2 }, payload.into());
        let haste = Haste { may_wait: true, ..AT_ONCE };
        a.transport.send(1, &mut [Outgoing { to, frame, direct: true, haste }]);
    };
    let next = || std::iter::repeat_with(|| b.next()).find(|it| it != "hello").unwrap();
    hold("rider");
    a.send(1, "prompt");
    assert_eq!([next(), next()], ["rider", "prompt"]);
    hold("alone");
    a.transport.send_held();
    assert_eq!(next(), "alone");
}

/// The period is so long that a frame which waits for its link's turn does not come.
#[test]
fn across_regions_even_a_direct_frame_waits_for_its_links_turn_unless_one_hurries() {
    let [a, b] = pair(&Cluster::new(), Duration::ZERO);
    a.reach(&b, "hello");
    let between = meridian_time::Span::from_secs(3_600);
    let paced_as = Default::default();
    let rounds = meridian_engine::Rounds {
        paced_as,
        until_next: between,
        between,
        are_across_regions: true,
    };
    a.transport.period.set(meridian_engine::Period(between), Some(rounds), Instant::now());
    a.reach(&b, "first");
    let (to, frame) = (Endpoint { node: 1, lane: 2 }, "patient".into());
    // Or it could join a write that is still to come.
    a.send(1, "last");
    while b.next() != "last" {}
    a.transport.send(1, &mut [Outgoing { to, frame, direct: true, haste: IN_TURN }]);
    assert!(b.received.recv_timeout(Duration::from_millis(20)).is_err());
    a.send(1, "hurried");
    assert_eq!([b.next(), b.next()], ["patient", "hurried"]);
}

#[test]
fn frames_of_any_size_arrive_in_order_with_their_endpoints() {
    let [a, b] = pair(&Cluster::new(), Duration::ZERO);
    assert_eq!(a.transport.connected_peers(), 0);
    let sizes = [1, 100, 6 << 20, 7, 70_000, 8];
    sizes.iter().for_each(|&size| a.send(1, vec![size as u8; size]));
    for size in sizes {
        let expected = (Endpoint { node: 0, lane: 1 }, 2, vec![size as u8; size].into());
        assert!(b.received.recv_timeout(PATIENCE).unwrap() == expected, "the frame of {size}");
    }
    b.send(0, "back");
    assert_eq!(a.next(), "back");
    assert_eq!(
        b.transport.counters.connections.load(Relaxed),
        1,
        "one connection serves both ways"
    );
}

#[test]
fn calls_that_cross_settle_and_never_reorder() {
    let cluster = Cluster::new();
    for _ in 0..20 {
        let [a, b] = pair(&cluster, Duration::ZERO);
        for number in 0..500_u32 {
            a.send(1, number.to_be_bytes().to_vec());
            b.send(0, number.to_be_bytes().to_vec());
        }
        for numbers in [a.reach(&b, "last"), b.reach(&a, "last")] {
            assert!(numbers.is_sorted_by(|earlier, later| earlier < later));
        }
    }
}

/// Forwards connections to `port`. Raising the number makes those already open swallow everything.
fn relay(port: u16) -> (u16, Arc<AtomicU64>) {
    let listener = std::net::TcpListener::bind((LOOPBACK, 0)).unwrap();
    let handle = (listener.local_addr().unwrap().port(), Arc::new(AtomicU64::new(0)));
    let era = handle.1.clone();
    std::thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let (far, born) =
                (std::net::TcpStream::connect((LOOPBACK, port)).unwrap(), era.load(Relaxed));
            for (mut from, mut to) in
                [(near.try_clone().unwrap(), far.try_clone().unwrap()), (far, near)]
            {
                let (era, mut bytes) = (era.clone(), [0; 4_096]);
                std::thread::spawn(move || {
                    while let Ok(count @ 1..) = from.read(&mut bytes) {
                        if era.load(Relaxed) == born && to.write_all(&bytes[..count]).is_err() {
                            break;
                        }
                    }
                });
            }
        }
    });
    handle
}

#[test]
fn a_connection_that_goes_silent_is_replaced_and_a_one_way_one_is_kept() {
    let [a, b] = pair(&Cluster::new(), Duration::ZERO);
    let (port, era) = relay(b.port);
    a.transport.set_peers(peers_at([a.port, port, 1], Duration::ZERO));
    a.reach(&b, "before");
    let heard = || a.transport.counters.bytes_received.load(Relaxed);
    until("a sign of life", || heard() > 0);

    era.fetch_add(1, Relaxed);
    a.reach(&b, "after");
    assert!(a.transport.counters.connections.load(Relaxed) >= 2);
    b.reach(&a, "and back");
}

#[test]
fn a_peer_that_takes_nothing_costs_bounded_memory() {
    let a = End::start(Cluster::new().credentials(0));
    let deaf = std::net::TcpListener::bind((LOOPBACK, 0)).unwrap();
    a.transport.set_peers(peers_at([deaf.local_addr().unwrap().port(); 3], Duration::ZERO));
    let megabyte = Bytes::from(vec![0; 1 << 20]);
    (0..200).for_each(|_| a.send(1, megabyte.clone()));
    assert!(a.transport.counters.frames_dropped.load(Relaxed) > 100);
}

#[test]
fn cuts_drop_frames_one_way_until_healed() {
    let [a, b] = pair(&Cluster::new(), Duration::ZERO);
    a.transport.set_faults(&[1], &[], Duration::ZERO);
    a.send(1, "not sent");
    b.reach(&a, "still heard");
    assert!(a.fetch(1, 1).is_err());

    a.transport.set_faults(&[], &[], Duration::ZERO);
    b.transport.set_faults(&[], &[0], Duration::ZERO);
    a.send(1, "not received");
    until("the drop", || b.transport.counters.frames_dropped.load(Relaxed) == 1);

    b.transport.set_faults(&[], &[], Duration::ZERO);
    assert_eq!(a.reach(&b, "healed"), Vec::<Bytes>::new());
}

#[test]
fn simulated_distance_delays_frames_and_keeps_their_order() {
    let delay = Duration::from_millis(30);
    let [a, b] = pair(&Cluster::new(), delay);
    let sent = Instant::now();
    (0..=u8::MAX).for_each(|number| a.send(1, vec![number]));
    for number in 0..=u8::MAX {
        assert_eq!(b.next(), vec![number]);
        assert!(sent.elapsed() >= delay);
    }
}

#[test]
fn an_injected_delay_outlasts_a_cut_that_is_added() {
    let ([a, b], delay) = (pair(&Cluster::new(), Duration::ZERO), Duration::from_millis(200));
    a.reach(&b, "connected");
    a.transport.add_faults(&[], &[], delay);
    a.transport.add_faults(&[2], &[2], Duration::ZERO);
    let sent = Instant::now();
    a.reach(&b, "late");
    assert!(sent.elapsed() >= delay);
}

#[test]
fn a_copy_arrives_whole_or_fails() {
    let [a, _b] = pair(&Cluster::new(), Duration::ZERO);
    assert!(a.fetch(7, 1).unwrap() == vec![7; 3 << 20]);
    assert!(a.fetch(0, 1).is_err(), "a copy that the peer gave up on looked complete");
    assert!(a.fetch(7, 2).is_err(), "nothing listens there");
    assert!(a.fetch(7, 9).is_err(), "there is no such node");
}

#[test]
fn strangers_get_neither_a_frame_in_nor_a_copy_out() {
    let (ours, theirs) = (Cluster::new(), Cluster::new());
    let id = &ours.file.id;
    // These two trust our authority, so that it is we who must do the refusing.
    let presenting = |certificate| {
        let mut client = ClientConfig::clone(&ours.tls(1).client);
        client.client_auth_cert_resolver = certificate;
        Some(PeerTls { client: Arc::new(client), ..ours.tls(1) })
    };
    let no_certificate = ours.file.secrets().unwrap().api_client_tls().unwrap();
    let strangers = [
        ("another cluster", theirs.credentials(1)),
        ("no TLS", Credentials::new(id, 1, None)),
        (
            "no certificate",
            Credentials::new(id, 1, presenting(no_certificate.client_auth_cert_resolver)),
        ),
        (
            "another authority's certificate",
            Credentials::new(
                id,
                1,
                presenting(theirs.tls(1).client.client_auth_cert_resolver.clone()),
            ),
        ),
        ("another node's certificate", Credentials::new(id, 1, Some(ours.tls(2)))),
        (
            "our keys but another cluster's id",
            Credentials::new(&theirs.file.id, 1, Some(ours.tls(1))),
        ),
    ];
    for (who, credentials) in strangers {
        assert_refused(who, &End::start(ours.credentials(0)), credentials);
    }
    let keyless = End::start(Credentials::new(id, 0, None));
    assert_refused("another keyless cluster", &keyless, Credentials::new(&theirs.file.id, 1, None));
}

fn assert_refused(who: &str, node: &End, credentials: Credentials) {
    let stranger = End::start(credentials);
    stranger.transport.set_peers(peers_at([node.port; 3], Duration::ZERO));
    stranger.send(0, "let me in");
    until(who, || node.transport.counters.callers_refused.load(Relaxed) > 0);
    assert!(stranger.fetch(7, 0).is_err(), "{who}");
    assert!(node.received.try_recv().is_err(), "{who}");
    assert_eq!(node.transport.counters.connections.load(Relaxed), 0, "{who}");
}

/// Three nodes, of which the first and the last reach each other through the middle one.
fn in_a_line(cluster: &Cluster) -> [End; 3] {
    lined_up([0, 1, 2].map(|node| End::start(cluster.credentials(node))))
}

/// From now on the outer two may call the middle one unasked, as they check their relay.
fn lined_up(ends: [End; 3]) -> [End; 3] {
    for (node, end) in ends.iter().enumerate() {
        let mut peers = peers_at(ends.each_ref().map(|end| end.port), Duration::ZERO);
        peers[2 - node].relays.usual = [None, Some(1).filter(|_| node != 1)];
        end.transport.set_peers(peers);
    }
    ends
}

#[test]
fn a_relayed_frame_names_its_sender_and_skips_the_relays_lanes() {
    let [a, b, c] = in_a_line(&Cluster::new());
    a.send_any_way(2, "relayed");
    let expected = (Endpoint { node: 0, lane: 1 }, 2, "relayed".into());
    assert_eq!(c.received.recv_timeout(PATIENCE).unwrap(), expected);
    assert_eq!(b.transport.counters.frames_relayed.load(Relaxed), 1);
    assert!(a.transport.slot(2).link.get().is_none() && b.received.try_recv().is_err());
}

#[test]
fn a_direct_frame_gets_both_ends_round_a_relay_that_loses_everything() {
    let [a, b, c] = in_a_line(&Cluster::new());
    b.transport.set_faults(&[], &[0, 2], Duration::ZERO);
    until("an answer", || {
        a.send(2, "question");
        c.received.try_iter().for_each(|_| c.send_any_way(0, "answer"));
        a.received.try_recv().is_ok()
    });
}

#[test]
fn frames_keep_to_the_relay_while_a_direct_call_goes_unanswered() {
    let [a, b, c] = in_a_line(&Cluster::new());
    let deaf = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut peers = peers_at([a.port, b.port, deaf.local_addr().unwrap().port()], Duration::ZERO);
    peers[2].relays.usual = [Some(1), None];
    a.transport.set_peers(peers);
    a.send(2, "direct");
    a.send_any_way(2, "relayed");
    assert_eq!(c.next(), "relayed");
}

#[test]
fn a_relay_that_cannot_be_reached_is_passed_over() {
    let [a, _, c] = in_a_line(&Cluster::new());
    let mut peers = peers_at([a.port, 1, c.port], Duration::ZERO);
    peers[2].relays.usual = [Some(1), None];
    a.transport.set_peers(peers);
    until("a frame", || {
        a.send_any_way(2, "round");
        c.received.try_recv().is_ok()
    });
}

#[test]
fn frames_go_round_a_link_that_goes_silent_and_come_back_to_it() {
    let cluster = Cluster::new();
    let [a, b, c] = [0, 1, 2].map(|node| End::start(cluster.credentials(node)));
    let (ports, (port, era)) = ([a.port, b.port, c.port], relay(c.port));
    b.transport.set_peers(peers_at(ports, Duration::ZERO));
    a.transport.set_peers(peers_at([a.port, b.port, port], Duration::ZERO));
    a.reach(&b, "a neighbour");
    a.reach(&c, "before");

    // The connection stalls, and no call is answered.
    let deaf = std::net::TcpListener::bind((LOOPBACK, 0)).unwrap();
    let deaf_port = deaf.local_addr().unwrap().port();
    a.transport.set_peers(peers_at([a.port, b.port, deaf_port], Duration::ZERO));
    c.transport.set_peers(peers_at([deaf_port, b.port, c.port], Duration::ZERO));
    era.fetch_add(1, Relaxed);
    a.reach(&c, "round");
    c.reach(&a, "and back");
    assert!(b.transport.counters.frames_relayed.load(Relaxed) >= 2);
    assert_eq!(a.transport.detours(), [("n2".into(), "n1".into())]);

    a.transport.set_peers(peers_at(ports, Duration::ZERO));
    until("the healed link", || {
        a.transport.detours().is_empty() && c.transport.detours().is_empty()
    });
}
