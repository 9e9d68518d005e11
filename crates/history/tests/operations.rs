//! Histories with holds, refunds, changes of terms and deadlines: each planted violation is found.

use meridian_history::{History, Promise, check};

/// Each line is a request's fields and its outcome. Line n has the timestamp 1,000 n, unless it gives one.
fn history(lines: &[(&str, &str)]) -> History {
    let mut text = String::from("{\"op\":\"setup\",\"wallets\":3,\"balance\":100}\n");
    for (number, (fields, outcome)) in (1..).zip(lines) {
        let outcome = match *outcome {
            "confirmed" | "ok" | "nothing" | "unknown" => format!(r#""{outcome}""#),
            reason => format!(r#""declined","reason":"{reason}""#),
        };
        let (fields, ts) = (fields.replace('\'', "\""), 1_000 * number);
        let (start, end) = (ts - 10, ts + 10);
        let ts = if fields.contains("\"ts\"") { String::new() } else { format!(r#","ts":{ts}"#) };
        text +=
            &format!("{{{fields},\"start\":{start},\"end\":{end},\"outcome\":{outcome}{ts}}}\n");
    }
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    History::load_all(&[file.path().into()]).unwrap().remove(0)
}

/// The `right` last line passes after `before`, and the `wrong` one breaks the promise.
#[track_caller]
fn tells(before: &[(&str, &str)], right: (&str, &str), wrong: (&str, &str), promise: Promise) {
    let report = |last| check(&[history(&[before, &[last]].concat())]).unwrap();
    assert_eq!(report(right).violations, 0, "{}", report(right));
    assert!(report(wrong).broke(promise), "{}", report(wrong));
}

#[track_caller]
fn only(before: &[(&str, &str)], request: &str, right: &str, wrong: &str) {
    tells(before, (request, right), (request, wrong), Promise::Once);
}

const HOLD: (&str, &str) =
    ("'op':'hold','id':1,'legs':[[1,-60],[2,60]],'expires_at':3000", "confirmed");
const PAID: (&str, &str) = ("'op':'transfer','id':1,'legs':[[1,-60],[2,60]]", "confirmed");
const PAUSE: (&str, &str) = ("'op':'audit','total':300", "ok");
const CAPTURE: &str = "'op':'capture','id':2,'hold':[1,1]";
const PART: &str = "'op':'capture','id':3,'hold':[1,1],'legs':[[1,-40],[3,40]],'keep':true";
const SPEND: &str = "'op':'transfer','id':4,'legs':[[1,-50],[3,50]]";

fn shown(balance: i64, held: i64, status: &str) -> String {
    format!(
        "'op':'wallets','wallets':[1],'balances':[{balance}],'held':[{held}],'overdrafts':[0],'statuses':['{status}']"
    )
}

#[test]
fn held_money_cannot_be_spent_until_its_hold_has_expired() {
    only(&[HOLD, PAUSE], SPEND, "funds", "confirmed");
    only(&[HOLD, PAUSE, PAUSE], SPEND, "confirmed", "funds");
}

#[test]
fn a_hold_can_be_captured_at_its_expiry_and_no_later() {
    only(&[HOLD, PAUSE], CAPTURE, "confirmed", "expired");
    only(&[HOLD, PAUSE, PAUSE], CAPTURE, "expired", "confirmed");
}

#[test]
fn no_more_is_captured_than_was_held() {
    only(&[HOLD, (PART, "confirmed")], &PART.replace("'id':3", "'id':5"), "exceeded", "confirmed");
    only(
        &[HOLD, ("'op':'void','id':3,'hold':[1,1]", "confirmed")],
        CAPTURE,
        "settled",
        "confirmed",
    );
    only(&[PAID], CAPTURE, "unknown", "confirmed");
}

#[test]
fn a_capture_without_legs_posts_what_is_left() {
    let before = [HOLD, (PART, "confirmed"), (CAPTURE, "confirmed")];
    let read = |balances| format!("'op':'read','wallets':[1,2,3],'balances':[{balances}]");
    tells(&before, (&read("40,120,140"), "ok"), (&read("0,160,140"), "ok"), Promise::Whole);
}

#[test]
fn a_rest_that_could_be_shared_out_in_several_ways_is_never_captured_but_can_expire() {
    let hold = HOLD.0.replace("[2,60]", "[2,50],[3,10]");
    let before = [(&*hold, "confirmed"), (PART, "confirmed"), PAUSE];
    only(&before[..2], CAPTURE, "unknown", "confirmed");
    only(&before, CAPTURE, "expired", "confirmed");
}

#[test]
fn a_snapshot_shows_a_hold_until_its_expiry() {
    let (held, free) = (shown(100, 60, "open"), shown(100, 0, "open"));
    tells(&[HOLD, PAUSE], (&held, "ok"), (&free, "ok"), Promise::Whole);
    tells(&[HOLD, PAUSE, PAUSE], (&free, "ok"), (&held, "ok"), Promise::Whole);
}

#[test]
fn refunds_together_never_exceed_their_transfer() {
    let refund = |id, amount| {
        format!("'op':'transfer','id':{id},'refunds':[1,1],'legs':[[2,-{amount}],[1,{amount}]]")
    };
    only(&[PAID, (&refund(2, 40), "confirmed")], &refund(3, 21), "exceeded", "confirmed");
    only(&[PAID, (&refund(2, 40), "confirmed")], &refund(3, 20), "confirmed", "exceeded");
}

#[test]
fn a_freeze_stops_debits_and_captures_but_no_void_or_privileged_posting() {
    let freeze = ("'op':'terms','id':9,'wallet':1,'status':'debits-frozen'", "confirmed");
    only(&[freeze], SPEND, "frozen", "confirmed");
    only(&[], SPEND, "confirmed", "frozen");
    only(&[HOLD, freeze], CAPTURE, "frozen", "confirmed");
    only(&[HOLD, freeze], "'op':'void','id':3,'hold':[1,1]", "confirmed", "frozen");
    only(&[HOLD, freeze], &format!("{SPEND},'privileged':true"), "confirmed", "frozen");
    tells(
        &[freeze],
        (&shown(100, 0, "debits-frozen"), "ok"),
        (&shown(100, 0, "open"), "ok"),
        Promise::Whole,
    );
}

#[test]
fn a_new_limit_counts_and_only_an_empty_wallet_closes() {
    only(
        &[PAID, ("'op':'terms','id':9,'wallet':1,'overdraft':10", "confirmed")],
        SPEND,
        "confirmed",
        "funds",
    );
    only(&[PAID], "'op':'terms','id':9,'wallet':1,'status':'closed'", "not-empty", "confirmed");
}

#[test]
fn nothing_commits_above_its_deadline_or_below_a_lookup_that_found_nothing() {
    only(&[], &format!("{SPEND},'valid_until':1000"), "confirmed", "deadline");
    only(&[], &format!("{SPEND},'valid_until':999"), "deadline", "confirmed");
    let lookup = ("'op':'lookup','owner':1,'id':4,'ts':2000", "nothing");
    tells(
        &[lookup],
        (&format!("{SPEND},'ts':2001"), "confirmed"),
        (SPEND, "confirmed"),
        Promise::Whole,
    );
}

#[test]
fn a_capture_with_no_known_outcome_excuses_only_its_own_wallets() {
    let read = |balances| format!("'op':'read','wallets':[1,2,3],'balances':[{balances}]");
    let before = [HOLD, (CAPTURE, "unknown")];
    tells(&before, (&read("40,160,100"), "ok"), (&read("40,160,101"), "ok"), Promise::Whole);
}

#[test]
fn an_unknown_debit_may_have_come_before_a_chargeback_but_cannot_overdraw_by_itself() {
    let read = ("'op':'read','wallets':[1],'balances':[-10]", "ok");
    let violations =
        |paid| check(&[history(&[(SPEND, "unknown"), paid, read])]).unwrap().violations;
    let chargeback = format!("{},'privileged':true", PAID.0);
    assert_eq!([violations((&chargeback, "confirmed")), violations(PAID)], [0, 1]);
}

#[test]
fn a_chargeback_excuses_an_overdraft_of_no_more_than_its_amount() {
    let chargeback = format!("{},'privileged':true", PAID.0);
    let violations = |spent: i64| {
        let spend = format!("'op':'transfer','id':4,'legs':[[1,-{spent}],[3,{spent}]]");
        let read = format!("'op':'read','wallets':[1],'balances':[{}]", 40 - spent);
        let lines = [(&*spend, "unknown"), (&chargeback, "confirmed"), (&read, "ok")];
        check(&[history(&lines)]).unwrap().violations
    };
    assert_eq!([100, 101].map(violations), [0, 1]);
}

#[test]
fn every_kind_of_line_comes_back_from_both_forms_of_file() {
    let wallets = shown(100, 60, "frozen");
    let original = history(&[
        HOLD,
        (
            "'op':'hold','id':'340282366920938463463374607431768211455','owner':2,'legs':[[1,-1],[2,1]],'expires_after_us':7",
            "closed",
        ),
        (PART, "confirmed"),
        (CAPTURE, "expired"),
        ("'op':'void','id':3,'hold':[1,340282366920938463463374607431768211455]", "unknown"),
        (
            "'op':'transfer','id':2,'refunds':[1,1],'privileged':true,'valid_until':5,'legs':[[2,-1],[1,1]]",
            "deadline",
        ),
        ("'op':'terms','id':9,'wallet':1,'overdraft':10", "confirmed"),
        ("'op':'terms','id':9,'wallet':1,'status':'Closed'", "not-empty"),
        ("'op':'lookup','owner':1,'id':4", "nothing"),
        (&wallets, "ok"),
    ]);
    let folder = tempfile::tempdir().unwrap();
    for name in ["history.jsonl", "history.packed"] {
        let path = folder.path().join(name);
        original.save(&path).unwrap();
        assert!(History::load_all(&[path]).unwrap()[0].records().eq(original.records()), "{name}");
    }
}
