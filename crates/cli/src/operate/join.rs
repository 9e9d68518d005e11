//! `meridian invite` and `meridian join`: how a host comes by its host file.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use meridian_client::{Courier, Role, fetch_host_file};
use meridian_cluster::{Address, ClusterFile, HostFile, JoinToken};
use meridian_fleet::{Canvass, block_on};
use serde::Serialize;
use serde_json::json;

use crate::common::{ClusterArg, HOST_FOLDER, Output, Usage};

/// It takes two syncs, on a disk that may be busy.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct InviteArgs {
    /// A node or master of the cluster file.
    name: String,
    /// Write its host file here, or to stdout for `-`, and ask no node. That is for a cluster that does not run yet.
    #[arg(long, value_name = "FILE", conflicts_with = "json")]
    to: Option<PathBuf>,
    #[command(flatten)]
    cluster: ClusterArg,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Args)]
pub struct JoinArgs {
    /// The node that `add-node`, `replace` or `invite` has named, or - to read a host file from stdin.
    address: String,
    /// The token that it has printed. It works once, within a day.
    #[arg(env = "MERIDIAN_JOIN_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// The host's folder, for its host file, state and data.
    #[arg(long, env = "MERIDIAN_DIR", default_value = HOST_FOLDER)]
    dir: PathBuf,
    /// Format the data folder of a new cluster's node. Never use it for a node that lost its disk.
    #[arg(long)]
    create: bool,
    /// Exit, and leave the start to a service that runs `meridian node --dir DIR`.
    #[arg(long)]
    no_start: bool,
}

/// What a new host needs to know.
#[derive(Serialize)]
pub struct Invitation {
    name: String,
    host: String,
    address: Address,
    token: String,
}

impl Invitation {
    /// Leaves the host file of `name` with the first active node that has answered the canvass, and takes it.
    pub fn make(cluster: &ClusterFile, name: &str, canvass: &Canvass) -> Result<Self> {
        let (token, sealed) = JoinToken::seal(cluster, &HostFile::of(cluster, name)?);
        let host = match cluster.node(name) {
            Ok((_, node)) => node.api.host.clone(),
            Err(_) => cluster.master(name)?.address.host.clone(),
        };
        let courier = Courier::new(cluster, Role::Operator, PATIENCE)?;
        let mut holders = Vec::from_iter((0..).zip(&cluster.nodes));
        holders.retain(|it| canvass.has_answered(it.0) && !cluster.is_node_revoked(it.0));
        holders.sort_by_key(|it| it.1.retired.is_some());
        let mut why = "none answers".to_owned();
        for (id, holder) in holders {
            match block_on(courier.invite(id, name, &token, &sealed)) {
                Ok(()) => {
                    let (address, token) = (holder.api.clone(), token.expose().to_owned());
                    return Ok(Self { name: name.to_owned(), host, address, token });
                }
                Err(cause) => why = cause.to_string(),
            }
        }
        bail!(
            "no node took the invitation of {name} ({why}). Run `meridian invite {name}` later, or add \
             `--to FILE` and take that file to {host}"
        )
    }

    pub fn advice(&self) -> String {
        let Self { name, host, address, token } = self;
        format!(
            "To start {name}, run this on {host} within a day:\n  meridian join {address} {token}"
        )
    }
}

pub fn invite(args: InviteArgs) -> Result<()> {
    let cluster = args.cluster.load()?;
    if let Some(path) = args.to {
        super::cert::renew_if_moved(&cluster, &args.name)?;
        let host = HostFile::of(&cluster, &args.name)?;
        if path == Path::new("-") {
            let text = |_: &()| host.to_text().expose().clone();
            return Ok(args.output.print_whole(&(), text)?);
        }
        return Ok(host.save(&path)?);
    }
    let canvass = Canvass::of(&cluster)?.catch_up()?;
    super::cert::renew_if_moved(&canvass.newest, &args.name)?;
    let invitation = Invitation::make(&canvass.newest, &args.name, &canvass)?;
    Ok(args.output.print_whole(&json!(invitation), |_| invitation.advice())?)
}

pub fn join(args: JoinArgs) -> Result<()> {
    // Before the token is used up.
    meridian_cluster::create_folder(&args.dir, 0o700)
        .and_then(|()| tempfile::tempfile_in(&args.dir))
        .with_context(|| {
            format!("cannot write in {}; choose a folder with --dir", args.dir.display())
        })?;
    let host = if args.address == "-" {
        HostFile::parse(&std::io::read_to_string(std::io::stdin())?, Path::new("on stdin"))?
    } else {
        let address: Address = args.address.parse().map_err(Usage)?;
        let token = args.token.ok_or_else(|| Usage("give the token after the address".into()))?;
        let token: JoinToken = token.parse().map_err(|why: &str| Usage(why.into()))?;
        block_on(fetch_host_file(&address, &token, PATIENCE))
            .context("cannot join; `meridian invite NAME` makes a new token")?
    };
    let (name, cluster) = HostFile::open(&host.install(&args.dir)?, &args.dir)?;
    let kind = if cluster.node(&name).is_ok() { "node" } else { "master" };
    if args.create && kind == "node" {
        super::second_opinion::check_never_served(&cluster, &name)?;
        meridian_node::create(&cluster, &name)?;
    }
    let folder = args.dir.display();
    eprintln!(
        "This host is {name} of the cluster {}. It runs as: meridian {kind} --dir {folder}",
        cluster.id
    );
    if args.no_start {
        return Ok(());
    }
    let mut process = Command::new(std::env::current_exe()?);
    let process = process.arg(kind).arg("--dir").arg(&args.dir).env_remove("MERIDIAN_JOIN_TOKEN");
    Err(process.exec()).context("cannot start it")
}
