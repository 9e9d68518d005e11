//! Measures one node's store alone, under the shape of the `peak` workload.
//!
//! `cargo run --release -p meridian-store --example measure -- --dir D`

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use clap::Parser;
use meridian_engine::{
    Book as _, Decision, Entry, LogBatch, LogWrite, Paged, Read, ReplicaState, Serial,
};
use meridian_model::*;
use meridian_store::{Book, Label, Options, Store};
use meridian_time::{Span, Timestamp};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const TURN: Duration = Duration::from_millis(1);
const LOG_BYTES_PER_TRANSFER: usize = 200;
/// The engine starts a checkpoint when a lane has 64 MiB of log that none covers.
const UNSAVED_TRANSFERS_MAX: usize = (64 << 20) / LOG_BYTES_PER_TRANSFER;
const TERMS: Terms = Terms { currency: Currency(*b"EUR"), opening_balance: 1, overdraft_limit: 0 };

#[derive(Parser)]
struct Args {
    /// A folder to make, fill and delete.
    #[arg(long)]
    dir: PathBuf,
    #[arg(long, default_value_t = 40_000_000)]
    wallets: u32,
    #[arg(long, default_value_t = 24)]
    groups: u32,
    #[arg(long, default_value_t = 4)]
    lanes: u32,
    /// Transfers a second. Each is a missed lookup, a decision and 2.3 postings.
    #[arg(long, default_value_t = 120_000)]
    rate: u32,
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// Postings arrive up to this long after their timestamps.
    #[arg(long, default_value_t = 2)]
    late_ms: i64,
    /// A lane starts a checkpoint when it has so many transfers that none covers.
    #[arg(long, default_value_t = UNSAVED_TRANSFERS_MAX)]
    unsaved: usize,
    /// Leaves out the log's entries, so that the CPU time is the books' alone.
    #[arg(long)]
    no_log: bool,
    /// Looks nothing up while it writes, like a node that only follows.
    #[arg(long)]
    follower: bool,
    /// Two legs, and every wallet as likely as any other.
    #[arg(long)]
    uniform: bool,
    #[arg(long, default_value_t = 1_024)]
    filter_mib: u64,
}

struct Group {
    id: GroupId,
    book: Book,
    unsaved: usize,
    checkpoints: u64,
}

impl Group {
    fn is_saved(&self) -> bool {
        self.checkpoints == 0
            || self.book.saved().is_some_and(|s| *s == self.checkpoints.to_le_bytes())
    }

    fn checkpoint(&mut self) {
        (self.unsaved, self.checkpoints) = (0, self.checkpoints + 1);
        self.book.checkpoint(self.checkpoints.to_le_bytes().into());
    }

    fn wait_until_saved(&self) {
        while !self.is_saved() {
            std::thread::sleep(TURN);
        }
    }

    /// Returns the number of postings. A quarter of them go to one wallet, and the rest are skewed.
    fn transfer(
        &mut self,
        count: usize,
        now: Timestamp,
        args: &Args,
        random: &mut SmallRng,
    ) -> u64 {
        let wallets = u128::from(self.book.wallets());
        let mut pick = || {
            let uniform =
                u128::from(random.random::<u16>()) << 8 | u128::from(random.random::<u8>());
            let rank = (((uniform * uniform) >> 24).pow(2) * wallets) >> 48;
            if args.uniform {
                random.random_range(0..wallets as u32)
            } else if random.random_ratio(1, 4) {
                0
            } else {
                (rank as u64 * 2_654_435_761 % wallets as u64) as u32
            }
        };
        let slots: Vec<[u32; 3]> = (0..count).map(|_| [pick(), pick(), pick()]).collect();
        slots.as_flattened().iter().for_each(|slot| self.book.prefetch(*slot));
        let mut postings = 0;
        for slots in &slots {
            let slots = &slots[..if !args.uniform && random.random_ratio(3, 10) { 3 } else { 2 }];
            let identity = Identity { owner: u64::from(slots[0]) * 24, id: random.random() };
            let timestamp =
                now - Span::from_nanos(random.random_range(0..args.late_ms * 1_000_000));
            assert!(args.follower || self.book.decision(identity).unwrap().is_none());
            let (amount, fee) = (random.random_range(1..=1_000), slots.len() as i64 - 2);
            let changes = slots.iter().zip([-amount - fee, amount, fee]);
            let leg = |(&slot, change)| Leg { wallet: u64::from(slot) * 24, change };
            let legs = changes.clone().map(leg).collect();
            let transfer =
                Transfer { identity, legs, currency: None, memo: "".into(), operation: None };
            for (&slot, change) in changes {
                self.book.post(slot, Position { timestamp, identity }, change);
            }
            let outcome = Outcome::confirmed(timestamp);
            self.book.decide(&Decision {
                transfer,
                outcome,
                attempt: Serial { term: 2, sequence: self.checkpoints << 20 | self.unsaved as u64 },
            });
            postings += slots.len() as u64;
            self.unsaved += 1;
        }
        postings
    }
}

