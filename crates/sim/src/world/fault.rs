//! Everything that can be done to a world. Each fault ends by itself.
//!
//! Nothing here keeps to the fault model: a script may go beyond it, and a seed's nemesis does not.

use std::sync::Arc;

use meridian_cluster::write_off::Request;
use meridian_cluster::{ClusterFile, Pin};
use meridian_engine::{Damage, Input};
use meridian_model::{GroupId, Identity, NodeId, Topology, WalletId};
use meridian_time::{Span, Timestamp};

use super::clocks::raw;
use super::node::Backup;
use super::sickness::Ailment;
use super::{Cut, Event, Sickness, Weather, World};
use crate::dice::millis;
use crate::disk::{Image, NodeDisk};

/// What a crashed node's disk has lost when it comes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// Any suffix of the writes that were not synced, and unfinished checkpoints.
    Unsynced,
    /// Everything since its last [`Fault::BackUp`].
    SinceBackup,
    /// Everything since one of its backups, counted from its first, which is 0.
    SinceBackupNumber(usize),
    Everything,
    /// The use of everything, because the shared log is damaged.
    Log,
}

/// A change to one replica that no checksum notices.
#[derive(Clone, Copy, Debug)]
pub enum Corruption {
    /// A bit of the balance flips in memory, which its parity shows at the next use.
    Balance { wallet: WalletId, by: i64 },
    /// The balance in memory and its parity, as if a posting had been applied once more.
    Miscount { wallet: WalletId, by: i64 },
    /// The same in every checkpoint that is copied from the replica, until `by` is zero again.
    Copies { wallet: WalletId, by: i64 },
    /// A flipped bit hides an outcome, which parity shows once that is looked for.
    Outcome(Identity),
    /// Bytes of the log's entries, which the next start applies.
    Log { from: &'static [u8], to: &'static [u8] },
}

