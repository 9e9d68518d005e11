# A write-off gave a false reason for its failure

**How it showed.** Two nodes of four were gone for good, and the process of a third had restarted. `release --write-off` failed, and said that some groups "were not released, since a better copy may exist".
They had been released, and had elected a leader. An operator who believed the message would have searched for a copy that did not exist.

**The cause.** A clock that has restarted [serves only once other machines bear it out](two-time-lines.md). Here it could reach only one, and some groups lacked a majority, so it waited and its leaders did not serve.
The command took every group without a serving leader for one that had refused.

**The fix.** If those groups have all elected a leader, the command says so, and names `meridian replace`, which ends the wait. It still exits with 1. The wait itself is a price of the clock's rule, and stays.

**The test** is `a_write_off_says_so_if_its_new_leaders_wait_for_the_time` in `crates/cli/tests/cluster/write_off.rs`. It goes on to replace a node and read the confirmed transfer back.
