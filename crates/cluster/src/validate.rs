//! What a cluster file must satisfy beyond its syntax. Placement relies on all of it.

use std::collections::{BTreeMap, BTreeSet};

use meridian_model::NodeId;

use crate::{ClusterFile, Node, PtpDevice, REGIONS_MAX, Source};

type Verdict = Result<(), String>;

const SHARDS_MAX: u32 = 1 << 16;
/// A file outgrows a message long before this. An epoch that is typed by hand spreads and cannot be taken back.
const EPOCH_MAX: usize = 1_000_000;
const LANES_MAX: u16 = 256;
const REFERENCES_MAX: usize = 3;
const WEIGHT_MAX: u32 = 10_000;
/// A sample of a master lasts 10 s, and a clock must outlive a few lost ones.
pub(crate) const POLL_MS_MAX: u32 = 2_000;
/// NTP's timestamps end in 2104.
const FLOOR_S_MAX: u32 = 4_133_980_800;

macro_rules! require {
    ($condition:expr, $($problem:tt)+) => {
        if !$condition {
            return Err(format!($($problem)+));
        }
    };
}

/// Names become file names and parts of certificates.
pub(crate) fn is_plain_name(name: &str) -> bool {
    name.starts_with(|c: char| c.is_ascii_alphanumeric())
        && name.chars().all(|c| c.is_ascii_alphanumeric() || "-_.".contains(c))
}

pub(crate) fn check(cluster: &ClusterFile) -> Verdict {
    check_sizes(cluster)?;
    check_names_and_ports(cluster)?;
    cluster.check_places()?;
    if !cluster.has_old_time_settings() {
        check_time_settings(cluster)?;
        check_masters(cluster)?;
    }
    check_nodes(cluster)?;
    cluster.check_credentials()?;
    cluster.check_write_offs()?;
    cluster.check_authors()?;
    cluster.check_edits()?;
    cluster.check_formats()?;
    check_pins(cluster)
}

fn check_sizes(cluster: &ClusterFile) -> Verdict {
    let &ClusterFile { epoch, regions, shards, groups, replicas, .. } = cluster;
    require!(is_plain_name(&cluster.id), "`id` must be letters, digits, `-`, `_` or `.`");
    // Every change adds one of these, so a file that is at its limit can still be changed.
    let ends = cluster
        .nodes
        .iter()
        .flat_map(|it| it.retired.into_iter().chain(it.survivor).chain(it.master_epochs()));
    let records = cluster.tokens.len()
        + cluster.revocations.len()
        + cluster.write_offs.len()
        + cluster.edits.len()
        + cluster.formats.len();
    let most = EPOCH_MAX + cluster.nodes.len() + ends.count() + cluster.pins.len() + records;
    // The groups log it in three bytes.
    let most = most.min((1 << 24) - 1);
    require!(epoch as usize <= most, "`epoch` is {epoch}, but must be at most {most}");
    require!((1..=64).contains(&regions), "`regions` is {regions}, but must be from 1 to 64");
    require!(
        (regions..=SHARDS_MAX).contains(&shards),
        "`shards` is {shards}, but must be from `regions` ({regions}) to {SHARDS_MAX}"
    );
    require!(
        groups == shards || (0 < groups && groups < shards && groups % regions == 0),
        "`groups` is {groups}, but must equal `shards` ({shards}) \
         or be a smaller multiple of `regions` ({regions})"
    );
    require!(
        matches!(replicas, 1 | 3..=7),
        "`replicas` is {replicas}, but must be 1, or from 3 to 7"
    );
    Ok(())
}

fn check_time_settings(cluster: &ClusterFile) -> Verdict {
    cluster.old_time_key().map_or(Ok(()), Err)?;
    let poll = cluster.settings.clock_poll_ms;
    let floor = cluster.settings.time_floor_s;
    require!(floor <= FLOOR_S_MAX, "`time_floor_s` is {floor}, which is after the year 2100");
    require!(
        (1..=POLL_MS_MAX).contains(&poll),
        "`clock_poll_ms` is {poll}, but must be from 1 to {POLL_MS_MAX}"
    );
    Ok(())
}

