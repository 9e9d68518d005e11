# Commands aborted when stderr could not be written

**Who found it.** An independent test of the commands.

**How it showed.** With stderr on a full disk or a closed pipe, commands died of SIGABRT, some in the middle of their work.

**The cause.** The standard `eprintln!` panics if its write fails.

**The fix.** The three crates of the commands use a macro of the same name that ignores the failure, so later uses are covered too.

**The cost.** None.

**The test** is `a_command_that_cannot_write_to_stderr…` in `cli/tests/cluster/truthful.rs`.
