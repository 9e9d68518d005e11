//! The tokens and revocations of the cluster file. Both lists only grow, an epoch at a time, so they are
//! agreed on and passed from node to node like the rest of its history. The file has no secret, only hashes.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use meridian_model::{NodeId, WalletId};
use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};

use super::{Role, Secret, Token, random_hex};
use crate::validate::is_plain_name;
use crate::{Change, ClusterFile};

const PREFIX: &str = "mrd_";
pub(crate) const NAME_BYTES_MAX: usize = 64;
const RANGES_MAX: usize = 1_000;

/// What one token may do.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    /// In which it was added.
    #[serde(default)]
    pub epoch: u32,
    /// It is never used again, so a name in a log means one token.
    pub name: String,
    pub role: Role,
    /// Of the secret, in hexadecimal.
    pub sha256: String,
    /// In seconds since 1970.
    pub expires: Option<u32>,
    /// The only wallets that it may debit. Without a list it may debit any.
    pub debits: Option<Vec<Wallets>>,
    /// The wallets whose ids it may use, beside those that it may debit.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub owners: Vec<Wallets>,
    /// The only wallets that it may read, beside those that it may debit. Without a list it may read all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reads: Option<Vec<Wallets>>,
    /// A payer's that may post past a limit or a freeze.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub privileged: bool,
}

/// From `epoch` on, a token or a retired node's certificate is refused.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Revocation {
    #[serde(default)]
    pub epoch: u32,
    pub token: Option<String>,
    pub node: Option<String>,
}

/// A wallet's number, or `FIRST-LAST`. It is text in the file, since TOML's integers are signed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Wallets(pub RangeInclusive<WalletId>);

impl FromStr for Wallets {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        match (first.parse(), last.parse()) {
            (Ok(first), Ok(last)) if first <= last => Ok(Self(first..=last)),
            _ => Err("write a wallet's number, or FIRST-LAST"),
        }
    }
}

impl fmt::Display for Wallets {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match (self.0.start(), self.0.end()) {
            (first, last) if first == last => write!(f, "{first}"),
            (first, last) => write!(f, "{first}-{last}"),
        }
    }
}

