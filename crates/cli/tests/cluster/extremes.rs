//! No value of any field of any call ends a node. This build checks all arithmetic, so none overflows a sum either.
//!
//! Requests are drawn from the API's own description, so a new field or call cannot be forgotten here.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use futures_util::future::join_all;
use meridian_cluster::Role;
use meridian_fleet::{Goal, block_on, disk};
use meridian_model::{ReadAt, Terms, scatter};
use prost::Message;
use prost::encoding::{WireType, encode_key, encode_varint};
use prost_types::field_descriptor_proto::{Label, Type};
use prost_types::{DescriptorProto, FieldDescriptorProto, FileDescriptorSet};
use tonic::codec::{Codec, EncodeBuf, Encoder};
use tonic::{Request, Status};

use crate::access::{channel, token};
use crate::harness::Cluster;

const CALLS_OF_EACH: u64 = 1_500;
const AT_ONCE: u64 = 16;
const WALLETS: [u64; 6] = [0, 1, 2, 1 << 63, u64::MAX - 1, u64::MAX];
const EDGES: [i64; 12] =
    [0, 1, -1, 2, 12, 1 << 16, 1 << 31, (1 << 32) - 1, 1 << 32, i64::MAX, -i64::MAX, i64::MIN];
const TEXTS: [&str; 6] = ["", "EUR", "ZZZZZ", "a", "é\0", "00000000000000000000000000000000"];

/// Sends bytes as they are, and reads no answer.
#[derive(Clone, Copy)]
struct Verbatim;

impl Codec for Verbatim {
    type Encode = Bytes;
    type Decode = ();
    type Encoder = Self;
    type Decoder = tonic_prost::ProstDecoder<()>;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self::Decoder {
        Default::default()
    }
}

impl Encoder for Verbatim {
    type Item = Bytes;
    type Error = Status;

    fn encode(&mut self, message: Bytes, out: &mut EncodeBuf) -> Result<(), Status> {
        out.put(message);
        Ok(())
    }
}

struct Dice<'a> {
    messages: &'a BTreeMap<String, DescriptorProto>,
    state: u64,
    /// A time that has passed, and at which the wallets exist.
    past: i64,
}

impl Dice<'_> {
    fn below(&mut self, end: usize) -> usize {
        self.state = scatter(self.state.wrapping_add(1));
        self.state as usize % end
    }

    fn pick<T: Copy>(&mut self, all: &[T]) -> T {
        all[self.below(all.len())]
    }

    fn message(&mut self, name: &str) -> Vec<u8> {
        let (mut out, rows) = (vec![], self.pick(&[1, 2, 2]));
        let one_absent_in = self.pick(&[2, 5, 20]);
        // Two legs that cancel out get past the first checks.
        let mut change = self.pick(&EDGES);
        for field in &self.messages[name].field {
            let count = match field.label() {
                // Most of its values are refused before any other field is read.
                _ if field.name() == "seen" => usize::from(self.below(16) == 0),
                _ if field.oneof_index.is_some() => usize::from(self.below(3) == 0),
                _ if self.below(one_absent_in) == 0 => 0,
                Label::Repeated => rows,
                _ => 1,
            };
            for _ in 0..count {
                change = change.wrapping_neg();
                self.field(field, change, &mut out);
            }
        }
        out
    }

    fn field(&mut self, field: &FieldDescriptorProto, change: i64, out: &mut Vec<u8>) {
        let number = match field.r#type() {
            Type::Fixed64 => self.pick(&WALLETS) as i64,
            Type::Sfixed64 if field.name().starts_with("change") => change,
            Type::Sfixed64 if self.below(2) == 0 => self.past,
            Type::Enum | Type::Bool => self.below(6) as i64 % 5,
            _ => self.pick(&EDGES),
        };
        let mut key = |kind| encode_key(field.number() as u32, kind, out);
        let bytes = match field.r#type() {
            Type::Fixed64 | Type::Sfixed64 => {
                key(WireType::SixtyFourBit);
                return out.put_i64_le(number);
            }
            Type::Message if field.name() == "legs" => {
                let mut leg = vec![];
                let fields = self.messages[field.type_name()].field.iter().take(2);
                fields.for_each(|it| self.field(it, change, &mut leg));
                leg
            }
            Type::Message => self.message(field.type_name()),
            Type::String if field.name() == "currency" && self.below(2) == 0 => "EUR".into(),
            Type::String | Type::Bytes if self.below(2) == 0 => return,
            Type::String | Type::Bytes => self.pick(&TEXTS).into(),
            _ => {
                key(WireType::Varint);
                return encode_varint(number as u64, out);
            }
        };
        encode_key(field.number() as u32, WireType::LengthDelimited, out);
        encode_varint(bytes.len() as u64, out);
        out.extend(bytes);
    }
}

