//! What a participant remembers of other groups' attempts, so that it never says "not prepared" of
//! one that it prepared, and never prepares one twice. It forgets only below the owner's watermark,
//! and refuses everything there.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::GroupId;
use meridian_time::Timestamp;
use rustc_hash::FxHashMap;

use crate::ports::Serial;
use crate::wire::AttemptId;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub enum Memory {
    Unseen,
    /// Prepared, but with no vote until the credits that it rides on are decided.
    Riding,
    Prepared(Timestamp),
    /// It never has had a vote for it, and never will.
    Fenced,
    /// Its owner has finished with it.
    Past,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Visitor {
    watermark: Serial,
    /// No attempt is above this. They nearly always come in order, so the list is seldom looked at.
    newest: Serial,
    /// Sorted.
    attempts: VecDeque<(Serial, Memory)>,
}

impl Visitor {
    fn position(&self, serial: Serial) -> Result<usize, usize> {
        if self.newest < serial {
            return Err(self.attempts.len());
        }
        self.attempts.binary_search_by_key(&serial, |attempt| attempt.0)
    }
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Visitors(FxHashMap<GroupId, Visitor>);

impl Visitors {
    pub fn recall(&self, attempt: AttemptId) -> Memory {
        let Some(visitor) = self.0.get(&attempt.owner) else { return Memory::Unseen };
        if attempt.serial < visitor.watermark {
            return Memory::Past;
        }
        match visitor.position(attempt.serial) {
            Ok(at) => visitor.attempts[at].1,
            Err(_) => Memory::Unseen,
        }
    }

    /// Only for a rider, and before its vote has been given.
    pub fn revise(&mut self, attempt: AttemptId, memory: Memory) {
        let visitor = self.0.get_mut(&attempt.owner).expect("it was prepared");
        if let Ok(at) = visitor.position(attempt.serial) {
            visitor.attempts[at].1 = memory;
        }
    }

    pub fn remember(&mut self, attempt: AttemptId, memory: Memory, watermark: Serial) {
        let visitor = self.0.entry(attempt.owner).or_default();
        let Err(at) = visitor.position(attempt.serial) else {
            panic!("P5: {attempt:?} was prepared or fenced twice");
        };
        if at == visitor.attempts.len() {
            visitor.attempts.push_back((attempt.serial, memory));
        } else {
            visitor.attempts.insert(at, (attempt.serial, memory));
        }
        visitor.newest = visitor.newest.max(attempt.serial);
        if watermark > visitor.watermark {
            visitor.watermark = watermark;
            while visitor.attempts.pop_front_if(|oldest| oldest.0 < watermark).is_some() {}
        }
    }
}
