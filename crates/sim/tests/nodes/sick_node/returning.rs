//! How groups leave for other regions, and come back from them.

use meridian_sim::Cut;

use super::*;

fn three_regions(groups: u32) -> Shape {
    Shape { wan_delay: Span::from_millis(30), groups, ..shape(6, 3) }
}

fn led_in(stage: &Stage, region: NodeId) -> usize {
    stage.led_by(region) + stage.led_by(region + 3)
}

#[test]
fn two_regions_that_are_equally_far_share_a_sick_nodes_groups() {
    for seed in 1..=4 {
        let mut stage = Stage(World::new(three_regions(48), seed, Options::default()));
        stage.run(10);
        stage.0.inject(sick(0, Late(Span::from_millis(120)), 100));
        stage.run(6);
        assert_eq!([0, 1, 2].map(|it| led_in(&stage, it)), [8, 20, 20], "seed {seed}");
    }
}

#[test]
fn under_a_heavy_load_a_region_that_returns_gets_its_groups_one_at_a_time() {
    let load = meridian_engine::Load { node: 300, ..Default::default() };
    let mut stage = Stage::new(Shape { load, ..three_regions(36) });
    let (inside, outside) = (vec![0, 3], vec![1, 2, 4, 5]);
    for (from, to) in [(inside.clone(), outside.clone()), (outside, inside)] {
        stage.0.inject(Fault::Cut { cut: Cut { from, to, delays: false }, length: SECOND * 5 });
    }
    stage.run(5);
    let returned = [(); 16].map(|()| {
        let before = led_in(&stage, 0);
        stage.run(1);
        led_in(&stage, 0) - before
    });
    assert_eq!(returned.iter().sum::<usize>(), 12, "{returned:?}");
    assert!(returned.iter().all(|&it| it <= 2), "{returned:?}");
}

#[test]
fn a_sick_follower_lets_a_healthy_one_succeed_a_dead_leader() {
    for seed in 1..=4 {
        let mut stage = Stage(World::new(shape(3, 1), seed, Options::default()));
        stage.run(10);
        stage.0.inject(sick(1, LATE, 3));
        stage.run(4);
        let before = stage.0.coverage()["tenures"];
        let orphans = stage.led_by(0) as u64;
        stage.0.inject(Fault::Crash { node: 0, loss: Loss::Unsynced, length: SECOND * 100 });
        stage.run(3);
        let tenures = stage.0.coverage()["tenures"] - before;
        assert_eq!((stage.led_by(2), tenures), (6, orphans), "seed {seed}");
    }
}
