# A former leader forgot a confirmed transfer

**How it showed.** In seed 11036306 a leader confirmed a transfer that one of its two followers missed, and rebooted. The other follower then came back on an old disk. The group went on without the transfer,
although only one disk was bad and the leader's still had it.

**The cause.** A leader's last entries, its *tail*, may be [second ones that it logged after a restore](two-futures-of-a-term.md). So when it recovers it compares them with its peers'.
If a peer had them only in a checkpoint there was nothing to compare, and it forgot them to be safe. That made a good disk as bad as an old one, without counting against the limit. The rule came with the mend for restores.

**The first fix** called such a tail *overtaken*. The replica kept it and went on recovering until enough others had saved as much. That needed rules for write-offs, for entries that were only in memory, and for a peer that was emptied.
It still [stopped a group](two-former-leaders.md) and [lost transfers](tail-between-write-offs.md), and is gone.

**The fix** is that [a checkpoint can be compared too](checkpoint-within-a-tail.md). A tail is forgotten unseen only when the others have committed a later entry without its owner.

**The tests** are `a_former_leader_keeps_its_tail_while_only_one_peer_has_it` and the others with a tail that follow it, in `sim/tests/membership/second_entries.rs`.
`models/tail.pml` finds the loss with `FORGETS_ON_ONE_WORD`, and with `KEEPS_THE_TAIL` shows why the tail cannot simply be kept.
