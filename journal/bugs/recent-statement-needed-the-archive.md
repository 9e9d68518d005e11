# A statement of the last second waited for the archive

**Found by** an independent test of the archive, on real processes.

**How it showed.** With the store away, neither `statement --newest 1` nor a newest-first statement of a recent period answered.

**Cause.** There were two. The thread that pages a read in knew nothing of the lines in memory, so it looked for a full page in the runs. And a newest-first scan had no lower bound: the node dropped the older lines afterwards.

**Fix.** That thread starts with the lines from memory. From format 27 the scan carries its period's start. The base also tells which wallets have no archived posting, and their reads skip the archive.

**Test.** `a_statement_of_recent_lines_needs_no_object_store` failed before.

**Cost,** not measured. In a book with stubs, the lane walks a newest-first page's lines in memory twice.
