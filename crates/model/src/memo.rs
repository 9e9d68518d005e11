//! What a caller writes on a transfer: its reference, its metadata and its keys.
//!
//! All three are one string of bytes, which everything between the API and the books carries unread. Its parts
//! are text, and are kept apart by bytes that no text has:
//!
//! ```text
//! reference  (NAME name VALUE value)*  (KEY key)*  KEYS_END, if it has a key
//! ```
//!
//! Names and keys are sorted, so a retry that lists them in another order is the same content.
//! This is on disk: a change needs a new `FORMAT` in the store.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Invalid;

pub const REFERENCE_BYTES_MAX: usize = 140;
pub const KEYS_MAX: usize = 16;
pub const KEY_BYTES_MAX: usize = 128;
pub const METADATA_MAX: usize = 32;
/// Of the keys, and the names and values of the metadata, together.
pub const LABEL_BYTES_MAX: usize = 1_024;
pub const MEMO_BYTES_MAX: usize =
    REFERENCE_BYTES_MAX + LABEL_BYTES_MAX + 2 * METADATA_MAX + KEYS_MAX + 1;

const NAME: u8 = 0xfb;
const VALUE: u8 = 0xfc;
const KEY: u8 = 0xfd;
const KEYS_END: u8 = 0xfe;

/// With only a reference, it is that text's bytes. A `Memo<&[u8]>` borrows them.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Memo<B = Box<[u8]>>(pub(crate) B);

/// Given a transfer's packed content, which ends with its memo, this rules out nearly all that have no key.
#[inline(always)]
pub fn may_have_keys(content: &[u8]) -> bool {
    content.last() == Some(&KEYS_END)
}

pub fn check_key(key: &str) -> Result<(), Invalid> {
    (1..=KEY_BYTES_MAX).contains(&key.len()).then_some(()).ok_or(Invalid::Labels)
}

fn is_mark(byte: &u8) -> bool {
    *byte >= NAME
}

fn text(bytes: &[u8]) -> &str {
    str::from_utf8(bytes).unwrap_or_default()
}

/// Each mark with the bytes up to the next. The reference comes first, under a mark of zero.
fn parts(bytes: &[u8]) -> impl Iterator<Item = (u8, &[u8])> {
    let marks = [0].into_iter().chain(bytes.iter().copied().filter(is_mark));
    marks.zip(bytes.split(is_mark))
}

/// Whether [`Memo::new`] could have made them.
fn is_well_formed(bytes: &[u8]) -> bool {
    let (mut last_mark, mut last_name, mut last_key) = (0, &[][..], &[][..]);
    let (mut names, mut keys, mut label_bytes) = (0, 0, 0);
    for (mark, part) in parts(bytes) {
        let follows = match (std::mem::replace(&mut last_mark, mark), mark) {
            (0, 0) => part.len() <= REFERENCE_BYTES_MAX,
            (0 | VALUE, NAME) => std::mem::replace(&mut last_name, part) < part,
            (NAME, VALUE) => true,
            (0 | VALUE | KEY, KEY) => {
                std::mem::replace(&mut last_key, part) < part && part.len() <= KEY_BYTES_MAX
            }
            (KEY, KEYS_END) => part.is_empty(),
            _ => false,
        };
        if !follows || str::from_utf8(part).is_err() {
            return false;
        }
        names += usize::from(mark == NAME);
        keys += usize::from(mark == KEY);
        label_bytes += if mark == 0 { 0 } else { part.len() };
    }
    matches!(last_mark, 0 | VALUE | KEYS_END)
        && names <= METADATA_MAX
        && keys <= KEYS_MAX
        && label_bytes <= LABEL_BYTES_MAX
}

impl Memo {
    /// A key that is given twice counts once.
    pub fn new<'a>(
        reference: &str,
        keys: impl IntoIterator<Item = &'a str>,
        metadata: impl IntoIterator<Item = (&'a str, &'a str)>,
    ) -> Result<Self, Invalid> {
        if reference.len() > REFERENCE_BYTES_MAX {
            return Err(Invalid::ReferenceTooLong);
        }
        let (mut keys, mut metadata) = (Vec::from_iter(keys), Vec::from_iter(metadata));
        if keys.is_empty() && metadata.is_empty() {
            return Ok(reference.into());
        }
        if keys.len() > KEYS_MAX {
            return Err(Invalid::Labels);
        }
        keys.sort_unstable();
        keys.dedup();
        metadata.sort_unstable();
        let metadata = metadata.iter().flat_map(|&(name, value)| [(NAME, name), (VALUE, value)]);
        let end = keys.first().map(|_| (KEYS_END, ""));
        let parts = metadata.chain(keys.iter().map(|&key| (KEY, key))).chain(end);
        let length: usize = parts.clone().map(|(_, part)| 1 + part.len()).sum();
        let mut bytes = Vec::with_capacity(reference.len() + length);
        bytes.extend_from_slice(reference.as_bytes());
        for (mark, part) in parts {
            bytes.push(mark);
            bytes.extend_from_slice(part.as_bytes());
        }
        Self::from_bytes(bytes.into()).ok_or(Invalid::Labels)
    }
}

