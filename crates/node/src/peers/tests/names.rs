//! Peers whose addresses are names, while lookups are slow.

use tokio::runtime::{Builder, Runtime};

use super::*;

/// Lookups run on its only blocking thread, so to keep that busy makes them slow.
fn runtime() -> Runtime {
    Builder::new_current_thread().enable_all().max_blocking_threads(1).build().unwrap()
}

#[test]
fn a_peer_is_reached_although_the_lookup_of_its_name_is_slow() {
    let listener = std::net::TcpListener::bind((LOOPBACK, 0)).unwrap();
    let mut peer = peers_at([listener.local_addr().unwrap().port(); 3], Duration::ZERO).remove(0);
    peer.address.host = "localhost".into();
    runtime().block_on(async {
        let (release, held) = mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || held.recv());
        let mut connecting = std::pin::pin!(handshake::connect(&peer));
        let early = tokio::time::timeout(Duration::from_secs(2), &mut connecting).await;
        drop(release);
        assert!(early.is_err(), "a slow lookup was given up");
        connecting.await.unwrap();

        // The next lookup never ends, and nobody waits for it.
        let (_release, held) = mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || held.recv());
        tokio::time::timeout(PATIENCE, handshake::connect(&peer)).await.unwrap().unwrap();
    });
}
