//! Parquet, with every value exact and in the types that all common readers know.

use std::io::Write;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use parquet::basic::Compression;
use parquet::data_type::{ByteArray, ByteArrayType, DataType, Int64Type};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::{SerializedFileWriter, SerializedRowGroupWriter};

use crate::{Posted, Table, write_id};

/// Spark reads no timestamp in nanoseconds, so `time` has microseconds, and `ts` is a plain number.
const SCHEMA: &str = "message leg {
    required int64 time (TIMESTAMP(MICROS, true));
    required int64 ts;
    required int64 owner (INTEGER(64, false));
    required binary id (STRING);
    optional int64 id_number (INTEGER(64, false));
    required binary kind (STRING);
    required int64 wallet (INTEGER(64, false));
    required binary currency (STRING);
    required int64 change;
    optional int64 original_owner (INTEGER(64, false));
    optional binary original_id (STRING);
    optional binary reference (STRING);
    optional binary keys (STRING);
    optional binary metadata (STRING);
}";
/// They have few values. For the others, a dictionary costs more time than it saves room.
const WITH_DICTIONARY: [&str; 3] = ["time", "ts", "kind"];
const GROUP_ROWS: usize = 1 << 17;

pub struct Parquet<W: Write> {
    file: SerializedFileWriter<W>,
    group: Group,
}

/// The rows that are not yet written.
#[derive(Default)]
struct Group {
    time: Numbers,
    ts: Numbers,
    owner: Numbers,
    id: Texts,
    id_number: Numbers,
    kind: Texts,
    wallet: Numbers,
    currency: Texts,
    change: Numbers,
    original_owner: Numbers,
    original_id: Texts,
    reference: Texts,
    keys: Texts,
    metadata: Texts,
}

impl<W: Write + Send> Parquet<W> {
    pub fn new(out: W) -> Result<Self> {
        let schema = Arc::new(parquet::schema::parser::parse_message_type(SCHEMA)?);
        let mut properties = (WriterProperties::builder().set_compression(Compression::SNAPPY))
            .set_statistics_enabled(EnabledStatistics::Chunk)
            .set_dictionary_enabled(false);
        for name in WITH_DICTIONARY {
            properties = properties.set_column_dictionary_enabled(name.into(), true);
        }
        let file = SerializedFileWriter::new(out, schema, properties.build().into())?;
        Ok(Self { file, group: Group::default() })
    }

    fn write_group(&mut self) -> Result<()> {
        let (rows, mut out) = (std::mem::take(&mut self.group), self.file.next_row_group()?);
        rows.time.write(&mut out)?;
        rows.ts.write(&mut out)?;
        rows.owner.write(&mut out)?;
        rows.id.write(&mut out)?;
        rows.id_number.write(&mut out)?;
        rows.kind.write(&mut out)?;
        rows.wallet.write(&mut out)?;
        rows.currency.write(&mut out)?;
        rows.change.write(&mut out)?;
        rows.original_owner.write(&mut out)?;
        rows.original_id.write(&mut out)?;
        rows.reference.write(&mut out)?;
        rows.keys.write(&mut out)?;
        rows.metadata.write(&mut out)?;
        Ok(out.close().map(drop)?)
    }
}

impl<W: Write + Send> Table for Parquet<W> {
    fn add(&mut self, posted: &Posted) -> Result<()> {
        let (rows, nanos) = (&mut self.group, posted.timestamp.as_nanos());
        let Posted { identity, original, .. } = *posted;
        let reference = Some(posted.reference()).filter(|it| !it.is_empty());
        let [keys, metadata] = posted.labels();
        for &(leg, currency) in &posted.legs {
            // An unsigned column takes the same bits.
            rows.time.push(Some(nanos / 1_000));
            rows.ts.push(Some(nanos));
            rows.owner.push(Some(identity.owner as i64));
            rows.id.push(Some(identity.id), write_id);
            rows.id_number.push(u64::try_from(identity.id).ok().map(|it| it as i64));
            rows.kind.push(Some(posted.kind), write_text);
            rows.wallet.push(Some(leg.wallet as i64));
            rows.currency
                .push(Some(currency), |it, out| write!(out, "{it}").expect("a vector grows"));
            rows.change.push(Some(leg.change));
            rows.original_owner.push(original.map(|it| it.owner as i64));
            rows.original_id.push(original.map(|it| it.id), write_id);
            rows.reference.push(reference, write_text);
            rows.keys.push(keys.as_deref(), write_text);
            rows.metadata.push(metadata.as_deref(), write_text);
        }
        if rows.ts.values.len() >= GROUP_ROWS { self.write_group() } else { Ok(()) }
    }

    fn finish(mut self: Box<Self>) -> Result<()> {
        if !self.group.ts.values.is_empty() {
            self.write_group()?;
        }
        Ok(self.file.into_inner()?.flush()?)
    }
}

fn write_text(text: &str, out: &mut Vec<u8>) {
    out.extend_from_slice(text.as_bytes());
}

#[derive(Default)]
struct Numbers {
    values: Vec<i64>,
    /// For each row, 1 if it has a value.
    levels: Vec<i16>,
}

impl Numbers {
    fn push(&mut self, value: Option<i64>) {
        self.levels.push(value.is_some().into());
        self.values.extend(value);
    }

    fn write(self, out: &mut SerializedRowGroupWriter<impl Write + Send>) -> Result<()> {
        write_column::<Int64Type>(&self.values, &self.levels, out)
    }
}

#[derive(Default)]
struct Texts {
    bytes: Vec<u8>,
    lengths: Vec<usize>,
    levels: Vec<i16>,
}

impl Texts {
    fn push<T>(&mut self, value: Option<T>, write: impl FnOnce(T, &mut Vec<u8>)) {
        self.levels.push(value.is_some().into());
        if let Some(value) = value {
            let start = self.bytes.len();
            write(value, &mut self.bytes);
            self.lengths.push(self.bytes.len() - start);
        }
    }

    fn write(self, out: &mut SerializedRowGroupWriter<impl Write + Send>) -> Result<()> {
        let mut rest = Bytes::from(self.bytes);
        let values = self.lengths.iter().map(|&length| ByteArray::from(rest.split_to(length)));
        write_column::<ByteArrayType>(&Vec::from_iter(values), &self.levels, out)
    }
}

fn write_column<T: DataType>(
    values: &[T::T],
    levels: &[i16],
    out: &mut SerializedRowGroupWriter<impl Write + Send>,
) -> Result<()> {
    let mut column = out.next_column()?.context("the schema lacks a column")?;
    let is_optional = column.typed::<T>().get_descriptor().max_def_level() > 0;
    column.typed::<T>().write_batch(values, is_optional.then_some(levels), None)?;
    Ok(column.close()?)
}