impl<B: AsRef<[u8]>> Memo<B> {
    /// None unless they are what [`Self::bytes`] gives for a valid one.
    #[inline(always)]
    pub fn from_bytes(bytes: B) -> Option<Self> {
        let all = bytes.as_ref();
        let is_plain = all.len() <= REFERENCE_BYTES_MAX && all.is_ascii();
        (is_plain || is_well_formed(all)).then(|| Self(bytes))
    }

    #[inline(always)]
    pub fn bytes(&self) -> &[u8] {
        self.0.as_ref()
    }

    #[inline(always)]
    pub fn borrowed(&self) -> Memo<&[u8]> {
        Memo(self.bytes())
    }

    /// Only one that was made from a bare reference can be invalid.
    #[inline(always)]
    pub fn check(&self) -> Result<(), Invalid> {
        let fits = self.bytes().len() <= REFERENCE_BYTES_MAX || self.has_labels();
        fits.then_some(()).ok_or(Invalid::ReferenceTooLong)
    }

    pub fn reference(&self) -> &str {
        text(self.bytes().split(is_mark).next().unwrap_or_default())
    }

    /// Whether it has a key or metadata.
    #[inline]
    pub fn has_labels(&self) -> bool {
        self.bytes().iter().any(is_mark)
    }

    /// In rising order.
    pub fn keys(&self) -> impl Iterator<Item = &str> {
        self.parts_marked(KEY)
    }

    /// Names and values, in the order of the names.
    pub fn metadata(&self) -> impl Iterator<Item = (&str, &str)> {
        self.parts_marked(NAME).zip(self.parts_marked(VALUE))
    }

    fn parts_marked(&self, wanted: u8) -> impl Iterator<Item = &str> {
        parts(self.bytes()).filter(move |it| it.0 == wanted).map(|it| text(it.1))
    }
}

impl<'a> From<&'a str> for Memo<&'a [u8]> {
    #[inline(always)]
    fn from(reference: &'a str) -> Self {
        Self(reference.as_bytes())
    }
}

impl From<&str> for Memo {
    #[inline]
    fn from(reference: &str) -> Self {
        Self(reference.as_bytes().into())
    }
}

impl From<String> for Memo {
    #[inline]
    fn from(reference: String) -> Self {
        Self(reference.into_bytes().into())
    }
}

impl From<Memo<&[u8]>> for Memo {
    #[inline]
    fn from(borrowed: Memo<&[u8]>) -> Self {
        Self(borrowed.0.into())
    }
}

impl<B: AsRef<[u8]>> fmt::Debug for Memo<B> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:?}", self.reference())?;
        self.keys().try_for_each(|key| write!(f, " key {key:?}"))?;
        self.metadata().try_for_each(|(name, value)| write!(f, " {name:?}={value:?}"))
    }
}

impl BorshSerialize for Memo {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.serialize(writer)
    }
}

impl BorshDeserialize for Memo {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let bytes = Vec::deserialize_reader(reader)?;
        Self::from_bytes(bytes.into()).ok_or_else(|| io::ErrorKind::InvalidData.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_order_of_keys_and_metadata_does_not_count() {
        let memo = Memo::new("café", ["b", "a\0", "b"], [("z", ""), ("ü", "=1")]).unwrap();
        assert_eq!(Ok(&memo), Memo::new("café", ["a\0", "b"], [("ü", "=1"), ("z", "")]).as_ref());
        assert_eq!(memo.reference(), "café");
        assert!(memo.keys().eq(["a\0", "b"]) && memo.metadata().eq([("z", ""), ("ü", "=1")]));
        assert!(may_have_keys(memo.bytes()));
        assert_eq!(Memo::new("rent", [], []).unwrap().bytes(), b"rent");
    }

    #[test]
    fn each_limit_is_met_exactly() {
        let long = |bytes| "x".repeat(bytes);
        let numbers = Vec::from_iter((0..40).map(|it| it.to_string()));
        let some = |count| numbers[..count].iter().map(String::as_str);
        for over in [0, 1] {
            let memos = [
                Memo::new("", some(KEYS_MAX + over), []),
                Memo::new("", [], some(METADATA_MAX + over).map(|name| (name, ""))),
                Memo::new("", [&*long(KEY_BYTES_MAX + over)], []),
                Memo::new("", [&*long(1 - over)], []),
                Memo::new("", [], [(&*long(1 - over), "v")]),
                Memo::new(&long(140), ["k"], [("n", &*long(LABEL_BYTES_MAX - 2 + over))]),
                Memo::new("", [], [("n", "1"), (["m", "n"][over], "2")]),
            ];
            for (case, memo) in memos.into_iter().enumerate() {
                assert_eq!(memo.err(), (over == 1).then_some(Invalid::Labels), "{case}");
            }
        }
    }

    #[test]
    fn only_the_bytes_of_a_valid_memo_are_read() {
        let alphabet = [b'a', b'b', 0xc3, NAME, VALUE, KEY, KEYS_END, 0xff];
        let mut valid = 0;
        for length in 0..=6 {
            for number in 0..1usize << (3 * length) {
                let bytes = Vec::from_iter((0..length).map(|at| alphabet[number >> (3 * at) & 7]));
                let Some(memo) = Memo::from_bytes(&bytes[..]) else { continue };
                let again = Memo::new(memo.reference(), memo.keys(), memo.metadata());
                assert_eq!(again.unwrap().bytes(), bytes);
                valid += 1;
            }
        }
        assert!(valid > 300, "{valid}");
    }
}
