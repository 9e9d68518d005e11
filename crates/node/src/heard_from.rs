//! The peers that this node has heard from while it was part of a working cluster. None of them may be formatted as a
//! founder again. Their own masters remember that too, but may be lost together with them.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use meridian_model::NodeId;
use meridian_time::Timestamp;

use crate::Node;

/// In the data folder, with a node's number between brackets on each line, so that a torn one names no other node.
const FILE: &str = "heard-from";
const SAVING: Duration = Duration::from_millis(500);

/// What earlier processes have saved.
pub fn read(folder: &Path) -> BTreeSet<NodeId> {
    let bytes = std::fs::read(folder.join(FILE)).unwrap_or_default();
    let parse = |line: &str| line.strip_prefix('[')?.strip_suffix(']')?.parse().ok();
    String::from_utf8_lossy(&bytes).lines().filter_map(parse).collect()
}

fn append<'a>(folder: &Path, peers: impl Iterator<Item = &'a NodeId>) -> io::Result<()> {
    let mut file = File::options().append(true).create(true).open(folder.join(FILE))?;
    file.write_all(String::from_iter(peers.map(|it| format!("\n[{it}]"))).as_bytes())?;
    file.sync_data()?;
    File::open(folder)?.sync_all()
}

impl Node {
    /// Nodes that were all started without being formatted greet each other too, and may still be founders.
    pub(crate) fn heard_from(&self) -> BTreeSet<NodeId> {
        let has_worked = self.mark.past.whole_at > Timestamp::ZERO || self.mark.has_caught_up();
        let lately = has_worked.then(|| self.transport.file_versions.all_greeted());
        &self.heard_earlier | &lately.unwrap_or_default()
    }

    pub(crate) async fn keep_saving_heard_from(self: Arc<Self>) {
        let mut saved = self.heard_earlier.clone();
        loop {
            tokio::time::sleep(SAVING).await;
            let (new, folder) = (&self.heard_from() - &saved, self.folder.clone());
            if !new.is_empty() {
                let save = move || append(&folder, new.iter()).map(|()| new);
                // A disk that is full or sick is reported elsewhere, and tried again.
                let written = tokio::task::spawn_blocking(save).await;
                saved.extend(written.expect("a panic ends the process").unwrap_or_default());
            }
        }
    }
}

#[test]
fn a_torn_line_names_no_node_and_spoils_no_other() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join(FILE), b"\n[7]\n[1").unwrap();
    append(folder.path(), [12, 600].iter()).unwrap();
    assert_eq!(read(folder.path()), [7, 12, 600].into());
}
