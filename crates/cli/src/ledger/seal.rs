//! `seal`, and the running cluster as its source.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use meridian_api::pb::GroupStatus;
use meridian_client::{Client, Error, Role};
use meridian_cluster::ClusterFile;
use meridian_model::feed::{self, Event, Query};
use meridian_model::{Format, Invalid, Position, ReadAt};
use meridian_seals::{Folder, Hash, Ledger, Request, Sealed, SigningKey};
use meridian_time::{Span, Timestamp};
use serde::Serialize;
use tokio::time::timeout;

use super::finance::{History, Period};
use super::times::{self, Moment, date, read_at};
use super::{Session, half_applied, progress};

/// Earlier releases wrote no `[restored]` into the file of a cluster that they restored on one host.
const LOCAL_RESTORES_RECORDED: Format = 28;
const STATUS_WAIT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
#[command(after_help = times::HELP)]
pub struct Seal {
    /// The folder of the ledger's seals. It is made if it is missing.
    #[arg(long, value_name = "FOLDER")]
    seals: PathBuf,
    /// The private key, from `openssl genpkey -algorithm ed25519`.
    #[arg(long, value_name = "FILE", env = "MERIDIAN_SEAL_KEY_FILE")]
    key_file: PathBuf,
    /// Where the first period begins. Each later one begins where the last ended. [default: the beginning]
    #[arg(long, value_name = "TIME")]
    after: Option<Moment>,
    /// Where the period ends. To repeat one that is sealed does no harm. [default: now]
    #[arg(long, value_name = "TIME")]
    until: Option<Moment>,
    /// First compare every earlier seal with the ledger, and write its file of outcomes again.
    #[arg(long)]
    recheck: bool,
    /// Go on although a write-off or a restore has changed sealed periods. The new seal names them, for good.
    #[arg(long)]
    accept_changes: bool,
    #[command(flatten)]
    session: Session,
}

#[derive(Serialize)]
struct Report {
    number: u64,
    #[serde(flatten)]
    period: Period,
    outcomes: u64,
    root: Hash,
    hash: Hash,
    file: String,
    new: bool,
    rechecked: usize,
    changed: Vec<u64>,
    doubt_until: Option<Timestamp>,
}

impl Seal {
    pub async fn run(self) -> Result<()> {
        let (key, folder) = (SigningKey::read(&self.key_file)?, Folder::new(&self.seals));
        let (client, file) = self.session.connect(Role::Auditor)?;
        let cluster = Cluster { client, file, session: &self.session };
        let request = self.session.explain(self.request(&cluster.client).await)?;
        let Sealed { statement, hash, is_new, rechecked } =
            meridian_seals::seal(&cluster, &folder, &key, request).await?;
        let report = Report {
            number: statement.number,
            period: Period { after: statement.after, until: statement.until },
            outcomes: statement.size,
            root: statement.root,
            hash,
            file: folder.seal_path(statement.number).display().to_string(),
            new: is_new,
            rechecked,
            changed: statement.changed,
            doubt_until: Some(statement.doubt_until).filter(|&it| it > statement.after),
        };
        self.session.output.print(&report, Report::text)
    }

    async fn request(&self, client: &Client) -> Result<Request, Error> {
        let after = match self.after {
            Some(moment) => Some(moment.resolve(client).await?),
            None => None,
        };
        let until = client.balances(&[], read_at(self.until, client).await?).await?.timestamp;
        Ok(Request { after, until, rechecks: self.recheck, accepts_changes: self.accept_changes })
    }
}

impl Report {
    fn text(&self) -> String {
        let Self { number, period, outcomes, hash, file, .. } = self;
        let made = if self.new { "" } else { ", made earlier" };
        let mut text = format!(
            "seal {number}{made}: {outcomes} outcomes, {period}\n{file} has the hash {hash}\n"
        );
        if self.rechecked > 0 {
            text += &format!(
                "seals that were compared with the ledger, and match: {}\n",
                self.rechecked
            );
        }
        if !self.changed.is_empty() {
            text += &format!(
                "it declares that these seals no longer match the ledger: {:?}\n",
                self.changed
            );
        }
        if let Some(until) = self.doubt_until {
            text += &format!(
                "because of a write-off, a restore or groups that disagree, it proves no absence up to {}\n",
                date(until)
            );
        }
        text
    }
}

