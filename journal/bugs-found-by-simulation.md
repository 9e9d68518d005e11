# Bugs found by simulation

The engine was written in one piece and first ran in the simulator. Each seed below failed on the commit
before its fix. They were long kept as a test, which [guarded nothing](aimed-faults.md#the-list-of-seeds-that-once-failed). A seed tells another story once the engine
or the nemesis changes, so to see one again, check out that commit.

One broke a promise. The rest cost progress, some of them for ever.

## Safety
**A request called invalid took effect (1616, 2093).** A transfer mixed two currencies across shards. The
participant said so, and the client was told that nothing had changed. A second copy of the front's
question then reached the owner, whose wallet had been drained meanwhile, and was logged as a final decline.
With `Overflow` in place of the currency, the same path would have moved money. *Fix:* the owner logs a
`Reject` for the request and answers its copies from that (`ledger/rejections.rs`). Having the front say
`unknown` whenever it had asked twice was simpler, but a frame that the network repeats defeats it.

## A crash
**A removed leader led on (14190, 14303).** A replica was elected with its own removal in its log,
uncommitted, and committed it. `raft` keeps such a leader and drops its proposals, which tripped our
assertion. *Fix:* it tells its followers the commit index and steps down.

## Groups stuck for ever
**A learner in an idle group was never promoted (2, and most of the 19 failures in the first 200 seeds).**
After a copy `raft` leaves a peer probing until another entry comes, and only replicating peers counted as
caught up. *Fix:* having every committed entry counts too.

**A bar that no one could reach (1411).** The leader sent entries to a learner alone and came back on an old
disk. Every restarted voter then refused to support a log behind the learner's, and a learner cannot stand.
*Fix:* only those who can be elected set the bar. A learner whose log holds its own promotion may already be
a voter and the last holder of a commit, so it both counts and may stand.

**A bar set by the dead (2664).** Two replicas took a third's longer log as their bar, and the third then
lost its disk. That is the price of rule 4, but they were no longer `held`, so status did not show it and
`release` ignored them. *Fix:* both now cover it.

**Half the voters gone, and no way back (20014, 94478).** A replica is replaced by removing it first. A disk
lost in that window left survivors that held every commit and could never elect a leader. No command could
help. *Fix:* `release --write-off` (`replica/salvage.rs`). The nemesis now aims for that window: 441 of
40,000 seeds needed the command, and none lost anything.

## Transfers that starved
Five causes hid behind one another: 19 of 3,000 seeds failed to finish a contended workload in 90 s of calm.
My first guess, the first item here, was reasonable and on its own helped not at all: 25 of 2,853 failed after it.

1. **Age did not survive a retry (1555).** A request lives five seconds and its successor has a new stamp, so
   under wait-die the oldest was always about to expire. *Fix:* the owner remembers a transfer's first stamp.
2. **A waiter queued on one wallet at a time (1177).** The oldest transfer needed two wallets of one group.
   While it waited for either, a younger one took the other. *Fix:* it queues on all of them.
3. **Waiting looked like death (4496).** A participant that parked a leg sent nothing, so after 200 ms a
   coordinator with no other traffic to it presumed it gone and aborted. *Fix:* parking is acknowledged.
4. **Congestion fed itself (313, 2410).** A lane that was behind with checkpoints refused guests as readily as
   its own work. Their owners had logged them already, so groups filled each other's logs with Aborts.
   *Fix:* guests are refused later, and not by a group that is not part of the backlog.
5. **A debit waited on credits that never came (891, 6116).** Under escrow it could be neither paid nor
   declined while any large enough credit was undecided, and doomed credits were retried without a gap.
   *Fix:* once it is half a second old, younger credits to its wallet are turned away.

Afterwards I took each fix out again. Without 4 or 5 a seed fails within 4,000. Without 1 or 3, 20,000 seeds
pass, so those two rest on their arguments and on the traces above. I did not try it with 2.

**Followers that pushed back too readily (50089, 57814)** starved transfers again later. See [review.md](review.md).

## Riders
Both were found before [riding](riding.md) landed.
- **A leg of zero waited for ever (42).** The rule for credits had been rewritten as `change > 0`, and a leg of zero joins no queue.
- **A rider borrowed for another (1502, 2247, 3481).** A rider whose credit has aborted still claims its debit, so the wallet looks
  overdrawn. The next rider borrowed that deficit too, and when the first was gone the surplus looked like free money. A third debit
  spent it without riding, and overdrew. *Fix:* a rider borrows at most its own amount. `models/ride.pml` now has this fault planted.

## The clock
- **A mended counter went on spoiling readings (53850).** A clock kept its four newest *unanswered* requests, so while most answers came, one could stay open for seconds.
  Requests had left while the counter ran 2,860 ppm slow, and their answers were delayed. 1.7 s after the counter was sound again, a reading missed true time by 0.3 ms.
  The fault was as old as the clock, and three earlier runs of 100,000 seeds had missed it. *Fix:* a request is forgotten after four rounds, answered or not.

## The store
- **A deleted log file came back and cost a node all its replicas (36119).** An entry rotted, so the store carried on what else its file had, recorded that the file was
  given up, and deleted it. The power failed before the folder was synced, and the name came back. The start read every file that it found, met the same damage, and put the whole
  log in quarantine. No file was erased and no answer was wrong, but damage to one replica had become the loss of five, none of which needed that file.
  *Fix:* a start that meets damage asks the newest file which files are still needed, and reads only those. No order of syncs would do, since a crash can also come
  before the deletion. Asking first at every start would be simpler, but would read the newest file twice. The test is `damage_to_a_log_file_that_was_given_up_costs_nothing`.
  A crash before the file is given up still costs every replica, as [storage.md](../docs/storage.md#when-the-disk-fails) says.

## Mistakes of the simulator itself
- It kept a client running after all three nodes of its cluster file had been destroyed and retired (49507). The cluster was well, but one transfer drew that client
  25 times running. [api.md](../docs/writing-a-client.md#how-the-clients-retry) says to restart a client before then, and the simulator now does so once the last of them is retired.
  It was so rare because a quarter of all tries go around the client, so a client that is stuck for good seldom fails a seed.
- It held `Now` to 40 ms of width (seeds 0, 55, 71). The design returns the lower of two `earliest`, and a
  witness's is as old as its message. It now checks the upper end, and `docs/promises.md` says so.
- It counted a lost disk as repaired too early, while its replacement was still a learner or its promotion in
  flight (4, 118, 195; 14688, 15409, 25242, 33930), and so went beyond the fault model or withheld the operator.
- Its operator would not release a replica on an old disk (2375). That is safe once every good voter has reported.

26400 and 98990 also left a group leaderless, in the same run as 20014. I did not read their traces.
