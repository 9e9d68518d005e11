//! Which gRPC call each method and path stands for.
//!
//! A `POST` has the call's message as its body. A `GET` has its fields in the path and the query.

use std::sync::LazyLock;

use http::StatusCode;
use meridian_api::{MESSAGE_BYTES_MAX, pb};
use prost::Message as _;
use serde::Deserializer;
use serde::de::DeserializeSeed;
use serde_json::{Map, Value};

use crate::read::{Fields, Operations};
use crate::schema::{Field, Kind, Message, Method};
use crate::{Answer, JSON, JSON_LINES, Listing, OPENAPI_PATH};

/// A flag, and the length of the message that follows.
const FRAME_PREFIX_BYTES: usize = 5;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// The method, the path, the gRPC call and a summary. A read of many wallets may not fit in a URL, so it has a `POST` too.
const TABLE: &[(&str, &str, &str, &str)] = &[
    ("GET", "/v1/now", "Ledger/Now", "Get the time"),
    ("POST", "/v1/wallets", "Ledger/OpenWallets", "Open wallets"),
    ("POST", "/v1/transfers", "Ledger/Transfer", "Move money"),
    ("POST", "/v1/operations", "Ledger/Apply", "Hold, capture, void, refund, exchange or amend"),
    ("POST", "/v1/batch", "Ledger/Exchange", "Send many separate operations, in no order"),
    ("GET", "/v1/wallets/{owner}/operations/{id}", "Ledger/Lookup", "Look up an operation"),
    ("GET", "/v1/find", "Ledger/Find", "Find the operations that have a key"),
    ("GET", "/v1/resolve", "Ledger/Resolve", "Get the wallets of names, or the names of wallets"),
    ("POST", "/v1/resolve/read", "Ledger/Resolve", "Resolve many names or wallets"),
    ("GET", "/v1/names", "Ledger/Names", "List the wallets that have names"),
    ("GET", "/v1/balances", "Ledger/Balances", "Read balances"),
    ("POST", "/v1/balances/read", "Ledger/Balances", "Read many balances"),
    ("GET", "/v1/balances/settled", "Ledger/SettledBalances", "Read balances without waiting"),
    ("GET", "/v1/wallets", "Ledger/Wallets", "Read wallets with their terms"),
    ("POST", "/v1/wallets/read", "Ledger/Wallets", "Read many wallets with their terms"),
    ("GET", "/v1/wallets/{wallet}/holds", "Ledger/Holds", "List a wallet's open holds"),
    ("GET", "/v1/wallets/{wallet}/draws", "Ledger/Draws", "See what was taken of an original"),
    ("GET", "/v1/wallets/{wallet}/statement", "Ledger/Statement", "List a wallet's postings"),
    ("GET", "/v1/journal", "Ledger/Journal", "List every commit"),
    ("GET", "/v1/postings", "Ledger/Postings", "List every wallet's postings"),
    ("GET", "/v1/audit", "Ledger/Audit", "Add up all wallets"),
    ("GET", "/v1/feed", "Ledger/Feed", "Follow every event"),
    ("POST", "/v1/lost-records", "Ledger/LostRecords", "List what a backup keeps of write-offs"),
    ("GET", "/v1/routes", "Ledger/Routes", "Find the nodes and the leaders"),
    ("POST", "/v1/dev/advance", "Admin/AdvanceClock", "Move the clock of a ledger for tests"),
    ("GET", "/v1/status", "Admin/Status", "Get this node's state"),
];

pub(crate) static ROUTES: LazyLock<Vec<Route>> =
    LazyLock::new(|| TABLE.iter().map(Route::new).collect());

