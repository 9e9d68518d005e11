//! Slowly reads every run, at start and then daily, so that damage to old history is found while
//! the other replicas are still sound.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use super::Shelf;
use crate::background::Closing;

pub const SCRUB_BYTES_PER_SECOND: f64 = 32e6;

/// The books that this pass has yet to read.
#[derive(Default)]
pub struct Scrub(VecDeque<Weak<Shelf>>);

impl Scrub {
    /// Reads one book, of `all` if a pass begins. Returns whether it was the last.
    pub fn step(
        &mut self,
        all: impl FnOnce() -> VecDeque<Weak<Shelf>>,
        closing: &Closing,
    ) -> io::Result<bool> {
        if self.0.is_empty() {
            self.0 = all();
        }
        if let Some(shelf) = self.0.pop_front().and_then(|shelf| shelf.upgrade()) {
            scrub_book(&shelf, closing)?;
        }
        Ok(self.0.is_empty())
    }
}

fn scrub_book(shelf: &Arc<Shelf>, closing: &Closing) -> io::Result<()> {
    let pace = |piece: &[u8]| {
        closing.pause(Duration::from_secs_f64(piece.len() as f64 / SCRUB_BYTES_PER_SECOND))
    };
    // One at a time, so that the rest can be merged and deleted meanwhile.
    let runs = shelf.edition().archive.runs();
    for run in runs.iter().take_while(|_| shelf.damage().is_none()).filter_map(Weak::upgrade) {
        shelf.check(run.read_whole(pace)).unwrap_or(Ok(()))?;
    }
    Ok(())
}
