//! The decision of a recovery, over every way for the voters to hold one commit.

use meridian_model::Quorums;

use super::super::verdict::{CensusEvidence, Evidence, Reason, Verdict, Word, judge};
use super::*;

const COMMIT: LogEnd = BASE;

fn evidence(wanted: usize, words: impl IntoIterator<Item = Word>) -> Evidence {
    Evidence {
        quorums: Quorums::of(wanted),
        voters: (0..).zip(words).collect(),
        old: vec![],
        unsearched: vec![],
        census: None,
        has_heard_the_living: true,
        has_listened: true,
        is_stuck: false,
    }
}

fn log(end: LogEnd) -> Word {
    Word::Log { end, is_known_bad: false }
}

/// We have acknowledged the commit and forgotten it, or another voter has. More may have if all know that they are bad.
#[test]
fn no_target_is_below_a_commit_that_was_on_a_quorum() {
    let empty = Word::Log { end: LogEnd::default(), is_known_bad: true };
    // What a peer says, whether it has acknowledged the commit, and whether it has forgotten that.
    let kinds = [
        (Word::Missing, true, false),
        (log(COMMIT), true, false),
        (log(after_base(1)), true, false),
        (log(FOUNDING), false, false),
        (empty, true, true),
    ];
    for (wanted, voters) in [(4, 3), (4, 4), (4, 5), (6, 5), (6, 6), (6, 7)] {
        for (case, is_stuck) in
            (0..kinds.len().pow(voters - 1)).flat_map(|it| [(it, false), (it, true)])
        {
            let peers = (0..voters - 1).map(|it| kinds[case / kinds.len().pow(it) % kinds.len()]);
            let own = Word::Own { is_refilling: peers.clone().any(|it| it.2) };
            let words = [own].into_iter().chain(peers.clone().map(|it| it.0));
            let evidence = Evidence { is_stuck, ..evidence(wanted, words) };
            let holders = 1 + peers.filter(|it| it.1).count();
            if let Verdict::Rejoin(target) = judge(&evidence)
                && evidence.quorums.is_quorum(holders, voters as usize)
            {
                assert!(target >= COMMIT, "{evidence:?}");
            }
        }
    }
}

#[test]
fn each_old_disk_after_the_first_takes_one_more_voter_and_all_are_always_enough() {
    for (old, missing_max) in [(1, 2), (2, 1), (3, 0), (6, 0)] {
        let without = |missing: usize| {
            let peers = (1..6).map(|it| if it + missing > 5 { Word::Missing } else { log(COMMIT) });
            let words = [Word::Own { is_refilling: false }].into_iter().chain(peers);
            judge(&Evidence { old: (0..old).collect(), ..evidence(6, words) })
        };
        assert_eq!(without(missing_max), Verdict::Rejoin(COMMIT));
        assert!(matches!(without(missing_max + 1), Verdict::Wait(Reason::Replicas(_))));
    }
}

#[test]
fn only_an_even_group_does_without_voters_and_only_once_they_have_had_time() {
    let own = Word::Own { is_refilling: false };
    for (wanted, missing_max) in [(3, 0), (4, 1), (5, 0), (6, 2)] {
        let without = |missing: usize| {
            let peers =
                (1..wanted).map(|it| if it <= missing { Word::Missing } else { log(COMMIT) });
            evidence(wanted, [own].into_iter().chain(peers))
        };
        assert_eq!(judge(&without(missing_max)), Verdict::Rejoin(COMMIT));
        let awaited = Vec::from_iter(1..=missing_max as NodeId + 1);
        assert_eq!(judge(&without(missing_max + 1)), Verdict::Wait(Reason::Replicas(awaited)));
        let early = Evidence { has_heard_the_living: false, ..without(missing_max) };
        assert_eq!(judge(&early) == Verdict::Wait(Reason::Time), missing_max > 0);
    }
}

#[test]
fn a_silent_voter_leaves_no_room_for_another_silent_node_that_may_have_the_group() {
    let words = [Word::Own { is_refilling: false }, log(COMMIT), log(COMMIT), Word::Missing];
    let searching = |unsearched| Evidence { unsearched, ..evidence(4, words) };
    assert_eq!(judge(&searching(vec![3])), Verdict::Rejoin(COMMIT));
    assert_eq!(judge(&searching(vec![3, 4])), Verdict::Wait(Reason::Replicas(vec![3, 4])));
    let counted = |census| judge(&Evidence { census: Some(census), ..searching(vec![3]) });
    let uncounted = CensusEvidence { uncounted: vec![3], ..CensusEvidence::default() };
    assert_eq!(counted(uncounted), Verdict::Wait(Reason::Census(vec![3])));
    let unsure = CensusEvidence { may_lack_the_newest_file: true, ..CensusEvidence::default() };
    assert_eq!(counted(unsure), Verdict::Wait(Reason::NewerFile));
}