struct Cluster<'a> {
    client: Client,
    file: ClusterFile,
    session: &'a Session,
}

impl Cluster<'_> {
    /// Of the nodes that answer.
    async fn replicas(&self) -> Vec<GroupStatus> {
        let ask = |(node, _)| timeout(STATUS_WAIT, self.client.status(node, true));
        let answers = join_all(self.file.active_nodes().map(ask)).await;
        answers.into_iter().flatten().flatten().flat_map(|it| it.groups).collect()
    }

    async fn last_event(&self, query: Query) -> Result<Option<Event>, Error> {
        let (mut feed, mut last) = (self.client.feed(query), None);
        while let Some(mut events) = feed.next().await? {
            last = events.pop();
        }
        Ok(last)
    }
}

impl Ledger for Cluster<'_> {
    fn cluster_id(&self) -> &str {
        &self.file.id
    }

    fn may_be_restored(&self) -> bool {
        let founded = self.file.formats.first().filter(|it| it.epoch == 0);
        let is_recorded =
            !self.file.is_local() || founded.is_some_and(|it| it.format >= LOCAL_RESTORES_RECORDED);
        self.file.restored.is_some() || !is_recorded
    }

    fn former_time(&self, now: Timestamp) -> Timestamp {
        let Some(restored) = &self.file.restored else { return now };
        (now + Span::from_nanos(restored.ahead_nanos)).max(Timestamp::from_nanos(restored.reached))
    }

    /// Groups can take minutes to compare their sums, and a balancer hides their status. So it audits the period too.
    async fn suspects_a_loss(&self, after: Timestamp, until: Timestamp) -> Result<bool> {
        let (after, until) = (Position::end_of(after), ReadAt::Timestamp(until));
        let period = meridian_client::Period { after, until, cursor: None };
        let bar = progress("{spinner} compared {human_pos} legs and postings in {elapsed}{msg}");
        let found = half_applied::find(&self.client, period, &bar).await;
        bar.finish_and_clear();
        Ok(!self.session.explain(found)?.1.is_empty()
            || self.replicas().await.iter().any(|it| !it.breach.is_empty()))
    }

    async fn now(&self) -> Result<Timestamp> {
        Ok(self.session.explain(self.client.balances(&[], ReadAt::Strong).await)?.timestamp)
    }

    async fn history(&self, at: Timestamp) -> Result<feed::History> {
        let query = Query { until: Some(at), ..Query::after_time(at - Span::NANOSECOND) };
        let watermark = self.session.explain(self.last_event(query).await)?;
        Ok(watermark.context("the feed ended without a watermark")?.history)
    }

    async fn lost_after(&self, at: Timestamp, history: feed::History) -> Result<Option<Timestamp>> {
        let until = Some(at + Span::NANOSECOND);
        match self
            .last_event(Query { history: Some(history), until, ..Query::after_time(at) })
            .await
        {
            Err(Error::Invalid(Invalid::HistoryLost { after })) => Ok(Some(after)),
            read => self.session.explain(read).map(|_| None),
        }
    }

    async fn read(
        &self,
        after: Timestamp,
        until: Timestamp,
        mut take: impl FnMut(Vec<Event>) -> Result<()>,
    ) -> Result<()> {
        let mut history = History::of(Period { after, until }, &self.client, self.file.groups);
        let bar = progress("{spinner} {human_pos} events in {elapsed}");
        while let Some(events) = self.session.explain(history.next().await)? {
            bar.inc(events.len() as u64);
            take(events)?;
        }
        bar.finish_and_clear();
        Ok(())
    }
}
