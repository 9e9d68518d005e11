//! A book done the obvious way, which makes up its own writes and checks a real book against them.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use meridian_engine::{
    Account, Book as _, Budget, Debited, DebitsRead, Decision, Paged, Read, Serial, Slot,
    Unreadable, posting_digest,
};
use meridian_model::*;
use meridian_store::Book;
use meridian_time::{Span, Timestamp};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub const START: Position =
    Position { timestamp: Timestamp::from_nanos(i64::MIN), identity: Identity { owner: 0, id: 0 } };

#[derive(Clone)]
pub struct Model {
    random: SmallRng,
    now: i64,
    pub has_rising_ids: bool,
    /// Of the few postings that are very late, in nanoseconds. A write takes about 4.
    pub lateness_max: i64,
    accounts: Vec<(Account, BTreeMap<Position, i64>)>,
    decisions: BTreeMap<Position, Decision>,
}

impl Model {
    pub fn new(seed: u64) -> Self {
        let random = SmallRng::seed_from_u64(!seed);
        Self {
            random,
            now: -2_000,
            has_rising_ids: false,
            lateness_max: 20_000,
            accounts: Vec::new(),
            decisions: BTreeMap::new(),
        }
    }

    pub fn with_rising_ids(self) -> Self {
        Self { has_rising_ids: true, ..self }
    }

    /// The same seed and counts give the same writes. Without a book, only the model takes them.
    pub fn write(&mut self, mut book: Option<&mut Book>, count: usize) {
        for _ in 0..count {
            if self.accounts.len() < 2 || self.random.random_ratio(1, 100) {
                self.open(book.as_deref_mut());
            } else {
                self.transfer(book.as_deref_mut());
            }
        }
    }

    fn open(&mut self, book: Option<&mut Book>) {
        let (opened_at, balance) = (Timestamp::from_nanos(self.now), self.random.random());
        let terms = Terms {
            currency: Currency(*b"EUR"),
            opening_balance: balance,
            overdraft_limit: i64::MAX,
        };
        let count = self.random.random_range(1..40);
        let wallets: Vec<WalletId> = (0..count).map(|_| self.random.random()).collect();
        for &wallet in &wallets {
            self.accounts.push((Account { wallet, terms, opened_at, balance }, BTreeMap::new()));
        }
        if let Some(book) = book {
            book.open(opened_at, terms, &wallets);
        }
    }

    /// Slot 0 is hot and the next few are warm.
    fn slot(random: &mut SmallRng, wallets: usize) -> usize {
        let among = [1, 1, 6, wallets][random.random_range(0..4)];
        random.random_range(0..among.min(wallets))
    }

    /// Timestamps often tie, most are a little late, and a few are very late. Sums overflow.
    fn transfer(&mut self, mut book: Option<&mut Book>) {
        let random = &mut self.random;
        self.now += random.random_range(0..8);
        let lateness = if random.random_ratio(1, 200) { self.lateness_max } else { 40 };
        let timestamp = Timestamp::from_nanos(self.now - random.random_range(0..lateness));
        let mut slots = [(); 2].map(|()| Self::slot(random, self.accounts.len()));
        if slots[0] == slots[1] {
            slots[1] = (slots[0] + 1) % self.accounts.len();
        }
        let amount = random.random_range(1..=i64::MAX) >> random.random_range(0..63) | 1;
        let changes = [(slots[0], -amount), (slots[1], amount)];
        let legs =
            changes.map(|(slot, change)| Leg { wallet: self.accounts[slot].0.wallet, change });
        let reference = "é".repeat(random.random_range(0..10)).into();
        let currency = random.random::<bool>().then_some(Currency(*b"EUR"));
        let id = if self.has_rising_ids { self.decisions.len() as u128 } else { random.random() };
        let transfer = Transfer::new(id, None, legs.into_iter().collect(), currency, reference);
        let transfer = transfer.unwrap();
        let position = Position { timestamp, identity: transfer.identity };
        let mut verdict = Verdict::Declined { wallet: legs[0].wallet };
        if random.random_ratio(9, 10) {
            verdict = Verdict::Confirmed;
            for (slot, change) in changes {
                let (account, postings) = &mut self.accounts[slot];
                account.balance = account.balance.wrapping_add(change);
                postings.insert(position, change);
                if let Some(book) = &mut book {
                    book.post(slot as Slot, position, change);
                }
            }
        }
        let attempt = Serial { term: 3, sequence: self.decisions.len() as u64 };
        let code = 1 + (attempt.sequence % 8) as u8;
        let reason =
            meridian_model::Reason::from_code(code).filter(|_| verdict != Verdict::Confirmed);
        let decision =
            Decision { transfer, outcome: Outcome { verdict, timestamp, reason }, attempt };
        let mut content = vec![];
        let mut packed = decision.pack(&mut content);
        if verdict != Verdict::Confirmed && attempt.sequence.is_multiple_of(3) {
            packed = packed.filed_above(Timestamp::from_nanos(self.now));
        }
        if let Some(book) = book {
            book.decide_packed(&packed);
        }
        self.decisions.insert(packed.position, decision);
    }

