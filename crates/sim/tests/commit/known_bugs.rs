//! Requests that still get no answer. Each test asserts what should happen.

use meridian_model::*;

use crate::story::{MOMENT, SECOND, Story};

fn reads(story: &mut Story, node: NodeId, wallet: WalletId, at: ReadAt) -> bool {
    let read = Request::Balances { wallets: Few::from_iter([wallet]), at };
    let call = story.world.ask(Endpoint { node, lane: 0 }, read).unwrap();
    matches!(story.reply(call), Reply::Balances { .. })
}

#[test]
#[should_panic(expected = "the merchant cannot be read")]
fn known_bug_a_stopped_payers_group_blocks_the_strong_reads_of_a_healthy_merchant() {
    let mut story = Story::begin(1).unwrap();
    let ([payer], [merchant]) = (story.open(0, [100]), story.open(1, [50]));
    let ([_, followers @ ..], [front, ..]) = (story.nodes(0), story.nodes(1));
    story.stop(&followers);
    story.send(&[(payer, -7), (merchant, 7)]);
    story.wait(SECOND * 30).unwrap();
    assert!(reads(&mut story, front, merchant, ReadAt::Strong), "the merchant cannot be read");
}

#[test]
#[should_panic(expected = "the small payment waits")]
fn known_bug_an_undecided_credit_that_would_fill_a_wallet_holds_up_small_ones() {
    let mut story = Story::begin(1).unwrap();
    let ([rich], [merchant], [payer]) =
        (story.open(0, [i64::MAX]), story.open(1, [0]), story.open(2, [100]));
    story.stop(&story.nodes(0)[1..]);
    let amount = i64::MAX;
    story.send(&[(rich, -amount), (merchant, amount)]);
    story.wait(SECOND).unwrap();
    assert!(story.pays(&[(payer, -1), (merchant, 1)]), "the small payment waits");
}

/// The survivor's log is the same if the lost voters had committed the transfer, and confirmed it.
#[test]
#[should_panic(expected = "it has committed below the lookup")]
fn known_bug_a_write_off_commits_a_deposed_leaders_transfer_after_a_lookup_found_nothing() {
    let mut story = Story::begin(1).unwrap();
    let ([payer, payee], [leader, lost @ ..]) = (story.open(0, [100, 0]), story.nodes(0));
    story.mute(leader, &lost);
    let payment = story.send(&[(payer, -7), (payee, 7)]);
    story.wait(MOMENT * 2).unwrap();
    story.stop(&[leader]);
    story.wait(SECOND * 3).unwrap();
    let looked_at = story.world.now();
    assert_eq!(story.look_up(payment), Reply::Lookup(Found::Nothing));
    story.stop(&lost);
    story.write_off(&lost).unwrap();
    let is_below = matches!(story.look_up(payment), Reply::Lookup(Found::Final(it)) if it.1.timestamp < looked_at);
    assert!(!is_below, "it has committed below the lookup");
}
