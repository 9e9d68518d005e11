//! The `meridian` command. Each family of subcommands has a module; this file only dispatches.

use clap::Parser;

/// A clock-and-transaction service for payments.
#[derive(Parser)]
#[command(name = "meridian", version)]
struct Cli {}

fn main() {
    Cli::parse();
}
