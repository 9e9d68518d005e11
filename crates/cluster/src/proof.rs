//! The proof that an epoch was chosen. Whoever can add an epoch can make a token, so a copy of the file takes
//! one from the network only if one of these holds. See `models/proof.pml`.
//!
//! - Most voters have signed it, under one ballot. They must be a majority both in the epoch before it, and in the
//!   last epoch that the copy has or that has been proved to it.
//! - The authority has signed it. That is for a change which can get no majority.
//! - Most voters are seen to follow it already. That is for an epoch which was made by hand, and for one whose
//!   signatures are by certificates that are no longer valid.
//!
//! A signature covers all the history up to its epoch. It is a comment in the file, which older readers skip.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use base64::prelude::{BASE64_STANDARD, Engine};
use meridian_model::NodeId;

use crate::{ClusterFile, Error, Result, Signatory, Signature, Signer, Verifier};

const PREFIX: &str = "#signed ";
/// Beside the newest epoch's signatures, a file keeps these at most. Checking an epoch means hashing the file.
const OLDER_EPOCHS_MAX: usize = 32;
const OLDER_SIGNATURES_MAX: usize = 400;

/// A signature of the history up to an epoch.
#[derive(Clone, Debug, PartialEq)]
pub struct EpochSignature {
    epoch: u32,
    /// Under which the node accepted it. An authority's has 0.
    ballot: u64,
    signature: Signature,
}

fn signed_text(history: &str, ballot: u64) -> String {
    format!("meridian epoch {history} {ballot}")
}

impl EpochSignature {
    /// `None` for any other line.
    pub fn parse(line: &str) -> Option<Self> {
        // Anyone can pad a sound signature with certificates, and the file must fit a message.
        const LINE_BYTES_MAX: usize = 8 << 10;
        const CHAIN_MAX: usize = 8;
        let line = Some(line).filter(|it| it.len() <= LINE_BYTES_MAX)?;
        let mut words = line.strip_prefix(PREFIX)?.split_ascii_whitespace();
        let (epoch, ballot) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
        let mut parts = words.map(|word| BASE64_STANDARD.decode(word).ok());
        let bytes = parts.next()??;
        let chain = parts.take(CHAIN_MAX).map(|it| it.map(Into::into)).collect::<Option<_>>()?;
        Some(Self { epoch, ballot, signature: Signature { bytes, chain } })
    }
}

impl fmt::Display for EpochSignature {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Signature { bytes, chain } = &self.signature;
        write!(f, "{PREFIX}{} {} {}", self.epoch, self.ballot, BASE64_STANDARD.encode(bytes))?;
        chain.iter().try_for_each(|it| write!(f, " {}", BASE64_STANDARD.encode(it)))
    }
}

/// The history that each node was last seen to follow, over a connection on which it had proved who it is.
#[derive(Clone, Debug, Default)]
pub struct Followers(BTreeMap<NodeId, String>);

impl Followers {
    pub fn note(&mut self, nodes: &[NodeId], theirs: &ClusterFile) {
        let history = theirs.history_hash();
        self.0.extend(nodes.iter().map(|&node| (node, history.clone())));
    }
}

impl ClusterFile {
    /// Whether what follows this epoch must be proved.
    pub fn wants_proof(&self) -> bool {
        self.secrets.is_some()
    }

    /// A node's word that it has accepted this file's last epoch.
    pub fn sign(&self, signer: &Signer, ballot: u64) -> EpochSignature {
        let signature = signer.sign(&signed_text(&self.history_hash(), ballot));
        EpochSignature { epoch: self.epoch, ballot, signature }
    }

    /// Adds the authority's signature, in the place of any that it has.
    pub fn signed_by_authority(mut self, authority: &Signer) -> Self {
        self.signatures.retain(|it| !it.signature.chain.is_empty());
        let signature = self.sign(authority, 0);
        self.with_signatures([signature])
    }

