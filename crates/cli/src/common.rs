//! What all subcommands share: the `--cluster` and `--json` flags, logging and exit codes.

use std::io::{IsTerminal, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Context;
use clap::error::{ContextKind, ContextValue, ErrorKind};
use meridian_client::Credentials;
use meridian_cluster::{Address, ClusterFile, HOST_FILE_NAME, HostFile, TOKEN_VARIABLE};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::writer::MakeWriterExt;

/// Where a real host keeps its host file, state and data, unless it is told otherwise.
pub const HOST_FOLDER: &str = "/var/lib/meridian";
const DISCOVERY_WAIT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct ClusterArg {
    /// The cluster file. Credentials are read from the folder that it names, or from MERIDIAN_TOKEN.
    /// A client may give some nodes' addresses in its place, as HOST:PORT,HOST:PORT.
    #[arg(long, env = "MERIDIAN_CLUSTER", value_name = "FILE")]
    pub cluster: PathBuf,
    /// The cluster's ca.pem, if --cluster is an address.
    #[arg(long, env = "MERIDIAN_CA", value_name = "FILE")]
    pub ca: Option<PathBuf>,
}

/// Which process of which cluster a server is to be.
#[derive(clap::Args)]
pub struct ProcessArgs {
    /// The host's folder, as `meridian join` has set it up. It takes the place of --cluster and --name.
    #[arg(long, conflicts_with = "name")]
    dir: Option<PathBuf>,
    /// The host file, if that is not host.toml in --dir. It is never written.
    #[arg(long, value_name = "FILE", requires = "dir")]
    host_file: Option<PathBuf>,
    /// The cluster file, for a host that has no host file. Keys are read from the folder that it names.
    #[arg(long, env = "MERIDIAN_CLUSTER", value_name = "FILE", required_unless_present = "dir")]
    cluster: Option<PathBuf>,
    /// Which process of that file to be.
    #[arg(long, required_unless_present = "dir")]
    name: Option<String>,
}

impl ProcessArgs {
    pub fn load(&self) -> anyhow::Result<(String, ClusterFile)> {
        Ok(match (&self.dir, &self.cluster, &self.name) {
            (Some(dir), ..) => {
                HostFile::open(&self.host_file.clone().unwrap_or(dir.join(HOST_FILE_NAME)), dir)?
            }
            (_, Some(file), Some(name)) => (name.clone(), ClusterFile::load(file)?),
            _ => unreachable!("the parser requires both"),
        })
    }
}

/// The parser says that `--cluster` is missing, but not that a variable can take its place.
pub fn with_cluster_tip(mut error: clap::Error) -> clap::Error {
    if error.kind() == ErrorKind::MissingRequiredArgument
        && error.get(ContextKind::InvalidArg).is_some_and(|it| it.to_string().contains("--cluster"))
    {
        let tip = "in place of --cluster, you can `export MERIDIAN_CLUSTER=DIR/cluster.toml`";
        error.insert(ContextKind::Suggested, ContextValue::StyledStrs(vec![tip.into()]));
    }
    error
}

impl ClusterArg {
    pub fn load(&self) -> anyhow::Result<ClusterFile> {
        self.load_within(DISCOVERY_WAIT)
    }

    /// `wait` is how long the nodes are asked for it, if addresses were given.
    pub fn load_within(&self, wait: Duration) -> anyhow::Result<ClusterFile> {
        match &self.addresses()[..] {
            [] => Ok(ClusterFile::load(&self.cluster)?),
            addresses => self.fetch(addresses, wait),
        }
    }

    /// There are none if a file was given.
    fn addresses(&self) -> Vec<Address> {
        let words = self.cluster.to_str().filter(|_| !self.cluster.exists());
        let all = words.and_then(|it| it.split(',').map(|it| it.trim().parse().ok()).collect());
        all.unwrap_or_default()
    }

    fn fetch(&self, addresses: &[Address], wait: Duration) -> anyhow::Result<ClusterFile> {
        let credentials = match (&self.ca, std::env::var(TOKEN_VARIABLE)) {
            (Some(path), Ok(token)) => {
                let ca_pem = std::fs::read_to_string(path);
                let ca_pem = ca_pem.with_context(|| format!("cannot read {}", path.display()))?;
                Some(Credentials { ca_pem, token })
            }
            (None, Err(_)) => None,
            _ => anyhow::bail!(Usage(format!("an address takes both --ca and {TOKEN_VARIABLE}"))),
        };
        let found = meridian_client::discover(addresses, credentials.as_ref(), wait);
        // The caller may be in a runtime already.
        let found = std::thread::scope(|it| it.spawn(|| meridian_fleet::block_on(found)).join());
        let found = found.expect("it does not panic").with_context(|| match credentials {
            Some(_) => "cannot ask for the cluster".into(),
            None => {
                format!("cannot ask for the cluster; one with keys takes --ca and {TOKEN_VARIABLE}")
            }
        })?;
        Ok(ClusterFile { authority_file: Some(self.ca.clone().unwrap_or_default()), ..found })
    }
}

#[derive(clap::Args, Clone, Copy)]
pub struct Output {
    /// Print one JSON object on stdout, and progress on stderr.
    #[arg(long)]
    pub json: bool,
}

impl Output {
    /// Prints `value` as JSON, or as what `text` makes of it.
    pub fn print<T: serde::Serialize>(
        self,
        value: &T,
        text: impl FnOnce(&T) -> String,
    ) -> anyhow::Result<()> {
        match self.print_whole(value, text) {
            // The reader, such as `head`, has all that it wants.
            Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => Ok(()),
            written => Ok(written?),
        }
    }

    /// The same, for what cannot be shown again. It fails too if the reader has gone.
    pub fn print_whole<T: serde::Serialize>(
        self,
        value: &T,
        text: impl FnOnce(&T) -> String,
    ) -> std::io::Result<()> {
        let text = if self.json { crate::json::to_string(value)? } else { text(value) };
        writeln!(std::io::stdout(), "{}", text.trim_end())
    }
}

/// A time to wait, such as `10s`.
pub fn duration(text: &str) -> anyhow::Result<Duration> {
    within_reach(humantime::parse_duration(text)?)
}

/// The same, as a number of seconds.
pub fn seconds(text: &str) -> anyhow::Result<Duration> {
    within_reach(Duration::try_from_secs_f64(text.parse()?)?)
}

/// Clocks count nanoseconds in 64 bits, and a deadline must fit them.
fn within_reach(time: Duration) -> anyhow::Result<Duration> {
    anyhow::ensure!(time.as_secs() <= 100 * 31_557_600, "it is longer than 100 years");
    Ok(time)
}

/// An error in how the command was called that the parser could not see. It exits with 2.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Usage(pub String);

pub fn exit_code(error: &anyhow::Error) -> ExitCode {
    use meridian_cluster::Error::{BadChange, Exposed, Faulty, NoCopy, NoSuch};
    let misuse = |cause: &(dyn std::error::Error + 'static)| {
        cause.is::<Usage>()
            || cause.is::<meridian_timekeeper::generation::Unprotected>()
            || matches!(
                cause.downcast_ref(),
                Some(Faulty { .. } | BadChange { .. } | NoSuch { .. } | Exposed(_) | NoCopy)
            )
    };
    if let Some(meridian_node::OpenError::Failed { .. }) = error.downcast_ref() {
        return ExitCode::from(meridian_node::EXIT_DISK_FAILED as u8);
    }
    ExitCode::from(if error.chain().any(misuse) { 2 } else { 1 })
}

/// These log what callers send, a line for each fault, so any stranger could fill the disk. They are
/// heard only if `MERIDIAN_LOG` names them.
const QUIET_LIBRARIES: &str = "h2=off,hyper=off,rustls=off,tonic=off,axum=off";

pub fn become_a_daemon() -> anyhow::Result<()> {
    meridian_fleet::take_the_programs_name();
    // Operators send a daemon SIGHUP to have it read its files again, and do not expect it to end.
    // SAFETY: ignoring a signal installs no handler.
    let previous = unsafe { libc::signal(libc::SIGHUP, libc::SIG_IGN) };
    anyhow::ensure!(previous != libc::SIG_ERR, std::io::Error::last_os_error());
    Ok(())
}

static IS_LOGGING: AtomicBool = AtomicBool::new(true);

pub fn stop_logging() {
    IS_LOGGING.store(false, Relaxed);
}

/// Logs go to stderr. `MERIDIAN_LOG` filters them, and `MERIDIAN_LOG_FORMAT=json` makes each line
/// a JSON object.
pub fn start_logging(is_quiet: bool) {
    let filter = |wanted: &str| EnvFilter::try_new(format!("{QUIET_LIBRARIES},{wanted}")).ok();
    let filter = std::env::var("MERIDIAN_LOG")
        .ok()
        .and_then(|wanted| filter(&wanted))
        .or_else(|| filter(if is_quiet { "error" } else { "warn,meridian=info" }))
        .expect("the default is a filter");
    let logger = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer((|| meridian_node::LogOutput).with_filter(|_| IS_LOGGING.load(Relaxed)));
    // A full disk must not turn a lost log line into a panic.
    let logger = logger.log_internal_errors(false);
    if std::env::var("MERIDIAN_LOG_FORMAT").is_ok_and(|format| format == "json") {
        logger.json().init();
    } else {
        logger.with_ansi(std::io::stderr().is_terminal()).init();
    }
}

/// Lays rows out under a header, each column as wide as its widest cell.
pub fn table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows: Vec<_> = [header.map(str::to_owned)].into_iter().chain(rows).collect();
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0)
    });
    let line = |row: &[String; N]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned() + "\n"
    };
    rows.iter().map(line).collect()
}
