//! Random histories of a ledger that is right by construction: the checker must accept them all, in
//! either file form, and notice one wrong balance.

use std::path::{Path, PathBuf};

use meridian_history::{
    Answer, Found, History, Op, Part, Record, Report, Setup, Trace, check, check_postings,
};
use meridian_model::Leg;
use meridian_time::{Monotonic, Timestamp};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const WALLETS: u64 = 4;
const BALANCE: i64 = 50;

/// `lose` is the chance that a transfer never arrives, and also that its answer does not.
fn correct_records(seed: u64, count: i64, lose: f64) -> Vec<Record> {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut balances = [BALANCE; WALLETS as usize + 1];
    let mut records = Vec::new();
    for now in (1..=count).map(|step| step * 10) {
        let ts = Timestamp::from_nanos(now + 1_800_000_000_000_000_000);
        let from = random.random_range(1..=WALLETS);
        let to = (from + random.random_range(0..WALLETS - 1)) % WALLETS + 1;
        let amount = random.random_range(1..60);
        let legs = [Leg { wallet: from, change: -amount }, Leg { wallet: to, change: amount }];
        let pay =
            Op::Transfer { id: random.random(), owner: None, legs: legs.into_iter().collect() };
        let (op, answer) = if random.random_bool(0.4) {
            let seen = [from, to].iter().map(|&wallet| balances[wallet as usize]).collect();
            let wallets = [from, to].into_iter().collect();
            (Op::Read { wallets, ago_us: None }, Answer::Balances(ts, seen))
        } else if random.random_bool(lose) {
            (pay, Answer::Unknown)
        } else if balances[from as usize] < amount {
            (pay, Answer::Declined(ts, meridian_model::Reason::Funds))
        } else {
            legs.iter().for_each(|leg| balances[leg.wallet as usize] += leg.change);
            (pay, Answer::Confirmed(ts))
        };
        let start = Monotonic::from_nanos(now - random.random_range(0..50));
        let end = Monotonic::from_nanos(now + random.random_range(1..50));
        let mut record = Record { at_us: now as u64, op, start, end, answer };
        if record.op.identity().is_some() {
            let retry = Monotonic::from_nanos(now + random.random_range(0..500));
            if random.random_bool(0.2) {
                records.push(Record { start: retry, end: retry, ..record.clone() });
            }
            if random.random_bool(lose) {
                record.answer = Answer::Unknown;
            }
        }
        records.push(record);
    }
    records
}

fn history(records: Vec<Record>) -> History {
    let mut history = History::new(Setup { drift_ppm: Some(0), ..Setup::new(WALLETS, BALANCE) });
    history.extend(records);
    history
}

#[test]
fn correct_histories_raise_no_alarm() {
    for seed in 0..600 {
        let lose = [0.0, 0.02, 0.3][seed as usize % 3];
        let report = check(&[history(correct_records(seed, 300, lose))]).unwrap();
        assert_eq!(report.violations, 0, "seed {seed}: {report}");
    }
}

#[test]
fn one_wrong_balance_is_always_found() {
    for seed in 0..200 {
        let mut records = correct_records(seed, 300, 0.0);
        let mut reads = records.iter_mut().filter_map(|record| match &mut record.answer {
            Answer::Balances(_, balances) => Some(balances),
            _ => None,
        });
        reads.nth(seed as usize % 50).unwrap()[seed as usize % 2] += 1;
        assert_eq!(check(&[history(records)]).unwrap().violations, 1, "seed {seed}");
    }
}

fn three_parts() -> [Part; 3] {
    [0, 1, 2].map(|index| Part { index, count: 3 })
}

fn deal_to_parts(records: Vec<Record>, has_own_ids: bool) -> [History; 3] {
    let mut histories = three_parts()
        .map(|part| History::new(Setup { part: Some(part), has_own_ids, ..history(vec![]).setup }));
    for (line, record) in records.iter().enumerate() {
        let named = if let Op::Lookup(it) = record.op { Some(it) } else { record.op.identity() };
        let own = named.filter(|_| has_own_ids);
        histories[own.map_or(line, |identity| identity.id as usize) % 3].push(record);
    }
    histories
}

/// Deals the records to three parts, and checks each with the excerpts of the others.
fn check_by_shares(records: Vec<Record>, has_own_ids: bool) -> Vec<Report> {
    let (parts, histories) = (three_parts(), deal_to_parts(records, has_own_ids));
    let check_share = |part: Part| {
        let shown = |it: &History| {
            if it.setup.part == Some(part) { it.clone() } else { it.excerpt_for(part) }
        };
        let shown = histories.each_ref().map(shown);
        assert!(!check(&shown[1..]).unwrap().complete);
        check(&shown).unwrap()
    };
    parts.map(check_share).into()
}