pub struct Route {
    pub(crate) verb: &'static str,
    pub(crate) path: &'static str,
    pub(crate) summary: &'static str,
    /// That of the gRPC call.
    pub call: String,
    pub reply: Reply,
    pub(crate) method: Method,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reply {
    /// One message, which is a success.
    Plain,
    /// One message, which may be a decline or a conflict.
    Write,
    /// For a [`BatchAnswer`](crate::BatchAnswer).
    Batch,
    /// For a [`Listing`].
    Long,
    /// The same, but it may never end, so it always comes in lines.
    Feed,
}

impl Route {
    fn new(
        &(verb, path, call, summary): &(&'static str, &'static str, &str, &'static str),
    ) -> Self {
        let (service, name) = call.split_once('/').expect("a call names its service");
        let mut method = Method::named(service, name);
        let reply = match &*method.reply.name {
            "TransferReply" => Reply::Write,
            "Answers" => Reply::Batch,
            "FeedPart" => Reply::Feed,
            _ if method.streams_reply => Reply::Long,
            _ => Reply::Plain,
        };
        if reply == Reply::Batch {
            (method.request, method.comment) = (Message::named("Operation"), String::new());
        }
        Self { verb, path, summary, call: format!("/meridian.v1.{call}"), reply, method }
    }

    pub fn find(verb: &str, path: &str) -> Result<&'static Self, Answer> {
        let mut at_path = ROUTES.iter().filter(|it| it.matches(path));
        if let Some(route) = at_path.clone().find(|it| it.verb == verb) {
            return Ok(route);
        }
        Err(match at_path.next() {
            Some(route) => {
                let why = format!("this path takes {}, and not {verb:.10}", route.verb);
                Answer::malformed(StatusCode::METHOD_NOT_ALLOWED, &why)
            }
            None => {
                let why = format!("there is no such path: {OPENAPI_PATH} lists them");
                Answer::malformed(StatusCode::NOT_FOUND, &why)
            }
        })
    }

    /// The methods that a path takes, for the header `Allow`.
    pub fn verbs_at(path: &str) -> String {
        Vec::from_iter(ROUTES.iter().filter(|it| it.matches(path)).map(|it| it.verb)).join(", ")
    }

    fn matches(&self, path: &str) -> bool {
        let mut given = path.split('/');
        let mut own = self.path.split('/');
        own.all(|own| given.next().is_some_and(|it| it == own || own.starts_with('{')))
            && given.next().is_none()
    }

    pub fn has_body(&self) -> bool {
        self.verb == "POST"
    }

    /// A web page can send any other type to another site without asking, and a cluster without keys wants no token.
    pub fn check_content_type(&self, given: &str) -> Result<(), Answer> {
        if self.has_body() && !media_type(given).eq_ignore_ascii_case(JSON) {
            let why = format!("send the header `content-type: {JSON}`, as `curl --json` does");
            return Err(Answer::malformed(StatusCode::UNSUPPORTED_MEDIA_TYPE, &why));
        }
        Ok(())
    }

    /// The call's message, framed as for gRPC, and how many items it has. `target` is the path with its query.
    pub fn translate(
        &self,
        target: &str,
        body: &[u8],
        millis_left: u32,
    ) -> Result<(Vec<u8>, usize), Answer> {
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let mut out = Vec::with_capacity(FRAME_PREFIX_BYTES + body.len().max(64));
        out.extend([0; FRAME_PREFIX_BYTES]);
        let items = match self.has_body() {
            true if !query.is_empty() => Err("a POST has its fields in its body".into()),
            true => self.read_body(body, millis_left, &mut out).map_err(|it| it.to_string()),
            false if !body.is_empty() => Err("a GET has its fields in its query".into()),
            false => self.read_query(path, query, &mut out).map(|()| 1),
        };
        let items = items
            .map_err(|why| Answer::malformed(StatusCode::BAD_REQUEST, &format!("{why:.600}")))?;
        let length = out.len() - FRAME_PREFIX_BYTES;
        if length > MESSAGE_BYTES_MAX {
            return Err(Self::too_large());
        }
        out[1..FRAME_PREFIX_BYTES].copy_from_slice(&(length as u32).to_be_bytes());
        Ok((out, items))
    }

    pub fn too_large() -> Answer {
        let why = format!("a request has at most {} MiB", MESSAGE_BYTES_MAX >> 20);
        Answer::malformed(StatusCode::PAYLOAD_TOO_LARGE, &why)
    }

