//! Which rows may be sent: those whose earlier rows on the same wallets all have their outcomes.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};

use meridian_model::{Few, Transfer};

pub struct Order {
    /// For each row, how many rows it waits for, and the next row on each of its wallets.
    waits: Vec<u32>,
    successors: Vec<Few<usize>>,
    ready: BinaryHeap<Reverse<usize>>,
}

impl Order {
    pub fn by_wallet<'a>(transfers: impl Iterator<Item = &'a Transfer> + Clone) -> Self {
        let (mut order, mut last_on) = (Self::none(transfers.clone()), HashMap::new());
        for (row, transfer) in transfers.enumerate() {
            for earlier in transfer.legs.iter().filter_map(|leg| last_on.insert(leg.wallet, row)) {
                order.waits[row] += 1;
                order.successors[earlier].push(row);
            }
        }
        order.ready.retain(|&Reverse(row)| order.waits[row] == 0);
        order
    }

    pub fn none<'a>(transfers: impl Iterator<Item = &'a Transfer>) -> Self {
        let rows = transfers.count();
        let ready = (0..rows).map(Reverse).collect();
        Self { waits: vec![0; rows], successors: vec![Few::default(); rows], ready }
    }

    /// The most rows that must go one after another.
    pub fn longest_chain(&self) -> usize {
        let mut lengths = vec![1; self.waits.len()];
        for (row, successors) in self.successors.iter().enumerate() {
            for &next in successors.iter() {
                lengths[next] = lengths[next].max(lengths[row] + 1);
            }
        }
        lengths.into_iter().max().unwrap_or(0)
    }

    pub fn take_ready(&mut self) -> Option<usize> {
        self.ready.pop().map(|Reverse(row)| row)
    }

    /// Until this is called for a row, all that follow it on its wallets are held back.
    pub fn decided(&mut self, row: usize) {
        for &next in self.successors[row].iter() {
            self.waits[next] -= 1;
            if self.waits[next] == 0 {
                self.ready.push(Reverse(next));
            }
        }
    }
}

#[test]
fn a_chain_goes_through_every_shared_wallet() {
    let transfer = |(from, to)| {
        let legs =
            [(from, -1), (to, 1)].map(|(wallet, change)| meridian_model::Leg { wallet, change });
        Transfer::new(1, None, legs.into_iter().collect(), None, "".into()).unwrap()
    };
    let rows = [(1, 2), (5, 6), (2, 3), (7, 8), (3, 5)].map(transfer);
    assert_eq!(Order::by_wallet(rows.iter()).longest_chain(), 3);
    assert_eq!(Order::none(rows.iter()).longest_chain(), 1);
}