#[derive(Default)]
struct Tally {
    postings: u64,
    turns: Vec<Duration>,
    syncs: Vec<Duration>,
}

fn load(args: &Args, store: &Store, groups: &mut [Group], began: Instant) -> Tally {
    let mut random = SmallRng::seed_from_u64(groups[0].id.into());
    let times = Arc::new(Mutex::new((Vec::<Instant>::new(), Vec::new())));
    let shared = times.clone();
    let log = store.log(move |number| {
        let (sent, waits) = &mut *shared.lock().unwrap();
        waits.extend(sent[waits.len()..=number as usize].iter().map(Instant::elapsed));
    });
    let count = (args.rate / args.lanes / 1_000) as usize;
    let mut tally = Tally::default();
    let mut indexes = vec![0; groups.len()];
    for turn in 0.. {
        std::thread::sleep((began + TURN * turn).saturating_duration_since(Instant::now()));
        if u64::from(turn) >= 1_000 * args.seconds {
            break;
        }
        let (start, now) = (Instant::now(), Timestamp::ZERO + Span::from(TURN * turn));
        let at = random.random_range(0..groups.len());
        tally.postings += groups[at].transfer(count, now, args, &mut random);
        if groups.iter().map(|group| group.unsaved).sum::<usize>() > args.unsaved {
            let fullest = groups.iter_mut().max_by_key(|group| group.unsaved).unwrap();
            // This is how a store that cannot keep up slows its lane down.
            fullest.wait_until_saved();
            fullest.checkpoint();
        }
        tally.turns.push(start.elapsed());
        if !args.no_log {
            indexes[at] += 1;
            let data = vec![1; count * LOG_BYTES_PER_TRANSFER].into();
            let entry = Entry { index: indexes[at], term: 1, data, ..Default::default() };
            let retained = (256 << 20) / (count * LOG_BYTES_PER_TRANSFER * groups.len()) as u64;
            let writes = [
                LogWrite::Append(vec![entry]),
                LogWrite::Compact(indexes[at].saturating_sub(retained)),
            ];
            times.lock().unwrap().0.push(Instant::now());
            let writes = writes.map(|write| (groups[at].id, write)).into();
            log.persist(LogBatch { number: turn.into(), writes, sync: true });
        }
    }
    groups.iter().for_each(Group::wait_until_saved);
    tally.syncs = times.lock().unwrap().1.clone();
    tally
}

fn open_wallets(args: &Args, groups: &mut [Group]) -> Vec<Duration> {
    let (mut calls, wallets) = (Vec::new(), u64::from(args.wallets / args.groups));
    for first in (0..wallets).step_by(OPEN_WALLETS_MAX) {
        let ids: Vec<_> = (first..wallets).take(OPEN_WALLETS_MAX).map(|n| n * 24).collect();
        for group in &mut *groups {
            let start = Instant::now();
            group.book.open(Timestamp::ZERO, TERMS, &ids);
            calls.push(start.elapsed());
        }
    }
    groups.iter_mut().for_each(Group::checkpoint);
    groups.iter().for_each(Group::wait_until_saved);
    calls
}

