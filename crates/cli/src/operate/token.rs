//! `meridian token add`, `revoke` and `list`. A change is a new epoch of the cluster file.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use meridian_cluster::{Change, ClusterFile, Grant, Revocation, Role, Secrets, Wallets, new_token};
use meridian_fleet::{Canvass, Quorum, hand_to_most};
use serde::Serialize;
use serde_json::json;

use crate::common::{Output, Usage, duration, table};
use crate::numbers;

type Ranges = numbers::List<std::ops::RangeInclusive<u64>>;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make a token. Its secret is shown only this once.
    Add(AddArgs),
    /// Have every node refuse these tokens, on open streams too.
    Revoke(RevokeArgs),
    /// Show every token that the cluster has had.
    List,
}

/// These may come before the subcommand or after it.
#[derive(clap::Args)]
pub struct Common {
    /// The cluster file. Credentials are read from the folder that it names, or from MERIDIAN_TOKEN.
    #[arg(long, global = true, env = "MERIDIAN_CLUSTER", value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// Print one JSON object on stdout, and progress on stderr.
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Args)]
#[command(
    after_help = "Example: meridian token add shop-2027 --role payer --debits 1000-1999 --expires 90d"
)]
pub struct AddArgs {
    /// The logs call it by this name, which can never be used again.
    name: String,
    /// All may read. A payer also transfers, a registrar opens and changes wallets, and an operator does everything.
    #[arg(long, ignore_case = true, value_parser = role_parser())]
    role: Role,
    /// After this long, such as 90d, or at this time, such as 2027-06-30T00:00:00Z. [default: never]
    #[arg(long, value_name = "WHEN", value_parser = expiry)]
    expires: Option<u32>,
    /// For a payer: the only wallets that it may debit, such as 7,1000-1999,@shop. [default: any]
    #[arg(long, value_name = "WALLETS", value_parser = numbers::wallet_ranges)]
    debits: Option<Vec<Ranges>>,
    /// With --debits: more wallets that it may name as owner, and whose ids it can so use up.
    #[arg(long, value_name = "WALLETS", value_parser = numbers::wallet_ranges, requires = "debits")]
    owners: Vec<Ranges>,
    /// The only wallets that it may read, beside those of --debits. It then gets no journal, feed or audit. [default: all]
    #[arg(long, value_name = "WALLETS", value_parser = numbers::wallet_ranges)]
    reads: Option<Vec<Ranges>>,
    /// For a payer: it may send `transfer --privileged`, which passes limits and freezes.
    #[arg(long)]
    privileged: bool,
    /// Replace this file with the secret, instead of printing it.
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct RevokeArgs {
    #[arg(required = true)]
    names: Vec<String>,
}

#[derive(Serialize)]
struct Listed {
    name: String,
    role: Role,
    /// `active`, `expired` or `revoked`.
    state: &'static str,
    expires: Option<String>,
    debits: Option<Vec<Wallets>>,
    owners: Vec<Wallets>,
    reads: Option<Vec<Wallets>>,
    privileged: bool,
}

fn role_parser() -> impl TypedValueParser<Value = Role> {
    PossibleValuesParser::new(Role::NAMED.map(Role::name)).map(|name| {
        let named = Role::NAMED.into_iter().find(|it| it.name().eq_ignore_ascii_case(&name));
        named.expect("it is one of the possible values")
    })
}

fn expiry(text: &str) -> Result<u32> {
    let time = match humantime::parse_rfc3339_weak(text) {
        Ok(time) => time,
        Err(_) => {
            SystemTime::now() + duration(text).context("give a length of time, or a time in UTC")?
        }
    };
    ensure!(time > SystemTime::now(), "that time has passed");
    let seconds = time.duration_since(UNIX_EPOCH)?.as_millis().div_ceil(1_000);
    seconds.try_into().context("it is after the year 2105")
}

fn wallets(lists: &[Ranges]) -> Vec<Wallets> {
    numbers::all(lists).into_iter().map(Wallets).collect()
}

fn expires_at(grant: &Grant) -> Option<SystemTime> {
    grant.expires.map(|seconds| UNIX_EPOCH + Duration::from_secs(seconds.into()))
}

fn has_expired(grant: &Grant) -> bool {
    expires_at(grant).is_some_and(|it| it <= SystemTime::now())
}

impl Common {
    pub fn output(&self) -> Output {
        Output { json: self.json }
    }

