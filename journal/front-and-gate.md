# Both clock rules in one place

## The problem
The first design had the coordinator take the witnessed stamp, and each leader gate its own replies. Then
transfers, declines, replays, lookups, openings, reads and scans each need their own path through both rules,
and a forgotten one is a wrong answer that shows only when a clock is wrong.

## The choice
The lane that takes a request, its *front*, stamps it before asking any group, and holds the one reply at its
gate. Groups answer with the timestamp that the answer depends on, and never decide anything by a clock. So a
leader frozen mid-transfer has no verdict to carry across the freeze.

Retries inside the cluster reuse the stamp. That has two uses that we had not planned. "Unknown wallet" can be
judged as of the stamp, so every try of a request gets the same verdict. And time spent queueing counts towards
commit-wait.

## Not built
**Letting a participant be the witness**, which would save the witness's round trip on cross-node transfers.
The coordinator's Prepare would then carry an unwitnessed stamp into its log, and one clock in the far future
would raise that group's floor for good. The round trip costs about 1 ms of a transfer's 5 on one machine.

## Finding leaders
A front never retries against a dead leader. Work for that group waits, one probe goes to its replicas, and the
one that starts to serve answers everyone who asked. Retrying each request with backoff was the first plan: at
120,000 transfers a second and a failover of 0.6 s we estimated over a million retries a second on the survivors.
With a node killed at that rate, the longest wait was 537 to 572 ms in four runs, and nothing was missed.

## Raft without ticks
The `raft` crate is never ticked. We call `campaign` and `ping` from our own deadlines, with replicas taking
turns by their place in the cluster file. That makes a seed replay without reaching into the library's random
timeout, and votes seldom split. The lease is 450 ms because the first follower campaigns after 400: a longer one
would add to every failover, and a shorter one would only add entries.
