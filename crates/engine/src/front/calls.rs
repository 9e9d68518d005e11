//! The requests under way on a lane, and how each is split into questions for groups.

use meridian_links::Sent;
use meridian_model::{
    Few, GroupId, ReadAt, Reply, Request, Rows, Scan, Sharding, Transfer, WalletId, fill_vacant,
    prefetch_whole,
};
use meridian_protocol::ports::{Ticket, TokenId};
use meridian_protocol::wire::{Answer, CallId, FrontRound, MovedUp, Query, ReadMode, Sequence};
use meridian_time::{Monotonic, Timestamp};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A call's id is its slot and, above that, a count, so that a late answer finds no new call.
const SLOT_BITS: u32 = 20;
pub const CALLS_MAX: usize = 1 << SLOT_BITS;

#[repr(align(64))]
pub struct Call {
    pub id: CallId,
    pub ticket: Ticket,
    pub request: Request,
    pub arrived: Monotonic,
    pub deadline: Timestamp,
    /// Its stamp must be above this. See [`seen`](super::seen).
    pub seen: Timestamp,
    /// The window that it has a place in, until its leaders have answered.
    pub window: Option<GroupId>,
    pub token: TokenId,
    /// The first frame to leave after it arrived. Only readings from after that count for it.
    pub since: Sequence,
    /// The witnessed stamp, or for a read the timestamp that it reads at.
    pub stamp: Timestamp,
    pub is_hasty: bool,
    /// An unblocked read that is now below the time of its request.
    pub has_moved_back: bool,
    /// A strong read whose groups have yet to say that nothing confirmed lies above its timestamp.
    pub is_unconfirmed: bool,
    /// The group that has moved it up furthest, which need not be asked again, and its answer.
    pub highest: Option<(GroupId, Box<MovedUp>)>,
    pub stage: Stage,
}

const _: () = assert!(size_of::<Option<Call>>() <= 6 * 64);

pub enum Stage {
    Stamping,
    /// It was hasty, so a copy of it may yet take effect.
    Restamping,
    /// At the gate until the timestamp that it reads at has passed.
    Early,
    Asking(Asking),
    /// At the gate. A `Now` has no reply yet, because it is read as it leaves.
    Leaving {
        reply: Option<Reply>,
        since: Monotonic,
    },
}

#[derive(Default)]
pub struct Asking {
    /// Sorted by group.
    pub parts: SmallVec<[Part; 2]>,
    pub unanswered: usize,
    /// For a strong read: if it must be made again, the highest timestamp that a group has named.
    pub newest: Option<Timestamp>,
    /// For a read of balances: each wallet's group and place in the request, sorted.
    places: Few<(GroupId, u16)>,
    pub balances: Few<i64>,
}

/// The question for one group.
pub struct Part {
    pub group: GroupId,
    pub answered: bool,
    /// Try a nearby replica before the leader.
    pub nearby: bool,
    pub sent: Option<Sent>,
    pub not_before: Monotonic,
    pub tries: u8,
}

impl Call {
    /// Returns how many groups there are to ask.
    #[inline]
    pub fn begin_asking(&mut self, stamp: Timestamp, sharding: Sharding) -> usize {
        // Filled in place, because it is large and mostly stays blank.
        (self.stamp, self.stage) = (stamp, Stage::Asking(Asking::default()));
        let Stage::Asking(asking) = &mut self.stage else { unreachable!("it was just made so") };
        match &self.request {
            request if self.is_unconfirmed && request.asks_every_group() => {
                (0..sharding.groups).for_each(|group| asking.add(group, false));
            }
            Request::Now => {}
            Request::Open { wallets, .. } => {
                wallets.first().inspect(|&&wallet| asking.add(sharding.group_of(wallet), false));
            }
            Request::Transfer(Transfer { identity, .. })
            | Request::Lookup(identity)
            | Request::Find(identity)
            | Request::Reference(identity) => {
                asking.add(sharding.group_of(identity.owner), false);
            }
            Request::Scan { group, .. } => asking.add(*group, true),
            Request::Balances { wallets, at } => {
                let nearby = matches!(at, ReadAt::Timestamp(_) | ReadAt::Stale(_));
                asking.add_wallets(wallets, sharding, nearby);
            }
            Request::Wallets { wallets, .. } => {
                asking.add_wallets(wallets, sharding, true);
                asking.balances.resize(wallets.len() * ReadMode::States.width(), 0);
            }
            Request::Settled { wallets } => {
                asking.add_wallets(wallets, sharding, false);
                asking.balances.resize(wallets.len() * ReadMode::Settled.width(), 0);
            }
        }
        asking.unanswered
    }

    pub fn part_for(&self, group: GroupId) -> Option<usize> {
        let Stage::Asking(asking) = &self.stage else { return None };
        asking.parts.binary_search_by_key(&group, |part| part.group).ok()
    }

