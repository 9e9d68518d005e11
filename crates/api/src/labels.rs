//! Conversions for keys, metadata and names.

use std::collections::BTreeMap;

use meridian_model::{Invalid, Memo, NamedWallet, Outcome, Transfer};

use crate::{Malformed, pb, recorded};

type Metadata = BTreeMap<String, String>;

/// The first node of a map, however few entries it has.
const MAP_BYTES: usize = 640;

#[inline]
pub(crate) fn memo_of(
    reference: String,
    keys: &[String],
    metadata: &Metadata,
) -> Result<Memo, Invalid> {
    if keys.is_empty() && metadata.is_empty() {
        return Ok(reference.into());
    }
    let metadata = metadata.iter().map(|(name, value)| (name.as_str(), value.as_str()));
    Memo::new(&reference, keys.iter().map(String::as_str), metadata)
}

/// The reference, the keys and the metadata.
pub(crate) fn fields_of(memo: &Memo) -> (String, Vec<String>, Metadata) {
    if !memo.has_labels() {
        return (memo.reference().into(), vec![], Metadata::new());
    }
    let metadata = memo.metadata().map(|(name, value)| (name.into(), value.into()));
    (memo.reference().into(), memo.keys().map(Into::into).collect(), metadata.collect())
}

/// About the memory that they take, which is more than they do on the wire.
pub(crate) fn label_bytes(keys: &[String], metadata: &Metadata) -> usize {
    let texts = keys.iter().chain(metadata.keys()).chain(metadata.values());
    let map = if metadata.is_empty() { 0 } else { MAP_BYTES };
    map + texts.map(|text| 2 * size_of::<String>() + text.len()).sum::<usize>()
}

impl From<NamedWallet> for pb::NamedWallet {
    fn from(NamedWallet { wallet, name, class }: NamedWallet) -> Self {
        Self { wallet, name: name.into(), class: class.into() }
    }
}

impl From<pb::NamedWallet> for NamedWallet {
    fn from(pb::NamedWallet { wallet, name, class }: pb::NamedWallet) -> Self {
        Self { wallet, name: name.into(), class: class.into() }
    }
}

impl pb::event::Decided {
    pub fn new(transfer: &Transfer, outcome: Outcome) -> Self {
        Self {
            transfer: Some(transfer.into()),
            operation: pb::RecordedOperation::of(transfer),
            outcome: Some(outcome.into()),
        }
    }
}

impl TryFrom<pb::event::Decided> for (Transfer, Outcome) {
    type Error = Malformed;
    fn try_from(wire: pb::event::Decided) -> Result<Self, Malformed> {
        let outcome = wire.outcome.ok_or(Malformed("an operation has no outcome"))?;
        Ok((recorded(wire.transfer, wire.operation)?, outcome.into()))
    }
}
