//! Replies on their way from a front to a caller. The two usual kinds lie back to back as words, and never become a
//! [`Reply`] on the way to a stream.

use std::collections::VecDeque;

use meridian_time::Timestamp;

use crate::{Outcome, Reply};

/// A usual reply is its key, its timestamp, a count, and so many balances.
const HEAD_WORDS: usize = 3;

/// The balances of a small read, or with none a confirmed transfer.
#[derive(Clone, Copy, Debug)]
pub struct UsualReply<'a> {
    pub timestamp: Timestamp,
    pub balances: &'a [i64],
}

impl UsualReply<'_> {
    #[inline(always)]
    pub fn is_transfer(self) -> bool {
        self.balances.is_empty()
    }

    #[inline(always)]
    pub fn words(self) -> usize {
        HEAD_WORDS + self.balances.len()
    }
}

impl From<UsualReply<'_>> for Reply {
    fn from(UsualReply { timestamp, balances }: UsualReply) -> Self {
        match balances {
            [] => Self::Transfer(Outcome::confirmed(timestamp)),
            _ => Self::Balances { timestamp, balances: balances.iter().copied().collect() },
        }
    }
}

/// A queue of replies, each with a *key* that says whose it is. The usual ones come out first.
#[derive(Clone, Debug, Default)]
pub struct Replies {
    words: Vec<i64>,
    /// So many of those have been taken.
    taken: usize,
    usual: usize,
    others: VecDeque<(u64, Reply)>,
}

impl Replies {
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.usual + self.others.len()
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Makes room for usual ones of so many [words](UsualReply::words).
    #[inline(always)]
    pub fn reserve(&mut self, words: usize) {
        self.words.reserve(words);
    }

    /// It keeps its memory.
    pub fn clear(&mut self) {
        self.words.clear();
        self.others.clear();
        (self.taken, self.usual) = (0, 0);
    }

    /// With no balances it is a confirmed transfer.
    #[inline(always)]
    pub fn push_usual(
        &mut self,
        key: u64,
        timestamp: Timestamp,
        balances: impl ExactSizeIterator<Item = i64>,
    ) {
        crate::prefetch_end(&self.words);
        self.words.extend_from_slice(&[key as i64, timestamp.as_nanos(), balances.len() as i64]);
        balances.for_each(|it| self.words.push(it));
        self.usual += 1;
    }

    #[inline]
    pub fn push(&mut self, key: u64, reply: Reply) {
        self.others.push_back((key, reply));
    }

    /// For when they are about to be read, by another thread than wrote them.
    pub fn fetch(&self) {
        crate::fetch_all(&self.words);
        crate::fetch_all(self.others.as_slices().0);
    }

    #[inline(always)]
    pub fn usual(&self) -> impl Iterator<Item = (u64, UsualReply<'_>)> {
        let mut rest = &self.words[self.taken..];
        std::iter::from_fn(move || split_first(&mut rest))
    }

    #[inline(always)]
    pub fn pop_usual(&mut self) -> Option<(u64, UsualReply<'_>)> {
        let (key, reply) = split_first(&mut &self.words[self.taken..])?;
        self.taken += reply.words();
        self.usual -= 1;
        Some((key, reply))
    }

    /// The next of either kind.
    pub fn pop(&mut self) -> Option<(u64, Reply)> {
        let usual = self.pop_usual().map(|(key, reply)| (key, reply.into()));
        usual.or_else(|| self.others.pop_front())
    }

    pub fn into_each(mut self) -> impl Iterator<Item = (u64, Reply)> {
        std::iter::from_fn(move || self.pop())
    }
}

#[inline(always)]
fn split_first<'a>(words: &mut &'a [i64]) -> Option<(u64, UsualReply<'a>)> {
    let (&[key, nanos, count], rest) = words.split_first_chunk::<HEAD_WORDS>()?;
    let balances;
    (balances, *words) = rest.split_at(count as usize);
    Some((key as u64, UsualReply { timestamp: Timestamp::from_nanos(nanos), balances }))
}

impl FromIterator<(u64, Reply)> for Replies {
    fn from_iter<I: IntoIterator<Item = (u64, Reply)>>(replies: I) -> Self {
        Self { others: replies.into_iter().collect(), ..Self::default() }
    }
}

#[test]
fn replies_of_every_kind_come_out_once_with_their_keys() {
    let (mut replies, timestamp) = (Replies::default(), Timestamp::from_nanos(-7));
    replies.push(1, Reply::Conflict);
    replies.push_usual(u64::MAX, timestamp, [i64::MIN, 0].into_iter());
    replies.push_usual(3, timestamp, [].into_iter());
    assert_eq!((replies.len(), replies.usual().count()), (3, 2));
    let balances = [i64::MIN, 0].into_iter().collect();
    assert_eq!(replies.pop(), Some((u64::MAX, Reply::Balances { timestamp, balances })));
    assert_eq!((replies.len(), replies.usual().count()), (2, 1));
    let rest = [(3, Reply::Transfer(Outcome::confirmed(timestamp))), (1, Reply::Conflict)];
    assert!(replies.into_each().eq(rest));
}
