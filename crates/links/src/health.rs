//! The one measure of health: how *late* a lane is, beside the lanes that it shares groups with.
//!
//! Lost packets, a slow link, a stolen core and a hung disk all end in the same symptom, so we look
//! for no causes. A round trip is late by the fault of both its ends. But a lane that is late even to
//! the better half of its peers is itself to blame, and each frame says how late its sender is by that
//! rule. One that is far later than its peers is *sick*: it gives up its leads, and others do without
//! it where they can. If all are slow alike, none is sick.
//!
//! Round trips miss most of a wait for a core, since a lane sends and echoes only while it has one. So
//! that wait is measured by the node itself. Only what others take from it counts: the waits and long turns
//! of its own work would follow the lead. A starved lane therefore asks nothing of a peer but that it is not
//! starved too, as a dead one asks nothing at all. A peer's load says little, since it falls by batching as work grows.
//!
//! A lane that is flat out may be late only by its load, which would go along with the lead. So it keeps
//! its busiest group, and lends others one by one, to peers with far less to do, until it is prompt.
//!
//! A lane that has been relieved may look well just for that. So it stays sick for a *probation*,
//! which is longer after each relapse. Meanwhile it takes leads only from a lane that is starved beside it.
//! Only cost depends on any of this. See docs/policy.md.

mod ticks;
mod trips;

use std::collections::BTreeMap;

use meridian_model::{Endpoint, GroupId, NodeId};
use meridian_protocol::ports::{Load, Percent, Sickness, Symptom};
use meridian_protocol::wire::{CompactSpan, HealthReport, Message};
use meridian_protocol::{Turn, timing};
use meridian_time::{Monotonic, Span};

use super::Peers;
use crate::relay::DIRECT_PEERS_MAX;
use ticks::{Ticks, wait_for_a_core};
pub use trips::PeerLatency;
use trips::Stalls;

/// Round trips are averaged over this long.
const WINDOW: Span = Span::from_millis(250);
/// A link is late if it was in so many windows in a row.
const LATE_WINDOWS: usize = 3;
/// A busy host makes healthy threads wait for less than this, and TCP waits longer to send again.
const STALL: Span = Span::from_millis(150);
/// A lane whose answers or writes make it sick is this many times as late as its peers...
const RATIO: i64 = 4;
/// ...and its answers are at least this late, or its writes [`timing::DISK_STALLED`]. Its turns are
/// as late as twice this much of its work waits for others, so they must take a third of its time.
const LATE: Span = Span::from_millis(10);
/// If its peers are this late too, all are short of something, and it may only have the most to do.
const PEERS_LATE: Span = Span::from_millis(50);
/// A lane that wants less of a core than this is neither starved nor overloaded.
const BUSY: Percent = 33;
/// One that wants this much can take no more.
const FULL: Percent = 100;
/// Beside a hot group, the others cost a lane about what its peers' groups cost them. They are worth
/// lending only if that is this much of its own load. Under one hot payer it was 30% at most.
const SPARE: u32 = 40;
/// It triples with each relapse. One that has been well for the longest starts afresh.
const PROBATION: Span = Span::from_secs(10);
const PROBATION_MAX: Span = Span::from_secs(60);

/// What the lane's groups tell of it at each tick.
pub struct GroupsHealth {
    /// The age of the oldest write that the store is behind with.
    pub writes: Span,
    /// Whether that will soon keep callers waiting.
    pub is_store_stalled: bool,
    /// Being late is to be expected of a lane that has just come back.
    pub is_returning: bool,
}

