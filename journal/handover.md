# A node's return, and what a handover costs

**The problem.** At 120,000 transfers a second, a node that came back from a kill or a pause lifted p99 over
25 ms for one to three seconds, at about the time that it was handed its groups.

**How we looked.** A throwaway build printed, with the time, each step of a handover, every slow transfer, and
every slow turn and sync. The figures are p99 in ms of single seconds of `scripts/bench.sh kill` and `pause`, with
40M wallets on an idle 32-core VM, where an ordinary second is 10 to 15. There were four causes.

## 1. The handover itself
The old leader waited for its last entry to be acknowledged before it told its heir to stand, and everyone who
asked meanwhile had to search for the leader. Now the word travels right behind the entry, the old leader names its
heir, and the heir keeps what it is sent. The longest waits in `crates/sim/tests/handover.rs`, in ms:

| | at rest | groups come back, before | now |
|---|---|---|---|
| one region | 2.0 | 3.3 to 4.4 | 2.9 to 3.3 |
| regions 60 ms apart | 182 | 590 | 369 |

Naming the heir gained nothing without the early word: messages then reach the heir before it knows to keep
them. Draining the old leader was not built, since inherited attempts cost one round trip.

## 2. Handing a group to a node that was still busy
This was the larger part. A group went back as soon as *it* had caught up, while the others still filled the
node's lanes and disk, and a handover takes three syncs there. A lane that is catching up now says in its frames that
it is strained, and must have been fit for 2 s. Two runs each:

| | a group has no leader for, ms | worst second while groups come back |
|---|---|---|
| as soon as the group is level | 5 to 28 | 26, 24 |
| once the lane is | 3 to 5 | 13, 12 |
| and spread over 2.5 s (kept) | 3 to 5 | 12, 12 |

The spread gained nothing here. It is kept so that on a worse day the delays fall in different seconds.

## 3. Waking from a pause
The second of the waking had a p99 of 74 to 107. The node found some 19,000 requests in its sockets, which
their clients had long since sent elsewhere, and passed them all on at once.

| | p99 of that second |
|---|---|
| it refuses for 150 ms, and catching up is paced from the cache as well as from disk | 29, 31, 24, 26 |
| and leaders stop sending to a follower that has gone silent | 16, 24, 19, 18, 20, 18, 27, 21 |

So **one run in eight is still over**. We suspect the first burst of catching up, since each group's allowance
of 256 KiB has filled meanwhile, or the new TLS connections. Neither was tried.

The refusal is in the daemon and not the engine, so the simulator's woken leaders are still asked, and must
still answer rightly. It needs a pause of a second: after a shorter stall of the whole host every node would refuse.

## 4. Starting beside the others
With all that mended, the second in which the process *starts* was 20 to 54 in six runs (01a4ea3), before it had
spoken to anyone. Our guess was the log being read from the shared disk. It was the loading of the books:

| | loading takes | worst second of the start |
|---|---|---|
| 16 threads, at the lowest priority | 0.4 to 0.5 s | 20, 27 |
| **3 threads** | 1.1 to 1.2 s | 18, 16 |
| 3 threads, and the log read at half speed | 1.0 to 1.2 s | 17, 17, 18, 20 |

## Found on the way
- A leader whose tick fell in the turn of its election found that no majority had answered, and stepped down.
  That made one failover take 1.1 s.
- An heir that was paused in the middle of a handover stood for election when it woke, with an old log, and left
  the group leaderless for 0.5 s. The word to stand is now dated.

## Stopping
On SIGTERM a node hands over and lingers 0.6 s. In two runs of `scripts/bench.sh stop`, on a shared machine, the
longest wait from start to end was 23 and 39 ms, against over 500 for a kill. A node whose books are stuck
hands over in the same way, before it would have to refuse transfers.

## Not done
A closed connection could start the election early. But the successor must still wait out the lease, of which
250 to 450 ms are left, so about 100 ms of 500 would be gained, and only when a process dies and its host lives.

## What an attack found
A leader stands at once when a handover's target unseats it too late to win (`4809c3f5`). A second reader found no fault in that: it only moves a timer, and Raft's election still decides.
