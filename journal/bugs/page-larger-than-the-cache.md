# An audit of a large archived run never ended

**Found by** an independent test of the archive, on real processes.

**How it showed.** With a healthy store, `audit --at` a time within a run of 430 MB made 170,000 fetches in 95 s and gave no answer.

**Cause.** A thread fetched a page's chunks into the cache, and the lane then read them there. This page needed more than the cache holds, so its start was gone before its end had come.

**Fix.** The fetching thread keeps its answers, which are a sum or the lines of each wallet, and the lane uses those. Pinning the chunks was rejected, since one page could pin hundreds of megabytes.
A slow store could still keep a page from ending within its 5 s, so a page that takes over a second is asked for again with a sixteenth of the rows. A fetch that nobody waits for stops.
The same audit now takes 0.6 s and 1,151 fetches.

**Tests.** `a_lane_gets_what_was_fetched_for_it_although_the_chunks_are_gone` failed before. `pages_shrink_while_each_row_is_slow…` covers the sizes. No slow store was tried on real processes.

**Cost.** Up to 64 MiB more of a node's memory.