#[derive(Default)]
pub struct Health {
    /// What it tells its peers.
    pub health_report: HealthReport,
    pub sickness: Option<Sickness>,
    /// Whether it hears a majority of none of its groups.
    pub is_cut_off: bool,
    /// The usual round trip to the nearest other region, or zero.
    pub nearest_region: Span,
    /// The same for the farthest.
    pub farthest_region: Span,
    window_ends: Monotonic,
    ticks: Ticks,
    /// A bit for each window in which it was flat out, with the newest lowest.
    flat_out: u32,
    /// The same for those in which late answers were to be expected: also while it caught up, or had a very long turn.
    excused: u32,
    /// The same for the windows in which its peers were late too.
    shared: u32,
    /// Whether another lane of the node is sick by stalls of the connections that they share.
    has_stalling_sibling: bool,
    /// The lanes that it exchanges heartbeats with.
    heartbeat_peers: Vec<Endpoint>,
    /// How late its answers were at the ends of the last windows: in all, and with no excuse.
    answers: [Span; 3],
    unexcused: [Span; 2],
    /// The same, excused or not, of those windows alone.
    newest: [Span; LATE_WINDOWS],
    /// How late others made its turns in the last windows.
    turns: [Span; LATE_WINDOWS + 1],
    /// The longest round of its own work in each.
    own_rounds: [Span; LATE_WINDOWS + 1],
    /// For how long it stood still in this window and the last ones, if that was a stall.
    stood_still: [Span; LATE_WINDOWS + 1],
    /// By the counter: the last tick that did not find its turns late by a stall.
    fed_at: Option<Monotonic>,
    /// Those of each group that it leads. Each window counts for a quarter less than the next.
    records: BTreeMap<GroupId, u64>,
    /// The busiest group, if it leads several, and whether that has twice the records of all the others.
    busiest: Option<GroupId>,
    has_hot_group: bool,
    /// Whether its load is making it late, and whether it has lent a group in this window.
    is_overloaded: bool,
    pub has_lent: bool,
    load_when_late: u8,
    sick_until: Option<Monotonic>,
    probation: Span,
    /// By node: until when to go by its word that a lane there is sick.
    sick_nodes: Vec<Monotonic>,
}

impl Health {
    #[inline]
    pub fn hear(&mut self, from: NodeId, told: HealthReport, now: Monotonic) {
        if told.sick_by > CompactSpan::ZERO {
            let nodes = self.sick_nodes.len().max(usize::from(from) + 1);
            self.sick_nodes.resize(nodes, Monotonic::ZERO);
            self.sick_nodes[usize::from(from)] = now + timing::STEADY;
        }
    }

    /// `passed` is the time since the last turn. A lane that has stood still says so even if no round trip
    /// shows it. Otherwise a host that stops them all would get the blame put on the one that had just spoken.
    #[inline]
    pub fn begin_turn(&mut self, passed: Span) {
        if passed > STALL {
            self.answers[2] = self.answers[2].max(passed);
            self.health_report.answers = self.health_report.answers.max(passed.into());
            self.stood_still[0] = passed;
            // The lane's own time has left most of it out.
            if passed >= timing::LEAP_MAX {
                self.window_ends = Monotonic::ZERO;
            }
            self.health_report.turns = self.health_report.turns.max(passed.into());
        }
    }

    /// Windows are in the lane's own time, of which a badly starved one has little: its turns may be
    /// seconds apart. So a wait that has lasted for as long by the counter stands for them all.
    fn watch_core(&mut self, withheld: Percent, counter: Monotonic) {
        let by = wait_for_a_core(withheld.into(), 1);
        let fed_at = *self.fed_at.insert(self.fed_at.filter(|_| by > STALL).unwrap_or(counter));
        if counter - fed_at >= WINDOW * self.turns.len() as i64 {
            self.turns.iter_mut().for_each(|it| *it = by.max(*it));
        }
    }

    pub fn is_window_over(&self, now: Monotonic) -> bool {
        now >= self.window_ends
    }

    /// Whether `group` should go to a peer that is well, and tells this of itself.
    pub fn would_lend(&self, group: GroupId, peer: HealthReport) -> bool {
        let is_spare = self.is_overloaded && !self.has_lent && self.busiest != Some(group);
        self.sickness.is_some() && (!self.is_sick_by_load() || is_spare && self.finds_room_at(peer))
    }

    /// The same for a peer in another region, `distance` away. That handover stops the group for several round trips,
    /// so mild lateness moves nothing. The backlog of a group that `is_new` to this lane says nothing of its load.
    pub fn would_lend_afar(&self, distance: Span, is_new: bool) -> bool {
        match self.is_sick_by_load() {
            true => !is_new && Span::from(self.health_report.sick_by) * 2 > distance,
            false => Span::from(self.health_report.sick_by) > distance,
        }
    }

    /// Whether a peer that counts as sick would still lead far better. It may only be on probation, while this
    /// lane is over full for want of a core. Relief does not end that want, so the lead does not come back for it.
    pub fn is_starved_beside(&self, peer: HealthReport) -> bool {
        // Its trips to us are late too, and after the loss of a region it may have no others.
        let prompt = PEERS_LATE.max(Span::from(self.health_report.answers) * 2);
        Percent::from(self.health_report.load) >= FULL
            && self.wait_beyond(peer.turns.into()).is_some()
            && Span::from(peer.answers) < prompt
            && Span::from(peer.writes) < PEERS_LATE
    }

