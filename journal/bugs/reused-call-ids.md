# A restored node gave a caller another's answer

**How it showed.** A machine was put back to a snapshot of its memory while a leader's answer to one of its reads was on its way. A new caller read another wallet, and got that answer's balance.

**The cause.** A node names its calls by a count that starts at random. The snapshot had the count, so the second call got the id of the first.

**The fix.** The machine's counter is stirred into the ids at each turn. The turns of a restored process do not come in the same nanoseconds.

**The cost** is one hash in each turn.

**The test** is `an_answer_to_an_undone_call_is_not_given_to_a_new_caller` in `sim/tests/membership/undone_answers.rs`.
