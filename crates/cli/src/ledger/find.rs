//! `find`: the operations that have a key.

use std::fmt;

use meridian_client::Role;
use meridian_model::{Outcome, Transfer};
use serde::Serialize;

use super::Session;
use super::content::Content;
use super::list::Listing;
use super::times::{self, Moment, read_at};
use super::wallet::AsOf;
use super::write::Decided;

#[derive(clap::Args)]
#[command(after_help = times::HELP)]
pub struct Find {
    /// As it was given to --key. Declined operations are listed too.
    #[arg(allow_negative_numbers = true)]
    key: String,
    /// Search the past. By default the snapshot has every outcome so far.
    #[arg(long, value_name = "TIME")]
    at: Option<Moment>,
    #[command(flatten)]
    session: Session,
}

#[derive(Serialize)]
struct Row<'a> {
    #[serde(flatten)]
    decided: Decided,
    #[serde(flatten)]
    content: Content<'a>,
}

impl fmt::Display for Row<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}\n  {}", self.decided, self.content)
    }
}

impl Find {
    pub async fn run(self) -> anyhow::Result<()> {
        let (client, _) = self.session.connect(Role::Auditor)?;
        let at = self.session.explain(read_at(self.at, &client).await)?;
        let mut listing = Listing::new(&self.session, "found", format!("key {:?}", self.key));
        let each = |found: Vec<(Transfer, Outcome)>| {
            listing
                .add(found.iter().map(|it| Row { decided: it.1.into(), content: (&it.0).into() }))
        };
        let timestamp = client.find(&self.key, at, each).await;
        listing.finish(timestamp.map(|ts| AsOf { ts }))
    }
}
