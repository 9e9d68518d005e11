//! Carries the cluster file over the peer port. A node stamps nothing by a peer that has announced a revocation until it
//! has seen that peer's file, so the file must be able to come the way that the announcement did.

use std::io::{self, Read, Write};
use std::sync::Arc;

use meridian_api::MESSAGE_BYTES_MAX;
use meridian_model::NodeId;

use super::Transport;
use super::wire::{Hello, Purpose};
use crate::port::Connection;

impl Transport {
    /// Blocks.
    pub fn fetch_cluster_file(self: &Arc<Self>, peer: NodeId) -> io::Result<String> {
        let mut stream = self.runtime.block_on(self.dial(peer, Purpose::ClusterFile))?;
        let mut length = [0; 4];
        stream.read_exact(&mut length)?;
        let length = u32::from_le_bytes(length) as usize;
        if length > MESSAGE_BYTES_MAX {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        let mut text = vec![0; length];
        stream.read_exact(&mut text)?;
        String::from_utf8(text).map_err(io::Error::other)
    }

    pub(super) fn serve_cluster_file(self: &Arc<Self>, hello: Hello, connection: Connection) {
        let Ok(turn) = self.copies.files.clone().try_acquire_owned() else { return };
        let this = self.clone();
        self.runtime.spawn_blocking(move || {
            // The caller asks again.
            let _ = this.serve(hello, connection, |stream| {
                let text = this.receiver.cluster_file()?;
                stream.write_all(&(text.len() as u32).to_le_bytes())?;
                stream.write_all(text.as_bytes())
            });
            drop(turn);
        });
    }
}
