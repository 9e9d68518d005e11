//! Requests for one lane that will be submitted together.

use meridian_engine::TokenId;
use meridian_model::Request;
use meridian_time::Timestamp;

use crate::lane::{Outlet, Submission};

#[derive(Clone, Default)]
pub struct Pile {
    tags: Vec<u64>,
    requests: Vec<Request>,
    /// These two leave out their last zeros. The lane frees each list on another thread, which is
    /// dearer than filling it, so one that says nothing is never allocated.
    millis_left: Vec<u32>,
    seen: Vec<Timestamp>,
    pub weight: usize,
}

impl Pile {
    pub fn is_empty(&self) -> bool {
        self.tags.is_empty()
    }

    pub fn reserve(&mut self, requests: usize) {
        self.tags.reserve(requests);
        self.requests.reserve(requests);
    }

    #[inline]
    pub fn push(&mut self, tag: u64, request: Request, millis_left: u32, seen: Timestamp) {
        meridian_model::prefetch_end(&self.requests);
        self.weight += request.weight();
        put_sparse(&mut self.millis_left, &self.tags, millis_left);
        put_sparse(&mut self.seen, &self.tags, seen);
        self.tags.push(tag);
        self.requests.push(request);
    }

    pub fn into_submission(self, outlet: &Outlet, token: TokenId) -> Submission {
        let Self { tags, requests, millis_left, seen, .. } = self;
        Submission::batch(outlet.clone(), tags, requests).by(token).within(millis_left).above(seen)
    }
}

/// For the request that follows those `tags`.
#[inline]
fn put_sparse<T: Default + PartialEq>(column: &mut Vec<T>, tags: &Vec<u64>, value: T) {
    if value != T::default() {
        column.reserve(tags.capacity() - column.len());
        column.resize_with(tags.len(), T::default);
        column.push(value);
    }
}
