//! Reads of one wallet at one timestamp have one answer, so they need ask only once.
//!
//! All the reads of a batch have the same stamp, and a popular wallet is in dozens of them. Its
//! leader, which has the most to do in the cluster, then gets two questions from each lane.
//!
//! Each read that shares a question counts as having sent its own, and repeats that if no answer
//! comes. So nothing here can do worse than lose a message.

use meridian_model::{GroupId, WalletId};
use meridian_protocol::timing;
use meridian_protocol::wire::{CallId, ReadMode};
use meridian_time::{Monotonic, Timestamp};
use rustc_hash::FxHashMap;

use super::rounds::Rounds;

/// A wallet that comes up again within about so many others is worth sharing.
const RECENT: usize = 128;

/// All that the answer depends on.
#[derive(Clone, Copy, PartialEq)]
pub struct Question {
    pub wallet: WalletId,
    pub at: Timestamp,
    pub how: ReadMode,
    /// A strong read is confirmed only by what is asked after it began, and a clock that stands
    /// still gives later reads the same timestamp.
    pub turn: u64,
}

#[derive(Clone, Copy)]
struct Asked {
    question: Question,
    /// The call that asked it second. The first is alone, so that most reads cost nothing here.
    again_by: Option<CallId>,
}

struct Sharers {
    asked_at: Monotonic,
    calls: Vec<CallId>,
}

pub struct Sharing {
    recent: Box<[Option<Asked>; RECENT]>,
    /// By the call that asked for them.
    open: FxHashMap<(CallId, GroupId), Sharers>,
    pub rounds: Rounds,
}

impl Sharing {
    pub fn new() -> Self {
        Self {
            recent: Box::new([None; RECENT]),
            open: FxHashMap::default(),
            rounds: Rounds::default(),
        }
    }

    /// Returns whether the call can wait for another's answer, and need not ask.
    #[inline]
    pub fn joins(&mut self, question: Question, part: (CallId, GroupId), now: Monotonic) -> bool {
        let (recent, (call, group)) = (&mut self.recent[question.wallet as usize % RECENT], part);
        let Some(asked) = recent.as_mut().filter(|asked| asked.question == question) else {
            *recent = Some(Asked { question, again_by: None });
            return false;
        };
        if let Some(sharers) = asked.again_by.and_then(|by| self.open.get_mut(&(by, group))) {
            sharers.calls.push(call);
            return true;
        }
        asked.again_by = Some(call);
        self.open.insert(part, Sharers { asked_at: now, calls: vec![] });
        false
    }

    /// The other calls that this one's answer is for.
    #[inline]
    pub fn take(&mut self, part: (CallId, GroupId)) -> Option<Vec<CallId>> {
        self.open.remove(&part).map(|sharers| sharers.calls)
    }

    /// Forgets the questions that no call can still be waiting for.
    pub fn sweep(&mut self, now: Monotonic) {
        self.open.retain(|_, sharers| now - sharers.asked_at <= timing::REQUEST_DEADLINE);
    }
}

#[test]
fn only_the_very_same_question_is_shared_and_only_until_it_is_answered() {
    let (mut sharing, now) = (Sharing::new(), Monotonic::ZERO);
    let question =
        Question { wallet: 7, at: Timestamp::from_nanos(5), how: ReadMode::Strong(None), turn: 0 };
    let joined = [1, 2, 3, 4].map(|call| sharing.joins(question, (call, 9), now));
    assert_eq!(joined, [false, false, true, true]);
    let taken = [(1, 9), (2, 8), (2, 9), (2, 9)].map(|part| sharing.take(part));
    assert_eq!(taken, [None, None, Some(vec![3, 4]), None]);
    assert!(!sharing.joins(question, (5, 9), now));
    for other in [
        Question { wallet: 7 + RECENT as WalletId, ..question },
        Question { at: Timestamp::from_nanos(6), ..question },
        Question { how: ReadMode::Waiting, ..question },
        Question { turn: 1, ..question },
    ] {
        assert!([6, 7, 8].map(|call| sharing.joins(question, (call, 9), now))[2]);
        assert!(!sharing.joins(other, (9, 9), now));
    }
}
