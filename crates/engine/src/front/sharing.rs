//! Reads of one wallet at one timestamp have one answer, so they need ask only once.
//!
//! All the reads of a wave have the same stamp, and a popular wallet is in dozens of them. Its
//! leader, which has the most to do in the cluster, then gets two questions from each lane.
//!
//! A shared question is never sent again. Each of its reads counts as having sent its own, and
//! repeats that if no answer comes. So nothing here can do worse than lose a message.

use meridian_model::WalletId;
use meridian_time::{Monotonic, Timestamp};
use rustc_hash::FxHashMap;

use super::calls::shared_id;
use crate::timing;
use crate::wire::CallId;

/// A wallet that comes up again within about so many others is worth sharing.
const RECENT: usize = 128;

/// All that the answer depends on.
#[derive(Clone, Copy, PartialEq)]
pub struct Question {
    pub wallet: WalletId,
    pub at: Timestamp,
    pub waits: bool,
}

struct Shared {
    asked_at: Monotonic,
    calls: Vec<CallId>,
}

pub struct Sharing {
    /// Lately asked, and under which id if it was asked twice.
    recent: Box<[Option<(Question, Option<CallId>)>; RECENT]>,
    open: FxHashMap<CallId, Shared>,
    count: u64,
}

impl Sharing {
    /// `count` starts at random, so that an answer to an earlier boot fits no question of this one.
    pub fn new(count: u64) -> Self {
        Self { recent: Box::new([None; RECENT]), open: FxHashMap::default(), count }
    }

    /// The id to ask under, or `None` if the answer is on its way already.
    #[inline]
    pub fn ask(&mut self, question: Question, call: CallId, now: Monotonic) -> Option<CallId> {
        let recent = &mut self.recent[question.wallet as usize % RECENT];
        let Some((_, id)) = recent.as_mut().filter(|(asked, _)| *asked == question) else {
            *recent = Some((question, None));
            return Some(call);
        };
        if let Some(shared) = id.and_then(|id| self.open.get_mut(&id)) {
            shared.calls.push(call);
            return None;
        }
        self.count = self.count.wrapping_add(1);
        let id = *id.insert(shared_id(self.count));
        self.open.insert(id, Shared { asked_at: now, calls: vec![call] });
        Some(id)
    }

    /// The calls that an answer under this id is for.
    pub fn take(&mut self, id: CallId) -> Vec<CallId> {
        self.open.remove(&id).map_or_else(Vec::new, |shared| shared.calls)
    }

    /// Forgets the questions that no call can still be waiting for.
    pub fn sweep(&mut self, now: Monotonic) {
        self.open.retain(|_, shared| now - shared.asked_at <= timing::REQUEST_DEADLINE);
    }
}

#[test]
fn only_the_very_same_question_is_shared_and_only_until_it_is_answered() {
    let (mut sharing, now) = (Sharing::new(0), Monotonic::ZERO);
    let question = Question { wallet: 7, at: Timestamp::from_nanos(5), waits: true };
    let shared = shared_id(1);
    let asked = [1, 2, 3].map(|call| sharing.ask(question, call, now));
    assert_eq!(asked, [Some(1), Some(shared), None]);
    assert_eq!((sharing.take(shared), sharing.take(shared)), (vec![2, 3], vec![]));
    assert_eq!(sharing.ask(question, 4, now), Some(shared_id(2)));
    for other in [
        Question { wallet: 7 + RECENT as WalletId, ..question },
        Question { at: Timestamp::from_nanos(6), ..question },
        Question { waits: false, ..question },
    ] {
        sharing.ask(question, 5, now);
        assert_eq!(sharing.ask(other, 6, now), Some(6));
    }
}
