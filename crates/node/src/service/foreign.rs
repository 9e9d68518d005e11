//! Tells another cluster's token from one that this node has yet to hear of. Both name an epoch beyond ours.
//!
//! A secret is given out only once most nodes have saved its epoch. So if most say that they have none beyond ours,
//! and were asked after the token was shown, it is not this cluster's.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use meridian_cluster::TokenHash;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{Node, spread};

/// Anyone can show such a token, so these two bound what that costs.
const KEPT_MAX: usize = 256;
const ASKING_PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct ForeignTokens {
    /// The oldest first, each with whether it is known to be foreign.
    shown: Mutex<VecDeque<(TokenHash, bool)>>,
    doubt: Notify,
}

impl ForeignTokens {
    /// If that is not known, it will be looked into.
    pub fn is_known(&self, hash: TokenHash) -> bool {
        let mut shown = self.shown.lock();
        match shown.iter().find(|it| it.0 == hash) {
            Some((_, true)) => return true,
            Some(_) => {}
            None => {
                if shown.len() == KEPT_MAX {
                    shown.pop_front();
                }
                shown.push_back((hash, false));
            }
        }
        self.doubt.notify_one();
        false
    }
}

pub async fn look_into_foreign_tokens(node: Arc<Node>) {
    let tokens = &node.access.foreign;
    loop {
        tokens.doubt.notified().await;
        // One that has become ours meanwhile is found in the table first.
        let asked = tokens.shown.lock().clone();
        if spread::has_the_newest_file(&node).await {
            for (hash, is_foreign) in tokens.shown.lock().iter_mut() {
                *is_foreign |= asked.iter().any(|it| it.0 == *hash);
            }
        }
        tokio::time::sleep(ASKING_PAUSE).await;
    }
}
