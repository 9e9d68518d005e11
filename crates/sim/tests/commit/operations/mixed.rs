//! A random search: all kinds of operation at once on four wallets, with short holds, tight limits and dying leaders.
//! The oracle judges every outcome and every read. Ordinary seeds settle too few holds for that.

use std::collections::BTreeMap;

use meridian_sim::Loss;

use super::*;

struct Search {
    bank: Bank,
    dice: u64,
    wallets: [WalletId; 4],
    /// Each with its payer and payee.
    holds: Vec<(CallId, [WalletId; 2])>,
}

impl Search {
    fn below(&mut self, bound: i64) -> i64 {
        self.dice += 1;
        (scatter(self.dice) % bound as u64) as i64
    }

    fn pair(&mut self) -> [WalletId; 2] {
        let payer = self.below(4);
        [payer, (payer + 1 + self.below(3)) % 4].map(|it| self.wallets[it as usize])
    }

    /// One of the last few that have been confirmed.
    fn recent_hold(&mut self) -> Option<(Identity, [WalletId; 2])> {
        let skipped = self.below(3) as usize;
        let confirmed = self.holds.iter().rev().filter_map(|&(call, pair)| {
            let call = &self.bank.world.calls()[call];
            match (&call.request, call.reply()?) {
                (Request::Transfer(sent), Reply::Transfer(Outcome { reason: None, .. })) => {
                    Some((sent.identity, pair))
                }
                _ => None,
            }
        });
        confirmed.take(skipped + 1).last()
    }

    fn terms(&mut self, wallet: WalletId) -> Kind {
        let amendment = match self.below(8) {
            0 => Amendment::MaxBalance(None),
            1 | 2 => Amendment::MaxBalance(Some(80 + self.below(100))),
            3 => Amendment::DebitLimit(None),
            4 => Amendment::OverdraftLimit(self.below(30)),
            _ => {
                let (amount, window) = (20 + self.below(150), ms(2 + self.below(100)));
                Amendment::DebitLimit(Some(DebitLimit { amount, window }))
            }
        };
        Kind::Amend { wallet, amendment }
    }

    fn step(&mut self) {
        let (choice, amount, lasts) = (self.below(20), 1 + self.below(40), ms(5 + self.below(80)));
        let held = self.recent_hold().filter(|_| choice >= 11);
        let pair @ [payer, payee] = held.map_or_else(|| self.pair(), |it| it.1);
        let (changes, owner) = ([(payer, -amount), (payee, amount)], pair[self.below(2) as usize]);
        let (owner, kind) = match (choice, held) {
            (0, _) => (payer, self.terms(payer)),
            (1, _) => (owner, chargeback(&changes)),
            (2, _) => (payer, hold(&[(payer, 0), (payee, 0)], lasts)),
            (3..7, _) => (owner, hold(&changes, lasts)),
            (_, None) => (owner, pay(&changes)),
            (11..14, Some((hold, _))) => (hold.owner, replace(hold, &changes, lasts)),
            (14 | 15, Some((hold, _))) => (hold.owner, tip(hold, &changes)),
            (16 | 17, Some((hold, _))) => (owner, capture(hold, &changes, choice == 16)),
            (18, Some((hold, _))) => (owner, Kind::Void { hold }),
            (_, Some((of, _))) => {
                let group = self.bank.world.topology().sharding.group_of(of.owner);
                let at = self.bank.world.now() - ms(amount / 4);
                self.bank.call(Request::Scan { group, at, scan: Scan::Remainder { of }, limit: 1 });
                self.bank.call(Request::Line(of, owner));
                return;
            }
        };
        let places_hold = kind.expiry().is_some();
        let call = self.bank.send_as(owner, kind);
        self.holds.extend(places_hold.then_some((call, pair)));
    }
}

fn search(seed: u64, met: &mut BTreeMap<&str, u64>) {
    let bank = Bank::open();
    let ([a, b, c], [d, ..]) = (bank.euros, bank.more_euros);
    let mut it = Search { bank, dice: seed << 32, wallets: [a, b, c, d], holds: vec![] };
    let (slow, by) = (it.below(3) as usize, Span::from_micros(it.below(3_000)));
    it.bank.slow_down(slow, by);
    let (gap_max, killed_at) = (500 << it.below(4), it.below(1_600));
    for step in 0..800 {
        it.step();
        if step == killed_at {
            let group = it.below(3) as GroupId;
            let node = it.bank.leader(group);
            it.bank.world.inject(Fault::Kill { node, loss: Loss::Unsynced, length: ms(2_000) });
        }
        let gap = Span::from_micros(it.below(gap_max));
        it.bank.wait(gap);
    }
    // Each is decided in the end.
    (0..it.bank.world.calls().len()).for_each(|call| _ = it.bank.reply(call));
    met.iter_mut().for_each(|(what, count)| *count += it.bank.count(what));
    it.bank.end();
}

#[test]
fn all_kinds_of_operation_keep_their_rules_together() {
    let range = std::env::var("SEEDS").unwrap_or("0..8".into());
    let (first, end) = range.split_once("..").expect("SEEDS is a range");
    let confirmed =
        ["confirmed: replacement", "confirmed: capture with a tip", "confirmed: capture"];
    let declined = ["declined: cap", "declined: limit", "declined: funds", "declined: expired"];
    let mut met = BTreeMap::from_iter(confirmed.into_iter().chain(declined).map(|it| (it, 0)));
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        search(seed, &mut met);
    }
    println!("{met:?}");
    assert!(met.values().all(|&count| count >= 10));
}
