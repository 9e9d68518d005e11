# A cold start set time a year ahead

## How it showed
After a cold start, transfers were confirmed with timestamps a year ahead. Time never goes back, so that was for good. One fault was enough, in any of three ways.

## The causes
1. One master lied by a year, and only two others answered. Their agreement was sound and a year wide, and the new line began above its upper end.
2. A counter jumped while a question was out. The sample then reached from true time to the wrong time, so it seemed to bear the wrong time out, and the ceiling rose.
3. The founder's counter jumped just after it had begun the line. Its backers copied the line, and then counted themselves as the second machine that bore it out.

## The fix
1. The masters count only if no ceiling is left, and only with an agreement that was narrow enough to serve.
2. The ceiling rises only to the lower of our time and the time that the peer stated, and only if both are narrow. An exchange that took over 200 ms by our counter gives no sample.
3. The founder offers its line with the time at which it began, which rests on no counter. A backer copies it only if it is within 2 s above that time, so a jump back is refused too.
   The copy is not served until another reference bears it out. The founder counts for that only once the offer has ended, when both others have the line or after a second.

## What it costs
A founder whose counter breaks during its offer may cost a second cold start of 22 s. A cold start with one reference down takes a second longer.
If all three files are lost and the masters are already too unsure to serve, the references wait for `--create`. A reference's answer has a new field for the offer.

## The tests
In `sim/src/timekeeping/stories.rs`: `a_lying_master_does_not_set_a_cold_start_ahead`, `a_jump_while_a_question_is_out_does_not_raise_the_ceiling`,
`an_answer_from_before_a_jump_does_not_bear_that_jump_out` and `a_new_line_is_not_copied_from_a_founder_that_has_jumped`.
