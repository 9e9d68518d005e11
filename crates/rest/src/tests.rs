use meridian_api::{AnswersBuilder, pb, status_of};
use meridian_model::limits::Limit;
use meridian_model::{Failure, Invalid, Refusal};
use prost::Message as _;
use serde_json::{Value, json};
use tonic::Status;

use crate::routes::ROUTES;
use crate::schema::{FILES, Kind, Message};
use crate::*;

fn parsed(answer: &Answer) -> Value {
    serde_json::from_slice(&answer.body).unwrap()
}

fn translate<M: prost::Message + Default>(
    verb: &str,
    target: &str,
    body: &str,
) -> Result<M, String> {
    let why = |answer: Answer| format!("{} {}", answer.code.as_u16(), parsed(&answer)["error"]);
    let route = Route::find(verb, target.split('?').next().unwrap()).map_err(why)?;
    let (framed, _) = route.translate(target, body.as_bytes(), 9).map_err(why)?;
    Ok(M::decode(&framed[5..]).unwrap())
}

#[test]
fn every_call_of_the_ledger_has_a_route() {
    let services = FILES.iter().flat_map(|it| &it.service);
    for method in services.filter(|it| it.name() == "Ledger").flat_map(|it| &it.method) {
        let call = format!("/meridian.v1.Ledger/{}", method.name());
        assert!(ROUTES.iter().any(|route| route.call == call), "{call}");
    }
}

#[test]
fn every_field_has_a_form_in_the_direction_that_it_travels() {
    fn check(message: &Message, is_request: bool) {
        assert!(!is_request || message.fields.len() <= 64, "{}", message.name);
        for field in &message.fields {
            match &field.kind {
                Kind::Message(inner) => check(inner, is_request),
                Kind::ReadAt => assert!(is_request, "{}", field.name),
                Kind::Double => assert!(!is_request, "{}", field.name),
                Kind::Enum(values) => assert!(values.iter().all(|it| !it.1.is_empty())),
                _ => {}
            }
        }
    }
    for route in ROUTES.iter() {
        check(&route.method.request, true);
        check(&route.method.reply, false);
    }
}

#[test]
fn the_extremes_of_a_transfer_come_back_as_they_were_sent() {
    let mut sent = json!({
        "id": u128::MAX.to_string(),
        "owner": "0",
        "legs": [
            { "wallet": u64::MAX.to_string(), "change": i64::MIN.to_string() },
            { "wallet": "0", "change": "0" },
        ],
        "currency": "",
        "reference": "\"caf\u{e9}\"\n\\",
        "keys": ["order:17", "\"\u{e9}\""],
        "metadata": { "": "no name", "\"a\"": "", "till": "7" },
    });
    let transfer: pb::Transfer =
        translate("POST", "/v1/transfers", &format!("\u{feff}{sent}\r\n")).unwrap();
    assert_eq!((transfer.owner, transfer.legs[0].change), (Some(0), i64::MIN));
    let outcome = Some(pb::Outcome { timestamp: 5, declined_wallet: Some(0), reason: 8 });
    let found =
        pb::LookupReply { state: 3, transfer: Some(transfer), outcome, ..Default::default() };
    let route = Route::find("GET", "/v1/wallets/0/operations/1").unwrap();
    let outcome = json!({ "status": "declined", "timestamp": "5", "declined_wallet": "0", "reason": "not-empty" });
    sent["uuid"] = "ffffffff-ffff-ffff-ffff-ffffffffffff".into();
    assert_eq!(
        parsed(&route.answer(&found.encode_to_vec())),
        json!({ "state": "final", "transfer": sent, "outcome": outcome, "timestamp": "0" })
    );
}

