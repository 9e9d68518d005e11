//! A long history is written with its old pins, tokens, revocations and authors folded into short lines.
//!
//! A file must fit one message, and those lists grow for as long as the cluster lives. Nothing is left out, since an
//! old disk may ask about any earlier epoch. So digests and signatures do not change.

use std::collections::BTreeMap;
use std::fmt::Write;

use serde::{Deserialize, Serialize};

use crate::{Author, ClusterFile, Grant, Pin, Revocation, Role, Wallets};

/// So many of the newest of each list stay as tables.
const UNFOLDED: usize = 256;
/// Fewer tokens do, if they have more ranges of wallets than this among them.
const UNFOLDED_RANGES: usize = 3_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Folded {
    /// Lines of `EPOCH GROUP:NODE[+EXTRA_LOAD]...`.
    pins: String,
    /// Lines of `EPOCH TOKEN`.
    authors: String,
    /// Lines of `EPOCH NAME ROLE SHA256 [expires=SECONDS] [debits=WALLETS] [owners=WALLETS] [reads=WALLETS] [privileged]`.
    tokens: String,
    /// Lines of `EPOCH PLACE` for the token at that place among all, from 0, and of `EPOCH @NODE`.
    revocations: String,
}

fn lists_of(grant: &Grant) -> [(&'static str, &[Wallets]); 3] {
    let [debits, reads] = [&grant.debits, &grant.reads].map(|it| it.as_deref().unwrap_or_default());
    [("debits", debits), ("owners", &grant.owners), ("reads", reads)]
}

fn line_of(grant: &Grant) -> String {
    let Grant { epoch, name, role, sha256, expires, privileged, debits: _, owners: _, reads: _ } =
        grant;
    let mut line = format!("{epoch} {name} {role} {sha256}");
    line.extend(expires.map(|it| format!(" expires={it}")));
    for (key, list) in lists_of(grant).into_iter().filter(|it| !it.1.is_empty()) {
        let _ = write!(
            line,
            " {key}={}",
            Vec::from_iter(list.iter().map(Wallets::to_string)).join(",")
        );
    }
    line + if *privileged { " privileged\n" } else { "\n" }
}

fn grant_in(line: &str) -> Option<Grant> {
    let mut words = line.split_ascii_whitespace();
    let (epoch, name, role) = (words.next()?.parse().ok()?, words.next()?, words.next()?);
    let mut grant = Grant {
        epoch,
        name: name.to_owned(),
        role: Role::NAMED.into_iter().find(|it| it.name() == role)?,
        sha256: words.next()?.to_owned(),
        expires: None,
        debits: None,
        owners: Vec::new(),
        reads: None,
        privileged: false,
    };
    let wallets =
        |list: &str| list.split(',').map(|it| it.parse().ok()).collect::<Option<Vec<_>>>();
    for word in words {
        match word.split_once('=') {
            Some(("expires", seconds)) => grant.expires = Some(seconds.parse().ok()?),
            Some(("debits", list)) => grant.debits = Some(wallets(list)?),
            Some(("owners", list)) => grant.owners = wallets(list)?,
            Some(("reads", list)) => grant.reads = Some(wallets(list)?),
            None if word == "privileged" => grant.privileged = true,
            _ => return None,
        }
    }
    Some(grant)
}

impl Folded {
    fn pins(&self) -> Option<Vec<Pin>> {
        let mut pins = Vec::new();
        for line in self.pins.lines() {
            let mut words = line.split_ascii_whitespace();
            let epoch = words.next()?.parse().ok()?;
            for word in words {
                let (group, rest) = word.split_once(':')?;
                let (node, extra_load) = rest.split_once('+').unwrap_or((rest, "0"));
                let (group, extra_load) = (group.parse().ok()?, extra_load.parse().ok()?);
                pins.push(Pin { epoch, group, node: node.to_owned(), extra_load });
            }
        }
        Some(pins)
    }

    fn authors(&self) -> Option<Vec<Author>> {
        let author = |line: &str| {
            let (epoch, token) = line.split_once(' ')?;
            Some(Author { epoch: epoch.parse().ok()?, token: token.to_owned() })
        };
        self.authors.lines().map(author).collect()
    }

    fn revocations(&self, tokens: &[Grant]) -> Option<Vec<Revocation>> {
        let revocation = |line: &str| {
            let (epoch, what) = line.split_once(' ')?;
            let revoked = match what.strip_prefix('@') {
                Some(node) => Revocation::of_node(node),
                None => Revocation::of_token(&tokens.get(what.parse::<usize>().ok()?)?.name),
            };
            Some(Revocation { epoch: epoch.parse().ok()?, ..revoked })
        };
        self.revocations.lines().map(revocation).collect()
    }
}

impl ClusterFile {
    /// `None` if the history is short.
    pub(crate) fn fold(&self) -> Option<Self> {
        let lengths = [self.pins.len(), self.authors.len(), self.revocations.len()];
        let [pins, authors, revocations] = lengths.map(|it| it.saturating_sub(UNFOLDED));
        let ranges = self.tokens.iter().rev().take(UNFOLDED).scan(0, |sum, grant| {
            *sum += lists_of(grant).iter().map(|it| it.1.len()).sum::<usize>();
            Some(*sum)
        });
        let tokens = self.tokens.len() - ranges.take_while(|&it| it <= UNFOLDED_RANGES).count();
        (pins + authors + revocations + tokens > 0).then_some(())?;
        let (mut file, mut folded) = (self.clone(), Folded::default());
        for epoch in self.pins[..pins].chunk_by(|a, b| a.epoch == b.epoch) {
            let word = |Pin { group, node, extra_load, .. }: &Pin| match extra_load {
                0 => format!(" {group}:{node}"),
                _ => format!(" {group}:{node}+{extra_load}"),
            };
            let words: String = epoch.iter().map(word).collect();
            let _ = writeln!(folded.pins, "{}{words}", epoch[0].epoch);
        }
        for Author { epoch, token } in file.authors.drain(..authors) {
            let _ = writeln!(folded.authors, "{epoch} {token}");
        }
        let places: BTreeMap<_, _> = self.tokens.iter().map(|it| &it.name).zip(0..).collect();
        for Revocation { epoch, token, node } in file.revocations.drain(..revocations) {
            let _ = match token {
                Some(token) => writeln!(folded.revocations, "{epoch} {}", places.get(&token)?),
                None => writeln!(folded.revocations, "{epoch} @{}", node?),
            };
        }
        folded.tokens = file.tokens.drain(..tokens).map(|it| line_of(&it)).collect();
        file.pins.drain(..pins);
        Some(Self { folded: vec![folded], ..file })
    }

    pub(crate) fn unfold(&mut self) -> Result<(), String> {
        let problem = "its [[folded]] epochs have been edited";
        match &std::mem::take(&mut self.folded)[..] {
            [] => {}
            [folded] => {
                self.pins.splice(..0, folded.pins().ok_or(problem)?);
                self.authors.splice(..0, folded.authors().ok_or(problem)?);
                let tokens: Option<Vec<_>> = folded.tokens.lines().map(grant_in).collect();
                self.tokens.splice(..0, tokens.ok_or(problem)?);
                self.revocations.splice(..0, folded.revocations(&self.tokens).ok_or(problem)?);
            }
            _ => return Err(problem.into()),
        }
        Ok(())
    }
}
