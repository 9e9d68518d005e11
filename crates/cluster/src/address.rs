//! Where others reach a process, which need not be where it listens.

use std::fmt;
use std::net::{IpAddr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// `host:port`, where the host is a DNS name or an IP address.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Address {
    pub host: String,
    pub port: u16,
}

impl Address {
    pub fn new(host: &str, port: u16) -> Self {
        Self { host: host.to_owned(), port }
    }

    /// Blocks on DNS. A name may move, so resolve it again after a connection fails.
    pub fn resolve(&self) -> Result<SocketAddr> {
        let unresolved = |cause| Error::Unresolved { address: self.clone(), cause };
        let found = (self.host.as_str(), self.port).to_socket_addrs().map_err(unresolved)?;
        // Listener and caller must pick the same one of a name's addresses.
        found
            .min_by_key(|address| (address.is_ipv6(), *address))
            .ok_or_else(|| unresolved(std::io::ErrorKind::NotFound.into()))
    }
}

impl FromStr for Address {
    type Err = String;

    fn from_str(text: &str) -> std::result::Result<Self, String> {
        let bad = |why: &str| format!("`{text}` is not an address: {why}");
        let (host, port) = text.rsplit_once(':').ok_or_else(|| bad("write host:port"))?;
        let port = port.parse().ok().filter(|&port| port != 0);
        let port = port.ok_or_else(|| bad("the port must be from 1 to 65535"))?;
        let bracketed = host.strip_prefix('[').and_then(|host| host.strip_suffix(']'));
        let well_formed = match bracketed {
            Some(host) => host.parse::<Ipv6Addr>().is_ok(),
            None => crate::validate::is_plain_name(host),
        };
        if !well_formed {
            return Err(bad("the host must be a DNS name, an IPv4 address or [an IPv6 address]"));
        }
        let host = bracketed.unwrap_or(host);
        if host.parse::<IpAddr>().is_ok_and(|ip| ip.is_unspecified()) {
            return Err(bad("nobody can connect to it; name the host here, and set `bind`"));
        }
        Ok(Self::new(host, port))
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if self.host.contains(':') {
            write!(f, "[{}]:{}", self.host, self.port)
        } else {
            write!(f, "{}:{}", self.host, self.port)
        }
    }
}

impl TryFrom<String> for Address {
    type Error = String;

    fn try_from(text: String) -> std::result::Result<Self, String> {
        text.parse()
    }
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.to_string()
    }
}
