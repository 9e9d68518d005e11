//! Which of an item's groups is overloaded, if a node refuses it.
//!
//! A refusal does not say. But nearly all the items that need an overloaded group are at risk, and only some of
//! those that need a healthy one. Say a fifth of A's transfers pay M, and M's leader refuses half of what it gets.
//! Then a tenth of A's are refused, so those for M count against M's window, and A's others go on.

use meridian_model::GroupId;

/// Fewer refusals than this single out no group.
const REFUSED_MIN: u64 = 16;
/// A tally is halved when it has this many tries.
const TRIES_MAX: u64 = 4_096;

#[derive(Clone, Copy, Default)]
struct Tally {
    tries: u64,
    refused: u64,
}

impl Tally {
    /// Whether its share of refusals is half as high again.
    fn is_worse_than(self, other: Self) -> bool {
        self.refused >= REFUSED_MIN
            && 2 * self.refused * other.tries > 3 * other.refused * self.tries
    }
}

/// By group: how the first tries that needed it have ended.
pub struct Suspects(Vec<Tally>);

impl Suspects {
    pub fn new(groups: usize) -> Self {
        Self(vec![Tally::default(); groups])
    }

    pub fn count(&mut self, groups: impl Iterator<Item = GroupId>, was_refused: bool) {
        for group in groups {
            let Tally { tries, refused } = &mut self.0[group as usize];
            (*tries, *refused) = (*tries + 1, *refused + u64::from(was_refused));
            if *tries >= TRIES_MAX {
                (*tries, *refused) = (*tries / 2, *refused / 2);
            }
        }
    }

    /// The group that the item is sent to, unless another of its `groups` does clearly worse.
    pub fn worst(&self, first: GroupId, groups: impl Iterator<Item = GroupId>) -> GroupId {
        let is_worse = |one: GroupId, other: GroupId| {
            self.0[one as usize].is_worse_than(self.0[other as usize])
        };
        groups.fold(first, |worst, it| if is_worse(it, worst) { it } else { worst })
    }
}
