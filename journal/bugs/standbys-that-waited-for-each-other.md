# Two standby references waited for each other

## How it showed
In the simulator, the active reference's datagrams took 4 to 6 ms to reach the other two, and theirs came back at once. That is quick enough to keep the lead.
Both standbys grew ever less sure, and after 11 s nodes on the other hosts refused (seeds 910080 and 3100104). No timestamp was wrong.

## The cause
A standby [stops following](active-reference-with-one-link.md) once the middle of the active reference's interval has left the other standby's, since that one may not hear it.
But a path that is slow one way moves the middle of a sample by half the delay. So each standby took the other for left behind, and neither followed.
If both counters ran fast against the active one's, their intervals grew mostly upwards, and did not reach that middle before they were too wide.

## The fix
A standby whose error bound has passed 1 ms no longer waits for one that has a steady link to the active reference. All its other checks remain, and it still never leaves its own interval.
To stop waiting at any width is too much: a link passes for steady for 200 ms after it is cut, and `an_unseen_drift_behind_a_cut_link_stops_no_node` then fails.

## What it costs
Nothing that is known. No message or file changes.

## The test
`standbys_follow_an_active_reference_whose_answers_are_slow`, in `sim/src/timekeeping/links.rs`.
