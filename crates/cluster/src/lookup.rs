//! Finding a name's addresses, however slow the name servers are.
//!
//! A lookup takes 5 s whenever the first name server is down, and a try to connect is given up much
//! sooner. So a lookup outlives the try that began it, and its answer serves the tries that follow.

use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};

use tokio::sync::watch;

use crate::Address;

/// What is known of one address. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct Lookup(watch::Sender<Known>);

#[derive(Debug, Default)]
struct Known {
    /// The last answer. A failure does not replace it.
    found: Vec<SocketAddr>,
    failure: String,
    is_under_way: bool,
}

/// Ends the lookup even if its runtime never runs it.
struct UnderWay(watch::Sender<Known>);

impl Drop for UnderWay {
    fn drop(&mut self) {
        self.0.send_modify(|known| known.is_under_way = false);
    }
}

impl Lookup {
    /// Never empty. It waits only if there has been no answer yet, but always asks again, so a name
    /// that has moved is followed by a later try.
    pub async fn find(&self, address: &Address) -> io::Result<Vec<SocketAddr>> {
        if let Ok(ip) = address.host.parse::<IpAddr>() {
            return Ok(vec![SocketAddr::new(ip, address.port)]);
        }
        if self.0.send_if_modified(|known| !std::mem::replace(&mut known.is_under_way, true)) {
            let (under_way, address) = (UnderWay(self.0.clone()), address.clone());
            tokio::task::spawn_blocking(move || under_way.look_up(&address));
        }
        let mut news = self.0.subscribe();
        let known = news.wait_for(|known| !known.found.is_empty() || !known.is_under_way).await;
        let known = known.expect("we hold a sender");
        match known.found.is_empty() {
            true => Err(io::Error::other(format!("cannot resolve {address}: {}", known.failure))),
            false => Ok(known.found.clone()),
        }
    }
}

impl UnderWay {
    fn look_up(self, address: &Address) {
        let answer = (address.host.as_str(), address.port).to_socket_addrs();
        self.0.send_modify(|known| match answer {
            Ok(found) => known.found = found.collect(),
            Err(error) => known.failure = error.to_string(),
        });
    }
}
