//! Many seeds, in parallel. A panic counts as a violation of the seed that it happened in.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{self, PanicHookInfo};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, Once};
use std::{fmt, thread};

use serde::Serialize;

use super::{Verdict, run_seed};
use crate::{Check, Options, Violation};

#[derive(Clone, Debug)]
pub struct Campaign {
    pub seeds: Range<u64>,
    pub options: Options,
    pub threads: usize,
    /// No more seeds are begun once this many have failed.
    pub failures_max: usize,
    /// Where a panic aborts the process, this is given the summary so far, that panic included.
    pub last_words: fn(&Summary),
}

#[derive(Clone, Debug, Serialize)]
pub struct Failure {
    pub seed: u64,
    #[serde(flatten)]
    pub violation: Violation,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Reach {
    /// How many seeds took the path, and how often it was taken in all.
    pub seeds: u64,
    pub times: u64,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Summary {
    pub seeds: u64,
    pub violations: u64,
    pub failures: Vec<Failure>,
    pub paths: BTreeMap<&'static str, Reach>,
}

impl Summary {
    fn add(&mut self, seed: u64, verdict: Verdict) {
        self.seeds += 1;
        self.violations += u64::from(verdict.violation.is_some());
        self.failures.extend(verdict.violation.map(|violation| Failure { seed, violation }));
        self.failures.sort_by_key(|failure| failure.seed);
        for (path, times) in verdict.coverage {
            let reach = self.paths.entry(path).or_default();
            reach.seeds += u64::from(times > 0);
            reach.times = reach.times.saturating_add(times);
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Failure { seed, violation } in &self.failures {
            writeln!(f, "seed {seed}: {violation}")?;
        }
        write!(f, "{} seeds, {} with a violation", self.seeds, self.violations)
    }
}

/// What the panic hook needs to know of the seed that its thread is running.
struct Running {
    seed: u64,
    summary: Arc<Mutex<Summary>>,
    last_words: fn(&Summary),
}

thread_local! {
    static RUNNING: RefCell<Option<Running>> = const { RefCell::new(None) };
    static PANIC: Cell<Option<Verdict>> = const { Cell::new(None) };
}

impl Campaign {
    /// On all cores, stopping at the first failure.
    pub fn new(seeds: Range<u64>, options: Options) -> Self {
        let threads = thread::available_parallelism().map_or(1, usize::from);
        Self { seeds, options, threads, failures_max: 1, last_words: |it| eprintln!("{it}") }
    }

    pub fn run(&self) -> Summary {
        catch_panics_of_seeds();
        let (next, summary) = (AtomicU64::new(self.seeds.start), Arc::default());
        thread::scope(|scope| {
            for _ in 0..self.threads {
                scope.spawn(|| self.work(&next, &summary));
            }
        });
        summary.lock().expect("no worker panics while it adds").clone()
    }

    fn work(&self, next: &AtomicU64, summary: &Arc<Mutex<Summary>>) {
        let so_far = || summary.lock().expect("no worker panics while it adds");
        while so_far().failures.len() < self.failures_max {
            let seed = next.fetch_add(1, Ordering::Relaxed);
            if seed >= self.seeds.end {
                return;
            }
            RUNNING.set(Some(Running {
                seed,
                summary: summary.clone(),
                last_words: self.last_words,
            }));
            let verdict = panic::catch_unwind(|| run_seed(seed, self.options));
            RUNNING.set(None);
            so_far().add(seed, verdict.ok().or(PANIC.take()).expect("the hook saw the panic"));
        }
    }
}

fn catch_panics_of_seeds() {
    static INSTALLED: Once = Once::new();
    INSTALLED.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            let running = RUNNING.take();
            if running.is_none() || std::env::var_os("RUST_BACKTRACE").is_some() {
                usual(info);
            }
            if let Some(running) = running {
                record_panic(&running, info);
            }
        }));
    });
}

fn record_panic(running: &Running, info: &PanicHookInfo) {
    let violation = Violation { check: Check::Panic, what: info.to_string().replace('\n', " ") };
    let verdict = Verdict { violation: Some(violation), coverage: BTreeMap::new(), digest: 0 };
    if cfg!(panic = "abort") {
        // The lock is never released, so that only one thread has the last word.
        let mut summary = running.summary.lock().expect("no worker panics while it adds");
        summary.add(running.seed, verdict);
        (running.last_words)(&summary);
        std::process::exit(1);
    }
    PANIC.set(Some(verdict));
}
