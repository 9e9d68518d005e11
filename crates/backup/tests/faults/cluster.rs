//! A ledger that gains a few events every 100 ms, and can lose history with or without knowing it.

use std::cell::{RefCell, RefMut};
use std::collections::BTreeMap;
use std::time::Duration;

use meridian_backup::{Audited, Error, Feed, HalfApplied, Record, Result, Source};
use meridian_model::feed::{Event, History, Kind, Loss, Query};
use meridian_model::*;
use meridian_time::{Span, Timestamp};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};

pub const START: Timestamp = Timestamp::from_nanos(1_800_000_000_000_000_000);
const STEP: Span = Span::from_millis(100);
const WALLETS: u64 = 50;
pub const TERMS: Terms =
    Terms { currency: Currency(*b"EUR"), opening_balance: 1 << 50, overdraft_limit: 0 };

/// Wallets that make no transfers of their own accord, and so are alone in their groups.
pub const QUIET: [WalletId; 2] = [10, 11];
const SHARDING: Sharding = Sharding { regions: 16, shards: 16, groups: 16 };

pub struct Cluster {
    pub id: &'static str,
    began: Instant,
    state: RefCell<State>,
}

pub struct State {
    random: SmallRng,
    pub now: Timestamp,
    pub records: Vec<Record>,
    /// Each history that it has given up, and when.
    pub former: Vec<(Vec<Record>, Timestamp)>,
    losses: Vec<Loss>,
    /// What its groups remember of lost operations.
    pub lost: Vec<LostRecord>,
    pub touched: Vec<WalletId>,
    /// Audits add it, though no event accounts for it.
    pub stray: Fingerprint,
    /// Raising it breaks every connection.
    pub restarts: u32,
    /// Those of a group's nodes, which break no connection to another node.
    pub group_restarts: u32,
    /// The feed fails.
    pub is_down: bool,
    pub audits_hang: bool,
    pub audit_time: Duration,
    /// From one round of the feed to the next.
    pub feed_period: Duration,
    /// A round ends this far before the newest events.
    pub watermarks_lag: Span,
    /// A feed of all groups from below this needs an archive whose store is away.
    pub archived_until: Timestamp,
    /// Until then it cannot tell the present time.
    pub timeless_until: Timestamp,
    /// Until then the feed is silent.
    pub stalled_until: Timestamp,
    /// The next audit finds that so much has just been written off.
    pub write_off_in_audit: Option<Span>,
}

pub fn up_to(records: &[Record], at: Timestamp) -> &[Record] {
    &records[..records.partition_point(|it| it.position().timestamp <= at)]
}

/// All whose callers were given a timestamp up to `at`.
pub fn told_by(records: &[Record], at: Timestamp) -> Vec<Record> {
    let date = |record: &Record| match record {
        Record::Event(Event { kind: Kind::Decided { outcome, .. }, .. }) => outcome.timestamp,
        _ => record.position().timestamp,
    };
    records.iter().filter(|it| date(it) <= at).cloned().collect()
}

/// A restored cluster is a new one, and has none of the old one's losses.
pub fn unlabelled(records: Vec<Record>) -> Vec<Record> {
    let strip = |record| match record {
        Record::Event(it) => Record::Event(Event::new(it.position, it.kind)),
        record => record,
    };
    records.into_iter().map(strip).collect()
}

impl State {
    fn history(&self, at: Timestamp) -> History {
        History::of(self.losses.iter().filter(|loss| loss.after < at))
    }

    fn step(&mut self) {
        self.now += STEP;
        for payer in 0..self.random.random_range(0..4) {
            let (payee, change) =
                (self.random.random_range(4..WALLETS), self.random.random_range(1..1 << 30));
            let legs = [Leg { wallet: payer, change: -change }, Leg { wallet: payee, change }];
            let legs = legs.into_iter().collect();
            let transfer =
                Transfer::new(self.random.random(), None, legs, None, "".into()).unwrap();
            let position = Position { timestamp: self.now, identity: transfer.identity };
            // The first always commits, so that no step can be lost without changing a balance.
            let outcome = match payer {
                2 => Outcome::declined(self.now - STEP, payer, Reason::Funds),
                _ => Outcome::confirmed(self.now),
            };
            let kind = Kind::Decided { transfer, outcome, currency: TERMS.currency };
            self.records.push(Record::Event(Event {
                position,
                history: self.history(self.now),
                kind,
            }));
        }
    }

