# A wide agreement hid a jump of the counter

## How it showed
`it_finds_a_jump_by_itself_and_recovers` failed in about 3% of runs on busy cores. The clock gave no wrong reading, but it never counted a resync, and never logged that it had been wrong.

## The cause
The counter jumped forward while a round of questions was out, which is likelier when answers are slow. Each sample then reached from true time to the wrong time.
So did their agreement, which therefore contradicted neither the agreement before it nor the one after it. The clock compared each only with the last, and took the jump for a step of its sources.

## The fix
While the last agreement is too wide to serve, a new one is compared with the clock's line, which is all agreements since the last step taken together.

## What it costs
In that case the clock drops its samples and asks again, as after any other jump. It was refusing already, and does so for about 10 ms more.

## The test
`a_jump_that_a_wide_agreement_bridges_is_found_by_the_next`, in `clock/tests/clock/jumps.rs`.