#[test]
fn a_check_by_shares_raises_no_alarm_and_counts_each_line_once() {
    for seed in 0..120 {
        let mut records = correct_records(seed, 300, [0.0, 0.02, 0.3][seed as usize % 3]);
        let lookup = |it: &Record| {
            let Answer::Confirmed(ts) = it.answer else { return None };
            let (op, answer) = (Op::Lookup(it.op.identity()?), Answer::Found(Found::Confirmed(ts)));
            Some(Record { op, answer, ..it.clone() })
        };
        records.extend(records.iter().find_map(lookup));
        let whole = check(&[history(records.clone())]).unwrap();
        let shares = check_by_shares(records, seed % 2 == 0);
        assert!(!Report::of_shares(shares[1..].into()).complete);
        assert_eq!(
            Report { undecided: whole.undecided, ..Report::of_shares(shares) },
            whole,
            "seed {seed}"
        );
    }
}

#[test]
fn a_check_by_shares_finds_a_wrong_balance_a_baseless_decline_and_an_overdraft() {
    for seed in 0..180 {
        let mut records = correct_records(seed, 600, 0.0);
        // Without the retries.
        records.retain(|record| record.start < record.end);
        let spoilt = |record: &Record| match (seed % 3, record.answer.clone()) {
            (0, Answer::Balances(ts, mut balances)) => {
                balances[seed as usize / 6 % 2] += 1;
                Some(Answer::Balances(ts, balances))
            }
            (1, Answer::Confirmed(ts)) => Some(Answer::Declined(ts, meridian_model::Reason::Funds)),
            (2, Answer::Declined(ts, _)) => Some(Answer::Confirmed(ts)),
            _ => None,
        };
        // It comes last, so that no later read gives it away.
        records.truncate(records.iter().rposition(|it| spoilt(it).is_some()).unwrap() + 1);
        let last = records.last_mut().unwrap();
        last.answer = spoilt(last).unwrap();
        let by_postings = check_by_postings(&deal_to_parts(records.clone(), true));
        let report = Report::of_shares(check_by_shares(records, seed % 2 == 0));
        assert_eq!(report.violations, 1, "seed {seed}: {report}");
        assert_eq!(by_postings.by_promise.values().sum::<u64>(), 1, "seed {seed}: {by_postings}");
    }
}

/// The files for each share.
fn save_postings(histories: &[History; 3], folder: &Path) -> [[PathBuf; 3]; 3] {
    for history in histories {
        history.save_postings(&check(std::slice::from_ref(history)).unwrap(), folder).unwrap();
    }
    [0, 1, 2].map(|to| [0, 1, 2].map(|from| folder.join(format!("{from}-for-{to}.postings"))))
}

fn check_by_postings(histories: &[History; 3]) -> Report {
    let folder = tempfile::tempdir().unwrap();
    let files = save_postings(histories, folder.path());
    Report::of_shares(files.map(|files| check_postings(&files).unwrap()).into())
}

#[test]
fn postings_give_the_verdict_of_the_whole_history() {
    // The long one has several blocks in each file.
    for (seed, count) in (0..60).map(|seed| (seed, 300)).chain([(60, 500_000)]) {
        let records = correct_records(seed, count, 0.0);
        let whole = check(&[history(records.clone())]).unwrap();
        assert_eq!(check_by_postings(&deal_to_parts(records, true)), whole, "seed {seed}");
    }
}

#[test]
fn postings_show_a_transfer_that_was_lost_doubled_unbalanced_or_stamped_out_of_order() {
    for seed in 0..120 {
        let mut records = correct_records(seed, 600, 0.0);
        records.retain(|record| record.start < record.end);
        let paid = records.iter().position(|it| matches!(it.answer, Answer::Confirmed(_))).unwrap();
        let mut copy = records[paid].clone();
        let (Op::Transfer { id, legs, .. }, Record { start, end, .. }) =
            (&mut copy.op, &records[500])
        else {
            unreachable!()
        };
        match seed % 4 {
            0 => copy.answer = Answer::Refused,
            1 => {
                *id ^= 1;
                records.push(records[paid].clone());
            }
            2 => legs[1].change += 1,
            _ => (copy.start, copy.end) = (*start, *end),
        }
        records[paid] = copy;
        assert!(check_by_postings(&deal_to_parts(records, true)).violations > 0, "seed {seed}");
    }
}

#[test]
fn postings_start_from_a_snapshot_and_object_to_what_is_older() {
    let records = correct_records(3, 600, 0.0);
    let since = records[300].answer.timestamp().unwrap();
    let mut balances = [BALANCE; WALLETS as usize];
    let before =
        records.iter().filter(|it| it.start < it.end && it.answer.timestamp() <= Some(since));
    for leg in
        before.filter(|it| matches!(it.answer, Answer::Confirmed(_))).flat_map(|it| it.op.legs())
    {
        balances[leg.wallet as usize - 1] += leg.change;
    }
    let snapshot = Record {
        op: Op::Read { wallets: (1..=WALLETS).collect(), ago_us: None },
        answer: Answer::Balances(since, balances.into_iter().collect()),
        ..records[300].clone()
    };
    let violations = |with_snapshot: bool, older: usize| {
        let later = records.iter().filter(|it| it.answer.timestamp() > Some(since));
        let mut histories = deal_to_parts(later.cloned().collect(), true);
        histories[0].setup.since = Some(since);
        histories[0].extend(with_snapshot.then(|| snapshot.clone()));
        histories[1].extend(records[..older].iter().cloned());
        check_by_postings(&histories).violations
    };
    assert_eq!(violations(true, 0), 0);
    assert!(violations(false, 0) > 0 && violations(true, 1) > 0);
}

