//! What a token with `--reads` learns of the wallets and operations that it may not read.

use meridian_api::pb::ledger_client::LedgerClient;
use meridian_api::{Bearer, failure_of, pb};
use meridian_client::{Client, Credentials, Error};
use meridian_fleet::block_on;
use meridian_model::{
    Amendment, AskedLeg, Expiry, Failure, Found, Identity, Invalid, Kind, Memo, Outcome, Reason,
    Reply, Transfer, Verdict, WalletId, WalletStatus,
};
use meridian_time::{Span, Timestamp};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::json;

use crate::access::{channel, curl};
use crate::harness::{Cluster, transfer};
use crate::tokens::{add, run_with};

const TILL: &str = "till --role payer --debits 1000-1099 --reads 1000-1099";
const CAP: i64 = 1_000;

fn client_of(cluster: &Cluster, token: &str) -> Client {
    let ca_pem = std::fs::read_to_string(cluster.folder().join("secrets/ca.pem")).unwrap();
    let credentials = Credentials { ca_pem, token: token.into() };
    let addresses = [cluster.fleet.cluster().nodes[0].api.clone()];
    block_on(Client::connect(&addresses, Some(&credentials), <_>::default())).unwrap()
}

fn asked(legs: &[(WalletId, i64)]) -> Vec<AskedLeg> {
    legs.iter().map(|&(wallet, change)| AskedLeg { wallet, change, currency: None }).collect()
}

fn pay(legs: &[(WalletId, i64)]) -> Kind {
    Kind::Transfer { legs: asked(legs), refunds: None, is_privileged: false }
}

fn hold(legs: &[(WalletId, i64)]) -> Kind {
    Kind::Hold { legs: asked(legs), expiry: Expiry::After(Span::from_secs(3_600)) }
}

/// Sends operations with one token, under fresh ids.
struct Sender<'a> {
    cluster: &'a Cluster,
    token: String,
    client: Client,
    id: u128,
}

impl<'a> Sender<'a> {
    fn new(cluster: &'a Cluster, arguments: &str) -> Self {
        let token = add(cluster, arguments);
        Self { cluster, client: client_of(cluster, &token), token, id: 0 }
    }

    fn request(&mut self, owner: WalletId, kind: Kind) -> Transfer {
        self.id += 1;
        Transfer::of_kind(self.id, Some(owner), kind, None, Memo::new("", ["k"], []).unwrap())
            .unwrap()
    }

    /// On a stream.
    fn send(&mut self, owner: WalletId, kind: Kind) -> Result<Outcome, Error> {
        let request = Transfer { memo: "".into(), ..self.request(owner, kind) };
        block_on(self.client.transfer(request))
    }

    /// As a call of its own. A message that is padded is too long for the short way.
    fn call(&self, request: &Transfer, is_padded: bool) -> Reply {
        let mut batch = pb::Batch::default();
        batch.push_transfer(0, request, None);
        let mut operation = batch.operations.remove(0).operation.unwrap();
        if is_padded {
            operation.metadata = (0..4).map(|it| (it.to_string(), "x".repeat(120))).collect();
        }
        block_on(async {
            let bearer = Bearer::new(&self.token).unwrap();
            let mut ledger = LedgerClient::with_interceptor(channel(self.cluster).await, bearer);
            match ledger.apply(operation).await.map(|it| it.into_inner().result) {
                Ok(Some(pb::transfer_reply::Result::Outcome(it))) => Reply::Transfer(it.into()),
                Ok(other) => panic!("{other:?}"),
                Err(status) => Reply::Failed(failure_of(&status).unwrap()),
            }
        })
    }

    /// The answers by every way, with no timestamp. Each way has an id of its own.
    fn answers(&mut self, owner: WalletId, kind: &Kind) -> [Reply; 3] {
        let streamed = match self.send(owner, kind.clone()) {
            Ok(outcome) => Reply::Transfer(outcome),
            Err(Error::Invalid(why)) => Reply::Failed(why.into()),
            Err(other) => panic!("{other}"),
        };
        let [short, long] = [false, true].map(|is_padded| {
            let request = self.request(owner, kind.clone());
            let reply = self.call(&request, is_padded);
            if let Reply::Transfer(told) = reply {
                assert_eq!(outcome_for(&self.client, request.identity), told);
                let stored = outcome_for(&self.cluster.client, request.identity);
                assert!(stored == told || told.reason == Some(Reason::Hidden), "{stored:?}");
                assert_ne!(stored.reason, Some(Reason::Hidden));
            }
            reply
        });
        [streamed, short, long].map(|reply| match reply {
            Reply::Transfer(it) => Reply::Transfer(Outcome { timestamp: Timestamp::ZERO, ..it }),
            other => other,
        })
    }

