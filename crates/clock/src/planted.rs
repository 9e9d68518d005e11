//! Mistakes that the simulator plants, to show that its checks notice. No other build can hold one.

use crate::Quorums;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mistake {
    /// A node takes the textbook agreement, which one narrow liar can fool.
    NoLiarFilter,
    /// A node orders by its interval alone.
    NoCover,
    /// One master fewer makes a quorum.
    SmallQuorum,
    /// Any quorum may restart the time.
    SmallRestartQuorum,
    /// A master's clock follows a step of its source.
    FollowsSteps,
    /// A master sets its clock with no regard for its ceiling.
    NoCeiling,
    /// A master sets its clock while nodes may hold samples of it.
    NoQuiet,
    /// A region restarts the time without asking the others.
    RestartsAlone,
    /// A master takes all others to have its offset.
    TrustsOffset,
    /// A reply waits for no other region's clock.
    WaitsForNoRegion,
    /// A region answers without a quorum of regions.
    AnswersAlone,
    /// A region counts a quorum of its newest set of regions alone.
    CountsTheNewestRegions,
    /// A region without a quorum takes the others' clocks to run as its counter does.
    TrustsItsDrift,
    /// A region that has set its clock takes that to be where the others expect it.
    NeverStrays,
    /// The same, if it has followed a witness that may lie.
    TrustsOneWitness,
    /// A region without a lease stamps by its own clock.
    AnswersUngranted,
    /// A region waits for none that it does not hear itself.
    HeedsOnlyItsOwnList,
    /// A region is waited for however far its clock is from ours.
    WaitsForTheWild,
    /// A region follows its sources however far they leave the other regions.
    StraysAlone,
    /// Leased reads and `Now` always go by their own region's clock.
    NeverInDoubt,
    /// A region whose offset is like ours is taken to have had our steps.
    TrustsLikeOffsets,
    /// A node orders by samples whose masters no longer count as liars.
    OldSamples,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Planted(#[cfg(feature = "sabotage")] pub Option<Mistake>);

impl Planted {
    #[cfg(feature = "sabotage")]
    pub(crate) fn is(self, mistake: Mistake) -> bool {
        self.0 == Some(mistake)
    }

    #[cfg(not(feature = "sabotage"))]
    pub(crate) fn is(self, _: Mistake) -> bool {
        false
    }

    pub(crate) fn quorums(self, masters: usize, liars: usize) -> Quorums {
        let it = Quorums::new(masters, liars);
        if self.is(Mistake::SmallQuorum) {
            let time = (masters / 2).max(1);
            Quorums { time, strong: time, ..it }
        } else if self.is(Mistake::SmallRestartQuorum) {
            Quorums { restart: it.time, strong: it.time, ..it }
        } else {
            it
        }
    }
}
