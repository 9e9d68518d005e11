//! Checksums of entries, beside entries and checkpoints of format 24.

use meridian_protocol::wire::Checksum;

use super::*;
use crate::replica::chain::add_to_checksum;

const FIRST: u64 = BASE.index + 1;

/// A log of format 24 with these entries after [`BASE`], of which a checkpoint has the first `saved`.
fn migrated(data: &[&str], saved: usize) -> Scene {
    let entries = entries(BASE.term, FIRST, data);
    let checksum = entries[..saved].iter().fold(7, add_to_checksum);
    let info = |it: &Entry| EntryInfo { index: it.index, term: it.term, bytes: 1 };
    let infos = Vec::from_iter(entries.iter().map(info));
    let applied = LogEnd { index: BASE.index + saved as u64, ..BASE };
    let base = Base { applied, checksum, members: members_at(BASE, &[ME, B, C], &[]) };
    let reader: EntryReader = Arc::new(move |_, low, high, _, _| {
        Ok(entries[(low - FIRST) as usize..(high - FIRST) as usize].to_vec())
    });
    let state = ReplicaState { replica: ME.0, term: 3, ..ReplicaState::default() };
    let mut scene = Scene::new(&[ME, B, C], &[]);
    scene.replica = Replica::new(&mut scene.lane.for_replica(), 0, reader, state, base, &infos);
    scene.replica.state = super::State::Rejoined;
    scene
}

fn entries(term: u64, first: u64, data: &[&str]) -> Vec<Entry> {
    let entry = |(index, data): (u64, &&str)| Entry {
        term,
        index,
        data: data.as_bytes().to_vec().into(),
        ..Entry::default()
    };
    (first..).zip(data).map(entry).collect()
}

/// From the leader of term 3, after an entry of that term.
fn append(log_term: u64, entries: Vec<Entry>) -> Message {
    let (msg_type, index) = (MessageType::MsgAppend, entries[0].index - 1);
    Message {
        msg_type,
        from: B.0,
        to: ME.0,
        term: 3,
        log_term,
        index,
        entries,
        ..Default::default()
    }
}

impl Scene {
    fn take(&mut self, append: Message) {
        self.replica.step(&mut self.lane.for_replica(), append);
        self.sent();
    }

    fn checksum(&self, index: u64) -> Option<Checksum> {
        self.replica.checksum_for(&ReplicaMessage::Differs { index, is_decided: false })
    }

    fn objects_to(&mut self, append: Message, theirs: Option<Checksum>) -> bool {
        let message = ReplicaMessage::Raft(RaftMessage(Box::new(append)));
        let likeness =
            self.replica.compare_log(&mut self.lane.for_replica(), B.node(), &message, theirs);
        let has_objected = self.said(|it| matches!(it, ReplicaMessage::Differs { .. }));
        assert_eq!(has_objected, likeness != LogMatch::Alike);
        has_objected
    }
}

#[test]
fn replicas_that_were_migrated_at_different_indexes_agree_on_every_checksum_that_both_have() {
    let all = ["a", "b", "c"];
    let mut scenes =
        [(0, 0), (1, 0), (1, 1), (2, 1), (2, 2), (3, 0), (3, 3)].map(|(has, saved)| {
            let mut scene = migrated(&all[..has], saved);
            let mut rest = entries(BASE.term, FIRST + has as u64, &all[has..]);
            rest.extend(entries(3, FIRST + 3, &["", "d"]));
            scene.take(append(BASE.term, rest));
            scene
        });
    for index in FIRST..FIRST + 5 {
        let known = Vec::from_iter(scenes.iter().filter_map(|it| it.checksum(index)));
        assert!(known.iter().all(|it| it.value == known[0].value), "at {index}");
        assert!(known.len() == scenes.len() || index < FIRST + 3 && known.len() > 1, "at {index}");
    }
    let theirs = scenes[0].checksum(FIRST);
    for scene in &mut scenes {
        let repeated = append(BASE.term, entries(BASE.term, FIRST + 1, &all[1..]));
        assert!(!scene.objects_to(repeated, theirs));
    }
}

#[test]
fn an_append_is_refused_if_the_entry_before_it_or_one_in_it_is_not_ours() {
    let [mut first, second] = ["a", "x"].map(|data| {
        let mut scene = migrated(&[], 0);
        scene.take(append(BASE.term, entries(3, FIRST, &["", data, "b"])));
        scene
    });
    for (next, data, objects) in [
        (1, &["a", "b", "c"][..], false),
        (1, &["x", "b", "c"], true),
        (2, &["b"], true),
        (3, &["c"], true),
    ] {
        let append = append(3, entries(3, FIRST + next, data));
        assert_eq!(first.objects_to(append, second.checksum(FIRST + next - 1)), objects);
    }
    assert!(!first.lane.turn.is_forked, "it has not led that term");
}

