# A log without its newest file passed for a power cut

**Found by** an independent reading of the store.

**How it showed.** With that file deleted, the store opened with all its replicas, less up to 64 MiB of what they had saved. Under `--trust-disks` they would vote as if they had lost nothing.

**Cause.** Each file says how long the one before it is, but nothing said that a later one exists.

**Fix.** From format 27 an empty file `newest-N` is renamed after a new file's first write is synced, and before that write is reported. A log that ends below N is damaged.
A file that loses only its end still looks like a power cut, since to tell would take a second sync for every write.

**Test.** `a_log_without_its_newest_file_is_damaged` failed before.

**Cost,** reasoned and not measured. One more sync of the folder for each file of the log.
