//! Checks receipts and seals with a public key, each by itself and against the others.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use serde::de::IgnoredAny;

use crate::encoding::read_text;
use crate::seal::{Link, Seal};
use crate::{Folder, Proved, PublicKey, Receipt, Statement};

pub struct Verifier {
    key: PublicKey,
    /// Every seal that it has met, by number.
    seals: BTreeMap<u64, Link>,
    /// The seals that receipts rest on.
    relied_on: Vec<u64>,
    /// The seals that were given by themselves, and so must have no gap.
    chain: Vec<u64>,
}

impl Verifier {
    pub fn new(key: PublicKey) -> Self {
        Self { key, seals: BTreeMap::new(), relied_on: Vec::new(), chain: Vec::new() }
    }

    /// Takes a receipt, a seal, or a folder of seals. The answer holds only if [`Self::finish`] succeeds.
    pub fn add_path(&mut self, path: &Path) -> Result<Option<Proved>> {
        if path.is_dir() {
            let chain = Folder::new(path).chain()?;
            ensure!(!chain.is_empty(), "it has no seals");
            return chain.iter().try_for_each(|it| self.add_to_chain(&it.0)).map(|()| None);
        }
        let text = read_text(path)?;
        let fields: BTreeMap<String, IgnoredAny> =
            serde_json::from_str(&text).context("it is no receipt or seal")?;
        if fields.contains_key("signature") {
            return self
                .add_to_chain(&serde_json::from_str(&text).context("it is no seal")?)
                .map(|()| None);
        }
        self.add_receipt(&serde_json::from_str(&text).context("it is no receipt")?).map(Some)
    }

    pub(crate) fn add_receipt(&mut self, receipt: &Receipt) -> Result<Proved> {
        let links: Vec<_> =
            receipt.periods.iter().map(|it| self.add(&it.seal)).collect::<Result<_>>()?;
        receipt.notices.iter().try_for_each(|it| self.add(it).map(drop))?;
        self.relied_on.extend(links.iter().map(|it| it.statement.number));
        receipt.check(&links)
    }

    fn add_to_chain(&mut self, seal: &Seal) -> Result<()> {
        let link = self.add(seal)?;
        self.chain.push(link.statement.number);
        Ok(())
    }

    fn add(&mut self, seal: &Seal) -> Result<Link> {
        let link = seal.verified(&self.key)?;
        let Statement { number, ref ledger, .. } = link.statement;
        let any = self.seals.values().next();
        ensure!(
            any.is_none_or(|it| it.statement.ledger == *ledger),
            "it is of another ledger than the others"
        );
        let known = self.seals.entry(number).or_insert_with(|| link.clone());
        ensure!(
            known.hash == link.hash,
            "the key has signed two different seals with the number {number}"
        );
        Ok(link)
    }

    /// Returns the seals that were given by themselves, in order.
    pub fn finish(mut self) -> Result<Vec<Statement>> {
        self.chain.sort_unstable();
        self.chain.dedup();
        if let Some(pair) = self.chain.windows(2).find(|pair| pair[0] + 1 != pair[1]) {
            bail!("the chain is broken: seal {} is missing", pair[0] + 1);
        }
        for (number, link) in &self.seals {
            if let Some(last) = number.checked_sub(1).and_then(|it| self.seals.get(&it)) {
                link.check_follows(last)?;
            }
            if let Some(changed) =
                link.statement.changed.iter().find(|it| self.relied_on.contains(it))
            {
                bail!(
                    "the receipt is what seal {changed} says, but seal {number} declares that a write-off or a \
                     restore has changed that period since"
                );
            }
        }
        Ok(self.chain.iter().map(|number| self.seals[number].statement.clone()).collect())
    }
}
