//! What a node does when a peer has proved that its machine was put back to a snapshot.

use std::os::unix::process::CommandExt;
use std::process::Command;

use meridian_store::Store;
use meridian_timekeeper::generation;

use crate::LogOutput;

/// Nothing in the process can be trusted, so another takes its place, with the same id and arguments. It does not
/// leave that to a supervisor, since a host that gives no signal may not have been set up for restores at all.
pub fn start_again(store: &Store) -> ! {
    generation::exit_after(|| {
        tracing::error!(
            "a peer has had messages or entries that this node never sent, so its machine was put back \
             to a snapshot with no signal from the host. Starting again, to recover. Check the setting \
             `restores`: another such restore may lose transfers"
        );
        // Without the record, the next process would only be proved a fork again.
        let recorded = store.restore_record().write_fork_before_exit();
        LogOutput::drain();
        let Err(error) = recorded.and_then(|()| replace_process());
        tracing::error!(%error, "cannot record the restore and start again, so stopping");
        LogOutput::drain();
    })
}

fn replace_process() -> std::io::Result<std::convert::Infallible> {
    let mut arguments = std::env::args_os();
    let name = arguments.next().unwrap_or_default();
    Err(Command::new(std::env::current_exe()?).arg0(name).args(arguments).exec())
}
