# When a client sends again, and what it may then say

## The problem
A node killed or paused for 3 s must cost no transfer more than 2 s, and overload must not feed on itself. The first wants quick retries and
the second few. And after any number of tries, "refused" must still mean that nothing can happen.

## Telling a silent node from a slow one
A paused node's socket says nothing. Neither does a healthy node whose transfers all wait for a shard's election, which takes 0.5 to 0.9 s.
The first two options were rejected on paper.

- *A timeout for each request* must outlast an election, or every failover resends everything. Then a pause costs that timeout.
- *HTTP/2 keep-alive* at 300 ms closes the connection, so each false alarm loses every answer under way, and ends long audits.
- **A ping in the stream**, sent only to a node that owes answers and has been quiet for 40 ms. After 300 ms more its work moves, so it is
  waiting on a live node when the election ends. The connection stays, and late answers still count. Time in which the client itself did not
  run is not held against a node, and if all nodes are silent nothing moves.

A timeout of 1 s remains, for a node that hears its clients but not its peers.

Measured with `meridian bench --workload peak --wallets 200000 --seconds 12` on `meridian up`'s three nodes, with TLS, the fault 4 s in and
undone 3 s later. Other work kept the 32-core machine at the load shown. No run had a violation.

| transfers/s | load | fault | longest wait | missed |
|---|---|---|---|---|
| 30,000 | 55 | none | 54 ms | 0 |
| 30,000 | 58, 64 | SIGSTOP | 615, 577 ms | 0 |
| 30,000 | 61, 71 | SIGKILL | 599, 607 ms | 0 |
| 120,000 | 62 | SIGSTOP | **8.9 s** | 0 |
| 120,000 | 67 | SIGKILL | **10.3 s** | **123,896** |
| 120,000 | 37 | none | 382 ms | 0 |
| 120,000 | 38 | SIGSTOP | 727 ms | 0 |
| 120,000 | 40 | SIGKILL | 1,040 ms | 0 |

In the two bad runs the cluster was slow for most of the time (medians of 0.5 and 2.2 s). We suspect that the nodes were short of CPU, but did
not run that rate without a fault at that load, and the last three rows are of a later commit, so this is not proved.

The Python client, with 16 threads at about 1,100 transfers/s, waited at most 618 ms through a pause and 644 ms through a kill.

## The retry budget
The usual budget lets retries be a tenth of the traffic, and fails the rest at once. But a failover leaves a second's worth of requests to
retry, which that would either fail or take ten seconds to drain. So ours counts only waste: a retry that succeeds gets its token back, and one
that finds no token waits for one. Moving off a dead node is free, as it adds no load. The client's backlog is bounded, so under lasting
overload it is new work that is turned away, before it costs a node anything.

In `overload_is_not_amplified_and_its_backlog_drains_afterwards`, 100,000 transfers that are all refused for 2 s cause fewer than 4,600 retries,
and all complete within a second of the node's recovery.

## Refused or unknown
The client counts the tries that it sent and that no node has ruled out. A transfer that fails with any such try is unknown. Two cases are easy
to get wrong:

- A request handed to a gRPC channel that is still connecting fails just as one whose answer was lost. So neither client hands over a write
  until the node has been reached, and a cluster that is down gives "refused".
- "Unknown wallet" on the second try does not settle the first. A paused node may wake with that copy after the wallet has been opened.
