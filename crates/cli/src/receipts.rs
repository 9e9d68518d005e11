//! `receipt` and `verify`, which need no cluster.

use std::cmp::Ordering;
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use meridian_model::{Identity, WalletId};
use meridian_seals::{Folder, Proved, PublicKey, Statement, Verifier};
use meridian_time::Timestamp;
use serde_json::{Value, json};

use crate::common::{ClusterArg, Output};
use crate::ledger::finance::Period;
use crate::ledger::json::{Id, ShownIdentity};
use crate::ledger::times::{self, date};

#[derive(clap::Args)]
#[command(
    mut_arg("cluster", |it| it.required(false).help("The cluster file, if the owner is given as @NAME")),
    after_help = "A TIME is nanoseconds since 1970, or a date and time such as 2027-01-31T09:30:00+01:00."
)]
pub struct ReceiptArgs {
    /// The folder that `meridian seal` writes.
    #[arg(long, value_name = "FOLDER")]
    seals: PathBuf,
    /// The operation's owner: unless it named one, its lowest-numbered debited wallet.
    #[arg(long, value_name = "WALLET", value_parser = crate::wallet_words::wallet)]
    owner: WalletId,
    /// The id that it was sent with.
    #[arg(long)]
    id: Id,
    /// The deadline that it was sent with. If it has no outcome, the receipt proves that it never committed by then.
    #[arg(long, value_name = "TIME", value_parser = times::printed)]
    valid_until: Option<i64>,
    /// A time before it was first sent. Earlier seals are left out. [default: the beginning]
    #[arg(long, value_name = "TIME", value_parser = times::printed)]
    after: Option<i64>,
    #[command(flatten)]
    cluster: Option<ClusterArg>,
    /// A receipt is always JSON.
    #[arg(long, hide = true)]
    json: bool,
}

impl ReceiptArgs {
    pub fn look_up_names(&self) -> Result<()> {
        let usage = || {
            crate::common::Usage("only the cluster knows a name's wallet, so give --cluster".into())
        };
        crate::wallet_words::look_up_in(&self.cluster.as_ref().ok_or_else(usage)?.load()?)
    }
}

pub fn receipt(args: ReceiptArgs) -> Result<()> {
    let identity = Identity { owner: args.owner, id: args.id.0 };
    let after = Timestamp::from_nanos(args.after.unwrap_or(0));
    let deadline = args.valid_until.map(Timestamp::from_nanos);
    let (receipt, proved) = Folder::new(&args.seals).receipt(identity, after, deadline)?;
    writeln!(std::io::stdout(), "{}", serde_json::to_string_pretty(&receipt)?)?;
    eprintln!("{}", sentence(&proved));
    if receipt.has_notices() {
        eprintln!(
            "A write-off or a restore has changed that period since, and `verify` will say so."
        );
    }
    Ok(())
}

#[derive(clap::Args)]
pub struct VerifyArgs {
    /// Receipts, seals, or a folder of seals, all of one ledger. Two receipts of payments also give their order.
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// The public key, from `openssl pkey -pubout`.
    #[arg(long, value_name = "FILE")]
    public_key: PathBuf,
    #[command(flatten)]
    output: Output,
}

pub fn verify(args: VerifyArgs) -> Result<()> {
    let (proved, chain) = match check(&args) {
        Err(error) if args.output.json => {
            args.output.print(&json!({ "valid": false, "error": format!("{error:#}") }), |_| {
                String::new()
            })?;
            bail!(error);
        }
        checked => checked?,
    };
    let mut lines = Vec::from_iter(proved.iter().map(sentence));
    let mut report =
        json!({ "valid": true, "receipts": Vec::from_iter(proved.iter().map(as_json)) });
    if let Some((word, line)) = order(&proved) {
        report["order"] = word.into();
        lines.push(line);
    }
    if let (Some(first), Some(last)) = (chain.first(), chain.last()) {
        let period = Period { after: first.after, until: last.until };
        let changed = Vec::from_iter(chain.iter().flat_map(|it| &it.changed));
        lines.push(format!(
            "Seals {} to {} are an unbroken chain, {period}.",
            first.number, last.number
        ));
        if !changed.is_empty() {
            lines.push(format!(
                "They declare that the ledger no longer matches the seals {changed:?}."
            ));
        }
        report["chain"] = json!({
            "first": first.number,
            "last": last.number,
            "after": first.after,
            "until": last.until,
            "changed": changed,
        });
    }
    args.output.print(&report, |_| lines.join("\n"))
}

