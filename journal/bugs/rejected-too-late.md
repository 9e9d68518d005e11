# A transfer that was sent again and again was always rejected too late

**How it showed.** In a seed in which every sync took 660 ms, a transfer to a wallet that did not exist got only `unknown` for 30 s. No answer was wrong.

**The cause.** A rejection is no outcome, since the wallet may yet be opened. So each copy of the request that had come meanwhile got a try of its own, oldest first, and each took 2 s.
Copies came faster than that. Soon every try was for a caller that had left.

**The fix.** After a rejection the newest copy goes first (`reply` in `crates/engine/src/leader/transfers.rs`). Copies can arrive in any order, so no promise rests on theirs.
That alone left the older copies to end as `unknown`, and a client with one such try cannot pass a rejection on. One seed in 1,000 with a lasting fault failed so.

So a rejection now also answers each copy with the same content that was waiting before the try began, and has no later stamp (`speaks_for`). A copy that came later may have been sent after the wallet was opened, so it gets the next try.
Each is logged as rejected, in one entry, so that none takes effect if it reaches the leader again.

**What it costs.** Up to 16 more records in that entry, of a kind that there already was.

**What it does not change.** A copy waits for the try under way and then for its own, and a request ends as `unknown` after 5 s. A try takes two syncs, or up to four on disks that are busy with other work.
On a quiet cluster every copy was rejected with syncs of 1.2 s, and with 1.5 s about two in three were.

**The tests** are `every_copy_of_an_invalid_transfer_is_rejected_on_slow_disks` and the three after it, in `crates/sim/tests/slow_disks.rs`. The first of them sends a copy again if its front refuses it for a `slow_leader`, as it does one in ten on such disks.

The clients [needed a fix of their own](rejection-of-an-older-try.md) to pass such a rejection on.
