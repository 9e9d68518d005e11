//! The items that have backed off, and wait for the budget of retries.
//!
//! Beside a stopped group, its items alone want more retries than the budget has, and all are wasted.
//! So each kind of failure has a line, and the lines take turns. An item that met a passing fault then still gets its retry.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};

use meridian_model::{Failure, Overload, Refusal};

use super::table::Key;
use crate::Cause;

#[derive(Clone, Copy, PartialEq)]
pub enum Line {
    /// A node did not answer in time, or gave up by itself.
    Unanswered,
    /// It could not be reached, or refused for a fault.
    Faulted,
    /// It had no room.
    Excess,
    SlowLeader,
}

impl Line {
    pub const ALL: [Self; 4] = [Self::Unanswered, Self::Faulted, Self::Excess, Self::SlowLeader];
    /// Those of the items that were refused for overload.
    pub const REFUSED: [Self; 2] = [Self::Excess, Self::SlowLeader];

    pub fn after(cause: &Cause) -> Self {
        match cause {
            Cause::NoAnswer
            | Cause::Node(Failure::Unknown | Failure::Refused(Refusal::Unavailable)) => {
                Self::Unanswered
            }
            Cause::Node(Failure::Refused(Refusal::Overloaded { cause, .. })) => match cause {
                Overload::SlowLeader => Self::SlowLeader,
                _ => Self::Excess,
            },
            _ => Self::Faulted,
        }
    }
}

#[derive(Default)]
pub struct Lines {
    keys: [VecDeque<Key>; Line::ALL.len()],
    turns: usize,
}

impl Lines {
    /// All of them, from the one after that which was last [served](Self::served).
    pub fn in_turn(&self) -> impl Iterator<Item = Line> + use<> {
        Line::ALL.into_iter().cycle().skip(self.turns).take(Line::ALL.len())
    }

    pub fn served(&mut self, line: Line) {
        self.turns = line as usize + 1;
    }

    pub fn any_refused(&self) -> bool {
        Line::REFUSED.into_iter().any(|it| !self[it].is_empty())
    }

    pub fn clear(&mut self) {
        self.keys.iter_mut().for_each(VecDeque::clear);
    }
}

impl Index<Line> for Lines {
    type Output = VecDeque<Key>;

    fn index(&self, line: Line) -> &Self::Output {
        &self.keys[line as usize]
    }
}

impl IndexMut<Line> for Lines {
    fn index_mut(&mut self, line: Line) -> &mut Self::Output {
        &mut self.keys[line as usize]
    }
}
