# Two bounds in place of the margins

## The problem
When all time sources step back, a lane must wait until the new time has passed every answer that was given on the old. It knows a time that
two machines [proved past](proved-past.md), but others may have gone further. [Five reviews](reviews-of-the-clock.md) each found a case in which the
margin above that proof was too small, and each mend added a guess. In the end lanes passed margins to each other, and two faults came of that.

- One wrong counter, with a pause of 400 ms on a second node, stalled three nodes for 2.1 s.
- Six of 100,000 seeds paused for over the promised second. We traced two. The first proof after the pause was over 300 ms beyond each waiting lane's own,
  so all took themselves for having been away, and took each other's margins on top of that new proof: 61 ms in seed 20044, which was 56 ms late.

The last two mends were in no model.

## The options
Only the last was built.

- **A ceiling that nodes save before they answer above it.** It is a fact only to those who hear of it. Any two machines may serve, so two on the far side of a cut go on
  raising theirs. To be a fact for all it would need a majority for every answer. It would also make answers wait for a disk.
- **The proof plus one constant.** To cover half a second out of touch the constant must be 1.4 s. Proofs go on for up to 400 ms after a step, so it could be 600 ms at most if a step is to cost one second.
- **After any absence, wait for one peer that was in touch.** That peer may be the one wrong machine. If it was frozen for as long as time stepped back, it saw nothing, and believes that it was in touch.
- **The lower of two bounds,** one from the lane's own counter and one from the proof. [design.md](../docs/design.md#time-that-is-proved-past) has the rule and the argument.
  The first keeps the wait short for lanes that saw the step, and the second limits what a wrong or missing counter costs.

What made it simple was to count every leap of the counter, and to let two other machines overrule it. The old code tried to tell a jump from a sleep, which one machine cannot do.
Nothing depends on the age of a frame any more, and a frame is two bytes shorter.

## The model
`models/step.pml` has three lanes, questions and answers, a late answer, sleeps, restarts, reboots, lost disks, and a counter that freezes or jumps. It holds with any two such faults
(11 million states), and with one and a late answer (6 million). Those two are under `models/check --deep`. The old rules are there as `OLD_MARGIN_RULE` and `OLD_LEAP_RULE`, and both fail.
They are those two rules within the new design, and not a copy of the old code.

The model showed two ways to be blind that we had not counted. A lane may stop its second bound at an old proof, on the word of a frozen machine. And a lane that restarted from an old proof can be outvoted by two blind ones.
Its ticks are too coarse for one rule, which rests on reasoning: a late reading from the line that a lane has just left is no vote.

## What it costs
- A counter that jumps far needs a round trip to two other machines. With only one in reach, its node waits for as long as the jump, up to 1.4 s, where its own callers used not to wait.
  Serving at once on one machine's word is the very case of the frozen peer, in which the old code answered too low:
  `a_sleeper_does_not_take_the_word_of_a_machine_that_was_frozen_for_as_long_as_the_step` fails on it.
- After a reboot, a node that finds only one other machine may wait 1.4 s too.
- After a restart or a refusal a lane waits for a thousandth of that time, since its counter may have been slow.

## What we got wrong on the way
- A leader turned requests away whenever its clock was below its bar. One clock that was 20 ms behind then held up its groups. It now does so only after it has refused, as before.
- The argument needs both machines of a stamp to be above their bars, and writing it down showed two places where the front was not checked: a hasty stamp, and a stamp whose witness answered slowly.
- A front never asked its favourite witness twice for one request. So one answer without a reading, from the only machine in reach, ended in a refusal. The short wait after a restart brought that out.

## Why the simulator had missed the wrong order
`judge_timing` held each reply to true time, and excused it if two machines were wrong. After a step of all sources every machine is. Replies were compared with each other only
in the code that steps the seeds, which scenarios do not run. That check is now in the oracle. Each stepping seed also has a further step back, before which some nodes are cut off and
sleep or are down for long, and one may freeze or lose its disk. The sleepers wake 150 ms apart, since two that wake together have not heard of the step, which the promises leave outside.

## Masters that are slow to reach
A silent master cost nothing while the last agreement served. But answers that took 20 to 400 ms made a new agreement, too wide to serve, and it replaced the old at once.
A node now keeps the old one while that is the narrower and too few masters answer quickly. Masters that *state* a wider bound are still believed at once.
The price is that such a node cannot see a step that is smaller than the delay, just like one that hears nothing. `meridian fault MASTER slow 50ms` shows it.
Under real servers the last agreement serves for about 50 s. Under the references it is 11 s, so 20 s of slowness still ends in refusals there.