    #[track_caller]
    fn is_told(&mut self, owner: WalletId, kind: &Kind, due: impl Into<Told>) {
        let Told(due) = due.into();
        assert_eq!(self.answers(owner, kind), [(); 3].map(|()| due.clone()), "{owner}: {kind:?}");
    }
}

struct Told(Reply);

impl From<(WalletId, Reason)> for Told {
    fn from((wallet, reason): (WalletId, Reason)) -> Self {
        Self(Reply::Transfer(Outcome::declined(Timestamp::ZERO, wallet, reason)))
    }
}

impl From<Invalid> for Told {
    fn from(why: Invalid) -> Self {
        Self(Reply::Failed(Failure::Invalid(why)))
    }
}

fn outcome_for(client: &Client, identity: Identity) -> Outcome {
    let Found::Final(found) = block_on(client.lookup(identity)).unwrap() else { panic!() };
    found.1
}

fn amend(cluster: &Cluster, wallet: WalletId, amendment: Amendment) {
    let kind = Kind::Amend { wallet, amendment };
    let request = Transfer::of_kind(meridian_client::new_id(), None, kind, None, "".into());
    assert_eq!(block_on(cluster.client.transfer(request.unwrap())).unwrap().reason, None);
}

/// Wallets 100 to 159, of which each ten are: ordinary, at their cap, frozen, closed, nearly full, and empty.
fn open_strangers(cluster: &Cluster) {
    cluster.run(&format!("open 100-129 --balance {CAP}")).succeeds();
    cluster.run("open 130-139 150-159").succeeds();
    cluster.run(&format!("open 140-149 --balance {}", i64::MAX - 3)).succeeds();
    for it in 0..10 {
        amend(cluster, 110 + it, Amendment::MaxBalance(Some(CAP)));
        amend(cluster, 120 + it, Amendment::Status(WalletStatus::Frozen));
        amend(cluster, 130 + it, Amendment::Status(WalletStatus::Closed));
    }
}

#[test]
fn a_request_that_its_own_wallets_cannot_fund_gets_one_answer_whatever_hidden_wallets_hold() {
    let cluster = Cluster::start();
    open_strangers(&cluster);
    cluster.run("open 1000-1099 --balance 4").succeeds();
    let (mut till, mut rng) = (Sender::new(&cluster, TILL), StdRng::seed_from_u64(1));
    let (own, strangers) = (Vec::from_iter(1000..1100), Vec::from_iter(100..160));
    for _ in 0..200 {
        let [short, able, idle] = own.choose_multiple_array(&mut rng).unwrap();
        let count = rng.random_range(1..4);
        let payees = Vec::from_iter(strangers.choose_multiple(&mut rng, count).copied());
        let each = *[5, CAP, 1 << 40, i64::MAX / 4].choose(&mut rng).unwrap();
        let mut legs = vec![(short, -each * count as i64)];
        legs.extend(payees.iter().map(|&it| (it, each)));
        if rng.random() {
            legs[1].1 += 1;
            legs.push((able, -1));
        }
        legs.extend(rng.random::<bool>().then_some((idle, 0)));
        let owners = Vec::from_iter(legs.iter().map(|it| it.0).filter(|it| own.contains(it)));
        let kind = if rng.random() { pay(&legs) } else { hold(&legs) };
        till.is_told(*owners.choose(&mut rng).unwrap(), &kind, (short, Reason::Funds));
    }
}

#[test]
fn a_funded_request_is_not_told_the_reason_or_which_of_several_payees_had_it() {
    let cluster = Cluster::start();
    open_strangers(&cluster);
    cluster.run("open 1000-1099 --balance 100").succeeds();
    amend(&cluster, 1001, Amendment::MaxBalance(Some(100)));
    let mut till = Sender::new(&cluster, TILL);
    for payee in 110..140 {
        till.is_told(1000, &pay(&[(1000, -5), (payee, 5)]), (payee, Reason::Hidden));
        till.is_told(1000, &pay(&[(1000, -6), (payee, 5), (100, 1)]), (1000, Reason::Hidden));
    }
    // Its own capped wallet makes sure that no money moves.
    for payee in 100..140 {
        till.is_told(1000, &pay(&[(1000, -6), (payee, 5), (1001, 1)]), (1000, Reason::Hidden));
    }
    till.is_told(1000, &pay(&[(1000, -1), (1001, 1)]), (1001, Reason::Cap));
    till.is_told(1000, &pay(&[(1000, -5), (140, 5)]), Invalid::Hidden);
    cluster.run("open 7 --currency USD").succeeds();
    let other = Invalid::OtherCurrency { wallet: 7, expected: "EUR".parse().unwrap() };
    till.is_told(1000, &pay(&[(1000, -5), (7, 5)]), other);

    let found = run_with(&cluster, &till.token, "find k --json").succeeds();
    assert!(found.contains("hidden") && !found.contains("frozen") && !found.contains("closed"));
    run_with(&cluster, &till.token, "transfer 1000:-5 120:5").fails(1, "may not see");
}

