//! A shop and a payer whose groups are written off in turn.

use meridian_model::*;
use meridian_sim::{CallId, Violation};
use meridian_time::Timestamp;

use crate::operations::hold;
use crate::story::{SECOND, Story};

/// The shop, in the first group, owns the holds. The payer, in the second, is opened with 1,000.
pub struct Shop {
    pub story: Story,
    pub shop: WalletId,
    pub payer: WalletId,
}

pub const SHOPS: usize = 0;
pub const PAYERS: usize = 1;

impl Shop {
    pub fn open(mut story: Story) -> Self {
        let ([shop], [payer]) = (story.open(0, [0]), story.open(1, [1_000]));
        Self { story, shop, payer }
    }

    pub fn legs(&self, amount: i64) -> [(WalletId, i64); 2] {
        [(self.payer, -amount), (self.shop, amount)]
    }

    #[track_caller]
    pub fn confirms(&mut self, kind: Kind) -> CallId {
        let call = self.story.apply(self.shop, kind);
        assert_eq!(self.story.verdict(call), Verdict::Confirmed);
        call
    }

    pub fn hold(&mut self, amount: i64) -> Identity {
        let call = self.confirms(hold(&self.legs(amount), SECOND * 10_000));
        self.story.identity(call)
    }

    /// One of the group's replicas is down while this happens. The other two are then stopped.
    pub fn miss<T>(&mut self, group: usize, what: impl Fn(&mut Self) -> T) -> Result<T, Violation> {
        let [first, second, survivor] = self.story.nodes(group);
        self.story.wait(SECOND)?;
        self.story.stop(&[survivor]);
        let done = what(self);
        self.story.wait(SECOND)?;
        self.story.stop(&[first, second]);
        Ok(done)
    }

    /// The group's write-off takes what happens here.
    pub fn lose<T>(&mut self, group: usize, what: impl Fn(&mut Self) -> T) -> Result<T, Violation> {
        let done = self.miss(group, what)?;
        self.story.write_off(&self.story.nodes(group)[..2])?;
        Ok(done)
    }

    #[track_caller]
    pub fn reason(&mut self, owner: WalletId, kind: Kind) -> Option<Reason> {
        let call = self.story.apply(owner, kind);
        match self.story.reply(call) {
            Reply::Transfer(outcome) => outcome.reason,
            other => panic!("no outcome, but {other:?}"),
        }
    }

    pub fn posted_and_held(&mut self) -> (i64, i64) {
        self.posted_and_held_at(self.story.world.now())
    }

    pub fn posted_and_held_at(&mut self, at: Timestamp) -> (i64, i64) {
        let wallets = [self.payer].into_iter().collect();
        let call = self.story.ask(2, Request::Wallets { wallets, at });
        let Reply::Wallets(states) = self.story.reply(call) else { panic!() };
        (states[0].posted, states[0].held)
    }
}
