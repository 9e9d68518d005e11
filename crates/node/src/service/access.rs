//! Who may make which call.
//!
//! Every call passes [`Access`] before its message is even decoded, which refuses strangers and gives
//! the others their [`Permit`]. The role that its [method](super::methods) takes is checked then too. Handlers
//! that need more than an auditor's also call [`require`], so that no new one is open by mistake.
//!
//! A permit *ends* when its token is revoked or expires. Calls that are under way watch for that.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};

use arc_swap::ArcSwap;
use meridian_api::status_saying;
use meridian_cluster::{Change, ClusterFile, Grant, Role, TokenHash, Wallets, epoch_of, hash_of};
use meridian_model::{
    Identity, Invalid, Kind, PlainTransfer, Refusal, Request, Transfer, WalletId,
};
use rustc_hash::FxHashMap;
use tokio::sync::watch;
use tonic::Status;

use super::foreign::ForeignTokens;
use super::meters::{Caller, Share};
use super::methods::Rules;
use super::scope::{Scope, WalletSet};
use super::visibility::Fact;
use crate::port::TokenId;

/// Why a call has no permit, or has one no longer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Denial {
    #[error("this cluster wants a token: send `authorization: Bearer TOKEN`")]
    Missing,
    #[error("the token is not one of this cluster's")]
    Unknown,
    #[error("the token has been revoked")]
    Revoked,
    #[error("the token has expired")]
    Expired,
    #[error("the token is another cluster's, or newer than this node's cluster file")]
    TooNew,
    #[error(
        "this node has no such invitation: it was used, has expired, has ended with a reboot, or was \
         left with another node"
    )]
    Uninvited,
}

impl From<Denial> for Status {
    fn from(denial: Denial) -> Self {
        match denial {
            // A denial is final, and another node may know the token.
            Denial::TooNew => status_saying(Refusal::Unavailable, denial.to_string()),
            _ => Status::unauthenticated(denial.to_string()),
        }
    }
}

/// What one caller may do.
pub struct Permit {
    /// The token's, or the node's.
    pub name: String,
    pub id: TokenId,
    pub role: Role,
    pub share: Share,
    /// Of the token, if it has one.
    pub hash: Option<TokenHash>,
    pub(super) scope: Option<Scope>,
    /// Without a list it may read every wallet. Only [`Permit::may_see`] asks this.
    pub(super) reads: Option<WalletSet>,
    /// Its postings may pass a limit or a freeze.
    is_privileged: bool,
    expires: Option<u32>,
    end: watch::Sender<Option<Denial>>,
    /// Every call asks this, which spares it the lock on `end` that all threads would share.
    has_ended: AtomicBool,
}

fn id_of(name: &str) -> TokenId {
    TokenId::from_le_bytes(*hash_of(name.as_bytes()).first_chunk().expect("a hash is longer"))
}

impl Permit {
    pub fn unlimited(name: String, role: Role) -> Arc<Self> {
        let (is_privileged, end) = (role == Role::Operator, watch::Sender::new(None));
        Arc::new(Self {
            id: id_of(&name),
            share: Share::default(),
            name,
            role,
            hash: None,
            scope: None,
            reads: None,
            is_privileged,
            expires: None,
            end,
            has_ended: false.into(),
        })
    }

    fn of(grant: &Grant) -> Arc<Self> {
        let scope = |debits: &Vec<Wallets>| Scope {
            debits: WalletSet::of(debits),
            owners: WalletSet::of(debits.iter().chain(&grant.owners)),
        };
        Arc::new(Self {
            name: grant.name.clone(),
            id: id_of(&grant.name),
            share: Share::default(),
            role: grant.role,
            hash: grant.hash(),
            scope: grant.debits.as_ref().map(scope),
            reads: (grant.reads.as_ref())
                .map(|it| WalletSet::of(it.iter().chain(grant.debits.iter().flatten()))),
            is_privileged: grant.privileged || grant.role == Role::Operator,
            expires: grant.expires,
            end: watch::Sender::new(None),
            has_ended: false.into(),
        })
    }

    pub fn check_live(&self) -> Result<(), Denial> {
        if self.has_ended.load(Relaxed) { self.end.borrow().map_or(Ok(()), Err) } else { Ok(()) }
    }

    pub async fn ended(self: Arc<Self>) -> Denial {
        let mut end = self.end.subscribe();
        let denial = *end.wait_for(Option::is_some).await.expect("we hold the sender");
        denial.expect("that was waited for")
    }

