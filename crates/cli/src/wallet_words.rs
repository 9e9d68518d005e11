//! A wallet as people write it: its number, or `@NAME`.
//!
//! Only the cluster knows a name's wallet, and only the parsed arguments know the cluster. So text is parsed again
//! once its names have been looked up. Until then each stands for its first candidate, and nothing may be sent.

use std::cell::RefCell;
use std::collections::BTreeMap;

use meridian_client::{Client, Error};
use meridian_cluster::ClusterFile;
use meridian_model::{WalletId, candidates, check_name};

thread_local! {
    /// Each name that has been parsed, with its wallet once that is known.
    static NAMES: RefCell<BTreeMap<String, Option<WalletId>>> = RefCell::default();
}

pub fn wallet(word: &str) -> Result<WalletId, String> {
    let Some(name) = word.strip_prefix('@') else {
        return word.parse().map_err(|_| "write a wallet's whole number, or @NAME".into());
    };
    check_name(name).map_err(|why| why.to_string())?;
    let known = NAMES.with_borrow_mut(|names| *names.entry(name.into()).or_default());
    Ok(known.or_else(|| candidates(name).next()).expect("a name has candidates"))
}

/// Whether what has been parsed is not yet to be trusted.
pub fn need_looking_up() -> bool {
    NAMES.with_borrow(|names| names.values().any(Option::is_none))
}

#[derive(Debug, thiserror::Error)]
#[error("no wallet is named @{0}")]
pub struct NoSuchName(pub String);

/// For a command that has no client of its own.
pub fn look_up_in(cluster: &ClusterFile) -> anyhow::Result<()> {
    meridian_fleet::block_on(async {
        let client = Client::new(cluster, Default::default())?;
        Ok(look_up(&client).await??)
    })
}

pub async fn look_up(client: &Client) -> Result<Result<(), NoSuchName>, Error> {
    let unknown = || {
        NAMES.with_borrow(|names| {
            Vec::from_iter(names.iter().filter(|it| it.1.is_none()).map(|it| it.0.clone()))
        })
    };
    let named = client.resolve(&Vec::from_iter(unknown().iter().map(String::as_str))).await?;
    let named = named.into_iter().map(|it| (it.name.into(), Some(it.wallet)));
    NAMES.with_borrow_mut(|names| names.extend(named));
    Ok(unknown().into_iter().next().map_or(Ok(()), |name| Err(NoSuchName(name))))
}
