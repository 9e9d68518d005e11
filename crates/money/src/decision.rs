//! Votes, and the outcome that follows from them.

use meridian_model::{Invalid, WalletId};
use meridian_time::Timestamp;

use crate::Plan;

/// The rule that an operation met. If it met several, the first of these is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// Its timestamp would have been above its deadline.
    Deadline,
    /// The hold had been voided, or captured for the last time.
    Settled,
    Expired,
    /// Less was left of the hold, or of the refunded transfer, than it asked for.
    Exceeded,
    Closed,
    Frozen,
    /// A wallet cannot be closed with money posted or held.
    NotEmpty,
    Funds,
}

/// A final no.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Decline {
    pub rule: Rule,
    /// Unless the rule is about the whole operation.
    pub wallet: Option<WalletId>,
}

impl Rule {
    pub(crate) fn on(self, wallet: WalletId) -> Vote {
        Vote::No(Decline { rule: self, wallet: Some(wallet) })
    }
}

/// One step's answer, as of its stamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Vote {
    /// It can be applied at any timestamp from the stamp on. It is claimed until then.
    Yes,
    /// Its group must commit the stamp, so that nothing can land below it and make this wrong.
    No(Decline),
    Invalid(Invalid),
    /// The answer depends on how other claims end. Ask again with a new stamp when one has.
    Wait,
    /// The plan rests on something that has changed.
    Outdated,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    Confirmed(Timestamp),
    Declined(Timestamp, Decline),
    Invalid(Invalid),
    /// This attempt has no outcome. Plan another.
    Retry,
}

impl Plan {
    /// Takes the last vote of every step and of the draw, each with its stamp. A step that is given up
    /// while it waits counts as [`Vote::Wait`]. It is valid, since a vote says that first.
    pub fn decide(&self, votes: &[(Timestamp, Vote)]) -> Decision {
        let expected = self.steps.len() + usize::from(self.draw.is_some());
        assert_eq!(votes.len(), expected, "a decline must not hide a step that is invalid");
        let timestamp = votes.iter().map(|&(stamp, _)| stamp).max().expect("a plan has a step");
        let mut declines: Vec<_> = self.bounds_passed_at(timestamp).collect();
        for &(stamp, vote) in votes {
            match vote {
                Vote::Invalid(why) => return Decision::Invalid(why),
                Vote::No(decline) => declines.push((decline, stamp)),
                Vote::Yes | Vote::Wait | Vote::Outdated => {}
            }
        }
        let has = |wanted| votes.iter().any(|&(_, vote)| vote == wanted);
        match declines.into_iter().min() {
            _ if has(Vote::Outdated) => Decision::Retry,
            Some((decline, stamp)) => Decision::Declined(stamp, decline),
            None if has(Vote::Wait) => Decision::Retry,
            None => Decision::Confirmed(timestamp),
        }
    }

    fn bounds_passed_at(&self, timestamp: Timestamp) -> impl Iterator<Item = (Decline, Timestamp)> {
        [(Rule::Deadline, self.deadline), (Rule::Expired, self.expiry)]
            .into_iter()
            .filter(move |&(_, bound)| bound.is_some_and(|bound| timestamp > bound))
            .map(move |(rule, _)| (Decline { rule, wallet: None }, timestamp))
    }
}
