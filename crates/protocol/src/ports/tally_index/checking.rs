//! Checks a part against its digest. Its wallets are few, but they can have any number of reservations.
//! So those are read in steps, and a change to one that has been read is added to the sums so far.

use std::ops::Range;

use meridian_time::Timestamp;

use super::{Held, Part, Slot, TallyIndex, reservation_digest};

/// The sums of a part's reservations, up to a key.
#[derive(Clone, Copy, Default)]
pub(super) struct PartialSums {
    last: Option<(Slot, Timestamp)>,
    digest: u64,
    /// Of those that count in their wallets' [`Held`].
    held: i64,
}

impl TallyIndex {
    /// The most reservations that one [`Self::check_step`] reads, in about 50 µs.
    pub const CHECKED_PER_STEP: usize = 4_096;

    /// Whether these wallets are in memory as they were put there.
    pub fn is_intact(&self, slots: Range<Slot>) -> bool {
        let whole = |part: &Part| part.check(&mut PartialSums::default(), usize::MAX);
        self.parts_of(slots).all(|part| whole(part) == Some(true))
    }

    /// The same for the wallets of one part, in steps. None if another is needed.
    pub fn check_step(&self, slots: Range<Slot>) -> Option<bool> {
        let Some(part) = self.part(slots.start).filter(|_| !slots.is_empty()) else {
            return Some(true);
        };
        assert_eq!(self.parts_of(slots).count(), 1, "a segment is within one part");
        let mut sums = part.checked.take();
        let verdict = part.check(&mut sums, Self::CHECKED_PER_STEP);
        if verdict.is_none() {
            part.checked.set(sums);
        }
        verdict
    }

    /// How many steps of a check of all parts give no verdict.
    pub fn extra_check_steps(&self) -> usize {
        self.parts.iter().map(|it| it.reserved.len() / Self::CHECKED_PER_STEP).sum()
    }
}

impl Part {
    /// For a change to the table of reservations, or to the amount that it explains of what is held.
    #[inline]
    pub(super) fn note_for_check(&self, key: (Slot, Timestamp), reserved: i64, held: i64) {
        let mut sums = self.checked.get();
        if Some(key) <= sums.last {
            sums.add(key, reserved, held);
            self.checked.set(sums);
        }
    }

    /// Reads up to so many more reservations. It gives a verdict once it has found a fault or read them all.
    fn check(&self, sums: &mut PartialSums, most: usize) -> Option<bool> {
        let (mut read, mut wallet) = (0, None);
        for (key @ (slot, expiry), amount) in self.reserved.after(sums.last).take(most) {
            wallet.take_if(|it: &mut (Slot, _)| it.0 != slot);
            let held = match wallet.get_or_insert_with(|| (slot, self.held.get(slot))).1 {
                Some(held) if held.is_lone() => return Some(false),
                Some(held) if expiry < held.from => 0,
                Some(held) if expiry >= held.until => amount,
                _ => return Some(false),
            };
            sums.add(key, amount, held);
            (sums.last, read) = (Some(key), read + 1);
        }
        if self.reserved.has_met_flip.get() {
            return Some(false);
        }
        (read < most).then(|| self.agrees_with(*sums))
    }

    fn agrees_with(&self, reserved: PartialSums) -> bool {
        let amended = self.amended.iter().map(|(slot, it)| it.digest(slot));
        let (mut digest, mut sum) = (amended.fold(reserved.digest, u64::wrapping_add), 0i64);
        for (slot, held @ Held { until, amount, .. }) in self.held.iter() {
            match held.is_lone() {
                true => digest = digest.wrapping_add(reservation_digest(slot, until, amount)),
                false => sum = sum.wrapping_add(amount),
            }
        }
        (digest, sum) == (self.digest, reserved.held)
    }
}

impl PartialSums {
    #[inline]
    fn add(&mut self, (slot, expiry): (Slot, Timestamp), reserved: i64, held: i64) {
        self.digest = self.digest.wrapping_add(reservation_digest(slot, expiry, reserved));
        self.held = self.held.wrapping_add(held);
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::scatter;

    use super::*;
    use crate::ports::Tally;

    const ROWS: usize = 10 * TallyIndex::CHECKED_PER_STEP + 5;

    /// Three wallets share them.
    fn many_reservations() -> TallyIndex {
        let mut index = TallyIndex::default();
        for row in 0..ROWS as i64 {
            let (expiry, slot) = (Timestamp::from_nanos(1 + row), row as Slot % 3 * 4);
            index.restore(Tally::Expiring { expiry, slot }.key(), 5);
        }
        index
    }

    fn steps_and_verdict(index: &TallyIndex) -> (usize, bool) {
        (1..).find_map(|steps| Some((steps, index.check_step(0..12)?))).unwrap()
    }

    #[test]
    fn a_step_reads_only_so_many_reservations_and_all_steps_miss_no_fault() {
        let index = many_reservations();
        assert_eq!((steps_and_verdict(&index), index.extra_check_steps()), ((11, true), 10));
        for (slot, nanos) in [(0, 1), (4, 20_000), (8, ROWS as i64 - 3)] {
            let faults: [fn(&mut Part, _); 3] = [
                |part, key| _ = part.reserved.add(key, 1),
                |part, key| part.reserved.spoil(key, |_, amount| *amount ^= 8),
                |part, (slot, _)| {
                    part.held.replace(slot, Held { amount: 6, ..part.held.get(slot).unwrap() })
                },
            ];
            for fault in faults {
                let mut index = many_reservations();
                fault(&mut index.parts[0], (slot, Timestamp::from_nanos(nanos)));
                assert!(!steps_and_verdict(&index).1, "wallet {slot}");
            }
        }
    }

    #[test]
    fn holds_that_come_go_and_expire_between_the_steps_raise_no_alarm() {
        let (mut index, mut added, mut verdicts) = (many_reservations(), vec![], 0);
        for random in (0..3_000).map(scatter) {
            let slot = (random >> 8) as Slot % 12;
            let at = Timestamp::from_nanos((random >> 16) as i64 % ROWS as i64);
            match random % 5 {
                0 => _ = index.held(slot, at),
                1 => {
                    index.restore(Tally::Expiring { expiry: at, slot }.key(), 7);
                    added.push(Tally::Expiring { expiry: at, slot }.key());
                }
                2 | 3 => added.pop().into_iter().for_each(|key| index.restore(key, -7)),
                _ => {
                    index.change_part(0, |it| it.sweep(Timestamp::from_nanos(2_000)));
                    let verdict = index.check_step(0..12);
                    assert_ne!(verdict, Some(false));
                    verdicts += usize::from(verdict.is_some());
                }
            }
        }
        assert!(verdicts > 40, "{verdicts}");
    }
}
