//! Columns that a thread has finished with, which it keeps for its next messages.
//!
//! A message of a few dozen items has a dozen columns. To allocate and free those cost more than to fill and read them.

use std::cell::RefCell;
use std::thread::LocalKey;

use prost::Message;

use crate::pb;

/// Of each kind.
const SPARES_MAX: usize = 32;
/// Larger columns are freed, which costs little beside their items.
const ITEMS_MAX: usize = 512;
const WALLETS_MAX: usize = 4 * ITEMS_MAX;

pub trait Spare: Message + Default + 'static {
    fn spares() -> &'static LocalKey<RefCell<Vec<Self>>>;

    /// For columns that agree with each other.
    fn is_small(&self) -> bool;

    /// Empty columns.
    #[inline]
    fn spare() -> Self {
        Self::spares().with_borrow_mut(Vec::pop).unwrap_or_default()
    }

    /// For columns that agree with each other.
    #[inline]
    fn keep(mut self) {
        if self.is_small() {
            self.clear();
            Self::spares()
                .with_borrow_mut(|all| all.extend((all.len() < SPARES_MAX).then_some(self)));
        }
    }
}

macro_rules! spare {
    ($columns:ty, $longest:ident) => {
        impl Spare for $columns {
            fn spares() -> &'static LocalKey<RefCell<Vec<Self>>> {
                thread_local!(static SPARES: RefCell<Vec<$columns>> = const { RefCell::new(vec![]) });
                &SPARES
            }

            fn is_small(&self) -> bool {
                self.tags.len() <= ITEMS_MAX && self.$longest.len() <= WALLETS_MAX
            }
        }
    };
}

spare!(pb::TransferColumns, wallets);
spare!(pb::ReadColumns, wallets);
spare!(pb::ConfirmedColumns, tags);
spare!(pb::BalanceColumns, balances);

#[test]
fn only_small_columns_are_kept_and_they_come_back_empty() {
    for (items, is_kept) in [(ITEMS_MAX, true), (ITEMS_MAX + 1, false)] {
        pb::ReadColumns { tags: vec![1; items], seen: vec![2], ..Default::default() }.keep();
        let spare = pb::ReadColumns::spare();
        assert_eq!((spare.tags.capacity() > 0, spare), (is_kept, Default::default()));
    }
}
