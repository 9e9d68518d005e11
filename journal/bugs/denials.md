# A lease cannot deny an outcome

## The problem
With every clock right, a client was told a transfer's outcome, and a later lookup at the old leader said "pending" or "nothing".

A lookup was served like a read of balances, under the leader's lease. A lease keeps successors from *stamping* below its end, and that
is enough for balances. But a successor may *decide* below it. It finishes the old leader's attempts at their old stamps, and a
participant declines at a timestamp of its own. Those have long passed, so the reply leaves at once, while the old lease still has up
to 10 ms to run, or more if the successor's clock is wrong.

The simulator had lookups and checked them. It never sent one to the right node within those 10 ms.

## Options
- **Hold every outcome until all earlier leases are over.** Lookups stay free. But a client can also learn of a commit from the payee's
  statement, in another group, and that path would need the same wait.
- **Commit an entry before denying.** If it commits, nobody had replaced this leader when it looked. It uses no clock, and does not
  care how the client learned of the outcome. It costs a round of replication for each lookup that finds no outcome, shared with whatever else is being logged.

We took the second. Lookups are rare, and one that finds an outcome no longer waits even for a lease.

## The other denials
| | why it holds |
|---|---|
| A transfer names an unknown wallet | The leader already committed the request's stamp before saying so. |
| A read names an unknown wallet | It is as of a timestamp under the lease, and openings are always stamped afresh. |
| A conflict, or other terms | These report something that is in the book, and are not denials. |
| "No such commit", to a participant | It is limited to the answerer's term: see `models/commit.pml`. |
| An unblocked read names an unknown wallet | **It did not hold.** Such a read moves back below undecided transfers, perhaps to before an opening that had been confirmed. |

The oracle had a line that excused the last. With it gone, 3 of the first 1,280 seeds failed. Such a read is now refused, and can be tried again.

Simulated clients now follow three outcomes in ten with a lookup at every node, and a journal or statement counts as telling an outcome.
Even so, 1,500 seeds passed with the entry left out, so the guard is the scripted story in `sim/tests/paused_leader.rs`.
