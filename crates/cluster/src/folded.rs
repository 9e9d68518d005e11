//! A long history is written with its old pins and authors folded into a line for each epoch.
//!
//! A file must fit one message, and `rebalance` adds pins for as long as the cluster lives. Nothing is left out,
//! since an old disk may ask about any earlier placement. So digests and signatures do not change.

use std::fmt::Write;

use serde::{Deserialize, Serialize};

use crate::{Author, ClusterFile, Pin};

/// So many of the newest pins, and of the newest authors, stay as tables.
const UNFOLDED: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Folded {
    /// Lines of `EPOCH GROUP:NODE[+EXTRA_LOAD]...`.
    pins: String,
    /// Lines of `EPOCH TOKEN`.
    authors: String,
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
}

impl ClusterFile {
    /// `None` if the history is short.
    pub(crate) fn fold(&self) -> Option<Self> {
        let [pins, authors] =
            [self.pins.len(), self.authors.len()].map(|it| it.saturating_sub(UNFOLDED));
        (pins + authors > 0).then_some(())?;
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
            }
            _ => return Err(problem.into()),
        }
        Ok(())
    }
}
