//! Wallets' names in the commands' output.

use std::fmt;

use meridian_model::{NamedWallet, WalletId};
use serde::Serialize;

#[derive(Serialize)]
pub struct Named<'a> {
    pub wallet: WalletId,
    name: &'a str,
    #[serde(skip_serializing_if = "str::is_empty")]
    class: &'a str,
}

impl<'a> From<&'a NamedWallet> for Named<'a> {
    fn from(NamedWallet { wallet, name, class }: &'a NamedWallet) -> Self {
        Self { wallet: *wallet, name, class }
    }
}

impl fmt::Display for Named<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "@{}", self.name)?;
        if self.class.is_empty() { Ok(()) } else { write!(f, " ({})", self.class) }
    }
}
