//! After the load: learn the outcome of every transfer left `unknown`, then read back every wallet
//! that a transfer named. Without this a lost or doubled transfer would go unseen unless some read
//! happened to follow it. A sample of the other wallets is read too, for money that went astray.

use std::collections::BTreeSet;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use meridian_client::{Client, Error};
use meridian_cluster::ClusterFile;
use meridian_history::Op;
use meridian_model::limits::SMALL_READ_WALLETS;
use meridian_model::{Few, Sharding, WalletId};

use super::Sent;
use super::recorder::{Recorder, answer_of};
use crate::load::{Class, Request};
use crate::now;

const UNTOUCHED_SAMPLE: u64 = 100_000;
/// These are closed loops, which leave a cluster that was just overloaded room to recover.
const RESENDS_AT_ONCE: usize = 2_048;
/// For each node, and twice as many across regions.
const READS_AT_ONCE: usize = 512;

/// Returns how many requests were still unanswered when the cluster had been silent for `patience`.
pub(super) fn resolve(
    cluster: &ClusterFile,
    client: &Client,
    recorder: &Recorder,
    patience: Duration,
) -> anyhow::Result<u64> {
    let unknown = recorder.take_unknown();
    if !unknown.is_empty() {
        eprintln!("resending {} transfers whose outcome is unknown", unknown.len());
    }
    let unsettled =
        until_answered(client, recorder, unknown.into_iter(), RESENDS_AT_ONCE, patience)?;

    let touched = &recorder.touched;
    let others: Vec<_> = touched.sample_of_others(UNTOUCHED_SAMPLE).collect();
    eprintln!("reading back {} wallets", touched.wallets().count() + others.len());
    let reads = reads_of(touched.wallets().chain(others), cluster.topology().sharding);
    let at_once = READS_AT_ONCE * cluster.nodes.len() * cluster.regions.min(2) as usize;
    Ok(unsettled
        + until_answered(client, recorder, reads, at_once.min(super::BACKLOG_MIN / 2), patience)?)
}

/// Each is too small to count against the nodes' limit on wide reads. All but the last few ask one group.
fn reads_of(
    mut wallets: impl Iterator<Item = WalletId>,
    sharding: Sharding,
) -> impl Iterator<Item = Op> {
    let mut by_group = vec![Few::default(); sharding.groups as usize];
    let mut rest = BTreeSet::new();
    let next = move || {
        for wallet in wallets.by_ref() {
            let gathered = &mut by_group[sharding.group_of(wallet) as usize];
            gathered.push(wallet);
            if gathered.len() == SMALL_READ_WALLETS {
                return Some(std::mem::take(gathered));
            }
        }
        rest.extend(by_group.drain(..).flatten());
        (!rest.is_empty())
            .then(|| (0..SMALL_READ_WALLETS).map_while(|_| rest.pop_first()).collect())
    };
    std::iter::from_fn(next).fuse().map(|wallets| Op::Read { wallets, ago_us: None })
}

fn until_answered(
    client: &Client,
    recorder: &Recorder,
    mut unsent: impl Iterator<Item = Op>,
    at_once: usize,
    patience: Duration,
) -> anyhow::Result<u64> {
    // Holds at most `at_once` completions.
    let (completed, completions) = mpsc::channel();
    let pipeline = client.pipeline(move |done| drop(completed.send(std::mem::take(done))))?;
    let (mut waiting, mut under_way, mut last_answer) = (vec![], 0, Instant::now());
    loop {
        let room = if last_answer.elapsed() < patience { at_once - under_way } else { 0 };
        waiting.extend(unsent.by_ref().take(room.saturating_sub(waiting.len())));
        let start = now();
        let present = recorder.present(start);
        let next = waiting.drain(waiting.len().saturating_sub(room)..).map(|op| {
            let at_us = recorder.origin.micros_to(start);
            let request = Request { at_us, op, class: Class::Uncounted };
            let item =
                recorder.origin.item(&request, present).expect("it was sent before, or is a read");
            (Sent(request, start), item)
        });
        let mut batch: Vec<_> = next.collect();
        under_way += batch.len();
        pipeline.submit(&mut batch);
        assert!(batch.is_empty(), "the backlog holds more than is ever under way here");
        if under_way == 0 {
            return Ok((waiting.len() + unsent.count()) as u64);
        }
        let done = completions.recv()?;
        under_way -= done.len();
        for completion in &done {
            let Sent(request, _) = &completion.tag;
            match completion.result {
                Ok(_) | Err(Error::Conflict | Error::HalfApplied { .. }) => {
                    last_answer = Instant::now()
                }
                // A trace may name a wallet that does not exist. Any other has to be readable.
                Err(Error::Invalid(_)) if request.op.identity().is_some() => {}
                Err(Error::Invalid(ref invalid)) => anyhow::bail!("cannot read back: {invalid}"),
                Err(Error::Denied(ref why)) => anyhow::bail!("access denied: {why}"),
                Err(Error::Refused(_) | Error::Unknown(_)) => waiting.push(request.op.clone()),
            }
        }
        recorder.record(done.into_iter().map(answer_of));
    }
}
