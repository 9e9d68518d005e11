//! Holds, refunds, exchanges, changes of terms and deadlines, among three groups that share no node.

mod budget;
mod extremes;
mod fairness;
mod features;
mod full_batches;
mod limits;
mod memory;
mod mixed;
mod payers_first;
mod races;
mod rejections;
mod replacing;
mod restarts;
mod starving;

use meridian_model::*;
use meridian_sim::{CallId, Fault, Options, Shape, Sickness, World};
use meridian_time::{Span, Timestamp};

const EUR: Currency = Currency(*b"EUR");
const USD: Currency = Currency(*b"USD");

fn ms(count: i64) -> Span {
    Span::from_millis(count)
}

fn legs(changes: &[(WalletId, i64)]) -> Vec<AskedLeg> {
    changes.iter().map(|&(wallet, change)| AskedLeg { wallet, change, currency: None }).collect()
}

pub fn pay(changes: &[(WalletId, i64)]) -> Kind {
    Kind::Transfer { legs: legs(changes), refunds: None, is_privileged: false }
}

pub fn refund(original: Identity, changes: &[(WalletId, i64)]) -> Kind {
    Kind::Transfer { legs: legs(changes), refunds: Some(original), is_privileged: false }
}

pub fn chargeback(changes: &[(WalletId, i64)]) -> Kind {
    Kind::Transfer { legs: legs(changes), refunds: None, is_privileged: true }
}

pub fn hold(changes: &[(WalletId, i64)], span: Span) -> Kind {
    Kind::Hold { legs: legs(changes), expiry: Expiry::After(span) }
}

pub fn capture(hold: Identity, changes: &[(WalletId, i64)], keeps_rest: bool) -> Kind {
    Kind::Capture { hold, legs: legs(changes), keeps_rest }
}

pub fn replace(hold: Identity, changes: &[(WalletId, i64)], span: Span) -> Kind {
    Kind::Replace { hold, legs: legs(changes), expiry: Expiry::After(span) }
}

pub fn tip(hold: Identity, changes: &[(WalletId, i64)]) -> Kind {
    Kind::CaptureWithTip { hold, legs: legs(changes) }
}

pub fn set(wallet: WalletId, status: WalletStatus) -> Kind {
    Kind::Amend { wallet, amendment: Amendment::Status(status) }
}

pub fn limit(wallet: WalletId, limit: i64) -> Kind {
    Kind::Amend { wallet, amendment: Amendment::OverdraftLimit(limit) }
}

/// Each array has a wallet of each group, opened with 100.
struct Bank {
    world: World,
    euros: [WalletId; 3],
    more_euros: [WalletId; 3],
    dollars: [WalletId; 3],
    ids: u128,
}

impl Bank {
    fn open() -> Self {
        Self::with(Shape { nodes: 9, ..Shape::default() })
    }

    fn with(shape: Shape) -> Self {
        Self::with_options(shape, Options::default())
    }

    fn with_options(shape: Shape, options: Options) -> Self {
        let world = World::new(shape, 1, options);
        let sharding = world.topology().sharding;
        let of_group =
            |group, nth| (0..).filter(|&it| sharding.group_of(it) == group).nth(nth).unwrap();
        let [euros, more_euros, dollars] =
            [0, 1, 2].map(|nth| [0, 1, 2].map(|it| of_group(it, nth)));
        let mut bank = Self { world, euros, more_euros, dollars, ids: 0 };
        bank.wait(ms(5_000));
        for (wallets, currency) in [(euros, EUR), (more_euros, EUR), (dollars, USD)] {
            for wallet in wallets {
                let terms = Terms { currency, opening_balance: 100, overdraft_limit: 0 };
                bank.ask(Request::Open { terms, wallets: vec![wallet] });
            }
        }
        bank
    }

    fn wait(&mut self, length: Span) {
        self.world.run_for(length).unwrap();
    }

    fn leader(&self, group: GroupId) -> NodeId {
        self.world.leader_of(group).unwrap()
    }

    fn slow_down(&mut self, group: usize, by: Span) {
        for node in self.world.topology().placement[group].wanted.clone() {
            self.world.inject(Fault::Sick {
                node,
                sickness: Sickness::Late(by),
                length: ms(5_000),
            });
        }
    }

    fn count(&self, what: &str) -> u64 {
        self.world.coverage().get(what).copied().unwrap_or(0)
    }

