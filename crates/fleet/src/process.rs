//! Finding, starting and signalling processes.
//!
//! There are no pid files to go stale. A process belongs to a cluster if its command line names that
//! cluster's file, and it is signalled only while its start time shows that its pid was not reused.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::{LazyLock, mpsc};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Resource, Rlimit, Signal};

const PROGRAM: &str = "meridian";

/// Reading a command line takes a lock that a starved process can hold for minutes. So a process that has
/// another name, and can only be an earlier release's renamed copy, is waited for no longer than this.
const STRANGERS_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lifetime {
    /// It dies with the process that started it, however that ends.
    Tied,
    /// It outlives the process that started it, and that one's terminal.
    Detached,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Process {
    pub pid: u32,
    started_at_tick: u64,
}

struct Stat {
    started_at_tick: u64,
    ended: bool,
}

fn stat(pid: u32) -> Option<Stat> {
    let text = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // The fields from the third on follow the command's name, which may hold anything.
    let fields: Vec<_> = text.rsplit_once(") ")?.1.split(' ').collect();
    let (state, threads, started) = (*fields.first()?, *fields.get(17)?, fields.get(19)?);
    // Its ports and locks are held until the last thread has gone.
    let ended = matches!(state, "Z" | "X") && matches!(threads, "0" | "1");
    Some(Stat { started_at_tick: started.parse().ok()?, ended })
}

impl Process {
    pub(crate) fn with_pid(pid: u32) -> Option<Self> {
        Some(Self { pid, started_at_tick: stat(pid)?.started_at_tick })
    }

    pub fn is_alive(self) -> bool {
        stat(self.pid).is_some_and(|it| it.started_at_tick == self.started_at_tick && !it.ended)
    }

    /// Whether every thread has obeyed SIGSTOP, so that none is still in the middle of a write.
    pub(crate) fn stands_still(self) -> bool {
        let threads = std::fs::read_dir(format!("/proc/{}/task", self.pid));
        threads.into_iter().flatten().flatten().all(|thread| {
            let text = std::fs::read_to_string(thread.path().join("stat")).unwrap_or_default();
            text.rsplit_once(") ").is_none_or(|(_, state)| state.starts_with(['T', 'Z', 'X']))
        })
    }

    fn live_pid(self) -> Option<Pid> {
        Pid::from_raw(self.pid as i32).filter(|_| self.is_alive())
    }

    /// A process that has ended needs no signal, so that is not an error.
    pub(crate) fn signal(self, signal: Signal) -> std::io::Result<()> {
        match self.live_pid().map(|pid| rustix::process::kill_process(pid, signal)) {
            None | Some(Ok(()) | Err(rustix::io::Errno::SRCH)) => Ok(()),
            Some(Err(error)) => Err(error.into()),
        }
    }

    /// From now on, its writes beyond `bytes` into any file fail.
    pub(crate) fn limit_file_size(self, bytes: u64) -> std::io::Result<()> {
        let pid = self.live_pid().ok_or(std::io::ErrorKind::NotFound)?;
        let limit = Rlimit { current: Some(bytes), maximum: Some(bytes) };
        rustix::process::prlimit(Some(pid), Resource::Fsize, limit)?;
        Ok(())
    }

    /// Whether it has ended by `deadline`.
    pub fn ends_by(self, deadline: Instant) -> bool {
        while self.is_alive() {
            if Instant::now() >= deadline {
                return false;
            }
            std::thread::sleep(Duration::from_millis(5));
        }
        true
    }
}

/// For a server's main thread, so that [`running`] knows a renamed copy without reading strangers' command lines.
pub fn take_the_programs_name() {
    const OWN_NAME: &str = "/proc/self/comm";
    if std::fs::read_to_string(OWN_NAME).is_ok_and(|it| !it.contains(PROGRAM)) {
        _ = std::fs::write(OWN_NAME, PROGRAM);
    }
}

/// This host's processes of the cluster in `cluster_file`, by name, whoever started them.
pub fn running(cluster_file: &Path) -> BTreeMap<String, Process> {
    running_in(Path::new("/proc"), cluster_file)
}

fn running_in(proc: &Path, cluster_file: &Path) -> BTreeMap<String, Process> {
    let (Ok(cluster_file), Ok(entries)) = (cluster_file.canonicalize(), std::fs::read_dir(proc))
    else {
        return BTreeMap::new();
    };
    let own_program = std::env::current_exe().ok();
    let is_likely = |folder: &PathBuf| {
        std::fs::read_to_string(folder.join("comm")).is_ok_and(|it| it.contains(PROGRAM))
            || std::fs::read_link(folder.join("exe")).is_ok_and(|program| {
                program.file_name().is_some_and(|it| it.to_string_lossy().contains(PROGRAM))
                    || own_program.as_ref() == Some(&program)
            })
    };
    let (likely, strangers): (Vec<_>, Vec<_>) =
        entries.filter_map(|it| Some(it.ok()?.path())).partition(is_likely);
    let ((found, renamed), file) = (mpsc::channel(), cluster_file.clone());
    std::thread::spawn(move || {
        strangers.iter().filter_map(|it| member(it, &file)).try_for_each(|it| found.send(it))
    });
    let mut members = Vec::from_iter(likely.iter().filter_map(|it| member(it, &cluster_file)));
    members.extend(std::iter::from_fn(|| renamed.recv_timeout(STRANGERS_PATIENCE).ok()));
    // Of two with one name the older has the ports, and the younger is about to fail.
    members.sort_by_key(|(_, process)| std::cmp::Reverse(process.started_at_tick));
    members.into_iter().collect()
}

/// `folder` is a process's in `/proc`.
fn member(folder: &Path, cluster_file: &Path) -> Option<(String, Process)> {
    let (pid, me) = (folder.file_name()?.to_str()?.parse().ok()?, rustix::process::geteuid());
    let (name, file) = role_of(&std::fs::read_to_string(folder.join("cmdline")).ok()?)?;
    let ours = (me.is_root() || folder.metadata().ok()?.uid() == me.as_raw())
        && folder.join("cwd").join(file).canonicalize().ok()? == cluster_file;
    Some((name, Process::with_pid(pid).filter(|_| ours)?))
}

/// The name and the cluster file in the command line of a reference, master or node.
fn role_of(command_line: &str) -> Option<(String, PathBuf)> {
    let words: Vec<_> = command_line.split('\0').collect();
    let value_of = |flag: &str| {
        words.iter().enumerate().find_map(|(index, word)| match word.strip_prefix(flag)? {
            "" => words.get(index + 1).copied(),
            rest => rest.strip_prefix('='),
        })
    };
    let name = match *words.get(1)? {
        "reference" => value_of("--name").unwrap_or("reference"),
        "master" | "node" => value_of("--name")?,
        _ => return None,
    };
    Some((name.to_owned(), value_of("--cluster")?.into()))
}

/// Starts `command` in a session of its own, so that the terminal's Ctrl-C reaches only the caller,
/// which can then stop things in order.
pub fn spawn(mut command: Command, lifetime: Lifetime) -> std::io::Result<Child> {
    type Order = (Command, mpsc::SyncSender<std::io::Result<Child>>);
    // The kernel ties a child to the thread that made it, so one thread that never ends makes all.
    static PARENT: LazyLock<mpsc::SyncSender<Order>> = LazyLock::new(|| {
        let (orders, queue) = mpsc::sync_channel::<Order>(0);
        std::thread::spawn(move || {
            for (mut command, answer) in queue {
                answer.send(command.spawn()).expect("the caller is waiting");
            }
        });
        orders
    });
    let parent = rustix::process::getpid();
    let prepare = move || {
        rustix::process::setsid()?;
        if lifetime == Lifetime::Tied {
            rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
            if rustix::process::getppid() != Some(parent) {
                return Err(rustix::io::Errno::SRCH.into());
            }
        }
        Ok(())
    };
    // SAFETY: between fork and exec, `prepare` only makes system calls: it takes no lock and does
    // not allocate.
    unsafe { command.pre_exec(prepare) };
    let (answer, answered) = mpsc::sync_channel(1);
    PARENT.send((command, answer)).expect("the parent thread never ends");
    answered.recv().expect("the parent thread never ends")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A pipe stands in for the command line of a starved process, which cannot be read until that runs again.
    #[test]
    fn a_starved_stranger_does_not_hold_up_the_search_for_processes() {
        use std::os::unix::fs::symlink;
        let proc = std::env::temp_dir().join(format!("meridian-proc-{}", std::process::id()));
        let node = proc.join(std::process::id().to_string());
        std::fs::create_dir_all(&node).unwrap();
        std::fs::write(node.join("cmdline"), "m\0node\0--cluster\0.\0--name\0n").unwrap();
        symlink(&proc, node.join("cwd")).unwrap();
        symlink("/bin/renamed", node.join("exe")).unwrap();
        let search = || Vec::from_iter(running_in(&proc, &proc).into_keys());
        let began = Instant::now();
        while search().is_empty() {
            assert!(began.elapsed().as_secs() < 60, "a renamed program is not found");
        }

        // A folder is listed in any order, so some of these come before the node.
        for stranger in (0..50).map(|it| proc.join(format!("0{it}"))) {
            std::fs::create_dir(&stranger).unwrap();
            assert!(
                Command::new("mkfifo").arg(stranger.join("cmdline")).status().unwrap().success()
            );
        }
        for (program, name) in [("/bin/meridian", "other\n"), ("/bin/renamed", "meridian\n")] {
            std::fs::remove_file(node.join("exe")).unwrap();
            symlink(program, node.join("exe")).unwrap();
            std::fs::write(node.join("comm"), name).unwrap();
            let ((ended, names), folder) = (mpsc::channel(), proc.clone());
            std::thread::spawn(move || ended.send(running_in(&folder, &folder)));
            let names =
                names.recv_timeout(Duration::from_secs(60)).expect("it waits for a stranger");
            assert_eq!(Vec::from_iter(names.into_keys()), ["n"], "{program}");
        }
        std::fs::remove_dir_all(&proc).unwrap();
    }

    #[test]
    fn only_a_server_of_a_cluster_has_a_role() {
        let role = |line: &str| role_of(&line.replace(' ', "\0"));
        assert_eq!(role("m node --cluster c --name n"), Some(("n".into(), "c".into())));
        assert_eq!(role("m master --name=n --cluster=c"), Some(("n".into(), "c".into())));
        assert_eq!(role("m reference --cluster c --name r"), Some(("r".into(), "c".into())));
        assert_eq!(role("m reference --cluster c"), Some(("reference".into(), "c".into())));
        assert_eq!(role("m drain --cluster c --name n"), None);
        assert_eq!(role("vi c"), None);
    }

    #[test]
    fn a_reused_pid_is_not_signalled() {
        let mut command = Command::new("sleep");
        command.arg("600");
        let mut child = spawn(command, Lifetime::Tied).unwrap();
        let process = Process::with_pid(child.id()).unwrap();
        let earlier = Process { started_at_tick: process.started_at_tick - 1, ..process };
        earlier.signal(Signal::KILL).unwrap();
        assert!(!process.ends_by(Instant::now() + Duration::from_millis(100)));
        process.signal(Signal::KILL).unwrap();
        assert!(process.ends_by(Instant::now() + Duration::from_secs(60)));
        child.wait().unwrap();
    }
}
