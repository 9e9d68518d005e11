//! The keys and names in a seed's requests. A few keys are very busy, and the few names keep colliding: with each
//! other, with numbered openings, and with themselves on other terms.

use meridian_model::find::KeyHash;
use meridian_model::{
    Currency, Memo, NamedWallet, Position, ReadAt, Request, Scan, Sharding, Terms, TransferId,
    WalletId, candidates,
};
use meridian_time::Timestamp;

use crate::dice::Dice;

/// The first two have the same first candidate.
pub const NAMES: [&str; 4] = ["twin447886~0", "twin460657~0", "ada/CHF", LONG_NAME];
const LONG_NAME: &str = "customers/0193a5f2-7c1e-7b6a-9f00-5d2c8e41b7aa/savings/CHF";
const TERMS: Terms = Terms { currency: Currency(*b"CHF"), opening_balance: 5, overdraft_limit: 0 };

/// The history format knows only legs, so it follows from the id alone.
pub fn memo_of(id: TransferId) -> Memo {
    let reference = if id.is_multiple_of(4) { "rent" } else { "" };
    let keys = [(3, "busy".to_owned()), (5, order_of(id))];
    let keys = keys.iter().filter(|it| id.is_multiple_of(it.0)).map(|it| &*it.1);
    Memo::new(reference, keys, id.is_multiple_of(7).then_some(("till", "7"))).expect("it is short")
}

fn order_of(id: TransferId) -> String {
    format!("order:{}", id / 10)
}

/// What a node asks next, once it has heard that the wallet of this request is taken.
pub fn at_next_candidate(terms: Terms, asked: &NamedWallet) -> Option<Request> {
    let wallet = candidates(&asked.name).skip_while(|&it| it != asked.wallet).nth(1)?;
    Some(Request::OpenNamed { terms, wallets: vec![NamedWallet { wallet, ..asked.clone() }] })
}

/// `sent` transfers have been drawn so far.
pub fn request(dice: &mut Dice, sharding: Sharding, sent: usize, at: Timestamp) -> Request {
    let name = dice.pick(&NAMES);
    let candidate = |number| -> WalletId { candidates(name).nth(number).expect("it has many") };
    let (group, limit) = (dice.below(sharding.groups as usize) as u32, dice.pick(&[1, 3, 256]));
    match dice.below(12) {
        0 | 1 => {
            let class = dice.pick(&["customer", "customer", "customer", ""]).into();
            let wallets = vec![NamedWallet { wallet: candidate(0), name: name.into(), class }];
            Request::OpenNamed { terms: TERMS, wallets }
        }
        2 => Request::Open { terms: TERMS, wallets: vec![candidate(dice.below(2))] },
        3 => {
            let wallet = candidate(dice.below(2));
            let (group, scan) = (sharding.group_of(wallet), Scan::Name { wallet });
            Request::Scan { group, at, scan, limit }
        }
        4 => Request::Scan { group, at, scan: Scan::Names { from: 0 }, limit },
        5 => Request::Balances { wallets: Default::default(), at: ReadAt::Strong },
        _ => {
            let recent = order_of(sent.saturating_sub(dice.below(20)) as TransferId);
            let key = KeyHash::of(dice.pick(&["busy", &recent]));
            let scan = Scan::Keyed { key, after: Position::end_of(Timestamp::ZERO) };
            Request::Scan { group, at, scan, limit: limit.max(20) }
        }
    }
}

#[test]
fn two_of_the_names_collide() {
    assert_eq!(candidates(NAMES[0]).next(), candidates(NAMES[1]).next());
}
