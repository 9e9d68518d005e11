//! A transfer ends the same way whether it stays in its section or is unpacked.

use meridian_model::*;
use meridian_sim::{Cut, Fault, Violation};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::story::{Ending, MOMENT, SECOND, Story};

const OPENING: i64 = 1_000_000;
const WAVES: u128 = 12;
const WAVE: u128 = 60;

fn story_with(unpacking: u32, seed: u64) -> Result<Story, Violation> {
    let mut story = Story::begin(seed)?;
    story.world.unpack_at_random(unpacking);
    Ok(story)
}

/// No order of a wave's transfers changes how any of them ends. A few wallets are far busier than the rest.
fn payment(id: u128, wallets: &[WalletId], frozen: WalletId, random: &mut SmallRng) -> Transfer {
    let mut named = vec![];
    while named.len() < 2 + id as usize % 7 / 3 {
        let wallet = wallets[(random.random::<f64>().powi(3) * wallets.len() as f64) as usize];
        named.extend((!named.contains(&wallet)).then_some(wallet));
    }
    let (mut amount, mut currency) = (random.random_range(1..50), None);
    match random.random_range(0..30) {
        0 | 1 => amount = OPENING * wallets.len() as i64,
        2 => named[1] = 1 << 40,
        3 => named[0] = frozen,
        4 => currency = Some(Currency(*b"USD")),
        5..10 => currency = Some(Currency(*b"EUR")),
        _ => {}
    }
    let paid = named[1..].iter().map(|&wallet| Leg { wallet, change: amount });
    let payer = Leg { wallet: named[0], change: -amount * paid.len() as i64 };
    let reference = "é".repeat(id as usize % 3 * 30).into();
    Transfer::new(id, None, paid.chain([payer]).collect(), currency, reference).unwrap()
}

/// How each request ended, but for its timestamp, and then the balances.
fn replay(story: &mut Story, seed: u64) -> Result<(Vec<String>, Vec<i64>), Violation> {
    let mut wallets = [0, 1, 2].map(|group| story.open(group, [OPENING; 5])).concat();
    let frozen = wallets.remove(9);
    let amendment = Amendment::Status(WalletStatus::Frozen);
    let freeze = story.apply(frozen, Kind::Amend { wallet: frozen, amendment });
    assert_eq!(story.verdict(freeze), Verdict::Confirmed);
    let (mut random, mut sent, mut endings) = (SmallRng::seed_from_u64(seed), vec![], vec![]);
    for wave in 1..=WAVES {
        let ids = wave * WAVE..(wave + 1) * WAVE;
        sent.extend(ids.map(|id| payment(id, &wallets, frozen, &mut random)));
        let mut requests = sent[sent.len() - WAVE as usize..].to_vec();
        // Some are sent again while they are under way, and some long after.
        requests.extend((0..8).map(|_| sent[random.random_range(0..sent.len())].clone()));
        let calls = Vec::from_iter(requests.iter().map(|transfer| {
            let group = story.world.topology().sharding.group_of(transfer.identity.owner);
            let front = if random.random_ratio(1, 4) { 0 } else { group };
            story.ask(front, Request::Transfer(transfer.clone()))
        }));
        for (call, transfer) in calls.into_iter().zip(requests) {
            endings.push(match story.reply(call) {
                Reply::Transfer(Outcome { verdict, reason, .. }) => {
                    format!("{:?}: {verdict:?} {reason:?}", transfer.identity)
                }
                other => format!("{:?}: {other:?}", transfer.identity),
            });
        }
    }
    story.wait(SECOND)?;
    Ok((endings, story.balances(&wallets)))
}

