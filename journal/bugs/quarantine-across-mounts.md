# A damaged log on a mount of its own kept the node from starting

**Found by** an independent reading of the store.

**How it showed.** With `log/` or `books/` as a mount point, every start after damage to the log failed with "Device or resource busy".

**Cause.** Quarantine renamed those folders, and a damaged replica's runs.

**Fix.** What cannot be renamed is copied file by file, and synced before the original goes. A crash midway leaves a draft that the next start completes.

**Test.** `a_damaged_log_goes_into_quarantine_from_another_file_system` failed before. It imitates the mounts, and no real one was tried.

**Cost.** The data folder's own file system needs room for the copies.
