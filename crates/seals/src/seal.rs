//! What is signed, and what links it to the seal before.

use anyhow::{Context, Result, ensure};
use meridian_time::Timestamp;
use serde::{Deserialize, Serialize};

use crate::encoding::nanos;
use crate::{Hash, PublicKey, SigningKey};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Format {
    #[default]
    #[serde(rename = "meridian-seal-1")]
    First,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Statement {
    pub format: Format,
    /// The id of the cluster on which the chain began. A restore does not change it.
    pub ledger: String,
    /// From 1.
    pub number: u64,
    /// The hash of the last seal's statement.
    pub previous: Option<Hash>,
    #[serde(with = "nanos")]
    pub after: Timestamp,
    #[serde(with = "nanos")]
    pub until: Timestamp,
    pub size: u64,
    pub root: Hash,
    /// Outcomes up to this time may be missing, because of a write-off or a restore.
    #[serde(with = "nanos")]
    pub doubt_until: Timestamp,
    /// The earlier seals whose periods were found to have other outcomes by now.
    pub changed: Vec<u64>,
    /// The id of the cluster that it was read from, and the digest of that one's losses below `until`.
    /// While both stay the same, so does all that has been sealed.
    pub cluster: String,
    pub losses: u32,
}

/// The statement is kept as the text that was signed, so no reader needs a canonical form of JSON.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Seal {
    pub statement: String,
    pub signature: String,
}

/// A statement, and the hash of its text.
#[derive(Clone, Debug)]
pub struct Link {
    pub statement: Statement,
    pub hash: Hash,
}

impl Seal {
    pub fn new(statement: &Statement, key: &SigningKey) -> Self {
        let statement = serde_json::to_string(statement).expect("it has a form in JSON");
        Self { signature: key.sign(statement.as_bytes()), statement }
    }

    pub fn verified(&self, key: &PublicKey) -> Result<Link> {
        ensure!(
            key.has_signed(self.statement.as_bytes(), &self.signature),
            "the seal was altered, or signed with another key"
        );
        self.unverified()
    }

    pub fn unverified(&self) -> Result<Link> {
        let statement =
            serde_json::from_str(&self.statement).context("cannot read the seal's statement")?;
        Ok(Link { statement, hash: Hash::of(self.statement.as_bytes()) })
    }
}

impl Link {
    pub fn check_follows(&self, last: &Self) -> Result<()> {
        let Statement { number, previous, after, ref ledger, .. } = self.statement;
        ensure!(
            number.checked_sub(1) == Some(last.statement.number)
                && (previous, after, ledger)
                    == (Some(last.hash), last.statement.until, &last.statement.ledger),
            "the chain is broken: seal {number} does not follow this seal {}",
            last.statement.number
        );
        Ok(())
    }
}
