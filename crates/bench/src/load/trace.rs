//! A trace's requests, dealt to the senders in turn.

use std::sync::Arc;

use meridian_history::{Op, Trace};
use rayon::prelude::*;

use super::{Class, Request, Requests, Share};

/// A burst counts as if it went on at this rate or less. Senders beyond those would take cores
/// from the nodes and only lengthen their queues.
const BURST_PER_S_MAX: usize = 1_200_000;
const BURST_US: u64 = 50_000;

pub(super) fn requests_per_s(trace: &Trace) -> f64 {
    let busiest = |micros: u64| {
        let spells = trace.requests.chunk_by(|a, b| a.0 / micros == b.0 / micros);
        spells.map(<[_]>::len).max().unwrap_or(0) * (1_000_000 / micros) as usize
    };
    let sustained = busiest(1_000_000).min(2 * BURST_PER_S_MAX);
    sustained.max(busiest(BURST_US).min(BURST_PER_S_MAX)) as f64
}

/// For each request, whether an earlier one had its identity.
pub(super) fn repeats(trace: &Trace) -> Vec<bool> {
    let all = trace.requests.par_iter().enumerate();
    let mut transfers: Vec<_> =
        all.filter_map(|(index, (_, op))| Some((op.identity()?, index))).collect();
    transfers.par_sort_unstable();
    let mut repeats = vec![false; trace.requests.len()];
    for pair in transfers.windows(2).filter(|pair| pair[0].0 == pair[1].0) {
        repeats[pair[1].1] = true;
    }
    repeats
}

pub(super) fn requests(trace: &Trace, repeats: Arc<Vec<bool>>, share: Share) -> Requests<'_> {
    let indices = (share.index as usize..trace.requests.len()).step_by(share.count as usize);
    Box::new(indices.map(move |index| {
        let (at_us, op) = trace.requests[index].clone();
        let class = match op {
            Op::Transfer { .. } | Op::Apply(_) if repeats[index] => Class::Uncounted,
            Op::Transfer { .. } | Op::Apply(_) => Class::Transfer,
            Op::Read { .. } | Op::Wallets(_) => Class::Read,
            Op::Audit => Class::Audit,
            Op::Lookup(_) => Class::Uncounted,
        };
        Request { at_us, op, class }
    }))
}

#[cfg(test)]
mod tests {
    use meridian_history::Setup;
    use meridian_model::Leg;

    use super::*;

    #[test]
    fn each_request_goes_to_one_sender_and_only_an_identitys_first_is_counted() {
        let pay = |payer, id| {
            let legs = [(payer, -1), (9, 1)].map(|(wallet, change)| Leg { wallet, change });
            Op::Transfer { id, owner: None, legs: legs.into_iter().collect() }
        };
        let ops = [pay(1, 7), pay(1, 7), pay(2, 7), Op::Audit, pay(1, 7)];
        let trace = Trace { setup: Setup::new(9, 0), requests: (0..).zip(ops).collect() };
        let repeats = Arc::new(repeats(&trace));
        let of = |index| {
            let share = Share { index, count: 2, regions: 1, region: None, ids: None };
            requests(&trace, repeats.clone(), share)
                .map(|it| (it.at_us, it.class))
                .collect::<Vec<_>>()
        };
        assert_eq!(of(0), [(0, Class::Transfer), (2, Class::Transfer), (4, Class::Uncounted)]);
        assert_eq!(of(1), [(1, Class::Uncounted), (3, Class::Audit)]);
    }
}
