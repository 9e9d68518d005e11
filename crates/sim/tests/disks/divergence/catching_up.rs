//! A follower that catches up from a wrong leader's log has that leader's faults, although it copies no checkpoint.

use super::*;

#[test]
fn a_follower_that_caught_up_from_a_wrong_log_does_not_outvote_the_right_replica() {
    for seed in SEEDS {
        let mut scene = Scene::new(seed, Limits::default()).unwrap();
        let [wrong, right, late] = scene.nodes;
        scene.world.inject(Fault::Kill { node: late, loss: Loss::Unsynced, length: Span::MAX });
        assert_eq!(scene.pay(8, 1, "food"), Ok(Some(Verdict::Confirmed)));
        scene.wait(1).unwrap();
        scene.corrupt(wrong, Corruption::Log { from: b"food", to: b"fool" });
        scene.world.inject(Fault::Kill { node: wrong, loss: Loss::Unsynced, length: Span::MAX });
        // The follower hears only the wrong replica until it has caught up.
        for (from, to) in [(right, late), (late, right)] {
            let cut = Cut { from: vec![from], to: vec![to], delays: false };
            scene.world.inject(Fault::Cut { cut, length: Span::from_secs(5) });
        }
        for node in [wrong, late] {
            scene.world.inject(Fault::Start { node, loss: Loss::Unsynced });
        }
        scene.wait(30).unwrap();
        assert_eq!(scene.count(right, "replicas_damaged"), 0, "the right replica was outvoted");
        assert_eq!(scene.count(wrong, "replicas_damaged"), 1);
        assert_eq!(scene.pay(8, 1, "food"), Ok(Some(Verdict::Confirmed)));
        assert_eq!(scene.world.unsettled(), None);
        scene.world.judge().unwrap();
    }
}
