//! Makes the next seal.
//!
//! The feed up to a watermark is final, unless a write-off or a restore loses history. A seal must not then vouch for
//! what it cannot know. So each records which history it was read from. When that has changed, the sealer
//!
//! - reads again the sealed periods that the loss can have touched, and goes on past any that differ only if told to;
//! - declares doubt up to the present, since the ledger tells when a loss began, and not when it ended.
//!   It does so too while groups disagree. After a restore that is the present of the former cluster, whose time may have been ahead of this one's.

use anyhow::{Context, Result, bail, ensure};
use meridian_model::feed::{Event, History};
use meridian_time::Timestamp;

use crate::folder::Writer;
use crate::outcome::Edition;
use crate::seal::{Link, Seal};
use crate::{Folder, Hash, SigningKey, Statement};

#[expect(async_fn_in_trait, reason = "no caller sends its futures to another thread")]
pub trait Ledger {
    fn cluster_id(&self) -> &str;
    /// False only if it is known to have begun empty.
    fn may_be_restored(&self) -> bool;
    /// After a restore, the latest that the former cluster's time can be while this one's is `now`.
    fn former_time(&self, now: Timestamp) -> Timestamp;
    /// Whether there is any sign of a loss in this period. No history tells of one until an operator has accepted it.
    async fn suspects_a_loss(&self, after: Timestamp, until: Timestamp) -> Result<bool>;
    /// Above every outcome that any caller has been told.
    async fn now(&self) -> Result<Timestamp>;
    /// The digest of all groups' losses below the end of this timestamp.
    async fn history(&self, at: Timestamp) -> Result<History>;
    /// If `history` is no longer that below `at`, the time above which events may have changed.
    async fn lost_after(&self, at: Timestamp, history: History) -> Result<Option<Timestamp>>;
    /// Gives every event above `after` and up to `until`.
    async fn read(
        &self,
        after: Timestamp,
        until: Timestamp,
        take: impl FnMut(Vec<Event>) -> Result<()>,
    ) -> Result<()>;
}

#[derive(Clone, Copy, Default)]
pub struct Request {
    /// Where a new chain begins, if not at the ledger's start. For any other it must be the last seal's end.
    pub after: Option<Timestamp>,
    pub until: Timestamp,
    /// Compare every earlier seal with the ledger, and write its outcomes again.
    pub rechecks: bool,
    /// Go on if some differ, and name them in the new seal.
    pub accepts_changes: bool,
}

#[derive(Debug)]
pub struct Sealed {
    pub statement: Statement,
    pub hash: Hash,
    /// Otherwise an earlier run has sealed this period.
    pub is_new: bool,
    /// How many earlier seals were found to match the ledger.
    pub rechecked: usize,
}