    fn lines(&self, slot: usize) -> impl Iterator<Item = StatementLine> {
        let (account, postings) = &self.accounts[slot];
        postings.iter().scan(account.terms.opening_balance, |balance, (&position, &change)| {
            *balance = balance.wrapping_add(change);
            Some(StatementLine { position, change, balance_after: *balance })
        })
    }

    fn check_wallet(
        &self,
        book: &Book,
        slot: usize,
        after: Position,
        at: Timestamp,
        limit: usize,
    ) -> Result<(), Unreadable> {
        let account = self.accounts[slot].0;
        assert_eq!(book.find(account.wallet), Some(slot as Slot));
        assert_eq!(book.account(slot as Slot), account);
        let all = Vec::from_iter(self.lines(slot).take_while(|line| line.position.timestamp <= at));
        let lines = || all.iter().copied();
        let balance = lines().last().map_or(account.terms.opening_balance, |l| l.balance_after);
        assert_eq!(book.balance_at(slot as Slot, at)?, balance, "slot {slot} at {at}");
        let page: Vec<_> = lines().filter(|line| line.position > after).take(limit).collect();
        assert_eq!(book.statement(slot as Slot, after, at, limit)?, page);
        let of_others = |it: &Position| it.identity.owner != account.wallet && *it > after;
        let positions = book.positions(slot as Slot, after, limit)?;
        let due = self.accounts[slot].1.keys().copied().filter(of_others);
        let due = due.take_while(|it| positions.len() < limit || Some(it) <= positions.last());
        assert!(due.eq(positions.iter().copied().filter(of_others)));
        let later = all.iter().filter(|line| line.position.timestamp > after.timestamp);
        let due: i128 = later.map(|it| -i128::from(it.change.min(0))).sum();
        assert_eq!(debited(book, slot as Slot, (after.timestamp, at))?, due);
        for before in [after, Position::end_of(Timestamp::MAX)] {
            let older = &all[..all.partition_point(|line| line.position < before)];
            let page: Vec<_> = older.iter().copied().rev().take(limit).collect();
            assert_eq!(book.statement_before(slot as Slot, (START, before), at, limit)?, page);
            if let Some(middle) = page.get(page.len() / 2) {
                let newer =
                    book.statement_before(slot as Slot, (middle.position, before), at, limit)?;
                assert_eq!(newer, page[..page.len() / 2]);
            }
        }
        Ok(())
    }

    fn check_totals(&self, book: &Book, at: Timestamp) -> Result<(), Unreadable> {
        let (mut expected, mut found, mut from) = (vec![], vec![], 0);
        for slot in (0..book.wallets()).take_while(|&slot| book.account(slot).opened_at <= at) {
            let (account, balance) = (book.account(slot), book.balance_at(slot, at)?);
            Total::of(account.terms, [(account.wallet, balance)]).add_to(&mut expected);
        }
        // The first pages are paged in, as on a lane.
        let page_in = |from: Slot| {
            let read = Read::Page(Scan::Totals { from }, at, 3_000);
            let mut poll = book.page_in(read).filter(|_| from < 6_000)?;
            while poll() == Paged::Reading {
                std::thread::yield_now();
            }
            Some(())
        };
        while let (_, end) =
            (page_in(from), book.add_up(from..book.wallets().min(from + 3_000), at, &mut found)?)
            && end > from
        {
            from = end;
        }
        assert_eq!(found, expected, "at {at}");
        Ok(())
    }

    fn check_journal(
        &self,
        book: &Book,
        after: Position,
        until: Timestamp,
        limit: usize,
    ) -> Result<(), Unreadable> {
        // Not by `JournalPage::of`, which is part of what is checked.
        let mut decisions = (self.decisions.range((Excluded(after), Unbounded)))
            .take_while(|(position, _)| position.timestamp <= until)
            .take(limit);
        let mut rows = 0;
        let last = decisions.find(|(_, decision)| {
            rows += 1 + decision.transfer.legs.len() / 8;
            rows >= limit
        });
        let full_at = last.map(|(&position, _)| position);
        let end = full_at.unwrap_or(Position::end_of(until));
        let decisions: Vec<_> = (self.decisions.range((Excluded(after), Unbounded)))
            .take_while(|(position, _)| **position <= end)
            .take(limit)
            .map(|(at, it)| (*at, it.clone()))
            .collect();
        let page = book.journal(after, until, limit)?;
        assert_eq!((page.decisions, page.full_at), (decisions, full_at));
        Ok(())
    }

