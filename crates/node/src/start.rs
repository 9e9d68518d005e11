//! Formats a node's data folder, and puts a node together.

use std::convert::Infallible;
use std::io;
use std::net::TcpListener;
use std::sync::Arc;

use anyhow::Context;
use arc_swap::ArcSwap;
use bytes::Bytes;
use meridian_backup::Location;
use meridian_cluster::{Address, ClusterFile};
use meridian_engine::{Config, Engine, Limits, Stored};
use meridian_model::memory::Budget;
use meridian_model::{Endpoint, GroupId, Topology, limits};
use meridian_store::{Book, Disk, Store};
use meridian_timekeeper::{Detours, NodeTime, generation};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::crew::Crew;
use crate::keys::Keys;
use crate::lane::{Common, Driver, Lanes, Surroundings};
use crate::mark::MarkFile;
use crate::newest_file::Keeper;
use crate::nonces::TokenFile;
use crate::pace::{SharedPeriod, spawn_runtime};
use crate::past::PastFile;
use crate::peers::{Credentials, Duplex, Receiver, Transport};
use crate::port::{self, Ports};
use crate::service::Access;
use crate::{
    ArchiveOptions, LogOutput, Node, Options, folder, leave, moved, observe, reload, service,
    spread,
};

/// Over all lanes: the most that a restart replays.
const UNSAVED_BYTES: u64 = 512 << 20;

/// Gives a founder of a new cluster its replicas. It must never be done twice for a node: one that
/// has lost its disk starts without, and is taken in again by its peers.
pub fn create(cluster: &ClusterFile, name: &str) -> anyhow::Result<()> {
    let (id, node) = cluster.node(name)?;
    cluster.check_release()?;
    anyhow::ensure!(
        node.joined == 0,
        "{name} joined the cluster after it was founded: start it without --create"
    );
    anyhow::ensure!(
        cluster.restored.is_none(),
        "this cluster is founded on a backup: use `meridian restore --from URL --name {name}`"
    );
    let founding = Engine::<Disk>::founding_writes(&cluster.topology(), id);
    let folder = cluster.locate(&node.data_dir);
    Store::create(&folder, &folder::label(cluster, id), founding)?;
    Ok(cluster.remember_in(&folder)?)
}

