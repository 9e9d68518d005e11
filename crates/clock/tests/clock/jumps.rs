//! A jump of the counter while questions are out.

use meridian_time::Span;

use crate::world::{POLL, World};

/// Each answer then spans both the old reading and the new, so the agreement contradicts neither.
#[test]
fn a_jump_that_a_wide_agreement_bridges_is_found_by_the_next() {
    for seed in 0..20 {
        let mut world = World::synchronised(seed);
        let asked = world.sent.len();
        while world.sent.len() == asked {
            world.run(Span::from_micros(10));
        }
        world.oscillator.jump(Span::from_secs(3));
        world.run(POLL * 2);
        assert_eq!(world.diagnostics().resyncs, 1, "seed {seed}: the jump is noticed");
        let seen = world.run(Span::from_secs(1));
        assert_eq!((seen.missed, seen.refused), (0, 0), "seed {seed}");
    }
}

/// The answers take 31 ms, of which the way back takes `back`. Returns how often it then missed true time, and refused.
fn jump_beside_slow_answers(jump: i64, back: i64) -> (u64, u64) {
    let mut world = World::synchronised(1);
    let delay = [31 - back, back].map(Span::from_millis);
    world.remotes.iter_mut().for_each(|it| it.delay = delay);
    world.run(POLL * 2);
    world.oscillator.jump(Span::from_millis(jump));
    world.run(POLL * 2);
    let seen = world.run(Span::from_secs(3));
    (seen.missed, seen.refused)
}

/// The clock gets the same answers at the same readings of its counter as in the next test.
#[test]
fn slow_answers_cost_no_refusal() {
    assert_eq!(jump_beside_slow_answers(0, 18), (0, 0));
}

#[test]
#[should_panic(expected = "the jump is not noticed")]
fn known_bug_a_small_jump_of_the_counter_hides_in_slow_answers() {
    assert_eq!(jump_beside_slow_answers(17, 1).0, 0, "the jump is not noticed");
}