    /// The wallet's group logs a decline that is dated so far back. Returns that date.
    pub fn decline(&mut self, wallet: WalletId, backdated: Span) -> Timestamp {
        let legs = [Leg { wallet, change: -1 }, Leg { wallet: 49, change: 1 }];
        let transfer =
            Transfer::new(self.random.random(), None, legs.into_iter().collect(), None, "".into());
        let date = self.now + Span::NANOSECOND - backdated;
        self.decide(transfer.unwrap(), Outcome::declined(date, wallet, Reason::Funds));
        date
    }

    /// The owner's operation posts nothing to the wallet, as a hold does.
    pub fn touch(&mut self, owner: WalletId, wallet: WalletId) {
        let (identity, legs) =
            (Identity { owner, id: 1 }, [Leg { wallet, change: 0 }].into_iter().collect());
        let transfer =
            Transfer { identity, legs, currency: None, memo: "".into(), operation: None };
        self.decide(transfer, Outcome::confirmed(self.now + Span::NANOSECOND));
        self.touched.push(wallet);
    }

    fn decide(&mut self, transfer: Transfer, outcome: Outcome) {
        let position =
            Position { timestamp: self.now + Span::NANOSECOND, identity: transfer.identity };
        let kind = Kind::Decided { transfer, outcome, currency: TERMS.currency };
        self.records.push(Record::Event(Event::new(position, kind)));
    }

    /// Only the wallet's group is put back, to before its first event.
    pub fn put_back_group_of(&mut self, wallet: WalletId) {
        self.records.retain(|it| it.position().identity.owner != wallet);
        self.touched.retain(|&it| it != wallet);
        self.group_restarts += 1;
    }

    /// As [`State::write_off`], but by old disks, so that no loss is reported.
    pub fn put_back_a_payer(&mut self, span: Span) {
        self.tear(span, false);
        self.group_restarts += 1;
    }

    /// Gives up the last `span`, and returns the time after which it did, with what was lost.
    fn lose(&mut self, span: Span) -> (Timestamp, Vec<Record>) {
        let after = (self.now - span).max(START);
        self.former.push((self.records.clone(), self.now));
        (after, self.records.split_off(up_to(&self.records, after).len()))
    }

    /// As if every disk were put back to a snapshot. No group knows of it.
    pub fn put_back(&mut self, span: Span) {
        self.lose(span);
    }

    /// The payer 0 loses its recent transfers, whose credits stay.
    pub fn write_off(&mut self, span: Span) {
        self.tear(span, true);
    }

    /// As after `resume`: the loss is dated `span` back, long before anything that was really lost.
    pub fn report_loss(&mut self, span: Span) {
        self.losses.push(Loss { after: self.now - span, group: 0, term: 0 });
        for record in &mut self.records {
            if let Record::Event(Event { position, history, .. }) = record {
                *history = History::below(&self.losses, *position);
            }
        }
    }

    fn tear(&mut self, span: Span, is_reported: bool) {
        let (after, lost) = self.lose(span);
        self.losses.extend(is_reported.then_some(Loss {
            after,
            group: 0,
            term: self.former.len() as u64,
        }));
        for mut record in lost {
            if let Record::Event(Event { position, history, kind }) = &mut record {
                *history = self.history(position.timestamp);
                if let Kind::Decided { transfer, .. } = kind
                    && position.identity.owner == 0
                {
                    let (position, unrecorded) = (*position, vec![transfer.legs[1]]);
                    record = Record::HalfApplied(HalfApplied {
                        position,
                        missing: vec![],
                        held: vec![],
                        drawn: vec![],
                        unrecorded,
                    });
                }
            }
            self.records.push(record);
        }
    }
}

impl Cluster {
    pub fn new(seed: u64) -> Self {
        let records = vec![Record::Event(Event::opened(START, TERMS, (0..WALLETS).collect()))];
        let random = SmallRng::seed_from_u64(seed);
        let state = State {
            random,
            now: START,
            records,
            former: vec![],
            losses: vec![],
            lost: vec![],
            touched: vec![],
            stray: Fingerprint::default(),
            restarts: 0,
            group_restarts: 0,
            is_down: false,
            audits_hang: false,
            audit_time: STEP.to_duration(),
            feed_period: Duration::from_millis(150),
            watermarks_lag: Span::ZERO,
            archived_until: Timestamp::from_nanos(i64::MIN),
            timeless_until: START,
            stalled_until: START,
            write_off_in_audit: None,
        };
        Self { id: "c1", began: Instant::now(), state: state.into() }
    }

