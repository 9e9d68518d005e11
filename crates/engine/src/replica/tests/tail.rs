//! What a former leader may conclude about the entries that it has not seen committed.

use super::*;
use crate::wire::{Common, Overlap};

/// It has logged two entries that nobody took, and is recovering as if from a restart.
fn with_a_tail() -> Scene {
    let mut scene = Scene::new(&[ME, B, C], &[LEARNER]);
    scene.rejoin();
    scene.lead();
    for data in [1, 2] {
        scene.replica.propose(&mut scene.lane, vec![data]);
    }
    scene.sent();
    scene.replica.begin_era(&mut scene.lane);
    scene.replica.tail = Tail::of(scene.replica.term());
    scene
}

/// The reporter has committed a change of members in the place of our last entry.
fn hear_of_a_change(scene: &mut Scene, from: ReplicaId, is_damaged: bool) {
    let end = scene.replica.log_end();
    let asked = scene.replica.tail_to_compare(&scene.lane, from.node());
    let overlap = asked.map(|asked| Overlap { asked, found: Common::Beyond });
    let report = scene.report(from, end.term, LogEnd { index: end.index + 1, ..end });
    let members = members_at(end, &[ME, B, C, LEARNER], &[]);
    scene.hear(Report { overlap, members, is_damaged, ..report });
    scene.sent();
}

#[test]
fn no_entry_is_committed_on_the_word_of_a_peer_that_cannot_compare_it() {
    for (from, is_damaged) in [(LEARNER, false), (B, true)] {
        let mut scene = with_a_tail();
        let applied = scene.replica.applied;
        hear_of_a_change(&mut scene, from, is_damaged);
        assert_eq!(scene.replica.applied, applied);
    }
}

/// The proof may be of a machine that was restored, and nothing is compared until that is known.
#[test]
fn nor_while_a_proof_awaits_its_verdict() {
    let mut scene = with_a_tail();
    let former = scene.lane.config.era + 1;
    scene.replica.start_proved(&mut scene.lane, former);
    let applied = scene.replica.applied;
    hear_of_a_change(&mut scene, B, false);
    assert_eq!(scene.replica.applied, applied);
}

/// Both futures may end in the same entry, as when each vouches for a peer.
#[test]
fn a_checksum_from_within_a_tail_covers_what_was_applied() {
    let checksum = |first| {
        let mut scene = Scene::new(&[ME, B, C], &[]);
        scene.rejoin();
        let entry = |(index, data): (u64, Vec<u8>)| Entry {
            term: BASE.term,
            index,
            data: data.into(),
            ..Entry::default()
        };
        let entries = (BASE.index + 1..).zip([vec![first], vec![]]).map(entry).collect();
        let append = Message { entries, commit: BASE.index + 1, ..at(BASE) };
        scene.step(B, MessageType::MsgAppend, BASE.term, append);
        scene.sent();
        scene.replica.log_mut().compact(u64::MAX, BASE.index + 2);
        let asked = wire::Stretch { term: BASE.term, first: BASE.index + 1, end: BASE.index + 3 };
        match scene.replica.overlap(asked).found {
            Common::InTerm { end, checksum } if end == asked.end => checksum,
            other => panic!("{other:?}"),
        }
    };
    assert_ne!(checksum(1), checksum(2));
}

/// B had the entries and has gone quiet, and C is on an old disk.
#[test]
fn a_release_brings_back_a_tail_that_was_set_aside() {
    let mut scene = with_a_tail();
    let end = scene.replica.log_end();
    hear_of_a_change(&mut scene, B, false);
    assert!(scene.replica.log_end() < end);
    scene.wait(timing::LEADERLESS);
    let members = scene.replica.known_members().clone();
    scene.hear(Report { members, ..scene.report(C, BASE.term, BASE) });
    scene.say(&[]);
    assert!(scene.replica.is_recovering());
    assert_eq!(scene.replica.log_end(), end);
}

/// What is left of the tail once B and C have reported that they have `shared` of its two entries.
fn left_after(shared: [u64; 2], edit: impl Fn(&mut Report)) -> u64 {
    let mut scene = with_a_tail();
    let asked = scene.replica.tail_to_compare(&scene.lane, B.node()).unwrap();
    for (from, count) in [B, C].into_iter().zip(shared) {
        let end = asked.first + count;
        let found = scene.replica.overlap(wire::Stretch { end, ..asked }).found;
        let report = scene.report(from, asked.term, LogEnd { term: asked.term, index: end - 1 });
        let mut report = Report { overlap: Some(Overlap { asked, found }), ..report };
        edit(&mut report);
        scene.hear(report);
    }
    scene.replica.log_end().index + 1 - asked.first
}

/// Neither the learner nor a spare has answered.
#[test]
fn only_entries_that_no_voter_has_are_taken_for_uncommitted() {
    for (shared, left) in [([0, 0], 0), ([1, 0], 1), ([0, 1], 1), ([2, 0], 2)] {
        assert_eq!(left_after(shared, |_| ()), left);
    }
}

/// The write-off may have given up commits, and then ours is the copy that is kept for the operator.
#[test]
fn but_none_that_a_write_off_gave_up() {
    let takeover = wire::Takeover { kept: BASE, term: 1 << 20 };
    let left = left_after([0, 0], |report| {
        report.members.changed_at += 9;
        report.members.changed_in = takeover.term;
        report.members.written_off.push((LEARNER, takeover));
        report.log = LogEnd { term: takeover.term, index: report.members.changed_at };
        report.term = takeover.term;
    });
    assert_eq!(left, 2);
}