    /// How late others have made its turns in each of the last windows, if that is far more than `peers`.
    fn wait_beyond(&self, peers: Span) -> Option<Span> {
        let lasting = self.turns[..LATE_WINDOWS].iter().copied().min();
        // Each turn of a leader that cannot keep up takes longer than the last, so it must judge itself while it can.
        let is_swamped = !self.records.is_empty() && self.lasting_lateness() > STALL;
        let acute = Some(self.turns[0]).filter(|&own| is_swamped && own > LATE * 2);
        lasting.max(acute).filter(|&own| own > LATE + peers * 2 && peers < PEERS_LATE)
    }

    /// Of its round trips, in the last windows. Two are enough if they show stalls.
    fn lasting_lateness(&self) -> Span {
        let [newest, last, oldest] = self.newest;
        Some(newest.min(last)).filter(|&it| it > STALL).unwrap_or(newest.min(last).min(oldest))
    }

    fn starvation(&self, peers: Span, load: Load) -> Option<Sickness> {
        let wait = self.wait_beyond(peers)?;
        // Idle neighbours that wake together wait for each other, each for up to half of its time. So
        // it takes more than that to keep one sick that has been relieved.
        let is_busy = load.node.saturating_add(load.delays.stopped) > BUSY;
        // If it cannot keep up, a transfer waits in its queues at least twice.
        let by = wait.max(self.lasting_lateness() * 2);
        (is_busy || self.sickness.is_some() && wait > LATE * 2).then_some(Sickness {
            symptom: Symptom::Turns,
            by,
            peers,
        })
    }

    fn is_sick_by_load(&self) -> bool {
        self.sickness.is_some_and(|it| it.symptom == Symptom::Load)
    }

    /// Lending begins only between unequal loads. But a peer's load leaps with a shorter period, however much
    /// room it has, so from then on it is enough that the peer is prompt.
    fn finds_room_at(&self, peer: HealthReport) -> bool {
        Percent::from(self.health_report.load) > BUSY.max(Percent::from(peer.load) * 3 / 2)
            || self.is_sick_by_load() && Span::from(peer.answers) < LATE
    }

    /// Returns whether it has just fallen sick.
    fn judge(&mut self, found: Option<Sickness>, now: Monotonic) -> bool {
        let was_well = self.sickness.is_none();
        if let Some(found) = found {
            if was_well {
                let is_relapse = self.sick_until.is_some_and(|it| now - it < PROBATION_MAX);
                self.probation = match found.symptom {
                    _ if is_relapse => (self.probation * 3).clamp(PROBATION, PROBATION_MAX),
                    // A follower writes as much as a leader, so relief hides nothing.
                    Symptom::Writes => Span::ZERO,
                    _ => PROBATION,
                };
            }
            // The worst counts, since it may well be less late once it leads nothing.
            let gravity = |it: &Sickness| (it.symptom != Symptom::Load, it.by);
            self.sickness =
                self.sickness.filter(|it| gravity(it) > gravity(&found)).or(Some(found));
            self.sick_until = Some(now + self.probation);
        } else if Some(now) >= self.sick_until {
            self.sickness = None;
        }
        self.health_report.sick_by = self.sickness.map_or(Span::ZERO, |it| it.by).into();
        was_well && found.is_some()
    }
}

impl Peers {
    /// Whether to do without `node` where another would serve.
    #[inline]
    pub fn is_sick(&self, turn: &Turn, node: NodeId) -> bool {
        self.health.sick_nodes.get(usize::from(node)).is_some_and(|&until| turn.now < until)
    }

    /// Whether it has said that it is sick within about so long.
    pub fn was_sick_within(&self, turn: &Turn, node: NodeId, span: Span) -> bool {
        let until = self.health.sick_nodes.get(usize::from(node));
        until.is_some_and(|&until| until > Monotonic::ZERO && turn.now < until + span)
    }

