//! The `meridian` command. Each family of subcommands has a module; this file only dispatches.

#[macro_use(eprintln)]
extern crate meridian_stderr;

mod backup;
mod clock;
mod common;
mod json;
mod ledger;
mod measure;
mod node;
mod numbers;
mod operate;
mod receipts;
mod wallet_words;

use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use measure::{bench, check, clock_bench};
use operate::{drill, init, local, migrate, placement, rebalance, release, resize, resume, status};

/// A clock-and-transaction service for payments. Try `meridian demo` first.
///
/// Exit codes: 0 done, 1 a check failed or the request was refused, 2 bad usage, 74 a node's disk failed.
#[derive(Parser)]
#[command(name = "meridian", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    // Running a cluster.
    /// Start a cluster, move money through three failures, check every answer, and clean up.
    Demo(drill::DemoArgs),
    /// Run a cluster under load and random faults, then check every answer.
    Chaos(drill::ChaosArgs),
    /// Start or restart a whole cluster on this host, a process for each part.
    Up(local::UpArgs),
    /// Run a ledger for tests in this one process, or move its clock forward.
    Dev(operate::dev::Args),
    /// Stop a cluster on this host. Its data stays.
    Down(local::DownArgs),
    /// Write a cluster file and keys for real hosts.
    Init(init::Args),
    /// Show every node and master, and what keeps the cluster from being whole. Exits with 1 if a shard cannot commit, or two leaders cannot talk.
    Status(status::Args),
    /// Add nodes, and move their share of the replicas to them.
    AddNode(resize::AddArgs),
    /// Let a node's or master's host fetch its keys and the cluster, by a token for one use.
    Invite(operate::join::InviteArgs),
    /// Set this host up as a process of a cluster, and run that.
    Join(operate::join::JoinArgs),
    /// Change settings or addresses on every host, or show the settings.
    Set(operate::set::Args),
    /// Move every replica off some nodes, for good.
    Drain(resize::DrainArgs),
    /// Give all that a node holds to a new one.
    Replace(resize::ReplaceArgs),
    /// Change how many replicas each group has, while the cluster runs.
    Replicas(resize::ReplicasArgs),
    /// Move the time masters that run inside nodes off the retired ones, as `drain` and `replace` do at their end.
    MoveMasters(operate::move_masters::Args),
    /// Measure the load, and pin the leaders of hot groups to nodes with room for them.
    Rebalance(rebalance::Args),
    /// Bring back groups that wait for a node that is gone for good. It can lose data.
    Release(release::Args),
    /// Let a group take transfers again, after one of them broke a rule of the ledger.
    Resume(resume::Args),
    /// Show whose token made each change of the cluster file, and gave each release, write-off and resume.
    Changes(operate::changes::Args),
    /// Bring the data of an earlier release up to date: a stopped local cluster, or one node's folder.
    Migrate(migrate::Args),
    /// Show which release each node runs, and check the cluster before a migration.
    Upgrade(operate::upgrade::Args),
    /// Back up the ledger to a folder or to S3, once or continuously.
    Backup(backup::Args),
    /// Make a new cluster from a backup, as the ledger was at any instant.
    Restore(backup::restore::Args),
    /// Add, revoke and list the tokens of a running cluster.
    Token(operate::token::Args),
    /// Replace the nodes' certificates, their authority or the time keys, or revoke a retired node's certificate.
    Cert(operate::cert::Args),
    /// Check a cluster file, and show where it places leaders and replicas.
    Placement(placement::Args),
    // Its processes.
    /// Run the simulated source of true time, which stands in for GPS.
    Reference(clock::ReferenceArgs),
    /// Run one time master: an NTP server whose answers carry an honest error bound.
    Master(clock::MasterArgs),
    /// Publish the clock's bound on this host, for programs that use ClockBound's client.
    Clockbound(clock::ClockboundArgs),
    /// Run one node: its clock, its shards' replicas and the API.
    Node(node::Args),
    /// Break the clock, a link or the disk of a running process, or heal it.
    Fault(clock::FaultArgs),
    /// Tell the time from a region's masters, and say which of them are doubted and why.
    Clock(clock::ClockArgs),
    // The client API.
    #[command(flatten)]
    Ledger(ledger::Command),
    /// Prove from the seals that an operation has an outcome, or that it never committed by its deadline.
    Receipt(receipts::ReceiptArgs),
    /// Check receipts and seals, and the order of two payments, with only a public key.
    Verify(receipts::VerifyArgs),
    // Measuring and checking.
    /// Send open-loop load, measure it, and check every answer.
    Bench(bench::Args),
    /// Add up the reports of a run that was sent in parts.
    BenchMerge(bench::MergeArgs),
    /// Check recorded histories against the promises.
    Check(check::Args),
    /// Write what the other parts of a run need of one part's history, to check theirs where they are.
    Excerpt(check::ExcerptArgs),
    /// Simulate clusters under faults, a seed each, and check every promise against true time.
    #[cfg(feature = "sim")]
    Sim(measure::sim::Args),
    /// Measure the clock: many clients on real masters, every reading checked against true time.
    ClockBench(clock_bench::Args),
}