/// `cluster` is as [`caught_up`](crate::caught_up) gives it. Returns only if the node cannot start. `backup` is for the console to show.
pub fn run(
    cluster: ClusterFile,
    name: &str,
    options: Options,
    archive: Option<ArchiveOptions>,
    backup: Option<Location>,
) -> anyhow::Result<Infallible> {
    let descriptors = raise_file_limit();
    let (id, entry) = cluster.node(name)?;
    cluster.check_release()?;
    let entry = entry.clone();
    let resolve = |address: &Address| cluster.listen_address(address, entry.bind, options.insecure);
    let addresses = [resolve(&entry.api)?, resolve(&entry.peer)?, resolve(&entry.http)?];
    let keys = cluster.secrets().map(|secrets| Keys::load(secrets, &entry)).transpose()?;
    let peer_tls = keys.as_ref().map(|keys| keys.current.load().peer.clone());
    let access = Access::new(&cluster)?;

    generation::watch(&cluster, name)?;
    // The folder before the ports: it has the clearer message for a node that is already running.
    let folder = cluster.locate(&entry.data_dir);
    let neighbours = cluster.active_nodes().filter(|(_, node)| node.api.host == entry.api.host);
    let budget = Budget::of(crate::host::memory_bytes(neighbours.count()), options.filter_bytes);
    let limits = limits(entry.lanes, meridian_store::log_bytes_within(&folder), budget);
    let log_bytes = u64::from(entry.lanes) * (limits.retained_bytes + limits.unsaved_bytes);
    let store_options = meridian_store::Options {
        log_bytes,
        filter_bytes: budget.filter_bytes,
        // The transport paces copies.
        copy_bytes_per_second: u64::MAX,
        ..Default::default()
    };
    let (store, stored) = folder::open(&cluster, id, store_options)?;
    record_any_restore(store.clone());
    let time = NodeTime::start(&cluster, name, &folder, options.insecure)?;
    let clock = time.clock().clone();
    if let Some(skip) = options.skip {
        clock.follow_skip(skip);
    }
    let past = PastFile::new(&folder, &cluster.id);
    let generation = generation::at_start();
    (store.restore_record().note_start(generation))
        .context("cannot record that this machine was restored")?;
    crate::copied::note_start(&folder, || store.restore_record().write_incomplete())
        .context("cannot record whether the data folder is a copy")?;
    let mark =
        MarkFile::take((&cluster, id), options.ignores_mark, generation, &store, past.read())?;
    clock.carry_reminders_of(Arc::<MarkFile>::downgrade(&mark));
    let has_moved = moved::note_start(&folder, mark.is_kept().then(moved::this_machine).as_deref())
        .with_context(|| format!("cannot write {}", folder.join(moved::FILE).display()))?;
    let [api, peer, http] = addresses.map(|address| {
        TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))
    });
    let (api, peer, http) = (api?, peer?, http?);

    let topology = Arc::new(cluster.topology());
    let wanted = (0..).zip(&topology.placement).filter(|(_, place)| place.wanted.contains(&id));
    store.expect_replicas(&wanted.map(|(group, _)| group).collect::<Vec<_>>());
    let period = SharedPeriod::default();
    period.set_beat(reload::beat(&cluster, options.direct_peers));
    let own = period.clone();
    let peers_thread = spawn_runtime("peers".into(), move || own.peers_pace())?;
    let crew = Crew::start(entry.lanes.into(), &peers_thread, &period)?;
    let lanes = Arc::new(Lanes::new(id, topology.clone(), crew.clone(), period.clone()));
    let wanted = topology.placement.iter().filter(|group| group.wanted.contains(&id)).count();
    let places = limits::Ports::within(descriptors, wanted.max(stored.len()), cluster.nodes.len());
    if places.api < limits::API_CONNECTIONS {
        tracing::warn!(descriptors, places.api, "the limit on open files allows fewer connections");
    }
    let ports = Ports::new(places, budget.token_bytes);
    let followed = Arc::new(ArcSwap::from_pointee(cluster.clone()));
    port::crowding::watch(&ports, budget);
    let transport = Transport::start(
        peers_thread,
        (peer, ports.peer.clone()),
        Credentials::new(&cluster.id, id, peer_tls),
        (reload::peers(&cluster, id, options.direct_peers), cluster.roster()),
        period,
        Inbound {
            lanes: lanes.clone(),
            store: store.clone(),
            time: time.detours().clone(),
            cluster: followed.clone(),
        },
    )?;
    let carrier = transport.clone();
    time.detours().carry_by(move |node, frame| carrier.send_time(node, frame));
    tracing::info!(name, api = %entry.api, http = %entry.http, replicas = stored.len(), "started");
    let cluster = followed;
    let (newest_file, unused) =
        (Keeper::start(folder.clone())?, cluster.load().invitations_path(id));
    newest_file.keep(cluster.load_full());
    let node = Arc::new(Node {
        id,
        options,
        folder: folder.clone(),
        cluster,
        newest_file,
        file_trouble: None.into(),
        commands: crate::commands::Record::open(&folder),
        heard_earlier: crate::heard_from::read(&folder),
        invitations: crate::invitations::Invitations::open(&folder, unused, mark.id()),
        lanes,
        transport,
        clock,
        time,
        store,
        mark: mark.clone(),
        has_moved,
        disk_watch: Arc::default(),
        access,
        keys,
        ports,
        wallets_max: budget.wallets,
        is_leaving: false.into(),
        exits: Default::default(),
        following: ().into(),
        followers: Default::default(),
        files_refused: 0.into(),
        last_survey: observe::Latest::new(),
        last_serving: observe::Latest::new(),
    });
    node.lanes.recall_past(mark.past);
    archive.map_or(Ok(()), |archive| crate::archive::start(&node, archive))?;
    start_lanes(&node, (&topology, limits), stored, &crew, &mark)?;
    past.keep_saving(node.lanes.clone(), node.disk_watch.clone(), mark.clone())?;

    meridian_store::wait_for_room_from_now_on();
    let side = spawn_runtime("http".into(), Default::default)?;
    node.expire_tokens();
    let reads = service::start(&node, api)?;
    let _context = side.enter();
    tokio::spawn(observe::http::listen(node.clone(), port::adopt(http)?, backup, reads));
    tokio::spawn(node.clone().keep_expiring_tokens());
    let follower = node.clone();
    std::thread::Builder::new().name("keys".into()).spawn(move || follower.follow_keys())?;
    tokio::spawn(node.clone().keep_saving_heard_from());
    tokio::spawn(spread::ask_at_random(node.clone()));
    tokio::spawn(spread::ask_the_suspect(node.clone()));
    // A ledger for tests has nobody to hand over to, and its command ends the process.
    if options.skip.is_none() {
        leave::on_sigterm(node.clone())?;
    }
    node.follow_cluster_file()
}

