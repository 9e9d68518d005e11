//! Across regions a front asks a leader's followers to confirm its term, so that strong reads wait for one round trip.
//!
//! The leader counts their answers, and asks them itself if those fail to come. So nothing here waits or is repeated.
//! A round need only begin after its reads did. That of a batch begins before the batch has its stamp.

use meridian_model::{Endpoint, Few, GroupId};
use meridian_protocol::batching::DIRECT_PEERS_MAX;
use meridian_protocol::wire::{Asked, CallId, FrontRound, LedgerMessage};
use meridian_time::{Monotonic, Span};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::lane::Lane;

pub static TRIAL: std::sync::LazyLock<u32> =
    std::sync::LazyLock::new(|| std::env::var("TRIAL").map_or(0, |it| it.parse().unwrap()));

/// For so long after a far leader has moved a read up, all its followers are asked.
const BUSY: Span = Span::from_millis(500);

#[derive(Clone, Copy, Default)]
struct OfGroup {
    /// The last round, and the turn in which it began.
    last: Option<(u64, FrontRound)>,
    busy_until: Monotonic,
}

pub struct Rounds(Vec<OfGroup>);

impl Rounds {
    pub fn new(groups: u32) -> Self {
        Self(vec![OfGroup::default(); groups as usize])
    }

    /// The round for a strong call that is being sent to `leader`.
    #[inline]
    pub fn join(
        &mut self,
        lane: &mut Lane,
        (call, group): (CallId, GroupId),
        leader: Endpoint,
    ) -> Option<FrontRound> {
        let is_far = !lane.turn.is_in_our_region(leader.node);
        is_far.then(|| self.begin(lane, (call, group), leader, Asked::All))?
    }

    /// The round for a slice whose batch has yet to get its stamp. `has_popular_wallet` if two of its reads share one.
    ///
    /// Under a steady load, the witness and the way to a near leader take long enough to be worth two more messages. The
    /// answer of a third region is then left out, unless it may [spare a busy wallet](Asked::All) a wait.
    #[inline]
    pub fn begin_for_slice(
        &mut self,
        lane: &mut Lane,
        (call, group): (CallId, GroupId),
        has_popular_wallet: bool,
    ) -> Option<FrontRound> {
        let leader = lane.peers.routes.leader(group)?;
        if !lane.turn.batching.keeps_rounds() {
            return self.join(lane, (call, group), leader);
        }
        let asked = if lane.turn.is_in_our_region(leader.node) {
            // Hubs would relay the question, and the leader's own goes directly.
            (lane.turn.config.topology.nodes.len() <= DIRECT_PEERS_MAX + 1 && *TRIAL & 1 == 0)
                .then_some(if *TRIAL & 2 == 0 { Asked::Majority } else { Asked::All })?
        } else if has_popular_wallet && *TRIAL & 4 == 0
            || lane.turn.now < self.0[group as usize].busy_until && *TRIAL & 8 == 0
            || *TRIAL & 16 != 0
        {
            Asked::All
        } else {
            Asked::Majority
        };
        self.begin(lane, (call, group), leader, asked)
    }

    /// The group has answered a read above its stamp.
    #[inline]
    pub fn note_moved_up(&mut self, now: Monotonic, group: GroupId) {
        self.0[group as usize].busy_until = now + BUSY;
    }

    /// It must begin after the read did, so only the reads of one turn share it.
    fn begin(
        &mut self,
        lane: &mut Lane,
        (call, group): (CallId, GroupId),
        leader: Endpoint,
        asked: Asked,
    ) -> Option<FrontRound> {
        let (turn, last) = (lane.turn.counters.turns, &mut self.0[group as usize].last);
        if let Some((_, round)) = last.filter(|it| it.0 == turn && Asked::in_round(it.1) >= asked) {
            return Some(round);
        }
        // Where queues are longer than the trip, more messages would cost more time than they save.
        if lane.peers.is_backed_up(&lane.turn, leader)
            || lane.peers.is_laggard(&lane.turn, leader, Span::ZERO)
        {
            return None;
        }
        let followers = followers_to_ask(lane, group, leader, asked);
        if followers.is_empty() {
            return None;
        }
        // A machine that is put back to a snapshot has the same calls, but not the same nanoseconds.
        let counter = lane.turn.counter().as_nanos().to_le_bytes();
        let round = asked.round(xxh3_64_with_seed(&counter, call));
        *last = Some((turn, round));
        for follower in followers {
            lane.peers.tell(follower, group, LedgerMessage::ConfirmTerm(round));
        }
        Some(round)
    }
}

/// None if the leader has a majority in our region, and so needs no help.
fn followers_to_ask(lane: &Lane, group: GroupId, leader: Endpoint, asked: Asked) -> Few<Endpoint> {
    let Lane { turn, peers, .. } = lane;
    let topology = &turn.config.topology;
    let placement = &topology.placement[group as usize];
    let count = if asked == Asked::All { usize::MAX } else { placement.wanted.len() };
    let others = placement.homes().take(count).filter(|&it| it != leader.node);
    let mut followers = Few::from_iter(others.map(|it| topology.endpoint(it, group)));
    let is_prompt = |it: &Endpoint| !peers.is_sick(turn, it.node) && !peers.is_backed_up(turn, *it);
    if asked == Asked::All {
        return followers.into_iter().filter(is_prompt).collect();
    }
    let (needed, leaders_region) = (placement.wanted.len() / 2, turn.region_of(leader.node));
    let is_on_the_way =
        |it: &Endpoint| turn.is_in_our_region(it.node) || turn.region_of(it.node) == leaders_region;
    let on_the_way = followers.iter().copied().filter(is_on_the_way).count();
    if on_the_way < needed {
        let distance = |it| peers.links.trips(it, turn.now).and_then(|it| it.distance());
        followers
            .sort_unstable_by_key(|it| (!is_on_the_way(it), distance(*it).unwrap_or(Span::MAX)));
    } else if turn.is_in_our_region(leader.node) {
        return Few::default();
    } else {
        followers.sort_unstable_by_key(|it| !is_on_the_way(it));
    }
    followers.into_iter().filter(is_prompt).take(needed).collect()
}