fn check_names_and_ports(cluster: &ClusterFile) -> Verdict {
    let references = cluster.references.iter();
    let references =
        references.map(|it| (it.name.as_str(), it.region, vec![&it.address, &it.control]));
    let masters = cluster.listed_masters().map(|it| {
        (it.name.as_str(), it.region, [&it.address].into_iter().chain(&it.control).collect())
    });
    // A retired node's successor may have taken over its host.
    let nodes = cluster.nodes.iter().map(|it| {
        let addresses = vec![&it.api, &it.peer, &it.http, &it.control];
        (it.name.as_str(), it.region, if it.retired.is_none() { addresses } else { Vec::new() })
    });
    let (mut names, regions) = (BTreeSet::new(), cluster.region_count().min(REGIONS_MAX));
    let mut users = BTreeMap::new();
    for (name, region, addresses) in references.chain(masters).chain(nodes) {
        require!(is_plain_name(name), "the name `{name}` must be letters, digits, `-`, `_` or `.`");
        require!(names.insert(name), "the name `{name}` is used twice");
        require!(
            region < regions,
            "`{name}` is in region {region}, but the regions are 0 to {}",
            regions - 1
        );
        for address in addresses {
            if let Some(other) = users.insert(address, name) {
                return Err(format!("`{other}` and `{name}` both use the address {address}"));
            }
        }
    }
    Ok(())
}

fn check_masters(cluster: &ClusterFile) -> Verdict {
    cluster.check_masters_in_nodes()?;
    let masters = Vec::from_iter(cluster.possible_masters());
    for master in &masters {
        let name = &master.name;
        require!(
            cluster.references.is_empty() || master.source.is_none(),
            "the master `{name}` has a `source`, with which [[references]] would disagree: give \
             every master a source, and remove the references"
        );
        require!(
            master.source.is_some() == masters[0].source.is_some(),
            "only one of the masters `{}` and `{name}` has a `source`: give one to all, or to none",
            masters[0].name
        );
        require!(
            !matches!(
                master.source,
                Some(Source::Ptp(PtpDevice { error_us: None, error_file: None, .. }))
            ),
            "the PTP clock of `{name}` needs `error_us` or `error_file`"
        );
        require!(
            master.source_key.is_none() || matches!(master.source, Some(Source::Ntp(_))),
            "the master `{name}` has a `source_key`, but follows no NTP server"
        );
    }
    require!(
        cluster.far_regions_since().is_none() && masters.iter().all(|it| it.region == 0)
            || cluster.has_time_sources(),
        "the masters of several regions need a common source of time: give each a `source` (`follows=` \
         in a list of hosts)"
    );
    require!(
        cluster.references.len() <= REFERENCES_MAX,
        "there can be only {REFERENCES_MAX} references"
    );
    let liars = u64::from(cluster.settings.liars);
    // A region that is yet to get nodes, and not one that they have left.
    let is_coming = |&region: &u16| cluster.nodes.iter().all(|it| it.region != region);
    let coming = cluster.listed_masters().map(|it| it.region).filter(is_coming);
    for region in cluster.active_regions().into_iter().chain(coming) {
        let machines = cluster.masters_to_ask(region).count();
        require!(
            machines as u64 > 2 * liars,
            "region {region} has masters on {machines} machines, but `liars = {liars}` needs {}",
            2 * liars + 1
        );
    }
    Ok(())
}

fn check_nodes(cluster: &ClusterFile) -> Verdict {
    let epoch = cluster.epoch;
    require!(cluster.nodes.len() < usize::from(NodeId::MAX), "there are too many nodes");
    let mut folders = BTreeMap::new();
    for node in &cluster.nodes {
        let Node { name, joined, .. } = node;
        require!(
            (1..=LANES_MAX).contains(&node.lanes),
            "the `lanes` of `{name}` must be from 1 to {LANES_MAX}"
        );
        require!(
            (1..=WEIGHT_MAX).contains(&node.weight),
            "the `weight` of `{name}` must be from 1 to {WEIGHT_MAX}"
        );
        require!(
            node.tag.as_ref().is_none_or(|tag| {
                (1..=32).contains(&tag.len()) && tag.chars().all(|c| c.is_ascii_alphanumeric())
            }),
            "the `tag` of `{name}` must be up to 32 letters and digits"
        );
        require!(*joined <= epoch, "`{name}` joined in epoch {joined}, but `epoch` is {epoch}");
        require!(
            node.retired.is_none_or(|retired| *joined < retired && retired <= epoch),
            "the `retired` of `{name}` must be above its `joined` ({joined}) \
             and at most `epoch` ({epoch})"
        );
        require!(
            node.survivor
                .is_none_or(|it| it <= epoch && node.retired.is_some_and(|retired| retired <= it)),
            "the `survivor` of `{name}` must be at least its `retired` and at most `epoch` ({epoch})"
        );
        if let Some(other) = folders.insert((&node.api.host, &node.data_dir), name) {
            return Err(format!("`{other}` and `{name}` have the same `data_dir` on one host"));
        }
    }
    let retirements = cluster.nodes.iter().filter_map(|node| node.retired);
    let recounts = cluster.edits.iter().filter(|it| it.moves_replicas()).map(|it| it.epoch);
    for epoch in retirements.chain(recounts).chain([0]).collect::<BTreeSet<_>>() {
        let active: Vec<_> = cluster.nodes.iter().filter(|it| it.is_active_in(epoch)).collect();
        require!(
            active.len() >= cluster.replicas_in(epoch) as usize,
            "{} replicas need as many nodes, but epoch {epoch} has {}",
            cluster.replicas_in(epoch),
            active.len()
        );
        require!(
            active.iter().any(|node| node.machine != active[0].machine),
            "a timestamp needs the clocks of two machines, \
             but in epoch {epoch} every node is on `{}`",
            active[0].machine
        );
    }
    Ok(())
}

