//! Stock chronyd as the masters' sources. Each is fed by a stand-in for a GPS receiver, whose time a
//! test can step. They run with `-x`, so they leave the system clock alone.

use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use meridian_cluster::{Address, LOOPBACK};
use meridian_fleet::{Lifetime, Ports, spawn};

const BINARY: &str = "/usr/sbin/chronyd";
const PER_REGION: u16 = 5;
const SAMPLE_PERIOD: Duration = Duration::from_millis(50);

pub struct Chronyds {
    /// Five for each region.
    pub addresses: Vec<Address>,
    processes: Vec<Child>,
    /// How far each region's receivers' time is from the system clock. They stop when this is dropped.
    offset_ms: Arc<Vec<AtomicI64>>,
    _ports: Ports,
}

impl Chronyds {
    /// `None` if it is not installed, unless this is CI, which must not skip anything.
    pub fn start(folder: &Path, regions: u16, offset_ms: i64) -> Option<Self> {
        if !Path::new(BINARY).exists() {
            assert!(std::env::var_os("CI").is_none(), "chronyd is not installed");
            eprintln!("skipped: chronyd is not installed");
            return None;
        }
        let ports = Ports::reserve((regions * PER_REGION).into()).unwrap();
        let (mut addresses, mut processes, mut receivers) = (Vec::new(), Vec::new(), Vec::new());
        for (index, port) in (0..regions * PER_REGION).zip(ports.base..) {
            let name = format!("ntp{index}");
            receivers.push(folder.join(&name).with_extension("gps"));
            processes.push(start_one(&folder.join(&name), port));
            addresses.push(Address::new(LOOPBACK, port));
        }
        let offset_ms = Arc::new(Vec::from_iter((0..regions).map(|_| AtomicI64::new(offset_ms))));
        let offset = Arc::downgrade(&offset_ms);
        std::thread::spawn(move || {
            while let Some(offset_ms) = offset.upgrade() {
                for (region, offset_ms) in receivers.chunks(PER_REGION.into()).zip(offset_ms.iter())
                {
                    feed(region, offset_ms.load(Relaxed));
                }
                drop(offset_ms);
                std::thread::sleep(SAMPLE_PERIOD);
            }
        });
        Some(Self { addresses, processes, offset_ms, _ports: ports })
    }

    pub fn step_all(&self, by_ms: i64) {
        (0..self.offset_ms.len()).for_each(|region| self.step_region(region, by_ms));
    }

    pub fn step_region(&self, region: usize, by_ms: i64) {
        self.offset_ms[region].fetch_add(by_ms, Relaxed);
    }

    pub fn stop_receivers(&mut self) {
        self.offset_ms = Arc::default();
    }

    pub fn kill_region(&mut self, region: u16) {
        let servers = self.processes.chunks_mut(PER_REGION.into()).nth(region.into()).unwrap();
        servers.iter_mut().for_each(|it| it.kill().unwrap());
    }
}

impl Drop for Chronyds {
    fn drop(&mut self) {
        for process in &mut self.processes {
            let _ = process.kill();
            let _ = process.wait();
        }
    }
}

fn start_one(stem: &Path, port: u16) -> Child {
    let (path, config) = (stem.display(), stem.with_extension("conf"));
    let text = format!(
        "cmdport 0\nbindcmdaddress /\nbindaddress {LOOPBACK}\nport {port}\nallow 127\n\
         pidfile {path}.pid\nmaxclockerror 200\n\
         refclock SOCK {path}.gps poll -3 dpoll -3 filter 1 precision 1e-5\n"
    );
    std::fs::write(&config, text).unwrap();
    let user = Command::new("id").arg("-un").output().unwrap().stdout;
    let mut command = Command::new(BINARY);
    command.args(["-x", "-d", "-4", "-U", "-u", str::from_utf8(&user).unwrap().trim(), "-f"]);
    command.arg(config).stderr(Stdio::null());
    spawn(command, Lifetime::Tied).unwrap()
}

/// Sends chrony's `sock_sample`: the system time, the offset from it, three unused integers and a magic one.
fn feed(receivers: &[PathBuf], offset_ms: i64) {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap();
    let mut sample = [now.as_secs(), now.subsec_micros().into()].map(u64::to_ne_bytes).concat();
    sample.extend((offset_ms as f64 / 1e3).to_ne_bytes());
    sample.extend([0, 0, 0, 0x534f_434b].map(i32::to_ne_bytes).concat());
    let socket = UnixDatagram::unbound().unwrap();
    socket.set_nonblocking(true).unwrap();
    // A server that has not started yet, or has been killed, misses the sample.
    receivers.iter().for_each(|path| drop(socket.send_to(&sample, path)));
}
