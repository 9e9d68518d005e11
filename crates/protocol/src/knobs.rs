//! Switches for experiments, in a file that `MERIDIAN_TRY` names and that may change while the node runs.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

pub static KNOBS: [AtomicU32; 32] = [const { AtomicU32::new(0) }; 32];

#[inline]
pub fn knob(number: usize) -> u32 {
    KNOBS[number].load(Relaxed)
}

pub fn follow() {
    let Ok(path) = std::env::var("MERIDIAN_TRY") else { return };
    std::thread::spawn(move || {
        loop {
            let text = std::fs::read_to_string(&path).unwrap_or_default();
            for (knob, value) in KNOBS.iter().zip(text.split(' ')) {
                knob.store(value.parse().unwrap_or(0), Relaxed);
            }
            std::thread::sleep(std::time::Duration::from_millis(40));
        }
    });
}
