//! A port under a flood of greetings. The flood, the port and the honest caller share one thread, so
//! the flood is as much faster than the port on any machine.

use std::collections::VecDeque;
use std::io::Write;
use std::net::Ipv4Addr;

use rustix::net::{AddressFamily, SocketFlags, SocketType, sockopt};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::AsyncReadExt;
use tokio::task::yield_now;

use super::*;

const HONEST: u8 = 1;
/// Of an honest caller that makes its address familiar, as a peer's does.
const TRUSTED: u8 = 2;
const PLACES: usize = 400;

struct Scene {
    to: SocketAddr,
    /// How many honest callers have been served.
    served: Arc<AtomicUsize>,
    open: VecDeque<std::net::TcpStream>,
    began: Instant,
}

impl Scene {
    fn start() -> Self {
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        rustix::net::listen(&listener, 128).unwrap();
        let (to, served) = (listener.local_addr().unwrap(), Arc::new(AtomicUsize::new(0)));
        let counter = served.clone();
        let serve = move |mut socket: Socket, accepted: Accepted| {
            let served = counter.clone();
            async move {
                tokio::select! {
                    Ok(greeting @ HONEST..) = socket.read_u8() => {
                        (greeting == TRUSTED).then(|| accepted.place.trust());
                        served.fetch_add(1, Relaxed);
                    }
                    _ = accepted.place.closed() => {}
                }
                drop(accepted);
            }
        };
        let port = Port::new("test", PLACES, meridian_model::limits::TOKEN_BYTES, Arc::default());
        tokio::spawn(port.listen(adopt(listener).unwrap(), serve));
        Self { to, served, open: VecDeque::new(), began: Instant::now() }
    }

    /// False if the kernel's queue had no room for it.
    fn greet(&mut self, host: u8, greeting: u8) -> bool {
        let (family, kind) = (AddressFamily::INET, SocketType::STREAM);
        let socket = rustix::net::socket_with(family, kind, SocketFlags::NONBLOCK, None).unwrap();
        sockopt::set_socket_linger(&socket, Some(Duration::ZERO)).unwrap();
        rustix::net::bind(&socket, &SocketAddr::from(([127, 0, 9, host], 0))).unwrap();
        let _under_way = rustix::net::connect(&socket, &self.to);
        let mut stream = std::net::TcpStream::from(socket);
        let is_in = stream.write(&[greeting]).is_ok();
        self.open.extend(is_in.then_some(stream));
        self.open.drain(..self.open.len().saturating_sub(2 * PLACES));
        is_in
    }

    /// For a loop that waits for the port.
    async fn breathe(&self) {
        assert!(self.began.elapsed() < Duration::from_secs(120), "the port never got that far");
        yield_now().await;
    }