#[derive(Clone, Debug)]
pub enum Fault {
    /// With a length of [`Span::MAX`] the node never returns.
    Crash {
        node: NodeId,
        loss: Loss,
        length: Span,
    },
    /// The same, but only the process ends, so its mark stays.
    Kill {
        node: NodeId,
        loss: Loss,
        length: Span,
    },
    /// A node that is down gets back the memory that its machine had at its last backup.
    RestoreMemory {
        node: NodeId,
    },
    /// A snapshot is taken of the running machine. The node has a twin until it is reverted.
    Snapshot {
        node: NodeId,
    },
    /// The machine is put back to that snapshot, with its counter and its running process.
    Revert {
        node: NodeId,
    },
    /// That snapshot wakes as a second machine, and the first becomes its frozen twin.
    StartClone {
        node: NodeId,
    },
    /// The node is told to stop, and does so after `notice`, whether or not it has handed over.
    Stop {
        node: NodeId,
        notice: Span,
        length: Span,
    },
    /// Starts a node that is down, such as one that was never to return.
    Start {
        node: NodeId,
        loss: Loss,
    },
    /// The node freezes, is taken for dead, and is started elsewhere on a copy of its disk.
    Twin {
        node: NodeId,
        loss: Loss,
    },
    /// Of the node's two processes, the one that runs freezes and the other wakes.
    SwapTwins {
        node: NodeId,
    },
    /// The frozen one of the two is killed, and its disk thrown away.
    KillTwin {
        node: NodeId,
    },
    BackUp {
        node: NodeId,
    },
    /// The process stops and its counter runs on.
    Pause {
        node: NodeId,
        length: Span,
    },
    /// The machine's processes and its counter all stop, like a paused virtual machine.
    Freeze {
        node: NodeId,
        length: Span,
    },
    /// The machine's counter stops and its processes run on.
    Stall {
        node: NodeId,
        length: Span,
    },
    Jump {
        node: NodeId,
        by: Span,
    },
    Drift {
        node: NodeId,
        ppb: i64,
        length: Span,
    },
    /// The machine's counter takes a new rate that is within the assumptions, for good.
    Wander {
        node: NodeId,
        ppb: i64,
    },
    /// The machine's clocks are wrong by this much and nothing tells them. A jump alone cannot do
    /// that: a long one widens the interval past the limit, and the masters soon expose any.
    Delusion {
        node: NodeId,
        by: Span,
        length: Span,
    },
    /// The node's requests for the time are late, or with a negative `lag` the answers are.
    SlowTime {
        node: NodeId,
        lag: Span,
        length: Span,
    },
    /// The disk does nothing for so long.
    SlowDisk {
        node: NodeId,
        length: Span,
    },
    /// No read of this replica's saved history ever ends. Writes go on.
    HungReads {
        node: NodeId,
        group: GroupId,
    },
    /// Each write of the log takes so much longer.
    SlowSyncs {
        node: NodeId,
        by: Span,
        length: Span,
    },
    /// The real store's disk has no room for so long. If that ends the node, it is down for as long again.
    FullDisk {
        node: NodeId,
        length: Span,
    },
    /// The node crashes inside its real store, once that has made so many more writes, syncs and
    /// changes of name.
    CrashInStore {
        node: NodeId,
        after: u32,
        length: Span,
    },
    /// It takes the place of any sickness that the node has.
    Sick {
        node: NodeId,
        sickness: Sickness,
        length: Span,
    },
    /// Each byte that the node sends or receives really takes so long, and frames queue for it.
    Starve {
        node: NodeId,
        per_byte: Span,
        length: Span,
    },
    /// The node finishes no checkpoint, although its log is written as ever.
    StuckBooks {
        node: NodeId,
        length: Span,
    },
    /// One replica is damaged. A read finds that out, or else the scrubber after so many ticks.
    /// In the real store a bit flips in one of its files, and it is for the store to find that out.
    Rot {
        node: NodeId,
        group: GroupId,
        damage: Damage,
        ticks: u32,
    },
    /// A failed read does not report the damage, as the store's does. That would hide its misuse.
    LateDamageReport {
        node: NodeId,
        group: GroupId,
    },
    Later {
        after: Span,
        fault: Box<Fault>,
    },
    Corrupt {
        node: NodeId,
        group: GroupId,
        what: Corruption,
    },
    /// The operator's command for a replica that has found a broken rule.
    Resume {
        node: NodeId,
        group: GroupId,
    },
    /// Holds the inner fault back until `node` is half-way through the effects of a turn.
    MidTurn {
        node: NodeId,
        fault: Box<Fault>,
    },
    Cut {
        cut: Cut,
        length: Span,
    },
    /// Ends every cut that loses messages.
    Mend,
    Weather {
        weather: Weather,
        length: Span,
    },
    /// With no `fault` the master is dead.
    Master {
        region: usize,
        master: usize,
        fault: Option<meridian_clock::Fault>,
        length: Span,
    },
    /// If it `reboots`, it forgets the counts that are not on its disk, and its counter begins anew.
    RestartMaster {
        region: usize,
        master: usize,
        reboots: bool,
    },
    /// Its process restarts without its files, as in a new container, and its counter runs on.
    WipeMaster {
        region: usize,
        master: usize,
    },
    /// It goes to another host, or comes back from there to the file of counts that it had left.
    MoveMaster {
        region: usize,
        master: usize,
    },
    FreezeMaster {
        region: usize,
        master: usize,
        length: Span,
    },
    /// The master hears nothing from its source.
    LoseSource {
        region: usize,
        master: usize,
        length: Span,
    },
    BackUpMaster {
        region: usize,
        master: usize,
    },
    /// It reboots on the disk that was backed up.
    RestoreMaster {
        region: usize,
        master: usize,
    },
    /// What the first masters send to the second is lost. Each is named by its region and its place there.
    CutMasters {
        from: Vec<(usize, usize)>,
        to: Vec<(usize, usize)>,
        length: Span,
    },
    /// A new cluster file has the masters serve only above this.
    RaiseFloor {
        floor: Timestamp,
    },
    /// The operator lets any quorum of masters restart the time.
    ReleaseMasters,
    /// Every master's source is this far from the world's time, from some moment `within` this until the next such fault.
    StepSources {
        offset: Span,
        within: Span,
    },
    /// The same for these masters of one region, at once. It begins or goes on with a step of all.
    StepMasters {
        region: usize,
        masters: Vec<usize>,
        offset: Span,
    },
    /// The sources of that region run fast or slow, which its masters may not see.
    Smear {
        region: usize,
        ppm: i64,
        length: Span,
    },
    AddNode {
        region: u16,
    },
    Retire {
        node: NodeId,
    },
    /// Revokes the certificate of a retired node that is down for good.
    Revoke {
        node: NodeId,
    },
    /// As `meridian replicas` does.
    Replicas {
        count: u32,
    },
    Pin {
        group: GroupId,
        node: NodeId,
    },
    /// No newer cluster file reaches the node meanwhile, and it refuses the nodes that it lacks.
    StaleFile {
        node: NodeId,
        length: Span,
    },
    /// The same, with the file from one of its backups. It takes effect at the node's next start.
    FileFromBackup {
        node: NodeId,
        number: usize,
        length: Span,
    },
    /// These nodes get a next epoch of their own, which retires `retire`, and refuse any other.
    PartFiles {
        nodes: Vec<NodeId>,
        retire: NodeId,
    },
    /// The node finds, just once, that a peer's parted file lacks it. Frames go on passing.
    UnknownToPeer {
        node: NodeId,
    },
    /// As `PartFiles`, with an epoch that pins a group.
    PartFilesByPin {
        nodes: Vec<NodeId>,
        group: GroupId,
        node: NodeId,
    },
    /// The operator copies the newest cluster file over the node's own.
    CopyFile {
        node: NodeId,
    },
    /// The operator stops the node for good and erases its data. Unlike a lost disk, that is judged.
    Erase {
        node: NodeId,
    },
    /// The operator starts `release --write-off`, for these groups or with none for all.
    WriteOff {
        groups: Vec<GroupId>,
        lost: Vec<NodeId>,
    },
    /// Every write-off that is under way stops where it is.
    InterruptWriteOffs,
    /// The operator's commands to the node arrive only after `length`, or at once and then again.
    LateCommands {
        node: NodeId,
        length: Span,
        is_repeated: bool,
    },
    /// The operator's command for a replica that rule 4 holds.
    Release {
        node: NodeId,
        group: GroupId,
    },
}

