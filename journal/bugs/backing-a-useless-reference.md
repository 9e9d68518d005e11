# Two sound references went on backing a useless one

## How it showed
All payments stopped for as long as the first reference ran with a disk that took no writes, a counter that stood still, or round trips of 30 ms to the other two.
Those two were well. Once, with no fault left, a cold start took 32 s in place of the stated 30.

## The cause
Candidates were ranked by whether they were active, whether their own interval was narrow, and their place in the list. Nothing asked whether they could lead.
A counter that stands still keeps its interval narrow for ever. A distant reference stayed active on samples that were too wide to check anything.
And a cold start began again whenever a reference with a better place came up, which the simulator shows taking 37 s. That is the likely cause of the 32 s, which was not traced.

## The fix
- A candidate's time counts only while another reference's narrow opinion bears it out, and only as far as its path lets the backer know it. Steering needs such an opinion too.
- Candidates stand in a queue, and each states its own place, so that all rank alike. One goes to the back if it is outvoted, if its counter stands still, if it has made a cold start,
  or if its pledge waits half a second for the disk. That patience grows fourfold each time, so references whose disks are all slow still pair up.
- A cold start that has been backed for half a second goes on. And the ticks that count it no longer stretch with each late wake-up.

## What it costs
Two references can no longer keep time over a round trip of more than 10 ms, where 20 ms could do before while all three ran. If all disks are slow, a takeover takes a few seconds more.
A reference's answer has new fields for the ranking, so references of the two versions do not understand each other.

On real processes the longest wait is now 0.2 s under the dead disk or the slow paths. After a power cut, payments resume in 23 s beside the dead disk, and 24 s beside the standing counter.

## The tests
In `sim/src/timekeeping/stories.rs`: `two_sound_references_do_not_go_on_backing_one_that_cannot_lead`, `a_cold_start_is_not_begun_again_for_a_reference_that_comes_late`,
and `references_whose_disks_are_all_slow_still_pair_up`, which guards the fix itself. About half of the references' seeds end with such a host.