#[test]
fn input_that_could_be_misread_is_an_error_that_names_its_cause() {
    let deep = "[".repeat(100_000);
    for (body, saying) in [
        (r#"{"id":"1","transfer":{"legs":[{"change":"5"}]}}"#, "`wallet` is missing"),
        (r#"{"id":"1","transfer":{"legs":[{"wallet":null,"change":"5"}]}}"#, "`wallet` is missing"),
        (r#"{"id":"1","transfer":{"legs":[{"wallet":"1","change":1998.9999}]}}"#, "whole number"),
        (r#"{"id":"1","transfer":{"legs":[{"wallet":"1","change":"19.99"}]}}"#, "`19.99`"),
        (r#"{"id":"1","transfer":{"legs":[{"wallet":"-1","change":"1"}]}}"#, "from 0 to"),
        (r#"{"id":"1","valid_until":1799533542151343000}"#, "as a string"),
        (r#"{"id":"1","valid_until":"9223372036854775808"}"#, "to 9223372036854775807"),
        (r#"{"id":"1","valid_untill":"1"}"#, "no field `valid_untill`"),
        (r#"{"id":"1","id":"2"}"#, "`id` is given twice"),
        (r#"{"id":"1","transfer":{},"hold":{}}"#, "only one of `transfer` and `hold`"),
        (r#"{"id":"00000000000000000000000000000031"}"#, "may be a UUID"),
        (r#"{"id":-1}"#, "128 bits"),
        (r#"{"id":"1","amendment":{"wallet":"1","status":"icy"}}"#, "debits-frozen"),
        (r#"{"transfer":{}}"#, "`id` is missing"),
        (r#"{"id":"1"} {"id":"2"}"#, "trailing"),
        ("", "EOF"),
        (&deep, "expected an object"),
    ] {
        let why = translate::<pb::Operation>("POST", "/v1/operations", body).unwrap_err();
        assert!(why.starts_with("400") && why.contains(saying), "{body:.80}: {why}");
    }
    let wallets = format!(r#"{{"wallets":[{}1]}}"#, "1,".repeat(1 << 20));
    let why = translate::<pb::BalancesRequest>("POST", "/v1/balances/read", &wallets).unwrap_err();
    assert!(why.contains("too long"), "{why}");
}

#[test]
fn a_query_fills_the_same_fields_as_a_body() {
    let at = Some(pb::ReadAt { kind: pb::read_at::Kind::Stale.into(), nanos: 7 });
    let expected = Ok(pb::BalancesRequest { wallets: vec![1, 2, 3], at, seen: 0 });
    assert_eq!(translate("GET", "/v1/balances?wallets=1%2C2&at=stale:7&wallets=3", ""), expected);
    assert_eq!(
        translate("POST", "/v1/balances/read", r#"{"wallets":[1,"2",3],"at":"stale:7"}"#),
        expected
    );

    let target = "/v1/wallets/7/statement?newest_first=true&after_cursor=c&until=12";
    let statement: pb::StatementRequest = translate("GET", target, "").unwrap();
    let period = statement.period.unwrap();
    assert_eq!(
        (statement.wallet, statement.newest_first, period.until.unwrap().nanos),
        (7, true, 12)
    );
    assert_eq!(period.after, Some(pb::period::After::AfterCursor("c".into())));

    for (verb, target, saying) in [
        ("GET", "/v1/wallets/7/statement?wallet=8", "400 \"`wallet` is given twice"),
        ("GET", "/v1/feed?packed=true", "400 \"there is no parameter `packed`"),
        ("GET", "/v1/wallets/7/holds?after.owner=1&after.id=2", "400 \"`timestamp` is missing"),
        ("POST", "/v1/transfers?valid_until=5", "400 \"a POST has"),
        ("GET", "/v1/transfers", "405"),
        ("GET", "/v1/wallets/7/statement/", "404"),
    ] {
        let why = translate::<()>(verb, target, "").unwrap_err();
        assert!(why.starts_with(saying), "{target}: {why}");
    }
}

#[test]
fn each_class_of_failure_has_its_code_and_its_details() {
    let half_applied = Failure::HalfApplied { timestamp: Default::default() };
    for (status, code, expected) in [
        (
            status_of(Invalid::UnknownWallet { wallet: 7 }),
            400,
            json!({ "status": "invalid", "kind": "unknown-wallet", "wallet": "7" }),
        ),
        (Status::unauthenticated("who"), 401, json!({ "status": "denied" })),
        (status_of(Invalid::NotPermitted), 403, json!({ "status": "denied" })),
        (
            status_of(Refusal::NoWitness),
            503,
            json!({ "status": "refused", "reason": "no-witness" }),
        ),
        (
            status_of(Refusal::OverLimit(Limit::Pages)),
            429,
            json!({ "status": "refused", "reason": "overloaded", "limit": "pages", "retry_after_nanos": "100000000" }),
        ),
        (status_of(half_applied), 500, json!({ "status": "half-applied" })),
        (status_of(Failure::Unknown), 504, json!({ "status": "unknown" })),
        (Status::unavailable("it proves nothing"), 504, json!({ "status": "unknown" })),
    ] {
        let (message, answer) = (status.message().to_owned(), Answer::from(status));
        let mut body = parsed(&answer);
        assert_eq!(body.as_object_mut().unwrap().remove("error"), Some(message.into()));
        assert_eq!((answer.code.as_u16(), body), (code, expected));
        assert_eq!(answer.retry_after_seconds, (code == 429).then_some(1));
    }
}

#[test]
fn a_batch_is_a_success_only_if_all_of_it_is_confirmed() {
    use meridian_model::{Outcome, Reason, Reply};
    let batch: pb::Batch = translate("POST", "/v1/batch", r#"[{"id":"7"},{"id":"8"}]"#).unwrap();
    let items = batch.operations.iter().map(|it| (it.tag, it.millis_left, it.operation.clone()));
    let operation = |id: u128| Some(pb::Operation { id: Some(id.into()), ..Default::default() });
    assert!(items.eq([(0, 9, operation(7)), (1, 9, operation(8))]));

    let confirmed = Reply::Transfer(Outcome::confirmed(Default::default()));
    let declined = Reply::Transfer(Outcome::declined(Default::default(), 1, Reason::Funds));
    for (first, end, code, status) in [
        (Some(confirmed.clone()), Ok(()), 200, "confirmed"),
        (Some(declined), Ok(()), 402, "declined"),
        (Some(Reply::Conflict), Ok(()), 409, "conflict"),
        (None, Err(Status::unauthenticated("revoked")), 401, "denied"),
        (None, Ok(()), 504, "unknown"),
    ] {
        let (mut answers, mut gathered) = (AnswersBuilder::default(), BatchAnswer::new(2));
        answers.push(1, confirmed.clone());
        first.into_iter().for_each(|reply| answers.push(0, reply));
        gathered.add(&answers.take().encode_to_vec());
        let answer = gathered.finish(end);
        let body = parsed(&answer);
        let statuses =
            [&body, &body["results"][0], &body["results"][1]].map(|it| it["status"].clone());
        assert_eq!(
            (answer.code.as_u16(), statuses),
            (code, [status, status, "confirmed"].map(Value::from))
        );
    }
}

#[test]
fn a_long_answer_can_be_parsed_only_when_it_is_whole() {
    let run =
        pb::BalanceRun { wallets: vec![1, 2], opening_balances: vec![-3, 0], ..Default::default() };
    let empty = pb::AuditPart { timestamp: 5, ..Default::default() };
    let parts = [
        pb::AuditPart { stalled: true, ..empty.clone() },
        pb::AuditPart { balances: vec![run.clone()], ..empty.clone() },
        empty.clone(),
        pb::AuditPart { balances: vec![run], totals: vec![Default::default()], ..empty.clone() },
        pb::AuditPart {
            totals: vec![Default::default()],
            end: Some(pb::End { rows: 5, more: false }),
            ..empty
        },
    ];
    let route = Route::find("GET", "/v1/audit").unwrap();
    let (mut whole, mut lines) = (route.listing("*/*"), route.listing("Application/X-NDJSON; q=1"));
    let (mut object, mut rows) = (Vec::new(), Vec::new());
    for part in parts.map(|it| it.encode_to_vec()) {
        let cut = [object.clone(), whole.cut_short(Failure::Unknown.into())].concat();
        assert!(object.is_empty() || serde_json::from_slice::<Value>(&cut).is_err());
        object.extend(whole.add(&part));
        let added = lines.add(&part);
        assert!(!added.is_empty(), "a sign of life must reach a proxy");
        rows.extend(added);
    }
    let object: Value = serde_json::from_slice(&object).unwrap();
    assert_eq!(object["balances"][1]["opening_balances"], json!(["-3", "0"]));
    let ending = json!({ "timestamp": object["timestamp"], "end": { "rows": "5", "more": false } });
    let lists = ["balances", "totals"].map(|it| object[it].as_array().unwrap().clone());
    let rows = str::from_utf8(&rows).unwrap().lines().map(|it| it.parse::<Value>().unwrap());
    assert_eq!(Vec::from_iter(rows), [&lists.concat()[..], &[ending]].concat());
    assert!(whole.is_complete() && lists.iter().all(|it| it.len() == 2));
}

#[test]
fn the_description_has_every_route_and_every_schema_that_it_names() {
    let description: Value = OPENAPI.parse().unwrap();
    let mut names = std::collections::BTreeSet::new();
    for route in ROUTES.iter() {
        let operation = &description["paths"][route.path][route.verb.to_ascii_lowercase()];
        assert!(names.insert(operation["operationId"].as_str().unwrap()), "{}", route.path);
    }
    for rest in OPENAPI.split("\"#").skip(1) {
        let pointer = rest.split('"').next().unwrap();
        assert!(description.pointer(pointer).is_some(), "{pointer}");
    }
    let change = &description["components"]["schemas"]["LegInput"]["properties"]["change"];
    assert_eq!([&change["type"], &change["description"]], ["string", "Negative for a debit."]);
}
