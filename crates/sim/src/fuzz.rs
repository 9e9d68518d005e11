//! Mutation fuzzing of the engine's decoders, starting from the bytes of real runs: frames, log
//! entries and checkpoint states. Random bytes would fail at the first tag and reach nothing.
//! Mutants of the messages about the ledger are also given to running nodes.

use std::collections::BTreeMap;

use meridian_model::NodeId;

use crate::dice::Dice;
use crate::run::Run;
use crate::{Check, Options, World};

const SEEDS: u64 = 40;
const FORGED_SEEDS: u64 = 100;
const MUTANTS_EACH: usize = 200;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    Frame,
    Entry,
    Checkpoint,
}

/// One of each length, which is a fair stand-in for one of each shape.
pub type Specimens = BTreeMap<(Origin, usize), Vec<u8>>;

impl World {
    pub(crate) fn keep_specimens_of_books(&mut self, node: NodeId) {
        for group in 0..self.shape.groups {
            if let Some(state) = self.book(node, group).and_then(|book| book.saved_state()) {
                self.keep_specimen(Origin::Checkpoint, &state);
            }
        }
    }
}

fn mutate(bytes: &mut Vec<u8>, others: &[&Vec<u8>], dice: &mut Dice) {
    let at = dice.below(bytes.len() + 1);
    let end = (at + dice.pick(&[1, 2, 4, 8])).min(bytes.len());
    match dice.below(6) {
        0 => bytes.truncate(at),
        // Lengths and tags are the likeliest to do harm at their extremes.
        1 => bytes[at..end].fill(dice.pick(&[0, 0x7f, 0x80, 0xff])),
        2 => bytes[at..end].fill_with(|| dice.below(16) as u8),
        3 => bytes[at..end].iter_mut().for_each(|byte| *byte ^= 1 << dice.below(8)),
        4 => drop(bytes.drain(at..end)),
        _ => {
            let other = dice.pick(others);
            bytes.splice(at..end, other[dice.below(other.len() + 1)..].iter().copied());
        }
    }
}

#[test]
fn no_mutant_of_real_bytes_panics_a_decoder() {
    let mut specimens = Specimens::new();
    for seed in 0..SEEDS {
        let mut run = Run::new(seed, Options::default());
        assert_eq!(run.play(), Ok(()));
        specimens.append(&mut run.world.specimens);
    }
    for origin in [Origin::Frame, Origin::Entry, Origin::Checkpoint] {
        assert!(specimens.keys().filter(|key| key.0 == origin).count() > 50, "few of {origin:?}");
    }
    let (all, mut dice) = (Vec::from_iter(specimens.values()), Dice::new(0));
    for &specimen in &all {
        for _ in 0..MUTANTS_EACH {
            let mut mutant = specimen.clone();
            (0..=dice.below(3)).for_each(|_| mutate(&mut mutant, &all, &mut dice));
            meridian_engine::decode_all(&mutant);
        }
    }
    println!("{} mutants of {} specimens", all.len() * MUTANTS_EACH, all.len());
}

/// A peer that lies can stop a group or tear a transfer, so the oracle's verdict does not count.
#[test]
fn no_mutant_of_a_ledger_message_panics_a_node() {
    let mut refused = 0;
    for seed in 0..FORGED_SEEDS {
        let mut run = Run::new(seed, Options::default());
        drop(run.play_among_forgeries(Dice::new(seed)));
        refused += run.world.coverage().get("frames_malformed").copied().unwrap_or(0);
    }
    assert!(refused > FORGED_SEEDS, "only {refused} mutants were refused");
}

#[test]
#[should_panic(expected = "a peer's lie gave a wrong answer")]
fn known_bug_a_peer_that_lies_in_well_formed_messages_is_believed() {
    for seed in 0..FORGED_SEEDS {
        let play = move || {
            let mut run = Run::new(seed, Options::default());
            run.world.forger = Some(Dice::new(seed));
            run.play().err()
        };
        // A lie may also stall the run, or confound the oracle.
        let broken = std::panic::catch_unwind(play).ok().flatten();
        let wrong = broken.filter(|it| it.check <= Check::Once);
        assert!(wrong.is_none(), "a peer's lie gave a wrong answer in seed {seed}: {wrong:?}");
    }
}

impl crate::World {
    pub(crate) fn forge(&mut self, frame: &[u8]) -> Option<Vec<u8>> {
        let dice = self.forger.as_mut()?;
        let other = frame.to_vec();
        let is_due = dice.percent(10);
        is_due.then(|| meridian_engine::forge_frame(frame, |it| mutate(it, &[&other], dice)))?
    }

    pub(crate) fn keep_specimen(&mut self, origin: Origin, bytes: &[u8]) {
        self.specimens.entry((origin, bytes.len())).or_insert_with(|| bytes.to_vec());
    }

    pub(crate) fn keep_specimens_of(&mut self, effect: &meridian_engine::Effect) {
        use meridian_engine::{Effect, LogWrite};
        match effect {
            Effect::Send { frame, .. } => self.keep_specimen(Origin::Frame, frame),
            Effect::Persist(batch) => {
                for (_, write) in &batch.writes {
                    if let LogWrite::Append(entries) = write {
                        entries.iter().for_each(|it| self.keep_specimen(Origin::Entry, &it.data));
                    }
                }
            }
            _ => {}
        }
    }
}
