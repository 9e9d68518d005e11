//! A chain of seals on disk.
//!
//! ```text
//! 000001.seal        the signed statement, which may be published
//! 000001.outcomes    what receipts are made from, which only its owner may read
//! ```
//!
//! A seal is written after its outcomes, and never again. So a kill leaves at most a draft, which the next run replaces.

use std::fs::{self, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use meridian_model::Identity;
use meridian_time::Timestamp;

use crate::encoding::read_text;
use crate::outcome::{Edition, key_of};
use crate::outcomes_file::{self, Reader};
use crate::receipt::Period;
use crate::seal::{Link, Seal};
use crate::sort::Sorter;
use crate::{Hash, Proved, Receipt, Statement};

const SEAL: &str = "seal";
const OUTCOMES: &str = "outcomes";

pub struct Folder(PathBuf);

/// The one process that may write to a folder.
pub(crate) struct Writer<'a> {
    folder: &'a Folder,
    locked: File,
}

impl Folder {
    pub fn new(path: &Path) -> Self {
        Self(path.into())
    }

    pub fn seal_path(&self, number: u64) -> PathBuf {
        self.file(number, SEAL)
    }

    fn file(&self, number: u64, ending: &str) -> PathBuf {
        self.0.join(format!("{number:06}.{ending}"))
    }

    /// From the first seal on, with no gap. It does not check their signatures.
    pub(crate) fn chain(&self) -> Result<Vec<(Seal, Link)>> {
        let mut newest = 0;
        for entry in
            fs::read_dir(&self.0).with_context(|| format!("cannot list {}", self.0.display()))?
        {
            let name = entry?.file_name();
            let number = name.to_str().and_then(|it| it.strip_suffix(".seal")?.parse().ok());
            newest = newest.max(number.unwrap_or(0));
        }
        let mut chain: Vec<(Seal, Link)> = Vec::new();
        for number in 1..=newest {
            let path = self.seal_path(number);
            ensure!(path.exists(), "the chain is broken: {} is missing", path.display());
            let read = || {
                let seal: Seal =
                    serde_json::from_str(&read_text(&path)?).context("it is no seal")?;
                let link = seal.unverified()?;
                ensure!(link.statement.number == number, "it is seal {}", link.statement.number);
                chain.last().map_or(Ok(()), |(_, last)| link.check_follows(last))?;
                Ok((seal, link))
            };
            chain.push(read().with_context(|| path.display().to_string())?);
        }
        Ok(chain)
    }

    /// Proves the identity's outcome, if the seals that reach above `after` have one. Otherwise it proves that none
    /// was confirmed above `after` and up to the deadline, if there is one.
    pub fn receipt(
        &self,
        identity: Identity,
        after: Timestamp,
        deadline: Option<Timestamp>,
    ) -> Result<(Receipt, Proved)> {
        let (chain, mut receipt) = (self.chain()?, Receipt::new(identity));
        let sealed_until = chain.last().context("the folder has no seals")?.1.statement.until;
        let (mut links, mut unsearched) = (Vec::new(), None);
        for (seal, link) in chain.iter().rev().take_while(|it| it.1.statement.until > after) {
            let number = link.statement.number;
            let notice = chain.iter().find(|it| it.1.statement.changed.contains(&number));
            // The outcomes of a changed seal cannot be written again, and prove nothing.
            if let Some((_, notice)) = notice.filter(|_| !self.file(number, OUTCOMES).exists()) {
                if deadline.is_none_or(|it| link.statement.after < it) {
                    unsearched = Some((number, notice.statement.number));
                }
                continue;
            }
            let (period, outcome) = self.prove(seal, &link.statement, key_of(identity))?;
            if outcome.is_some() {
                (receipt.outcome, receipt.periods, links) =
                    (outcome, vec![period], vec![link.clone()]);
                break;
            }
            if deadline.is_some_and(|it| link.statement.after < it) {
                receipt.periods.insert(0, period);
                links.insert(0, link.clone());
            }
        }
        let is_used = |number: &u64| links.iter().any(|it| it.statement.number == *number);
        let notices = chain.iter().filter(|it| it.1.statement.changed.iter().any(is_used));
        receipt.notices = notices.map(|it| it.0.clone()).collect();
        if receipt.outcome.is_none() {
            if let Some((changed, notice)) = unsearched {
                bail!(
                    "no intact seal has an outcome with this owner and id. It may have been in seal {changed}, \
                     which seal {notice} declares changed"
                );
            }
            let Some(deadline) = deadline else {
                bail!(
                    "the seals, which end at {sealed_until}, have no outcome with this owner and id. \
                     If it came later, seal again. To prove that it never committed, give --valid-until"
                );
            };
            ensure!(after < deadline, "--valid-until must be later than --after");
            ensure!(
                deadline <= sealed_until,
                "the seals end at {sealed_until}, and it could still commit up to {deadline}. Seal again once that has passed"
            );
            let sound_after = links
                .iter()
                .map(|it| it.statement.doubt_until)
                .fold(chain[0].1.statement.after, Timestamp::max);
            ensure!(
                sound_after <= after,
                "the seals may lack outcomes up to {sound_after}, because they began then, or because of a write-off or \
                 a restore. If it was first sent later than that, give such a time as --after"
            );
            ensure!(
                receipt.notices.is_empty(),
                "a write-off or a restore has changed that time since it was sealed"
            );
        }
        let proved = receipt.check(&links)?;
        Ok((receipt, proved))
    }

