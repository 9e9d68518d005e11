//! Reads a file of transfers whole, so that nothing is sent if any row is faulty.

use std::borrow::Cow;
use std::collections::HashMap;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::StringRecord;
use meridian_model::{AskedLeg, Kind, Memo, Transfer, WalletId};
use serde::Deserialize;
use serde_json::value::RawValue;

use super::csv_records::{lines, records};
use crate::ledger::json::Id;
use crate::ledger::pay::parse_leg;

const COLUMNS: &str = "the header names id, and either from, to and amount, or legs. It may add \
    owner, currency, reference, key, keys and metadata. Commas, semicolons or tabs separate them";

pub struct Row {
    /// In the file, from 1.
    pub line: u64,
    pub transfer: Transfer,
}

/// The input, which is read only once, since a pipe gives it only once.
pub struct Source {
    text: String,
    is_csv: bool,
}

impl Source {
    pub fn read(path: &Path) -> Result<Self> {
        Ok(Self {
            text: std::fs::read_to_string(path).context("cannot read it as text in UTF-8")?,
            is_csv: path.extension().is_some_and(|it| it.eq_ignore_ascii_case("csv")),
        })
    }

    pub fn rows(&self) -> Result<Vec<Row>> {
        let text = self.text.trim_start_matches('\u{feff}');
        if self.is_csv { from_csv(text) } else { from_json_lines(text) }
    }
}

fn parse<T: FromStr<Err: std::fmt::Display>>(name: &str, text: &str) -> Result<T> {
    text.trim().parse().map_err(|why| anyhow!("{name} {text:?}: {why}"))
}

fn whole<T: FromStr>(name: &str, text: &str) -> Result<T> {
    text.trim().parse().map_err(|_| anyhow!("{name} {text:?} is not a whole number that fits"))
}

fn wallet(name: &str, text: &str) -> Result<WalletId> {
    match text.trim() {
        word if word.starts_with('@') => {
            crate::wallet_words::wallet(word).map_err(|why| anyhow!("{name} {text:?}: {why}"))
        }
        _ => whole(name, text),
    }
}

fn memo(reference: &str, keys: &[String], Metadata(metadata): &Metadata) -> Result<Memo> {
    let metadata = metadata.iter().map(|(name, value)| (name.as_str(), value.as_str()));
    Ok(Memo::new(reference, keys.iter().map(String::as_str), metadata)?)
}

/// A map would drop an entry whose name comes twice.
#[derive(Default)]
struct Metadata(Vec<(String, String)>);

impl<'de> Deserialize<'de> for Metadata {
    fn deserialize<D: serde::Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        json.deserialize_map(Self::default())
    }
}

impl<'de> serde::de::Visitor<'de> for Metadata {
    type Value = Self;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("an object of strings")
    }

    fn visit_map<A: serde::de::MapAccess<'de>>(self, mut object: A) -> Result<Self, A::Error> {
        std::iter::from_fn(|| object.next_entry().transpose()).collect::<Result<_, _>>().map(Self)
    }
}

fn json_cell<T: Default + serde::de::DeserializeOwned>(name: &str, text: &str) -> Result<T> {
    if text.trim().is_empty() {
        return Ok(T::default());
    }
    serde_json::from_str(text).with_context(|| format!("the column {name} takes JSON"))
}

/// What both formats have. An optional field that is missing is empty.
fn transfer(
    id: &str,
    mut legs: Vec<AskedLeg>,
    owner: &str,
    currency: &str,
    memo: Memo,
) -> Result<Transfer> {
    let is_given = |text: &str| !text.trim().is_empty();
    let owner = is_given(owner).then(|| wallet("owner", owner)).transpose()?;
    let currency = is_given(currency).then(|| parse("currency", &currency.to_ascii_uppercase()));
    let Id(id) = parse("id", id)?;
    let currency = currency.transpose()?;
    if let Some(currency) = currency {
        for leg in &mut legs {
            let (wallet, own) = (leg.wallet, *leg.currency.get_or_insert(currency));
            ensure!(
                own == currency,
                "the row's currency is {currency}, but the leg of wallet {wallet} names {own}. \
                 For several currencies, name each leg's and leave the row's empty"
            );
        }
    }
    let kind = Kind::Transfer { legs, refunds: None, is_privileged: false };
    Ok(Transfer::of_kind(id, owner, kind, None, memo)?)
}

fn plain_leg(wallet: WalletId, change: i64) -> AskedLeg {
    AskedLeg { wallet, change, currency: None }
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Cells<'a> {
    id: &'a str,
    from: &'a str,
    to: &'a str,
    amount: &'a str,
    legs: &'a str,
    owner: &'a str,
    currency: &'a str,
    reference: &'a str,
    key: &'a str,
    keys: &'a str,
    metadata: &'a str,
}

