# A node forgot how far time had come

## How it showed
The disks of two nodes hung for 8 s, and both went on giving timestamps. Then all nodes were killed, the sources stepped back by 5 s, and those two started first. They told a time that was seconds below their own last answers.

The same happened with healthy disks. Two of three nodes served just after a step forward of 4 s, and one restarted before its next save. The sources stepped back, and it served with the third node from 3.6 s too low.

## The cause
A node saves the time that is proved past five times a second. After a restart it waits until 1.4 s beyond that. Nothing kept its answers within those 1.4 s.

## The fix
A lane now takes and witnesses no stamp that is further beyond the proof on its node's disk. A proof that leaps, as after a start or a step forward, is saved at once.

A hung disk must not stop its node's callers. So a lane whose own proof lags asks the others what they have saved, and goes by the second highest of those machines. Either way two machines remember each answer.
A new line begins only when [all machines but one agree](two-time-lines.md), so one of the two holds it back.

## What it costs
The first timestamp after a start, a long sleep or a step forward waits for one sync. A node whose disk hangs asks its peers every 150 ms.
If it reaches no two machines whose disks work, it gives no timestamps. In a cluster of three no group could commit by then, but `Now` and reads used to go on.

## The tests
`nodes_whose_disks_hung_do_not_pass_for_nodes_that_remember` and `a_higher_line_is_on_two_disks_before_it_is_served`, in `sim/tests/clocks/joining.rs`.
