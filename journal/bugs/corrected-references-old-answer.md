# A corrected reference's old answer outvoted a right one

## How it showed
One reference's counter jumped by −5 s. It was put right, and paused. Then a second one's jumped alike. The time of all three went back by 5 s, although only one was wrong at a time.

## The cause
An answer counted as a vote for 200 ms. The third reference still held the first one's wrong answer when the second's came, so it saw two votes against itself and took their time.
A master kept such an answer for 400 ms. One that had just started could agree on a wrong time in the same way.

## The fix
Two opinions against a reference now raise only a doubt. It yields if the same machines say the same to questions that left afterwards, and have not been outvoted in between.
Both then held that opinion at the moment of the doubt, and two machines are not wrong at once. The same goes for taking a time from the two.

A master counts references together only if each gave like answers before and after one moment. The simulator got past that with three faults: one reference was wrong, was put right
and paused, and was wrong again when it woke. So a reference takes a new NTP reference id with each new time, and a master uses only the answers under its latest id.

## What it costs
A wrong reference is right again after 60 to 100 ms, where it took 20 to 40. A master needs two answers from each of two references within 400 ms for a new agreement,
so it starts one round later, and holds over sooner under heavy loss.

## The tests
In `sim/src/timekeeping/stories.rs`: `a_corrected_references_last_answer_outvotes_nobody` and `a_master_does_not_add_a_corrected_references_last_answer_to_a_wrong_one`.
The seeds fail `--without second-asking`. In the model it is `OLD_ANSWER_VOTES` and `CORRECTION_GOES_UNTOLD`.