impl Cells<'_> {
    fn transfer(&self) -> Result<Transfer> {
        let legs = if self.legs.trim().is_empty() {
            let change: i64 = whole("amount", self.amount)?;
            ensure!(change > 0, "the amount must be above zero, in minor units such as cents");
            let (from, to) = (wallet("from", self.from)?, wallet("to", self.to)?);
            vec![plain_leg(from, -change), plain_leg(to, change)]
        } else {
            let others = [self.from, self.to, self.amount];
            ensure!(others.concat().trim().is_empty(), "give either legs, or from, to and amount");
            let leg = |word| parse_leg(word).map_err(|why| anyhow!("leg {word:?}: {why}"));
            self.legs.split_whitespace().map(leg).collect::<Result<_>>()?
        };
        let mut keys: Vec<String> = json_cell("keys", self.keys)?;
        keys.extend(Some(self.key.trim()).filter(|it| !it.is_empty()).map(Into::into));
        let memo = memo(self.reference, &keys, &json_cell("metadata", self.metadata)?)?;
        transfer(self.id, legs, self.owner, self.currency, memo)
    }
}

fn from_csv(text: &str) -> Result<Vec<Row>> {
    let mut records = records(text);
    let (line, names) = records.next().transpose()?.map(|it| (it.line, it.cells)).unzip();
    let (line, names) = (line.unwrap_or(1), names.unwrap_or_default());
    let header: StringRecord = names.iter().map(|name| name.trim().to_ascii_lowercase()).collect();
    ensure!(header.iter().any(|name| name == "id"), "line {line}: {COLUMNS}");
    if let Err(error) = header.deserialize::<Cells>(Some(&header)) {
        bail!("line {line}: {COLUMNS} ({error})");
    }
    let mut rows = Vec::new();
    for record in records {
        let record = record?;
        // A spreadsheet may leave rows of empty cells.
        if record.cells.as_slice().trim().is_empty() {
            continue;
        }
        let (line, cells, columns) = (record.line, record.cells.len(), header.len());
        ensure!(cells == columns, "line {line} has {cells} cells, and the header {columns}");
        ensure!(
            !record.may_be_several(),
            "line {line}: a quote opens here, and seems to take in a later row. If that is meant, use JSON Lines"
        );
        let transfer = record.cells.deserialize::<Cells>(Some(&header))?.transfer();
        rows.push(Row { line, transfer: transfer.with_context(|| format!("line {line}"))? });
    }
    Ok(rows)
}

/// How many rows repeat an earlier one. Two that differ under one id could not both be paid.
pub fn count_repeats(rows: &[Row]) -> Result<usize> {
    let mut firsts = HashMap::new();
    for row in rows {
        let first = *firsts.entry(row.transfer.identity).or_insert(row);
        ensure!(
            first.transfer == row.transfer,
            "line {} has the owner and id of line {}, but is another transfer",
            row.line,
            first.line
        );
    }
    Ok(rows.len() - firsts.len())
}

/// Numbers are kept as text, since an id must never pass through a float. Each may be in quotes.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Object<'a> {
    op: Option<String>,
    #[serde(borrow)]
    id: &'a RawValue,
    #[serde(borrow)]
    legs: Vec<[&'a RawValue; 2]>,
    #[serde(borrow)]
    owner: Option<&'a RawValue>,
    currency: Option<String>,
    reference: Option<String>,
    keys: Option<Vec<String>>,
    metadata: Option<Metadata>,
}

fn json_transfer(line: &str) -> Result<Transfer> {
    fn text(value: &RawValue) -> Cow<'_, str> {
        match value.get() {
            escaped if escaped.contains('\\') => {
                serde_json::from_str(escaped).unwrap_or(escaped.into())
            }
            plain => plain.trim_matches('"').into(),
        }
    }
    ensure!(
        line.starts_with('{'),
        "this is no JSON object. The name of a CSV file must end in .csv"
    );
    let Object { op, id, legs, owner, currency, reference, keys, metadata } =
        serde_json::from_str(line)?;
    ensure!(op.is_none_or(|op| op == "transfer"), "only transfers can be imported");
    let leg = |[word, change]: [&RawValue; 2]| {
        Ok(plain_leg(wallet("wallet", &text(word))?, whole("change", &text(change))?))
    };
    let legs = legs.into_iter().map(leg).collect::<Result<_>>()?;
    let [currency, reference] = [currency, reference].map(Option::unwrap_or_default);
    let memo = memo(&reference, &keys.unwrap_or_default(), &metadata.unwrap_or_default())?;
    transfer(&text(id), legs, &owner.map(text).unwrap_or_default(), &currency, memo)
}