    fn prove(
        &self,
        seal: &Seal,
        statement: &Statement,
        key: Hash,
    ) -> Result<(Period, Option<String>)> {
        let path = self.file(statement.number, OUTCOMES);
        let prove = || -> Result<_> {
            let (leaves, outcome) = Reader::new(File::open(&path)?, statement.size)?.prove(key)?;
            let period = Period { seal: seal.clone(), leaves };
            period.check(statement, key, outcome.as_deref())?;
            Ok((period, outcome))
        };
        prove().with_context(|| {
            format!("cannot use {}, which `meridian seal --recheck` writes again", path.display())
        })
    }

    /// Makes the folder if it is missing.
    pub(crate) fn lock(&self) -> Result<Writer<'_>> {
        let open = || {
            let path = std::path::absolute(&self.0)?;
            let missing = path.ancestors().take_while(|it| !it.exists()).count();
            fs::create_dir_all(&path)?;
            path.ancestors().skip(1).take(missing).try_for_each(|it| File::open(it)?.sync_all())?;
            File::open(path)
        };
        let locked =
            open().with_context(|| format!("cannot use {} as a folder", self.0.display()))?;
        match locked.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!("another process is sealing into {}", self.0.display())
            }
            other => other?,
        }
        // A run that was killed may have left its last seal unsynced, and this one may report it.
        locked.sync_all()?;
        Ok(Writer { folder: self, locked })
    }
}

impl Writer<'_> {
    pub fn sorter(&self) -> Sorter {
        Sorter::new(&self.folder.0)
    }

    fn draft_path(&self) -> PathBuf {
        self.folder.0.join("draft")
    }

    fn new_draft(&self, mode: u32) -> Result<File> {
        self.drop_draft()?;
        Ok(File::options().write(true).create_new(true).mode(mode).open(self.draft_path())?)
    }

    fn drop_draft(&self) -> std::io::Result<()> {
        fs::remove_file(self.draft_path())
            .or_else(|it| if it.kind() == ErrorKind::NotFound { Ok(()) } else { Err(it) })
    }

    fn keep_draft(&self, path: PathBuf) -> Result<()> {
        File::open(self.draft_path())?.sync_all()?;
        fs::rename(self.draft_path(), path)?;
        Ok(self.locked.sync_all()?)
    }

    /// Returns the tree's size and root.
    pub fn draft_outcomes(&self, sorter: Sorter, edition: Edition) -> Result<(u64, Hash)> {
        outcomes_file::write(sorter, edition, &self.new_draft(0o600)?)
    }

    pub fn keep_outcomes(&self, number: u64) -> Result<()> {
        self.keep_draft(self.folder.file(number, OUTCOMES))
    }

    pub fn write_seal(&self, number: u64, seal: &Seal) -> Result<()> {
        writeln!(self.new_draft(0o666)?, "{}", serde_json::to_string_pretty(seal)?)?;
        self.keep_draft(self.folder.seal_path(number))
    }
}

impl Drop for Writer<'_> {
    fn drop(&mut self) {
        let _ = self.drop_draft();
    }
}
