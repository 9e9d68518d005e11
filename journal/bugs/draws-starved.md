# Captures of one hold starved

**Who found it.** An independent test of operations, on real processes.

**How it showed.** Sixteen callers captured one hold. Some waited 13 s, while a thousand others were confirmed.

**The cause.** A draw that found another under way was sent back to its front, which waits longer the older a request is.

**The fix.** It waits at the original's leader, by age (`leader/turns.rs`). A draw of another group gets a place in that queue while it asks for its plan. Which draws may be under way together is unchanged, so `draws.pml` still holds.

**The test.** `captures_of_one_hold_take_turns_by_age`. Before, one capture was passed by 681 others.

**The cost.** If another group's draw stops asking, its place holds up the younger ones for 600 ms.

## Other groups' draws
Those still had no order among themselves, since each turn took two of their fronts' retries. An independent test also measured that they slowed the hold's own draws from 6 ms to 300 ms.

Now their own leader queues them too, asks for the plan of the oldest alone, and goes on as soon as that comes. The original's leader keeps the question, and answers it in turn. No message has changed.
The tests are `captures_whose_owners_are_in_another_group_than_their_holds_take_turns_too` and `captures_of_owners_in_three_groups_take_turns_by_age`.
A lookup of a draw that waits for its plan now says "pending", where it said "nothing".
At first, [a declined draw kept its turn](declined-draws-kept-the-turn.md).
