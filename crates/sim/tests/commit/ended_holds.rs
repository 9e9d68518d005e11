//! A void or final capture ends its hold for good, however write-offs leave the groups' counts apart.

use meridian_model::*;
use meridian_sim::{Fault, Loss};

use crate::operations::{capture, hold};
use crate::shop::{PAYERS, SHOPS, Shop};
use crate::story::{Ending, SECOND, Story};

/// A void, or a final capture of 1.
fn ending(it: &Shop, hold: Identity, is_void: bool) -> Kind {
    if is_void { Kind::Void { hold } } else { capture(hold, &it.legs(1), false) }
}

#[test]
fn the_rest_of_an_ended_hold_is_not_captured() -> Ending {
    for is_void in [true, false] {
        let mut it = Shop::open(Story::begin(1)?);
        let hold = it.hold(1_000);
        it.lose(SHOPS, |it| it.confirms(capture(hold, &it.legs(600), true)))?;
        it.lose(PAYERS, |it| it.confirms(ending(it, hold, is_void)))?;
        assert_eq!(it.reason(it.shop, capture(hold, &it.legs(100), true)), Some(Reason::Settled));
        assert_eq!(it.reason(it.payer, Kind::Void { hold }), None);
        assert_eq!(it.posted_and_held(), (400, 0));
    }
    Ok(())
}

/// Each history of the shop's group has its own void, and each void forgoes the payer's share.
#[test]
fn two_voids_that_forgo_one_share_leave_the_hold_ended() -> Ending {
    let mut it = Shop::open(Story::begin(1)?);
    let hold = it.lose(PAYERS, |it| {
        let hold = it.hold(1_000);
        it.confirms(capture(hold, &it.legs(5), true));
        hold
    })?;
    let [nodes @ [first, second, third], payers] =
        [SHOPS, PAYERS].map(|group| it.story.nodes(group));
    it.story.stop(&[third, payers[2]]);
    it.confirms(Kind::Void { hold });
    it.story.wait(SECOND)?;
    it.story.world.inject(Fault::BackUp { node: first });
    let lost = [first, second, payers[0], payers[1]];
    it.story.stop(&lost);
    it.story.write_off(&lost)?;
    assert_eq!(it.reason(it.payer, Kind::Void { hold }), None);
    it.story.wait(SECOND)?;
    it.story.stop(&nodes);
    it.story.world.inject(Fault::Start { node: first, loss: Loss::SinceBackup });
    it.story.write_off(&[second, third])?;
    assert_eq!(it.reason(it.shop, capture(hold, &it.legs(1), true)), Some(Reason::Settled));
    assert_eq!(it.reason(it.shop, Kind::Void { hold }), Some(Reason::Settled));
    Ok(())
}

/// The payer's group reserves more than the hold's group takes to be left.
#[test]
fn a_hold_that_ends_leaves_nothing_held_of_a_capture_that_the_payers_group_has_lost() -> Ending {
    for (is_void, by_payer) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut it = Shop::open(Story::begin(1)?);
        let hold = it.hold(1_000);
        it.lose(PAYERS, |it| it.confirms(capture(hold, &it.legs(3), true)))?;
        let owner = if by_payer { it.payer } else { it.shop };
        assert_eq!(it.reason(owner, ending(&it, hold, is_void)), None);
        assert_eq!(it.posted_and_held().1, 0, "a void: {is_void}, by the payer: {by_payer}");
    }
    Ok(())
}

/// Only the payer's group has posted the void, so the shop's own share is still reserved.
#[test]
fn a_void_that_the_holds_group_has_lost_still_ends_the_hold() -> Ending {
    let mut it = Shop::open(Story::begin(1)?);
    let [courier] = it.story.open(2, [0]);
    assert!(it.story.pays(&it.legs(100)));
    let legs = [(it.shop, -100), (it.payer, -100), (courier, 200)];
    let placed = it.confirms(hold(&legs, SECOND * 10_000));
    let hold = it.story.identity(placed);
    it.lose(SHOPS, |it| it.confirms(Kind::Void { hold }))?;
    let own_share = capture(hold, &[(it.shop, -100), (courier, 100)], false);
    assert_eq!(it.reason(it.shop, own_share), Some(Reason::Settled));
    Ok(())
}
