# Captures of one hold starved

**Who found it.** An independent test of operations, on real processes.

**How it showed.** Sixteen callers captured one hold. Some waited 13 s, while a thousand others were confirmed.

**The cause.** A draw that found another under way was sent back to its front, which waits longer the older a request is.

**The fix.** It waits at the original's leader, by age (`leader/turns.rs`). A draw of another group gets a place in that queue while it asks for its plan. Which draws may be under way together is unchanged, so `draws.pml` still holds.

**The test.** `captures_of_one_hold_take_turns_by_age`. Before, one capture was passed by 681 others.

**The cost.** If another group's draw stops asking, its place holds up the younger ones for 600 ms.

**What is left.** Other groups' draws have no order among themselves: `known_bug_captures_whose_owners_are_in_another_group_than_their_holds_can_starve`.
Each turn takes two of its front's retries, which come up to 600 ms apart. A strict order would leave the hold idle for that long, so the owner's leader would first have to act on a plan by itself.

An independent test measured a cost on a busy host. Beside 16 callers from another group, the hold's own draws took a median of 300 ms, where they had taken 6 ms.
