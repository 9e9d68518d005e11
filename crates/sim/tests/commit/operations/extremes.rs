//! Amounts, times and identities at the ends of their ranges, in any order. This build checks all arithmetic.

use meridian_sim::Loss;

use super::*;

const AMOUNTS: [i64; 6] = [1, 2, 1 << 62, i64::MAX / 2 + 1, i64::MAX - 1, i64::MAX];
const SEEDS: u64 = 12;
const ROUNDS: usize = 150;

struct Dice(u64);

impl Dice {
    fn pick<T: Copy>(&mut self, all: &[T]) -> T {
        self.0 = scatter(self.0.wrapping_add(1));
        all[self.0 as usize % all.len()]
    }

    fn changes(&mut self, wallets: &[WalletId]) -> Vec<(WalletId, i64)> {
        let pair = |_| {
            let amount = self.pick(&AMOUNTS);
            [(self.pick(wallets), -amount), (self.pick(wallets), amount)]
        };
        let all = Vec::from_iter((0..2).flat_map(pair));
        all[..self.pick(&[2, 2, 4])].to_vec()
    }

    /// `earlier` has what was sent before, with the legs that it was asked for.
    fn kind(&mut self, wallets: &[WalletId], earlier: &[Transfer]) -> Kind {
        let (changes, amount) = (self.changes(wallets), self.pick(&AMOUNTS));
        let (wallet, span) = (self.pick(wallets), self.pick(&[ms(300), ms(99_000), Span::MAX]));
        let recent = Vec::from_iter(earlier.iter().rev().take(12));
        let (of, legs) = match recent[..] {
            [] => return pay(&changes),
            _ => {
                let it = self.pick(&recent);
                let asked =
                    it.kind().map(|kind| kind.legs().iter().map(|it| (it.wallet, it.change)));
                let plain = || it.legs.iter().map(|it| (it.wallet, it.change)).collect();
                (it.identity, asked.map_or_else(plain, Vec::from_iter))
            }
        };
        let scaled = |by: i64| Vec::from_iter(legs.iter().map(|it| (it.0, it.1.signum() * by)));
        let amend = |amendment| Kind::Amend { wallet, amendment };
        let window = self.pick(&[Span::NANOSECOND, ms(200), DebitLimit::WINDOW_MAX]);
        match self.pick(&Vec::from_iter(0..16)) {
            0 | 1 => pay(&changes),
            2 => chargeback(&changes),
            3..6 => hold(&changes, span),
            6 => refund(of, &scaled(-amount)),
            7 => capture(of, &scaled(amount), true),
            8 => capture(of, &[], false),
            9 => capture(of, &changes, true),
            10 => tip(of, &scaled(amount)),
            11 => replace(of, &scaled(amount), span),
            12 => Kind::Void { hold: of },
            13 => limit(wallet, self.pick(&[0, i64::MAX, i64::MAX])),
            14 => amend(Amendment::MaxBalance(self.pick(&[None, None, Some(amount)]))),
            _ => amend(Amendment::DebitLimit(
                self.pick(&[None, Some(DebitLimit { amount, window })]),
            )),
        }
    }

    fn read(&mut self, bank: &Bank, wallet: WalletId, of: Identity) -> Request {
        let (now, edge) = (bank.world.now(), |it| Timestamp::from_nanos(it));
        let times = [edge(i64::MIN), Timestamp::ZERO, now - ms(3_000), now, Timestamp::MAX];
        let mut position = || Position { timestamp: self.pick(&times), identity: of };
        let (after, before) = (position(), position());
        let from = self.pick(&[0, 1, u32::MAX]);
        let scan = self.pick(&[
            Scan::Balances { from },
            Scan::Totals { from },
            Scan::Journal { after },
            Scan::Statement { wallet, after },
            Scan::StatementBetween { wallet, after, before },
            Scan::Feed { after },
            Scan::Holds { wallet, after },
            Scan::Postings { since: before.timestamp, from, after },
            Scan::Remainder { of },
            Scan::Names { from },
        ]);
        let group = bank.world.topology().sharding.group_of(scan.wallet().unwrap_or(wallet));
        let (at, wallets) = (self.pick(&times[1..4]), [wallet].into_iter().collect());
        match self.pick(&[0, 1, 1, 1]) {
            0 => Request::Wallets { wallets, at },
            _ => Request::Scan { group, at, scan, limit: self.pick(&[1, 2, u32::MAX]) },
        }
    }
}

fn play(seed: u64) {
    let mut shape = Shape { nodes: 9, ..Shape::default() };
    (shape.limits.unsaved_bytes, shape.limits.retained_bytes) = (2_000, 20_000);
    let (mut bank, mut dice, mut sent) = (Bank::with(shape), Dice(seed << 32), vec![]);
    let wallets = Vec::from_iter(u64::MAX - 5..=u64::MAX);
    for &wallet in &wallets {
        let opening_balance = dice.pick(&[-i64::MAX, 0, 1 << 62, i64::MAX]);
        let terms = Terms { currency: EUR, opening_balance, overdraft_limit: i64::MAX };
        bank.ask(Request::Open { terms, wallets: vec![wallet] });
    }
    for round in 0..ROUNDS {
        for _ in 0..4 {
            let (id, kind) = (u128::MAX - sent.len() as u128, dice.kind(&wallets, &sent));
            let Ok(it) = Transfer::of_kind(id, None, kind, None, "".into()) else { continue };
            bank.call(Request::Transfer(sent.push_mut(it).clone()));
        }
        bank.wait(ms(40));
        for of in sent.iter().rev().take(3).map(|it| it.identity).collect::<Vec<_>>() {
            let wallet = dice.pick(&wallets);
            let read = dice.read(&bank, wallet, of);
            bank.call(read);
        }
        if round % 50 == 25 {
            let node = bank.leader(dice.pick(&[0, 1, 2]));
            bank.world.inject(Fault::Kill { node, loss: Loss::Unsynced, length: ms(100) });
            bank.wait(ms(3_000));
        }
    }
    assert!(bank.count("store: merges") > 0);
    bank.end();
}

#[test]
fn extreme_operations_and_reads_overflow_nothing_and_break_no_rule() {
    (1..=SEEDS).for_each(play);
}
