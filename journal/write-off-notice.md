# A write-off through the API gives no notice

This is open.

**How it shows.** Two replicas that were down together for less than 5 s [back each other](written-off-restart.md), since no write-off can have named both. But only `meridian release` waits for that long.
A program that calls `Admin.Release` sooner, against what that call's comment demands, can write them off. If they are started at once and cannot reach the survivor, they form a second group.

**What was tried.** The wait was moved from the command into the node. The command then read the views too early, before a survivor shows whom it waits for, and had to be repeated.
And a caller with the usual deadline of 3 s got no answer. That was undone.

**What a fix needs.** The node should hold the word back, and the command should first wait until every survivor shows the named nodes as missing.

**The test** is `known_bug_a_write_off_without_notice_lets_the_written_off_back_each_other` in `sim/tests/membership/written_off.rs`.
