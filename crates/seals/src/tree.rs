//! The Merkle tree of RFC 9162, section 2.1, with SHA-256.

use std::fmt;

use ring::digest::{SHA256, digest};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// Hexadecimal in JSON.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Hash(pub [u8; 32]);

impl Hash {
    pub fn of(bytes: &[u8]) -> Self {
        Self(digest(&SHA256, bytes).as_ref().try_into().expect("SHA-256 has 32 bytes"))
    }

    fn of_pair(prefix: u8, left: Self, right: Self) -> Self {
        let mut bytes = [prefix; 65];
        bytes[1..33].copy_from_slice(&left.0);
        bytes[33..].copy_from_slice(&right.0);
        Self::of(&bytes)
    }
}

impl fmt::Display for Hash {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl Serialize for Hash {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Hash {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let bytes = hex::FromHex::from_hex(String::deserialize(input)?);
        bytes.map(Self).map_err(|_| de::Error::custom("a hash is 64 hexadecimal digits"))
    }
}

/// The hash of the leaf whose 64 bytes are these two.
pub fn leaf(key: Hash, digest: Hash) -> Hash {
    Hash::of_pair(0, key, digest)
}

fn node(left: Hash, right: Hash) -> Hash {
    Hash::of_pair(1, left, right)
}

/// How many of at least two leaves are in the left subtree.
fn left_size(size: u64) -> u64 {
    1 << (size - 1).ilog2()
}

/// In place of the leaves' hashes, it takes the roots of runs of 2ⁿ leaves, of which only the last may be shorter.
pub fn root(leaves: &[Hash]) -> Hash {
    match leaves {
        [] => Hash::of(&[]),
        [only] => *only,
        _ => {
            let (left, right) = leaves.split_at(left_size(leaves.len() as u64) as usize);
            node(root(left), root(right))
        }
    }
}

/// The inclusion proof of that leaf, from the bottom up.
pub fn path(leaves: &[Hash], index: usize) -> Vec<Hash> {
    if leaves.len() < 2 {
        return Vec::new();
    }
    let (left, right) = leaves.split_at(left_size(leaves.len() as u64) as usize);
    let (mut path, sibling) = match index.checked_sub(left.len()) {
        None => (path(left, index), right),
        Some(index) => (path(right, index), left),
    };
    path.push(root(sibling));
    path
}

/// The root that a proof leads to. `None` if no such leaf has a proof of that length.
pub fn root_by_path(leaf: Hash, index: u64, size: u64, path: &[Hash]) -> Option<Hash> {
    match path.split_last() {
        None => (index == 0 && size == 1).then_some(leaf),
        Some(_) if size < 2 => None,
        Some((&sibling, below)) => {
            let left = left_size(size);
            Some(match index.checked_sub(left) {
                None => node(root_by_path(leaf, index, left, below)?, sibling),
                Some(index) => node(sibling, root_by_path(leaf, index, size - left, below)?),
            })
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_roots_are_those_of_certificate_transparencys_test_vectors() {
        let inputs = [
            "",
            "00",
            "10",
            "2021",
            "3031",
            "40414243",
            "5051525354555657",
            "606162636465666768696a6b6c6d6e6f",
        ];
        let leaves = inputs.map(|it| Hash::of(&hex::decode(format!("00{it}")).unwrap()));
        for (size, due) in [
            (0, "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"),
            (3, "aeb6bcfe274b70a14fb067a5e5578264db0fa9b51af5e0ba159158f329e06e77"),
            (7, "ddb89be403809e325750d3d263cd78929c2942b7942a34b77e122c9594a74c8c"),
            (8, "5dc9da79a70659a9ad559cb701ded9a2ab9d823aad2f4960cfe370eff4604328"),
        ] {
            assert_eq!(root(&leaves[..size]).to_string(), due);
        }
    }

    #[test]
    fn a_path_proves_its_own_leaf_at_its_own_index_only() {
        let all = Vec::from_iter((0..20).map(|it| Hash::of(&[it])));
        for leaves in (1..=all.len()).map(|size| &all[..size]) {
            let (size, due) = (leaves.len() as u64, Some(root(leaves)));
            assert_eq!(Some(root(&Vec::from_iter(leaves.chunks(4).map(root)))), due);
            for (index, &leaf) in leaves.iter().enumerate() {
                let path = path(leaves, index);
                for claimed in (0..=size).chain([u64::MAX]) {
                    let holds = root_by_path(leaf, claimed, size, &path) == due;
                    assert_eq!(holds, claimed == index as u64);
                }
                assert_eq!(
                    root_by_path(leaf, index as u64, size, &[&path[..], &[leaf]].concat()),
                    None
                );
            }
        }
    }
}