    /// Whether the answer is of the kind and the size that was asked for. Our callers rely on that.
    #[inline]
    pub fn could_get(&self, group: GroupId, after: Timestamp, answer: &Answer) -> bool {
        let Stage::Asking(asking) = &self.stage else { return true };
        match (answer, &self.request) {
            (Answer::Again | Answer::NeedsWitness | Answer::NotLeader | Answer::Invalid(_), _)
            | (Answer::Conflict, Request::Transfer(_))
            | (
                Answer::HalfApplied(_),
                Request::Transfer(_)
                | Request::Lookup(_)
                | Request::Find(_)
                | Request::Reference(_),
            )
            | (Answer::Opened { .. }, Request::Open { .. })
            | (Answer::Reference(_), Request::Reference(_))
            | (Answer::Found(_), Request::Lookup(_) | Request::Find(_) | Request::Reference(_)) => {
                true
            }
            (Answer::Newest, request) => request.asks_every_group(),
            (Answer::MovedUp(moved), Request::Balances { .. }) => {
                self.is_unconfirmed
                    && moved.at <= after
                    && moved.balances.len() == asking.places_in(group).len()
            }
            (Answer::Outcome(outcome), Request::Transfer(_)) => outcome.timestamp <= after,
            (Answer::Balances(balances), Request::Balances { .. }) => {
                balances.len() == asking.places_in(group).len()
            }
            (Answer::Balances(words), Request::Wallets { .. }) => {
                words.len() == asking.places_in(group).len() * ReadMode::States.width()
            }
            (Answer::Balances(words), Request::Settled { .. }) => {
                words.len() == asking.places_in(group).len() * ReadMode::Settled.width()
            }
            (Answer::Blocked(stamp), Request::Balances { at: ReadAt::Unblocked, .. }) => {
                *stamp <= self.stamp
            }
            (Answer::Page(page), &Request::Scan { scan, .. }) => {
                let is_of = |scan| {
                    matches!(
                        (&page.rows, scan),
                        (Rows::Balances(_), Scan::Balances { .. })
                            | (Rows::Totals(_), Scan::Totals { .. })
                            | (Rows::Journal(_), Scan::Journal { .. })
                            | (Rows::Statement(_), Scan::Statement { .. })
                            | (Rows::Statement(_), Scan::StatementBetween { .. })
                            | (Rows::Feed(_), Scan::Feed { .. })
                            | (Rows::Postings(_), Scan::Postings { .. })
                            | (Rows::Holds(_), Scan::Holds { .. })
                            | (Rows::Draws(_), Scan::Draws { .. })
                            | (Rows::Lost(_), Scan::Lost { .. })
                    )
                };
                is_of(scan) && page.next.is_none_or(is_of)
            }
            _ => false,
        }
    }
}

impl Asking {
    #[inline(always)]
    fn add_wallets(&mut self, wallets: &[WalletId], sharding: Sharding, nearby: bool) {
        for (&wallet, place) in wallets.iter().zip(0..) {
            self.places.push((sharding.group_of(wallet), place));
            self.balances.push(0);
        }
        self.places.sort_unstable();
        (0..wallets.len()).for_each(|at| self.add(self.places[at].0, nearby));
    }

    /// Groups come in order, and perhaps several times.
    #[inline]
    fn add(&mut self, group: GroupId, nearby: bool) {
        if self.parts.last().is_none_or(|last| last.group != group) {
            let not_before = Monotonic::ZERO;
            self.parts.push(Part {
                group,
                answered: false,
                nearby,
                sent: None,
                not_before,
                tries: 0,
            });
            self.unanswered += 1;
        }
    }

    #[inline]
    fn places_in(&self, group: GroupId) -> std::ops::Range<usize> {
        self.places.partition_point(|p| p.0 < group)..self.places.partition_point(|p| p.0 <= group)
    }

    #[inline(always)]
    pub fn query(
        &self,
        request: &Request,
        is_hasty: bool,
        (is_strong, round): (bool, Option<FrontRound>),
        group: GroupId,
    ) -> Query {
        match request {
            Request::Now => unreachable!("it has no parts"),
            _ if request.asks_every_group() => Query::Newest(round),
            Request::Open { terms, wallets } => {
                Query::Open { terms: *terms, wallets: wallets.clone() }
            }
            Request::Transfer(transfer) if is_hasty => Query::HastyTransfer(transfer.clone()),
            Request::Transfer(transfer) => Query::Transfer(transfer.clone()),
            Request::Lookup(identity) | Request::Find(identity) => Query::Lookup(*identity),
            Request::Reference(identity) => Query::Reference(*identity),
            Request::Scan { scan, limit, .. } => Query::Scan { scan: *scan, limit: *limit },
            Request::Balances { wallets, .. }
            | Request::Wallets { wallets, .. }
            | Request::Settled { wallets } => {
                let places = &self.places[self.places_in(group)];
                let wallets = places.iter().map(|place| wallets[usize::from(place.1)]).collect();
                let how = match request {
                    Request::Balances { at: ReadAt::Unblocked, .. } => ReadMode::Unblocked,
                    Request::Wallets { .. } => ReadMode::States,
                    Request::Settled { .. } => ReadMode::Settled,
                    _ if is_strong => ReadMode::Strong(round),
                    _ => ReadMode::Waiting,
                };
                Query::Balances { wallets, how }
            }
        }
    }

