//! Who keeps a place at a full port. It is free of I/O.
//!
//! A newcomer is never turned away, because nobody knows yet who it is. The oldest stranger from
//! the address that has the most of them makes room. So a flood from elsewhere never displaces an
//! honest caller, and one from the same address must fill the whole port during its handshake.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{IpAddr, Ipv6Addr};

use meridian_cluster::Role;
pub use meridian_engine::TokenId;
use meridian_model::limits::RESERVED_SHARE;

/// A small port keeps room for so many strangers, or a few honest callers who came at the same
/// moment would displace each other before any had shown its token.
const HANDSHAKES: usize = 4;
/// A command connects only for a moment, so its address is remembered beyond that.
const ADDRESSES_REMEMBERED: usize = 256;

/// Where a connection is from, and its number in the order of arrival.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key(IpAddr, u64);

impl Key {
    pub fn new(address: IpAddr, serial: u64) -> Self {
        match address.to_canonical() {
            // One host commonly has all the addresses of a /64.
            IpAddr::V6(v6) => Self(Ipv6Addr::from_bits(v6.to_bits() >> 64 << 64).into(), serial),
            v4 => Self(v4, serial),
        }
    }

    pub fn address(self) -> IpAddr {
        self.0
    }
}

/// The token that has the most of something. A role's tokens share its budget, and that one gives way.
pub fn heaviest(uses: impl Iterator<Item = (TokenId, u64)>) -> Option<TokenId> {
    let mut totals = BTreeMap::<_, u64>::new();
    uses.for_each(|(token, amount)| *totals.entry(token).or_default() += amount);
    totals.into_iter().max_by_key(|it| it.1).map(|it| it.0)
}

pub struct Places<T> {
    most: usize,
    strangers: BTreeMap<IpAddr, BTreeMap<u64, T>>,
    /// Each address with its count of strangers and the oldest of them. The last gives way first.
    ranking: BTreeSet<(usize, Reverse<u64>, IpAddr)>,
    stranger_count: usize,
    /// Indexed by role.
    known: [BTreeMap<Key, T>; Role::MAIN.len()],
    /// The last addresses from which a payer or a peer called, newest first.
    shown_from: VecDeque<IpAddr>,
}

impl<T> Places<T> {
    pub fn new(most: usize) -> Self {
        let (strangers, ranking, known, shown_from) = Default::default();
        Self { most, strangers, ranking, stranger_count: 0, known, shown_from }
    }

    pub fn strangers(&self) -> usize {
        self.stranger_count
    }

    pub fn of(&self, role: Role) -> impl ExactSizeIterator<Item = &T> {
        self.known[role as usize].values()
    }

    pub fn all(&self) -> impl Iterator<Item = &T> {
        let strangers = self.strangers.values().flat_map(BTreeMap::values);
        strangers.chain(self.known.iter().flat_map(BTreeMap::values))
    }

    pub fn remember(&mut self, address: IpAddr) {
        self.shown_from.retain(|&other| other != address);
        self.shown_from.truncate(ADDRESSES_REMEMBERED - 1);
        self.shown_from.push_front(address);
    }

    /// Whether a payer or a peer has lately called from that address.
    pub fn knows(&self, address: IpAddr) -> bool {
        self.shown_from.contains(&address)
    }

    fn known_count(&self) -> usize {
        self.known.iter().map(BTreeMap::len).sum()
    }

    /// Returns the stranger that must go, if the port was full.
    pub fn arrive(&mut self, Key(address, serial): Key, newcomer: T) -> Option<T> {
        let is_full = self.stranger_count + self.known_count() >= self.most;
        let first = self.ranking.last().filter(|_| is_full).copied();
        let displaced =
            first.and_then(|(_, oldest, from)| self.remove_stranger(Key(from, oldest.0)));
        self.change_strangers(address, |strangers| strangers.insert(serial, newcomer));
        displaced
    }