#[test]
fn a_refund_tells_nothing_of_an_original_that_the_token_may_not_see() {
    let cluster = Cluster::start();
    cluster.run("open 1-3 1000 --balance 100").succeeds();
    cluster.pay(1, &[(1, -5), (2, 5)]);
    let mut till = Sender::new(&cluster, TILL);
    for (id, payee) in [(1, 1), (1, 2), (1, 3), (2, 1)] {
        for currency in [None, "XXX".parse().ok()] {
            let mut legs = asked(&[(1000, -1), (payee, 1)]);
            legs.iter_mut().for_each(|it| it.currency = currency);
            let refunds = Some(Identity { owner: 1, id });
            let refund = Kind::Transfer { legs, refunds, is_privileged: false };
            till.is_told(1000, &refund, Invalid::Hidden);
        }
    }
}

#[test]
#[should_panic(expected = "it has learnt the balance")]
fn known_bug_a_funded_token_measures_a_capped_wallet_by_what_is_confirmed() {
    let cluster = Cluster::start();
    cluster.run("open 1 --balance 617").succeeds();
    cluster.run(&format!("open 1000 --balance {CAP}")).succeeds();
    amend(&cluster, 1, Amendment::MaxBalance(Some(CAP)));
    let (mut till, mut room) = (Sender::new(&cluster, TILL), 0);
    for amount in (0..10).rev().map(|bit| 1 << bit) {
        let outcome = till.send(1000, pay(&[(1000, -amount), (1, amount)])).unwrap();
        room += if outcome.verdict == Verdict::Confirmed { amount } else { 0 };
    }
    assert_ne!(CAP - room, 617, "it has learnt the balance");
}

#[test]
#[should_panic(expected = "it has told them apart")]
fn known_bug_a_hold_that_is_then_voided_tells_whether_a_hidden_wallet_takes_credits() {
    let cluster = Cluster::start();
    open_strangers(&cluster);
    cluster.run("open 1000 --balance 5").succeeds();
    let mut till = Sender::new(&cluster, TILL);
    let [ordinary, at_its_cap, full, frozen] = [100, 110, 140, 120].map(|payee| {
        let verdict = till.send(1000, hold(&[(1000, -5), (payee, 5)])).unwrap().verdict;
        let hold = Identity { owner: 1000, id: till.id };
        _ = till.send(1000, Kind::Void { hold });
        verdict
    });
    // A hold does not depend on what its payee has.
    assert_eq!([ordinary, at_its_cap, full], [Verdict::Confirmed; 3]);
    assert_eq!(frozen, ordinary, "it has told them apart");
}

#[test]
fn a_token_that_may_name_an_owner_sees_only_what_touches_its_own_wallets() {
    let cluster = Cluster::start();
    cluster.run("open 2 9 1000 --balance 100").succeeds();
    let token = add(&cluster, "checkout --role payer --debits 1000-1999 --owners 2 --reads 1000");
    let run = |line: &str| run_with(&cluster, &token, line);
    cluster.run("transfer --id 1 2:-5 9:5 --reference salary --key k").succeeds();
    cluster.run("transfer --id 2 2:-500 1000:500 --reference salary --key k").fails(1, "funds");
    cluster.run("hold --id 3 --owner 2 --expires 1h 2:0 9:0 --reference salary --key k").succeeds();
    run("hold --id 4 --owner 2 --expires 1h 1000:-5 2:5 --key k").succeeds();
    run("hold --id 5 --owner 2 --expires 1h 1000:-500 2:500 --key k").fails(1, "funds");
    for id in 1..=3 {
        run(&format!("lookup --owner 2 --id {id}")).fails(1, "may not read wallet 2");
    }
    run("lookup --owner 2 --id 4").succeeds();
    assert!(run("lookup --owner 2 --id 5").said().contains("funds"));
    assert!(!run("lookup --owner 2 --id 6").said().contains("may not read"));
    let console = curl(&cluster, "https", "/v1/find?key=k", &["--oauth2-bearer", &token]).1;
    for found in [run("find k --json").succeeds(), console] {
        assert!(found.contains("funds") && !found.contains("salary"), "{found}");
    }
}