    /// A clock that was wrong can take an expiry back, but nothing takes back a revocation.
    fn set_end(&self, new: Option<Denial>) {
        self.end.send_if_modified(|end| {
            let is_news = *end != Some(Denial::Revoked) && std::mem::replace(end, new) != new;
            self.has_ended.store(end.is_some(), Relaxed);
            is_news
        });
    }

    pub fn check_rules(&self, rules: &Rules) -> Result<(), Status> {
        if !self.may_see(Fact::Cluster) && !rules.heeds_read_limits {
            return Err(self.denial_of_the_cluster());
        }
        self.check_role(rules.role)
    }

    pub fn denial_of_the_cluster(&self) -> Status {
        let why = format!("`{}` may read only some wallets, and this call tells of all", self.name);
        Status::permission_denied(why)
    }

    pub fn check_role(&self, needed: Role) -> Result<(), Status> {
        if !self.role.includes(needed) {
            let (name, held) = (&self.name, self.role);
            let who = match needed {
                Role::Operator => "an operator".to_owned(),
                _ => format!("a {needed} or an operator"),
            };
            let why = format!("this takes {who}, and `{name}` has the role of {held}");
            return Err(Status::permission_denied(why));
        }
        Ok(())
    }

    /// Every request that can move money or change terms passes here, whichever way it came. So does every read
    /// in a batch or by the short way.
    #[inline]
    pub fn check_request(&self, request: &Request) -> Result<(), Invalid> {
        // With no wildcard, so that no new kind of request passes by mistake.
        let transfer = match request {
            Request::Transfer(transfer) => transfer,
            Request::Balances { wallets, .. } => return self.check_reads(wallets),
            Request::Now
            | Request::LocalNow
            | Request::Open { .. }
            | Request::OpenNamed { .. }
            | Request::Lookup(_)
            | Request::Find(_)
            | Request::Line(..)
            | Request::Wallets { .. }
            | Request::Settled { .. }
            | Request::Scan { .. } => return Ok(()),
        };
        if let Some(plain) = transfer.plain() {
            return self.check_plain(plain);
        }
        let is_permitted = match transfer.kind() {
            Some(Kind::Amend { .. }) => self.role.includes(Role::Registrar),
            _ if transfer.overrides_terms() => self.is_privileged,
            _ => self.role.includes(Role::Payer),
        };
        if !is_permitted {
            return Err(Invalid::NotPermitted);
        }
        self.scope.as_ref().map_or(Ok(()), |scope| {
            scope.check(transfer.identity.owner, transfer.authorising_wallets())
        })?;
        if transfer.overrides_terms() {
            self.log_override(transfer);
        }
        Ok(())
    }

    /// The same for a plain transfer.
    #[inline(always)]
    pub fn check_plain(&self, transfer: PlainTransfer) -> Result<(), Invalid> {
        if !self.role.includes(Role::Payer) {
            return Err(Invalid::NotPermitted);
        }
        let debits = transfer.legs.iter().filter(|leg| leg.change < 0).map(|leg| leg.wallet);
        self.scope.as_ref().map_or(Ok(()), |scope| scope.check(transfer.identity.owner, debits))
    }

    #[cold]
    fn log_override(&self, transfer: &Transfer) {
        let (token, Identity { owner, id }) = (&self.name, transfer.identity);
        match transfer.kind() {
            Some(Kind::Amend { amendment, .. }) => {
                tracing::info!(
                    token,
                    wallet = owner,
                    id,
                    ?amendment,
                    "asked to change a wallet's terms"
                );
            }
            _ => tracing::info!(token, owner, id, "asked for a privileged posting"),
        }
    }
}

#[derive(Default)]
struct Table {
    epoch: u32,
    permits: FxHashMap<TokenHash, Arc<Permit>>,
}

pub struct Access {
    /// Everyone's, on a cluster without keys.
    keyless: Option<Arc<Permit>>,
    table: ArcSwap<Table>,
    /// Of the tokens that have not expired, in seconds since 1970.
    next_expiry: AtomicI64,
    refused: AtomicU64,
    pub(super) foreign: ForeignTokens,
}

impl Access {
    /// A cluster file that lists no tokens goes by the three that are in the folder of secrets.
    pub fn new(cluster: &ClusterFile) -> meridian_cluster::Result<Self> {
        let secrets = cluster.secrets();
        let keyless = secrets.is_none().then(|| Permit::unlimited("anyone".into(), Role::Operator));
        let (table, next_expiry, refused, foreign) = Default::default();
        let access = Self { keyless, table, next_expiry, refused, foreign };
        if let Some(secrets) = secrets.filter(|_| cluster.tokens.is_empty()) {
            access.set(cluster, &secrets.founding_grants()?);
        }
        access.follow(cluster);
        Ok(access)
    }