#[test]
fn postings_are_refused_where_they_would_leave_something_unchecked() {
    let folder = tempfile::tempdir().unwrap();
    let refusal = |history: &History| {
        let alone = check(std::slice::from_ref(history)).unwrap();
        history.save_postings(&alone, folder.path()).unwrap_err().to_string()
    };
    let records = correct_records(1, 300, 0.0);
    assert!(refusal(&deal_to_parts(records.clone(), false)[0]).contains("ids"));
    assert!(
        refusal(&deal_to_parts(correct_records(1, 300, 0.3), true)[0]).contains("no final outcome")
    );
    let histories = deal_to_parts(records.clone(), true);
    let (mut audited, total) =
        (histories[0].clone(), Answer::Total(records[0].answer.timestamp().unwrap(), 1));
    audited.push(&Record { op: Op::Audit, answer: total, ..records[0].clone() });
    assert!(refusal(&audited).contains("more than plain"));

    let [files, others, _] = save_postings(&histories, folder.path());
    assert!(!check_postings(&files[1..]).unwrap().complete);
    for extra in [&files[0], &others[0]] {
        assert!(check_postings(&[&files[..], std::slice::from_ref(extra)].concat()).is_err());
    }
    let whole = std::fs::read(&files[1]).unwrap();
    for at in 0..whole.len() {
        std::fs::write(&files[1], &whole[..at]).unwrap();
        assert!(check_postings(&files).is_err(), "cut at {at}");
        std::fs::write(&files[1], [&whole[..at], &[!whole[at]], &whole[at + 1..]].concat())
            .unwrap();
        let _no_panic = check_postings(&files);
    }
}

#[test]
fn both_file_forms_keep_every_record() {
    let folder = tempfile::tempdir().unwrap();
    let mut records = correct_records(1, 60_000, 0.01);
    let paid = records.iter().find(|it| matches!(it.answer, Answer::Confirmed(_))).unwrap().clone();
    let (op, ts) = (Op::Lookup(paid.op.identity().unwrap()), paid.answer.timestamp().unwrap());
    for found in [Found::Nothing, Found::Pending, Found::Confirmed(ts), Found::Declined(ts)] {
        records.push(Record { op: op.clone(), answer: Answer::Found(found), ..paid.clone() });
    }
    for name in ["history.jsonl", "history.packed"] {
        let (path, saved) = (folder.path().join(name), history(records.clone()));
        saved.save(&path).unwrap();
        let loaded = History::load_all(&[path]).unwrap().remove(0);
        assert_eq!(loaded.setup, saved.setup);
        assert!(loaded.records().eq(records.iter().cloned()), "{name}");
    }
}

#[test]
fn damaged_files_never_panic() {
    let folder = tempfile::tempdir().unwrap();
    let mut random = SmallRng::seed_from_u64(0);
    for name in ["history.jsonl", "history.packed"] {
        let path = folder.path().join(name);
        history(correct_records(1, 40, 0.1)).save(&path).unwrap();
        let whole = std::fs::read(&path).unwrap();
        for _ in 0..500 {
            let mut damaged = whole.clone();
            damaged[random.random_range(0..whole.len())] = random.random();
            std::fs::write(&path, damaged).unwrap();
            if let Ok(histories) = History::load_all(std::slice::from_ref(&path)) {
                check(&histories).unwrap();
            }
        }
    }
}

#[test]
fn a_trace_may_be_written_loosely_but_a_bad_line_is_named() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("trace");
    let text = "{ \"balance\": 5, \"op\": \"setup\", \"wallets\": 2 }\r\n\n\
        {\"op\": \"audit\", \"at_us\": 9, \"note\": [1]}\n\
        {\"legs\": [ [2, 1], [1, -1] ], \"id\": 340282366920938463463374607431768211455 , \
         \"at_us\": 3, \"op\": \"transfer\"}";
    std::fs::write(&path, text).unwrap();
    let requests = Trace::load(&path).unwrap().requests;
    assert_eq!(requests[0].1.identity().map(|it| (it.owner, it.id)), Some((1, u128::MAX)));
    assert_eq!(requests[1], (9, Op::Audit));

    std::fs::write(&path, text.replace("211455", "211456")).unwrap();
    assert!(Trace::load(&path).unwrap_err().to_string().contains("line 4: `id`"));
}
