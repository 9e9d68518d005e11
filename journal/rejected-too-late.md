# A transfer that was sent again and again was always rejected too late

**How it showed.** In a seed in which every sync took 660 ms, a transfer to a wallet that did not exist got only `unknown` for 30 s. No answer was wrong.

**The cause.** A rejection is no outcome, since the wallet may yet be opened. So each copy of the request that had come meanwhile got a try of its own, oldest first, and each took 2 s.
Copies came faster than that. Soon every try was for a caller that had left.

**The fix.** After a rejection the newest copy goes first (`reply` in `crates/engine/src/leader/transfers.rs`). Copies can arrive in any order, so no promise rests on theirs.

**What it costs.** An older copy waits for as long as newer ones keep coming.

**What is still open.** Those older copies end as `unknown`. The Rust client sends a second copy after 2 s, and while one is unanswered it cannot pass a rejection on. So with tries that slow its caller may still get only `unknown`.
One seed in 1,000 with a lasting fault failed so. `known_bug_every_copy_of_an_invalid_transfer_is_rejected_on_slow_disks` shows it.
One rejection might answer all copies with the same content and an earlier stamp. It would have to be logged for each, so that none takes effect later. That has not been tried.

**The test** is `a_transfer_to_an_unknown_wallet_is_rejected_though_it_is_sent_more_often_than_tried` in `crates/sim/tests/slow_disks.rs`.
