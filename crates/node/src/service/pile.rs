//! Requests for one lane that will be submitted together.

use meridian_engine::TokenId;
use meridian_model::{Conditions, Request};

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
        meridian_model::prefetch_end(&self.requests);
        self.weight += request.weight();
        self.conditions.push(conditions);
        self.tags.push(tag);
        self.requests.push(request);
    }

    pub fn into_submission(self, outlet: &Outlet, token: TokenId) -> Submission {
        Submission::batch(outlet.clone(), self.tags, self.requests).by(token).on(self.conditions)
    }
}
