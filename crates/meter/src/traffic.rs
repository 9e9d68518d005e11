//! The callers' side. It is all encoded before the counting begins, and checked after it has ended.

use anyhow::{Context, bail, ensure};
use bytes::{Buf, BufMut, Bytes};
use meridian_api::pb;
use meridian_bench::Config;
use meridian_client::Item;
use meridian_history::{Answer, History, Op, Record};
use meridian_model::{Failure, Invalid, NodeId, Reply, WalletId};
use meridian_node::rig::EPOCH;
use meridian_time::{Monotonic, Span};
use prost::Message;

/// As in `meridian bench`.
const BETWEEN_BATCHES_US: u64 = 400;
const DEADLINE: Span = Span::from_secs(10);
/// How old the newest timestamp is that a caller has seen.
const SEEN_AGO: Span = Span::from_millis(10);

/// One gRPC message.
pub struct Batch {
    pub at: Span,
    pub node: NodeId,
    pub bytes: Bytes,
    /// The distinct transfers in it.
    pub transfers: u64,
}

pub struct Traffic {
    pub batches: Vec<Batch>,
    /// By tag, each with when it is sent.
    requests: Vec<(Span, Op)>,
}

impl Traffic {
    /// Each request goes to the node that leads its first wallet, as the client's do.
    pub fn new(
        config: &Config,
        start: Span,
        nodes: NodeId,
        leader_of: impl Fn(WalletId) -> NodeId,
    ) -> Self {
        let (mut batches, mut requests) = (Vec::new(), Vec::new());
        let mut identities = std::collections::HashSet::new();
        let mut schedule = config.schedule(EPOCH + start).peekable();
        while let Some(&(first_us, ..)) = schedule.peek() {
            let until_us = first_us.next_multiple_of(BETWEEN_BATCHES_US);
            let at = start + Span::from_micros(until_us as i64);
            let mut by_node = vec![(pb::Batch::default(), 0); nodes.into()];
            while let Some((_, op, item)) = schedule.next_if(|it| it.0 <= until_us) {
                let tag = requests.len() as u64;
                requests.push((at, op));
                match item {
                    Item::Transfer(transfer) => {
                        let (batch, transfers) =
                            &mut by_node[usize::from(leader_of(transfer.identity.owner))];
                        batch.push_transfer(tag, &transfer, Some(DEADLINE));
                        *transfers += u64::from(identities.insert(transfer.identity));
                    }
                    Item::Read { wallets, at } => {
                        let (batch, _) = &mut by_node[usize::from(leader_of(wallets[0]))];
                        batch.push_read(tag, &wallets, at);
                        batch.limit_read(DEADLINE);
                    }
                }
            }
            for (node, (mut batch, transfers)) in (0..).zip(by_node).filter(|it| it.1.0.items() > 0)
            {
                batch.set_seen(EPOCH + at - SEEN_AGO);
                let mut bytes = vec![0];
                bytes.put_u32(batch.encoded_len() as u32);
                batch.encode(&mut bytes).expect("it grows");
                batches.push(Batch { at, node, bytes: bytes.into(), transfers });
            }
        }
        Self { batches, requests }
    }

    /// Takes the messages of answers, each with when it came. Returns the transfers' median wait.
    pub fn check(self, mut history: History, answers: Vec<(Span, Bytes)>) -> anyhow::Result<Span> {
        let mut replies = vec![None; self.requests.len()];
        for (at, mut bytes) in answers {
            while bytes.try_get_u8().is_ok() {
                let length = bytes.try_get_u32()? as usize;
                pb::Answers::decode(bytes.split_to(length))?.for_each_reply(|tag, reply| {
                    assert!(replies[tag as usize].replace((at, reply)).is_none(), "two answers");
                })?;
            }
        }
        let mut waits = Vec::new();
        for ((start, op), reply) in self.requests.into_iter().zip(replies) {
            let (end, reply) = reply.with_context(|| format!("{op:?} has no answer"))?;
            let answer = match reply {
                Reply::Transfer(outcome) => {
                    waits.push(end - start);
                    outcome.into()
                }
                Reply::Balances { timestamp, balances } => Answer::Balances(timestamp, balances),
                Reply::Conflict => Answer::Conflict,
                // A settlement is sent even if its original was declined.
                Reply::Failed(Failure::Invalid(
                    Invalid::UnknownHold | Invalid::UnknownTransfer,
                )) => Answer::Refused,
                other => bail!("{op:?} was answered with {other:?}"),
            };
            let [start, end] = [start, end].map(|it| Monotonic::ZERO + it);
            history.push(&Record { at_us: 0, op, start, end, answer });
        }
        let report = meridian_history::check(&[history])?;
        ensure!(report.violations == 0, "wrong answers: {:?}", report.examples);
        waits.sort();
        Ok(waits[waits.len() / 2])
    }
}
