//! A receipt, and what it proves.

use anyhow::{Context, Result, bail, ensure};
use meridian_model::{Identity, TransferId, WalletId};
use meridian_time::Timestamp;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::encoding::Text;
use crate::outcome::key_of;
use crate::seal::{Link, Seal};
use crate::{Hash, Statement, tree};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Format {
    #[serde(rename = "meridian-receipt-1")]
    First,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    format: Format,
    owner: Text<WalletId>,
    id: Text<TransferId>,
    /// The text that was hashed. A proof of absence has none.
    pub(crate) outcome: Option<String>,
    /// The period of the outcome, or consecutive ones that lack it.
    pub(crate) periods: Vec<Period>,
    /// The later seals that call one of these changed.
    pub(crate) notices: Vec<Seal>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Period {
    pub seal: Seal,
    pub leaves: Vec<Leaf>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Leaf {
    pub index: u64,
    pub key: Hash,
    pub digest: Hash,
    pub path: Vec<Hash>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Proved {
    Outcome {
        identity: Identity,
        is_confirmed: bool,
        timestamp: Timestamp,
        content: Value,
        seal: u64,
        /// A write-off may have left it half applied.
        is_in_doubt: bool,
    },
    /// Nothing with this identity was confirmed above `after` and up to `until`, whatever its content or deadline.
    Absence { identity: Identity, after: Timestamp, until: Timestamp },
}

impl Receipt {
    pub(crate) fn new(Identity { owner, id }: Identity) -> Self {
        let (periods, notices) = (Vec::new(), Vec::new());
        Self {
            format: Format::First,
            owner: Text(owner),
            id: Text(id),
            outcome: None,
            periods,
            notices,
        }
    }

    /// Whether a later seal declares that the ledger no longer matches the one that it rests on.
    pub fn has_notices(&self) -> bool {
        !self.notices.is_empty()
    }

    /// `links` are those of its periods' seals.
    pub(crate) fn check(&self, links: &[Link]) -> Result<Proved> {
        let identity = Identity { owner: self.owner.0, id: self.id.0 };
        for (period, Link { statement, .. }) in self.periods.iter().zip(links) {
            period.check(statement, key_of(identity), self.outcome.as_deref())?;
        }
        match (&self.outcome, links) {
            (Some(text), [Link { statement, .. }]) => {
                let content: Value = serde_json::from_str(text)?;
                let timestamp = Timestamp::from_nanos(Text::deserialize(&content["ts"])?.0);
                let named =
                    (Text::deserialize(&content["owner"])?, Text::deserialize(&content["id"])?);
                ensure!(named == (self.owner, self.id), "the outcome is another identity's");
                let is_confirmed = content["outcome"] == "confirmed";
                // A decline belongs to the period of its place in the feed, which can be later than its timestamp.
                ensure!(
                    timestamp <= statement.until && (timestamp > statement.after || !is_confirmed),
                    "the outcome is not of the seal's period"
                );
                let (seal, is_in_doubt) = (statement.number, timestamp <= statement.doubt_until);
                Ok(Proved::Outcome {
                    identity,
                    is_confirmed,
                    timestamp,
                    content,
                    seal,
                    is_in_doubt,
                })
            }
            (None, [first, ..]) => {
                links.windows(2).try_for_each(|pair| pair[1].check_follows(&pair[0]))?;
                let doubts = links.iter().map(|it| it.statement.doubt_until);
                let after = doubts.fold(first.statement.after, Timestamp::max);
                let until = links[links.len() - 1].statement.until;
                ensure!(
                    after < until,
                    "a write-off or a restore may have lost outcomes of all this time"
                );
                Ok(Proved::Absence { identity, after, until })
            }
            _ => bail!("it has {} periods", links.len()),
        }
    }
}

impl Period {
    /// That it has this outcome under the key, or nothing.
    pub fn check(&self, seal: &Statement, key: Hash, outcome: Option<&str>) -> Result<()> {
        let Statement { number, size, root, .. } = *seal;
        for Leaf { index, key, digest, path } in &self.leaves {
            let reached = tree::root_by_path(tree::leaf(*key, *digest), *index, size, path);
            (reached.filter(|it| *it == root))
                .with_context(|| format!("a proof does not lead to the root of seal {number}"))?;
        }
        match (outcome, &self.leaves[..]) {
            (Some(text), [leaf]) if (leaf.key, leaf.digest) == (key, Hash::of(text.as_bytes())) => {
            }
            (Some(_), _) => bail!("the outcome or its identity is not what seal {number} has"),
            (None, []) if size == 0 => {}
            (None, [first]) if first.index == 0 && key < first.key => {}
            (None, [last]) if last.index == size - 1 && last.key < key => {}
            (None, [below, above])
                if below.index + 1 == above.index && below.key < key && key < above.key => {}
            (None, _) => bail!("the leaves do not show that seal {number} lacks this identity"),
        }
        Ok(())
    }
}