    /// It goes to the last node, which no fault hits.
    fn call(&mut self, request: Request) -> CallId {
        self.world.ask(Endpoint { node: self.world.node_ids().end - 1, lane: 0 }, request).unwrap()
    }

    /// Waits for it, and sends the request again until the answer is final.
    fn reply(&mut self, mut call: CallId) -> Reply {
        let began = self.world.now();
        loop {
            assert!(self.world.now() - began < ms(60_000), "{:?}", self.world.calls()[call]);
            match self.world.calls()[call].reply() {
                None => self.wait(Span::from_micros(200)),
                Some(Reply::Failed(Failure::Unknown | Failure::Refused(_))) => {
                    self.wait(ms(10));
                    call = self.call(self.world.calls()[call].request.clone());
                }
                Some(reply) => return reply.clone(),
            }
        }
    }

    fn ask(&mut self, request: Request) -> Reply {
        let call = self.call(request);
        self.reply(call)
    }

    fn request(&mut self, kind: Kind, deadline: Option<Timestamp>) -> Transfer {
        self.ids += 1;
        Transfer::of_kind(self.ids, None, kind, deadline, "".into()).unwrap()
    }

    fn send_until(&mut self, kind: Kind, deadline: Option<Timestamp>) -> CallId {
        let transfer = self.request(kind, deadline);
        self.call(Request::Transfer(transfer))
    }

    fn send_as(&mut self, owner: WalletId, kind: Kind) -> CallId {
        self.ids += 1;
        self.call(Request::Transfer(
            Transfer::of_kind(self.ids, Some(owner), kind, None, "".into()).unwrap(),
        ))
    }

    fn send(&mut self, kind: Kind) -> CallId {
        self.send_until(kind, None)
    }

    #[track_caller]
    fn outcome(&mut self, call: CallId) -> Outcome {
        match self.reply(call) {
            Reply::Transfer(outcome) => outcome,
            other => panic!("no outcome, but {other:?}"),
        }
    }

    #[track_caller]
    fn confirms(&mut self, kind: Kind) -> Position {
        let call = self.send(kind);
        let Outcome { timestamp, reason, .. } = self.outcome(call);
        assert_eq!(reason, None);
        let Request::Transfer(transfer) = &self.world.calls()[call].request else { panic!() };
        Position { timestamp, identity: transfer.identity }
    }

    /// A retry gets the same answer.
    #[track_caller]
    fn declines(&mut self, kind: Kind, reason: Reason) {
        let call = self.send(kind);
        let outcome = self.outcome(call);
        assert_eq!(outcome.reason, Some(reason));
        assert_eq!(self.ask(self.world.calls()[call].request.clone()), Reply::Transfer(outcome));
    }

    /// The next operation gets its id.
    #[track_caller]
    fn rejects(&mut self, kind: Kind, why: Invalid) {
        let call = self.send(kind);
        assert_eq!(self.reply(call), Reply::Failed(why.into()));
        self.ids -= 1;
    }

    fn state_at(&mut self, wallet: WalletId, at: Timestamp) -> WalletState {
        match self.ask(Request::Wallets { wallets: [wallet].into_iter().collect(), at }) {
            Reply::Wallets(states) => states[0],
            other => panic!("no wallets, but {other:?}"),
        }
    }

    fn posted_and_held(&mut self, wallet: WalletId) -> (i64, i64) {
        let state = self.state_at(wallet, self.world.now());
        (state.posted, state.held)
    }

    /// In pages of two.
    fn holds_at(&mut self, wallet: WalletId, at: Timestamp) -> Vec<(Identity, i64)> {
        let (group, mut holds) = (self.world.topology().sharding.group_of(wallet), vec![]);
        let mut next = Some(Scan::Holds { wallet, after: Position::end_of(Timestamp::ZERO) });
        while let Some(scan) = next {
            let Reply::Page(page) = self.ask(Request::Scan { group, at, scan, limit: 2 }) else {
                panic!()
            };
            let Rows::Holds(rows) = page.rows else { panic!() };
            holds.extend(rows.iter().map(|it| (it.hold, it.amount)));
            next = page.next;
        }
        holds
    }

    fn end(mut self) {
        self.world.inject(Fault::Mend);
        self.wait(ms(10_000));
        self.world.judge().unwrap();
        for alarm in ["breaches", "flawed_ledgers", "disputes", "disagreements", "frames_malformed"]
        {
            assert_eq!(self.count(alarm), 0, "{alarm}");
        }
    }
}
