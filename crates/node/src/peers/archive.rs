//! Carries one question about the archive and its answer, on a connection and a thread of their own.

use std::io::{self, Read, Write};
use std::sync::Arc;

use meridian_model::NodeId;

use super::Transport;
use super::wire::{Hello, Purpose};
use crate::port::Connection;

fn send(stream: &mut impl Write, message: &[u8]) -> io::Result<()> {
    let length = u16::try_from(message.len()).map_err(io::Error::other)?;
    stream.write_all(&[&length.to_le_bytes(), message].concat())?;
    stream.flush()
}

fn receive(stream: &mut impl Read) -> io::Result<Vec<u8>> {
    let mut length = [0; 2];
    stream.read_exact(&mut length)?;
    let mut message = vec![0; u16::from_le_bytes(length).into()];
    stream.read_exact(&mut message).map(|()| message)
}

impl Transport {
    /// Blocks.
    pub fn ask_about_archive(
        self: &Arc<Self>,
        peer: NodeId,
        question: &[u8],
    ) -> io::Result<Vec<u8>> {
        let mut stream = self.runtime.block_on(self.dial(peer, Purpose::Archive))?;
        send(&mut stream, question)?;
        receive(&mut stream)
    }

    pub(super) fn answer_about_archive(self: &Arc<Self>, hello: Hello, connection: Connection) {
        let Ok(turn) = self.copies.answers.clone().try_acquire_owned() else { return };
        let this = self.clone();
        self.runtime.spawn_blocking(move || {
            // The caller reports a failure, and asks again.
            let _ = this.serve(hello, connection, |stream| {
                let answer = this.receiver.answer_about_archive(&receive(stream)?)?;
                send(stream, &answer)
            });
            drop(turn);
        });
    }
}
