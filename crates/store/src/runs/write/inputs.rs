//! The rows of a merge, lowest first.

use std::io;
use std::sync::Arc;

use crate::runs::FAN_IN;
use crate::runs::block::Columns;
use crate::runs::file::Source;
use crate::runs::run::{Run, Table};
use crate::runs::table::{Cursor, SharedLeaf};

/// More than any merge has, and a power of two.
const INPUTS_MAX: usize = (2 * FAN_IN).next_power_of_two();

/// The same table of several runs, read as one.
pub struct Inputs<'a, const N: usize> {
    runs: &'a [Arc<Run>],
    /// With empty ones, up to a power of two.
    pub cursors: Vec<Cursor<N>>,
    /// The first two numbers at each cursor, which nearly always decide the order alone.
    prefixes: [u128; INPUTS_MAX],
    /// A knockout tournament for the lowest row. Match n is between the winners of 2n and 2n + 1, and
    /// the last are between the inputs. A new row has only to play its input's old opponents.
    losers: [usize; INPUTS_MAX],
    winner: usize,
}

#[inline]
fn prefix_of<const N: usize>(row: &[u64; N]) -> u128 {
    u128::from(row[0]) << 64 | u128::from(*row.get(1).unwrap_or(&0))
}

#[inline]
fn prefix<const N: usize>(cursor: &Cursor<N>) -> u128 {
    cursor.numbers().map_or(u128::MAX, prefix_of)
}

impl<'a, const N: usize> Inputs<'a, N> {
    pub fn new<const OPTIONAL: Columns>(
        runs: &'a [Arc<Run>],
        table: Table<N, OPTIONAL>,
    ) -> io::Result<Self> {
        Ok(Self::of(runs, runs.iter().map(|run| run.scan(table)).collect::<io::Result<_>>()?))
    }

    /// Its caller must try [`Self::take_leaf`] before each row.
    pub fn sharing<const OPTIONAL: Columns>(
        runs: &'a [Arc<Run>],
        table: Table<N, OPTIONAL>,
    ) -> io::Result<Self> {
        let scan = |run: &Arc<Run>| {
            let mut cursor = run.cursor(table).streaming(&run.file)?.lazy();
            cursor.seek(run.source(), &[0; N]).map(|()| cursor)
        };
        Ok(Self::of(runs, runs.iter().map(scan).collect::<io::Result<_>>()?))
    }

    fn of(runs: &'a [Arc<Run>], mut cursors: Vec<Cursor<N>>) -> Self {
        cursors.resize_with(runs.len().next_power_of_two(), || Cursor::new(None));
        let (prefixes, losers) = ([0; INPUTS_MAX], [0; INPUTS_MAX]);
        let mut inputs = Self { runs, cursors, prefixes, losers, winner: 0 };
        inputs.play_all();
        inputs
    }

    fn play_all(&mut self) {
        let (count, mut winners) = (self.cursors.len(), [0; 2 * INPUTS_MAX]);
        for (input, cursor) in self.cursors.iter().enumerate() {
            (self.prefixes[input], winners[count + input]) = (prefix(cursor), input);
        }
        for game in (1..count).rev() {
            (winners[game], self.losers[game]) =
                self.play(winners[2 * game], winners[2 * game + 1]);
        }
        self.winner = winners[1];
    }

    /// Passes the rows up to the first number at which some input's leaf ends, and replaces `rows` with them, one
    /// input's after another's. `each` is given each input's. In the tournament each row waits for the last, so
    /// sorting such a *window* is far quicker. The rows with the next number must go through the tournament.
    pub fn take_window(&mut self, rows: &mut Vec<[u64; N]>, mut each: impl FnMut(&mut [[u64; N]])) {
        rows.clear();
        let end = self.cursors.iter().filter_map(Cursor::horizon).min().unwrap_or(0);
        for cursor in &mut self.cursors {
            let start = rows.len();
            cursor.take_below(end, rows);
            each(&mut rows[start..]);
        }
        if !rows.is_empty() {
            self.play_all();
        }
    }

    /// Returns the winner and the loser.
    #[inline(always)]
    fn play(&self, a: usize, b: usize) -> (usize, usize) {
        let (a, b) = (a % INPUTS_MAX, b % INPUTS_MAX);
        let mut a_wins = self.prefixes[a] < self.prefixes[b];
        // A test of both halves would load them as one, and wait until the two stores that made them are done.
        if self.prefixes[a] as u64 == self.prefixes[b] as u64 {
            let (a, b) = (self.cursors[a].numbers(), self.cursors[b].numbers());
            a_wins = a.is_some_and(|a| b.is_none_or(|b| a <= b));
        }
        std::hint::select_unpredictable(a_wins, (a, b), (b, a))
    }

    /// It has no row only if none has.
    #[inline]
    pub fn lowest(&self) -> &Cursor<N> {
        &self.cursors[self.winner]
    }

    /// Passes the lowest row, and returns the cursor that had it.
    #[inline(always)]
    pub fn advance(&mut self) -> io::Result<&Cursor<N>> {
        let input = self.winner % INPUTS_MAX;
        self.cursors[input].advance(self.runs[input].source())?;
        Ok(self.replay(input))
    }

    /// Passes the lowest rows, if they are a whole leaf in a part. Returns that, with its offset among all the
    /// inputs' parts, and the cursor that had it. Otherwise the lowest row is at hand.
    /// `before_passing` is shown that cursor while it is still at the leaf.
    #[inline(always)]
    pub fn take_leaf(
        &mut self,
        before_passing: impl FnOnce(&Cursor<N>, Source) -> io::Result<()>,
    ) -> io::Result<Option<(SharedLeaf<N>, &Cursor<N>)>> {
        if self.lowest().unread().is_some() { self.take_or_open(before_passing) } else { Ok(None) }
    }

    #[inline(never)]
    fn take_or_open(
        &mut self,
        before_passing: impl FnOnce(&Cursor<N>, Source) -> io::Result<()>,
    ) -> io::Result<Option<(SharedLeaf<N>, &Cursor<N>)>> {
        while let Some(mut leaf) = self.lowest().unread().copied() {
            let (input, last) = (self.winner, prefix_of(&leaf.last));
            let source = self.runs[input].source();
            if (0..self.runs.len()).all(|other| other == input || last < self.prefixes[other]) {
                leaf.pointer.offset +=
                    self.runs[..input].iter().map(|run| run.parts_bytes()).sum::<u64>();
                before_passing(&self.cursors[input], source)?;
                self.cursors[input].pass_leaf(source)?;
                return Ok(Some((leaf, self.replay(input))));
            }
            self.cursors[input].open_leaf(source)?;
            self.replay(input);
        }
        Ok(None)
    }

    /// After the winner's cursor has moved.
    #[inline(always)]
    fn replay(&mut self, input: usize) -> &Cursor<N> {
        self.prefixes[input] = prefix(&self.cursors[input]);
        let (mut winner, mut game) = (input, (self.cursors.len() + input) / 2 % INPUTS_MAX);
        while game > 0 {
            (winner, self.losers[game]) = self.play(winner, self.losers[game]);
            game /= 2;
        }
        self.winner = winner;
        &self.cursors[input]
    }
}