    /// A stranger has shown a token. Returns the connection that must go, if too many have.
    ///
    /// That is the longest idle of the token with the most, in the weakest role that has more than its
    /// reserved share. Only a role that has less than its own share may displace a stronger one.
    pub fn identify(
        &mut self,
        key: Key,
        role: Role,
        token_of: impl Fn(&T) -> TokenId,
        used_at: impl Fn(&T) -> u64,
    ) -> Option<T> {
        let newcomer = self.remove_stranger(key)?;
        let (reserved, mut displaced) = (self.most / RESERVED_SHARE, None);
        let for_strangers = reserved.max(HANDSHAKES);
        if self.known_count() >= self.most - for_strangers {
            let gives_way = |&(other, known): &(usize, &BTreeMap<Key, T>)| {
                known.len() + usize::from(other == role as usize) > reserved
            };
            let (other, known) =
                self.known.iter().enumerate().find(gives_way).expect("the shares leave room");
            let token = heaviest(known.values().chain([&newcomer]).map(|it| (token_of(it), 1)));
            let idlest = known
                .iter()
                .min_by_key(|(key, it)| (Some(token_of(it)) != token, used_at(it), key.1))
                .map(|it| *it.0);
            displaced = idlest.and_then(|idlest| self.known[other].remove(&idlest));
        }
        self.known[role as usize].insert(key, newcomer);
        displaced
    }

    pub fn leave(&mut self, key: Key) {
        self.remove_stranger(key);
        self.known.iter_mut().for_each(|known| drop(known.remove(&key)));
    }

    fn remove_stranger(&mut self, Key(address, serial): Key) -> Option<T> {
        self.change_strangers(address, |strangers| strangers.remove(&serial))
    }

    fn change_strangers(
        &mut self,
        address: IpAddr,
        change: impl FnOnce(&mut BTreeMap<u64, T>) -> Option<T>,
    ) -> Option<T> {
        let rank =
            |all: &BTreeMap<u64, T>| Some((all.len(), Reverse(*all.keys().next()?), address));
        let strangers = self.strangers.entry(address).or_default();
        rank(strangers).inspect(|old| _ = self.ranking.remove(old));
        self.stranger_count -= strangers.len();
        let removed = change(strangers);
        self.stranger_count += strangers.len();
        match rank(strangers) {
            Some(new) => drop(self.ranking.insert(new)),
            None => drop(self.strangers.remove(&address)),
        }
        removed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(host: u8, serial: u64) -> Key {
        Key::new([192, 0, 2, host].into(), serial)
    }

    #[test]
    fn a_flood_displaces_its_own_oldest_and_nobody_else() {
        let mut places = Places::new(32);
        assert_eq!(places.arrive(key(9, 0), 0), None);
        let displaced: Vec<_> = (1..100).filter_map(|n| places.arrive(key(1, n), n)).collect();
        assert_eq!((displaced, places.strangers()), ((1..69).collect(), 32));
        (0..100).for_each(|n| places.leave(key(if n == 0 { 9 } else { 1 }, n)));
        assert!(places.strangers.is_empty() && places.ranking.is_empty());
    }

    #[test]
    fn one_token_may_fill_a_port_but_gives_way_to_stronger_ones_down_to_its_share() {
        let (mut places, mut serial) = (Places::new(64), 0);
        let mut connect = |role: Role, count| {
            for _ in 0..count {
                serial += 1;
                assert_eq!(places.arrive(key(1, serial), serial), None);
                places.identify(key(1, serial), role, |_| 0, |&serial| serial);
            }
            Role::MAIN.map(|role| places.of(role).len())
        };
        assert_eq!(connect(Role::Auditor, 500), [60, 0, 0]);
        assert_eq!(connect(Role::Payer, 500), [4, 56, 0]);
        assert_eq!(connect(Role::Auditor, 500), [4, 56, 0]);
        assert_eq!(connect(Role::Operator, 500), [4, 4, 52]);
    }

    #[test]
    fn an_address_stays_known_after_its_caller_has_left() {
        let mut places = Places::new(32);
        [key(1, 0), key(2, 1)].into_iter().for_each(|key| _ = places.arrive(key, 0));
        places.identify(key(1, 0), Role::Payer, |_| 0, |_| 0);
        places.remember(key(1, 0).address());
        places.leave(key(1, 0));
        assert!(places.knows(key(1, 0).address()) && !places.knows(key(2, 1).address()));
    }

    #[test]
    fn a_small_port_that_is_full_still_lets_several_shake_hands_at_once() {
        let mut places = Places::new(32);
        for serial in 0..100 {
            places.arrive(key(1, serial), serial);
            places.identify(key(1, serial), Role::Auditor, |_| 0, |&serial| serial);
        }
        assert!((100..104).all(|serial| places.arrive(key(1, serial), serial).is_none()));
    }
}
