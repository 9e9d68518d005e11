# The last frame of a stream let a restored leader's entry pass

A leader's machine that is put back to a snapshot of its memory logs a [second entry for one place](two-futures-of-a-term.md). Its peers hold its frames, since they seem late.

**How it showed.** The restored leader had been answering a follower every few milliseconds. When that ceased, the follower took the second entry, in the place of a confirmed transfer that it had missed.

**The cause.** A lane that cannot vouch for its clock dates its frames by a message. The frame that says that a steady stream has ended was made after that was done. With no date it passed for being on time, and so let the held ones go.

**The fix.** Streams are ended before a turn's frames are dated. That costs nothing.

**The test** is `the_frame_that_ends_a_stream_lets_no_second_entry_pass` in `sim/tests/membership/second_entries.rs`.
