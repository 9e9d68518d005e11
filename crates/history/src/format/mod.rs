//! Traces and histories as files: JSON Lines, or for histories the packed form, a quarter the size.

pub(crate) mod json;
pub(crate) mod packed;
pub(crate) mod postings;

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;

use self::json::Parsed;
use self::packed::Chunk;
use crate::{History, Op, Setup};

/// Starts a packed file, which goes on with the setup line and then the chunks.
const PACKED_MAGIC: &[u8] = b"meridian packed history 1\n";
const PACKED_EXTENSION: &str = "packed";
/// The text that one thread parses at a time.
const BLOCK_BYTES: u64 = 4 << 20;
/// How many blocks or chunks are in memory as text at once.
const BLOCKS_AT_ONCE: usize = 64;

#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", path.display())]
pub struct FileError {
    path: PathBuf,
    problem: io::Error,
}

fn at<T>(path: &Path, work: impl FnOnce() -> io::Result<T>) -> Result<T, FileError> {
    work().map_err(|problem| FileError { path: path.into(), problem })
}

fn bad_line(number: usize, problem: String) -> io::Error {
    io::Error::other(format!("line {number}: {problem}"))
}

/// Requests to send, each so many microseconds into the run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trace {
    pub setup: Setup,
    /// In the order of their times.
    pub requests: Vec<(u64, Op)>,
}

impl Trace {
    pub fn load(path: &Path) -> Result<Self, FileError> {
        at(path, || {
            let (setup, blocks) = parse_lines(open(path)?, Vec::new, |requests, line| {
                requests.push((line.at_us.ok_or("`at_us` is missing")?, line.op()?));
                Ok(())
            })?;
            let setup = setup.ok_or_else(|| io::Error::other("there is no setup line"))?;
            let mut requests: Vec<_> = blocks.into_iter().flatten().collect();
            requests.par_sort_by_key(|&(at_us, _)| at_us);
            Ok(Self { setup, requests })
        })
    }
}

impl History {
    /// Reads files of either form. One with no setup line continues the first that has one.
    pub fn load_all(paths: &[PathBuf]) -> Result<Vec<Self>, FileError> {
        let files: Vec<_> =
            paths.iter().map(|path| at(path, || load(path))).collect::<Result<_, _>>()?;
        let first = files.iter().find_map(|(setup, _)| setup.clone());
        let histories = files.into_iter().zip(paths).map(|((setup, chunks), path)| {
            let setup = setup.or_else(|| first.clone());
            let setup = at(path, || setup.ok_or(io::Error::other("there is no setup line")))?;
            Ok(Self { setup, chunks })
        });
        histories.collect()
    }

    /// Writes JSON Lines, or the packed form if the name ends in `.packed`.
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        at(path, || {
            let mut out = BufWriter::new(File::create(path)?);
            let setup = json::setup_line(&self.setup);
            if path.extension().is_some_and(|extension| extension == PACKED_EXTENSION) {
                out.write_all(PACKED_MAGIC)?;
                out.write_all(setup.as_bytes())?;
                self.chunks.serialize(&mut out)?;
            } else {
                out.write_all(setup.as_bytes())?;
                for chunks in self.chunks.chunks(BLOCKS_AT_ONCE) {
                    let texts: Vec<String> = chunks.par_iter().map(as_text).collect();
                    texts.iter().try_for_each(|text| out.write_all(text.as_bytes()))?;
                }
            }
            out.flush()
        })
    }
}

fn as_text(chunk: &Chunk) -> String {
    let mut text = String::new();
    chunk.records().for_each(|(_, record)| json::write(&record, &mut text));
    text
}

fn open(path: &Path) -> io::Result<BufReader<File>> {
    File::open(path).map(BufReader::new)
}

fn load(path: &Path) -> io::Result<(Option<Setup>, Vec<Chunk>)> {
    let mut input = open(path)?;
    if input.fill_buf()?.starts_with(PACKED_MAGIC) {
        input.consume(PACKED_MAGIC.len());
        let mut line = Vec::new();
        input.read_until(b'\n', &mut line)?;
        let chunks = Vec::<Chunk>::deserialize_reader(&mut input)?;
        if !chunks.par_iter().all(Chunk::is_valid) {
            return Err(io::Error::other("a packed record is damaged"));
        }
        return Ok((Some(serde_json::from_slice(&line)?), chunks));
    }
    let empty = || History::new(Setup::default());
    let (setup, blocks) =
        parse_lines(input, empty, |history, line| line.record().map(|r| history.push(&r)))?;
    Ok((setup, blocks.into_iter().flat_map(|history| history.chunks).collect()))
}

/// Parses blocks of lines in parallel, each into an accumulator of its own, in the file's order.
fn parse_lines<T: Send>(
    mut input: impl BufRead,
    empty: impl Fn() -> T + Sync,
    add: impl Fn(&mut T, json::Line) -> Result<(), String> + Sync,
) -> io::Result<(Option<Setup>, Vec<T>)> {
    let parse_block = |block: &Vec<u8>| {
        let (mut setups, mut items, mut count) = (Vec::new(), empty(), 0);
        for text in block.split_inclusive(|&byte| byte == b'\n') {
            count += 1;
            if text.trim_ascii().is_empty() {
                continue;
            }
            match json::parse(text).map_err(|problem| (count, problem))? {
                Parsed::Setup(setup) => setups.push(setup),
                Parsed::Request(line) => add(&mut items, line).map_err(|why| (count, why))?,
            }
        }
        Ok((setups, items, count))
    };
    let (mut setup, mut all, mut lines_before) = (None, Vec::new(), 0);
    loop {
        let blocks = read_blocks(&mut input)?;
        if blocks.is_empty() {
            return Ok((setup, all));
        }
        for parsed in blocks.par_iter().map(parse_block).collect::<Vec<_>>() {
            let (setups, items, count) =
                parsed.map_err(|(number, problem)| bad_line(lines_before + number, problem))?;
            if setups.into_iter().any(|other| *setup.get_or_insert(other.clone()) != other) {
                return Err(io::Error::other("two setup lines differ; keep histories apart"));
            }
            all.push(items);
            lines_before += count;
        }
    }
}

fn read_blocks(input: &mut impl BufRead) -> io::Result<Vec<Vec<u8>>> {
    let mut blocks = Vec::new();
    while blocks.len() < BLOCKS_AT_ONCE && !input.fill_buf()?.is_empty() {
        let mut block = Vec::with_capacity(BLOCK_BYTES as usize + 1024);
        input.by_ref().take(BLOCK_BYTES).read_to_end(&mut block)?;
        input.read_until(b'\n', &mut block)?;
        blocks.push(block);
    }
    Ok(blocks)
}
