//! Switches for trying designs within one run, and a trace of what a round's threads do. See scripts/live.py.

use std::fmt::Write;
use std::sync::Mutex;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use meridian_time::Span;

static KNOBS: [AtomicI64; 32] = [const { AtomicI64::new(0) }; 32];
static TRACE: Mutex<Vec<(u64, &'static str, [usize; 6])>> = Mutex::new(Vec::new());

#[inline]
pub fn knob(number: usize) -> i64 {
    KNOBS[number].load(Relaxed)
}

#[inline]
pub fn micros(number: usize, usual: Span) -> Span {
    match knob(number) {
        0 => usual,
        micros => Span::from_micros(micros.max(0)),
    }
}

#[inline]
pub fn trace(what: &'static str, numbers: [usize; 6]) {
    if knob(12) != 0 {
        let at = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
        TRACE.lock().unwrap().push((at, what, numbers));
    }
}

pub fn follow() {
    let Ok(path) = std::env::var("MERIDIAN_TRY") else { return };
    let read = move || {
        let text = std::fs::read_to_string(&path).unwrap_or_default();
        KNOBS.iter().zip(text.split(' ')).for_each(|(it, n)| it.store(n.parse().unwrap(), Relaxed));
        if knob(12) == 0 && !TRACE.lock().unwrap().is_empty() {
            let (events, mut text) = (std::mem::take(&mut *TRACE.lock().unwrap()), String::new());
            events.iter().for_each(|(at, what, all)| _ = writeln!(text, "{at} {what} {all:?}"));
            _ = std::fs::write(format!("{path}.trace.{}", std::process::id()), text);
        }
    };
    read();
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(Duration::from_millis(50));
            read();
        }
    });
}
