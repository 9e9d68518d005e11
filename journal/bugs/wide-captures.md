# One batch of captures stopped all other payers

**Who found it.** An independent test of callers' limits, on real processes.

**How it showed.** A payer sent 4,096 captures without legs, in 200 kB. Each hold had 1,000 legs. Other payers waited for up to 15 s, and a node grew by 1.7 GiB.

**The cause.** The limit on wide transfers counts the legs of a request. A full capture, a void, and a capture that frees the rest get theirs from the hold. Any draw, a refund too, also reads its whole original.

**The fix.** The lane that plans a draw charges the legs that the request did not show, at the rate of that limit beside payers (`protocol/src/wide_draws.rs`). Beyond it the draw is refused as `wide_transfers`.
The refusal is logged like a rejection, so no copy of the request takes effect. It is new in format 27, and until then the request is told to come again.

| option | why not |
|---|---|
| The node charges each draw as the widest | Ordinary card captures would be held to 125 a second. |
| The leader queues what is over the limit | The requests would fill their front's window for that leader, and keep other payers out. |

**The test.** `captures_and_voids_count_against_the_limit_by_the_legs_of_their_holds`.

**The cost.** A node plans about 125 draws a second on holds of 1,000 legs. Originals of up to 64 legs are not limited.

**Sharing it.** At first one caller could use that limit up for all. A leader did not know the token, so it shared the limit by the originals' owners, and kept a burst's room for those that had used none.
That failed against a caller with wide holds of over thirty owners. Beside a flood on 150, on real processes, another token had 14 of 60 captures refused, and 45 of 60 lookups.

From format 27 a draw, its question for a plan and a lookup carry a tag of the token, and the limit is shared by token first. A token that owes nothing is always let in. None of those 60 is now refused.
Within one token it is shared by owners, exactly as before. Before `upgrade finalize` no tag is sent, so all callers count as one token, and others' requests wait. That is `known_bug_before_finalize_a_flood_of_wide_lookups_keeps_another_tokens_waiting`.
It costs 5 bytes for each such message. Several tokens together can now owe twice as much as one, and one request each beyond that. The rate is the same.

The tests are `a_flood_of_wide_captures_on_many_owners_holds_leaves_room_for_another_tokens` and three `a_flood_of_wide_…_gets_no_other_tokens_refused`.

**What is left.** A leader must read a hold once to learn that it is wide. For the 4,096 holds that still made another payer wait 1.2 to 2.0 s, in the dev profile, with three nodes on three cores of a busy machine. No node grew by over 10 MiB.

## Narrow captures

A tester of the limit found that captures of holds with up to 64 legs, in up to 17 groups, count against nothing. One that names no legs has a weight of 1, and takes about 13 times the CPU of the same plain transfer.
On seven cores of a busy machine, one batch of 4,096 made another payer wait 2.8 to 6.6 s. With 12,288 and their resends that was 10 to 12.7 s, and a node grew to 1.5 GiB. The same legs as transfers cost that payer 0.3 s.

Now every draw is charged by one rule: the legs that it does not show, plus a sixteenth of its legs for each group that notes it, less an allowance of 12. That covers any capture of up to 8 legs.
A draw within the allowance is never refused, even beside its own token's flood. The tests are `a_batch_of_narrow_captures_is_limited_by_what_it_takes_beyond_card_captures` and `a_batch_of_captures_is_refused_only_if_its_holds_are_wider_than_a_card_payment`.

| option | why not |
|---|---|
| Charge all of a draw's work once it passes the allowance | The list of debts would be shorter, but a ninth leg would cut a batch from unlimited to about a thousand. |
| Keep the first 16 groups' notes free | They are half the work of the capture that was reported. |

**The cost.** The first 16 groups' notes now count for wide draws too. A node plans 20 refunds a second of 1,000 legs in 116 groups, for 23 before, and 579 of 64 legs in 64 groups, for 736.
Of one owner's batch it takes 863 captures of 16 legs in 16 groups, or 142 of 64 legs, and the rest are refused and sent again. Those figures are the limit's own, from its unit tests.

One owner's batch of 4,096 captures without legs, on three nodes with 17 groups that shared three cores of a very busy machine. Both are development builds, in one run each.

| | confirmed at once | another payer's longest wait | a node's peak memory |
|---|---|---|---|
| 64 legs, before | 963, and the rest `unknown` | 6.39 s | 835 MiB |
| 64 legs, after | 284, and the rest refused | 0.69 s | 298 MiB |
| 8 legs, after | all | 0.69 s | 178 MiB |