    pub fn state(&self) -> RefMut<'_, State> {
        let mut state = self.state.borrow_mut();
        while state.now + STEP <= START + Span::from(self.began.elapsed()) {
            state.step();
        }
        state
    }
}

impl Source for Cluster {
    fn cluster_id(&self) -> &str {
        self.id
    }

    fn host_time(&self) -> Timestamp {
        START
    }

    fn sharding(&self) -> Sharding {
        SHARDING
    }

    async fn has_posting(&self, wallet: WalletId, _: Position) -> Result<bool> {
        Ok(self.state().touched.contains(&wallet))
    }

    async fn audit(&self, at: Option<Timestamp>) -> Result<Audited> {
        let length = self.state().audit_time;
        sleep(length).await;
        if self.state().audits_hang {
            std::future::pending().await
        }
        let (mut state, mut balances) = (self.state(), BTreeMap::new());
        if let Some(span) = state.write_off_in_audit.take() {
            state.write_off(span);
        }
        if at.is_none() && state.now < state.timeless_until {
            return Err(Error::Cluster("it cannot tell the time".into()));
        }
        let at = at.unwrap_or(state.now);
        for record in up_to(&state.records, at) {
            let legs: &[Leg] =
                match record {
                    Record::HalfApplied(half) => &half.unrecorded,
                    Record::Event(Event {
                        kind: Kind::Decided { transfer, outcome, .. }, ..
                    }) if outcome.verdict == Verdict::Confirmed => &transfer.legs,
                    Record::Event(_) | Record::Lost(_) => &[],
                };
            legs.iter().for_each(|leg| *balances.entry(leg.wallet).or_insert(0) += leg.change);
        }
        let balance = |it| (it, TERMS.opening_balance + balances.get(&it).unwrap_or(&0));
        let mut fingerprint = Fingerprint::of_wallets(TERMS, (0..WALLETS).map(balance));
        fingerprint += state.stray;
        Ok(Audited { at, fingerprint })
    }

    fn feed(&self, query: Query) -> impl Feed {
        Connection { cluster: self, query, restarts: self.state().restarts, group_restarts: 0 }
    }

    async fn lost_records(&self, _: Timestamp) -> Result<Vec<LostRecord>> {
        Ok(self.state().lost.clone())
    }

    async fn half_applied(&self, until: Timestamp) -> Result<Vec<HalfApplied>> {
        let half = |it: &Record| {
            if let Record::HalfApplied(half) = it { Some(half.clone()) } else { None }
        };
        Ok(up_to(&self.state().records, until).iter().filter_map(half).collect())
    }
}

struct Connection<'a> {
    cluster: &'a Cluster,
    query: Query,
    restarts: u32,
    group_restarts: u32,
}

impl Feed for Connection<'_> {
    fn new_sources(&self) -> u32 {
        self.group_restarts
    }

    async fn next(&mut self) -> Result<Vec<Event>> {
        assert!(!self.query.is_finished());
        let period = self.cluster.state().feed_period;
        sleep(period).await;
        let stalled_until = self.cluster.state().stalled_until;
        while self.cluster.state().now < stalled_until {
            sleep(STEP.to_duration()).await;
        }
        let (mut state, Query { after, history, until, .. }) = (self.cluster.state(), self.query);
        if state.is_down || state.restarts != self.restarts {
            return Err(Error::Cluster("the connection broke".into()));
        }
        if self.query.partition == meridian_model::feed::Partition::WHOLE
            && after.timestamp < state.archived_until
        {
            return Err(Error::Cluster("no answer came in time".into()));
        }
        if history.is_some_and(|it| it != state.history(after.timestamp)) {
            return Err(Error::HistoryLost);
        }
        let now = state.now - state.watermarks_lag;
        let (end, most) = (until.map_or(now, |it| it.min(now)), state.random.random_range(1..400));
        let (position, history) = (Position::end_of(end), state.history(end));
        let events = up_to(&state.records, end).iter().filter_map(|record| match record {
            Record::Event(event) if event.position > after => Some(event.clone()),
            _ => None,
        });
        let events: Vec<_> =
            events.chain([Event { position, history, kind: Kind::Complete }]).take(most).collect();
        self.group_restarts = state.group_restarts;
        self.query = self.query.resumed(events.last().unwrap());
        Ok(events)
    }
}
