# An acknowledgement from an undone time committed a second entry

**How it showed.** A leader's machine was put back to a snapshot of its memory, and logged a [second entry for one place](two-futures-of-a-term.md). A follower's acknowledgement of the first was still on its way.
The leader counted it, and confirmed a transfer that no other replica had.

**The cause.** A frame names the last frame that its sender took from the receiver. Those were numbered one by one, so the restored process used the same numbers again, and the old frame seemed to answer a new one.

**The fix.** Numbers rise with the nanoseconds of the counter, and a lane keeps those that it has sent to each peer. A frame that names any other is not acted on. It also proves the restore, so the replicas recover.

**The cost.** A lane keeps up to 4,096 numbers for a peer that does not answer.

**The test** is `an_acknowledgement_from_the_undone_time_commits_no_second_entry` in `sim/tests/membership/undone_answers.rs`.