pub async fn seal(
    ledger: &impl Ledger,
    folder: &Folder,
    key: &SigningKey,
    request: Request,
) -> Result<Sealed> {
    let Request { until, rechecks, accepts_changes, .. } = request;
    let writer = folder.lock()?;
    let verified = |(seal, link): (Seal, Link)| {
        seal.verified(&key.public())
            .with_context(|| folder.seal_path(link.statement.number).display().to_string())
    };
    let chain: Vec<_> = folder.chain()?.into_iter().map(verified).collect::<Result<_>>()?;
    let last = chain.last().map(|it| &it.statement);
    let repeated = chain.iter().find(|it| it.statement.until == until);
    let after = match (repeated, last) {
        (Some(link), _) => link.statement.after,
        (None, Some(last)) => last.until,
        (None, None) => request.after.unwrap_or(Timestamp::ZERO),
    };
    ensure!(
        request.after.is_none_or(|it| it == after),
        "a chain has no gaps, so this period begins after {after}"
    );
    ensure!(after < until, "the period must end later than {after}, where it begins");

    let history = ledger.history(until).await?;
    let changed_after = match last {
        Some(last) if last.cluster != ledger.cluster_id() => Some(Timestamp::ZERO),
        Some(last) => ledger.lost_after(last.until, History(last.losses)).await?,
        None => None,
    };
    let suspect_after = if rechecks { Some(Timestamp::ZERO) } else { changed_after };
    let (rechecked, changed) = recheck(ledger, &writer, &chain, suspect_after).await?;
    ensure!(
        changed.is_empty() || (accepts_changes && repeated.is_none()),
        "the ledger no longer has the outcomes that were sealed, in the seals {changed:?}. Check that it is the right cluster. \
         If a write-off or a restore has lost them, give --accept-changes with a new period, whose seal then declares that"
    );
    if let Some(Link { statement, hash }) = repeated.cloned() {
        return Ok(Sealed { statement, hash, is_new: false, rechecked });
    }

    let (size, root) = draft(ledger, &writer, (after, until), Edition::NEWEST).await?;
    // Before the history, which has the loss from the moment at which it is accepted.
    let suspects_a_loss = ledger.suspects_a_loss(after, until).await?;
    if ledger.history(until).await? != history {
        bail!(
            "the ledger lost history while it was being read, so nothing was sealed. Run this again"
        );
    }
    let has_new_loss = match last {
        Some(last) => changed_after.is_some() || !changed.is_empty() || last.losses != history.0,
        None => ledger.may_be_restored() || history != History::default(),
    };
    let mut doubt_until = last.map_or(Timestamp::ZERO, |it| it.doubt_until);
    if has_new_loss || suspects_a_loss {
        let is_first_here = last.is_none_or(|it| it.cluster != ledger.cluster_id());
        let now = ledger.now().await?;
        doubt_until = doubt_until.max(if is_first_here { ledger.former_time(now) } else { now });
    }
    let statement = Statement {
        format: Default::default(),
        ledger: last.map_or(ledger.cluster_id(), |it| &it.ledger).into(),
        number: chain.len() as u64 + 1,
        previous: chain.last().map(|it| it.hash),
        after,
        until,
        size,
        root,
        doubt_until,
        changed,
        cluster: ledger.cluster_id().into(),
        losses: history.0,
    };
    let seal = Seal::new(&statement, key);
    writer.keep_outcomes(statement.number)?;
    writer.write_seal(statement.number, &seal)?;
    Ok(Sealed { statement, hash: seal.unverified()?.hash, is_new: true, rechecked })
}

/// Of the seals that reach above this time, and are not known to have changed: how many match, and which do not.
async fn recheck(
    ledger: &impl Ledger,
    writer: &Writer<'_>,
    chain: &[Link],
    after: Option<Timestamp>,
) -> Result<(usize, Vec<u64>)> {
    let seals = || chain.iter().map(|it| &it.statement);
    let declared = Vec::from_iter(seals().flat_map(|it| &it.changed));
    let (mut matching, mut changed) = (0, Vec::new());
    for seal in seals()
        .filter(|it| after.is_some_and(|after| it.until > after) && !declared.contains(&&it.number))
    {
        if redraft(ledger, writer, seal).await? {
            writer.keep_outcomes(seal.number)?;
            matching += 1;
        } else {
            changed.push(seal.number);
        }
    }
    Ok((matching, changed))
}

/// Returns whether the ledger still gives the seal's tree. The seal does not say which edition that was made in.
async fn redraft(ledger: &impl Ledger, writer: &Writer<'_>, seal: &Statement) -> Result<bool> {
    for edition in Edition::NEWEST_FIRST {
        let (size, root) = draft(ledger, writer, (seal.after, seal.until), edition).await?;
        if size != seal.size || root == seal.root {
            return Ok(size == seal.size);
        }
    }
    Ok(false)
}

async fn draft(
    ledger: &impl Ledger,
    writer: &Writer<'_>,
    (after, until): (Timestamp, Timestamp),
    edition: Edition,
) -> Result<(u64, Hash)> {
    const CANNOT_WRITE: &str = "cannot write to the folder of seals";
    let mut sorter = writer.sorter();
    ledger.read(after, until, |events| sorter.add(events).context(CANNOT_WRITE)).await?;
    writer.draft_outcomes(sorter, edition).context(CANNOT_WRITE)
}
