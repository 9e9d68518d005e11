//! Switches for trials, which are read from a file while the node runs.
#![allow(missing_docs, clippy::all)]
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use meridian_time::Span;
pub const NAMES: [&str; 20] = ["period", "linger", "props", "sync", "pace", "hpace", "hands", "gap", "reply", "front", "apisleep", "a", "b", "c", "d", "e", "f", "g", "h", "i"];
static SW: [AtomicI64; 20] = [const { AtomicI64::new(0) }; 20];
pub fn start() {
    let Ok(dir) = std::env::var("TRY_DIR") else { return };
    std::thread::Builder::new().name("trial".into()).spawn(move || loop {
        if let Ok(text) = std::fs::read_to_string(format!("{dir}/switches")) {
            for (i, name) in NAMES.iter().enumerate() {
                let v = text.split_whitespace().filter_map(|w| w.split_once('=')).rfind(|w| w.0 == *name).and_then(|w| w.1.parse().ok());
                SW[i].store(v.unwrap_or(0), Relaxed);
            }
        }
        std::thread::sleep(std::time::Duration::from_millis(200));
    }).unwrap();
}
#[inline]
pub fn get(i: usize) -> i64 { SW[i].load(Relaxed) }
#[inline]
pub fn or(i: usize, usual: Span) -> Span { match get(i) { 0 => usual, it => Span::from_micros(it.max(0)) } }