#[test]
fn the_same_traces_end_alike_in_sections_and_unpacked() -> Ending {
    for seed in 0..4 {
        let (mut in_sections, mut mixed, mut unpacked) =
            (story_with(0, seed)?, story_with(20, seed)?, story_with(100, seed)?);
        let expected = replay(&mut unpacked, seed)?;
        assert_eq!(replay(&mut in_sections, seed)?, expected);
        assert_eq!(replay(&mut mixed, seed)?, expected);
        for kind in ["Confirmed", "Funds", "Frozen", "UnknownWallet", "WrongCurrency"] {
            assert!(expected.0.iter().any(|it| it.contains(kind)), "no request ended as {kind}");
        }
        let committed = [&in_sections, &mixed, &unpacked].map(|it| it.count("section_commits"));
        assert!(committed[0] > (WAVES * WAVE / 2) as u64, "{committed:?}");
        assert!(committed[0] > committed[1] && committed[1] > 0 && committed[2] == 0);
        assert!(in_sections.count("short_rows") > 20 && unpacked.count("short_rows") == 0);
    }
    Ok(())
}

#[test]
fn a_row_waits_for_no_group_that_it_does_not_touch_and_odd_rows_unpack_no_other() -> Ending {
    let mut story = story_with(0, 1)?;
    let ([alice], [bob], [carol]) = (story.open(0, [100]), story.open(1, [0]), story.open(2, [0]));
    assert!(story.pays(&[(alice, -1), (bob, 1)]) && story.pays(&[(alice, -1), (carol, 1)]));
    story.wait(SECOND)?;
    story.delay(story.nodes(2)[0], story.nodes(0)[0], MOMENT * 20);
    let before = story.count("section_commits");
    let legs = [(bob, 1), (carol, 1), (bob, 500), (bob + (1 << 40), 1), (bob, 1)];
    let calls = legs.map(|(payee, amount)| story.send(&[(alice, -amount), (payee, amount)]));
    for call in [calls[0], calls[4]] {
        assert_eq!(story.verdict(call), Verdict::Confirmed);
    }
    assert!(story.world.calls()[calls[1]].end.is_none(), "its vote is still held up");
    assert_eq!(story.count("section_commits"), before + 2);
    assert_eq!(story.verdict(calls[1]), Verdict::Confirmed);
    assert_eq!(story.balances(&[alice, bob, carol]), [95, 3, 2]);
    Ok(())
}

#[test]
fn a_debit_rides_on_a_credit_that_stays_in_its_section() -> Ending {
    let mut story = story_with(0, 1)?;
    let ([alice], [bob], [carol]) = (story.open(0, [100]), story.open(1, [0]), story.open(2, [0]));
    story.wait(SECOND)?;
    story.delay(story.nodes(1)[0], story.nodes(0)[0], MOMENT * 4);
    let credit = story.send(&[(alice, -10), (bob, 10)]);
    story.wait(MOMENT)?;
    let debit = story.send(&[(bob, -8), (carol, 8)]);
    assert_eq!([credit, debit].map(|it| story.verdict(it)), [Verdict::Confirmed; 2]);
    assert_eq!((story.count("rides"), story.count("section_commits")), (1, 1));
    assert_eq!(story.balances(&[alice, bob, carol]), [90, 2, 8]);
    Ok(())
}

#[test]
fn short_rows_share_their_checks_and_wait_for_no_group_that_they_do_not_touch() -> Ending {
    let mut story = story_with(0, 1)?;
    let ([alice], [bob], [carol]) = (story.open(0, [100]), story.open(1, [0]), story.open(2, [0]));
    assert!(story.pays(&[(alice, -1), (bob, 1)]) && story.pays(&[(alice, -1), (carol, 1)]));
    story.wait(SECOND)?;
    story.delay(story.nodes(2)[0], story.nodes(0)[0], MOMENT * 20);
    let calls = [bob, carol, bob, bob].map(|payee| story.send(&[(alice, -500), (payee, 500)]));
    for call in [calls[0], calls[2], calls[3]] {
        assert_eq!(story.verdict(call), Verdict::Declined { wallet: alice });
    }
    assert!(story.world.calls()[calls[1]].end.is_none(), "its check is still held up");
    assert!(story.count("short_rows") == 4 && story.count("vettings") < 4);
    assert_eq!(story.verdict(calls[1]), Verdict::Declined { wallet: alice });
    story.wait(SECOND * 5)?;
    story.world.judge()
}

