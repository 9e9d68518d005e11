# A replica gave up its vote for one bad object

**Who found it.** The audit's episode `archive-rots`, after [the first mend](../archive-copies.md) was built. Independent tests found the other three.

| how it showed | cause |
|---|---|
| A replica gave itself up, another lost its disk, and the group waited for an operator. | The only way to take a peer's book was through quarantine, which costs the log and the vote too. |
| With two voters, resends waited for an object that the leader had lost. | Neither could be spared, so nothing was mended, and the leader stayed. |
| An object had rotted inside MinIO, which never answered for it. It was not mended. | Every timeout passed for an outage. |
| One such object stopped all of a node's uploads. | Before each upload a node looks for an older object, and gave up at the first timeout. |

**The fix** is `engine/src/group/mending.rs`. The replica copies a sound voter's checkpoint, applies its own log to that, and swaps the two ledgers at the same entry if their digests agree.
Raft sees none of it, so the rule of one replica at a time is gone, and so is its model. Meanwhile the replica hands the lead to its source, and tells the voters not to hand it back.

A timeout is now blamed on the object if it happens twice, and each time the store then answers for a name that was never written. The search for an older object passes over such a one.

A source that was refused for a bad object also stayed refused after it had been mended. It is now taken once it has read its objects again: `a_source_that_was_refused…`.

| other option | why not |
|---|---|
| Install the checkpoint, and let Raft apply the log again | The members would go back while the replica votes. |
| Rebuild only the lost run from a peer's rows | See [what is still open](waiting-for-the-archive.md). |

**The cost,** reasoned and not measured. Until the swap, the node has the group's wallets in memory twice, and its book on disk twice. It does not begin without that much disk above its reserve.
A leader that cannot hand over steps down for the swap, which costs an election. Format 27 has one more message between replicas. During an outage, a background check waits for two timeouts.

**The tests** are `a_replica_that_is_mended_keeps_its_vote…`, `a_mend_outlasts_a_power_cut…`, `books_are_mended_while…`, `a_resend_is_answered_although…`, `a_lost_object_is_mended_with_no_replica_out_of_service`, `a_book_whose_objects_the_store_never_answers_for…` and `one_bad_or_silent_object…`.

The simulator's judge of erasures took every new book for the end of the log. It now counts the log as kept if it goes on from the new checkpoint, both on the disk and in the replica. A lost object no longer excuses any damage.
