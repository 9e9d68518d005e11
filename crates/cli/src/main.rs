//! The `meridian` command. Each family of subcommands has a module; this file only dispatches.

mod clock;
mod common;
mod placement;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// Nodes allocate on one thread and free on another, which the system allocator does slowly.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A clock-and-transaction service for payments. Try `meridian demo` first.
///
/// Exit codes: 0 done, 1 a check failed or the request was refused, 2 bad usage.
#[derive(Parser)]
#[command(name = "meridian", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    // Running a cluster.
    /// Check a cluster file, and show where it places leaders and replicas.
    Placement(placement::Args),
    // Its processes.
    /// Run the simulated source of true time, which stands in for GPS.
    Reference(clock::ReferenceArgs),
    /// Run one time master: an NTP server whose answers carry an honest error bound.
    Master(clock::MasterArgs),
    /// Break the clock of a running master or node, or heal it.
    Fault(clock::FaultArgs),
    /// Tell the time from a region's masters, and say which of them are doubted and why.
    Clock(clock::ClockArgs),
    // The client API.

    // Measuring and checking.
}

fn run(command: Command) -> anyhow::Result<()> {
    match command {
        // Running a cluster.
        Command::Placement(args) => placement::run(args),
        // Its processes.
        Command::Reference(args) => clock::reference(args),
        Command::Master(args) => clock::master(args),
        Command::Fault(args) => clock::fault(args),
        Command::Clock(args) => clock::show(args),
        // The client API.

        // Measuring and checking.
    }
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    common::start_logging();
    match run(cli.command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            common::exit_code(&error)
        }
    }
}
