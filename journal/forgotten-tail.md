# A former leader forgot a confirmed transfer

**How it showed.** In seed 11036306 a leader confirmed a transfer that one of its two followers missed, and rebooted. The other follower then came back on an old disk. The group went on without the transfer,
although only one disk was bad and the leader's still had it.

**The cause.** A leader's last entries, its *tail*, may be [second ones that it logged after a restore](two-futures-of-a-term.md). So when it recovers it compares them with its peers'.
If a peer had them only in a checkpoint there was nothing to compare, and it forgot them to be safe. That made a good disk as bad as an old one, without counting against the limit. The rule came with the mend for restores.

**The fix.** Such a tail is *overtaken*. The replica keeps it, reports it, and goes on recovering, so it neither votes nor takes entries. It forgets the tail once enough others have saved as much that those without it are no majority
(`behind_our_tail` in `engine/src/replica/rejoin.rs`), or when a leader vouches for it. The others need no vote of its to get there. If the peer restarts, the two compare again, and a peer that has lost the entries no longer holds it up.
A release leaves the tail in place, since it says that the disk is good.

**Four holes in the first fix,** each with a story:

- A write-off kept the tail too, but it says nothing of that disk. A restored leader's second entries then replaced a confirmed transfer. Now a write-off drops the tail, or is refused if the others are a majority and too few of them have it yet (`give_up_tail`).
- A voter counted as caught up while its entries were only in memory. A report now says how much is saved.
- A peer that was emptied after its report still overtook the tail, so the leader waited for voters that nobody could fill.
- A peer whose log began *beyond* the tail did not overtake it. A voter that had caught up since its own report could then lead, and build on the second entries. That hole was older.

**The cost.** The former leader rejoins later, when the voter that was behind has caught up. If that voter dies first, has no clock or cannot write, the group waits for it or for `release`, and `status` names it.

**The tests** are `a_former_leader_keeps_its_tail_while_only_one_peer_has_it` and the others with a tail that follow it, in `sim/tests/membership/second_entries.rs`.
`models/tail.pml` finds the loss with `FORGETS_ON_ONE_WORD` or `COUNTS_THE_UNSAVED`, and with `KEEPS_THE_TAIL` shows why the tail cannot simply be kept.
