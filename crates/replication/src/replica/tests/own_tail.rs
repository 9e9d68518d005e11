//! What a replica keeps of the entries that it logged as leader, when its node is suspected of a restore.

use meridian_protocol::wire::Checksum;

use super::*;
use crate::replica::chain::add_to_checksum;

/// It has led [`BASE`]'s term, and logged three entries that its saved state does not know to be committed.
fn suspected(voters: &[ReplicaId]) -> Scene {
    suspected_with(voters, Entry::default())
}

fn suspected_with(voters: &[ReplicaId], first: Entry) -> Scene {
    let (mut entries, mut checksum) = ([first, Entry::default(), Entry::default()], 7);
    for (index, entry) in (BASE.index + 1..).zip(&mut entries) {
        checksum = add_to_checksum(checksum, entry);
        (entry.term, entry.index) = (BASE.term, index);
        entry.context = checksum.to_le_bytes()[..].into();
    }
    let infos = entries.each_ref().map(|it| EntryInfo { index: it.index, term: it.term, bytes: 1 });
    let reader: EntryReader = Arc::new(move |_, low, high, _, _| {
        Ok(entries.iter().filter(|it| (low..high).contains(&it.index)).cloned().collect())
    });
    let base = Base { applied: BASE, checksum: 7, members: members_at(BASE, voters, &[LEARNER]) };
    let state =
        ReplicaState { replica: ME.0, term: BASE.term, led: BASE.term, ..Default::default() };
    let mut scene = Scene::new(voters, &[]);
    scene.lane.turn.config.has_forked = true;
    scene.replica = Replica::new(&mut scene.lane.for_replica(), 0, reader, state, base, &infos);
    scene
}

impl Scene {
    fn is_contradicted(&mut self, by: ReplicaId, entry: LogEnd, is_decided: bool) {
        let message = ReplicaMessage::Differs { index: entry.index, is_decided };
        let theirs = Some(Checksum { entry, value: 9 });
        self.replica.compare_log(&mut self.lane.for_replica(), by.node(), &message, theirs);
    }
}

#[test]
fn entries_go_only_once_every_other_voter_is_known_never_to_have_had_them() {
    for (has_rejoined, kept) in [(true, 1), (false, 3)] {
        let mut scene = suspected(&[ME, B, C]);
        scene.hear(scene.report(B, BASE.term, after_base(1)));
        assert_eq!(scene.replica.log_end(), after_base(3), "C may have them");
        scene.hear(Report { has_rejoined, ..scene.report(C, BASE.term, BASE) });
        assert_eq!(scene.replica.log_end(), after_base(kept));
        let mut writes = scene.lane.turn.batch.writes.iter();
        let is_erased = writes
            .any(|it| matches!(&it.1, LogWrite::Append(last) if last[0].index == BASE.index + 1));
        assert_eq!(is_erased, has_rejoined);
    }
}

/// By the checkpoint B is a voter. But it has acknowledged its removal, and we may have committed the rest alone.
#[test]
fn entries_stay_that_follow_a_change_of_members() {
    let (change_type, node_id) = (ConfChangeType::RemoveNode, B.0);
    let data = ConfChange { change_type, node_id, ..Default::default() }.write_to_bytes().unwrap();
    let entry_type = EntryType::EntryConfChange;
    let removal = Entry { entry_type, data: data.into(), ..Entry::default() };
    let mut scene = suspected_with(&[ME, B], removal);
    scene.hear(scene.report(B, BASE.term, after_base(1)));
    assert_eq!(scene.replica.log_end(), after_base(3));
}

/// B's memory may have garbled an entry that we have committed with C.
#[test]
fn an_entry_that_one_voter_contradicts_stays_if_another_has_it() {
    for (theirs, kept) in [(3, 3), (0, 1)] {
        let mut scene = suspected(&[ME, B, C]);
        scene.is_contradicted(B, after_base(2), false);
        let report = scene.report(C, BASE.term, after_base(theirs));
        scene.hear(Report { has_rejoined: false, ..report });
        assert_eq!(scene.replica.log_end(), after_base(kept));
        assert!(!scene.lane.turn.is_forked, "another start would not help");
    }
}

#[test]
fn an_entry_goes_if_a_leader_has_committed_another_in_its_place() {
    let mut scene = suspected(&[ME, B, C]);
    scene.is_contradicted(B, after_base(2), true);
    assert_eq!(scene.replica.log_end(), after_base(1));
}

#[test]
fn a_sole_voter_keeps_all_and_suspects_nothing_whatever_a_learner_has() {
    for has_forked in [true, false] {
        let mut scene = suspected(&[ME]);
        scene.lane.turn.config.has_forked = has_forked;
        scene.is_contradicted(LEARNER, after_base(1), false);
        assert!(scene.replica.log_end() == after_base(3) && !scene.lane.turn.is_forked);
    }
}
