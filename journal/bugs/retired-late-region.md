# A retired node bore out the old line

## How it showed
A region had two nodes, and one had been drained and still ran. All sources stepped forward by 2 s, that region's almost 5 s after the others', while it was cut off.
The other regions began the new line at once. The late region went on telling the time, 2 s below what they had said. After a step back the two changed places.

## The cause
A new line may begin without one machine, and retired nodes were not counted, since most are gone for good. A retired node makes up for that by serving only while it hears its masters.
That is no help when those masters have yet to step. So two machines were left on the old line, and each was the other's witness.

## The fix
A silent retired node is passed over at once only if a node of its region agrees, which shows that its masters have stepped. Otherwise it counts as missing until the lane has been above its bar for 6.1 s.
By then its masters have stepped or count as liars.

## What it costs
Nothing while every region that has a retired node also has a node that answers. Otherwise a step, or a start that two serving machines cannot bear out, takes 6 s more if two machines are then missing.

## The test
`a_retired_node_whose_masters_step_late_is_no_witness_for_the_old_line`, in `sim/tests/clocks/old_lines.rs`. `models/late.pml` has the rule, and finds the bug with `RETIRED_IS_NEVER_MISSED`.
