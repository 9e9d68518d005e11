//! What must be known of a call from its path alone, before any of its message is read.

use meridian_cluster::Role;

pub struct Rules {
    /// The weakest token that may make it.
    pub role: Role,
    /// The caller sends any number of messages.
    pub is_stream: bool,
    /// For each byte of its longest message, the bytes that it may keep.
    pub growth: usize,
    /// What it keeps beyond an ordinary call's buffers, whatever it is sent.
    pub bytes: usize,
}

/// The decoder's buffer, and a decoded form that is as large.
const PLAIN: Rules = Rules { role: Role::Auditor, is_stream: false, growth: 2, bytes: 0 };
/// Two bytes can stand for an entry of sixteen in a list. Reflection keeps as many copies.
const LISTS: usize = 9;
/// The descriptions of files that wait for reflection's encoder.
const REFLECTION_BYTES: usize = 128 << 10;

impl Rules {
    pub fn at(path: &str) -> Self {
        match path.rsplit_once('/').map_or("", |(_, method)| method) {
            "Transfer" => Self { role: Role::Payer, ..PLAIN },
            "Exchange" => Self { is_stream: true, ..PLAIN },
            "ServerReflectionInfo" => {
                Self { is_stream: true, growth: LISTS, bytes: REFLECTION_BYTES, ..PLAIN }
            }
            "OpenWallets" | "Release" | "Resume" | "OfferClusterFile" | "VoteOnChange"
            | "CutLinks" | "SickenDisk" => Self { role: Role::Operator, growth: LISTS, ..PLAIN },
            _ => PLAIN,
        }
    }
}
