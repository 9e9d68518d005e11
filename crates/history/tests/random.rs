//! Random histories of a ledger that is right by construction: the checker must accept them all, in
//! either file form, and notice one wrong balance.

use meridian_history::{Answer, Found, History, Op, Part, Record, Report, Setup, Trace, check};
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

/// Deals the records to three parts, and checks each with the excerpts of the others.
fn check_by_shares(records: Vec<Record>, has_own_ids: bool) -> Vec<Report> {
    let parts = [0, 1, 2].map(|index| Part { index, count: 3 });
    let mut histories = parts
        .map(|part| History::new(Setup { part: Some(part), has_own_ids, ..history(vec![]).setup }));
    for (line, record) in records.iter().enumerate() {
        let named = if let Op::Lookup(it) = record.op { Some(it) } else { record.op.identity() };
        let own = named.filter(|_| has_own_ids);
        histories[own.map_or(line, |identity| identity.id as usize) % 3].push(record);
    }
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
        let report = Report::of_shares(check_by_shares(records, seed % 2 == 0));
        assert_eq!(report.violations, 1, "seed {seed}: {report}");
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