impl World {
    pub fn inject(&mut self, fault: Fault) {
        self.narrate(format_args!("{fault:?}"));
        let now = self.now;
        match fault {
            Fault::Crash { node, loss, length } => self.crash(node, loss, length),
            Fault::Kill { node, loss, length } => {
                self.leave_mark(node);
                self.crash(node, loss, length);
            }
            Fault::RestoreMemory { node } => {
                let backup = self.nodes[usize::from(node)].backups.last();
                self.restore_memory(node, backup.expect("the node was backed up").memory.clone());
            }
            Fault::Snapshot { node } => self.take_snapshot(node),
            Fault::StartClone { node } => self.start_clone(node),
            Fault::Revert { node } => self.revert(node),
            Fault::Stop { node, notice, length } => {
                for lane in 0..self.shape.lanes {
                    self.schedule_for(node, now, Event::Input { lane, input: Input::Leave });
                }
                self.schedule_for(node, now + notice, Event::Exit { length });
            }
            Fault::UnknownToPeer { node } => {
                for lane in 0..self.shape.lanes {
                    self.schedule_for(
                        node,
                        now,
                        Event::Input { lane, input: Input::UnknownToPeer },
                    );
                }
            }
            Fault::BackUp { node } => {
                let rivals = self.logs.iter().map(|it| it.rivals.on_disk(node)).collect();
                let (memory, node) = (self.memory(node), &mut self.nodes[usize::from(node)]);
                let (disk, past) = (node.disk.snapshot(0), node.saved_past.0);
                node.backups.push(Backup {
                    disk,
                    file: self.topology.clone(),
                    memory,
                    past,
                    rivals,
                });
            }
            Fault::Start { node, loss } if !self.is_up(node) => {
                self.lose(node, loss, 0);
                self.start(node);
            }
            Fault::Start { .. } => {}
            Fault::Twin { node, loss } => self.start_twin(node, loss),
            Fault::SwapTwins { node } => self.swap_twins(node),
            Fault::KillTwin { node } => self.kill_twin(node),
            Fault::Pause { node, length } => self.pause(node, length),
            Fault::Freeze { node, length } => {
                self.break_oscillator(node, length).stall(raw(now), length);
                self.nodes_on_machine_of(node).into_iter().for_each(|it| self.pause(it, length));
            }
            Fault::Stall { node, length } => {
                self.break_oscillator(node, length).stall(raw(now), length);
            }
            Fault::Jump { node, by } => self.break_oscillator(node, Span::ZERO).jump(by),
            Fault::Drift { node, ppb, length } => {
                self.break_oscillator(node, length).set_drift(raw(now), ppb);
                self.schedule(now + length, node, Event::DriftEnds);
            }
            Fault::Wander { node, ppb } => self.wander(node, ppb),
            Fault::Later { after, fault } => self.schedule(now + after, 0, Event::Fault(fault)),
            Fault::Delusion { node, by, length } => {
                self.break_oscillator(node, length);
                let machine = self.machine_of(node);
                self.machines[machine].delusion = (by, now + length);
            }
            Fault::SlowTime { node, lag, length } => {
                self.nodes[usize::from(node)].time_lag = (lag, now + length);
            }
            Fault::SlowDisk { node, length } => {
                self.nodes[usize::from(node)].disk_stalled_until = now + length;
            }
            Fault::SlowSyncs { node, by, length } => {
                self.nodes[usize::from(node)].sync_lag = (by, now + length);
            }
            Fault::FullDisk { node, length } => self.fill_disk(node, length),
            Fault::CrashInStore { node, after, length } => {
                self.real_store(node).inspect(|store| store.crash_after(after, length));
            }
            Fault::Sick { node, sickness, length } => {
                self.nodes[usize::from(node)].ailment = Some(Ailment::new(sickness, now + length));
            }
            Fault::Starve { node, per_byte, length } => {
                self.nodes[usize::from(node)].core.starve(per_byte, now + length);
            }
            Fault::StuckBooks { node, length } => {
                self.nodes[usize::from(node)].books_stuck_until = now + length;
            }
            Fault::Rot { node, group, damage, ticks } => {
                self.nodes[usize::from(node)].disk.rot(group, damage, ticks);
            }
            Fault::LateDamageReport { .. } | Fault::Corrupt { .. } | Fault::HungReads { .. }
                if self.shape.real_store =>
            {
                panic!("only the disk in memory can have this fault")
            }
            Fault::LateDamageReport { node, group } => {
                self.disk(node).book(group).inspect(|book| book.report_damage_late());
            }
            Fault::HungReads { node, group } => {
                self.disk(node).book(group).inspect(|book| book.hang_reads());
            }
            Fault::Corrupt { node, group, what } => self.disk(node).corrupt(group, what),
            Fault::Resume { node, group } => {
                self.deliver(self.topology.endpoint(node, group), Input::Resume { group });
            }
            Fault::MidTurn { node, fault } => {
                if let Some(process) = &mut self.nodes[usize::from(node)].process {
                    process.ambush = Some(*fault);
                }
            }
            Fault::Cut { cut, length } => self.network.cut(cut, now, length),
            Fault::Mend => self.network.mend(),
            Fault::Weather { weather, length } => self.network.set_weather(weather, now + length),
            Fault::Master { region, master, fault, length } => {
                self.trouble_master(region, master, fault, length);
            }
            Fault::RestartMaster { region, master, reboots } => {
                self.restart_master(region, master, reboots, |_| {});
            }
            Fault::WipeMaster { region, master } => {
                self.restart_master(region, master, false, |it| {
                    it.files = Default::default();
                })
            }
            Fault::MoveMaster { region, master } => {
                self.restart_master(region, master, false, |it| {
                    std::mem::swap(&mut it.files, &mut it.other_files);
                })
            }
            Fault::FreezeMaster { region, master, length } => {
                self.freeze_master(region, master, length)
            }
            Fault::LoseSource { region, master, length } => {
                self.master_host(region, master).source.lost_until = now + length;
            }
            Fault::BackUpMaster { region, master } => {
                let host = self.master_host(region, master);
                host.other_files = host.files.clone();
            }
            Fault::RestoreMaster { region, master } => {
                self.restart_master(region, master, true, |it| {
                    it.files = it.other_files.clone();
                })
            }
            Fault::CutMasters { from, to, length } => self.cut_masters(&from, &to, length),
            Fault::RaiseFloor { floor } => self.masters_now().raise_floor(floor),
            Fault::ReleaseMasters => self.masters_now().release(),
            Fault::StepSources { offset, within } => self.step_sources(offset, within),
            Fault::StepMasters { region, masters, offset } => {
                self.step_masters(masters.into_iter().map(|it| (region, it)), offset, Span::ZERO);
            }
            Fault::Smear { region, ppm, length } => self.smear_sources(region, ppm, length),
            Fault::AddNode { region } => self.add_node(region),
            Fault::Retire { node } => {
                self.file.nodes[usize::from(node)].retired = Some(self.file.epoch + 1);
                self.publish_file();
            }
            Fault::Revoke { node } => {
                let (epoch, node) =
                    (self.file.epoch + 1, Some(self.file.nodes[usize::from(node)].name.clone()));
                self.file.revocations.push(meridian_cluster::Revocation {
                    epoch,
                    token: None,
                    node,
                });
                self.publish_file();
            }
            Fault::Replicas { count } => {
                let edit = meridian_cluster::Edit::new(meridian_cluster::REPLICAS, count);
                self.file.edits.push(meridian_cluster::Edit { epoch: self.file.epoch + 1, ..edit });
                self.publish_file();
            }
            Fault::Pin { group, node } => {
                let node = self.file.nodes[usize::from(node)].name.clone();
                self.file.pins.push(Pin { epoch: self.file.epoch + 1, group, node, extra_load: 0 });
                self.publish_file();
            }
            Fault::StaleFile { node, length } => {
                self.nodes[usize::from(node)].asks_for_file = false;
                self.nodes[usize::from(node)].own_file.get_or_insert(self.topology.clone());
                self.schedule(now + length, node, Event::NewestFile);
            }
            Fault::FileFromBackup { node, number, length } => {
                let state = &mut self.nodes[usize::from(node)];
                (state.own_file, state.asks_for_file) =
                    (Some(state.backups[number].file.clone()), false);
                self.schedule(now + length, node, Event::NewestFile);
            }
            Fault::PartFiles { nodes, retire } => self.part_files(&nodes, |file| {
                file.nodes[usize::from(retire)].retired = Some(file.epoch);
            }),
            Fault::PartFilesByPin { nodes, group, node } => self.part_files(&nodes, |file| {
                let node = file.nodes[usize::from(node)].name.clone();
                file.pins.push(Pin { epoch: file.epoch, group, node, extra_load: 0 });
            }),
            Fault::CopyFile { node } => self.give_newest_file(node),
            Fault::Erase { node } => {
                self.watch_erasure(node);
                self.crash(node, Loss::Unsynced, Span::MAX);
                self.nodes[usize::from(node)].disk = self.disk_after(node, Loss::Everything, 0);
            }
            Fault::WriteOff { groups, lost } => self.write_off(&Request { lost, groups }),
            Fault::InterruptWriteOffs => self.interrupt_write_offs(),
            Fault::Release { node, group } => self.release(node, group),
            Fault::LateCommands { node, length, is_repeated } => {
                self.nodes[usize::from(node)].late_words = (now + length, is_repeated);
            }
        }
    }

