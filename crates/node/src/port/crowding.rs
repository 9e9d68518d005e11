//! Takes back the memory that callers have borrowed, when the node is about to run out.
//!
//! It goes by what the process really uses, so it also makes room for a copy or for the archive's caches. Freed memory
//! may stay with the allocator for the next callers. So only a new height closes connections, and never the height itself.

use std::collections::{BTreeMap, BinaryHeap};
use std::sync::{Arc, OnceLock};

use meridian_model::limits::{IDLE_CONNECTION_BYTES, Limit};
use meridian_model::memory::Budget;

use super::{Place, Port, Ports};
use crate::host;

static WATCHED: OnceLock<([Arc<Port>; 2], Budget)> = OnceLock::new();

pub(crate) fn watch(ports: &Ports, budget: Budget) {
    WATCHED.get_or_init(|| ([ports.api.clone(), ports.http.clone()], budget));
}

/// For the thread that looks at the process's memory.
#[derive(Default)]
pub struct Crowding {
    /// The most that the node has used since it became crowded.
    height: u64,
}

impl Crowding {
    /// `purge` has the allocator give back what is free, which may be enough.
    pub fn relieve(&mut self, purge: impl FnOnce()) {
        let Some((ports, budget)) = WATCHED.get() else { return };
        let mut used = host::used_bytes();
        if used > budget.crowded_bytes.max(self.height) {
            purge();
            used = host::used_bytes();
            if used > budget.crowded_bytes.max(self.height) {
                close_heaviest(ports, (used - budget.crowded_bytes) as usize, budget.caller_bytes);
            }
        }
        self.height = if used > budget.crowded_bytes { used.max(self.height) } else { 0 };
    }
}

/// Until `wanted` bytes are free, or callers have no more than their `share`. The token that has the most goes first,
/// and all strangers count as one.
fn close_heaviest(ports: &[Arc<Port>], wanted: usize, share: usize) {
    let mut by_token = BTreeMap::<_, Vec<(u64, usize, Arc<Place>)>>::new();
    for port in ports {
        let (places, now) = (Vec::from_iter(port.places.lock().all().cloned()), port.millis());
        for place in places {
            let (token, bytes) = (place.role.get().map(|_| place.token()), place.bytes());
            let bytes = bytes + IDLE_CONNECTION_BYTES;
            by_token.entry(token).or_default().push((place.burden(bytes, now), bytes, place));
        }
    }
    let mut tokens = Vec::from_iter(by_token.into_values());
    tokens.iter_mut().for_each(|places| places.sort_by_key(|it| it.0));
    let totals = tokens.iter().map(|places| places.iter().map(|it| it.1).sum::<usize>());
    let mut heaviest = BinaryHeap::from_iter(totals.zip(0_usize..));
    let mut total: usize = heaviest.iter().map(|it| it.0).sum();
    let allowed = total.saturating_sub(wanted).max(share);
    while total > allowed
        && let Some((own, token)) = heaviest.pop()
        && let Some((_, bytes, place)) = tokens[token].pop()
    {
        place.close(Limit::TokenMemory);
        heaviest.push((own - bytes, token));
        total -= bytes;
    }
}
