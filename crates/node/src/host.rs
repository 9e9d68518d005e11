//! What Linux tells of the machine's memory, and of the time that it and its threads have spent.
//!
//! No promise depends on it, so a kernel that tells nothing is no error.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::LazyLock;
use std::time::Duration;

use rustix::process::{Resource, getrlimit};

/// The memory that this process may count on, if its host runs so many nodes.
pub fn memory_bytes(nodes_on_host: usize) -> u64 {
    let shared = shared_memory_bytes("/".as_ref()).map(|bytes| bytes / nodes_on_host.max(1) as u64);
    let own = [Resource::Data, Resource::As].map(|resource| getrlimit(resource).current);
    shared.into_iter().chain(own.into_iter().flatten()).min().unwrap_or(u64::MAX)
}

/// What counts against [`memory_bytes`]. The kernel can drop the pages of files, but a limit on data counts addresses.
pub fn used_bytes() -> u64 {
    static STATM: LazyLock<Option<File>> = LazyLock::new(|| File::open("/proc/self/statm").ok());
    static IS_LIMITED: LazyLock<bool> =
        LazyLock::new(|| getrlimit(Resource::Data).current.is_some());
    let [_, resident, of_files, _, _, data] = STATM.as_ref().map_or([0; 6], numbers_in);
    let pages = if *IS_LIMITED { data } else { resident.saturating_sub(of_files) };
    pages * rustix::param::page_size() as u64
}

/// The first so many. Any that are missing are zero.
fn numbers_in<const N: usize>(file: &File) -> [u64; N] {
    let mut text = [0; 192];
    let length = file.read_at(&mut text, 0).unwrap_or(0);
    let words = str::from_utf8(&text[..length]).unwrap_or("").split_ascii_whitespace();
    let mut numbers = words.filter_map(|word| word.parse().ok());
    std::array::from_fn(|_| numbers.next().unwrap_or(0))
}

/// The machine's, or the limit of our control group or of any above it. Beyond `memory.high` a process all but stands still.
fn shared_memory_bytes(root: &Path) -> Option<u64> {
    let read = |path: &Path| std::fs::read_to_string(root.join(path)).unwrap_or_default();
    let number = |text: &str| text.split_whitespace().find_map(|word| word.parse::<u64>().ok());
    let mut limits = vec![number(&read("proc/meminfo".as_ref())).map(|kib| kib << 10)];
    for line in read("proc/self/cgroup".as_ref()).lines() {
        let (mount, path, files) = match line.split_once(':').and_then(|it| it.1.split_once(":/")) {
            Some(("", path)) => ("sys/fs/cgroup", path, &["memory.max", "memory.high"][..]),
            Some(("memory", path)) => {
                ("sys/fs/cgroup/memory", path, &["memory.limit_in_bytes"][..])
            }
            _ => continue,
        };
        for group in Path::new(path).ancestors().map(|it| Path::new(mount).join(it)) {
            limits.extend(files.iter().map(|file| number(&read(&group.join(file)))));
        }
    }
    limits.into_iter().flatten().min()
}

/// That all the threads of this process have used.
pub fn cpu_seconds() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// The running totals at the start of a file in `/proc`.
struct Totals<const N: usize>(File, [u64; N]);

impl<const N: usize> Totals<N> {
    fn open(path: &str) -> Option<Self> {
        let mut totals = Self(File::open(path).ok()?, [0; N]);
        totals.growth();
        Some(totals)
    }

    fn growth(&mut self) -> [u64; N] {
        let now: [u64; N] = numbers_in(&self.0);
        std::array::from_fn(|at| {
            let before = self.1[at];
            self.1[at] = now[at].max(before);
            self.1[at] - before
        })
    }
}

/// Over all cores. The kernel counts it in hundredths of a second.
#[derive(Debug, Default, PartialEq)]
pub struct MachineTime {
    pub used: Duration,
    /// What a hypervisor gave to other guests.
    pub stolen: Duration,
}

pub struct Machine {
    totals: Totals<8>,
}

impl Machine {
    pub fn watch() -> Option<Self> {
        Self::watch_file("/proc/stat")
    }

    fn watch_file(path: &str) -> Option<Self> {
        Some(Self { totals: Totals::open(path)? })
    }

    pub fn since_last(&mut self) -> MachineTime {
        let [user, nice, system, _idle, _disk, interrupts, soft_interrupts, stolen] =
            self.totals.growth().map(|hundredths| Duration::from_millis(10 * hundredths));
        let used = user + nice + system + interrupts + soft_interrupts;
        MachineTime { used, stolen }
    }
}

pub struct ThreadTime {
    pub running: Duration,
    /// For a core to run on.
    pub waiting: Duration,
}

pub struct Schedule(Totals<2>);

impl Schedule {
    pub fn of_this_thread() -> Option<Self> {
        Totals::open("/proc/thread-self/schedstat").map(Self)
    }

    pub fn since_last(&mut self) -> ThreadTime {
        let [running, waiting] = self.0.growth().map(Duration::from_nanos);
        ThreadTime { running, waiting }
    }
}

#[test]
fn stolen_time_does_not_count_as_used() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let write = |totals| std::fs::write(&file, format!("cpu  {totals}\ncpu0 5\ncpu1 5\nintr 7\n"));
    write("1 0 0 100 0 0 0 0 0 0").unwrap();
    let mut machine = Machine::watch_file(file.path().to_str().unwrap()).unwrap();
    write("11 0 20 400 40 0 0 999 0 0").unwrap();
    let [used, stolen] = [300, 9_990].map(Duration::from_millis);
    assert_eq!(machine.since_last(), MachineTime { used, stolen });
}

#[test]
fn the_lowest_limit_of_any_control_group_binds() {
    let root = tempfile::tempdir().unwrap();
    for (file, text, bytes) in [
        ("proc/meminfo", "MemTotal: 8 kB\nMemFree: 1 kB", 8_192),
        ("proc/self/cgroup", "0::/pods/ours", 8_192),
        ("sys/fs/cgroup/pods/ours/memory.max", "max", 8_192),
        ("sys/fs/cgroup/pods/memory.max", "4000", 4_000),
        ("sys/fs/cgroup/pods/ours/memory.high", "3000", 3_000),
    ] {
        let path = root.path().join(file);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, text).unwrap();
        assert_eq!(shared_memory_bytes(root.path()), Some(bytes), "{file}");
    }
}
