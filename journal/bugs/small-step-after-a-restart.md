# Nodes that restarted did not see a small step

## How it showed
One region's masters stepped by 30 ms, and the others' 4 s later. The regions were 80 ms apart. Two nodes of the first region restarted meanwhile.
They joined at once, witnessed for each other, and timestamps were out of order by the size of the step until the other masters followed. The same happened when all nodes restarted.

## The cause
A running clock measures a step against its old line, and waits if an answer's round trip could hide it. A clock that has just started has no old line.

## The fix
Such an answer still shows how far apart the two lines can be, which is about half its round trip. The lane keeps that as its *doubt*. Its front waits so long before it asks for a stamp, and as long again
before a reply leaves. Its answers are then in order on either line. A lane that joins by one in doubt adds that doubt to its own.

The doubt does not end by a timer, since the other side may have gone deaf on the old line. The lane goes on asking until it could join on [answers that are quicker than its interval is wide](step-in-a-quick-answer.md), or on fresh ones from 6.1 s into its run.

To refuse for those 6.1 s would be simpler, but would stop payments at every restart of a region's only node beside a dead one.

## What it costs
For about 6 s after a start or a step, each request to a node takes one round trip between regions longer, unless two other machines that answer so quickly serve without doubt. A new cluster across regions pays that too.
No transfer is hasty meanwhile, and the lane asks its peers every 350 ms, or every second in a large cluster.

## The test
`nodes_that_restart_keep_order_across_a_step_that_hides_in_a_round_trip`, in `sim/tests/clocks/small_steps.rs`. `models/late.pml` finds the bug with `NO_DOUBT`.
