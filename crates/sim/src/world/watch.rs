//! What must hold of replication at every step, so that a near miss fails a seed although no client
//! has had a wrong answer yet. It is judged from the disks, and from what the replicas have applied.
//!
//! 1. A term has one leader, and that leader has every commit of the terms before.
//! 2. Two logs that agree on an entry's index and term agree on all before it.
//! 3. A commit is on a majority of the configured number of replicas, however many vote just then.
//! 4. Nothing destroys a sound copy until its group is whole without it.
//! 5. A write-off excuses 1 and 3 only as far as the nodes that it names, and passes over no better copy.
//!    It loses nothing if it has said so, and no earlier generation has a leader again.
//! 6. Every member is on a node that a write-off would ask, and most voters are where a start would look.
//!
//! A disk that a fault has taken away still counts for what it held, since no replica can know.

use meridian_engine::probe::{LogEnd, ReplicaId, ReplicaView};
use meridian_engine::{Disk, Effect, LogWrite, ReplicaState, Stored};
use meridian_model::{Endpoint, GroupId, NodeId, generation_of};
use rustc_hash::FxHashMap;

use super::World;
use super::moments::{Moment, Step};
use crate::disk::{MemoryDisk, NodeBook};
use crate::oracle::{GroupLog, Judgement, require};
use crate::{Check, Violation};

/// What each of a lane's logs will hold once its queued writes are done.
#[derive(Default)]
pub struct Tails(FxHashMap<GroupId, Tail>);

#[derive(Default)]
struct Tail {
    state: ReplicaState,
    /// The first entry of each term.
    firsts: Vec<LogEnd>,
    /// The highest index that the log has had since the end of the last turn.
    last: u64,
}

impl Tails {
    pub fn of(stored: &[Stored<NodeBook>]) -> Self {
        let tail = |it: &Stored<NodeBook>| {
            let mut tail = Tail { state: it.state.clone(), ..Tail::default() };
            for entry in &it.entries {
                tail.append(entry.index, entry.term);
            }
            (it.group, tail)
        };
        Self(stored.iter().map(tail).collect())
    }
}

impl Tail {
    /// Returns the term of the entry before.
    fn append(&mut self, index: u64, term: u64) -> Option<u64> {
        while self.firsts.pop_if(|first| first.index >= index).is_some() {}
        self.last = self.last.max(index);
        let previous = self.firsts.last().map(|first| first.term);
        if previous != Some(term) {
            self.firsts.push(LogEnd { term, index });
        }
        previous
    }
}

impl World {
    /// Judges the turn that `me` has just taken, before any of its effects.
    pub(super) fn watch(&mut self, me: Endpoint, effects: &[Effect]) {
        if self.has_rewound_majority {
            return;
        }
        // Lent out, so that they can change while the rest of the world is looked at.
        let mut logs = std::mem::take(&mut self.logs);
        let mut tails = std::mem::take(&mut self.lane(me).tails);
        let mut watch = Watch { world: self, node: me.node, moments: Vec::new() };
        let judgement = watch.turn(me.lane, effects, &mut logs, &mut tails);
        let moments = watch.moments;
        (self.logs, self.lane(me).tails) = (logs, tails);
        self.moments.extend(moments.into_iter().filter(|_| self.stops_at_moments));
        self.take_judgement(me.node, judgement);
    }

    /// Judges an operator's erasing of `node`'s data.
    pub(super) fn watch_erasure(&mut self, node: NodeId) {
        let watch = Watch { world: self, node, moments: Vec::new() };
        let mut groups = (0..).zip(&self.logs);
        let judgement = groups.try_for_each(|(group, log)| {
            watch.destroys(log, group, self.disk(node), 0).map_err(in_group(group))
        });
        self.take_judgement(node, judgement);
    }

    pub(crate) fn last_commit_on(&self, node: NodeId, group: GroupId) -> u64 {
        last_commit_on(self.disk(node), group, &self.logs[group as usize])
    }

    pub(super) fn take_judgement(&mut self, node: NodeId, judgement: Judgement) {
        if let Err(Violation { check, what }) = judgement {
            self.object(check, format!("node {node} of {what}"));
        }
    }
}

/// The newest committed entry that `disk` would still have after a crash.
fn last_commit_on(disk: &MemoryDisk, group: GroupId, log: &GroupLog) -> u64 {
    let logged = disk.last_durable(group, |entry| log.is_committed(entry));
    let saved = || disk.checkpoint_end(group).filter(|&end| log.is_committed(end));
    match logged {
        Some(index) if index == log.commit_index() => index,
        _ => logged.max(saved().map(|end| end.index)).unwrap_or(0),
    }
}

