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
