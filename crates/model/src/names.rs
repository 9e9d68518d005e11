//! Wallets that were opened under a name.
//!
//! A name gives a series of wallet numbers, its *candidates*, and its wallet is the first of those that no other
//! opening had taken. That wallet's own group keeps the name. So there is no directory to keep in step, and
//! nothing depends on the cluster's layout.
//!
//! A wallet never loses its name or gains one. So all who try the candidates in order stop at the same one, however
//! they race, and a candidate that does not exist proves that the name has no wallet.

use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Invalid, WalletId};

pub const NAME_BYTES_MAX: usize = 128;
pub const CLASS_BYTES_MAX: usize = 32;
/// In one request.
pub const NAMES_MAX: usize = 1_000;

/// JavaScript and spreadsheets keep numbers of 15 digits exactly. Numbered openings may use these too.
pub const NAMED_WALLETS: Range<WalletId> = 900_000_000_000_000..1_000_000_000_000_000;
/// With a billion names in one region, one candidate in 40 is taken.
const CANDIDATES: usize = 32;
/// Every count of regions up to ten divides this.
const REGION_CYCLE: u64 = 2_520;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NamedWallet {
    pub wallet: WalletId,
    pub name: Box<str>,
    /// Empty if it has none.
    pub class: Box<str>,
}

fn check_text(text: &str, bytes: usize) -> Result<(), Invalid> {
    let is_clean = text.len() <= bytes
        && text.trim() == text
        && !text.starts_with('@')
        && !text.contains(|it: char| it.is_control() || it == ',');
    is_clean.then_some(()).ok_or(Invalid::Name)
}

pub fn check_name(name: &str) -> Result<(), Invalid> {
    if name.is_empty() { Err(Invalid::Name) } else { check_text(name, NAME_BYTES_MAX) }
}

pub fn check_class(class: &str) -> Result<(), Invalid> {
    check_text(class, CLASS_BYTES_MAX)
}

impl NamedWallet {
    /// For the wallets of one opening.
    pub fn check_all(all: &[Self]) -> Result<(), Invalid> {
        let is_in_form = all.len() <= NAMES_MAX
            && all.is_sorted_by(|a, b| a.wallet < b.wallet)
            && all.iter().all(|it| NAMED_WALLETS.contains(&it.wallet));
        is_in_form.then_some(()).ok_or(Invalid::Oversized)?;
        all.iter().try_for_each(|it| check_name(&it.name).and(check_class(&it.class)))
    }

    /// `all` is sorted by wallet.
    pub fn among(all: &[Self], wallet: WalletId) -> Option<&Self> {
        all.binary_search_by_key(&wallet, |it| it.wallet).ok().map(|at| &all[at])
    }
}

/// It decides where names are looked for, so it can never change. A name that ends in `~` and a digit has its
/// home in that region.
pub fn candidates(name: &str) -> impl Iterator<Item = WalletId> + use<> {
    let region = match *name.as_bytes() {
        [.., b'~', digit @ b'0'..=b'9'] => Some(u64::from(digit - b'0')),
        _ => None,
    };
    // With a weaker hash, whoever may choose names could take all the candidates of another.
    let mut named = ring::digest::Context::new(&ring::digest::SHA256);
    named.update(name.as_bytes());
    (0..CANDIDATES as u8).map(move |number| {
        let mut hasher = named.clone();
        hasher.update(&[number]);
        let hash = *hasher.finish().as_ref().first_chunk().expect("it has 32 bytes");
        let first = NAMED_WALLETS.start.next_multiple_of(REGION_CYCLE);
        let count = (NAMED_WALLETS.end - first) / REGION_CYCLE * REGION_CYCLE;
        let offset = u64::from_le_bytes(hash) % count;
        first + region.map_or(offset, |region| offset - offset % REGION_CYCLE + region)
    })
}

/// Opens names, in rounds. Each round asks for every unopened name at its present candidate.
pub struct NameOpening {
    class: Box<str>,
    /// Each with how many of its candidates are known to be taken.
    unopened: BTreeMap<Box<str>, usize>,
    opened: BTreeMap<Box<str>, WalletId>,
}

impl NameOpening {
    pub fn new<'a>(names: impl IntoIterator<Item = &'a str>, class: &str) -> Result<Self, Invalid> {
        check_class(class)?;
        let first = |name: &str| check_name(name).map(|()| (name.into(), 0));
        let unopened = names.into_iter().map(first).collect::<Result<_, _>>()?;
        Ok(Self { class: class.into(), unopened, opened: BTreeMap::new() })
    }

    /// Sorted by wallet, and empty at the end. Of two names with one candidate, the second waits for a later round.
    pub fn next_round(&self) -> Result<Vec<NamedWallet>, Invalid> {
        let mut round = BTreeMap::new();
        for (name, &taken) in &self.unopened {
            let wallet = candidates(name).nth(taken).ok_or(Invalid::Name)?;
            let named = || NamedWallet { wallet, name: name.clone(), class: self.class.clone() };
            round.entry(wallet).or_insert_with(named);
        }
        Ok(round.into_values().collect())
    }

    pub fn note_opened(&mut self, opened: Vec<NamedWallet>) {
        for NamedWallet { wallet, name, .. } in opened {
            self.unopened.remove(&name);
            self.opened.insert(name, wallet);
        }
    }

    /// For the wallet that an [`Invalid::NameTaken`] names.
    pub fn note_taken(&mut self, asked: &NamedWallet) {
        self.unopened.entry(asked.name.clone()).and_modify(|taken| *taken += 1);
    }

    pub fn wallet_of(&self, name: &str) -> Option<WalletId> {
        self.opened.get(name).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn candidates_never_change_and_keep_to_their_range_and_region() {
        assert_eq!(
            Vec::from_iter(candidates("ada/EUR").take(2)),
            [977_509_314_933_001, 918_213_329_393_480]
        );
        for (region, regions) in (1..=10).flat_map(|count| (0..count).map(move |it| (it, count))) {
            for wallet in candidates(&format!("ada/{regions}~{region}")) {
                assert!(NAMED_WALLETS.contains(&wallet) && wallet % regions == region);
            }
        }
    }

    #[test]
    fn a_name_is_clean_text_of_a_bounded_length() {
        let long = "é".repeat(NAME_BYTES_MAX / 2);
        for name in ["7", "users:17:EUR", "ada@example.com", "Ada Lovelace", &long] {
            assert_eq!(check_name(name), Ok(()), "{name}");
        }
        for name in ["", " a", "a ", "a\n", "a\0b", "a,b", "@a", &format!("{long}x")] {
            assert_eq!(check_name(name), Err(Invalid::Name), "{name}");
        }
    }
}