fn on_lanes<T: Send>(lanes: &mut [Vec<Group>], work: impl Fn(&mut [Group]) -> T + Sync) -> Vec<T> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = lanes.iter_mut().map(|lane| scope.spawn(|| work(lane))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

fn cpu_time() -> Duration {
    cpu_clock(libc::CLOCK_PROCESS_CPUTIME_ID)
}

fn cpu_clock(clock: libc::clockid_t) -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` outlives the call.
    unsafe { libc::clock_gettime(clock, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

fn memory() -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let mib = |name| {
        let line = status.lines().find_map(|line| line.strip_prefix(name)).unwrap();
        line.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
    };
    format!("{}+{}", mib("RssAnon:"), mib("RssFile:"))
}

fn spread(name: &str, mut times: Vec<Duration>) {
    times.sort();
    if let Some(last) = times.len().checked_sub(1) {
        let [a, b, c, max] = [500, 990, 999, 1_000].map(|mille| times[last * mille / 1_000]);
        println!("{name}: p50 {a:.1?}, p99 {b:.1?}, p99.9 {c:.1?}, max {max:.1?}");
    }
}

/// By this thread's CPU time, which a busy machine changes least.
fn time_each<T>(name: &str, mut call: impl FnMut() -> T) {
    let (start, mut calls) = (cpu_clock(libc::CLOCK_THREAD_CPUTIME_ID), 0);
    let elapsed = || cpu_clock(libc::CLOCK_THREAD_CPUTIME_ID) - start;
    while elapsed() < Duration::from_millis(300) {
        let more = calls / 8 + 1;
        (0..more).for_each(|_| drop(std::hint::black_box(call())));
        calls += more;
    }
    println!("{name}: {:.1?}", elapsed() / calls);
}

/// Checks new identities as a lane does, a turn's worth at a time, for as long as `lasting`.
fn measure_misses(name: &str, lane: &[Group], lasting: Duration) {
    const PER_TURN: u32 = 32;
    let mut random = SmallRng::seed_from_u64(lasting.as_nanos() as u64);
    let (began, mut on_lane, mut waits, mut turns) = (Instant::now(), Duration::ZERO, vec![], 0);
    while began.elapsed() < lasting {
        let new = |_| {
            let book = &lane[random.random_range(0..lane.len())].book;
            (book, Identity { owner: 1, id: random.random() })
        };
        let (batch, start): (Vec<_>, _) = ((0..PER_TURN).map(new).collect(), Instant::now());
        batch.iter().for_each(|(book, identity)| book.prefetch_decision(*identity));
        let mut held = Vec::new();
        for (book, identity) in batch {
            match book.page_in(Read::Decision(identity)) {
                Some(poll) => held.push((poll, book, identity)),
                None => assert!(book.decision(identity).unwrap().is_none()),
            }
        }
        on_lane += start.elapsed();
        for (mut poll, book, identity) in held {
            while poll() != Paged::Done {
                std::thread::yield_now();
            }
            let resumed = Instant::now();
            assert!(book.decision(identity).unwrap().is_none());
            on_lane += resumed.elapsed();
            waits.push(start.elapsed());
        }
        turns += 1;
    }
    let (checks, held) = (turns * PER_TURN, waits.len() as f64);
    let share = 100.0 * held / f64::from(checks);
    println!("{name}: {:.1?} on the lane, and {share:.1}% were set aside", on_lane / checks);
    spread("  their wait", waits);
}

/// With the runs of the first book.
fn fill_page_cache(args: &Args) {
    for file in std::fs::read_dir(args.dir.join("books")).unwrap().flatten() {
        if file.file_name().to_string_lossy().starts_with("0-") {
            let _ = std::fs::read(file.path());
        }
    }
}

fn empty_page_cache(args: &Args) {
    for file in std::fs::read_dir(args.dir.join("books")).unwrap() {
        if let Ok(file) = std::fs::File::open(file.unwrap().path()) {
            rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        }
    }
}

fn measure_reads(lane: &[Group], end: Timestamp) {
    let mut random = SmallRng::seed_from_u64(u64::MAX);
    let book = &lane[0].book;
    for millis in [2, 50, 1_000, 30_000] {
        time_each(&format!("the hot wallet {millis} ms ago"), || {
            let ago = Span::from_nanos(random.random_range(900_000..1_100_000) * millis);
            book.balance_at(0, end - ago).unwrap()
        });
    }
    for tenths in [9, 5, 0] {
        let (start, at) = (Instant::now(), Timestamp::from_nanos(end.as_nanos() / 10 * tenths));
        let (mut from, mut totals) = (0, vec![]);
        while from < book.wallets() {
            let page = Read::Page(Scan::Totals { from }, at, TOTALS_ROWS_MAX);
            if let Some(mut poll) = book.page_in(page) {
                while poll() != Paged::Done {
                    std::thread::yield_now();
                }
            }
            let slots = from..book.wallets().min(from + TOTALS_ROWS_MAX);
            from = book.add_up(slots, at, &mut totals).unwrap();
        }
        let (each, sum) = (start.elapsed() / book.wallets(), totals[0].fingerprint);
        println!("an audit after {tenths} tenths of history, per wallet: {each:.1?} ({sum})");
    }
    let early =
        |random: &mut SmallRng| Timestamp::from_nanos(random.random_range(0..end.as_nanos() / 2));
    let commits =
        book.journal(Position::end_of(Timestamp::ZERO), end, 100_000).unwrap().into_commits();
    let identity =
        |random: &mut SmallRng| commits[random.random_range(0..commits.len())].transfer.identity;
    let slot = |random: &mut SmallRng| book.find(identity(random).owner).unwrap();
    time_each("a payer's balance long ago", || {
        book.balance_at(slot(&mut random), early(&mut random)).unwrap()
    });
    time_each("a lookup", || book.decision(identity(&mut random)).unwrap());
    time_each("a payer's statement, up to 100 lines", || {
        book.statement(slot(&mut random), Position::end_of(Timestamp::ZERO), end, 100).unwrap()
    });
    // The first has a quarter of the postings. The second just fills blocks of its own, and the third does not.
    for rank in [0, 5, 250] {
        let slot = (rank * 2_654_435_761 % u64::from(book.wallets())) as u32;
        time_each(&format!("1,000 lines of the wallet of rank {rank}"), || {
            book.statement(slot, Position::end_of(early(&mut random)), end, 1_000).unwrap()
        });
    }
    time_each("1,000 rows of the journal", || {
        book.journal(Position::end_of(early(&mut random)), end, 1_000).unwrap()
    });
}

/// Until nothing has been written for a while.
fn wait_for_merges(store: &Store) {
    let mut written = None;
    while written.replace(store.stats().book_bytes_written) != written {
        std::thread::sleep(Duration::from_secs(3));
    }
}

fn measure_load(args: &Args, store: &Store, lanes: &mut [Vec<Group>]) {
    let (began, cpu, before) = (Instant::now(), cpu_time(), store.stats());
    let (tallies, memory) = std::thread::scope(|scope| {
        let sample = |_| {
            std::thread::sleep(Duration::from_secs(args.seconds) / 6);
            memory()
        };
        let sampler = scope.spawn(move || (0..6).map(sample).collect::<Vec<_>>().join(" "));
        (on_lanes(lanes, |lane| load(args, store, lane, began)), sampler.join().unwrap())
    });
    let elapsed = began.elapsed();
    wait_for_merges(store);
    lanes.iter().flatten().for_each(|group| drop(group.book.saved()));
    let postings = tallies.iter().map(|tally| tally.postings).sum::<u64>() as f64;
    let turns: Vec<_> = tallies.iter().flat_map(|tally| tally.turns.clone()).collect();
    let each = |time: Duration| time.as_nanos() as f64 / postings;
    let after = store.stats();
    println!(
        "{:.0} postings/s; per posting {:.0} ns of CPU in all, {:.0} ns on a lane, {:.0} B of runs",
        postings / elapsed.as_secs_f64(),
        each(cpu_time() - cpu),
        each(turns.iter().sum()),
        (after.book_bytes_written - before.book_bytes_written) as f64 / postings,
    );
    println!("{after:?}\nMiB in memory (own+mapped) over time: {memory}");
    spread("a lane's turn", turns);
    spread("a log write", tallies.into_iter().flat_map(|tally| tally.syncs).collect());
}

fn main() {
    let args = Args::parse();
    std::fs::create_dir(&args.dir).expect("--dir names a new folder");
    let label = Label { cluster: "measure".into(), node: 0, shape: String::new() };
    let options = Options { filter_bytes: args.filter_mib << 20, ..Options::default() };
    let writes =
        (0..args.groups).map(|id| (id, LogWrite::State(ReplicaState::default()))).collect();
    Store::create(&args.dir, &label, LogBatch { number: 0, writes, sync: true }).unwrap();
    let (store, stored) = Store::open(&args.dir, &label, options).unwrap();
    let mut lanes: Vec<Vec<Group>> = (0..args.lanes).map(|_| Vec::new()).collect();
    for stored in stored {
        let group = Group { id: stored.group, book: stored.book, unsaved: 0, checkpoints: 0 };
        lanes[(group.id % args.lanes) as usize].push(group);
    }

    let start = Instant::now();
    let calls = on_lanes(&mut lanes, |lane| open_wallets(&args, lane)).concat();
    println!("opened and saved the wallets in {:.1?}; {} MiB", start.elapsed(), memory());
    spread("a call of open", calls);
    measure_load(&args, &store, &mut lanes);
    fill_page_cache(&args);
    measure_reads(&lanes[0], Timestamp::ZERO + Span::from_secs(args.seconds as i64));
    measure_misses("a new transfer's check", &lanes[0], Duration::from_millis(500));
    empty_page_cache(&args);
    measure_misses("the same with nothing cached", &lanes[0], Duration::from_millis(50));

    drop((lanes, store));
    let start = Instant::now();
    let reopened = Store::open(&args.dir, &label, options).unwrap();
    println!("a restart: {:.1?}", start.elapsed());
    drop(reopened);
    std::fs::remove_dir_all(&args.dir).unwrap();
}
