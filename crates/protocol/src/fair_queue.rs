//! A queue in which tokens take turns, so that none waits behind another's backlog.
//!
//! It is start-time fair queueing: of the tokens that wait, the one that has been served the least weight goes next.

use std::collections::VecDeque;

use crate::ports::TokenId;

/// The places that an empty line keeps of those that a burst gave it.
const PLACES_KEPT: usize = 64;

pub struct FairQueue<T> {
    /// An empty one is kept for the next token that needs it.
    lines: Vec<Line<T>>,
    weight: usize,
    /// What the last line to go had been served by then. A new line starts there.
    served: usize,
}

struct Line<T> {
    token: TokenId,
    /// Each with its weight.
    items: VecDeque<(usize, T)>,
    weight: usize,
    served: usize,
}

impl<T> Line<T> {
    fn pop_if(&mut self, is_due: impl FnOnce(&T) -> bool) -> Option<(usize, T)> {
        let (weight, item) = self.items.pop_front_if(|it| is_due(&it.1))?;
        self.weight -= weight;
        if self.items.is_empty() {
            self.items.shrink_to(PLACES_KEPT);
        }
        Some((weight, item))
    }
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { lines: Vec::new(), weight: 0, served: 0 }
    }
}

impl<T> FairQueue<T> {
    pub fn weight(&self) -> usize {
        self.weight
    }

    pub fn weight_of(&self, token: TokenId) -> usize {
        self.lines.iter().find(|it| it.token == token).map_or(0, |it| it.weight)
    }

    pub fn push(&mut self, token: TokenId, weight: usize, item: T) {
        assert!(weight > 0);
        let own = self.lines.iter().position(|it| it.token == token);
        let at = own.or_else(|| self.lines.iter().position(|it| it.weight == 0));
        let at = at.unwrap_or_else(|| {
            self.lines.push(Line { token, items: VecDeque::new(), weight: 0, served: 0 });
            self.lines.len() - 1
        });
        let line = &mut self.lines[at];
        line.served = if own.is_some() { line.served.max(self.served) } else { self.served };
        (line.token, line.weight) = (token, line.weight + weight);
        line.items.push_back((weight, item));
        self.weight += weight;
    }

    pub fn pop(&mut self) -> Option<(TokenId, T)> {
        let line = self.lines.iter_mut().filter(|it| it.weight > 0).min_by_key(|it| it.served)?;
        let (weight, item) = line.pop_if(|_| true)?;
        (self.served, self.weight) = (line.served, self.weight - weight);
        line.served += weight;
        Some((line.token, item))
    }

    /// The tokens that have something waiting.
    pub fn tokens(&self) -> impl Iterator<Item = TokenId> {
        self.lines.iter().filter(|it| it.weight > 0).map(|it| it.token)
    }

    /// Takes a token's oldest items for as long as `is_over` holds. They do not count as served.
    pub fn drain_while(
        &mut self,
        token: TokenId,
        is_over: impl Fn(&T) -> bool,
    ) -> impl Iterator<Item = T> {
        let (mut line, total) =
            (self.lines.iter_mut().find(|it| it.token == token), &mut self.weight);
        std::iter::from_fn(move || {
            let (weight, item) = line.as_mut()?.pop_if(&is_over)?;
            *total -= weight;
            Some(item)
        })
    }
}

#[test]
fn tokens_are_served_equal_weights_and_each_in_its_own_order() {
    let mut queue = FairQueue::default();
    (0..100).for_each(|item| queue.push(1, 4, item));
    assert!((0..50).all(|item| queue.pop() == Some((1, item))));
    (0..100).for_each(|item| queue.push(2, 1, item));
    let late = Vec::from_iter((0..25).filter_map(|_| queue.pop().filter(|it| it.0 == 2)));
    assert_eq!(late, Vec::from_iter((0..20).map(|item| (2, item))));
    assert_eq!(queue.drain_while(1, |&item| item < 90).count(), 35);
    assert_eq!([queue.weight_of(1), queue.weight_of(2), queue.weight()], [40, 80, 120]);
}
