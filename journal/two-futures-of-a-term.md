# A restored leader logs a second entry for one place

This is open.

**How it shows.** A leader's machine is put back to a snapshot of its memory. Until its clock notices, it still leads its old term, and logs what was under way. Those entries have the index and term of others,
which it committed in the undone time. Raft takes two such entries for the same.

- Usually its peers have elected another leader. It then applies its own entry in place of theirs. If that displaces a transfer, the next entries do not fit, and it goes into quarantine at once.
  Otherwise only the digests catch it, and it may answer wrongly for some seconds.
- A follower that missed the first entry takes the second, either at once or after the restored node has been elected again. Two replicas of three then lack a confirmed transfer, and outvote the one that has it.

**The cause.** A leader cannot know that it has been restored before some message tells it. And its recovery compares logs only by their last index and term.

**What a fix needs.** The leader cannot simply drop its uncommitted entries when it notices. A freeze looks the same, and a follower may have committed them by the shortcut, counting on that copy. So:

1. A report must carry a checksum of the reporter's last entries. A replica that finds another content under its own index and term must not rejoin, and the one that led the term must go into quarantine.
2. A replica that led a term must compare its uncommitted entries with the next leader's before it applies them.
3. A follower must take no entries from a frame that is suddenly over 100 ms later than the link's others, until the sender has answered a challenge in the present. That will cost a round trip after each stall of a link.

**Until then,** take snapshots of a machine only while its node is stopped, or restore only its disk.

**The tests** are `known_bug_a_follower_takes_a_restored_leaders_second_entry` and `known_bug_a_restored_leader_is_elected_again_with_its_second_entry` in `sim/tests/membership/second_futures.rs`.
