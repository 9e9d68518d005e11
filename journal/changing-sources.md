# Changing the sources of time, and real servers

**The problem.** Running nodes accepted a cluster file with new masters, went on asking the old ones, and then all refused. Several masters on one
machine each had a vote, so one bad clock could outvote the others. And nobody had moved a cluster from the simulated reference to real servers.

## Following an edit
A node's clock now swaps its sources and keeps its last agreement. If the new masters keep the same time, nothing pauses. If they do not, the clock
sees a [step of all sources](three-references.md), so no second mechanism is needed.

That is safe only if all nodes leave the old time within the pause after a step, which is 400 ms. Nodes read their file every 500 ms, so even nodes that
share one file could have missed that. They now read it every 100 ms.

With a file on each host, no period is short enough. Two options were weighed, and neither was built:

| option | why not |
|---|---|
| Make the masters part of an epoch, which spreads by itself | A node that is cut off from its peers but hears the old masters would stay on the old time. |
| Let the references slide towards real time first | At 100 ppm a second takes three hours, and it needs a reference that follows NTP. |

So the documented way stops the old masters first, and waits until no node serves. That costs a pause, once in a cluster's life.

## Masters on one machine
Only the first that is listed on each machine is asked. Joining the answers of a machine's masters into one interval would keep its vote when that
first process dies. But then the clock, the step detection and the references would each have to know of machines, and a dead master is already allowed for.

## Against chronyd
`cluster/sources.rs` runs stock chronyd, fed through its socket driver by a stand-in for a GPS receiver. Our first try used `makestep`, which cannot work
with `-x`. Without it chronyd follows a step of a second in about 0.6 s, and meanwhile states a bound of 0.5 to 2.3 s, so nodes refuse.

Six nodes in three regions, five servers in each, `peak` at 500/s with the history checked, on a very busy machine, one run each:

| fault | violations | missed | longest wait |
|---|---|---|---|
| All servers step by +1 s, −1 s and −1 s, before nodes kept a [floor](proved-past.md) | 1,040 | | |
| The same with the floor | 0 | 0 | 2.3 s |
| One region's servers and nodes are killed for 5 minutes | 0 | 0 | 0.43 s |

The 2.3 s is over the 2 s that a step back of a second should cost. It includes the client's back-off between tries, which was not separated from the pause.

## On separate machines
Three nodes on VMs of 2 cores, each with a reference and a master, and two more VMs with masters. The simulated time was in one region, with a round trip of about 2 ms.
`meridian bench --workload peak --wallets 1000000 --rate 5000 --seconds 375` ran once, at `f9870ad`. All three processes on the active reference's host
were stepped by −1 ms, 1 ms, −50 ms, −1 h and 1 h, and frozen for 3 s. Then that host was cut off and lost its power for 5 minutes.

Nothing was missed in 1,875,000 transfers, and there was no violation. The longest wait was 572 ms.
