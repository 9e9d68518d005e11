//! `meridian cert`: the steps that replace the nodes' certificates and their authority.
//!
//! Each changes the operator's folder of secrets, from which files are then copied to the hosts.
//! A step that would cut off a running node, because the last has not reached it, is refused.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use meridian_api::pb::NodeStatus;
use meridian_cluster::{Change, ClusterFile, Revocation};
use meridian_fleet::{Canvass, Goal, Surveyor};
use meridian_timekeeper::fence;
use serde_json::json;

use super::token::{Common, publish, publish_for};
use crate::common::table;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show which authorities each node trusts, and which has signed its certificate.
    Status,
    /// Make an authority that signs from now on, and add it to ca.pem.
    NewAuthority,
    /// Make new keys and certificates for nodes.
    Renew {
        /// [default: every node that is not revoked]
        nodes: Vec<String>,
    },
    /// Take every authority out of ca.pem but the one that signs.
    DropOldAuthorities,
    /// Write each process's time keys, NAME.ntp, from ntp.key. Do so after adding a master, or editing ntp.key.
    TimeKeys {
        /// Any name will do, such as that of a host that runs `clockbound`. [default: every process of the cluster]
        names: Vec<String>,
    },
    /// Have every node refuse the certificates of these retired nodes.
    Revoke {
        #[arg(required = true)]
        nodes: Vec<String>,
    },
}

pub fn run(Args { command, common }: Args) -> Result<()> {
    match command {
        Command::Status => status(&common),
        Command::NewAuthority => {
            let (cluster, secrets) = common.load()?;
            secrets.add_authority(&cluster)?;
            let next = "Copy ca.pem to every node and client. Then run `meridian cert renew`.";
            done(&common, &secrets.check_authority()?, next)
        }
        Command::Renew { nodes } => renew(&nodes, &common),
        Command::DropOldAuthorities => {
            let (cluster, secrets) = common.load()?;
            let signer = secrets.check_authority()?;
            let lack = "no certificate from the new authority yet: run `meridian cert renew`, and copy the keys";
            check_nodes(&cluster, |node| node.certificate_issuer == signer, lack)?;
            secrets.drop_old_authorities()?;
            if let Err(error) = sign_afresh(&cluster) {
                eprintln!(
                    "Old copies of the cluster file cannot catch up until its next change: {error:#}"
                );
            }
            done(&common, &signer, "Copy ca.pem to every node and client.")
        }
        Command::TimeKeys { mut names } => {
            let (cluster, secrets) = common.load()?;
            if names.is_empty() {
                names.extend(cluster.time_askers().map(str::to_owned));
            }
            names.iter().try_for_each(|name| secrets.issue_time_keys(&cluster, name))?;
            common.output().print(&json!({ "written": names }), |_| {
                "Copy each NAME.ntp to the host of that process.".into()
            })
        }
        Command::Revoke { nodes } => {
            let canvass = Canvass::of(&common.load()?.0)?;
            canvass.newest.with(&revocation_of(&nodes))?;
            if let Some(node) = canvass.newest.retired_masters().find(|it| nodes.contains(&it.name))
            {
                anyhow::bail!(
                    "{} still has a time master: run `meridian move-masters` first",
                    node.name
                );
            }
            if let Some(why) = Surveyor::new(&canvass.newest)?.survey().shortfall(Goal::Whole) {
                anyhow::bail!("a retired node may be needed until the cluster is whole. {why}");
            }
            let result = json!({ "revoked": nodes, "epoch": revoke(canvass, &nodes)? });
            common.output().print(&result, |_| format!("Revoked {}.", nodes.join(", ")))
        }
    }
}

/// The file's signatures end with the old authority. So the new one signs an epoch that changes nothing.
fn sign_afresh(cluster: &ClusterFile) -> Result<()> {
    let canvass = Canvass::of(cluster)?;
    if !canvass.newest.signatures.is_empty() {
        publish(canvass, &Change::default())?;
    }
    Ok(())
}

/// For the end of a drain, which has done its work even if this fails.
pub fn revoke_drained(cluster: &ClusterFile, done: &[String], mut rest: Vec<String>) {
    match (!done.is_empty()).then(|| revoke(Canvass::of(cluster)?, done)) {
        Some(Ok(_)) => eprintln!("Revoked the certificate of {}.", done.join(", ")),
        Some(Err(error)) => {
            eprintln!("No certificate was revoked: {error:#}");
            rest.extend_from_slice(done);
        }
        None => {}
    }
    if !rest.is_empty() {
        let names = rest.join(" ");
        eprintln!("Once they are stopped for good, run `meridian cert revoke {names}`.");
    }
}

/// Returns the new epoch.
fn revoke(canvass: Canvass, nodes: &[String]) -> Result<u32> {
    let cluster = publish_for(canvass, |_| Ok(revocation_of(nodes)))?;
    tell_masters_of_revocations(&cluster);
    Ok(cluster.epoch)
}