    /// Calls to this must not overlap.
    pub fn follow(&self, cluster: &ClusterFile) {
        if cluster.tokens.is_empty() {
            let permits = self.table.load().permits.clone();
            return self.table.store(Arc::new(Table { epoch: cluster.epoch, permits }));
        }
        self.set(cluster, &cluster.tokens);
    }

    /// The first list of tokens replaces the three in each node's folder, so it must have those.
    pub fn check_first_list(
        &self,
        base: &ClusterFile,
        change: &Change,
    ) -> meridian_cluster::Result<()> {
        if !base.tokens.is_empty() || change.tokens.is_empty() {
            return Ok(());
        }
        let is_listed = |it: &Permit| {
            change.tokens.iter().any(|new| (new.hash(), new.role) == (it.hash, it.role))
        };
        let table = self.table.load();
        let Some(lost) = table.permits.values().find(|it| !is_listed(it)) else { return Ok(()) };
        let problem = format!(
            "your `{}.token` is not the one that this node accepts; copy it from the node",
            lost.name
        );
        Err(meridian_cluster::Error::BadChange { problem })
    }

    /// Ends the tokens that a file revokes, before it can be followed.
    pub fn revoke(&self, cluster: &ClusterFile) {
        let (table, revoked) = (self.table.load(), cluster.revoked_tokens());
        let ended = table.permits.values().filter(|it| revoked.contains(it.name.as_str()));
        ended.for_each(|permit| permit.set_end(Some(Denial::Revoked)));
    }

    pub fn revoked(&self) -> Vec<TokenId> {
        let table = self.table.load();
        let revoked = table.permits.values().filter(|it| it.check_live() == Err(Denial::Revoked));
        revoked.map(|it| it.id).collect()
    }

    fn set(&self, cluster: &ClusterFile, grants: &[Grant]) {
        let (epoch, revoked) = (cluster.epoch, cluster.revoked_tokens());
        let (old, mut permits) = (self.table.load_full(), FxHashMap::default());
        for (hash, grant) in grants.iter().filter_map(|it| Some((it.hash()?, it))) {
            let kept = old.permits.get(&hash).filter(|it| it.name == grant.name).cloned();
            let permit = kept.unwrap_or_else(|| Permit::of(grant));
            if revoked.contains(&*grant.name) {
                permit.set_end(Some(Denial::Revoked));
            }
            permits.insert(hash, permit);
        }
        let is_kept = |hash, old| permits.get(hash).is_some_and(|new| Arc::ptr_eq(new, old));
        let gone = old.permits.iter().filter(|(hash, old)| !is_kept(*hash, *old));
        gone.for_each(|(_, permit)| permit.set_end(Some(Denial::Revoked)));
        self.table.store(Arc::new(Table { epoch, permits }));
    }

    /// `now` is in seconds since 1970.
    pub fn expire(&self, now: i64) {
        let mut next = i64::MAX;
        for permit in self.table.load().permits.values() {
            if let Some(expires) = permit.expires.map(i64::from) {
                permit.set_end((now >= expires).then_some(Denial::Expired));
                next = if now < expires { next.min(expires) } else { next };
            }
        }
        self.next_expiry.store(next, Release);
    }

    #[inline]
    pub fn next_expiry(&self) -> Option<i64> {
        Some(self.next_expiry.load(Acquire)).filter(|&it| it < i64::MAX)
    }

    /// When each token that is still accepted will expire, if it will.
    pub fn expiries(&self) -> Vec<(String, u32)> {
        let table = self.table.load();
        let live = table.permits.values().filter(|it| it.check_live().is_ok());
        live.filter_map(|it| Some((it.name.clone(), it.expires?))).collect()
    }

    /// The time that it takes tells of the token's hash at most, which is no help in finding the token.
    #[inline]
    pub fn permit_for(&self, token: Option<&[u8]>) -> Result<Arc<Permit>, Denial> {
        let look_up = |token| {
            let (table, hash) = (self.table.load(), hash_of(token));
            match table.permits.get(&hash) {
                Some(permit) => permit.check_live().map(|()| permit.clone()),
                None if epoch_of(token) > Some(table.epoch) && !self.foreign.is_known(hash) => {
                    Err(Denial::TooNew)
                }
                None => Err(Denial::Unknown),
            }
        };
        let permit = match &self.keyless {
            Some(permit) => Ok(permit.clone()),
            None => token.map_or(Err(Denial::Missing), look_up),
        };
        permit.inspect_err(|_| _ = self.refused.fetch_add(1, Relaxed))
    }

