//! Runs this program under cachegrind, and takes the difference of two snapshots of its counts.
//!
//! Cachegrind writes its counts when a process ends. So a snapshot is a fork that ends at once.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, ensure};

use crate::{Figures, per_transfer};

pub const BEFORE: &str = "before";
pub const AFTER: &str = "after";

#[derive(Clone, Copy, Default)]
struct Cost {
    instructions: i64,
    /// Of data, in the last level of cache.
    misses: i64,
}

/// By function.
#[derive(Default)]
pub struct Profile(BTreeMap<String, Cost>);

pub fn snapshot(folder: &Path, name: &str) -> io::Result<()> {
    // SAFETY: the child calls only `_exit`, which is safe after a fork, and no status is asked for.
    let child = unsafe {
        match libc::fork() {
            0 => libc::_exit(0),
            -1 => -1,
            child => libc::waitpid(child, std::ptr::null_mut(), 0),
        }
    };
    if child == -1 {
        return Err(io::Error::last_os_error());
    }
    std::fs::rename(folder.join(child.to_string()), folder.join(name))
}

impl Profile {
    pub fn take(folder: &Path, simulates_cache: bool) -> anyhow::Result<Self> {
        let log = folder.join("valgrind.log");
        let status = Command::new("valgrind")
            .args(["--tool=cachegrind", "--I1=32768,8,64", "--D1=32768,8,64", "--LL=2097152,16,64"])
            .arg(if simulates_cache { "--cache-sim=yes" } else { "--cache-sim=no" })
            // This version wants one of its two simulations, and that of branches is the cheaper.
            .arg(if simulates_cache { "--branch-sim=no" } else { "--branch-sim=yes" })
            .arg(format!("--cachegrind-out-file={}/%p", folder.display()))
            .arg(format!("--log-file={}", log.display()))
            .arg(std::env::current_exe()?)
            .args(std::env::args_os().skip(1))
            .arg("--within")
            .arg(folder)
            .status()
            .context("cannot run valgrind")?;
        ensure!(
            status.success(),
            "the run failed:\n{}",
            std::fs::read_to_string(log).unwrap_or_default()
        );
        let mut profile = Self::default();
        for (name, sign) in [(BEFORE, -1), (AFTER, 1)] {
            profile.add(&std::fs::read_to_string(folder.join(name))?, sign)?;
        }
        Ok(profile)
    }

    fn add(&mut self, text: &str, sign: i64) -> anyhow::Result<()> {
        let (mut events, mut cost) = (Vec::new(), &mut Cost::default());
        for line in text.lines() {
            if let Some(names) = line.strip_prefix("events:") {
                events = names.split_whitespace().collect();
            } else if let Some(function) = line.strip_prefix("fn=") {
                cost = self.0.entry(function.into()).or_default();
            } else if line.starts_with(|it: char| it.is_ascii_digit()) {
                for (&event, count) in events.iter().zip(line.split(' ').skip(1)) {
                    match event {
                        "Ir" => cost.instructions += sign * count.parse::<i64>()?,
                        "DLmr" | "DLmw" => cost.misses += sign * count.parse::<i64>()?,
                        _ => {}
                    }
                }
            }
        }
        Ok(())
    }

    pub fn figures(&self, transfers: u64) -> Figures {
        let sum = |of: fn(&Cost) -> i64| self.0.values().map(of).sum::<i64>() as u64;
        let sums =
            [("instructions", sum(|it| it.instructions)), ("cache misses", sum(|it| it.misses))];
        let counted = sums.into_iter().filter(|it| it.1 > 0);
        counted.map(|(name, sum)| (name.into(), per_transfer(sum, transfers))).collect()
    }

    pub fn print(&self, functions: usize, transfers: u64) {
        let mut crates = Self::default();
        for (function, cost) in &self.0 {
            let sum = crates.0.entry(crate_of(function).into()).or_default();
            sum.instructions += cost.instructions;
            sum.misses += cost.misses;
        }
        for profile in [&crates, self].into_iter().filter(|_| functions > 0) {
            let mut dearest = Vec::from_iter(&profile.0);
            dearest.retain(|it| it.1.instructions >= transfers as i64);
            dearest.sort_by_key(|it| -it.1.instructions);
            println!("instructions  misses");
            for (name, Cost { instructions, misses }) in dearest.into_iter().take(functions) {
                let [instructions, misses] =
                    [instructions, misses].map(|&it| it as f64 / transfers as f64);
                println!("{instructions:>12.0}  {misses:>6.1}  {name}");
            }
            println!();
        }
    }
}

/// The first of ours that its name mentions, or else the first of any.
fn crate_of(function: &str) -> &str {
    let from = &function[function.find("meridian_").unwrap_or(0)..];
    from.trim_start_matches(['<', '&']).split_once("::").map_or("C and the allocator", |it| it.0)
}

#[test]
fn a_profile_is_the_difference_of_two_snapshots_over_all_of_a_functions_files() {
    let mut profile = Profile::default();
    profile.add("events: Ir DLmr\nfl=a.rs\nfn=a::f\n1 100 1\nsummary: 100 1\n", -1).unwrap();
    let after =
        "events: Ir DLmr\nfl=a.rs\nfn=a::f\n1 400 3\nfn=g\n7 50 0\nfl=b.rs\nfn=a::f\n2 50 4\n";
    profile.add(after, 1).unwrap();
    assert_eq!(profile.0["a::f"].instructions, 350);
    assert_eq!(
        profile.figures(2),
        [("cache misses".into(), 3.0), ("instructions".into(), 200.0)].into()
    );
}
