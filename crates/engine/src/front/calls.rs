//! The requests under way on a lane, and how each is split into questions for groups.

use std::num::NonZeroU64;

use meridian_links::Sent;
use meridian_model::{
    Few, Found, GroupId, ReadAt, Reply, Request, Rows, Scan, Sharding, Transfer, WalletId,
};
use meridian_protocol::ports::{Ticket, TokenId};
use meridian_protocol::wire::{Answer, CallId, FrontRound, MovedUp, Query, ReadMode, Sequence};
use meridian_time::{Monotonic, Timestamp};
use smallvec::SmallVec;

use super::Admitted;
use super::admission::Seat;
use super::slots::{IdKind, Numbered};

#[repr(align(64))]
pub struct Call {
    pub id: CallId,
    /// If it has been unpacked: the id that it had as a row, by which its leader still knows it.
    pub row_id: Option<NonZeroU64>,
    pub ticket: Ticket,
    pub request: Request,
    pub arrived: Monotonic,
    pub deadline: Timestamp,
    /// Its stamp must be above this. See [`seen`](super::seen).
    pub seen: Timestamp,
    /// The window that it has a place in, until its leaders have answered.
    pub window: Option<Seat>,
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

impl Numbered for Call {
    const KIND: IdKind = IdKind::Call;

    #[inline(always)]
    fn id(&self) -> CallId {
        self.id
    }
}

pub enum Stage {
    Stamping,
    /// It was hasty, so a copy of it may yet take effect.
    Restamping,
    /// At the gate until the timestamp that it reads at has passed.
    Early,
    /// At the gate, and out of its window, for the [lead](super::lead) of other regions' clocks.
    Delayed(Option<Seat>),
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
    /// For a transfer that has been put off: a digest of who led its groups then.
    pub leaders: u8,
}

impl Part {
    #[inline(always)]
    pub fn new(group: GroupId, nearby: bool) -> Self {
        Self {
            group,
            answered: false,
            nearby,
            sent: None,
            not_before: Monotonic::ZERO,
            tries: 0,
            leaders: 0,
        }
    }
}

impl Call {
    #[inline(always)]
    pub fn new(
        id: CallId,
        admitted: Admitted,
        request: Request,
        arrived: Monotonic,
        since: Sequence,
    ) -> Self {
        let Admitted { ticket, token, deadline, seen, window } = admitted;
        Self {
            id,
            row_id: None,
            ticket,
            request,
            arrived,
            deadline,
            seen,
            window,
            token,
            since,
            stamp: Timestamp::ZERO,
            is_hasty: false,
            has_moved_back: false,
            is_unconfirmed: false,
            highest: None,
            stage: Stage::Stamping,
        }
    }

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
            Request::Now | Request::LocalNow => {}
            request @ (Request::Open { .. } | Request::OpenNamed { .. }) => {
                request
                    .first_wallet()
                    .inspect(|&wallet| asking.add(sharding.group_of(wallet), false));
            }
            Request::Transfer(Transfer { identity, .. })
            | Request::Lookup(identity)
            | Request::Find(identity)
            | Request::Line(identity, _) => {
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
            | (Answer::Stuck(_), _)
            | (Answer::Conflict, Request::Transfer(_))
            | (
                Answer::HalfApplied(_),
                Request::Transfer(_) | Request::Lookup(_) | Request::Find(_) | Request::Line(..),
            )
            | (Answer::Opened { .. }, Request::Open { .. } | Request::OpenNamed { .. })
            | (Answer::Line(_), Request::Line(..))
            | (Answer::Found(Found::Nothing | Found::Pending), Request::Line(..))
            | (Answer::Found(_), Request::Lookup(_) | Request::Find(_)) => true,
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
                            | (Rows::Feed(_), Scan::Feed { .. } | Scan::Keyed { .. })
                            | (Rows::Names(_), Scan::Name { .. } | Scan::Names { .. })
                            | (Rows::Postings(_), Scan::Postings { .. })
                            | (Rows::Holds(_), Scan::Holds { .. })
                            | (Rows::Draws(_), Scan::Draws { .. })
                            | (Rows::Lost(_), Scan::Lost { .. })
                            | (Rows::Remainder(_), Scan::Remainder { .. })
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
            self.parts.push(Part::new(group, nearby));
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
            Request::Now | Request::LocalNow => unreachable!("it has no parts"),
            _ if request.asks_every_group() => Query::Newest(round),
            Request::Open { terms, wallets } => {
                Query::Open { terms: *terms, wallets: wallets.clone() }
            }
            Request::OpenNamed { terms, wallets } => {
                Query::OpenNamed { terms: *terms, wallets: wallets.clone() }
            }
            Request::Transfer(transfer) if is_hasty => Query::HastyTransfer(transfer.clone()),
            Request::Transfer(transfer) => Query::Transfer(transfer.clone()),
            Request::Lookup(identity) | Request::Find(identity) => Query::Lookup(*identity),
            Request::Line(identity, wallet) => Query::Line(*identity, *wallet),
            Request::Scan { scan, limit, .. } => Query::Scan { scan: *scan, limit: *limit },
            Request::Balances { wallets, .. }
            | Request::Wallets { wallets, .. }
            | Request::Settled { wallets } => {
                let places = &self.places[self.places_in(group)];
                let wallets = places.iter().map(|place| wallets[usize::from(place.1)]).collect();
                let how = match request {
                    Request::Balances { at: ReadAt::Unblocked, .. } => ReadMode::Unblocked,
                    _ if super::stale::may_move_up(request) => ReadMode::Stale,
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