    pub fn fill(&mut self, group: GroupId, balances: &[i64]) {
        let places = &self.places[self.places_in(group)];
        let width = self.balances.len() / self.places.len();
        assert_eq!(
            places.len() * width,
            balances.len(),
            "P3: a read came back with wallets missing"
        );
        for (place, words) in places.iter().zip(balances.chunks(width)) {
            self.balances[usize::from(place.1) * width..][..width].copy_from_slice(words);
        }
    }
}

pub struct Calls {
    slots: Vec<Option<Call>>,
    /// For each slot, when a sweep must first look at its call. Most have left by then, and a sweep
    /// that touched them all would spend its time waiting for memory.
    look_at: Vec<Monotonic>,
    /// None of those is before this.
    first_look_at: Monotonic,
    free: Vec<u32>,
    /// About the most calls that it has lately had.
    peak: usize,
    count: u64,
}

impl Calls {
    /// `count` starts at random, so that an answer to an earlier boot fits no call of this one.
    pub fn new(count: u64) -> Self {
        Self {
            slots: vec![],
            look_at: vec![],
            first_look_at: Monotonic::MAX,
            peak: 0,
            free: vec![],
            count,
        }
    }

    /// In each turn. A machine that is restored from a snapshot must not give out the ids of the undone
    /// time again, and its turns do not come in the same nanoseconds.
    #[inline]
    pub fn reseed_ids(&mut self, counter: Monotonic) {
        self.count = xxh3_64_with_seed(&counter.as_nanos().to_le_bytes(), self.count);
    }

    pub fn len(&self) -> usize {
        self.slots.len() - self.free.len()
    }

    #[inline(always)]
    pub fn insert(&mut self, look_at: Monotonic, call: impl FnOnce(CallId) -> Call) -> CallId {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.look_at.push(look_at);
            self.slots.len() as u32 - 1
        });
        if let [.., soon, _, _] = self.free[..] {
            self.prefetch(soon.into());
        }
        self.look_at[slot as usize] = look_at;
        self.first_look_at = self.first_look_at.min(look_at);
        self.peak = self.peak.max(self.len());
        self.count = self.count.wrapping_add(1);
        let id = self.count << SLOT_BITS | u64::from(slot);
        fill_vacant(&mut self.slots[slot as usize], call(id));
        id
    }

    #[inline]
    pub fn get(&mut self, id: CallId) -> Option<&mut Call> {
        self.slots.get_mut(id as usize % CALLS_MAX)?.as_mut().filter(|call| call.id == id)
    }

    #[inline]
    pub fn prefetch(&self, id: CallId) {
        self.slots.get(id as usize % CALLS_MAX).inspect(|slot| prefetch_whole(*slot));
    }

    /// Drops the call where it lies, and returns its ticket and when it arrived.
    #[inline]
    pub fn finish(&mut self, id: CallId) -> (Ticket, Monotonic) {
        let &mut Call { ticket, arrived, .. } = self.get(id).expect("a call ends once");
        let slot = id as usize % CALLS_MAX;
        (self.slots[slot], self.look_at[slot]) = (None, Monotonic::MAX);
        self.free.push(slot as u32);
        (ticket, arrived)
    }

    /// Gives a new id to a read that is to be made again at another timestamp, so that no earlier answer finds it.
    pub fn renumber(&mut self, id: CallId) -> CallId {
        self.count = self.count.wrapping_add(1);
        let new = self.count << SLOT_BITS | (id % CALLS_MAX as u64);
        self.get(id).expect("it is under way").id = new;
        new
    }

    /// From now on every sweep looks at it.
    pub fn watch(&mut self, id: CallId) {
        self.look_at[id as usize % CALLS_MAX] = Monotonic::ZERO;
        self.first_look_at = Monotonic::ZERO;
    }

    /// Those that are not [watched](Self::watch) are then left alone until `next`.
    pub fn due_by(&mut self, time: Monotonic, next: Monotonic) -> impl Iterator<Item = &mut Call> {
        if self.first_look_at <= time {
            self.first_look_at = self.look_at.iter().copied().min().unwrap_or(Monotonic::MAX);
        }
        let look_at = if self.first_look_at <= time { &mut self.look_at[..] } else { &mut [] };
        let slots = self.slots.iter_mut().zip(look_at);
        slots.filter(move |(_, look_at)| **look_at <= time).filter_map(move |(slot, look_at)| {
            if *look_at > Monotonic::ZERO {
                *look_at = next.max(*look_at);
            }
            slot.as_mut()
        })
    }

    /// After a burst, gathers the calls to come at the front, so that sweeps become short again.
    pub fn tidy(&mut self) {
        // A busy lane may have no calls between two batches.
        self.peak = self.len().max(self.peak / 2);
        if self.slots.len() > 1_024 && self.peak < self.slots.len() / 8 {
            let used = self.slots.iter().rposition(Option::is_some).map_or(0, |last| last + 1);
            self.slots.truncate(used);
            self.look_at.truncate(used);
            self.free.retain(|&slot| (slot as usize) < used);
            self.free.sort_unstable_by(|a, b| b.cmp(a));
        }
    }
}
