//! `meridian node`.

use meridian_node::{LogOutput, Options};

use crate::common::ClusterArg;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// Which node of the cluster file to be.
    #[arg(long)]
    name: String,
    /// Format the data folder for a new cluster, and exit. Never use it for a node that lost its
    /// disk: start that one plainly, and its peers refill it.
    #[arg(long)]
    create: bool,
    /// Listen beyond loopback although the cluster has no keys.
    #[arg(long)]
    insecure: bool,
    /// With more other nodes than this, reach most of them through relays, for fewer and fuller packets.
    #[arg(long, env = "MERIDIAN_DIRECT_PEERS", default_value_t = meridian_node::DIRECT_PEERS_MAX)]
    direct_peers: usize,
    /// Take every start for one from an old disk. For a machine that may be put back with its memory while the node is stopped, and whose host gives no signal.
    #[arg(long, env = "MERIDIAN_IGNORE_MARK")]
    ignore_mark: bool,
    /// Memory for telling that a transfer is new. Each MiB covers 390,000 in the node's books, and beyond that some need a read.
    #[arg(long, env = "MERIDIAN_FILTER_MIB", default_value_t = 1_024)]
    filter_mib: u32,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = args.cluster.load()?;
    if args.create {
        return meridian_node::create(&cluster, &args.name);
    }
    // In every build, a broken promise stops the process and not just one of its threads.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        LogOutput::drain();
        report(panic);
        std::process::abort();
    }));
    let options = Options {
        insecure: args.insecure,
        ignores_mark: args.ignore_mark,
        direct_peers: args.direct_peers,
        filter_bytes: u64::from(args.filter_mib) << 20,
    };
    crate::heap::warm_up(cluster.node(&args.name)?.1.lanes);
    crate::heap::watch_growth()?;
    LogOutput::start_queue()?;
    let Err(error) = meridian_node::run(cluster, &args.name, options);
    LogOutput::drain();
    Err(error)
}
