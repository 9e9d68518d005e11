# On slow disks the client never passes a rejection on

This is not mended.

**How it showed.** In seed 15417802 every sync took 715 ms, and a transfer to a wallet that did not exist had no final answer for 30 s. The nodes rejected it again and again, and the client said `unknown`. No answer was wrong.

**The cause.** The pipeline gives a live node about 1 s, and then sends another copy. A rejection took 1.5 s or more, so it came for a try that was no longer the newest.
`retry` in `crates/client/src/pipeline/dispatch/retries.rs` does nothing with such a failure, and the copies go on until the deadline. The newest is then still open, so the client rightly says `unknown`.
The seed's deadline was about 2 s, but the default of 10 s ends the same way. A valid transfer is confirmed, since any copy's outcome ends the request.

[An earlier mend](rejected-too-late.md) made the leader answer the copies in time. Its tests ask nodes directly, so they do not see this.

**The fix to try.** Once any try has been rejected, send no more copies and wait for the open ones. Pass the rejection on when all are ruled out. It must not be passed on sooner: the wallet may be opened meanwhile, and an open copy then takes effect.
A deadline that is shorter than two of the leader's tries would still end as `unknown`, as in that seed, unless the client also learned to wait longer before its second copy.

**The test** is `known_bug_copies_on_slow_disks_hide_a_rejection` in `crates/sim/tests/real_clients.rs`.
