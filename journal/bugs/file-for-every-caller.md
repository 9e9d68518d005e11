# An auditor could run a node out of memory by asking for a long cluster file

**How it showed.** A cluster file was 3 MiB long. An auditor ended 320 calls of `GetClusterFile` together, on 16 connections, and read no answer. The node grew by 988 MiB, where a token may have 512. A shorter file only takes more calls.

**The cause** is that of [the audits' totals](totals-for-every-audit.md). Each answer was charged, and connections were closed. But every call that was ready made its copy before a closed connection could free any.

**The fix.** The copies are made one at a time for each token, with other tasks in between (`crates/node/src/service/answering.rs`). A call whose connection is closed or full is refused before it makes one.

`Status` and `Routes` grow with the groups, but already pass one at a time through the lock of the survey. 16,000 calls of `Status` on 768 groups took 258 MiB.

**What it costs.** One more round of the scheduler for a call that is given the file.

**The test** is `a_long_cluster_file_is_not_copied_for_all_who_ask_at_once`, in `crates/cli/tests/cluster/memory.rs`.
