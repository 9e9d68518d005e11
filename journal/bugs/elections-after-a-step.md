# Under stock servers, payments wait for elections after a step

This is open.

**How it shows.** A step of all sources should pause service for the step back and one second more. Under stock servers the clocks keep to that, but payments across regions do not.
These are the longest waits of a simulated transfer, beyond any step back. There were 6 or 9 nodes in three regions and six groups, and the sources stepped by 2 s, at once or within 275 ms.

| each way | step forward | beside a dead node | step back | beside a dead node |
|---|---|---|---|---|
| 30 ms | 1.4 s | 2.2 s | 0.9 s | 1.0 s |
| 60 ms | 1.8 s | 2.6 s | 1.2 s | 1.3 s |

`Now` was answered within 0.94 s of the last source's step in all of them, again beyond any step back.

**The cause.** Stock servers cannot say whether a node's counter has lost time, so its [referees](proof-thrown-away.md) are its peers, in other regions. Until they answer, the step may be a restore, so its replicas recover and its leaders give up their groups.
In the test that begins 0.4 to 0.5 s after the step. Each group then needs its voters borne out, an election and a first entry, one after another, and only then can a transfer make its own round trips.
Beside a dead node a group needs both of its other voters, so the slower sets the pace. A step back hides some of this in its own pause. The waits of over 2 s have not been traced.

**What to try.** A leader could stand still until the verdict, and keep its term if it is borne out. That would save the election, but perhaps not enough at 60 ms.
It must neither send nor log meanwhile, or a restored one could [log a second entry](second-entry-after-a-step.md) in one place. So `models/era.pml` comes first. It has not been tried.

**The test** is `known_bug_a_step_under_stock_servers_holds_payments_for_over_a_second` in `sim/tests/clocks/known_bugs.rs`. Its longest wait is 1.29 s.

**One clock was late too,** in seed 16227188. Three active nodes were on two machines, and a retired one still ran. It answered `Now` 1.7 s after the first source had stepped, half a second after the others, and with no operator.
That is the length of a [meeting](peer-with-no-old-line.md), but the cause was not traced. `known_bug_a_retired_node_tells_the_time_late_after_a_step` in `sim/tests/clocks/known_bugs.rs` tells it as a story. It takes the seed's four steps: with only the last two, none of 1,000 runs was late, and with all four nearly every one was.
