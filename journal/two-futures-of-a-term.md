# A restored leader logs a second entry for one place

**How it showed.** A leader's machine is put back to a snapshot of its memory. Until its clock notices, it still leads its old term, and logs what was under way. Those entries have the index and term of others,
which it committed in the undone time. Raft takes two such entries for the same. A follower that had missed the first took the second, either at once or after the restored node had been elected again.
Two replicas of three then lacked a confirmed transfer, and outvoted the one that had it. A restored voter did the same harm if the frames that asked for its vote were as late as it was.

**The cause.** The restored machine was left to find out for itself, and it cannot until some message tells it. And its recovery compared logs only by their last index and term.

## Why the rule needs a clock

Take the restored leader and a follower that missed the undone time, with the third replica down. Without clocks, the two read the same bytes as in a run where nothing was restored and their frames were slow.
To be safe there they must wait for the third, and so no group could outlast one dead node. The only trace is the time that the restored machine has lost, so the rule goes by that.
But it is the *receiver* that judges, by its own clock, and a wrong clock there can only delay frames unless it is behind by as much.

## The fix

**A late frame is held** (`lane/links/presence.rs`). A restored machine dates its frames by a clock that has lost the undone time, so all of them seem over 100 ms late.
No message between replicas, no Prepare, no result and no answer to a call is taken from such a frame until a later one shows that its sender had lost no time. That one is on time, or says that the sender's masters have since borne out its clock.
A lane that finds that it has lost time declares a *break*, and its peers drop what they hold from before. So neither a second entry nor a second vote reaches anyone.

**A leader's own log is checked** (`replica/tail.rs`). The second entries are now only there, in its uncommitted *tail*. It lets no later leader build on that until a peer has taken a frame that left after it.
When it recovers, it drops what nobody can have counted, and compares the rest by a checksum with each voter whose report it counts. It cannot drop them all, since a follower may have committed one by the shortcut.

**Nothing that was said to the undone time fits the second one.** A process has the same random numbers after a restore, but its turns do not come in the same nanoseconds.

| what was repeated | the harm | now |
|---|---|---|
| The number of a frame | An old acknowledgement counted for the second entry. | Numbers rise with the counter. A frame that names one which was never sent is dropped, and the replicas recover. |
| The id of a call | A read got another wallet's balance. | The counter is stirred into the ids. |
| A round of asking a witness | A strong read missed a confirmed transfer. | An answer must echo the reading that went with that round. |
| The serial of an attempt | One transfer's debit was committed with another's credit. | A successor's question has a digest of the transfer, and it counts only votes that answer it. |
| An incarnation, if one snapshot is restored twice | Two starts passed for one. | The counter is in its salt. |

The counter is in the nonce of a question to the masters too.

## What it costs

- After a stall of over 100 ms in a link or at either end, what waited there is acted on only with the next frame that is on time. If none is coming, that is a round trip.
- On a link that stays over 100 ms slow one way, or from a clock that is so far behind, each frame waits for the sender's next poll of its masters. If those are silent too, the link carries nothing.
- A starved node's frames are all late, and the frames that bear them out took CPU that it lacked. So a slow link that is doubted carries ten frames a second besides those of replicas, and the hold counts in its lag.
  A frame that only bears others out needs none itself, so that cost is bounded. But each hop of such a node takes about twice as long, and so [a busy wallet refuses its Prepares](starved-payers-test.md).
- A lane holds up to 32 MiB for each such peer, for up to 10 s.
- A new leader does not count votes that were sent to the old one, or by followers. It asks each participant at once, as it did before.
- Eight more bytes go with each frame while the sender's clock refuses, and a replica's saved state has the last term that it led.

None of this was measured on real processes.

## What is left

The rule sees only restores that lose time. One that is [hidden](snapshot-then-restart.md#what-is-left) from every clock still lets a follower take the second entry, unless a peer has first named a frame of the undone time.
An operator who releases the restored replica also excuses the comparison with the voters that are away.

## Tests

`models/futures.pml` finds the old rules with `TAKES_LATE_FRAMES` and `COMPARES_ONLY_ENDS`. The stories are in `second_futures.rs` and `undone_answers.rs` of `sim/tests/membership`,
and `one_snapshot_that_is_restored_twice_takes_two_incarnations` is among the replica's tests.

The first snapshot of a seed is now one of a process that runs on. No process can be copied, so the seed is played up to that moment, gives up the process, and is played again.
About one seed in twenty-five has one. None of 300 came to a comparison of tails that differed, so only the stories cover that. No real hypervisor was tried.