    /// Calls off the faults that are waiting for their moment.
    pub(crate) fn disarm(&mut self) {
        self.spite = 0;
        let twins = self.nodes.iter().flat_map(|it| &it.twin).map(|it| &it.disk);
        let disks = self.nodes.iter().map(|it| &it.disk).chain(twins);
        disks.flat_map(NodeDisk::real).for_each(|store| store.disarm());
        self.nodes.iter_mut().flat_map(|node| &mut node.process).for_each(|it| it.ambush = None);
    }

    pub(crate) fn has_backup(&self, node: NodeId) -> bool {
        self.backups_of(node) > 0
    }

    pub(crate) fn backups_of(&self, node: NodeId) -> usize {
        self.nodes[usize::from(node)].backups.len()
    }

    pub(super) fn crash(&mut self, id: NodeId, loss: Loss, length: Span) {
        if self.shape.keeps_marks && self.disk_dice.percent(75) {
            self.leave_mark(id);
        }
        let Some(process) = self.nodes[usize::from(id)].process.take() else { return };
        for (name, count) in process.lanes.iter().flat_map(|lane| lane.engine.status().counters) {
            *self.coverage.entry(name).or_default() += count;
        }
        self.reset_streams(&process.daemon);
        self.drop_calls_on(id, self.nodes[usize::from(id)].life);
        self.real_store(id).filter(|_| loss == Loss::Unsynced).inspect(|store| store.interrupt());
        let at_risk = self.nodes[usize::from(id)].disk.batches_at_risk();
        let lucky = self.dice.below(at_risk + 1);
        if lucky < at_risk {
            self.count("crashes that lost writes");
        }
        self.lose(id, loss, lucky);
        self.nodes[usize::from(id)].is_gone = length == Span::MAX;
        let after = self.nodes[usize::from(id)].starts;
        self.schedule(self.now + length, id, Event::Start { after });
    }