fn add_messages(prefix: &str, all: &[DescriptorProto], to: &mut BTreeMap<String, DescriptorProto>) {
    for message in all {
        let name = format!("{prefix}.{}", message.name());
        add_messages(&name, &message.nested_type, to);
        to.insert(name, message.clone());
    }
}

/// Returns how many calls of each method were answered without an error.
fn send_all(cluster: &Cluster, seed: u64) -> BTreeMap<String, usize> {
    let files = FileDescriptorSet::decode(meridian_api::DESCRIPTORS).unwrap().file;
    let mut messages = BTreeMap::new();
    files.iter().for_each(|it| add_messages(".meridian.v1", &it.message_type, &mut messages));
    let ledger = files.iter().flat_map(|it| &it.service).find(|it| it.name() == "Ledger").unwrap();
    let past = block_on(cluster.client.audit(ReadAt::Strong)).unwrap().timestamp.as_nanos();
    let bearer = format!("Bearer {}", token(cluster, Role::Operator));
    let send_some = async |sender: u64| {
        let mut dice = Dice { messages: &messages, state: (seed * AT_ONCE + sender) << 32, past };
        let (mut grpc, mut answered) = (tonic::client::Grpc::new(channel(cluster).await), vec![]);
        for method in (0..CALLS_OF_EACH / AT_ONCE).flat_map(|_| &ledger.method) {
            let mut request = Request::new(Bytes::from(dice.message(method.input_type())));
            request.metadata_mut().insert("authorization", bearer.parse().unwrap());
            let path = format!("/meridian.v1.Ledger/{}", method.name()).parse().unwrap();
            let call = async {
                grpc.ready().await.ok()?;
                let answer = grpc.server_streaming(request, path, Verbatim).await;
                answer.ok()?.into_inner().message().await.ok()
            };
            let answer = tokio::time::timeout(Duration::from_secs(1), call).await;
            answered.extend(answer.ok().flatten().map(|_| method.name()));
        }
        answered
    };
    let answered = block_on(join_all((0..AT_ONCE).map(send_some))).concat();
    assert_eq!(cluster.fleet.missing(), Vec::<String>::new());
    let count = |name: &str| (name.into(), answered.iter().filter(|&&it| it == name).count());
    ledger.method.iter().map(|it| count(it.name())).collect()
}

#[test]
fn no_extreme_value_in_any_call_ends_a_node() {
    let mut cluster = Cluster::start();
    let balances = [0, i64::MAX, -i64::MAX, 5, i64::MAX - 1, 1 << 62];
    for (wallet, opening_balance) in WALLETS.into_iter().zip(balances) {
        let currency = "EUR".parse().unwrap();
        let terms = Terms { currency, opening_balance, overdraft_limit: i64::MAX };
        block_on(cluster.client.open_wallets(terms, &[wallet..=wallet], drop)).unwrap();
    }
    for seed in 0..2 {
        let answered = send_all(&cluster, seed);
        assert!(answered.values().all(|&it| it > 0), "some calls were never valid: {answered:?}");
        // It comes back with a copy, so its history is then on disk.
        cluster.fleet.kill("node0").unwrap();
        disk::erase(&cluster.fleet.data_dir("node0").unwrap()).unwrap();
        cluster.fleet.start("node0").unwrap();
        cluster.fleet.wait_for(Goal::Whole).unwrap();
    }
    assert!(block_on(cluster.client.audit(ReadAt::Strong)).unwrap().adds_up());
}