/// Its sender was deposed in the turn that made it, and has replaced the entry before it.
#[test]
fn a_repeated_append_that_names_an_entry_of_another_term_is_no_fork() {
    let mut scene = migrated(&[], 0);
    scene.take(append(BASE.term, entries(3, FIRST, &["", "a"])));
    let replaced = Checksum { entry: LogEnd { term: 4, index: FIRST }, value: 9 };
    assert!(!scene.objects_to(append(3, entries(3, FIRST + 1, &["a"])), Some(replaced)));
}

/// The follower's answer would name the first entry of the new term, whose checksum starts anew.
#[test]
fn an_entry_that_goes_wrong_in_its_leaders_memory_is_not_sent_to_a_follower() {
    for data in ["a", "x"] {
        let mut scene = Scene::new(&[ME, B, C], &[]);
        scene.rejoin();
        scene.take(append(BASE.term, entries(3, FIRST, &["", "a"])));
        scene.replica.log_mut().last_cached_mut().unwrap().data = data.as_bytes().to_vec().into();
        scene.win_election();
        scene.sent();
        let (index, term) = (FIRST + 1, scene.replica.term());
        let lacking = Message { reject: true, reject_hint: BASE.index, index, ..at(BASE) };
        scene.step(C, MessageType::MsgAppendResponse, term, lacking);
        let is_sent = scene.said(|it| {
            matches!(it, ReplicaMessage::Raft(raft) if raft.0.entries.iter().any(|it| it.index == index))
        });
        assert_eq!((is_sent, scene.replica.log().is_damaged.get()), (data == "a", data != "a"));
    }
}

/// The sender's log may go on past ours, so its end shows nothing about the entry that it has committed.
#[test]
fn an_election_commits_only_an_entry_that_a_checksum_has_shown_to_be_the_senders() {
    let has = |data: &[&str]| {
        let mut scene = migrated(&[], 0);
        scene.take(append(BASE.term, entries(3, FIRST, data)));
        scene
    };
    let sender = has(&["", "a", "b"]);
    let told = |msg_type, reject| {
        let (commit, commit_term) = (FIRST + 1, 3);
        let (from, to, term) = (B.0, ME.0, 3);
        let message = Message { msg_type, reject, from, to, term, commit, commit_term, ..at(BASE) };
        ReplicaMessage::Raft(RaftMessage(Box::new(message)))
    };
    for (ours, is_refusal, commits) in [
        (&["", "x"][..], false, false),
        (&["", "x"], true, false),
        (&["", "a"], true, true),
        (&["", "a", "b"], false, true),
    ] {
        let mut scene = has(ours);
        let mut message = match is_refusal {
            true => told(MessageType::MsgRequestPreVoteResponse, true),
            false => told(MessageType::MsgRequestPreVote, false),
        };
        if is_refusal {
            scene.replica.raft.raft.become_pre_candidate();
        } else {
            scene.replica.raft.raft.become_follower(3, raft::INVALID_ID);
        }
        let theirs = sender.replica.checksum_for(&message);
        let lane = &mut scene.lane.for_replica();
        if scene.replica.compare_log(lane, B.node(), &message, theirs) == LogMatch::Alike {
            scene.replica.drop_unproved_commit(&mut message, theirs);
            let ReplicaMessage::Raft(raft) = message else { unreachable!() };
            scene.replica.raft.step(*raft.0).unwrap();
        }
        assert_eq!(scene.replica.raft.raft.raft_log.committed > FIRST, commits, "{ours:?}");
    }
}

#[test]
fn a_report_of_a_change_of_members_commits_no_other_entry_in_its_place() {
    let mut scene = migrated(&[], 0);
    scene.take(append(BASE.term, entries(3, FIRST, &["", "x"])));
    let mut report = scene.report(B, 3, LogEnd { term: 3, index: FIRST + 2 });
    (report.members.changed_at, report.members.changed_in) = (FIRST + 1, 3);
    scene.hear(report);
    assert_eq!(scene.replica.raft.raft.raft_log.committed, BASE.index);
}

/// A restored leader has sent us `ours`. The reporter has applied `first`, which ends with a change of members.
#[test]
fn a_report_commits_its_own_change_of_members_and_no_second_one() {
    let has = |(data, removed): (&str, ReplicaId), commit| {
        let change_type = ConfChangeType::RemoveNode;
        let change = ConfChange { change_type, node_id: removed.0, ..ConfChange::default() };
        let mut log = entries(3, FIRST, &["", data, ""]);
        log[2].entry_type = EntryType::EntryConfChange;
        log[2].data = change.write_to_bytes().unwrap().into();
        let mut scene = migrated(&[], 0);
        scene.take(Message { commit, ..append(BASE.term, log) });
        scene
    };
    let first = ("a", C);
    let saved = borsh::to_vec(&has(first, FIRST + 2).replica.members).unwrap();
    for ours in [first, ("a", B), ("x", C)] {
        let mut scene = has(ours, BASE.index);
        let report = scene.report(B, 3, LogEnd { term: 3, index: FIRST + 3 });
        scene.hear(Report { members: borsh::from_slice(&saved).unwrap(), ..report });
        let is_committed = scene.replica.raft.raft.raft_log.committed > BASE.index;
        assert_eq!(is_committed, ours == first, "{ours:?}");
    }
}
