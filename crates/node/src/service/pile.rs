//! Requests for one lane that will be submitted together.

use meridian_engine::TokenId;
use meridian_model::{Conditions, Request, SmallRequest, SmallRequests, prefetch_end};

use crate::lane::{Outlet, Submission};

#[derive(Clone, Default)]
pub struct Pile {
    tags: Vec<u64>,
    requests: Vec<Request>,
    conditions: Vec<Conditions>,
    pub weight: usize,
}

impl Pile {
    pub fn is_empty(&self) -> bool {
        self.tags.is_empty()
    }

    pub fn reserve(&mut self, requests: usize) {
        self.tags.reserve(requests);
        self.requests.reserve(requests);
        self.conditions.reserve(requests);
    }

    #[inline]
    pub fn push(&mut self, tag: u64, request: Request, conditions: Conditions) {
        prefetch_end(&self.requests);
        self.weight += request.weight();
        self.conditions.push(conditions);
        self.tags.push(tag);
        self.requests.push(request);
    }

    pub fn into_submission(self, outlet: &Outlet, token: TokenId) -> Submission {
        Submission::batch(outlet.clone(), self.tags, self.requests).by(token).on(self.conditions)
    }
}

/// The same for those that travel as bytes.
#[derive(Clone, Default)]
pub struct SmallPile {
    tags: Vec<u64>,
    requests: SmallRequests,
}

impl SmallPile {
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.tags.is_empty()
    }

    #[inline(always)]
    pub fn weight(&self) -> usize {
        self.requests.weight()
    }

    pub fn reserve(&mut self, transfers: usize, reads: usize) {
        self.tags.reserve_exact(transfers + reads);
        self.requests.reserve((transfers, reads));
    }

    #[inline(always)]
    pub fn push(&mut self, tag: u64, request: SmallRequest, conditions: Conditions) {
        prefetch_end(&self.tags);
        self.tags.push(tag);
        self.requests.push(request, conditions);
    }

    pub fn into_submission(self, outlet: &Outlet, token: TokenId) -> Submission {
        Submission::of_small(outlet.clone(), self.tags, self.requests).by(token)
    }
}

/// One of each, for requests that have been decoded one by one.
#[derive(Clone, Default)]
pub struct Piles(SmallPile, Pile);

impl Piles {
    /// At `most` so many will come before they are taken.
    pub fn push(&mut self, tag: u64, request: Request, conditions: Conditions, most: usize) {
        let Some(small) = SmallRequest::of(&request) else {
            return self.1.push(tag, request, conditions);
        };
        if self.0.is_empty() {
            self.0.reserve(most, 0);
        }
        self.0.push(tag, small, conditions);
    }

    pub fn take(&mut self, outlet: &Outlet, token: TokenId) -> impl Iterator<Item = Submission> {
        let Self(small, others) = std::mem::take(self);
        let small = (!small.is_empty()).then(|| small.into_submission(outlet, token));
        small.into_iter().chain((!others.is_empty()).then(|| others.into_submission(outlet, token)))
    }
}
