# An auditor could run a node out of memory with audits of many currencies

**How it showed.** A ledger had wallets in 2,000 currencies. An auditor ended 20,000 strong audits of the totals together, on five connections. The node grew from 49 MiB to 6 GiB in a few seconds, where the trial killed it.

**The cause.** Such audits share a scan, and so do not count as long reads. Their one part was taken to be small, and was charged only once it had been encoded. But it has an entry for each currency, and when the scan ended every audit made its own copy before the first was sent.

**The fix.** Every audit is charged for its totals before its last part is made, and is refused if its connection has no room. Those that shared a scan make their parts one at a time [for each token](one-line-for-all-audits.md), and other tasks run in between (`crates/node/src/service/answering.rs`).
The charge alone would not do, since a connection that is closed for its memory frees it only when its own task runs.

The same attack then cost about 340 MiB, and one with all 17,576 currencies on 200 connections about 500.

**What it costs.** One more round of the scheduler for each such audit. A payer's or operator's is now answered from the auditors' thread, as their other long reads are. Latency was not measured.

**The test** is `the_totals_of_many_currencies_are_not_copied_for_all_audits_at_once`, in `crates/cli/tests/cluster/memory.rs`. It measures after one more audit, which must have the same token to be behind the others.