impl TryFrom<String> for Wallets {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Wallets> for String {
    fn from(wallets: Wallets) -> Self {
        wallets.to_string()
    }
}

pub type TokenHash = [u8; 32];

/// A token is 256 random bits, so a fast hash with no salt gives nothing away.
#[inline]
pub fn hash_of(token: &[u8]) -> TokenHash {
    digest(&SHA256, token).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

/// The token names the epoch that is to add it. So a node can tell one that it has yet to hear of from a wrong one.
pub fn new_token(epoch: u32) -> Token {
    Secret::new(format!("{PREFIX}{epoch}_{}", random_hex::<32>()))
}

/// The epoch that a token claims.
pub fn epoch_of(token: &[u8]) -> Option<u32> {
    str::from_utf8(token).ok()?.strip_prefix(PREFIX)?.split_once('_')?.0.parse().ok()
}

impl Grant {
    /// With no expiry, and no limit on what it debits.
    pub fn new(name: &str, role: Role, token: &Token) -> Self {
        let sha256 = hex::encode(hash_of(token.expose().as_bytes()));
        Self {
            epoch: 0,
            name: name.to_owned(),
            role,
            sha256,
            expires: None,
            debits: None,
            owners: Vec::new(),
            reads: None,
            privileged: false,
        }
    }

    pub fn hash(&self) -> Option<TokenHash> {
        hex::decode(&self.sha256).ok()?.try_into().ok()
    }

    /// All of it, for the digest of the file's history.
    fn identity(&self) -> String {
        let Self { epoch, name, role, sha256, expires, debits, owners, reads, privileged } = self;
        let expires = expires.map_or(String::new(), |it| it.to_string());
        let debits = Vec::from_iter(debits.iter().flatten().map(Wallets::to_string)).join(",");
        let privileged = if *privileged { " privileged" } else { "" };
        let owners: String = owners.iter().map(|it| format!(" owner {it}")).collect();
        let reads: String = reads.iter().flatten().map(|it| format!(" reads {it}")).collect();
        format!(
            "token {epoch} {name} {role} {sha256} {expires} {debits}{privileged}{owners}{reads}\n"
        )
    }

    fn check(&self, epoch: u32) -> Result<(), String> {
        let ranges = self.debits.as_ref().map(Vec::len);
        let problem = match () {
            () if !is_plain_name(&self.name) || self.name.len() > NAME_BYTES_MAX => {
                format!("needs a name of up to {NAME_BYTES_MAX} letters, digits, `-`, `_` or `.`")
            }
            () if self.hash().is_none() => "needs a `sha256` of 64 hexadecimal digits".into(),
            () if self.epoch > epoch => {
                format!("is from epoch {}, but `epoch` is {epoch}", self.epoch)
            }
            // An operator could give itself another token.
            () if ranges.is_some() && self.role != Role::Payer => {
                "limits what it debits, which only a payer's can".into()
            }
            () if self.reads.is_some() && self.role == Role::Operator => {
                "limits what it reads, which an operator's cannot".into()
            }
            () if self.reads.as_ref().is_some_and(|it| !(1..=RANGES_MAX).contains(&it.len())) => {
                format!("must list 1 to {RANGES_MAX} ranges of wallets to read")
            }
            () if self.privileged && !self.role.includes(Role::Payer) => {
                "is privileged, but its role makes no postings".into()
            }
            () if ranges.is_some_and(|it| !(1..=RANGES_MAX).contains(&it)) => {
                format!("must list 1 to {RANGES_MAX} ranges of wallets to debit")
            }
            () if ranges.is_none() && !self.owners.is_empty() => {
                "lists owners, but may debit any wallet, and so may name any".into()
            }
            () if self.owners.len() > RANGES_MAX => {
                format!("must list at most {RANGES_MAX} ranges of owners")
            }
            () => return Ok(()),
        };
        Err(format!("the token `{}` {problem}", self.name))
    }
}

impl Revocation {
    pub fn of_token(name: &str) -> Self {
        Self { epoch: 0, token: Some(name.to_owned()), node: None }
    }

    pub fn of_node(name: &str) -> Self {
        Self { epoch: 0, token: None, node: Some(name.to_owned()) }
    }
}

impl ClusterFile {
    pub fn revoked_tokens(&self) -> BTreeSet<&str> {
        self.revocations.iter().filter_map(|it| it.token.as_deref()).collect()
    }

    /// For a caller that only needs to find the nodes. It is no part of the history, and can extend no copy.
    pub fn without_tokens(&self) -> Self {
        let (tokens, authors, signatures) = Default::default();
        let mut file = Self { tokens, authors, signatures, ..self.clone() };
        file.revocations.retain(|it| it.token.is_none());
        file
    }

    /// A write-off that has since made the node a survivor has need of it again.
    pub fn is_node_revoked(&self, node: NodeId) -> bool {
        self.node_revoked_in(node).is_some()
    }

    pub(crate) fn node_revoked_in(&self, node: NodeId) -> Option<u32> {
        let node = self.nodes.get(usize::from(node)).filter(|it| it.retired.is_some())?;
        let own = self.revocations.iter().filter(|it| it.node.as_ref() == Some(&node.name));
        own.map(|it| it.epoch).max().filter(|&it| Some(it) > node.survivor)
    }

    /// The part of [`ClusterFile::with`] that concerns credentials.
    pub(crate) fn add_credentials(&mut self, change: &Change) {
        let epoch = self.epoch;
        self.tokens.extend(change.tokens.iter().map(|it| Grant { epoch, ..it.clone() }));
        self.revocations.extend(change.revoke.iter().map(|it| Revocation { epoch, ..it.clone() }));
    }

    /// As text that is equal for two copies only if they have the same up to that epoch.
    pub(crate) fn credentials_until(&self, epoch: u32) -> String {
        let tokens = self.tokens.iter().filter(|it| it.epoch <= epoch).map(Grant::identity);
        let revocations = self.revocations.iter().filter(|it| it.epoch <= epoch).map(|it| {
            let [token, node] = [&it.token, &it.node].map(|it| it.as_deref().unwrap_or_default());
            format!("revocation {} {token} {node}\n", it.epoch)
        });
        tokens.chain(revocations).collect()
    }

    pub(crate) fn check_credentials(&self) -> Result<(), String> {
        let (mut names, mut hashes) = (BTreeSet::new(), BTreeSet::new());
        for grant @ Grant { name, .. } in &self.tokens {
            grant.check(self.epoch)?;
            if !names.insert(name) {
                return Err(format!(
                    "there has already been a token `{name}`; choose another name"
                ));
            }
            if !hashes.insert(grant.hash()) {
                return Err(format!("the token `{name}` has the secret of another"));
            }
        }
        for Revocation { epoch, token, node } in &self.revocations {
            let is_retired = |name| {
                self.node(name).is_ok_and(|it| it.1.retired.is_some_and(|since| since < *epoch))
            };
            return Err(match (token, node) {
                _ if *epoch > self.epoch => {
                    format!("a revocation is from epoch {epoch}, but `epoch` is {}", self.epoch)
                }
                (Some(token), None) if names.contains(token) => continue,
                (Some(token), None) => format!("there is no token `{token}` to revoke"),
                (None, Some(node)) if is_retired(node) => continue,
                (None, Some(node)) => format!("`{node}` is not a retired node; drain it first"),
                _ => "a revocation names either a `token` or a `node`".into(),
            });
        }
        let revoked = self.revoked_tokens();
        let administers = |it: &Grant| it.role == Role::Operator && !revoked.contains(&*it.name);
        if !self.tokens.is_empty() && !self.tokens.iter().any(administers) {
            return Err("no operator's token would be left; add another first".into());
        }
        Ok(())
    }
}
