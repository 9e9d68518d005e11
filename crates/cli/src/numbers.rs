//! Lists of numbers on the command line, such as `1,5,20-30`.
//!
//! A comma also groups thousands, so `1-1,500` may be 1,500 wallets or two. A word that can be read
//! both ways is refused.

use std::ops::RangeInclusive;
use std::str::FromStr;

const AMBIGUOUS: &str = "this may be one number with its thousands set apart, or several. Write \
    numbers without separators, and give each as an argument of its own";

/// The items of one argument.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct List<T>(Vec<T>);

/// The items of all the arguments, in order.
pub fn all<T: Clone>(lists: &[List<T>]) -> Vec<T> {
    lists.iter().flat_map(|list| list.0.iter().cloned()).collect()
}

pub fn numbers<T: FromStr>(word: &str) -> Result<List<T>, &'static str> {
    list(word, |item| item.parse().map_err(|_| "write whole numbers, such as 1 2 3"))
}

pub fn ranges(word: &str) -> Result<List<RangeInclusive<u64>>, &'static str> {
    list(word, |item| range(item, |end| end.parse().ok()).ok_or("write a number, or FIRST-LAST"))
}

/// Numbers and names.
pub fn wallets(word: &str) -> Result<List<u64>, String> {
    if !word.contains('@') {
        return Ok(numbers(word)?);
    }
    word.split(',').map(crate::wallet_words::wallet).collect::<Result<_, _>>().map(List)
}

/// Ranges and names.
pub fn wallet_ranges(word: &str) -> Result<List<RangeInclusive<u64>>, String> {
    if !word.contains('@') {
        return Ok(ranges(word)?);
    }
    let item = |item: &str| match item.starts_with('@') {
        true => crate::wallet_words::wallet(item).map(|it| it..=it),
        false => Ok(ranges(item)?.0.remove(0)),
    };
    word.split(',').map(item).collect::<Result<_, _>>().map(List)
}

fn list<T>(
    word: &str,
    item: impl Fn(&str) -> Result<T, &'static str>,
) -> Result<List<T>, &'static str> {
    // As in `1 000`, or `1,00,000`.
    let has_stray_zeros = word.split([',', '-']).any(|part| matches!(part, "00" | "000"));
    if has_stray_zeros || word.contains(',') && range(word, grouped).is_some() {
        return Err(AMBIGUOUS);
    }
    word.split(',').map(item).collect::<Result<_, _>>().map(List)
}

fn range(text: &str, number: impl Fn(&str) -> Option<u64>) -> Option<RangeInclusive<u64>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    Some(number(first)?..=number(last)?).filter(|range| !range.is_empty())
}

/// A number that may have commas between its thousands.
fn grouped(text: &str) -> Option<u64> {
    let is_grouped = text.split_once(',').is_none_or(|(head, rest)| {
        (1..=3).contains(&head.len()) && rest.split(',').all(|group| group.len() == 3)
    });
    text.replace(',', "").parse().ok().filter(|_| is_grouped)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_word_that_may_be_one_grouped_number_is_refused() {
        for word in
            ["900-901,234", "1,234", "1-1,000", "1,500-2,500", "1,234,567", "000", "1,000,5"]
        {
            assert_eq!(ranges(word), Err(AMBIGUOUS), "{word}");
        }
        assert_eq!(numbers::<u32>("12,345"), Err(AMBIGUOUS));
    }

    #[test]
    fn a_word_with_one_reading_is_a_list() {
        assert_eq!(numbers("1,2,300"), Ok(List(vec![1, 2, 300])));
        assert_eq!(numbers("1000,200"), Ok(List(vec![1000, 200])));
        assert_eq!(ranges("0,1-100,200-300"), Ok(List(vec![0..=0, 1..=100, 200..=300])));
        assert!(ranges("5-1").is_err() && ranges("1,,2").is_err());
    }
}