/// If the record cannot be written, the next start still finds a mark from another generation, or none.
fn record_any_restore(store: Store) {
    generation::before_exit(move || {
        if let Err(error) = store.restore_record().write_before_exit() {
            tracing::error!(%error, "cannot record the restore in the data folder");
        }
        LogOutput::drain();
    });
}

/// On a small disk, the log that is kept and that which is unsaved share `log_bytes_max`.
fn limits(lanes: u16, log_bytes_max: u64, budget: Budget) -> Limits {
    let (lanes, most) = (u64::from(lanes), Limits::default());
    let retained = budget.retained_log_bytes.min(log_bytes_max / 5 * 4);
    let unsaved = UNSAVED_BYTES.min(budget.history_bytes / 4).min(log_bytes_max / 5);
    Limits {
        retained_bytes: most.retained_bytes.min(retained / lanes),
        retained_bytes_in_step: most.retained_bytes_in_step / lanes,
        unsaved_bytes: most.unsaved_bytes.min(unsaved / lanes),
        history_bytes: budget.history_bytes / lanes,
        ..most
    }
}

fn start_lanes(
    node: &Node,
    (topology, limits): (&Arc<Topology>, Limits),
    mut stored: Vec<Stored<Book>>,
    crew: &Crew,
    mark: &Arc<MarkFile>,
) -> anyhow::Result<()> {
    let (settings, lanes) = (node.cluster.load().settings, node.lanes.count() as u16);
    let path = node.cluster.load().tokens_path(node.id);
    let complain = |error: &io::Error| {
        tracing::warn!(path = %path.display(), %error, "cannot keep the links' tokens, so a restart forgets them");
    };
    let nonces = mark
        .is_kept()
        .then(|| TokenFile::open(&path, &node.folder).inspect_err(complain).ok())
        .flatten();
    nonces.clone().map_or(Ok(()), TokenFile::keep_copying)?;
    let world = Arc::new(Surroundings {
        transport: node.transport.clone(),
        store: node.store.clone(),
        clock: node.clock.clone(),
        mark: mark.clone(),
    });
    let (store, past) = (node.store.clone(), mark.past);
    let common = Common { lanes: node.lanes.clone(), store, world, past, nonces };
    for lane in 0..lanes {
        let me = Endpoint { node: node.id, lane };
        let own = stored.extract_if(.., |replica| topology.endpoint(node.id, replica.group) == me);
        let config = Config {
            me,
            topology: topology.clone(),
            commit_wait: settings.commit_wait,
            limits: Limits {
                wallets: node.wallets_max,
                heal_after: settings.heal_after(),
                trusts_disks: node.trusts_disks(&settings),
                is_for_tests: node.options.skip.is_some(),
                ..limits
            },
            seed: meridian_timekeeper::random(),
            mark_id: mark.id(),
            has_forked: node.store.restore_record().was_forked(),
        };
        crew.seat(lane.into(), Driver::new(common.clone(), config, own.collect()));
    }
    Ok(())
}

/// Books and connections need far more than the customary 1,024 descriptors. Returns the limit.
fn raise_file_limit() -> usize {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// Where the transport delivers.
struct Inbound {
    lanes: Arc<Lanes>,
    store: Store,
    time: Arc<Detours>,
    cluster: Arc<ArcSwap<ClusterFile>>,
}

impl Receiver for Inbound {
    fn frame(&self, from: Endpoint, lane: u16, frame: Bytes, is_under_newer_file: bool) -> bool {
        match lane {
            crate::peers::TIME => self.time.deliver(from.node, &frame),
            _ => self.lanes.frame(from, lane, &frame, is_under_newer_file),
        }
    }

    fn export(&self, group: GroupId, stream: &mut dyn Duplex) -> io::Result<()> {
        self.store.send_copy(group, stream)
    }

    fn answer_about_archive(&self, question: &[u8]) -> io::Result<Vec<u8>> {
        self.store.answer(question)
    }

    fn cluster_file(&self) -> io::Result<String> {
        self.cluster.load().to_text().map_err(io::Error::other)
    }

    fn is_sick(&self) -> bool {
        self.lanes.is_any_sick()
    }

    fn strain(&self) -> crate::peers::Strain {
        let stats = self.store.stats();
        crate::peers::Strain {
            cpu_wanted: self.lanes.cpu_wanted(),
            log_bytes: stats.log_bytes_written,
            syncs: stats.log_syncs,
            in_syncs: std::time::Duration::from_nanos(stats.log_sync_nanos),
        }
    }
}
