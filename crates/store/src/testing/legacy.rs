//! Runs as earlier formats wrote them.

use meridian_engine::Book as _;

use super::watched::{Watched, decision, founded, save};
use crate::Options;

/// An unbound filter of another book with the same history passes its checksums.
#[test]
fn another_books_unbound_filter_hides_no_decision() {
    let decisions = Vec::from_iter((0..1_500).map(|id| decision(id, id as i64, 2)));
    let written = || {
        let folder = founded();
        let (store, mut book) = Watched::new().start(folder.path(), Options::default()).unwrap();
        save(&store, &mut book, &decisions);
        (book.shelf().edition().archive.first_run_unbound(), folder)
    };
    let ((_, other), _) = written();
    for filter_bytes in [0, 1_024, 1 << 20] {
        for (is_foreign, is_running) in [(false, false), (true, false), (true, true)] {
            let ((path, mut bytes), folder) = written();
            let options = || Options { filter_bytes, ..Options::default() };
            let start = || Watched::new().start(folder.path(), options()).unwrap();
            std::fs::write(&path, &bytes).unwrap();
            let running = is_running.then(start);
            if is_foreign {
                // A run ends with its filter.
                *bytes.last_chunk_mut::<512>().unwrap() = *other.last_chunk().unwrap();
                std::fs::write(&path, &bytes).unwrap();
            }
            let (_store, book) = running.unwrap_or_else(start);
            // A book that is damaged from its start is empty, and is never asked.
            if book.damage().is_some() && !is_running {
                assert!(is_foreign);
                continue;
            }
            assert!(decisions.iter().all(|it| book.decision(it.transfer.identity) != Ok(None)));
        }
    }
}
