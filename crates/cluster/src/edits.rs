//! Settings and addresses that an epoch changes, so that every host gets them with no file copied.
//!
//! The history has each edit, and a copy of the file applies it once, as it takes that epoch.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::layout::bind_for;
use crate::{Address, ClusterFile, Settings, Source};

/// The settings that an epoch may change. Those that switch a defence off are only in each host's own file.
pub const SETTINGS: [&str; 7] = [
    "clock_poll_ms",
    "commit_wait",
    "heal_after_s",
    "liars",
    "restores",
    "time_floor_s",
    "trust_disks",
];
const WORD_BYTES_MAX: usize = 300;

/// `KEY=VALUE`. The key is one of [`SETTINGS`], or a node's or master's name and `.host`, `.port` or `.follows`.
/// A few more say where replicas go: see `places`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Edit {
    #[serde(default)]
    pub epoch: u32,
    pub key: String,
    pub value: String,
}

impl FromStr for Edit {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (key, value) = text.split_once('=').ok_or("write KEY=VALUE")?;
        Ok(Self { epoch: 0, key: key.trim().to_owned(), value: value.trim().to_owned() })
    }
}

impl fmt::Display for Edit {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}={}", self.key, self.value)
    }
}

impl Settings {
    fn table(&self) -> toml::Table {
        toml::Table::try_from(self).expect("settings are a table")
    }

    /// Those of [`SETTINGS`] on which all hosts should agree, as `KEY=VALUE`. A default that the file leaves out is left out.
    pub fn shared(&self) -> Vec<String> {
        let is_shared = |key: &str| SETTINGS.contains(&key) && key != "restores";
        let shared = self.table().into_iter().filter(|it| is_shared(&it.0));
        shared.map(|(key, value)| format!("{key}={value}").replace('"', "")).collect()
    }

    fn with(&self, key: &str, value: &str) -> Result<Self, String> {
        if !SETTINGS.contains(&key) {
            return Err(format!(
                "the keys are {}, and NAME.host, NAME.port, NAME.follows and NAME.zone",
                SETTINGS.join(", ")
            ));
        }
        let mut table = self.table();
        table.insert(key.to_owned(), value.parse().unwrap_or_else(|_| value.into()));
        table.try_into().map_err(|error: toml::de::Error| error.message().to_owned())
    }
}

impl ClusterFile {
    pub(crate) fn apply_edit(
        &mut self,
        edit @ Edit { key, value, .. }: &Edit,
    ) -> Result<(), String> {
        if edit.stays_in_the_history() {
            return Ok(());
        }
        let Some((name, property)) = key.rsplit_once('.') else {
            self.settings = self.settings.with(key, value)?;
            return Ok(());
        };
        let node = self.nodes.iter_mut().find(|it| it.name == name);
        let (mut addresses, bind, source) = match node {
            Some(it) => {
                let addresses = vec![&mut it.api, &mut it.peer, &mut it.http, &mut it.control];
                (addresses, &mut it.bind, &mut it.source)
            }
            None => {
                let it = self.masters.iter_mut().find(|it| it.name == name);
                let it = it.ok_or_else(|| format!("there is no node or master `{name}`"))?;
                let addresses = [&mut it.address].into_iter().chain(&mut it.control).collect();
                (addresses, &mut it.bind, &mut it.source)
            }
        };
        match property {
            "host" => {
                Address::from_str(&Address::new(value, 1).to_string())?;
                addresses.iter_mut().for_each(|it| it.host.clone_from(value));
                *bind = bind.or(bind_for(value));
            }
            "port" => {
                let fits = |it: &u16| *it > 0 && it.checked_add(addresses.len() as u16).is_some();
                let first = value.parse().ok().filter(fits).ok_or("that is no port")?;
                (first..).zip(addresses).for_each(|(port, it)| it.port = port);
            }
            "follows" => *source = Some(Source::ntp_server(value)?),
            _ => return Err(format!("`{property}` is not one of host, port, follows and zone")),
        }
        self.derive_masters();
        Ok(())
    }

    pub(crate) fn edits_until(&self, epoch: u32) -> impl Iterator<Item = &Edit> {
        self.edits.iter().filter(move |it| it.epoch <= epoch)
    }

    pub(crate) fn check_edits(&self) -> Result<(), String> {
        let is_word = |it: &str| {
            (1..=WORD_BYTES_MAX).contains(&it.len())
                && it.bytes().all(|byte| byte.is_ascii_graphic() && byte != b'=')
        };
        let is_sound = |it: &Edit| it.epoch <= self.epoch && is_word(&it.key) && is_word(&it.value);
        let are_sound =
            self.edits.is_sorted_by_key(|it| it.epoch) && self.edits.iter().all(is_sound);
        let problem = "its [[edits]] must each have a key and a value of one word, for one of its epochs, in order";
        are_sound.then_some(()).ok_or_else(|| problem.into())
    }
}