fn from_json_lines(text: &str) -> Result<Vec<Row>> {
    let lines = (1..).zip(lines(text).map(str::trim)).filter(|(_, text)| !text.is_empty());
    let row = |(line, text)| {
        Ok(Row { line, transfer: json_transfer(text).with_context(|| format!("line {line}"))? })
    };
    lines.map(row).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn transfers(rows: Result<Vec<Row>>) -> Vec<Transfer> {
        rows.unwrap().into_iter().map(|row| row.transfer).collect()
    }

    #[test]
    fn each_way_of_writing_a_transfer_gives_the_same_one() {
        let id = u128::MAX;
        let json = format!(
            r#"{{"op":"transfer","id":{id},"legs":[[1,-5],["2",5]],"currency":"EUR","reference":" a, b"}}"#
        );
        let expected = transfers(from_json_lines(&format!("\n{json}\r\n")));
        assert_eq!((expected.len(), expected[0].identity.id), (1, id));
        for csv in [
            format!(
                "ID, From,To,Amount,Currency,Reference\r\n{id}, 1,2,5,eur,\" a, b\"\r\n,,,,,\r\n"
            ),
            format!("legs,owner,id,reference,currency\n2:5 1:-5,,{id},\" a, b\",EUR"),
            format!("id;from;to;amount;currency;reference\n  \n{id};1;2;5;EUR; a, b"),
            format!("id\tlegs\tcurrency\treference\n{id}\t1:-5 2:5\tEUR\t a, b"),
        ] {
            assert_eq!(transfers(from_csv(&csv)), expected, "{csv}");
        }
    }

    fn why<T>(read: Result<T>) -> String {
        format!("{:#}", read.err().expect("it is taken"))
    }

    fn with_references(references: &[&str]) -> Result<Vec<Row>> {
        let row = |(id, reference)| format!("{id},1,2,5,{reference}\n");
        let rows = String::from_iter(references.iter().enumerate().map(row));
        from_csv(&format!("id,from,to,amount,reference\n{rows}"))
    }

    #[test]
    fn a_stray_quote_swallows_no_row() {
        for references in [
            ["a", "\"Rent", "b", "c"],
            ["a", "\"Rent", "\"b\"", "c"],
            ["a", "\"Rent", "b", "a pipe of 5\""],
            ["a", "\"", "\"", "c"],
            ["a", "\"Rent\" for May", "b", "c"],
        ] {
            assert!(why(with_references(&references)).starts_with("line 3"), "{references:?}");
        }
        for text in [
            "id,reference,from,to,amount\n1,\"Rent, May,1,2,5\n2,pipe 5\",3,4,700",
            "id,legs,reference\n3,\"5:-5 6:5\",\"Rent\n4,7:-5 8:5,pipe 5\"",
            "id,from,to,amount,reference\n5,1,2,5,\"\n6,1,2,5.00,\"",
        ] {
            assert!(why(from_csv(text)).starts_with("line 2"), "{text}");
        }
    }

    #[test]
    fn a_reference_is_kept_as_written() {
        let rows = with_references(&["\"a\r\nb\rc\"", "\"a \"\"b\"\"\"", "5\" wide", "\"\""]);
        let read = transfers(rows);
        let expected = ["a\r\nb\rc", "a \"b\"", "5\" wide", ""];
        assert_eq!(Vec::from_iter(read.iter().map(|it| it.memo.reference())), expected);
    }

    #[test]
    fn lines_are_counted_however_they_end() {
        let numbers =
            |rows: Result<Vec<Row>>| Vec::from_iter(rows.unwrap().iter().map(|it| it.line));
        let csv = ["id,legs,reference", "", "1,1:-5 2:5,\"a", "b\"", "", "", "2,1:-5 2:5,", ""];
        let object = r#"{"id":1,"legs":[[1,-5],[2,5]]}"#;
        for end in ["\n", "\r\n", "\r"] {
            assert_eq!(numbers(from_csv(&csv.join(end))), [3, 7], "{end:?}");
            assert_eq!(numbers(from_json_lines(&[object, "", object].join(end))), [1, 3]);
        }
    }

    #[test]
    fn one_id_has_one_content() {
        let repeats = |rows| count_repeats(&from_csv(&format!("id,legs\n{rows}"))?);
        assert_eq!(repeats("7,1:-5 2:5\n7,2:5 1:-5\n7,3:-5 2:5").unwrap(), 1);
        assert!(why(repeats("7,1:-5 22:5\n7,1:-5 2:5")).starts_with("line 3"));
    }

    #[test]
    fn a_row_that_could_be_misread_is_refused_with_its_line() {
        for row in
            ["2,1,2,5.00", "2,1,2,\"1,000\"", "2,1,2,-5", "1.7E+18,1,2,5", ",1,2,5", "2,1,1,5"]
        {
            let why = why(from_csv(&format!("id,from,to,amount\r\n1,1,2,5\r\n{row}\r\n")));
            assert!(why.starts_with("line 3"), "{row}: {why}");
        }
        assert!(why(from_csv("id,from,to,amount\n1,1,2,1,000")).starts_with("line 2"));
        for row in ["1;1;2;1,000", "1;1;2;1.000", "1;1;2", "1,1,2,5"] {
            let why = why(from_csv(&format!("id;from;to;amount\n{row}")));
            assert!(why.starts_with("line 2"), "{row}: {why}");
        }
        for header in ["id|from|to|amount", "id,from,to,amount,curency", "1,1,2,5", "id,legs,legs"]
        {
            assert!(why(from_csv(header)).starts_with("line 1"), "{header}");
        }
        for line in
            [r#"{"id":1e3,"legs":[[1,-5],[2,5]]}"#, r#"{"op":"read","id":1,"legs":[]}"#, "id"]
        {
            assert!(why(from_json_lines(line)).starts_with("line 1"), "{line}");
        }
    }
}