fn run(command: Command) -> anyhow::Result<()> {
    match command {
        // Running a cluster.
        Command::Demo(args) => drill::demo(args),
        Command::Chaos(args) => drill::chaos(args),
        Command::Up(args) => local::up(args),
        Command::Dev(args) => operate::dev::run(args),
        Command::Down(args) => local::down(args),
        Command::Init(args) => init::run(args),
        Command::Status(args) => status::run(args),
        Command::AddNode(args) => resize::add(args),
        Command::Invite(args) => operate::join::invite(args),
        Command::Join(args) => operate::join::join(args),
        Command::Set(args) => operate::set::run(args),
        Command::Drain(args) => resize::drain(args),
        Command::Replace(args) => resize::replace(args),
        Command::Replicas(args) => resize::replicas(args),
        Command::MoveMasters(args) => operate::move_masters::run(args),
        Command::Rebalance(args) => rebalance::run(args),
        Command::Release(args) => release::run(args),
        Command::Resume(args) => resume::run(args),
        Command::Changes(args) => operate::changes::run(args),
        Command::Migrate(args) => migrate::run(args),
        Command::Upgrade(args) => operate::upgrade::run(args),
        Command::Backup(args) => backup::run(args),
        Command::Restore(args) => backup::restore::run(args),
        Command::Token(args) => operate::token::run(args),
        Command::Cert(args) => operate::cert::run(args),
        Command::Placement(args) => placement::run(args),
        // Its processes.
        Command::Reference(args) => common::become_a_daemon().and_then(|()| clock::reference(args)),
        Command::Master(args) => common::become_a_daemon().and_then(|()| clock::master(args)),
        Command::Clockbound(args) => {
            common::become_a_daemon().and_then(|()| clock::clockbound(args))
        }
        Command::Node(args) => common::become_a_daemon().and_then(|()| node::run(args)),
        Command::Fault(args) => clock::fault(args),
        Command::Clock(args) => clock::show(args),
        // The client API.
        Command::Ledger(command) => ledger::run(command),
        Command::Receipt(args) => receipts::receipt(args),
        Command::Verify(args) => receipts::verify(args),
        // Measuring and checking.
        Command::Bench(args) => bench::run(args),
        Command::BenchMerge(args) => bench::merge(args),
        Command::Check(args) => check::run(args),
        Command::Excerpt(args) => check::write_excerpts(args),
        #[cfg(feature = "sim")]
        Command::Sim(args) => measure::sim::run(args),
        Command::ClockBench(args) => clock_bench::run(args),
    }
}

fn parse() -> Cli {
    Cli::try_parse().unwrap_or_else(|error| common::with_cluster_tip(error).exit())
}

/// See [`wallet_words`].
fn with_names_looked_up(command: Command) -> anyhow::Result<Command> {
    if !wallet_words::need_looking_up() {
        return Ok(command);
    }
    match command {
        Command::Token(args) => args.look_up_names()?,
        Command::Receipt(args) => args.look_up_names()?,
        _ => ledger::look_up_names(&Cli::command().get_matches())?,
    }
    Ok(parse().command)
}

fn main() -> ExitCode {
    meridian_heap::keep_freed_memory();
    let cli = parse();
    common::start_logging(matches!(cli.command, Command::Dev(_)));
    match with_names_looked_up(cli.command).and_then(run) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            common::exit_code(&error)
        }
    }
}
