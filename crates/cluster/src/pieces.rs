//! Reads TOML of any length in bounded memory.
//!
//! The parser builds the whole document first, which can take 500 times the text's length, and the
//! text may be a caller's. Our files grow only by more `[[tables]]`. So a long one is cut before
//! such a header, and each piece is parsed alone.

use serde::de::DeserializeOwned;
use toml_parser::Source;
use toml_parser::lexer::TokenKind;

/// Two tokens can make a table of over 1 KiB, so a piece takes up to about 30 MiB. It is enough for
/// 2,000 pins or 600 nodes.
const PIECE_TOKENS: usize = 50_000;

/// The first piece is a `T`, and `extend` adds the lists of each later one to it.
pub fn parse<T: DeserializeOwned, Lists: DeserializeOwned>(
    text: &str,
    extend: impl Fn(&mut T, Lists),
) -> Result<T, String> {
    let mut start = piece_length(text)?;
    let mut whole = toml::from_str(&text[..start]).map_err(|error| error.to_string())?;
    while start < text.len() {
        let locate = |problem: String| {
            format!("counting line {} as line 1: {problem}", text[..start].lines().count() + 1)
        };
        let piece = &text[start..][..piece_length(&text[start..]).map_err(locate)?];
        extend(&mut whole, toml::from_str(piece).map_err(|error| locate(error.to_string()))?);
        start += piece.len();
    }
    Ok(whole)
}

/// Only the lexer can tell a header from a line of a string.
fn piece_length(text: &str) -> Result<usize, String> {
    let (mut tokens, mut cut) = (Source::new(text).lex(), None);
    for token in tokens.by_ref().take(PIECE_TOKENS) {
        let end = token.span().end();
        if token.kind() == TokenKind::Newline
            && text[end..].trim_start_matches([' ', '\t']).starts_with("[[")
        {
            cut = Some(end);
        }
    }
    match tokens.next() {
        None => Ok(text.len()),
        Some(_) => cut.ok_or_else(|| {
            format!("a table has over {PIECE_TOKENS} tokens; write a long list as `[[tables]]`")
        }),
    }
}
