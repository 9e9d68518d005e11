//! How many of a group's voters it takes to commit, elect or recover.
//!
//! That depends on two numbers. The group's log *wants* so many replicas, which follows the cluster file by steps of one.
//! The *voters* are those that the group has just
//! now: one more during a move, one less after a drop, and any fewer after a write-off.
//!
//! If an odd number is wanted, a quorum is a majority of the voters. If an even number is, any two quorums share two
//! replicas, so one of them may have forgotten. That holds for the quorums before and after a change of one voter too.
//!
//! | voters | 3 | 4 | 5 | 6 | 7 |
//! |---|---|---|---|---|---|
//! | an odd group's quorum | 2 | 3 | 3 | 4 | 4 |
//! | an even group's quorum | 3 | 3 | 4 | 4 | 5 |

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quorums {
    wanted: usize,
    may_be_outdated: bool,
}

impl Quorums {
    pub const fn of(wanted: usize) -> Self {
        Self { wanted, may_be_outdated: false }
    }

    /// For a start whose group may have gone on to another number, and so to smaller quorums. It must hear every node.
    pub const fn outdated_if(self, may_be_outdated: bool) -> Self {
        Self { may_be_outdated, ..self }
    }

    pub const fn wanted(self) -> usize {
        self.wanted
    }

    /// Whether any two quorums share two replicas.
    pub const fn is_even(self) -> bool {
        self.wanted.is_multiple_of(2)
    }

    /// The size of a quorum, for each number of voters.
    pub fn rule(self) -> fn(usize) -> usize {
        match self.is_even() {
            true => |voters| (voters.div_ceil(2) + 1).min(voters.max(1)),
            false => |voters| voters / 2 + 1,
        }
    }

    pub fn size(self, voters: usize) -> usize {
        self.rule()(voters)
    }

    pub fn is_quorum(self, count: usize, voters: usize) -> bool {
        count >= self.size(voters)
    }

    /// Whether so many have a part in every quorum of these voters, and of the voters just before and after them.
    pub fn meets_every_quorum(self, count: usize, voters: usize) -> bool {
        2 * count + usize::from(self.is_even() && voters > 2) > voters
    }

    /// How many replicas may have forgotten at once, unknown to themselves.
    pub const fn old_disks_max(self) -> usize {
        if self.is_even() { 1 } else { self.wanted / 2 }
    }

    /// No drop leaves fewer. A quorum of them is still a majority of the wanted number.
    pub fn fewest_voters(self) -> usize {
        self.wanted.saturating_sub(1).max(2)
    }

    /// How many nodes a start may leave unheard, of all that the group may be on. Every commit since the group had these
    /// voters is then on two of the others.
    pub fn unheard_max(self, voters: usize) -> usize {
        match self.is_even() && !self.may_be_outdated {
            true => self.size(voters.min(self.wanted)).saturating_sub(2),
            false => 0,
        }
    }
}

#[test]
fn no_move_or_drop_shrinks_the_overlap_of_two_quorums() {
    for wanted in 3..=7 {
        let quorums = Quorums::of(wanted);
        for voters in quorums.fewest_voters()..=wanted + 1 {
            assert!(2 * quorums.size(voters) > wanted);
            for other in (voters - 1).max(quorums.fewest_voters())..=(voters + 1).min(wanted + 1) {
                let beyond_a_quorum = voters.max(other) - quorums.size(other);
                assert!(quorums.size(voters) - beyond_a_quorum > usize::from(quorums.is_even()));
                let witnesses = (1..).find(|&it| quorums.meets_every_quorum(it, voters)).unwrap();
                assert!(witnesses > beyond_a_quorum);
                assert!(quorums.unheard_max(voters) + 2 <= quorums.size(other));
            }
        }
    }
}

#[test]
fn the_few_voters_that_a_write_off_leaves_are_a_quorum_together() {
    assert_eq!([0, 1, 2, 3].map(|voters| Quorums::of(6).size(voters)), [1, 1, 2, 3]);
    assert_eq!([1, 2].map(|voters| Quorums::of(6).unheard_max(voters)), [0, 0]);
}
