# A reading from an undone time passed for a second clock

**How it showed.** A machine was put back to a snapshot of its memory, and so its clock was seconds behind. A strong read there missed a confirmed transfer.

**The cause.** Each timestamp needs the reading of a second machine, a *witness*, which is asked in numbered rounds. The restored process numbered its rounds again. An answer to the first round of that number was still on its way, and was as old as the restored clock, so the two agreed.

**The fix.** A question carries the asker's own reading, and the answer echoes it. It counts only if that is the very reading that went with the round.

**The cost.** A lane keeps the readings of its last rounds: 256 from before the newest answer, and 65,536 at most.

**The test** is `a_reading_from_the_undone_time_is_no_second_clock` in `sim/tests/membership/undone_answers.rs`.
