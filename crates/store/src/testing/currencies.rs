//! A page of an audit takes its lane about as long whatever the order of its currencies.

use std::time::Instant;

use meridian_engine::Book as _;
use meridian_model::{Currency, TOTALS_ROWS_MAX, Terms};
use meridian_time::Timestamp;

use super::watched::{Watched, founded};
use crate::Options;

#[test]
fn a_page_of_totals_is_not_slow_if_each_currency_sorts_before_the_last() {
    let [rising, falling] = [|it| it, |it| TOTALS_ROWS_MAX - it].map(|order: fn(u32) -> u32| {
        let folder = founded();
        let (_store, mut book) = Watched::new().start(folder.path(), Options::default()).unwrap();
        for number in 0..TOTALS_ROWS_MAX {
            let currency = Currency([676, 26, 1].map(|it| b'A' + (order(number) / it % 26) as u8));
            let terms = Terms { currency, opening_balance: 1, overdraft_limit: 0 };
            book.open(Timestamp::from_nanos(1), terms, &[number.into()]);
        }
        let timed = |_| {
            let (began, mut totals) = (Instant::now(), vec![]);
            book.add_up(0..TOTALS_ROWS_MAX, Timestamp::from_nanos(1), &mut totals).unwrap();
            assert!(totals.len() == TOTALS_ROWS_MAX as usize);
            assert!(totals.is_sorted_by_key(|it| it.currency));
            began.elapsed()
        };
        (0..10).map(timed).min().unwrap()
    });
    assert!(falling < 10 * rising, "{falling:?} against {rising:?}");
}