    pub fn load_file(&self) -> Result<ClusterFile> {
        let unnamed =
            || Usage("name the cluster file with --cluster, or in MERIDIAN_CLUSTER".into());
        Ok(ClusterFile::load(self.cluster.as_ref().ok_or_else(unnamed)?)?)
    }

    pub fn load(&self) -> Result<(ClusterFile, Secrets)> {
        let cluster = self.load_file()?;
        let keyless = || Usage("this cluster has no keys: its file names no `secrets`".into());
        cluster.secrets().ok_or_else(keyless).map(|secrets| (cluster, secrets)).map_err(Into::into)
    }

    /// With what the nodes have added to the file.
    fn canvass(&self) -> Result<Canvass> {
        Canvass::of(&self.load()?.0)
    }
}

/// The tokens that nodes accept, if the file lists none. Its first change of tokens must list them.
fn unlisted(cluster: &ClusterFile) -> Result<Vec<Grant>> {
    match cluster.secrets().filter(|_| cluster.tokens.is_empty()) {
        Some(secrets) => secrets.founding_grants().context(
            "the cluster file lists no tokens yet, so this takes the three that the nodes have",
        ),
        None => Ok(Vec::new()),
    }
}

/// Returns the new epoch.
pub fn publish(canvass: Canvass, change: &Change) -> Result<u32> {
    Ok(publish_for(canvass, |_| Ok(change.clone()))?.epoch)
}

pub fn publish_for(
    canvass: Canvass,
    change_of: impl FnMut(&ClusterFile) -> Result<Change>,
) -> Result<ClusterFile> {
    // The change may revoke the token with which we ask.
    let (before, written_off) = (canvass.newest.epoch, canvass.written_off()?);
    let (cluster, missed) = canvass.catch_up()?.publish_for(change_of, Quorum::Majority)?;
    for it in cluster.tokens.iter().filter(|it| (before + 1..cluster.epoch).contains(&it.epoch)) {
        eprintln!("Epoch {} has added the {} token `{}`.", it.epoch, it.role, it.name);
    }
    eprintln!("Wrote epoch {} of {}.", cluster.epoch, cluster.path.display());
    if !missed.is_empty() {
        hand_to_most(&cluster, &written_off)?;
        eprintln!("{} did not confirm it, and will fetch it from a peer.", missed.join(", "));
    }
    Ok(cluster)
}

impl Args {
    pub fn look_up_names(&self) -> Result<()> {
        crate::wallet_words::look_up_in(&self.common.load_file()?)
    }
}

pub fn run(Args { command, common }: Args) -> Result<()> {
    match command {
        Command::Add(args) => add(args, common),
        Command::Revoke(args) => revoke(args, common),
        Command::List => list(common),
    }
}

fn add(
    AddArgs { name, role, expires, debits, owners, reads, privileged, out }: AddArgs,
    common: Common,
) -> Result<()> {
    let mut made = None;
    // A token names the epoch that adds it, so each epoch that is tried has its own.
    let change_of = |base: &ClusterFile| {
        let (token, mut tokens) = (new_token(base.epoch + 1), unlisted(base)?);
        let (debits, owners) = (debits.as_deref().map(wallets), wallets(&owners));
        tokens.push(Grant {
            expires,
            debits,
            owners,
            reads: reads.as_deref().map(wallets),
            privileged,
            ..Grant::new(&name, role, &token)
        });
        // Clients may be following the file, so it changes only once the nodes know the token.
        made = Some((out.as_deref().map(|path| token.draft_for(path)).transpose()?, token));
        Ok(Change { tokens, ..Change::default() })
    };
    let published = publish_for(common.canvass()?, change_of).with_context(|| {
        format!("no secret was given out; if `token list` comes to show `{name}`, revoke it")
    });
    let (epoch, (draft, token)) = (published?.epoch, made.expect("its change was published"));
    let secret = out.is_none().then(|| token.expose());
    let result = json!({ "name": name, "role": role, "epoch": epoch, "token": secret });
    let Some((persist, path)) = draft.zip(out.as_deref()) else {
        let printed = common.output().print_whole(&result, |_| token.expose().clone());
        return printed.with_context(|| withdraw(&name, &common));
    };
    persist().with_context(|| match std::fs::read_to_string(path) {
        Ok(text) if text.trim() == token.expose() => {
            format!("the token `{name}` is in its file, which a power cut may undo")
        }
        _ => withdraw(&name, &common),
    })?;
    common.output().print(&result, |_| format!("The token `{name}` is in {}.", path.display()))
}

/// Revokes a token whose secret nobody got, and says how that went. It could pass for the last operator's.
fn withdraw(name: &str, common: &Common) -> String {
    let change = Change { revoke: vec![Revocation::of_token(name)], ..Change::default() };
    let remedy = match common.canvass().and_then(|canvass| publish(canvass, &change)) {
        Ok(_) => "it has been revoked; add one under another name".into(),
        Err(error) => {
            format!("run `meridian token revoke {name}`, which has just failed ({error})")
        }
    };
    format!("the secret of `{name}` could not be given out, so {remedy}")
}

fn revoke(RevokeArgs { names }: RevokeArgs, common: Common) -> Result<()> {
    let canvass = common.canvass()?;
    let (tokens, revoked) = (unlisted(&canvass.newest)?, canvass.newest.revoked_tokens());
    let news = BTreeSet::from_iter(names.iter().map(String::as_str));
    let revoke = news.difference(&revoked).map(|name| Revocation::of_token(name)).collect();
    let change = Change { tokens, revoke, ..Change::default() };
    let cluster = if change.revoke.is_empty() {
        canvass.spread()?;
        hand_to_most(&canvass.newest, &canvass.written_off()?)?;
        canvass.newest
    } else {
        let next = canvass.newest.with(&change)?;
        let revoked = next.revoked_tokens();
        let mut left =
            next.tokens.iter().filter(|it| !revoked.contains(&*it.name) && !has_expired(it));
        ensure!(
            left.any(|it| it.role == Role::Operator),
            Usage("every other operator's token has expired; add another first".into())
        );
        publish_for(canvass, |_| Ok(change.clone()))?
    };
    let (epoch, (_, secrets)) = (cluster.epoch, common.load()?);
    let mut gone = cluster.tokens.iter().filter(|it| names.contains(&it.name));
    gone.try_for_each(|grant| secrets.discard(grant))?;
    let result = json!({ "revoked": names, "epoch": epoch });
    common.output().print(&result, |_| format!("Revoked {}.", names.join(", ")))
}

fn list(args: Common) -> Result<()> {
    let canvass = args.canvass()?;
    let unlisted = unlisted(&canvass.newest)?;
    let (cluster, revoked) = (&canvass.newest, canvass.newest.revoked_tokens());
    if !cluster.active_nodes().any(|(node, _)| canvass.has_answered(node)) {
        eprintln!("No node answered, so this goes by your copy of the cluster file alone.");
    }
    let listed = |grant: &Grant| Listed {
        name: grant.name.clone(),
        role: grant.role,
        state: match () {
            () if revoked.contains(&*grant.name) => "revoked",
            () if has_expired(grant) => "expired",
            () => "active",
        },
        expires: expires_at(grant).map(|it| humantime::format_rfc3339_seconds(it).to_string()),
        debits: grant.debits.clone(),
        owners: grant.owners.clone(),
        reads: grant.reads.clone(),
        privileged: grant.privileged,
    };
    let tokens = Vec::from_iter(cluster.tokens.iter().chain(&unlisted).map(listed));
    let row = |it: &Listed| {
        let list = |it: &[Wallets]| Vec::from_iter(it.iter().map(Wallets::to_string)).join(",");
        let debits = match &it.debits {
            Some(ranges) if it.owners.is_empty() => list(ranges),
            Some(ranges) => format!("{}, owners {}", list(ranges), list(&it.owners)),
            None if it.role.includes(Role::Payer) => "any".into(),
            None => "none".into(),
        };
        let debits = if it.privileged { format!("{debits}, privileged") } else { debits };
        let expires = it.expires.clone().unwrap_or("never".into());
        [
            it.name.clone(),
            it.role.to_string(),
            it.state.into(),
            expires,
            debits,
            it.reads.as_deref().map_or("all".into(), list),
        ]
    };
    args.output().print(&json!({ "epoch": cluster.epoch, "tokens": tokens }), |_| {
        table(["NAME", "ROLE", "STATE", "EXPIRES", "DEBITS", "READS"], tokens.iter().map(row))
    })
}
