# A ledger for tests

## The problem

The smallest cluster was six processes and took 2.3 s to serve. A test of a hold's expiry had to wait for it.

## What it runs

| option | verdict |
|---|---|
| The simulator behind a socket | Not built. It has no services, and would have to simulate every heartbeat of a skipped week. |
| One node that trusts its own clock | Not built. The cluster file would have to allow one machine, and a real node could then be started from such a file. |
| Two ordinary nodes in one process, each with a time master | Chosen. The file is a valid one, and what differs is set only by `dev` itself. |

## Where the start's time went

Each row adds to the one before. The host was busy, and the build in the tests' profile.

| | time to serve |
|---|--:|
| `up`, with two nodes that run the masters | 2.6 s |
| One process, masters with no source and polled every 20 ms, and no 2 s wait for a newer cluster file | 0.72 to 0.81 s |
| The census asked again after 50 ms, and not 500 | 0.23 to 0.37 s, in eight starts |

I took the second row's half second for the masters' patience, which is also 500 ms. The clocks served after 0.1 s. The first census had been sent before the other node listened.

## Moving the clock

Masters book a step of their source and go on as before, by design, and raising their floor takes over 10 s. So the skip is added to the nodes' readings, at one instant for both, and the masters never hear of it.
The first try then refused every request: the engine doubts a clock that leaps while its counter does not. Moving the counter too would have told the nodes that they had not asked their masters for a week. So a ledger for tests skips that one doubt.
A transfer straight after a skip of 11 days takes 2 to 4 ms.
