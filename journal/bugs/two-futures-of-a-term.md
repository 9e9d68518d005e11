# A restored leader logs a second entry for one place

**How it showed.** A leader's machine is put back to a snapshot of its memory. Until its clock notices, it still leads its old term, and logs what was under way. Those entries have the index and term of others,
which it committed in the undone time. Raft takes two such entries for the same. A follower that had missed the first took the second, either at once or after the restored node had been elected again.
Two replicas of three then lacked a confirmed transfer, and outvoted the one that had it. A [restored voter](restored-voter-late-frames.md) did the same harm.

**The cause.** The restored machine was left to find out for itself, and it cannot until some message tells it. And its recovery compared logs only by their last index and term.

## Why the rule needs a clock

Take the restored leader and a follower that missed the undone time, with the third replica down. Without clocks, the two read the same bytes as in a run where nothing was restored and their frames were slow.
To be safe there they must wait for the third, and so no group could outlast one dead node. The only trace is the time that the restored machine has lost, so the rule goes by that.
But it is the *receiver* that judges, by its own clock, and a wrong clock there can only delay frames unless it is behind by as much.

## The fix

**A late frame is held** (`lane/links/presence.rs`). A restored machine dates its frames by a clock that has lost the undone time, so all of them seem over 100 ms late.
No message between replicas, no transfer, no Prepare, no result and no answer to a call is taken from such a frame until a later one shows that its sender had lost no time. That one is on time, or says that the sender's masters have since borne out its clock.
A lane that finds that it has lost time declares a *break*, and its peers drop what they hold from before. So neither a second entry nor a second vote reaches anyone.

**A leader's own log is checked** (`replica/tail.rs`). The second entries are now only there, in its uncommitted *tail*. It lets no later leader build on that until a peer has taken a frame that left after it.
When it recovers, it drops what nobody can have counted, and compares the rest by a checksum with each voter whose report it counts. It cannot drop them all, since a follower may have committed one by the shortcut.

**Nothing that was said to the undone time fits the second one.** A process has the same random numbers after a restore, but its turns do not come in the same nanoseconds.
That is how it tells apart the [numbers of frames](reused-frame-numbers.md), the [ids of calls](reused-call-ids.md), the [rounds of asking a witness](reused-witness-rounds.md) and [incarnations](reused-incarnations.md).
The [serial of an attempt](reused-attempt-serials.md) goes with a digest of its transfer.

## What it costs

- After a stall of over 100 ms in a link or at either end, what waited there is acted on only with the next frame that is on time. If none is coming, that is a round trip.
- On a link that stays over 100 ms slow one way, or from a clock that is so far behind, each frame waits for the sender's next poll of its masters. If those are silent too, the link carries nothing.
  With 110 ms one way between three simulated regions, a transfer took 431 ms instead of 223, a failover 3.5 s instead of 1.5, and a handover 2.0 s instead of 0.9. With every master silent for 30 s no transfer was confirmed, where all had been before. At 90 ms those figures did not change.
- A starved node's frames are all late, and the frames that bear them out took CPU that it lacked. So a slow link that is doubted carries ten frames a second besides those of replicas, and the hold counts in its lag.
  A frame that only bears others out needs none itself, so that cost is bounded. But each hop of such a node takes about twice as long, and so [a busy wallet refuses its Prepares](starved-payers-test.md).
- A lane holds up to 32 MiB for each such peer and [128 MiB in all](held-frames-of-many-peers.md), for up to 10 s.
- Eight more bytes go with each frame while the sender's clock refuses, and a replica's saved state has the last term that it led.

None of this was measured on real processes.

## What is left

A follower can still take the second entry if the counter is [set forward and no machine remembers](second-entry-on-time.md), or in one case of an [equal step back](second-entry-after-a-step.md).
So can a follower that was frozen, with its counter, for just the time that was undone: to it the frames are on time. A confirmed transfer is then in only one log of three.
The two read the same bytes as if nothing had happened but the death of the third replica. Neither sees a gap or a break, and the entry can arrive before either next asks a master.
So there is no sign on which to begin a wait. Only a master's word before *every* entry could help. That costs each commit a round trip, and all commits while the masters are silent.
Stock servers would do, since both clocks are then behind them. It [was tried](waits-for-a-referee.md), and broke the promise for one crash (`known_bug_a_follower_that_was_frozen_for_the_undone_time_takes_a_second_entry`).
A leader that reboots together with a peer can keep a second entry that [nobody contradicts](second-entry-beside-a-reboot.md#what-is-left).
An operator who [releases the restored replica](release-of-a-restored-leader.md) excuses the comparison with the voters that are away, unless its masters know that its disk is old.

## Tests

`models/futures.pml` finds the old rules with `TAKES_LATE_FRAMES` and `COMPARES_ONLY_ENDS`. The stories are in `second_futures.rs` and `second_entries.rs` of `sim/tests/membership`.

The first snapshot of a seed is now one of a process that runs on. No process can be copied, so the seed is played up to that moment, gives up the process, and is played again.
About one seed in twenty-five has one. None of 300 came to a comparison of tails that differed, so only the stories cover that. No real hypervisor was tried.
