# Refunds that a write-off had lost did not always count

**Who found it.** An independent test of [the fix for lost legs](lost-legs.md) found the first two cases. The third came from reading the code.

| how it showed | the cause | the fix |
|---|---|---|
| One write-off took a refund from its owner's group and its original's. A fee's group had posted it, and a second full refund was confirmed. Captures did the same. | A participant noted a draw only if one group counted it. It listed nothing for a group with which it shared no transfer. | Each participant notes it, unless it keeps the original or has all of a capture's debits. It always lists its notes, once none of those draws is open. |
| After a restore, a refund that was in no journal could be made again. | A backup did not carry the notes. | `Draws` answers from the note too. A restore gives the original's group the lost draw, and the others their notes for the next backup. |
| A group was resumed while the only one that knew of its lost refund was down. It let a third group refund the same leg. | Only its own draws waited for the silent group. | It reads no original while it awaits any group. |

A note is filed by timestamp and original, and many draws can share a timestamp. So one more tally, `NotedBy`, leads from the draw's identity to its note. The backup's objects have not changed.

**The tests.** `a_refund_that_its_owners_and_its_originals_groups_both_lose_still_counts`, `a_capture_that_only_its_fees_group_has_kept_still_counts`, `a_restore_counts_a_refund_that_its_originals_owner_has_lost` and `another_groups_refund_waits_while_its_originals_group_may_have_lost_one`.

**The cost,** by reasoning. More draws are noted, and each note has one more tally. Both need format 27.
A group that reconciles also waits for other groups' open draws on its originals. If it is resumed early, nobody can draw on them until every group has answered.

## Wide draws

At first only 16 participants noted a draw. A write-off that took it from those, from its owner's group and from its original's, left it uncounted, although other groups had posted it.
Now every participant notes all of it. The tests are `a_wide_refund_that_only_its_last_group_has_kept_still_counts` and `a_wide_capture_that_only_its_last_group_has_kept_still_counts`. Both failed before.

| option | why not |
|---|---|
| A group notes only its own legs, or those and the debits that fund them | The cost would be linear, but the draw would count only in part. Any group may be the last that has it, so each needs all of it. |
| A partly known draw uses up its original | Wrong declines, for ever. |

**The cost.** A draw takes a tally for each of its legs in each of its groups, for good. Nothing changes up to 16 participants.
These are refunds of 1,000 legs, one at a time, on three nodes that shared five cores of a busy machine. "Before" is a release build, and "after" a development build, which takes 1.2 to 1.7 times the CPU for a plain transfer of that width.

| groups in the cluster | CPU of all nodes, before | after |
|---|---|---|
| 108 | 47 ms | 252 ms |
| 1,000 | 108 ms | 1,318 ms |

So the limit on wide draws now charges for the notes (`protocol/src/wide_draws.rs`). A node plans about 20 such draws a second over 116 groups, and 2 over 1,000, and refuses more as over the limit.
Beside 16 callers that sent such refunds without pause, another payer's longest wait rose from 0.5 s to 0.9 s at 108 groups, and from 1.9 s to 3.0 s at 1,000. A node's peak memory rose from 0.6 to 1.4 GiB, and from 0.8 to 1.7. That is one run of each, on the same machine and builds.

## A bug in that fix

An independent test found that the limit charged only draws of over 64 legs. One of 64 legs in 64 groups writes about 4,000 tallies, and as a capture without legs it had a weight of 1.
Now the notes of every draw with more than 16 noting groups are charged. A node plans about 650 draws of that shape a second. Narrower ones are not limited.
The test is `wide_draws_are_limited_by_the_groups_that_note_them`.

One payer sent 4,096 such draws at once, to three nodes with 108 groups on five cores of a busy machine.

| | another payer's longest wait, before | after | a node's peak memory, before | after |
|---|---|---|---|---|
| refunds | 9.2 s | 0.6 s | 1,277 MiB | 237 MiB |
| captures | 7.3 s | 0.7 s and 1.5 s, in two runs | 1,235 MiB | 291 MiB |
| captures, sent again and again | 12.1 s | 2.2 s | 2,083 MiB | 715 MiB |

Of one such batch, under 200 are confirmed and the rest refused.
