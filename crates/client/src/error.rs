//! How a request can fail, sorted by what the caller may conclude.

use std::sync::Arc;

use meridian_api::{Malformed, failure_of};
use meridian_model::{Failure, Invalid, Refusal};
use meridian_time::Timestamp;
use tonic::{Code, Status};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Nothing changed, and the request will fail again as it is.
    #[error(transparent)]
    Invalid(#[from] Invalid),
    /// Nothing changed. A pipeline gives this too, as a transfer's final answer.
    #[error("this owner and id already have an outcome, for a transfer with other content")]
    Conflict,
    /// Nothing changed. The token is missing, wrong, or of too weak a role.
    #[error("access denied: {0}")]
    Denied(Arc<str>),
    /// Nothing changed, on any try. The request may succeed later.
    #[error("refused: {0}")]
    Refused(Cause),
    /// Some try may have taken effect, or may yet. Send the same request again to learn which.
    #[error("the outcome is unknown: {0}")]
    Unknown(Cause),
    /// The final answer for this identity: some legs were posted, and no more will be. Tell an operator.
    #[error("{}", Failure::HalfApplied { timestamp: *timestamp })]
    HalfApplied { timestamp: Timestamp },
}

/// Why the last try failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Cause {
    /// What the node said.
    #[error(transparent)]
    Node(Failure),
    #[error("{0}")]
    Denied(Arc<str>),
    /// The connection could not be made, broke, or carried nonsense.
    #[error("{0}")]
    Connection(Arc<str>),
    #[error("no answer came in time")]
    NoAnswer,
    #[error("this client already holds as many requests as its backlog allows")]
    Backlog,
}

#[derive(Debug, thiserror::Error)]
pub enum SetupError {
    #[error(transparent)]
    Cluster(#[from] meridian_cluster::Error),
    #[error("the token has characters that cannot be sent")]
    Token,
    #[error("the cluster has no nodes in region {0}")]
    Region(u16),
    #[error("cannot set up the connection to {0}")]
    Endpoint(String),
    #[error("no node told the client about its cluster: {0}")]
    Discovery(Error),
}

impl Cause {
    /// What a failed call to the node called `name` amounts to.
    pub(crate) fn of(name: &str, status: &Status) -> Self {
        match (failure_of(status), status.code()) {
            (Some(failure), _) => Self::Node(failure),
            (None, Code::Unauthenticated | Code::PermissionDenied) => {
                Self::Denied(status.message().into())
            }
            (None, _) if std::error::Error::source(status).is_some() => Self::broken(name, status),
            (None, _) => Self::Connection(format!("{name}: {}", status.message()).into()),
        }
    }

    /// The outer layers of a transport error only say "transport error".
    pub(crate) fn broken(name: &str, mut error: &dyn std::error::Error) -> Self {
        while let Some(source) = error.source() {
            error = source;
        }
        Self::Connection(format!("{name}: {error}").into())
    }

    /// Whether the node gave its word that this try had no effect.
    pub(crate) fn rules_out_effect(&self) -> bool {
        matches!(self, Self::Node(Failure::Invalid(_) | Failure::Refused(_)) | Self::Denied(_))
    }

    /// Whether trying again cannot help.
    pub(crate) fn is_permanent(&self) -> bool {
        matches!(
            self,
            Self::Node(Failure::Invalid(_) | Failure::HalfApplied { .. }) | Self::Denied(_)
        )
    }

    /// Whether the node itself is at fault, so that another may do better at once.
    pub(crate) fn blames_node(&self) -> bool {
        matches!(
            self,
            Self::Connection(_)
                | Self::Node(Failure::Refused(Refusal::Clock(_) | Refusal::NoWitness))
        )
    }

    /// The error for a request that ends here. `in_doubt`: some try may yet take effect.
    ///
    /// Even "invalid" does not resolve an earlier try: a wallet that is unknown now may be open by
    /// the time that a paused node wakes up with the first copy.
    pub(crate) fn into_error(self, in_doubt: bool) -> Error {
        match self {
            Self::Node(Failure::HalfApplied { timestamp }) => Error::HalfApplied { timestamp },
            cause if in_doubt => Error::Unknown(cause),
            Self::Node(Failure::Invalid(
                denial @ (Invalid::DebitDenied { .. }
                | Invalid::ReadDenied { .. }
                | Invalid::NotPermitted),
            )) => Error::Denied(denial.to_string().into()),
            Self::Node(Failure::Invalid(invalid)) => Error::Invalid(invalid),
            Self::Denied(message) => Error::Denied(message),
            cause => Error::Refused(cause),
        }
    }
}

impl From<Malformed> for Cause {
    fn from(malformed: Malformed) -> Self {
        Self::Connection(format!("a node sent a {malformed}").into())
    }
}
