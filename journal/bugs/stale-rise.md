# An old step forward stayed recent

## How it showed
A node saw its sources step forward by 4 s. Later its counter jumped back by an hour, and later still the sources stepped back. That node paused for 4 s longer than it had to. No answer was wrong.

## The cause
A step back that undoes a step forward of the last 1.4 s lengthens the clock's pause. The clock measured that age by its counter. After the jump the age was negative, so the old step stayed recent for an hour.

## The fix
When the clock sees its counter go back, it moves the moment of the last step forward back by as much. That costs nothing.

## The test
`a_counter_that_went_back_does_not_keep_a_step_forward_recent`, in `clock/tests/clock/promises.rs`.