#[test]
fn a_short_row_whose_money_comes_while_it_waits_is_paid() -> Ending {
    let mut story = story_with(0, 1)?;
    let ([alice, dave], [bob]) = (story.open(0, [0, 100]), story.open(1, [0]));
    assert!(story.pays(&[(dave, -1), (bob, 1)]));
    story.wait(SECOND)?;
    story.delay(story.nodes(1)[0], story.nodes(0)[0], MOMENT * 4);
    let debit = story.send(&[(alice, -8), (bob, 8)]);
    story.wait(MOMENT)?;
    let credit = story.send(&[(dave, -10), (alice, 10)]);
    assert_eq!([credit, debit].map(|it| story.verdict(it)), [Verdict::Confirmed; 2]);
    assert_eq!((story.count("short_rows"), story.count("hopes_met")), (1, 1));
    assert_eq!(story.balances(&[alice, bob, dave]), [2, 9, 89]);
    Ok(())
}

#[test]
fn a_row_whose_answer_is_lost_is_sent_again_without_the_others_and_stays_packed() -> Ending {
    let mut story = story_with(0, 1)?;
    let ([alice], [bob], [carol]) = (story.open(0, [100]), story.open(1, [0]), story.open(2, [0]));
    let [owner, front, slow] = [0, 1, 2].map(|group| story.nodes(group)[0]);
    assert!(story.pays(&[(alice, -1), (bob, 1)]) && story.pays(&[(alice, -1), (carol, 1)]));
    story.wait(SECOND)?;
    let counts = |story: &Story| ["calls_unpacked", "replays"].map(|it| story.count(it));
    let [unpacked, replays] = counts(&story);
    story.delay(slow, owner, MOMENT * 10);
    let calls = [bob, carol, bob].map(|payee| story.send_by(front, &[(alice, -1), (payee, 1)]));
    assert_eq!([calls[0], calls[2]].map(|it| story.verdict(it)), [Verdict::Confirmed; 2]);
    assert!(story.world.calls()[calls[1]].end.is_none(), "its vote is still held up");
    let cut = Cut { from: vec![owner], to: vec![front], delays: false };
    story.world.inject(Fault::Cut { cut, length: MOMENT * 14 });
    assert_eq!(story.verdict(calls[1]), Verdict::Confirmed);
    assert_eq!(counts(&story), [unpacked, replays + 1]);
    assert_eq!(story.balances(&[alice, bob, carol]), [95, 3, 2]);
    Ok(())
}

#[test]
fn rows_stay_packed_while_a_participant_changes_its_leader() -> Ending {
    let mut story = story_with(0, 1)?;
    let ([alice], [bob], [carol]) = (story.open(0, [100]), story.open(1, [0]), story.open(2, [0]));
    assert!(story.pays(&[(alice, -1), (bob, 1)]) && story.pays(&[(alice, -1), (carol, 1)]));
    story.wait(SECOND)?;
    let counts = |story: &Story| {
        ["section_commits", "sections_resent", "unpacked", "credits_unpacked"]
            .map(|it| story.count(it))
    };
    story.stop(&[story.nodes(1)[0]]);
    let [commits, _, unpacked, credits_unpacked] = counts(&story);
    let calls = [1, 2, 3].map(|it| story.send(&[(alice, -2 * it), (bob, it), (carol, it)]));
    assert_eq!(calls.map(|it| story.verdict(it)), [Verdict::Confirmed; 3]);
    let [more_commits, resent, rest @ ..] = counts(&story);
    assert_eq!((more_commits, rest), (commits + 3, [unpacked, credits_unpacked]));
    assert!(resent > 0);
    assert_eq!(story.balances(&[alice, bob, carol]), [86, 7, 7]);
    story.start_all(&[]);
    story.wait(SECOND * 5)?;
    story.world.judge()
}