#[test]
fn a_line_has_the_reference_of_its_first_hold_however_often_that_was_raised_if_the_token_may_see_it()
 {
    const RAISES: u128 = 700;
    let cluster = Cluster::start();
    cluster.open(3, 1_000_000);
    cluster.run("hold --id 0 --owner 2 --expires 1h --reference clinic 1:-1 2:1").succeeds();
    for id in 1..=RAISES {
        let Kind::Hold { legs, expiry } = hold(&[(1, -10 - id as i64), (2, 10 + id as i64)]) else {
            unreachable!()
        };
        let kind = Kind::Replace { hold: Identity { owner: 2, id: id - 1 }, legs, expiry };
        let raise = Transfer::of_kind(id, None, kind, None, "".into()).unwrap();
        block_on(cluster.client.transfer(raise)).unwrap();
    }
    cluster.run(&format!("capture --id 9999 --hold 2:{RAISES} 1:-10 2:9 3:1")).succeeds();
    let references = |token: &str, words: &str| {
        let found = run_with(&cluster, token, &format!("statement {words} --json")).json();
        Vec::from_iter(
            found["postings"].as_array().unwrap().iter().map(|it| it["reference"].clone()),
        )
    };
    let [auditor, payer, partner] = ["all", "payer-1 --reads 1", "partner --reads 3"]
        .map(|it| add(&cluster, &format!("{it} --role auditor")));
    for token in [&auditor, &payer] {
        for words in ["1 --details", "1 --newest 1000"] {
            assert_eq!(references(token, words), vec![json!("clinic"); RAISES as usize + 2]);
        }
        assert_eq!(references(token, "1 --newest 1"), [json!("clinic")]);
    }
    assert_eq!(references(&auditor, "3 --details"), [json!("clinic")]);
    assert_eq!(references(&partner, "3 --details"), [json!(null)]);
}

#[test]
fn find_gives_an_empty_page_that_names_no_hidden_operation() {
    let cluster = Cluster::start();
    cluster.open(40, 1_000_000);
    let memo = Memo::new("", ["k"], []).unwrap();
    let keyed = |id, payee| Transfer {
        memo: memo.clone(),
        ..transfer(id, &[(10 + id as u64 % 30, -1), (payee, 1)])
    };
    for ids in (0..60).map(|it| it * 1_000..(it + 1) * 1_000) {
        let sent = ids.map(|id| cluster.client.transfer(keyed(id, 1)));
        block_on(futures_util::future::try_join_all(sent)).unwrap();
    }
    block_on(cluster.client.transfer(keyed(60_000, 5))).unwrap();
    let token = add(&cluster, "merchant --role auditor --reads 5");
    let first = block_on(async {
        let bearer = Bearer::new(&token).unwrap();
        let mut ledger = LedgerClient::with_interceptor(channel(&cluster).await, bearer);
        ledger.find(pb::FindRequest { key: "k".into(), ..Default::default() }).await.unwrap()
    });
    let pb::FindReply { found, next, .. } = first.into_inner();
    let next = meridian_model::Position::try_from(next.expect("it read them all at once")).unwrap();
    assert!(found.is_empty() && next.timestamp.as_nanos() % 10_000_000 == 0);
    assert_eq!(next, meridian_model::Position::end_of(next.timestamp));
    let all = run_with(&cluster, &token, "find k --json").succeeds();
    assert_eq!(all.matches("\"confirmed\"").count(), 1, "{all}");
}

#[test]
fn a_limited_token_gets_the_cluster_file_without_the_tokens() {
    let cluster = Cluster::start();
    let token = add(&cluster, "small --role auditor --reads 5");
    add(&cluster, "rival --role payer --debits 7001-7099");
    cluster.run("token revoke rival").succeeds();
    let text = block_on(async {
        let bearer = Bearer::new(&token).unwrap();
        let mut admin =
            pb::admin_client::AdminClient::with_interceptor(channel(&cluster).await, bearer);
        admin.get_cluster_file(pb::GetClusterFileRequest::default()).await.unwrap()
    });
    let text = text.into_inner().text.unwrap();
    assert!(
        text.contains("node2")
            && !["rival", "sha256", "operator"].iter().any(|it| text.contains(it))
    );
    for line in ["token list", "changes", "status"] {
        run_with(&cluster, &token, line).fails(1, "may read only some wallets");
    }
}