    /// Every second wallet and identity is unknown.
    fn check_batches(&self, book: &Book, known: impl Iterator<Item = Identity>) {
        let pairs = known.flat_map(|it| [it, Identity { owner: !it.owner, ..it }]);
        let (identities, mut are_new, mut found) = (Vec::from_iter(pairs), vec![true], vec![None]);
        book.are_new(&identities, &mut are_new);
        assert_eq!(are_new.len(), identities.len());
        assert!(are_new.iter().step_by(2).all(|is_new| !is_new));
        let wallets = Vec::from_iter(identities.iter().map(|it| it.owner));
        book.find_all(&wallets, &mut found);
        let singly = |&wallet| book.find(wallet).map(|slot| (slot, book.account(slot)));
        assert_eq!(found, Vec::from_iter(wallets.iter().map(singly)));
    }

    pub fn check_some(&self, book: &Book, random: &mut SmallRng) {
        assert_eq!(book.wallets() as usize, self.accounts.len());
        assert_eq!(book.find(random.random()), None);
        assert_eq!(
            book.decision(Identity { owner: random.random(), id: random.random() }).unwrap(),
            None
        );
        let mut moment = || {
            let reach = 10i64.pow(random.random_range(1..6));
            Timestamp::from_nanos(self.now + 3 - random.random_range(0..reach))
        };
        let (mut after, until) = (Position::end_of(moment()), moment());
        if let Some((position, decision)) = self.decisions.range(after..).next() {
            assert_eq!(book.decision(position.identity).unwrap().as_ref(), Some(decision));
            if random.random() {
                after = *position;
            }
        }
        self.check_batches(book, self.decisions.range(after..).take(70).map(|it| it.0.identity));
        let limit = [0, 1, 7, 300][random.random_range(0..4)];
        self.check_journal(book, after, until, limit).unwrap();
        if !self.accounts.is_empty() {
            self.check_wallet(book, Self::slot(random, self.accounts.len()), after, until, limit)
                .unwrap();
        }
    }

    pub fn identities(&self) -> impl Iterator<Item = Identity> {
        self.decisions.keys().map(|position| position.identity)
    }

    /// The digest of all its postings and decisions.
    pub fn history(&self) -> u64 {
        let postings = (0..).zip(&self.accounts).flat_map(|(slot, (_, postings))| {
            postings.iter().map(move |(&at, &change)| posting_digest(slot, at, change))
        });
        let decisions = self.decisions.iter().map(|(at, it)| {
            it.pack(&mut Vec::new()).filed_above(at.timestamp - Span::NANOSECOND).digest()
        });
        postings.chain(decisions).fold(0, u64::wrapping_add)
    }

    /// Reads every row that the book has.
    pub fn check_all(&self, book: &Book) {
        self.try_check_all(book).unwrap();
    }

    /// A read may fail, but one that succeeds must be right.
    pub fn try_check_all(&self, book: &Book) -> Result<(), Unreadable> {
        assert_eq!(book.wallets() as usize, self.accounts.len());
        for at in [Timestamp::from_nanos(self.now / 2), Timestamp::MAX] {
            (0..self.accounts.len())
                .try_for_each(|slot| self.check_wallet(book, slot, START, at, usize::MAX))?;
            self.check_totals(book, at)?;
        }
        self.check_journal(book, START, Timestamp::MAX, usize::MAX)?;
        for (position, decision) in &self.decisions {
            assert_eq!(book.decision(position.identity)?.as_ref(), Some(decision));
        }
        self.check_batches(book, self.decisions.keys().map(|it| it.identity));
        Ok(())
    }
}

/// As a leader asks for it.
pub fn debited(
    book: &Book,
    slot: Slot,
    (after, until): (Timestamp, Timestamp),
) -> Result<i128, Unreadable> {
    let mut read = DebitsRead { slot, after, until, is_paged_in: false };
    loop {
        match book.debited(read, &Budget::new(0)) {
            Debited::Sum(sum) => return Ok(sum),
            Debited::Later(mut poll) if !read.is_paged_in => {
                while matches!(poll(), Paged::Reading | Paged::Fetching) {
                    std::thread::yield_now();
                }
            }
            Debited::Later(_) | Debited::Unreadable => return Err(Unreadable),
        }
        read.is_paged_in = true;
    }
}
