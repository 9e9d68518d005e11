//! A write-off takes a hold, or a draw on one, from one of the groups that share it.

use meridian_model::*;
use meridian_sim::{CallId, Violation};

use crate::operations::{capture, hold};
use crate::story::{Ending, MOMENT, SECOND, Story};

/// The shop, in the first group, owns the holds. The payer, in the second, is opened with 1,000.
struct Shop {
    story: Story,
    shop: WalletId,
    payer: WalletId,
}

const SHOPS: usize = 0;
const PAYERS: usize = 1;

impl Shop {
    fn open(mut story: Story) -> Self {
        let ([shop], [payer]) = (story.open(0, [0]), story.open(1, [1_000]));
        Self { story, shop, payer }
    }

    fn legs(&self, amount: i64) -> [(WalletId, i64); 2] {
        [(self.payer, -amount), (self.shop, amount)]
    }

    #[track_caller]
    fn confirms(&mut self, kind: Kind) -> CallId {
        let call = self.story.apply(self.shop, kind);
        assert_eq!(self.story.verdict(call), Verdict::Confirmed);
        call
    }

    fn hold(&mut self, amount: i64) -> Identity {
        let call = self.confirms(hold(&self.legs(amount), SECOND * 10_000));
        self.story.identity(call)
    }

    /// One of the group's replicas is down while this happens. The other two are then stopped.
    fn miss<T>(&mut self, group: usize, what: impl Fn(&mut Self) -> T) -> Result<T, Violation> {
        let [first, second, survivor] = self.story.nodes(group);
        self.story.wait(SECOND)?;
        self.story.stop(&[survivor]);
        let done = what(self);
        self.story.wait(SECOND)?;
        self.story.stop(&[first, second]);
        Ok(done)
    }
}

#[test]
fn a_lost_capture_without_legs_is_not_posted_again_in_a_group_that_was_silent() -> Ending {
    let mut it = Shop::open(Story::begin(1)?);
    let holds = [(); 20].map(|()| it.hold(50));
    let captures = it.miss(SHOPS, |it| holds.map(|hold| it.confirms(capture(hold, &[], false))))?;
    let Shop { mut story, payer, .. } = it;
    story.begin_write_off(&story.nodes(SHOPS)[..2], "write_offs")?;
    story.stop(&story.nodes(PAYERS));
    story.wait(SECOND * 10)?;
    story.resume(0)?;
    story.start_all(&[]);
    let mut resends = vec![];
    for &capture in captures.iter().cycle().take(1_000) {
        resends.push(story.ask(2, story.world.calls()[capture].request.clone()));
        story.wait(MOMENT)?;
    }
    for resend in resends {
        assert!(matches!(story.reply(resend), Reply::Failed(_)));
    }
    assert_eq!(story.repeat(captures[0]), story.half_applied(captures[0]));
    assert_eq!(story.balances(&[payer]), [0]);
    Ok(())
}
