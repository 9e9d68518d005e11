//! What every write but `open` shares: its identity and deadline, and how its outcome is told.

use anyhow::bail;
use meridian_client::{Error, Role};
use meridian_model::{Kind, Memo, Outcome, Reason, Transfer, Verdict, WalletId};
use meridian_time::Timestamp;
use serde::Serialize;

use super::Session;
use super::json::{Id, ShownId, ts_and_time};
use super::times::{Moment, date};

#[derive(clap::Args)]
pub struct Write {
    /// A number of up to 128 bits, or a UUID. The same owner and id never take effect twice. [default: a new UUIDv7]
    #[arg(long)]
    id: Option<Id>,
    /// The wallet that the id belongs to. [default: the lowest-numbered debited wallet]
    ///
    /// For a capture, void or refund the default is the owner of its original. A change of terms has its wallet.
    #[arg(long, value_name = "WALLET", value_parser = crate::wallet_words::wallet)]
    owner: Option<WalletId>,
    /// Never commit after this time on the ledger's clock. Give the same one on every try.
    #[arg(long, value_name = "TIME")]
    valid_until: Option<Moment>,
    /// Free text of up to 140 bytes.
    #[arg(long, default_value = "", hide_default_value = true)]
    reference: String,
    /// What `find` finds it by, such as order:17. It may be given up to 16 times.
    #[arg(long = "key", value_name = "KEY")]
    keys: Vec<String>,
    /// Kept and shown with it. It may be given up to 32 times.
    #[arg(long = "meta", value_name = "NAME=VALUE", value_parser = parse_entry)]
    metadata: Vec<(String, String)>,
}

fn parse_entry(text: &str) -> Result<(String, String), &'static str> {
    let (name, value) = text.split_once('=').ok_or("write NAME=VALUE, such as till=7")?;
    Ok((name.into(), value.into()))
}

#[derive(Serialize)]
struct Report {
    owner: WalletId,
    #[serde(flatten)]
    id: ShownId,
    #[serde(flatten)]
    decided: Decided,
    /// Of a confirmed hold.
    #[serde(skip_serializing_if = "Option::is_none")]
    expires_at: Option<String>,
}

impl Write {
    /// Fails unless it is confirmed.
    pub async fn send(self, session: &Session, kind: Kind) -> anyhow::Result<()> {
        let (noun, role) = match kind {
            // The folder of secrets has no privileged payer's token.
            Kind::Transfer { is_privileged: true, .. } => ("transfer", Role::Operator),
            Kind::Transfer { .. } => ("transfer", Role::Payer),
            Kind::Hold { .. } | Kind::Replace { .. } => ("hold", Role::Payer),
            Kind::Capture { .. } | Kind::CaptureWithTip { .. } => ("capture", Role::Payer),
            Kind::Void { .. } => ("void", Role::Payer),
            Kind::Amend { .. } => ("change", Role::Registrar),
        };
        let (client, _) = session.connect(role)?;
        let deadline = match self.valid_until {
            Some(moment) => Some(session.explain(moment.resolve(&client).await)?),
            None => None,
        };
        let expiry = kind.expiry();
        let id = ShownId(self.id.map_or_else(meridian_client::new_id, |it| it.0));
        let metadata = self.metadata.iter().map(|(name, value)| (name.as_str(), value.as_str()));
        let memo = Memo::new(&self.reference, self.keys.iter().map(String::as_str), metadata);
        let transfer = memo.and_then(|it| Transfer::of_kind(id.0, self.owner, kind, deadline, it));
        let transfer = session.explain(transfer.map_err(Error::from))?;
        let owner = transfer.identity.owner;
        if self.id.is_none() {
            // Before it is sent, so that it is known even if this process is killed.
            eprintln!("to send this {noun} again safely, add --id {id}");
        }
        let outcome = session.explain(client.transfer(transfer).await)?;
        let expiry = expiry.filter(|_| outcome.verdict == Verdict::Confirmed);
        let expires_at = expiry.map(|it| date(it.of_hold_placed_at(outcome.timestamp)));
        let report = Report { owner, id, decided: outcome.into(), expires_at };
        session.output.print(&report, |Report { decided, expires_at, .. }| match expires_at {
            Some(expiry) => format!("hold {owner}:{id}: {decided}\nit expires at {expiry}"),
            None => format!("{noun} {id} of wallet {owner}: {decided}"),
        })?;
        if let Verdict::Declined { wallet } = outcome.verdict {
            bail!(explain_decline(wallet, outcome.reason));
        }
        Ok(())
    }
}

pub fn why_declined(wallet: WalletId, reason: Option<Reason>) -> String {
    match reason {
        Some(Reason::Funds) => format!("wallet {wallet} lacked the funds"),
        Some(Reason::Deadline) => "its deadline had passed".into(),
        Some(Reason::Expired) => "the hold had expired".into(),
        Some(Reason::Settled) => {
            "the hold had been voided, replaced, or captured in full or for the last time".into()
        }
        Some(Reason::Exceeded) => {
            format!("less than that was left of the hold or transfer on wallet {wallet}")
        }
        Some(Reason::Closed) => format!("wallet {wallet} was closed"),
        Some(Reason::Frozen) => format!("wallet {wallet} was frozen"),
        Some(Reason::NotEmpty) => format!("wallet {wallet} had money posted or held"),
        Some(Reason::Cap) => format!("it would have taken wallet {wallet} above its cap"),
        Some(Reason::Limit) => {
            format!("it would have passed the limit on debits of wallet {wallet}")
        }
        Some(Reason::Hidden) => "it was declined for a reason that this token may not see".into(),
        None => format!("wallet {wallet} did not allow it"),
    }
}

fn explain_decline(wallet: WalletId, reason: Option<Reason>) -> String {
    let advice = match reason {
        Some(Reason::Funds) => " Fund the wallet, then use a new --id.",
        Some(Reason::Frozen) => " Unfreeze the wallet, then use a new --id.",
        Some(Reason::NotEmpty) => " Bring the wallet to zero, then use a new --id.",
        _ => "",
    };
    format!("{}\nThat is final for this id.{advice}", why_declined(wallet, reason))
}

/// An outcome, as writes and `lookup` print it.
#[derive(Serialize)]
pub struct Decided {
    outcome: &'static str,
    #[serde(flatten, serialize_with = "ts_and_time")]
    ts: Timestamp,
    #[serde(skip_serializing_if = "Option::is_none")]
    declined_wallet: Option<WalletId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<&'static str>,
}

impl From<Outcome> for Decided {
    fn from(outcome: Outcome) -> Self {
        let (name, declined_wallet) = match outcome.verdict {
            Verdict::Confirmed => ("confirmed", None),
            Verdict::Declined { wallet } => ("declined", Some(wallet)),
        };
        let reason = outcome.reason.map(Reason::name);
        Self { outcome: name, ts: outcome.timestamp, declined_wallet, reason }
    }
}

impl std::fmt::Display for Decided {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{} at {} ({})", self.outcome, date(self.ts), self.ts)?;
        self.reason.iter().try_for_each(|reason| write!(f, ", reason: {reason}"))
    }
}