    /// `lucky` is how many of the batches at risk are spared.
    fn lose(&mut self, id: NodeId, loss: Loss, lucky: usize) {
        self.hear_complaint(id);
        let left = self.disk_after(id, loss, lucky);
        let is_lost = loss != Loss::Unsynced || left.real().is_some_and(|it| it.has_lost_its_log());
        let node = &mut self.nodes[usize::from(id)];
        let lost = std::mem::replace(&mut node.disk, left);
        if is_lost {
            node.lost_disks.push((*lost).clone());
            (node.saved_past, node.copied_tokens) = Default::default();
            // The disk in memory has no positions by which to tell that it is old.
            node.mark = node.mark.take().filter(|_| lost.real().is_some());
        }
        let backup = match loss {
            Loss::SinceBackup => node.backups.last(),
            Loss::SinceBackupNumber(number) => node.backups.get(number),
            _ => None,
        };
        for (log, copy) in self.logs.iter_mut().zip(backup.iter().flat_map(|it| &it.rivals)) {
            log.rivals.roll_back(id, copy);
        }
        node.saved_past.0 = backup.map_or(node.saved_past.0, |it| it.past);
        if let Some(memory) = backup.filter(|_| self.shape.keeps_marks).map(|it| it.memory.clone())
            && self.disk_dice.percent(50)
        {
            self.restore_memory(id, memory);
        }
        self.count_store_paths(&lost);
        self.hear_complaint(id);
    }