    /// Whether `peer` has little to do by its own word, and yet has long been late, while a third node answers
    /// us promptly. Its word that it is sick may wait in the same queue for seconds more.
    pub fn seems_sick(&self, turn: &Turn, peer: Endpoint) -> bool {
        let is_late = |(queue, told): (Span, HealthReport)| {
            queue > timing::DELAY_BEARABLE && Percent::from(told.load) < BUSY
        };
        let region = |node| turn.config.topology.nodes.get(usize::from(node)).map(|it| it.region);
        let is_far = |node| region(node) != region(turn.config.me.node);
        let is_prompt = |&other: &Endpoint| {
            ![peer.node, turn.config.me.node].contains(&other.node)
                // A neighbour says nothing of the links between regions, which may all be slow alike.
                && (is_far(other.node) || !is_far(peer.node))
                && self.links.trips(other, turn.now).is_some()
                && self.links.lasting_queue(other, turn.now).is_some_and(|it| it.0 < PEERS_LATE)
        };
        self.links.lasting_queue(peer, turn.now).is_some_and(is_late)
            && self.health.heartbeat_peers.iter().any(is_prompt)
    }

    /// `heartbeat_peers` are the lanes that it exchanges heartbeats with, and `others` its groups' other voters.
    /// `led` has the groups that it leads, each with its records in this window.
    pub fn end_window(
        &mut self,
        turn: &Turn,
        mut heartbeat_peers: Vec<Endpoint>,
        others: Vec<Endpoint>,
        led: &[(u64, GroupId)],
    ) {
        heartbeat_peers.sort_unstable();
        heartbeat_peers.dedup();
        // With one peer alone, neither could tell which of them is late.
        if heartbeat_peers.len() == 1
            && let Some(&other) = others.iter().find(|&&it| it != heartbeat_peers[0])
        {
            self.send(other, Message::Ping);
            heartbeat_peers.push(other);
        }
        self.consult_siblings(turn);
        let (topology, me) = (&turn.config.topology, turn.config.me.node);
        let region = |node: NodeId| topology.nodes.get(usize::from(node)).map(|it| it.region);
        self.links.end_window(|peer| region(peer) != region(me), self.health.health_report);

        let health = &mut self.health;
        let distances = || self.links.all_trips().filter_map(|it| it.1.distance());
        health.farthest_region = distances().max().unwrap_or(Span::ZERO);
        health.nearest_region =
            distances().filter(|&it| it > Span::ZERO).min().unwrap_or(Span::ZERO);
        // Early by half a tick, so that it is always as many ticks.
        health.window_ends = turn.now + WINDOW - Span::from_nanos(timing::TICK.as_nanos() / 2);
        let ticks = std::mem::take(&mut health.ticks);
        health.flat_out = health.flat_out << 1 | u32::from(ticks.flat_out * 2 > ticks.count);
        let has_stalled_itself = ticks.own_round * 2 > STALL;
        health.excused = health.excused << 1 | health.flat_out & 1 | u32::from(has_stalled_itself);
        health.health_report.load = (ticks.wanted / ticks.count.max(1)).min(u8::MAX.into()) as u8;
        health.own_rounds.rotate_right(1);
        health.own_rounds[0] = ticks.own_round;
        health.turns.rotate_right(1);
        health.turns[0] = ticks.wait_for_others();
        let turns = health.turns.into_iter().chain(health.stood_still);
        health.health_report.turns = turns.fold(Span::ZERO, Span::max).into();
        health.stood_still.rotate_right(1);
        health.stood_still[0] = Span::ZERO;

        // A hot group that is shedding its backlog may apply next to nothing for a whole window.
        let earlier = |group| health.records.get(&group).map_or(0, |it| it * 3 / 4);
        let led = Vec::from_iter(led.iter().map(|&(new, group)| (new + earlier(group), group)));
        health.records = led.iter().map(|it| (it.1, it.0)).collect();
        let (all, busiest) = (led.iter().map(|it| it.0).sum::<u64>(), led.iter().max());
        health.busiest = busiest.filter(|_| led.len() > 1).map(|it| it.1);
        health.has_hot_group = busiest.is_some_and(|it| it.0 > 2 * (all - it.0));
        health.has_lent = false;

        // The gauge tells of a window in the next, and so do the peers.
        let excused = health.excused | health.excused >> 1 | health.excused << 1;
        let median = |of: &dyn Fn(&PeerLatency) -> Span| {
            let heard = heartbeat_peers.iter().filter_map(|&it| self.links.trips(it, turn.now));
            middle(heard.map(of).collect(), false).unwrap_or(Span::ZERO)
        };
        // A relay's stalls would look like those of many peers.
        let is_direct =
            |peer| topology.nodes.len() <= DIRECT_PEERS_MAX + 1 || heartbeat_peers.contains(&peer);
        let mut stalls = Stalls::default();
        let links = self.links.all_trips().filter(|it| it.0.node != me && is_direct(it.0));
        links.for_each(|(peer, trips)| stalls.add(peer.node, trips));
        // Otherwise whoever was last to recover from a common overload would fall sick seconds
        // later, when its peers have forgotten their stalls and it has not.
        let is_shared = median(&|it| it.told.answers.into()) >= PEERS_LATE;
        health.shared = health.shared << 1 | u32::from(is_shared);
        let excused = excused | health.shared | health.shared << 1;
        // Peers end their windows at other moments, and what slows us all slows the news of it. So
        // what we tell them rises early and falls late, and what we compare with theirs rises late.
        let told =
            median(&|it| it.lateness(0).max(it.excess(it.newest()))).max(stalls.lateness(1, 0));
        health.answers = [health.answers[1], health.answers[2], told];
        health.health_report.answers =
            health.answers.into_iter().fold(Span::ZERO, Span::max).into();
        // One that leads nothing sends fewer packets, and so stalls less often.
        let occasions =
            if health.sickness.is_some() || health.has_stalling_sibling { 1 } else { 2 };
        let own_round = middle(health.own_rounds.into(), true).unwrap_or(Span::ZERO);
        let unexcused = median(&|it| it.lateness(excused)) - own_round;
        // Stalls that have ceased were a burst of work. They must not count once the peers have forgotten theirs.
        let unexcused = match occasions == 1 || stalls.has_fresh(excused) {
            true => unexcused.max(stalls.lateness(occasions, excused)),
            false => unexcused,
        };
        health.unexcused = [health.unexcused[1], unexcused];
        health.newest.rotate_right(1);
        health.newest[0] = median(&|it| it.excess(it.newest()));
        health.heartbeat_peers = heartbeat_peers;
    }

