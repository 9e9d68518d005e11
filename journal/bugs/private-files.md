# Every local user could read the ledger

**How it showed.** Under the usual umask of 022, the log and the runs could be read by all. Only the systemd units set a stricter one.

**The cause.** The store left the modes of its files to the umask.

**The fix.** It makes files with mode 0600 and folders with 0700. A data folder that an operator has made keeps its mode, but the store's folders inside it are closed.

**The cost.** A backup must run as the node's user, or as root.

**The test** is `only_its_owner_may_read_the_ledger` in `crates/store/tests/store/keeping.rs`.
