# A copy is no second vote

**The problem.** Replicas compare digests, and a majority decides who is wrong. A leader with another history could fill an emptied replica, and the two then outvoted the right one, whose book was replaced and deleted.
[Two earlier mends](copy-from-a-wrong-follower.md) tried to keep a wrong book from being copied. Both made refills wait, and neither was complete.

**The choice.** Let the copy be made, and change what it counts for. Each checkpoint names the nodes that its book has been on since it was last confirmed. Votes count separately only if those sets share no node.
No refill waits for anything. The story now ends in a dispute, with all three books in place.

| option | why not |
|---|---|
| The copy remembers its source in memory. | A restart makes it a vote again (`SOURCES_UNSAVED` in `models/copies.pml`). |
| A copy stays a copy for ever. | After a few moves all books have one source, and no fault could be mended unaided. |
| It is confirmed only by a majority of separate votes. | The same, once all originals are gone (`NEEDS_AN_ORIGINAL`). So agreement of all voters confirms too: no other history is left to protect. |
| One id of the first source, and not a set. | By argument: a source that is confirmed just after it was copied takes a new id, and the two part. |
| A field in the log's state record. | It would not pass to the next copy, and needs a new kind of record. |

**The loser is kept.** A quarantine keeps only the last checkpoint, and the log is cleared. So a replica that is outvoted stops serving, saves a checkpoint, and only then goes into quarantine. That folder is never deleted.

**The cost.** A replica that goes wrong while the third is an unconfirmed copy of the second now stops its group, even if the second is right. The nodes cannot tell that run from the bad one.
The window is from the copy until about 4 s after it has caught up. Beside a dead voter it lasts until that voter is back or replaced, and such a copy gives no further copy across a cut link.

**A breach that the leader missed.** Followers now send their digests as soon as they find a breach. One voter is enough if it has a digest in common with the leader, since the log is then the group's.
A leader still takes transfers until a follower has applied the entry. To close that, every confirmation would have to wait for a follower's check.

**The attack: a log is copied too.** C is down while A and B commit an entry. It goes wrong in A's log, and A restarts and leads a new term. C catches up from A's log, so it has A's fault and no source.
The chained checksums do not show that, since they start anew in each term and the append goes past that point. The simulator's check of one log objected when C took the entry (`digests/catching_up.rs`).
Counting every follower as a copy of its leader would leave no separate votes. So a leader checks each entry that it reads from the disk for a follower against the saved checksum, and a mismatch is damage to its own log.
That costs one more hash, and only while a follower catches up. It does not cover entries of format 24, which have no checksum.

An entry that went wrong in the leader's memory was copied in the same way, as `an_entry_that_goes_wrong_in_its_leaders_memory_is_not_sent_to_a_follower` showed. So each entry is also checked whenever it leaves the cache, to be sent or applied.
That costs every replica one more hash of each entry, by reasoning a few nanoseconds for a transfer. What is wrong before its checksum is worked out is [the leader's miscount](flipped-bits.md).

Read, and found sound: a checkpoint of format 24 that names no source, a copy of a copy, a restart just after a copy, and a move with four voters. No ordinary fault was found that makes digests differ, and only that starts a dispute.

**Tests.** In `sim/tests/digests.rs`: `a_copy_of_a_wrong_leader_does_not_outvote_the_right_replica`, `a_confirmed_copy_helps_its_source_to_outvote_a_wrong_replica` and `one_follower_with_the_leaders_digest_stops_it_beside_a_dead_one`.
