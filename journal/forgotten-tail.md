# A former leader forgot a confirmed transfer

**How it showed.** In seed 11036306 a leader confirmed a transfer that one of its two followers missed, and rebooted. The other follower then came back on an old disk. The group went on without the transfer,
although only one disk was bad and the leader's still had it.

**The cause.** A leader's last entries, its *tail*, may be [second ones that it logged after a restore](two-futures-of-a-term.md). So when it recovers it compares them with its peers'.
If a peer had them only in a checkpoint there was nothing to compare, and it forgot them to be safe. That made a good disk as bad as an old one, without counting against the limit. The rule came with the mend for restores.

**The fix.** Such a tail is *overtaken*. The replica keeps it, reports it, and goes on recovering, so it neither votes nor takes entries. It forgets the tail once enough others have caught up that those without it are no majority
(`behind_our_tail` in `engine/src/replica/rejoin.rs`), or when a leader vouches for it. The others need no vote of its to get there. If the peer restarts, the two compare again, and a peer that has lost the entries no longer holds it up.
A release or a write-off leaves the tail in place, since either says that the disk is good.

**The cost.** The former leader rejoins later, when the voter that was behind has caught up. If that voter dies first, the group waits for it or for `release`, and `status` names it.

**The tests** are `a_former_leader_keeps_its_tail_while_only_one_peer_has_it` and the two that follow it, in `sim/tests/membership/second_entries.rs`.
`models/tail.pml` finds the loss with `FORGETS_ON_ONE_WORD`, and with `KEEPS_THE_TAIL` shows why the tail cannot simply be kept.
