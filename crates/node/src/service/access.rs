//! Who may make which call.
//!
//! Every call passes [`Access`] before its message is even decoded, which refuses strangers and
//! notes the role. The role that its [method](super::methods) takes is checked then too. Handlers
//! that need more than an auditor's also call [`require`], so that no new one is open by mistake.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use meridian_cluster::{Role, Tokens};
use tonic::{Request, Status};

use super::meters::Caller;

#[derive(Clone)]
pub struct Access {
    /// `None` on a cluster without keys, where everyone is an operator.
    tokens: Option<Arc<Tokens>>,
    refused: Arc<AtomicU64>,
}

impl Access {
    pub fn new(tokens: Option<Tokens>) -> Self {
        Self { tokens: tokens.map(Arc::new), refused: Arc::default() }
    }

    pub fn role_of(&self, token: Option<&[u8]>) -> Result<Role, &'static str> {
        let role = match (&self.tokens, token) {
            (None, _) => Ok(Role::Operator),
            (Some(_), None) => {
                Err("this cluster wants a token: send `authorization: Bearer TOKEN`")
            }
            (Some(tokens), Some(token)) => {
                tokens.role_of(token).ok_or("the token is not one of this cluster's")
            }
        };
        if role.is_err() {
            self.refused.fetch_add(1, Relaxed);
        }
        role
    }

    pub fn refused(&self) -> u64 {
        self.refused.load(Relaxed)
    }
}

pub fn caller<T>(request: &Request<T>) -> Caller {
    request.extensions().get::<Caller>().expect("every service is behind `Access`").clone()
}

pub fn require<T>(request: &Request<T>, needed: Role) -> Result<(), Status> {
    permit(request.extensions().get::<Caller>().expect("it is behind `Access`").role, needed)
}

pub fn permit(held: Role, needed: Role) -> Result<(), Status> {
    if held < needed {
        let why = format!("this takes the {needed}'s token, and yours is the {held}'s");
        return Err(Status::permission_denied(why));
    }
    Ok(())
}
