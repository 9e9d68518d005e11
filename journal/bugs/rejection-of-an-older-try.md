# On slow disks the clients never passed a rejection on

**How it showed.** In seed 15417802 every sync took 715 ms, and a transfer to a wallet that did not exist had no final answer for 30 s. The nodes rejected it again and again, and the client said `unknown`. No answer was wrong.

**The cause.** The pipeline gives a live node about 1 s, and then sends another copy. A rejection took 1.5 s or more, so it came for a try that was no longer the newest.
The pipeline did nothing with such a failure, and the copies went on until the deadline. The newest was then still open, so it rightly said `unknown`.
The Python client cancelled its first try after 1 s, and so could never rule it out. [An earlier mend](rejected-too-late.md) made the leader answer the copies in time, but its tests ask nodes directly.

**The fix.** The first rejection of any try ends the sending (`rejected` in `crates/client/src/pipeline/dispatch/retries.rs`). It is passed on when all the open tries are ruled out.
It must not be sooner: the wallet may be opened meanwhile, and an open copy then takes effect. A lost try is never ruled out, so the wait is short, and ends in `unknown`.
A short deadline leaves no time for a second copy's answer. So a slow rejection also teaches the pipeline to wait longer before it sends one, as a slow outcome does. It [must not teach it](slow-answer-slows-a-failover.md) to bear more silence.

The Python client keeps the calls of a write open until it has ended, and looks at how each came out. That alone let its copies go on, so now that one has been rejected it waits for the newest while its node is alive.
That in turn let two nodes that were cut off hold a call for 5 s each, which is its whole deadline. So here too no copy follows a rejection.
The Rust client's single calls needed nothing: its transfers use the pipeline, and an opening has no second copy while its node is alive.

**The cost.** After a lost try, `unknown` for an invalid transfer comes about 0.1 s later. If the pipeline's rejected try was not its newest, it takes up to three times as long as that rejection did, within the deadline.
A slow Python write has a few calls open at once. After a rejection it stays with a node that is cut off until that node gives up, which takes 5 s, or until a shorter deadline.
If that try is lost the call ends as `unknown`, though another copy might have found the wallet opened.
After a slow rejection the pipeline stays up to 4 s longer with such a node too.

**What it does not change.** A deadline that is shorter than one of the leader's tries ends as `unknown`, since no node rejects the transfer within it. With such disks 2 s can be too short.
The Python client does not learn to wait longer, so its deadline must cover its second copy too: 3 s was always too short.
On real processes with syncs of 715 or 900 ms, about half of the calls of either client still ended as `unknown`, and must be sent again. In those that were traced, the first try was still open, or its node had given it up after 5 s.

**The tests** are `copies_on_slow_disks_do_not_hide_a_rejection` in `crates/sim/tests/real_clients.rs`, `a_rejection_of_any_try_is_passed_on_only_when_the_others_are_ruled_out` and `a_transfer_is_unknown_just_when_a_copy_has_not_been_ruled_out` in the pipeline's own, and Python's `test_a_slow_try_leaves_doubt_unless_it_is_ruled_out_too`, `test_newer_copies_do_not_hide_a_rejection_for_ever` and `test_a_rejection_of_an_older_try_ends_the_sending`.
