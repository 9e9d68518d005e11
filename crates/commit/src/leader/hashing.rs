//! Hash tables whose keys a caller picks.
//!
//! With a public hash, a payer could choose ids or wallets that all collide, and every use of the
//! table would search them all. So the hash has a secret key. It comes from the lane's seed, which
//! is random in a node and chosen in the simulator.

use std::collections::HashMap;
use std::hash::{BuildHasher, Hasher};

use meridian_model::Identity;
use siphasher::sip::SipHasher13;

/// The golden ratio.
pub const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

pub type IdentityMap<V> = HashMap<Identity, V, IdentityHash>;
/// For keys of a few bytes, such as slots. A caller picks among so few that a cheaper hash will do.
pub type SmallKeyMap<K, V> = HashMap<K, V, SmallKeyHash>;

#[derive(Clone, Copy)]
pub struct IdentityHash(pub u64);

#[derive(Clone, Copy)]
pub struct SmallKeyHash(u64);

pub fn identity_map<V>(seed: u64) -> IdentityMap<V> {
    HashMap::with_hasher(IdentityHash(seed))
}

pub fn small_key_map<K, V>(seed: u64) -> SmallKeyMap<K, V> {
    // What timing may tell of this key must not tell the seed.
    HashMap::with_hasher(SmallKeyHash(SipHasher13::new_with_keys(seed, 1).finish()))
}

/// For the table that every transfer passes through, where SipHash took a tenth of the owner's work. A caller who
/// does not know the keys can make neither product zero.
#[derive(Clone, Copy)]
pub struct QuickIdentityHash([u64; 4]);

impl QuickIdentityHash {
    pub fn new(seed: u64) -> Self {
        Self([2, 3, 4, 5].map(|it| SipHasher13::new_with_keys(seed, it).finish()))
    }

    #[inline(always)]
    pub fn of(&self, Identity { owner, id }: Identity) -> u64 {
        let [a, b, c, d] = self.0;
        folded_product(folded_product(id as u64 ^ a, (id >> 64) as u64 ^ b) ^ c, owner ^ d)
    }
}

#[inline(always)]
pub fn folded_product(one: u64, other: u64) -> u64 {
    let product = u128::from(one) * u128::from(other);
    product as u64 ^ (product >> 64) as u64
}

impl BuildHasher for IdentityHash {
    type Hasher = SipHasher13;

    #[inline]
    fn build_hasher(&self) -> SipHasher13 {
        SipHasher13::new_with_keys(self.0, 0)
    }
}

impl BuildHasher for SmallKeyHash {
    type Hasher = Self;

    #[inline]
    fn build_hasher(&self) -> Self {
        *self
    }
}

impl Hasher for SmallKeyHash {
    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        for piece in bytes.chunks(8) {
            let mut word = [0; 8];
            word[..piece.len()].copy_from_slice(piece);
            self.0 = folded_product(self.0 ^ u64::from_le_bytes(word), MULTIPLIER);
        }
    }

    #[inline]
    fn finish(&self) -> u64 {
        self.0
    }
}

#[test]
fn keys_that_collide_under_a_public_hash_or_another_seed_are_spread() {
    use std::collections::BTreeSet;

    const FX: u64 = 0xf135_7aea_2e62_a9c5;
    let crafted = (0..1_000u64).map(|low| {
        let high = FX.wrapping_mul(7).wrapping_add(low).wrapping_mul(FX).wrapping_neg();
        Identity { owner: 7, id: u128::from(high) << 64 | u128::from(low) }
    });
    let public = crafted.clone().map(|it| rustc_hash::FxBuildHasher.hash_one(it));
    assert_eq!(public.collect::<BTreeSet<_>>().len(), 1);
    let quick = crafted.clone().map(|it| QuickIdentityHash::new(1).of(it) % 4_096);
    assert!(quick.collect::<BTreeSet<_>>().len() > 800);
    let keyed = crafted.map(|it| identity_map::<()>(1).hasher().hash_one(it) % 4_096);
    assert!(keyed.collect::<BTreeSet<_>>().len() > 800);

    let bucket = |seed, slot: u32| small_key_map::<u32, ()>(seed).hasher().hash_one(slot) % 4_096;
    let colliding = (0..).filter(|&slot| bucket(1, slot) == 0).take(200);
    assert!(colliding.map(|slot| bucket(2, slot)).collect::<BTreeSet<_>>().len() > 180);
}
