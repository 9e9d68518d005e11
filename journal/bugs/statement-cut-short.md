# A statement that was cut short called itself complete

**Who found it.** An independent test of the commands.

**How it showed.** `statement --limit 2` ended with "complete up to" the present. An export that went on from that time skipped the other postings.

**The cause.** The command printed the timestamp of the snapshot, and could not tell whether the limit had left anything out.

**The fix.** It asks for one more line. If that comes, it says that there are more, and `ts` is just below that line.

**The cost.** A script that pinned later pages with `--until` and the first page's `ts` must take that time from `now`.

**The test** is `a_statement_that_its_limit_cuts_short…` in `cli/tests/cluster/truthful.rs`.
