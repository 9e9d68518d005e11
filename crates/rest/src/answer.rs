//! Answers that come whole. Each has a `status` that says what may be concluded, unless it is a read's.
//!
//! Only a write that was confirmed gets a 2xx, so a caller that checks no more than that is right.

use std::sync::LazyLock;

use http::StatusCode;
use meridian_api::{failure_of, pb};
use meridian_model::{Failure, Invalid, Reply};
use prost::Message as _;
use tonic::{Code, Status};

use crate::schema::Message;
use crate::write::{json, key, object, set_members};

static OUTCOME: LazyLock<Message> = LazyLock::new(|| Message::named("Outcome"));
static DETAILS: LazyLock<[Message; 3]> =
    LazyLock::new(|| ["Invalid", "Refused", "HalfApplied"].map(Message::named));

#[derive(Clone, Debug)]
pub struct Answer {
    pub class: Class,
    pub code: StatusCode,
    pub retry_after_seconds: Option<u64>,
    pub body: Vec<u8>,
}

/// In the order of what they ask of a caller. A batch has the last of its operations' classes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    Confirmed,
    Declined,
    Conflict,
    Invalid,
    Denied,
    Refused,
    Unknown,
    HalfApplied,
}

impl Class {
    pub const ALL: [Self; 8] = [
        Self::Confirmed,
        Self::Declined,
        Self::Conflict,
        Self::Invalid,
        Self::Denied,
        Self::Refused,
        Self::Unknown,
        Self::HalfApplied,
    ];

    /// Its name, its usual code, and its meaning.
    pub fn describe(self) -> (&'static str, StatusCode, &'static str) {
        match self {
            Self::Confirmed => ("confirmed", StatusCode::OK, "It has taken effect."),
            Self::Declined => (
                "declined",
                StatusCode::PAYMENT_REQUIRED,
                "No money moved. That is final for this id.",
            ),
            Self::Conflict => (
                "conflict",
                StatusCode::CONFLICT,
                "This owner and id already have an outcome, for other content. Nothing changed.",
            ),
            Self::Invalid => (
                "invalid",
                StatusCode::BAD_REQUEST,
                "Nothing changed, and it will fail again as it is.",
            ),
            Self::Denied => ("denied", StatusCode::FORBIDDEN, "The token may not do this."),
            Self::Refused => (
                "refused",
                StatusCode::SERVICE_UNAVAILABLE,
                "This try changed nothing. Send it again, later or to another node.",
            ),
            Self::Unknown => (
                "unknown",
                StatusCode::GATEWAY_TIMEOUT,
                "It may have taken effect, or may yet. Send it again, unchanged.",
            ),
            Self::HalfApplied => (
                "half-applied",
                StatusCode::INTERNAL_SERVER_ERROR,
                "Some legs were posted, and the others are lost. Tell an operator, and use no new id.",
            ),
        }
    }
}

impl Answer {
    fn new(class: Class, body: Vec<u8>) -> Self {
        Self { class, code: class.describe().1, retry_after_seconds: None, body }
    }

    pub(crate) fn of_read(message: &Message, encoded: &[u8]) -> Self {
        let mut body = Vec::with_capacity(64 + 2 * encoded.len());
        object(message, encoded, &mut body);
        Self::new(Class::Confirmed, body)
    }

    pub(crate) fn of_confirmation(message: &Message, encoded: &[u8]) -> Self {
        let mut answer = Self::of_read(message, encoded);
        answer.body.pop();
        key("status", &mut answer.body);
        json(Class::Confirmed.describe().0, &mut answer.body);
        answer.body.push(b'}');
        answer
    }

    pub(crate) fn of_write(reply: pb::TransferReply) -> Self {
        match reply.result {
            Some(pb::transfer_reply::Result::Outcome(outcome)) => {
                let is_declined = outcome.declined_wallet.is_some();
                let class = if is_declined { Class::Declined } else { Class::Confirmed };
                Self::new(class, Self::of_read(&OUTCOME, &outcome.encode_to_vec()).body)
            }
            Some(pb::transfer_reply::Result::Conflict(_)) => {
                Self::error(Class::Conflict, Class::Conflict.describe().2, |_| {})
            }
            None => Failure::Unknown.into(),
        }
    }

