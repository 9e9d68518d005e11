//! A file of [postings](crate::check::postings): a line of JSON, and then blocks in the order of time.
//! An empty block ends it, so that a file which was cut short is not taken for a whole one.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

use borsh::BorshDeserialize;
use meridian_model::WalletId;
use meridian_time::Timestamp;
use serde::{Deserialize, Serialize};

use super::packed::{Reader, Writer};
use super::{FileError, at, open};
use crate::{Report, Setup};

pub const POSTINGS_EXTENSION: &str = "postings";
const MAGIC: &[u8] = b"meridian postings 1\n";

/// In the order in which those of one timestamp are replayed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fact {
    Credited,
    Debited,
    /// A debit was declined for funds.
    Lacked,
    /// A read found it so far above its opening balance.
    Showed,
}

/// What one answer says of one wallet.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Posting {
    pub ts: Timestamp,
    pub fact: Fact,
    pub wallet: WalletId,
    /// Negative for a debit, confirmed or not.
    pub amount: i64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Head {
    pub setup: Setup,
    /// What the part's history showed by itself. Only the file for its own share has it.
    pub alone: Option<Report>,
}

/// It has all of its file's postings for each timestamp that it covers.
#[derive(Clone, Default)]
pub(crate) struct Block {
    bytes: Vec<u8>,
    last: i64,
}

impl Block {
    #[inline]
    pub fn push(&mut self, Posting { ts, fact, wallet, amount }: Posting) {
        self.bytes.push(fact as u8);
        let mut out = Writer(&mut self.bytes);
        out.unsigned(ts.as_nanos().wrapping_sub(self.last) as u64);
        out.unsigned(wallet);
        out.signed(amount);
        self.last = ts.as_nanos();
    }
}

#[inline]
fn decode(input: &mut Reader, last: &mut i64) -> Option<Posting> {
    let [tag] = input.array()?;
    let fact = *[Fact::Credited, Fact::Debited, Fact::Lacked, Fact::Showed].get(tag as usize)?;
    *last = last.wrapping_add(input.unsigned()? as i64);
    let (ts, wallet) = (Timestamp::from_nanos(*last), input.unsigned()?);
    Some(Posting { ts, fact, wallet, amount: input.signed()? })
}

pub(crate) struct Output {
    path: PathBuf,
    file: File,
}

impl Output {
    pub fn create(path: PathBuf, head: &Head) -> Result<Self, FileError> {
        let file = at(&path, || {
            let mut file = File::create(&path)?;
            file.write_all(&[MAGIC, &serde_json::to_vec(head)?, b"\n"].concat())?;
            Ok(file)
        })?;
        Ok(Self { path, file })
    }

    pub fn write(&mut self, block: &Block) -> Result<(), FileError> {
        if block.bytes.is_empty() {
            return Ok(());
        }
        at(&self.path, || borsh::to_writer(&mut self.file, &block.bytes))
    }

    pub fn finish(mut self) -> Result<(), FileError> {
        at(&self.path, || borsh::to_writer(&mut self.file, &Vec::<u8>::new()))
    }
}

pub(crate) struct Input {
    path: PathBuf,
    file: BufReader<File>,
    pub file_bytes: u64,
    last: Option<Timestamp>,
}

impl Input {
    pub fn open(path: &Path) -> Result<(Head, Self), FileError> {
        at(path, || {
            let (mut file, mut line) = (open(path)?, Vec::new());
            if !file.fill_buf()?.starts_with(MAGIC) {
                return Err(io::Error::other("this is not a file of postings"));
            }
            file.consume(MAGIC.len());
            file.read_until(b'\n', &mut line)?;
            let file_bytes = file.get_ref().metadata()?.len();
            Ok((
                serde_json::from_slice(&line)?,
                Self { path: path.into(), file, file_bytes, last: None },
            ))
        })
    }

    /// The next block, which is empty at the end.
    pub fn read(&mut self) -> Result<Vec<Posting>, FileError> {
        let damaged = || io::Error::other("the postings are damaged or cut short");
        at(&self.path, || {
            let bytes = Vec::<u8>::deserialize_reader(&mut self.file).map_err(|_| damaged())?;
            let (mut input, mut last, mut postings) = (Reader(&bytes), 0, Vec::new());
            while !input.0.is_empty() {
                postings.push(decode(&mut input, &mut last).ok_or_else(damaged)?);
            }
            let follows = postings.first().is_none_or(|first| Some(first.ts) > self.last);
            self.last = postings.last().map(|it| it.ts);
            if follows && postings.is_sorted_by_key(|it| it.ts) {
                Ok(postings)
            } else {
                Err(damaged())
            }
        })
    }
}