    /// A stall can cost a lane its lead. It then catches up, which excuses the stalls so far, and sees few
    /// more, so it would get the lead back. But the node's other lanes use the same connections.
    fn consult_siblings(&mut self, turn: &Turn) {
        let me = turn.config.me;
        let lanes = turn.config.topology.nodes[usize::from(me.node)].lanes;
        let siblings = (0..lanes).map(|lane| Endpoint { lane, ..me }).filter(|&it| it != me);
        // A lane that has stood still itself says nothing of the connections.
        let stalls = |it: HealthReport| {
            let has_paused = Span::from(it.turns) > STALL;
            it.sick_by > CompactSpan::ZERO && Span::from(it.answers) > STALL && !has_paused
        };
        let mut heard = siblings.clone().filter_map(|it| self.links.trips(it, turn.now));
        self.health.has_stalling_sibling = heard.any(|it| stalls(it.told));
        if self.health.has_stalling_sibling {
            self.health.excused = self.health.flat_out;
        }
        // Lanes that lead nothing have nothing else to say to each other.
        if stalls(self.health.health_report) {
            siblings.for_each(|it| self.send(it, Message::Ping));
        }
    }

    pub fn examine(&mut self, turn: &mut Turn, examination: GroupsHealth) {
        let GroupsHealth { writes, is_store_stalled, is_returning } = examination;
        let (counter, health) = (turn.counter(), &mut self.health);
        health.watch_core(turn.load.withheld, counter);
        health.ticks.add(turn.load);
        // It fades, since a disk that is as slow as ours may just have finished a write.
        let faded = Span::from(health.health_report.writes) - timing::TICK;
        health.health_report.writes = writes.max(faded).into();
        if is_returning && health.sickness.is_none() && !health.has_stalling_sibling {
            (health.excused, health.unexcused, health.busiest) = (u32::MAX, [Span::ZERO; 2], None);
        }
        let heard = health.heartbeat_peers.iter().filter_map(|&it| self.links.trips(it, turn.now));
        let told = Vec::from_iter(heard.map(|it| it.told));
        let compare = |symptom, by: Span, theirs: fn(&HealthReport) -> CompactSpan| {
            let peers = middle(told.iter().map(|it| theirs(it).into()).collect(), true)?;
            (by > peers * RATIO).then_some(Sickness { symptom, by, peers })
        };
        let if_late = |symptom, windows: &[Span], theirs| {
            let by = windows.iter().copied().min().filter(|&by| by > LATE)?;
            compare(symptom, by, theirs).filter(|it| it.peers < PEERS_LATE)
        };
        let of_writes =
            compare(Symptom::Writes, writes, |it| it.writes).filter(|_| is_store_stalled);
        let of_answers = if_late(Symptom::Answers, &health.unexcused, |it| it.answers);
        // Catching up is no excuse for the rest, since a starved lane never does catch up.
        let of_turns = middle(told.iter().map(|it| it.turns.into()).collect(), true)
            .and_then(|peers| health.starvation(peers, turn.load));
        let was_flat_out = health.flat_out.trailing_zeros() as usize <= LATE_WINDOWS;
        let loads = Vec::from_iter(told.iter().map(|it| it.load));
        // Of two followers, one with room is enough to lend to.
        let with_room = told.iter().filter(|&&it| health.finds_room_at(it)).count();
        let has_room = 2 * with_room >= told.len().max(1);
        let peers_load = middle(loads, true).unwrap_or(u8::MAX);
        let is_worth_it = !health.has_hot_group
            || 100 * u32::from(peers_load) > SPARE * u32::from(health.health_report.load);
        // What peers tell of their answers includes their trips to us, so those with time to spare count as prompt.
        let answers_if_full: fn(&HealthReport) -> _ =
            |it| if Percent::from(it.load) < FULL { CompactSpan::ZERO } else { it.answers };
        let of_load = if_late(Symptom::Load, &health.newest, answers_if_full)
            .filter(|_| was_flat_out && has_room && is_worth_it && health.busiest.is_some());
        health.is_overloaded = of_load.is_some();
        if health.is_overloaded {
            health.load_when_late = health.health_report.load;
        }
        // It would be late again if it had back what it has lent. Its peers' load is no guide, since
        // that doubles with a shorter period.
        let is_full = was_flat_out || health.health_report.load > health.load_when_late / 2;
        let lacks_room = health.sickness.filter(|_| health.is_sick_by_load() && is_full);
        // A starved lane shows both. The worse must count, since it decides whether a lead goes abroad.
        let of_delay = of_answers.into_iter().chain(of_turns).max_by_key(|it| it.by);
        let found = of_writes.or(of_delay).or(of_load).or(lacks_room);
        turn.counters.fell_sick += u64::from(health.judge(found, turn.now));
        health.hear(turn.config.me.node, health.health_report, turn.now);
    }
}

