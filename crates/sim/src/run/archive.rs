//! A cluster whose history soon leaves for an object store, which fails amid the other faults.

use std::sync::Arc;

use super::nemesis::{FAULT_LENGTH_MAX, Nemesis};
use super::{Consumer, Run, Verdict, run_ledger};
use crate::dice::{Dice, millis, secs};
use crate::{ArchiveFault, Bucket, Options, Shape};

pub fn run_archive(seed: u64, options: Options) -> Verdict {
    // A twin comes from a rehearsal, and must share the bucket of the world that it joins.
    let bucket = Arc::<Bucket>::default();
    run_ledger(|seed, options| Run::against_archive(seed, options, bucket.clone()), seed, options)
}

impl Run {
    fn against_archive(seed: u64, options: Options, bucket: Arc<Bucket>) -> Self {
        let mut dice = Dice::new(seed.rotate_left(56));
        let mut shape = Shape::draw(&mut dice);
        shape.limits.unsaved_bytes = shape.limits.unsaved_bytes.min(dice.pick(&[500, 2_000]));
        let nemesis = if dice.percent(30) { Nemesis::against_membership } else { Nemesis::new };
        let mut run = Self::with(shape, Dice::new(dice.seed()), nemesis, options);
        let (age, delay) =
            (dice.scaled(millis(100), secs(20)), dice.scaled(millis(1), millis(300)));
        run.world.turn_on_archive(bucket, age, delay);
        run.clients.consumer = dice.percent(30).then(|| Consumer::new(Dice::new(dice.seed())));
        Self { failing_archive: Some(dice), ..run }
    }

    pub(super) fn fail_the_archive(&mut self) {
        let Some(dice) = &mut self.failing_archive else { return };
        if dice.percent(60) {
            self.world.count("fault: object store");
            self.world.fail_archive(dice.pick(&ArchiveFault::ALL), dice.up_to(FAULT_LENGTH_MAX));
        }
    }
}