    /// For a request that could not even be translated.
    pub fn malformed(code: StatusCode, why: &str) -> Self {
        let kind = |out: &mut Vec<u8>| out.extend(br#","kind":"malformed""#);
        Self { code, ..Self::error(Class::Invalid, why, kind) }
    }

    pub fn denied(why: &str) -> Self {
        Self::error(Class::Denied, why, |_| {})
    }

    fn error(class: Class, why: &str, details: impl FnOnce(&mut Vec<u8>)) -> Self {
        let mut body = vec![b'{'];
        for (name, text) in [("status", class.describe().0), ("error", why)] {
            key(name, &mut body);
            json(text, &mut body);
        }
        details(&mut body);
        body.push(b'}');
        Self::new(class, body)
    }

    fn of_failure(failure: &Failure, why: &str) -> Self {
        use pb::failure::Class as Wire;
        if let Failure::Invalid(
            Invalid::DebitDenied { .. } | Invalid::ReadDenied { .. } | Invalid::NotPermitted,
        ) = failure
        {
            return Self::denied(why);
        }
        let [invalid, refused, half_applied] = &*DETAILS;
        let detailed = |class, message, encoded: Vec<u8>| {
            Self::error(class, why, |out| set_members(message, &encoded, out))
        };
        match pb::Failure::from(failure).class {
            Some(Wire::Invalid(it)) => detailed(Class::Invalid, invalid, it.encode_to_vec()),
            Some(Wire::HalfApplied(it)) => {
                detailed(Class::HalfApplied, half_applied, it.encode_to_vec())
            }
            Some(Wire::Refused(it)) => {
                let mut answer = detailed(Class::Refused, refused, it.encode_to_vec());
                let nanos = u64::try_from(it.retry_after_nanos).ok().filter(|&nanos| nanos > 0);
                answer.retry_after_seconds = nanos.map(|nanos| nanos.div_ceil(1_000_000_000));
                if it.reason() == pb::refused::Reason::Overloaded {
                    answer.code = StatusCode::TOO_MANY_REQUESTS;
                }
                answer
            }
            Some(Wire::Unknown(_)) | None => Self::error(Class::Unknown, why, |_| {}),
        }
    }
}

impl From<Failure> for Answer {
    fn from(failure: Failure) -> Self {
        Self::of_failure(&failure, &failure.to_string())
    }
}

impl From<Status> for Answer {
    fn from(status: Status) -> Self {
        match status.code() {
            Code::Unauthenticated => {
                Self { code: StatusCode::UNAUTHORIZED, ..Self::denied(status.message()) }
            }
            Code::PermissionDenied => Self::denied(status.message()),
            _ => {
                Self::of_failure(&failure_of(&status).unwrap_or(Failure::Unknown), status.message())
            }
        }
    }
}

/// Gathers the answers to a batch, which come in any order.
pub struct BatchAnswer(Vec<Option<Answer>>);

impl BatchAnswer {
    pub fn new(operations: usize) -> Self {
        Self(vec![None; operations])
    }

    pub fn add(&mut self, encoded: &[u8]) {
        let answers = pb::Answers::decode(encoded).expect("the node encoded it");
        let read = answers.for_each_reply(|tag, reply| {
            self.0[tag as usize] = Some(match reply {
                Reply::Transfer(outcome) => Answer::of_write(outcome.into()),
                Reply::Conflict => Answer::of_write(pb::TransferReply::CONFLICT),
                Reply::Failed(failure) => failure.into(),
                _ => Failure::Unknown.into(),
            });
        });
        read.expect("the node encoded it");
    }

    /// The service answers all that it has taken before it ends, so the others had no effect.
    pub fn finish(self, end: Result<(), Status>) -> Answer {
        let unanswered = match end {
            Err(it) if it.code() == Code::InvalidArgument => {
                Answer::malformed(StatusCode::BAD_REQUEST, it.message())
            }
            Err(it) if it.code() == Code::ResourceExhausted => {
                Answer::error(Class::Refused, it.message(), |_| {})
            }
            Err(status) => status.into(),
            Ok(()) => Failure::Unknown.into(),
        };
        let results = Vec::from_iter(self.0.iter().map(|it| it.as_ref().unwrap_or(&unanswered)));
        let worst = results.iter().max_by_key(|it| it.class);
        let mut whole = worst.map_or(Answer::new(Class::Confirmed, vec![]), |&it| it.clone());
        whole.body = format!(r#"{{"status":"{}","results":["#, whole.class.describe().0).into();
        for (place, result) in results.iter().enumerate() {
            whole.body.extend((place > 0).then_some(b','));
            whole.body.extend_from_slice(&result.body);
        }
        whole.body.extend(b"]}");
        whole
    }
}
