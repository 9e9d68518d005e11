# One node in each region: two round trips stay

**The problem.** With a node in each of three regions, a payment takes two round trips between regions: one to its witness, and one to commit. That is 128 ms, where a region of two machines takes 64.

| option | what it gains | why it is not in |
|---|---|---|
| Ask the witness while the Prepare replicates. | One trip. Not built. | A Prepare in the log commits, whatever the witness says. A successor cannot tell a stamp that was borne out from one that was not, and the first may have been confirmed. |
| A far participant gives the second clock, as a near one does for a hasty transfer. | One trip, but only for payments between regions. Not built. | Commit-wait would need a frame from that participant a few milliseconds after its vote, or a lone caller pays the second trip there. |
| Date the stamp ahead by the one-way delay, and count a follower's acknowledgement only if its `latest` was below the stamp. | One trip and a cover's width. Not built. | Each follower must save its verdict with the entry. If the leader restarts beside one dead follower, nobody knows whether that one was in time, so the group must wait. It also ties Raft to the clock. |
| The second clock is a quorum of the region's masters, asked after the request arrived. Built in 02f3a55f. | In the simulator, with regions 60 ms apart, payments, strong reads and `Now` each took under 75 ms, also beside two liars. | See below. |

The last needs no assumption beyond the stated ones, and passed all stories of the clocks. It counts how often the clock was hurried, so it needs no counter to show that the answers are new.
It has no model, and was not run on real processes or with the seeds.

It gives up something that is not promised. Among three nodes any two pairs share a clock, so order holds today even if one region's sources part unseen, or all its masters lie.
With the masters as the second clock, such a region would misorder by up to about 50 ms, where the proved time stops it. We would not widen a known wrong answer for speed, and took it out again.