/// Its checkpoint, and the commits after that if the log goes on from there, on the disk and in the replica.
fn kept_by_new_book(disk: &MemoryDisk, group: GroupId, log: &GroupLog, log_end: u64) -> u64 {
    let Some(saved) = disk.checkpoint_end(group) else { return 0 };
    let next = disk.last_durable(group, |it| it.index == saved.index + 1 && log.is_committed(it));
    match next.filter(|_| log.is_committed(saved)) {
        Some(_) => last_commit_on(disk, group, log).min(log_end).max(saved.index),
        None => saved.index,
    }
}

fn in_group(group: GroupId) -> impl Fn(Violation) -> Violation {
    move |it| Violation { what: format!("group {group}: {}", it.what), ..it }
}

struct Watch<'a> {
    world: &'a World,
    node: NodeId,
    moments: Vec<Moment>,
}

impl Watch<'_> {
    fn turn(
        &mut self,
        lane: u16,
        effects: &[Effect],
        logs: &mut [GroupLog],
        tails: &mut Tails,
    ) -> Judgement {
        let node = &self.world.nodes[usize::from(self.node)];
        let engine =
            &node.process.as_ref().expect("it took a turn").lanes[usize::from(lane)].engine;
        let mut elected = Vec::new();
        for replica in engine.replicas().filter(|it| it.leads) {
            let (log, life) = (&mut logs[replica.group as usize], (self.node, node.life));
            if self.is_second_future() && log.leader_of(replica.term) == Some(self.node) {
                continue;
            }
            if log.lead(replica.term, life).map_err(in_group(replica.group))? {
                elected.push(replica);
            }
        }
        for effect in effects {
            match effect {
                Effect::Persist(batch) => {
                    for &(group, ref write) in &batch.writes {
                        let (log, tail) = (&mut logs[group as usize], tails.0.entry(group));
                        self.writes(log, group, tail.or_default(), write)
                            .map_err(in_group(group))?;
                    }
                }
                &Effect::Fetch { group, from, .. } => self.note(group, Step::Fetches { from }),
                _ => {}
            }
        }
        for replica in elected {
            let group = replica.group;
            self.is_elected(&mut logs[group as usize], &replica).map_err(in_group(group))?;
        }
        for replica in engine.replicas() {
            let group = replica.group;
            self.applies(&mut logs[group as usize], &replica).map_err(in_group(group))?;
            let last = replica.log_end.index;
            if tails
                .0
                .get_mut(&group)
                .is_some_and(|it| std::mem::replace(&mut it.last, last) > last)
            {
                self.shortens(&logs[group as usize], &replica).map_err(in_group(group))?;
            }
        }
        for (group, before) in node.disk.take_replaced() {
            let log_end =
                engine.replicas().find(|it| it.group == group).map_or(0, |it| it.log_end.index);
            let kept = kept_by_new_book(&node.disk, group, &logs[group as usize], log_end);
            self.destroys(&logs[group as usize], group, &before, kept).map_err(in_group(group))?;
            if before.is_unsound(group) {
                logs[group as usize].damaged_copies.push((self.node, before));
            }
            self.note(group, Step::ReplacesBook);
        }
        Ok(())
    }

    /// Whether the process goes on from a snapshot and cannot know. With the signal, a restore excuses nothing.
    fn is_second_future(&self) -> bool {
        let node = &self.world.nodes[usize::from(self.node)];
        node.second_future == Some(node.life) && !self.world.shape.signals_restores
    }

    fn note(&mut self, group: GroupId, step: Step) {
        self.moments.push(Moment { node: self.node, group, step });
    }

    fn writes(
        &mut self,
        log: &mut GroupLog,
        group: GroupId,
        tail: &mut Tail,
        write: &LogWrite,
    ) -> Judgement {
        match write {
            LogWrite::Append(entries) => {
                for entry in entries {
                    let is_new = !log.knows(entry);
                    for step in Step::proposing(entry).into_iter().filter(|_| is_new) {
                        self.note(group, step);
                        if let Step::Removes(_) = step {
                            log.removal_proposed_at = log.removal_proposed_at.max(entry.index);
                        }
                    }
                    let writer = (self.node, self.is_second_future());
                    let quorums = self.world.quorums_of(&log.members);
                    log.write(entry, tail.append(entry.index, entry.term), writer, quorums)?;
                }
            }
            LogWrite::State(state) => {
                let before = std::mem::replace(&mut tail.state, state.clone());
                if let Some(step) = Step::voting(&before, state) {
                    self.note(group, step);
                }
            }
            LogWrite::Clear => {
                (tail.firsts, tail.last) = (Vec::new(), 0);
                log.rivals.clear(self.node);
            }
            _ => {}
        }
        Ok(())
    }

    fn is_elected(&mut self, log: &mut GroupLog, replica: &ReplicaView) -> Judgement {
        self.note(replica.group, Step::Elected);
        let has = log.last_commit_in(replica.log_end);
        require!(
            generation_of(replica.term) == log.generation(),
            OneLog,
            "it leads term {}, although the group is in generation {}",
            replica.term,
            log.generation()
        );
        require!(
            has == log.commit_index() || !log.binds(replica.term),
            OneLog,
            "it leads term {} without the commits after entry {has}",
            replica.term
        );
        Ok(())
    }

    fn installs(&mut self, log: &mut GroupLog, replica: &ReplicaView) -> Judgement {
        self.note(replica.group, Step::BeginsGeneration);
        let has = log.last_commit_in(replica.log_end);
        let install = log.installs.get(&generation_of(replica.log_end.term));
        require!(install.is_some(), WriteOff, "it begins a generation unasked");
        let (lost, may_lose) = install.expect("it was just checked");
        // An install that no leader has followed has confirmed nothing.
        let is_led = log.leader_of(log.last_commit_term()).is_some();
        require!(
            *may_lose || has == log.commit_index() || !is_led,
            WriteOff,
            "it gives up the commits after entry {has}, although nothing was to be lost"
        );
        for other in self.world.node_ids().filter(|it| !lost.contains(it)) {
            let disk = self.world.disk(other);
            let theirs = last_commit_on(disk, replica.group, log);
            require!(
                theirs <= has,
                WriteOff,
                "it goes on with the commits up to entry {has}, although node {other}, which was not \
                 written off, has them up to {theirs}"
            );
        }
        let disks = lost.iter().flat_map(|&it| self.world.nodes[usize::from(it)].every_disk());
        let on_disks = disks.filter_map(|it| Some(ReplicaId(it.state(replica.group)?.replica)));
        let named = log.ever_members().filter(|it| lost.contains(&it.node())).chain(on_disks);
        log.written_off.extend(Vec::from_iter(named));
        log.go_on_from(has, replica, self.world.quorums_of(replica.members).wanted())
    }

    fn applies(&mut self, log: &mut GroupLog, replica: &ReplicaView) -> Judgement {
        let (generation, applied) =
            (generation_of(replica.log_end.term), generation_of(replica.applied.term));
        if generation > log.generation() {
            // It commits its whole log without a quorum, and may take some turns to apply it.
            return if applied == generation { self.installs(log, replica) } else { Ok(()) };
        }
        if replica.leads && replica.members.changed_at < log.members.changed_at {
            let (until, mut earlier) = log.under_earlier_voters;
            // A deposed leader commits nothing.
            if log.binds(replica.term) {
                earlier = earlier.min(replica.members.voters.len());
            }
            log.under_earlier_voters = (replica.log_end.index.max(until), earlier);
        }
        // A node that was written off may be started again, and replays what it had.
        let replays = !replica.leads
            && generation < log.generation()
            && log.written_off.contains(&replica.id);
        if replays || !log.apply(replica)? {
            return Ok(());
        }
        let (group, configured) = (replica.group, self.world.quorums_of(replica.members).wanted());
        let members = || log.members.all().chain(replica.members.all());
        let mut nodes: Vec<_> = members().map(ReplicaId::node).collect();
        // Among the few that a write-off leaves, one that has been removed since may have counted.
        nodes.extend(self.world.node_ids().filter(|_| log.is_regrowing));
        nodes.sort_unstable();
        nodes.dedup();
        let index = replica.applied.index;
        let had_before_damage = |node| {
            let mut copies = log.damaged_copies.iter();
            copies.any(|(at, disk)| *at == node && last_commit_on(disk, group, log) >= index)
        };
        nodes.retain(|&node| self.ever_had(log, group, node, index) || had_before_damage(node));
        let (is_written_off, before) = (log.is_regrowing, log.members.voters.len());
        if log.take_members(replica.members, configured) {
            self.note(group, Step::CommitsChange);
            self.can_be_found(log, group)?;
            log.under_earlier_voters = (replica.log_end.index, before);
        }
        let (until, earlier) = log.under_earlier_voters;
        let before = if replica.applied.index <= until { before.min(earlier) } else { before };
        let left = before.min(log.members.voters.len()).min(configured);
        let needed = if is_written_off || log.generation() > 0 && replica.applied.index <= until {
            left
        } else {
            configured
        } / 2
            + 1;
        require!(
            nodes.len() >= needed,
            Majority,
            "entry {} is committed on nodes {nodes:?} alone, of {configured} replicas",
            replica.applied.index
        );
        Ok(())
    }

    fn can_be_found(&self, log: &GroupLog, group: GroupId) -> Judgement {
        let files = || self.world.parted_files.iter().chain([&self.world.topology]);
        let places = || files().map(|file| &file.placement[group as usize]);
        for node in log.members.all().map(ReplicaId::node) {
            let is_listed = places().any(|it| it.holders().any(|holder| holder == node));
            require!(is_listed, Majority, "no cluster file lists its member on node {node}");
        }
        let voters: Vec<_> = log.members.voters.iter().map(|it| it.node()).collect();
        let is_home = |node: &&NodeId| places().any(|it| it.homes().any(|home| home == **node));
        let (away, configured) = (
            voters.len() - voters.iter().filter(is_home).count(),
            self.world.quorums_of(&log.members).wanted(),
        );
        require!(
            away <= (configured - 1) / 2 + usize::from(voters.len() > configured),
            Majority,
            "{away} of its voters {voters:?} are where it was never wanted"
        );
        Ok(())
    }

    fn ever_had(&self, log: &GroupLog, group: GroupId, node: NodeId, index: u64) -> bool {
        let mut disks = self.world.nodes[usize::from(node)].every_disk();
        disks.any(|disk| last_commit_on(disk, group, log) >= index)
    }

    /// A log that has become shorter must still have its commits, unless a write-off has given those up. After a fork a
    /// node counts as an old disk, and drops its own tail. That excuses its one copy, so the rest of a majority must have it.
    fn shortens(&self, log: &GroupLog, replica: &ReplicaView) -> Judgement {
        let disk = self.world.disk(self.node);
        let had = last_commit_on(disk, replica.group, log);
        let process = self.world.nodes[usize::from(self.node)].process.as_ref();
        let is_spare = || {
            let others =
                log.members.voters.iter().map(|it| it.node()).filter(|&it| it != self.node);
            let holders = others.filter(|&it| self.ever_had(log, replica.group, it, had));
            holders.count() >= self.world.quorums_of(&log.members).wanted() / 2
        };
        require!(
            had <= replica.log_end.index
                || process.is_some_and(|it| it.has_forked) && is_spare()
                || disk.is_unsound(replica.group),
            Erasure,
            "it forgets the commits up to entry {had}"
        );
        Ok(())
    }

    /// The copy on `disk` gives way to a checkpoint at the index `kept`, or with 0 to nothing.
    fn destroys(&self, log: &GroupLog, group: GroupId, disk: &MemoryDisk, kept: u64) -> Judgement {
        let had = last_commit_on(disk, group, log);
        let Some(state) = disk.state(group).filter(|_| had > kept) else { return Ok(()) };
        // A crash while a damaged replica is being dropped leaves its log without a book.
        let is_damaged = disk.is_unsound(group)
            || disk.quarantined(group).is_some() && disk.checkpoint_end(group).is_none();
        // So does one while a sound replica is. That copy was judged when its book went, and the log alone is none.
        let has_its_start = || disk.last_durable(group, |it| it.index == 2).is_some();
        if !is_damaged && disk.checkpoint_end(group).is_none() && !has_its_start() {
            return Ok(());
        }
        let configured = self.world.quorums_of(&log.members).wanted();
        let others_with = |index| -> Vec<_> {
            let others = self.world.node_ids().filter(|&it| it != self.node);
            others.filter(|&it| self.ever_had(log, group, it, index)).collect()
        };
        if !is_damaged {
            let voters: Vec<_> = log.members.voters.iter().map(|it| it.node()).collect();
            let removed_at = log.whole_without(ReplicaId(state.replica));
            let others = removed_at.map_or(Vec::new(), |index| others_with(index.min(had)));
            require!(
                others.len() >= configured,
                Erasure,
                "a sound copy is destroyed while the voters are {voters:?}, and {others:?} have taken its place"
            );
        }
        let others = others_with(had);
        // Of two voters, the damaged one can only be refilled from the other. So it is beside a dead voter of four.
        let is_refilled = is_damaged
            && (log.members.voters.len() == 2 && !others.is_empty()
                || self.world.quorums_of(&log.members).is_even() && others.len() >= configured / 2);
        require!(
            others.len() > configured / 2 || is_refilled || is_damaged && log.is_regrowing,
            Erasure,
            "a copy up to entry {had} is destroyed, which only nodes {others:?} have too"
        );
        Ok(())
    }
}
