# A cluster file could have any epoch

**How it showed.** A running cluster was offered its own file with `epoch = 4294967295`, and every node took it. `meridian drain` then panicked on an overflow, and so did a node that was asked to vote on a change. That was a test build.
By reading, a release build wraps to epoch 0, so that no change can ever be made again. And a retired survivor's lane walks through every epoch since it was dropped (`has_spread_since`), which for a serial number such as `2027010201` is billions of steps each time.

**The cause.** An epoch may be made by hand, nothing bounded it, and nodes and masters never go back to a lower one.

**The fix.** A file whose epoch is over a million is faulty, so it is neither followed nor passed on.
A file of exactly that epoch could then never be changed. So the limit is one higher for each node, retirement, survivor and pin in the file, and every change adds one of those.

**What it costs.** A cluster can be changed a million times. Each change adds to the file, which outgrows a message of 4 MiB long before that.

**The tests** are `an_epoch_that_no_run_of_changes_reaches_is_refused` and `a_file_with_the_highest_epoch_that_it_may_have_can_still_be_changed`, in `crates/cluster/tests/file.rs`.