    /// Adds signatures of epochs that are no older than those it has, and drops what few copies could still need.
    pub fn with_signatures(mut self, more: impl IntoIterator<Item = EpochSignature>) -> Self {
        self.signatures.extend(more);
        // A new node's vote changes again one epoch after it has joined.
        let changes = self
            .nodes
            .iter()
            .flat_map(|it| [it.joined, it.joined + 1].into_iter().chain(it.retired));
        let needed = BTreeSet::from_iter(changes.chain([self.epoch]));
        let epochs = self.signatures.chunk_by(|a, b| a.epoch == b.epoch).rev();
        let (mut kept, mut older) = (Vec::<&[_]>::new(), 0);
        for epoch in epochs.filter(|it| needed.contains(&it[0].epoch)).take(1 + OLDER_EPOCHS_MAX) {
            older += if kept.is_empty() { 0 } else { epoch.len() };
            if older > OLDER_SIGNATURES_MAX {
                break;
            }
            kept.insert(0, epoch);
            if epoch.iter().any(|it| it.signature.chain.is_empty()) {
                break;
            }
        }
        self.signatures = kept.concat();
        self
    }

    /// As [`ClusterFile::extended_by`], for a copy that came over the network. Only sound signatures are kept.
    pub fn extended_on_proof(
        &self,
        other: &Self,
        verifier: Option<&Verifier>,
        followers: &Followers,
    ) -> Result<Self> {
        // The sender's addresses are its own word. Ours start from the signed ones, and then take the signed edits.
        let mut other = other.clone();
        for node in other.nodes.iter_mut().skip(self.nodes.len()) {
            if let Some(signed) = node.added_at.clone() {
                [node.api, node.peer, node.http, node.control] = signed;
            }
        }
        let mut next = self.extended_by(&other)?;
        let Some(verifier) = verifier.filter(|_| self.wants_proof() && next.epoch > self.epoch)
        else {
            return Ok(next);
        };
        let (mut proved, mut voters, mut sound) = (self.epoch, self.electorate(), Vec::new());
        let epochs = other.signatures.chunk_by(|a, b| a.epoch == b.epoch);
        for signatures in epochs.take(1 + OLDER_EPOCHS_MAX) {
            let epoch = signatures[0].epoch;
            if epoch <= proved || epoch > next.epoch {
                continue;
            }
            let then = next.as_of(epoch);
            let signed = then.signatories(signatures, verifier);
            let has_voted = |node| signed.contains_key(&Signatory::Node(node));
            if signed.contains_key(&Signatory::Authority)
                || voters.has_majority(has_voted)
                    && then.as_of(epoch - 1).electorate().has_majority(has_voted)
            {
                (proved, voters) = (epoch, then.electorate());
                sound.extend(signed.into_values().cloned());
            }
        }
        let history = next.history_hash();
        if proved < next.epoch && !voters.has_majority(|it| followers.0.get(&it) == Some(&history))
        {
            return Err(Error::Unproved { epoch: next.epoch });
        }
        next.signatures = self.signatures.clone();
        Ok(next.with_signatures(sound))
    }

    /// Whether its last signature is of this very history. A voter has then accepted it.
    pub(crate) fn is_signed(&self, verifier: &Verifier) -> bool {
        let last = &self.signatures[self.signatures.len().saturating_sub(1)..];
        !self.signatories(last, verifier).is_empty()
    }

    /// Who has signed this history. Votes count only under one ballot, which is that of the first.
    fn signatories<'a>(
        &self,
        signatures: &'a [EpochSignature],
        verifier: &Verifier,
    ) -> BTreeMap<Signatory, &'a EpochSignature> {
        let (history, mut ballot) = (self.history_hash(), None);
        let check = |it: &'a EpochSignature| {
            let by = verifier.signatory(&it.signature, &signed_text(&history, it.ballot))?;
            (by == Signatory::Authority || *ballot.get_or_insert(it.ballot) == it.ballot)
                .then_some((by, it))
        };
        signatures.iter().take(1 + self.nodes.len()).filter_map(check).collect()
    }
}