/// The median. Of an even number, callers take the one that gives the lane the benefit of the doubt.
fn middle<T: Copy + Ord>(mut all: Vec<T>, is_upper: bool) -> Option<T> {
    all.sort_unstable();
    all.get((all.len() + usize::from(is_upper)).checked_sub(1)? / 2).copied()
}

#[cfg(test)]
fn after_windows_of(load: Load) -> Health {
    let mut ticks = Ticks::default();
    ticks.add(load);
    Health { turns: [ticks.wait_for_others(); LATE_WINDOWS + 1], ..Health::default() }
}

/// Two idle nodes on one core, whose ticks fall together.
#[test]
fn an_idle_neighbour_does_not_keep_a_lane_sick() {
    let is_starved = |withheld, node, was_sick: bool| {
        let load = Load { withheld, node, ..Load::default() };
        let found = Sickness { symptom: Symptom::Turns, by: LATE * 3, peers: Span::ZERO };
        let health = Health { sickness: was_sick.then_some(found), ..after_windows_of(load) };
        health.starvation(Span::ZERO, load).is_some()
    };
    assert!(is_starved(38, 60, false) && !is_starved(67, 5, false));
    assert!(is_starved(67, 5, true) && !is_starved(38, 5, true));
}

#[test]
fn only_what_others_take_starves_a_lane() {
    use meridian_protocol::ports::Delays;
    let is_starved = |withheld, delays| {
        let load = Load { withheld, node: 100, delays, ..Load::default() };
        after_windows_of(load).starvation(Span::from_millis(2), load).is_some()
    };
    let none = Delays::default();
    assert!(is_starved(70, Delays { own_use: 25, ..none }), "other processes");
    assert!(!is_starved(70, Delays { own_use: 70, ..none }), "its own threads");
    assert!(is_starved(70, Delays { own_use: 70, stolen: 50, ..none }), "other guests");
    assert!(is_starved(0, Delays { own_use: 20, stopped: 50, ..none }), "stops");
}