fn check_pins(cluster: &ClusterFile) -> Verdict {
    for pin in &cluster.pins {
        let (group, name) = (pin.group, &pin.node);
        require!(group < cluster.groups, "a pin names group {group}, which does not exist");
        require!(
            pin.epoch <= cluster.epoch,
            "the pin of group {group} is from epoch {}, but `epoch` is {}",
            pin.epoch,
            cluster.epoch
        );
        let (_, node) = cluster.node(name).map_err(|error| format!("in a pin: {error}"))?;
        require!(
            node.is_active_in(pin.epoch),
            "group {group} is pinned to `{name}`, which is not active in epoch {}",
            pin.epoch
        );
        require!(
            node.region == cluster.sharding().home_region(group),
            "group {group} is pinned to `{name}`, which is outside its home region"
        );
    }
    Ok(())
}

/// Quorums of two lists share a master only if the lists differ by one. Those in nodes change by epochs, of which a
/// node may miss several.
pub(crate) fn check_change_of_masters(old: &ClusterFile, new: &ClusterFile) -> Verdict {
    require!(old.id == new.id, "it belongs to cluster {}, not {}", new.id, old.id);
    for region in old.active_regions().into_iter().filter(|&it| !old.has_masters_in_nodes(it)) {
        let [before, after] = [old, new].map(|it| {
            let listed = it.masters_to_ask(region).filter(|it| !it.is_in_node);
            BTreeSet::from_iter(listed.map(|it| &*it.name))
        });
        let changed = Vec::from_iter(before.symmetric_difference(&after).copied());
        require!(
            changed.len() <= 1,
            "it adds or removes the masters {} at once. Add or remove one at a time, 10 s apart",
            changed.join(", ")
        );
    }
    Ok(())
}

pub(crate) fn check_successor(old: &ClusterFile, new: &ClusterFile) -> Verdict {
    require!(old.id == new.id, "it belongs to cluster {}, not {}", new.id, old.id);
    require!(old.epoch <= new.epoch, "its epoch went back from {} to {}", old.epoch, new.epoch);
    require!(
        old.sharding() == new.sharding() && old.replicas == new.replicas,
        "`regions`, `shards`, `groups` and `replicas` cannot change"
    );
    require!(old.restored == new.restored, "`[restored]` cannot change");
    let history = |cluster: &ClusterFile| {
        let nodes = cluster.nodes.iter().enumerate().filter(|(_, it)| it.joined <= old.epoch);
        let nodes = nodes.map(|(id, it)| {
            let by_then = |epoch: Option<u32>| epoch.filter(|&it| it <= old.epoch);
            (
                id,
                it.identity(),
                [it.retired, it.survivor].map(by_then),
                Vec::from_iter(it.master_epochs().filter(|&it| it <= old.epoch)),
            )
        });
        let pins = cluster.pins.iter().filter(|pin| pin.epoch <= old.epoch).cloned();
        (nodes.collect::<Vec<_>>(), pins.collect::<Vec<_>>())
    };
    require!(
        history(old) == history(new),
        "it rewrites the nodes or pins of epoch {} or earlier, from which placement is computed",
        old.epoch
    );
    require!(
        old.credentials_until(old.epoch) == new.credentials_until(old.epoch),
        "it rewrites the tokens or revocations of epoch {} or earlier",
        old.epoch
    );
    require!(
        old.edits_until(old.epoch).eq(new.edits_until(old.epoch)),
        "it rewrites the edits of epoch {} or earlier",
        old.epoch
    );
    require!(
        old.formats_until(old.epoch).eq(new.formats_until(old.epoch)),
        "it rewrites the formats of epoch {} or earlier",
        old.epoch
    );
    require!(
        old.write_offs_until(old.epoch).eq(new.write_offs_until(old.epoch)),
        "it rewrites the write-offs of epoch {} or earlier",
        old.epoch
    );
    require!(
        old.authors_until(old.epoch).eq(new.authors_until(old.epoch)),
        "it rewrites the authors of epoch {} or earlier",
        old.epoch
    );
    Ok(())
}