    fn read_body(
        &self,
        body: &[u8],
        millis_left: u32,
        out: &mut Vec<u8>,
    ) -> serde_json::Result<usize> {
        let body = body.strip_prefix(BYTE_ORDER_MARK).unwrap_or(body);
        let (mut json, request) =
            (serde_json::Deserializer::from_slice(body), &self.method.request);
        let items = match self.reply {
            Reply::Batch => {
                json.deserialize_seq(Operations { operation: request, millis_left, out })?
            }
            _ => Fields(request, out).deserialize(&mut json).map(|()| 1)?,
        };
        json.end().map(|()| items)
    }

    fn read_query(&self, path: &str, query: &str, out: &mut Vec<u8>) -> Result<(), String> {
        let in_path = self.path.split('/').zip(path.split('/')).filter_map(|(own, given)| {
            Some((own.strip_prefix('{')?.strip_suffix('}')?.into(), given.into()))
        });
        let (parameters, mut request) = (self.parameters(), Map::new());
        for (name, text) in in_path.chain(form_urlencoded::parse(query.as_bytes())) {
            let parameter = parameters.iter().find(|it| it.name == name).ok_or_else(|| {
                let known =
                    parameters.iter().filter(|it| !self.has_in_path(it)).map(|it| &*it.name);
                let known = Vec::from_iter(known).join(", ");
                format!("there is no parameter `{name:.40}` here, only: {known}")
            })?;
            parameter.put(&text, &mut request)?;
        }
        let request = Value::Object(request);
        Fields(&self.method.request, out).deserialize(request).map_err(|it| it.to_string())
    }

    /// The fields of an inner message are named as in `after.owner`. Those of the period stand by themselves.
    pub(crate) fn parameters(&self) -> Vec<Parameter<'_>> {
        fn add<'a>(message: &'a Message, outer: &[&'a str], all: &mut Vec<Parameter<'a>>) {
            for field in &message.fields {
                let path = [outer, &[&field.name]].concat();
                if let Kind::Message(inner) = &field.kind {
                    add(inner, &path, all);
                } else {
                    let name = path.strip_prefix(&["period"]).unwrap_or(&path).join(".");
                    all.push(Parameter { name, outer: outer.to_vec(), field });
                }
            }
        }
        let mut all = Vec::new();
        add(&self.method.request, &[], &mut all);
        all
    }

    pub(crate) fn has_in_path(&self, parameter: &Parameter) -> bool {
        self.path.contains(&format!("{{{}}}", parameter.name))
    }

    /// For a reply that is one message.
    pub fn answer(&self, encoded: &[u8]) -> Answer {
        match self.reply {
            Reply::Write => {
                Answer::of_write(pb::TransferReply::decode(encoded).expect("the node encoded it"))
            }
            _ if self.confirms() => Answer::of_confirmation(&self.method.reply, encoded),
            _ => Answer::of_read(&self.method.reply, encoded),
        }
    }

    /// Whether it is a write that has no outcome, and so is confirmed or fails.
    pub(crate) fn confirms(&self) -> bool {
        ["/OpenWallets", "/AdvanceClock"].iter().any(|name| self.call.ends_with(name))
    }

    /// `accept` is that header of the request.
    pub fn listing(&'static self, accept: &str) -> Listing {
        let is_asked = accept.split(',').any(|it| media_type(it).eq_ignore_ascii_case(JSON_LINES));
        Listing::new(&self.method.reply, is_asked || self.reply == Reply::Feed)
    }
}

fn media_type(header: &str) -> &str {
    header.split(';').next().unwrap_or_default().trim()
}

pub(crate) struct Parameter<'a> {
    pub name: String,
    /// The fields that lead to its message.
    pub outer: Vec<&'a str>,
    pub field: &'a Field,
}

impl Parameter<'_> {
    /// A list is written with commas, or by repeating its name.
    fn put(&self, text: &str, mut object: &mut Map<String, Value>) -> Result<(), String> {
        for &name in &self.outer {
            let inner = object.entry(name).or_insert_with(|| Map::new().into());
            object = inner.as_object_mut().expect("a message is no parameter");
        }
        match object.entry(&self.field.name).or_insert(Value::Null) {
            Value::Array(list) => list.extend(text.split(',').map(Value::from)),
            unset @ Value::Null if self.field.is_list => *unset = text.split(',').collect(),
            unset @ Value::Null => *unset = text.into(),
            _ => return Err(format!("`{}` is given twice", self.name)),
        }
        Ok(())
    }
}
