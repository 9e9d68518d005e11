# A wrong counter kept a mark alive for longer than a release waits

**How it showed.** In the simulator a mark proved a start after 515 s without a process, and another after twenty minutes. A folder that has moved is [released after a wait](../reviews-of-replication.md#eighth-round), then of 510 s, on the ground that its old mark has expired.
This run has one old disk and one wrong counter, and so is within the assumptions:

1. C is cut off. B's process ends, and that machine's counter stands still. B's folder starts on another machine, and is released after the wait.
2. A and B confirm a transfer, and both go down.
3. B's first machine starts the copy that it still has. While it hears no masters, its counter runs fast until it has made up the loss.
4. Its first time shows no break, so its mark proves it. B and C, who both lack the transfer, elect a second leader for A's term.

**The cause.** A mark's age was read from the counter, once, at the start. A counter that loses time while the node is down shows no break if it gains as much:

- before the end, while its clock hears no masters. The mark's last moment is then ahead, by at most the 50 s for which a clock serves unchecked;
- or after the start, before the first reading of the time, in one jump or by running fast.

**The fix.** A release after a move waits for 560 s (`node/src/moved.rs`). Each of those seconds must pass in the masters' time too, or a fast counter on the new machine would cut the wait short.
And a mark goes on ageing until the start has told the time (`store/src/mark.rs`). Only then is the counter known to have kept up, so only then is the age known.
When it expires, its era ends. A first mend counted only the counter's gaps after the start, and left the run above.

**What it costs.** That release comes 50 s later, and later still if the masters are silent meanwhile, or are polled less often than every 5 s. A restart must tell the time within 500 s of when the last process did, so one that was down for eight minutes has 20 s for that. Otherwise its replicas recover, and beside a dead voter they wait for it or for `release`.
That is so even if they had rejoined meanwhile, without a time.

**What else was tried.** To spare those, the expiry was called off once no replica waited for backers. The stories passed. But a replica that has given up its proof may have yet to save that, and the next start would prove it again. So that was taken out.

## What is left

That cost falls short of [a promise](../../docs/promises.md#one-sick-node-or-link): beside a dead voter, a restart within eight minutes should cost only 2 s once the process can tell the time.
If the masters are silent until the mark has expired, the group waits for that voter or for `release`, even after they are back. In a cluster of three the clocks wait with it. The node reads the same counter and the same times as in the run above, so the wait stays.
`known_bug_a_restart_that_hears_no_master_for_long_waits_for_a_dead_voter` shows it, and the test after it that either ends the wait.

By reading, the wait after a move is still cut short if the new machine's counter runs fast while the sources step forward again and again. Each step takes up to 5 s off it, and 10 s are to spare.

**The tests** are in `sim/tests/membership/old_marks.rs` and in `moved.rs`. The run above is `the_machine_that_a_released_folder_has_left_loses_no_transfer`. `models/moved.pml` has no wrong counters, and is unchanged.
