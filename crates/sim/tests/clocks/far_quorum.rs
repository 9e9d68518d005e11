//! The cover against a quorum of regions. Run with `--nocapture` for the figures.

use meridian_model::{ReadAt, Request};
use meridian_sim::{Shape, Violation};

use crate::bank::{Bank, ms};

#[test]
fn the_cover_is_quicker_than_a_quorum_of_regions() -> Result<(), Violation> {
    let mut reads = vec![];
    for far_quorum in [false, true] {
        let clock_width = meridian_time::Span::from_micros(100);
        let shape =
            Shape { regions: 3, nodes: 9, groups: 9, far_quorum, clock_width, ..Shape::default() };
        let mut bank = Bank::open(shape, None)?;
        bank.world.run_for(ms(10_000))?;
        let (near, far) = (bank.wallet_at(0), bank.wallet_at(1));
        for kind in ["Now", "leased read", "transfer"] {
            let mut waits = vec![];
            for _ in 0..200 {
                let request = match kind {
                    "Now" => Request::Now,
                    "transfer" => bank.payment(near, far),
                    _ => Request::Balances {
                        at: ReadAt::Leased,
                        wallets: [near].into_iter().collect(),
                    },
                };
                let began = bank.world.now();
                bank.insist(0, &request)?;
                waits.push(bank.world.now() - began);
                bank.world.run_for(ms(37))?;
            }
            waits.sort();
            println!("far quorum {far_quorum}, {kind}: median {}, p99 {}", waits[100], waits[198]);
            reads.extend((kind == "leased read").then_some(waits[100]));
        }
    }
    assert!(reads[0] < ms(10) && reads[1] > ms(30), "{reads:?}");
    Ok(())
}
