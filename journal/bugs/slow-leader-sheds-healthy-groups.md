# One slow leader made nodes refuse transfers between healthy groups

**Found by** a tester, who stopped the leader of a fee wallet for most of the time.

**How it showed.** Healthy nodes refused transfers between healthy groups as `lasting` or `full`: 660 of 10,576 in our run.

**Cause.** A lane had one count of how long any queue had stood, and shed all its queues once that passed a second. A request counted against the last of its remote groups, whichever was slow, so healthy leaders' windows filled too. And a queue that had filled the lane kept out requests that needed no queue.

**Fix.** Each window has its own strain. While anything is queued, a request counts against the fullest of its remote leaders' windows. One that can start is not refused for the room that queues have taken. [The design](../admission-by-cost.md).

**Tests.** `a_queue_for_a_slow_leader_sheds_no_other_queue`, `a_request_counts_against_the_slowest_of_its_leaders` and `a_queue_that_fills_the_lane_keeps_out_nothing_that_could_start`. The same run then refused none of 10,628.

**Cost.** A lane keeps about 250 bytes more for each group.
