# Another replica's run made old ids new

**Found by** an independent test of storage, on real processes.

**How it showed.** An operator replaced one `.run` file by a peer's of the same name and length. The node started, led, and paid resent transfers again until the scrub reached that file.

**Cause.** Replicas often cut a run at the same entry. Their files then differ only in the table and the Bloom filter of identities, because each book hashes with its own key.
The manifest vouches for every table, but a filter's lines have check words of their own. Those covered the run's history and not the key, so the peer's filter passed, and said "not here" of every id.
A stub had the same fault: its checksum covered only the history, and the peer's stub names the peer's filter in the archive. A node's own file from before a rebuild is another book's too.

**Fix.** From format 27 a check word covers the book's key. A line of an earlier format is never believed by itself:

- What is loaded into memory must let through every hash in the run's table of identities.
- A line that is read from the disk later cannot say "not here". The table is asked instead. The file may have changed since the start.

A stub that is only a head is compared with the manifest's checksum when it is opened. Checking one block of each table at the start was rejected, since it misses a file that is replaced in part, or while the node runs.

**Tests.** `another_books_filter_hides_no_decision` takes one sector from a peer, in both formats, with three sizes of memory, before and after the start. `another_books_stub_is_damage` takes a stub. Both failed before the fix.

**Cost,** reasoned and not measured. Runs of format 27 cost nothing. For older runs a start reads about 13 bytes a transfer instead of 2.7, until merges have rewritten them.
If their filters do not fit in memory, a new leader makes two or three reads for each that it made, until it has built its union.