fn check(args: &VerifyArgs) -> Result<(Vec<Proved>, Vec<Statement>)> {
    let (mut verifier, mut proved) =
        (Verifier::new(PublicKey::read(&args.public_key)?), Vec::new());
    for path in &args.files {
        proved.extend(
            verifier.add_path(path).with_context(|| format!("{} is not valid", path.display()))?,
        );
    }
    Ok((proved, verifier.finish()?))
}

/// Of exactly two confirmed operations. Within one instant the journal's order says nothing of real time.
fn order(proved: &[Proved]) -> Option<(&'static str, String)> {
    let confirmed = |proved: &Proved| match *proved {
        Proved::Outcome { identity, is_confirmed: true, timestamp, .. } => {
            Some((ShownIdentity(identity), timestamp))
        }
        _ => None,
    };
    let [first, second] = proved else { return None };
    let ((first, first_at), (second, second_at)) = (confirmed(first)?, confirmed(second)?);
    Some(match first_at.cmp(&second_at) {
        Ordering::Less => ("before", format!("{first} committed before {second}.")),
        Ordering::Greater => ("after", format!("{first} committed after {second}.")),
        Ordering::Equal => {
            ("same-instant", format!("{first} and {second} committed in the same instant."))
        }
    })
}

fn as_json(proved: &Proved) -> Value {
    match *proved {
        Proved::Outcome { ref content, seal, timestamp, is_in_doubt, .. } => {
            let mut shown = content.clone();
            shown["time"] = date(timestamp).into();
            shown["seal"] = seal.into();
            shown["in_doubt"] = is_in_doubt.into();
            shown
        }
        Proved::Absence { identity: Identity { owner, id }, after, until } => json!({
            "owner": owner.to_string(),
            "id": id.to_string(),
            "outcome": "absent",
            "after": after.as_nanos().to_string(),
            "until": until.as_nanos().to_string(),
        }),
    }
}

fn sentence(proved: &Proved) -> String {
    match *proved {
        Proved::Outcome { identity, is_confirmed, timestamp, ref content, seal, is_in_doubt } => {
            let word =
                |value: &Value| value.as_str().unwrap_or_default().escape_debug().to_string();
            let verdict = match is_confirmed {
                true => "confirmed".into(),
                false => format!("DECLINED ({})", word(&content["reason"])),
            };
            let (identity, time, kind) =
                (ShownIdentity(identity), date(timestamp), word(&content["kind"]));
            let mut text = format!("{identity} was {verdict} at {time}, in seal {seal}.\n  {kind}");
            for leg in content["legs"].as_array().into_iter().flatten() {
                text += &format!(
                    " {}:{}:{}",
                    word(&leg["wallet"]),
                    word(&leg["change"]),
                    word(&leg["currency"])
                );
                if leg["held"].is_string() {
                    text += &format!(" (held {})", word(&leg["held"]));
                }
            }
            if let Some(legs) = content["hold_legs"].as_array() {
                text += ", for";
                for leg in legs {
                    text += &format!(" {}:{}", word(&leg["wallet"]), word(&leg["change"]));
                }
            }
            for field in ["original", "expires", "terms", "valid_until", "reference"] {
                if content[field].is_string() {
                    text += &format!(", {field} \"{}\"", word(&content[field]));
                }
            }
            for key in content["keys"].as_array().into_iter().flatten() {
                text += &format!(", key \"{}\"", word(key));
            }
            for (name, value) in content["metadata"].as_object().into_iter().flatten() {
                text += &format!(", metadata \"{}\"=\"{}\"", name.escape_debug(), word(value));
            }
            if content["privileged"] == true {
                text += ", privileged";
            }
            if is_in_doubt {
                text += "\n  The ledger lost history about then, so it may be half applied.";
            }
            text
        }
        Proved::Absence { identity, after, until } => {
            format!(
                "{} was NOT confirmed in the time {}.",
                ShownIdentity(identity),
                Period { after, until }
            )
        }
    }
}