    pub(super) fn disk_after(&mut self, node: NodeId, loss: Loss, lucky: usize) -> NodeDisk {
        let (node, dice) = (&self.nodes[usize::from(node)], &mut self.disk_dice);
        let image = match loss {
            Loss::Unsynced => node.disk.snapshot(lucky),
            Loss::SinceBackup => node.backups.last().expect("the node was backed up").disk.clone(),
            Loss::SinceBackupNumber(number) => node.backups[number].disk.clone(),
            Loss::Everything => Image::empty(self.store_setup),
            Loss::Log => node.disk.snapshot(0).with_damaged_log(dice),
        };
        image.put_back(dice)
    }

    fn pause(&mut self, node: NodeId, length: Span) {
        if let Some(process) = &mut self.nodes[usize::from(node)].process {
            process.paused_until = process.paused_until.max(self.now + length);
        }
    }

    fn add_node(&mut self, region: u16) {
        let (id, joined) = (self.nodes.len() as NodeId, self.file.epoch + 1);
        self.file.nodes.push(meridian_cluster::Node { joined, ..self.shape.node(id, region) });
        self.publish_file();
        self.add_hardware();
        self.nodes[usize::from(id)].disk = self.disk_after(id, Loss::Everything, 0);
        // The others may hear from it before they hear of it.
        let at = self.now + self.dice.up_to(millis(300));
        self.schedule(at, id, Event::Start { after: 0 });
    }

    /// Each node notices the new cluster file in its own time.
    pub(super) fn publish_file(&mut self) {
        self.file.epoch += 1;
        self.topology = Arc::new(self.file.topology());
        let wanted: Vec<_> = self.topology.placement.iter().map(|it| &it.wanted).collect();
        self.narrate(format_args!("epoch {} wants {wanted:?}", self.file.epoch));
        for node in self.node_ids() {
            let at = self.now + self.dice.scaled(millis(1), millis(4_000));
            if self.nodes[usize::from(node)].own_file.is_none() {
                self.tell_of_file(node, self.topology.clone(), at);
            }
        }
    }

    fn part_files(&mut self, nodes: &[NodeId], change: impl FnOnce(&mut ClusterFile)) {
        let mut file = self.file.clone();
        file.epoch += 1;
        change(&mut file);
        let topology = Arc::new(file.topology());
        self.parted_files.push(topology.clone());
        for &node in nodes {
            self.nodes[usize::from(node)].own_file = Some(topology.clone());
            self.tell_of_file(node, topology.clone(), self.now);
        }
    }

    pub fn give_newest_file(&mut self, node: NodeId) {
        let state = &mut self.nodes[usize::from(node)];
        (state.own_file, state.asks_for_file) = (None, false);
        self.tell_of_file(node, self.topology.clone(), self.now);
    }

    pub(super) fn tell_of_file(&mut self, node: NodeId, topology: Arc<Topology>, at: Timestamp) {
        if self.is_up(node) {
            let (epochs, masters) = (self.epochs(topology.epoch), self.rememberers());
            self.process(node).remembered.follow(epochs, masters);
        }
        for lane in 0..self.shape.lanes {
            let input = Input::Topology(topology.clone());
            self.schedule_for(node, at, Event::Input { lane, input });
        }
    }
}
