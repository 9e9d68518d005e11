# After a new authority, an old copy of the cluster file could not catch up

**Who found it.** An independent test of [signed epochs](../signed-epochs.md), which caused it.

**How it showed.** Two nodes of three were replaced, and then the authority. An operator with today's secrets and an older file had commands fail on a healthy cluster.

**The cause.** The file's signatures ended with the old authority, and too few of the old copy's nodes were left to vouch for it.

**The fix.** `cert drop-old-authorities` makes an empty epoch, which the new authority signs. If that gets no majority it says so, and the next change with `ca.key` does the same.

**The test** is `an_old_copy_of_the_file_is_proved_the_newest_after_the_authority_is_replaced`, in `crates/cli/tests/cluster/rotation.rs`.