    async fn become_familiar(&mut self) {
        while self.served.load(Relaxed) == 0 {
            self.greet(1, TRUSTED);
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    /// The flood fills the kernel's queue before each round of the thread. Now and then an honest caller
    /// from the same address takes a place in it. Returns how many of those came, and how many were served.
    async fn flood(&mut self, rounds: usize) -> [usize; 2] {
        let (before, mut came) = (self.served.load(Relaxed), 0);
        let mut is_due = false;
        for round in 0..rounds {
            is_due |= round % 50 == 49;
            if is_due && self.greet(1, HONEST) {
                (came, is_due) = (came + 1, false);
            }
            (0..48).find(|_| !self.greet(1, 0));
            yield_now().await;
        }
        [came, self.served.load(Relaxed) - before]
    }
}

fn play(story: impl AsyncFnOnce(Scene)) {
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async { story(Scene::start()).await });
}

#[test]
fn a_flood_from_its_own_address_does_not_keep_out_a_caller_that_the_port_has_never_seen() {
    play(async |mut scene| {
        // A few get through by luck. While the flood is held back, nearly all do.
        for _ in 0..40 {
            let [came, served] = scene.flood(500).await;
            if came >= 8 && served > came / 3 * 2 {
                return;
            }
        }
        panic!("the flood was never held back");
    });
}

#[test]
fn a_flood_from_a_payers_address_that_waits_for_nothing_keeps_out_no_other_address() {
    play(async |mut scene| {
        scene.become_familiar().await;
        scene.flood(200).await;
        let (before, mut others) = (scene.served.load(Relaxed), Vec::new());
        let mut turned_away = 0;
        for _ in 0..100 {
            (0..48).for_each(|_| _ = scene.greet(1, 0));
            match scene.greet(2, HONEST) {
                true => others.extend(scene.open.pop_back()),
                false => turned_away += 1,
            }
            yield_now().await;
        }
        assert!(turned_away < 50, "the kernel's queue had no room for {turned_away} of 100");
        // They are served, and once the flood is over its address is let in again.
        while scene.served.load(Relaxed) < before + 100 - turned_away {
            scene.breathe().await;
        }
        while !scene.greet(1, HONEST) {
            scene.breathe().await;
        }
    });
}

#[test]
fn a_greeting_that_waits_behind_a_crowd_is_not_answered_if_its_caller_has_left() {
    play(async |mut scene| {
        scene.become_familiar().await;
        for _ in 0..4 {
            (0..30).for_each(|_| _ = scene.greet(1, 0));
            yield_now().await;
        }
        let before = scene.served.load(Relaxed);
        for _ in 0..20 {
            assert!(scene.greet(1, HONEST));
            scene.open.pop_back().unwrap().shutdown(std::net::Shutdown::Write).unwrap();
        }
        assert!(scene.greet(1, TRUSTED));
        while scene.served.load(Relaxed) == before {
            scene.breathe().await;
        }
        // Otherwise the first that was served could be one that had left.
        for _ in 0..1_000 {
            yield_now().await;
        }
        assert_eq!(scene.served.load(Relaxed), before + 1);
    });
}

#[test]
fn a_flood_that_keeps_its_connections_open_leaves_room_for_callers_at_its_own_address() {
    play(async |mut scene| {
        scene.become_familiar().await;
        scene.flood(200).await;
        let mut turned_away = 0;
        for _ in 0..100 {
            (0..48).for_each(|_| _ = scene.greet(1, 0));
            turned_away += usize::from(!scene.greet(1, HONEST));
            yield_now().await;
        }
        assert!(turned_away < 50, "its own address had no room for {turned_away} of 100");
    });
}

/// Of 50 callers that come one at a time from the address of a flood, each after a random part of a round.
async fn served_amid(scene: &mut Scene, flood: u8) -> usize {
    scene.become_familiar().await;
    let mut served = 0;
    for caller in 0..60 {
        (0..rand::random_range(0..48)).for_each(|_| _ = scene.greet(1, flood));
        while !scene.greet(1, HONEST) {
            scene.breathe().await;
        }
        let own = scene.open.pop_back().unwrap();
        // The port closes one that it has served, and resets one whose greeting it has not read.
        let end = loop {
            (0..48).for_each(|_| _ = scene.greet(1, flood));
            scene.breathe().await;
            match own.peek(&mut [0]).map_err(|it| it.kind()) {
                Err(std::io::ErrorKind::WouldBlock) => {}
                end => break end,
            }
        };
        // The first ten let the flood build up.
        served += usize::from(caller >= 10 && end == Ok(0));
    }
    served
}

#[test]
fn a_flood_keeps_out_no_caller_at_its_own_address_whose_greeting_is_unlike_its_own() {
    play(async |mut scene| assert_eq!(served_amid(&mut scene, 0).await, 50));
}

#[test]
#[should_panic(expected = "a flood of like greetings kept out")]
fn known_bug_a_flood_of_greetings_like_a_callers_own_keeps_it_out_at_their_address() {
    play(async |mut scene| {
        let served = served_amid(&mut scene, HONEST).await;
        assert!(served == 50, "a flood of like greetings kept out {} of 50", 50 - served);
    });
}

#[test]
fn greetings_have_one_fingerprint_only_if_they_offer_the_same_ciphers() {
    let hello = |random: u8, suites: [u8; 4]| {
        let header = [0x16, 3, 1, 2, 0, 1, 0, 1, 0xfc, 3, 3];
        let parts = [&header[..], &[random; 32], &[32], &[random; 32], &[0, 4], &suites, &[random]];
        screen::fingerprint(&parts.concat())
    };
    assert_eq!(hello(1, [0x13, 1, 0x13, 2]), hello(2, [0x13, 1, 0x13, 2]));
    assert_ne!(hello(1, [0x13, 1, 0x13, 2]), hello(1, [0x13, 2, 0x13, 1]));
}

#[test]
fn a_full_queue_keeps_out_new_connections_of_either_family_and_spares_those_that_are_open() {
    play(async |_| {
        for host in ["127.0.0.1", "::1"] {
            // Not every machine has IPv6.
            let Ok(listener) = TcpListener::bind((host, 0)).await else { continue };
            let (to, screen) = (listener.local_addr().unwrap(), Screen::new(listener, 2));
            let connect =
                |millis| std::net::TcpStream::connect_timeout(&to, Duration::from_millis(millis));
            let fill = |address| {
                let address = Key::new(address, 0).address();
                let queued = [(); 2].map(|()| screen.enqueue(address, 0).unwrap());
                screen.filter_out(address);
                queued
            };
            let _others = ["192.0.2.1", "2001:db8::1"].map(|it| fill(it.parse().unwrap()));
            let mut open = connect(60_000).unwrap();
            let full = fill(to.ip());
            assert!(connect(50).is_err(), "{host}");
            open.write_all(&[HONEST]).unwrap();
            assert_eq!(screen.listener.accept().await.unwrap().0.read_u8().await.unwrap(), HONEST);
            drop(full);
            connect(60_000).unwrap();
        }
    });
}

#[test]
fn a_payers_or_an_operators_token_makes_its_address_familiar_and_an_auditors_does_not() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    for (role, is_known) in [(Role::Payer, true), (Role::Operator, true), (Role::Auditor, false)] {
        runtime.block_on(async {
            let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
            let _caller = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let (port, served) = (
                Port::new("test", PLACES, meridian_model::limits::TOKEN_BYTES, Arc::default()),
                Arc::new(Notify::new()),
            );
            let waiter = served.clone();
            let serve = move |_: Socket, accepted: Accepted| {
                let served = served.clone();
                async move {
                    accepted.place.identify(role, 0);
                    drop(accepted);
                    served.notify_one();
                }
            };
            tokio::spawn(port.clone().listen(adopt(listener).unwrap(), serve));
            waiter.notified().await;
            assert_eq!(port.places.lock().knows(Ipv4Addr::LOCALHOST.into()), is_known, "{role:?}");
        });
    }
}