pub fn tell_masters_of_revocations(cluster: &ClusterFile) {
    let untold = match fence::tell_of_revocations(cluster) {
        Ok(names) if names.is_empty() => return,
        Ok(names) => Vec::from_iter(names).join(", "),
        Err(error) => format!("{error:#}"),
    };
    eprintln!(
        "Not every separate master knows which nodes are revoked ({untold}). Give those the new cluster file, or \
         repeat `meridian cert revoke` where `ntp.key` is, once they answer."
    );
}

/// A certificate names its node's host, which callers over HTTPS check. It is renewed only by the authority that has
/// signed it, since the nodes may not trust a newer one yet.
pub fn renew_if_moved(cluster: &ClusterFile, name: &str) -> Result<()> {
    let (Some(secrets), Ok((id, node))) = (cluster.secrets(), cluster.node(name)) else {
        return Ok(());
    };
    if cluster.is_node_revoked(id) || !secrets.is_for_another_host(node) {
        return Ok(());
    }
    let host = &node.api.host;
    if secrets
        .check_authority()
        .is_ok_and(|it| secrets.trust(name).is_ok_and(|own| own.issuer == Some(it)))
    {
        secrets.certify(cluster, id)?;
        eprintln!(
            "Made {name}.crt and {name}.key for {host}. `meridian invite {name}` takes them there."
        );
    } else {
        eprintln!("{name}.crt does not name {host}, so HTTPS fails there until it is renewed.");
    }
    Ok(())
}

fn revocation_of(nodes: &[String]) -> Change {
    Change { revoke: nodes.iter().map(|it| Revocation::of_node(it)).collect(), ..Change::default() }
}

fn done(common: &Common, authority: &str, next: &str) -> Result<()> {
    common.output().print(&json!({ "authority": authority }), |_| next.to_owned())
}

/// Each node that is needed, with its answer. The clocks may also need a retired one that is in no group.
fn ask_nodes(canvass: &Canvass) -> Result<Vec<(String, Result<NodeStatus, String>)>> {
    let surveyor = Surveyor::new(&canvass.newest)?;
    let survey = surveyor.survey();
    let answering = (0..).zip(&survey.nodes).filter(|it| it.1.is_ok()).map(|it| it.0);
    let mut ids = BTreeSet::from_iter(answering.chain(survey.needed_nodes().map(|it| it.0)));
    ids.retain(|&id| !survey.cluster.is_node_revoked(id));
    let answer = |id| (survey.name(id).to_owned(), survey.nodes[usize::from(id)].clone());
    Ok(ids.into_iter().map(answer).collect())
}

fn check_nodes(
    cluster: &ClusterFile,
    is_ready: impl Fn(&NodeStatus) -> bool,
    lack: &str,
) -> Result<()> {
    let canvass = Canvass::of(cluster)?;
    let answers = ask_nodes(&canvass)?;
    for (name, answer) in &answers {
        if let Err(why) = answer {
            let is_up = canvass.has_answered(canvass.newest.node(name)?.0);
            ensure!(!is_up, "{name} is up, but gave no status ({why}). Nothing was changed");
        }
    }
    let unready = answers.iter().filter(|it| it.1.as_ref().is_ok_and(|status| !is_ready(status)));
    let unready = Vec::from_iter(unready.map(|it| it.0.as_str()));
    ensure!(unready.is_empty(), "{}: {lack}. Nothing was changed", unready.join(", "));
    let silent = Vec::from_iter(answers.iter().filter(|it| it.1.is_err()).map(|it| it.0.as_str()));
    if !silent.is_empty() {
        eprintln!("{} did not answer, and will need the new files to rejoin.", silent.join(", "));
    }
    Ok(())
}

fn renew(nodes: &[String], common: &Common) -> Result<()> {
    let (cluster, secrets) = common.load()?;
    let (cluster, signer) = (Canvass::of(&cluster)?.newest, secrets.check_authority()?);
    let mut ids = nodes.iter().map(|name| Ok(cluster.node(name)?.0)).collect::<Result<Vec<_>>>()?;
    if ids.is_empty() {
        ids.extend((0..).take(cluster.nodes.len()).filter(|&id| !cluster.is_node_revoked(id)));
    }
    let lack = "the new authority is not trusted there yet: copy ca.pem, and wait a second";
    check_nodes(&cluster, |node| node.authorities.contains(&signer), lack)?;
    ids.into_iter().try_for_each(|id| secrets.certify(&cluster, id))?;
    done(common, &signer, "Copy each node's .crt and .key to its host. It needs no restart.")
}

fn status(common: &Common) -> Result<()> {
    let answers = ask_nodes(&Canvass::of(&common.load()?.0)?)?;
    let nodes = answers.iter().map(|(name, answer)| match answer {
        Ok(it) => {
            json!({ "name": name, "issuer": it.certificate_issuer, "trusts": it.authorities })
        }
        Err(why) => json!({ "name": name, "error": why }),
    });
    let rows = answers.iter().map(|(name, answer)| match answer {
        Ok(it) => [name.clone(), it.certificate_issuer.clone(), it.authorities.join(", ")],
        Err(why) => [name.clone(), "-".into(), why.clone()],
    });
    let result = json!({ "nodes": Vec::from_iter(nodes) });
    common.output().print(&result, |_| table(["NODE", "SIGNED BY", "TRUSTS"], rows))
}
