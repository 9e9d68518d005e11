//! Whose token made each epoch. It is part of the history, so the voters' signatures cover it.
//!
//! A voter takes a change only in the name of its caller. But a command must complete another's interrupted change
//! as it is. For that it shows the signature of a voter that has accepted the change already.

use serde::{Deserialize, Serialize};

use crate::validate::is_plain_name;
use crate::{Change, ClusterFile, Error, Lead, Result, Role, Verifier, hash_of};

/// An epoch has none if it was made by hand, without keys, or before release 0.5.0.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Author {
    pub epoch: u32,
    /// Its name.
    pub token: String,
}

impl ClusterFile {
    /// The name of the token that a command on this host calls with.
    pub fn own_operator(&self) -> Result<Option<String>> {
        let Some(secrets) = self.secrets() else { return Ok(None) };
        let hash = hash_of(secrets.client_token(Role::Operator)?.expose().as_bytes());
        let listed = self.tokens.iter().find(|it| it.hash() == Some(hash));
        Ok(Some(listed.map_or(Role::Operator.to_string(), |it| it.name.clone())))
    }

    /// The change that a voter may accept from `caller`, who has sent this file as its base.
    pub fn attributed(&self, change: Change, caller: &str, verifier: &Verifier) -> Result<Change> {
        if change.by.as_deref() == Some(caller) || self.with(&change)?.is_signed(verifier) {
            return Ok(change);
        }
        match change.by {
            None => Ok(Change { by: Some(caller.to_owned()), ..change }),
            Some(other) => {
                let problem =
                    format!("it names `{other}` as its author, but comes from `{caller}`");
                Err(Error::BadChange { problem })
            }
        }
    }

    pub fn author_of(&self, epoch: u32) -> Option<&str> {
        self.authors.iter().find(|it| it.epoch == epoch).map(|it| &*it.token)
    }

    /// What that epoch changed, as far as [`Change::describe`] tells of it.
    pub fn change_in(&self, epoch: u32) -> Change {
        fn only<T: Clone>(all: &[T], is_wanted: impl Fn(&T) -> bool) -> Vec<T> {
            all.iter().filter(|it| is_wanted(it)).cloned().collect()
        }
        let names = |nodes: Vec<crate::Node>| nodes.into_iter().map(|it| it.name).collect();
        let pins = self.pins.iter().filter(|it| it.epoch == epoch).filter_map(|it| {
            Some(Lead {
                group: it.group,
                node: self.node(&it.node).ok()?.0,
                extra_load: it.extra_load,
            })
        });
        Change {
            by: self.author_of(epoch).map(str::to_owned),
            add: only(&self.nodes, |it| it.joined == epoch),
            retire: names(only(&self.nodes, |it| it.retired == Some(epoch))),
            survivors: names(only(&self.nodes, |it| it.survivor == Some(epoch))),
            start_masters: names(only(&self.nodes, |it| {
                it.master_epochs().step_by(2).any(|it| it == epoch)
            })),
            stop_masters: names(only(&self.nodes, |it| {
                it.master_epochs().skip(1).step_by(2).any(|it| it == epoch)
            })),
            pin: pins.collect(),
            edits: only(&self.edits, |it| it.epoch == epoch),
            tokens: only(&self.tokens, |it| it.epoch == epoch),
            revoke: only(&self.revocations, |it| it.epoch == epoch),
            write_offs: only(&self.write_offs, |it| it.epoch == epoch),
            formats: only(&self.formats, |it| it.epoch == epoch),
        }
    }

    pub(crate) fn authors_until(&self, epoch: u32) -> impl Iterator<Item = &Author> {
        self.authors.iter().filter(move |it| it.epoch <= epoch)
    }

    pub(crate) fn check_authors(&self) -> std::result::Result<(), String> {
        let are_sound = self.authors.is_sorted_by(|a, b| a.epoch < b.epoch)
            && self.authors.iter().all(|it| it.epoch <= self.epoch && is_plain_name(&it.token));
        let problem = "its [[authors]] must each name one token, for one of its epochs, in order";
        are_sound.then_some(()).ok_or_else(|| problem.into())
    }
}
