# A voter with a full disk got no stand-in

**Who found it.** A review of healing.

**How it showed.** A full node is sent no transfers, so its groups ran on two copies however long it stayed full, beside spares with room. One more fault then stopped their transfers and strong reads.

**The cause.** Healing went by silence alone, and a full node answers.

**The fix.** After `heal_after_s` the leader fills a stand-in as a learner. When that has caught up, it drops the full voter and promotes the stand-in. Each step is one that `models/dropping.pml` allows at any time.
To drop first, as for a dead node, would take a vote from a group that may find no spare. The node is taken back only with ample room, or it would come and go at the limit.
Nothing is done while a second voter is short of room, since the whole cluster is then likely to be filling.

**The cost** is a copy of each of the node's groups, and another when it returns. It keeps its files meanwhile.

**On the way.** An independent test killed the stand-in. The full node came back as a learner, and no other stand-in was sought, since it was expected to vote soon. A node that is short of room no longer is.

**The tests** are those that begin with `a_full_voter` in `sim/tests/membership/healing.rs`.

## What is left
If a second voter dies before the stand-in votes, or there is no spare, the group serves no strong read (`known_bug_a_full_voter_that_is_far…`).
Such a read needs a lease in the log, so that the next leader stamps above it. The only majority has the full voter, which cannot save that entry without all that it has missed.
To read with no lease fails on two runs that look alike to the leader. In one the third voter is dead. In the other it is cut off, the leader dies, and the full one restarts with room and elects it. Neither then knows of the read, so only clocks would keep a commit above it.
A higher limit than 1,024 entries would move the wait by seconds under load, and a disk that really fills ends the node with all its groups.
