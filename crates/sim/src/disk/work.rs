//! Counts the history that each turn reads, apart from the engine's own [`Budget`].

use std::cell::Cell;

use meridian_engine::Budget;

/// What the engine charges for a posting that it lists, which is its least for any row.
const ROW: usize = 8;
/// The pages of a few messages, whose sizes bound them.
const FREE_ROWS: usize = 4_096;
/// One debit's window takes so many sums, which are finished once the first has begun.
const SUMS_OF_A_WINDOW: usize = 4;

/// In the units of the budget.
#[derive(Clone, Copy, Default)]
pub struct TurnWork {
    rows: usize,
    sums: usize,
    dearest_sum: usize,
}

thread_local! {
    /// A world runs on one thread, a turn at a time.
    static WORK: Cell<TurnWork> = Cell::default();
}

impl TurnWork {
    /// Since the last call.
    pub fn take() -> Self {
        WORK.take()
    }

    pub(super) fn count_rows(rows: usize) {
        WORK.set(Self { rows: WORK.get().rows + rows, ..WORK.get() });
    }

    /// A sum of debits has taken so much.
    pub(super) fn count_sum(units: usize) {
        let Self { rows, sums, dearest_sum } = WORK.get();
        WORK.set(Self { rows, sums: sums + units, dearest_sum: dearest_sum.max(units) });
    }

    pub fn check(self, budget: usize) -> Result<(), String> {
        let Self { rows, sums, dearest_sum } = self;
        let work = sums + ROW * rows.saturating_sub(FREE_ROWS);
        if dearest_sum > Budget::USUAL / 2 {
            Err(format!("one sum of debits took {dearest_sum} units"))
        } else if work > budget + SUMS_OF_A_WINDOW * dearest_sum {
            Err(format!(
                "a turn read {rows} rows and summed debits for {sums} units, with a budget of {budget}"
            ))
        } else {
            Ok(())
        }
    }
}