    pub fn refused(&self) -> u64 {
        self.refused.load(Relaxed)
    }
}

impl crate::Node {
    /// It is good for that one call.
    pub(super) fn permit_to_join(&self, token: Option<&[u8]>) -> Result<Arc<Permit>, Denial> {
        if self.access.keyless.is_none() && !token.is_some_and(|it| self.invitations.has(it)) {
            self.access.refused.fetch_add(1, Relaxed);
            return Err(Denial::Uninvited);
        }
        Ok(Permit::unlimited("an invitation".into(), Role::Auditor))
    }
}

pub fn caller<T>(request: &tonic::Request<T>) -> Caller {
    request.extensions().get::<Caller>().expect("every service is behind `Access`").clone()
}

/// The token may have ended while the call's message was on its way.
pub fn require<T>(request: &tonic::Request<T>, needed: Role) -> Result<(), Status> {
    let permit = &request.extensions().get::<Caller>().expect("it is behind `Access`").permit;
    permit.check_live()?;
    permit.check_role(needed)
}

pub fn denied(why: Invalid) -> Status {
    Status::permission_denied(why.to_string())
}

pub fn require_reads<T>(request: &tonic::Request<T>, wallets: &[WalletId]) -> Result<(), Status> {
    let permit = &request.extensions().get::<Caller>().expect("it is behind `Access`").permit;
    permit.check_reads(wallets).map_err(denied)
}

#[cfg(test)]
mod tests {
    use meridian_cluster::{LocalLayout, Revocation, new_token};
    use meridian_model::{Leg, Transfer};

    use super::*;

    fn founded() -> (tempfile::TempDir, ClusterFile) {
        let folder = tempfile::tempdir().unwrap();
        let mut cluster = LocalLayout::default().found(folder.path(), 1);
        cluster.create().unwrap();
        (folder, cluster)
    }

    #[test]
    fn a_token_is_too_new_then_accepted_then_expired_and_at_last_revoked() {
        let ((_folder, founded), token) = (founded(), new_token(1));
        let access = Access::new(&founded).unwrap();
        let denial = |token: &str| access.permit_for(Some(token.as_bytes())).err();
        assert_eq!(denial(token.expose()), Some(Denial::TooNew));
        let tokens = vec![Grant { expires: Some(100), ..Grant::new("shop", Role::Payer, &token) }];
        let added = founded.with(&Change { tokens, ..Change::default() }).unwrap();
        access.follow(&added);
        assert_eq!([denial(token.expose()), denial("mrd_1_guess")], [None, Some(Denial::Unknown)]);
        assert_eq!([denial(&token.expose()[1..]), denial("")], [Some(Denial::Unknown); 2]);
        let at = |now| (access.expire(now), denial(token.expose())).1;
        assert_eq!([at(99), at(100), at(99)], [None, Some(Denial::Expired), None]);
        let revoke = vec![Revocation::of_token("shop")];
        access.follow(&added.with(&Change { revoke, ..Change::default() }).unwrap());
        assert_eq!([at(0), at(100)], [Some(Denial::Revoked); 2]);
    }

    #[test]
    fn a_limited_token_debits_exactly_the_wallets_of_its_ranges_however_they_overlap() {
        let ranges = ["20-30", "5", "22-24", "29-33", "18446744073709551615"];
        let debits = Vec::from(ranges.map(|it| it.parse::<Wallets>().unwrap()));
        let grant = Grant::new("shop", Role::Payer, &new_token(1));
        let permit = Permit::of(&Grant { debits: Some(debits.clone()), ..grant });
        for wallet in (0..40).chain([u64::MAX - 1, u64::MAX]) {
            let legs =
                [(wallet, -1), (99, 1), (98, 0)].map(|(wallet, change)| Leg { wallet, change });
            let transfer = Transfer::new(1, None, legs.into_iter().collect(), None, "".into());
            let is_allowed = permit.check_request(&Request::Transfer(transfer.unwrap())).is_ok();
            assert_eq!(is_allowed, debits.iter().any(|it| it.0.contains(&wallet)), "{wallet}");
        }
    }
}
