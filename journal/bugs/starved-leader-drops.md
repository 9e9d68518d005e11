# A starved leader dropped a healthy voter

The simulator found it. No answer was wrong.

**How it shows.** In seeds 94044754 and 94069834 at `52a7e510`, one node is starved of CPU so badly that its frames queue for seconds. Both have `heal_after_s = 1`. Requests to a group that it led had no answer after 30 s.

**The cause.** A leader drops a member that has been silent for 20 s, or for `heal_after_s` if that is less. The starved leader took a healthy voter for silent, and proposed its drop, 1.0 and 1.8 s into the fault.
A voter stops counting once its drop is proposed, so the group then needed the starved node for every commit. In the first seed the drop stayed undecided, and nobody was elected. In the second it committed, and left the starved node as one of two voters.

**When it can happen.** By reading, the default takes 20 s of silence from one voter while another is heard, or 2 s while a voter is being shut down. Neither was seen.

**The fix.** A silence counts only beyond twice the lag of the promptest other voter. If all answers are late, the queue may be the leader's own.

| what was tried | runs of 180 with a drop |
|---|---|
| No drop while the node says that it is sick. | 11 |
| Count only the time in which the lane ran. | the same 11 |
| Discount the other voters' lag. | 0 |

**The test** is `a_starved_leader_drops_no_healthy_voter`. **The cost** is that a dead voter is dropped later while its peers lag, by twice that lag.
