# The journal

Each entry has a problem, the options that were tried, their figures and the wrong guesses.
Entries tell how things stood when they were written. [`docs/`](../docs) tells how they stand now.
Every reviewer or outsider that an entry mentions was a language model that had not written the code.

[`bugs/`](bugs/README.md) has an entry for each single bug. [open-faults](open-faults.md) lists what is suspected or unproved, and [going-back](going-back.md) says why some of this work was once set aside. [loosened-checks](loosened-checks.md) has a second reader's verdict on each check that was loosened.

## Twenty decisions to read first

**Payments**
- [The first version, with locks and an LSM tree, and where its time went](baseline.md)
- [Claims on a balance in place of locks](escrow.md)
- [A commit in one round trip between regions](one-round-trip.md)
- [Many commits in one message](commit-by-the-batch.md)
- [Holds, refunds and terms as one kind of step](operations.md)
- [Strong reads with no log entry and no trust in a clock](read-index.md)

**Time**
- [Agreeing on an interval when masters lie](interval-agreement.md)
- [Two clocks for each timestamp and each reply](front-and-gate.md)
- [Masters that only slew](masters-that-slew.md)

**Replication**
- [Many shards in one Raft group](shared-groups.md)
- [Placing groups with no coordinator](placement.md)
- [Never trusting a disk after a reboot](crash-vectors.md)
- [Dropping a dead voter, so that the others may reboot](everyday-failures.md)
- [Finding restored machines by evidence, and not by timing](restores-by-evidence.md)
- [Going on after a majority is lost](write-off-generations.md)

**Storage, load and testing**
- [History in immutable runs](books.md)
- [Backing up events, and not files](backup.md)
- [One rule for batching](batching.md)
- [One rule for admission](admission.md)
- [Running the shipped code in a deterministic simulator](simulation.md)

## All decisions and measurements

**The ledger**
- [baseline](baseline.md): the first version, with locks, an LSM tree and a Raft group for each shard.
- [dense-leaders](dense-leaders.md): claims and identities that miss the cache less.
- [escrow](escrow.md): claims on a balance in place of locks.
- [operations](operations.md): holds, refunds, terms and deadlines as one kind of step.
- [names-and-keys](names-and-keys.md): wallets under names with no directory, and an index of keys in each group.
- [seals](seals.md): signed hash trees over a period, and what a receipt can prove.
- [contention](contention.md): busy wallets near zero, and why they are drained in one go.
- [replacing-holds](replacing-holds.md): raised holds, tips, and the details of a line.
- [riding](riding.md): spending a credit before it is decided, and declining in the recent past.
- [collapse](collapse.md): why thin wallets confirmed less as the load rose, and the five causes.
- [shared-groups](shared-groups.md): many shards in one Raft group.
- [front-and-gate](front-and-gate.md): both clock rules in one place.
- [groups-disagree](groups-disagree.md): sums for each pair of groups, which catch folders from different moments.
- [half-applied](half-applied.md): why a resend after a write-off is answered and not posted.
- [ended-holds](ended-holds.md): recording a hold's end, which was inferred from sums.
- [repairs-of-old-data](repairs-of-old-data.md): repairing what earlier releases left after write-offs.
- [rebuild-before-serving](rebuild-before-serving.md): a model of rebuilding a written-off group before it serves, which is not built.
- [hot-path](hot-path.md): where a lane's time goes.
- [packed-records](packed-records.md): a log of less than half the size, and what limits the rate now.
- [cache-misses](cache-misses.md): why a flat profile was still mostly waiting, and what is left before a million a second.
- [commit-by-the-batch](commit-by-the-batch.md): many attempts in one message, found by position, and what a transfer still costs.
- [rows-in-the-log](rows-in-the-log.md): a second design for the top rate, hot wallets and floods.
- [a-million](a-million.md): fewer and fuller steps at every load, cheaper merges, and why a million a second still misses 25 ms.
- [overload](overload.md): admission by Little's law.
- [admission](admission.md): one rule for admission, deadlines, and when the client stops retrying.
- [excess](excess.md): the second design of admission, in which the client keeps the excess and a hiccup misses nothing.
- [bursts](bursts.md): bursts, standing queues, one busy payer and many audits.
- [read-index](read-index.md): strong reads confirmed from the followers' memory: a third quicker, and how its questions buried a starved node.
- [far-reads](far-reads.md): a strong read across regions in one round trip; leased and settled reads.
- [short-rows](short-rows.md): declines that stay in their sections.
- [small-messages](small-messages.md): far reads that no longer move up, messages of three rows, and holds among sections.
- [new-leaders](new-leaders.md): a kill at 600,000 a second, and why it still costs over 250 ms.
- [slices](slices.md): reads as slices, and transfers as sections, at the front.
- [wallet-limits](wallet-limits.md): caps, and limits on debits in a window.
- [sections](sections.md): the log and the leaders work by the block.
- [precedence](precedence.md): who goes first on a wallet.
- [sums-of-debits](sums-of-debits.md): sums of debits, and a budget for each turn.
- [reads-by-rows](reads-by-rows.md): why strong reads moved up, dealing by the last wallet, and why the median read waits for a transfer.
- [small-sections](small-sections.md): the commit path among many groups, and a design that lost.

**The clock**
- [reference-time](reference-time.md): where true time came from at first.
- [three-references](three-references.md): time that rests on no one machine, and a step of all sources.
- [real-time](real-time.md): masters that follow NTP or PTP, and ClockBound's format.
- [changing-sources](changing-sources.md): moving a running cluster to real servers, and the runs with chronyd and on separate machines.
- [interval-agreement](interval-agreement.md): agreeing on an interval when masters lie.
- [drift-accounting](drift-accounting.md): how a reading ages.
- [fresh-readings](fresh-readings.md): a stale read with one wrong clock at a time, and dating a reading without a clock.
- [proved-past](proved-past.md): what keeps answers in order when all clocks step back together.
- [two-bounds](two-bounds.md): the rule that replaced five rounds of margins above that time, and what slow masters cost.
- [finding-a-witness](finding-a-witness.md): healthy nodes that refused, and a search that opened too many connections.
- [sync-storm](sync-storm.md): thousands of clocks that poll five masters.
- [third-clock](third-clock.md): two frozen machines misordered a transfer.
- [seen](seen.md): a caller keeps its own order against any number of wrong clocks.
- [clock-beside-a-dead-node](clock-beside-a-dead-node.md): the id of the references' line, and excluding a silent machine under stock servers.
- [served-line](served-line.md): a node on an old disk learns its time line's id from a peer.
- [cover](cover.md): keeping order across a step that no clock sees.
- [widths-after-the-cover](widths-after-the-cover.md): which limits rest on an interval's width.
- [clocks-that-must-wait](clocks-that-must-wait.md): the stops of the clocks that no rule can end.
- [masters-that-slew](masters-that-slew.md): masters that never step. It replaces the references' protocol and the nodes' own cover.
- [late-steps](late-steps.md): when a step is known to have reached every region, and what cannot be known.
- [seeds-of-0.5.0](seeds-of-0.5.0.md): what fresh seeds found before the release.
- [series-of-steps](series-of-steps.md): many small steps that one region sees, and sources that wobble.
- [trusted-masters](trusted-masters.md): a bare quorum restarts the time, and the stops that remain.
- [order-across-regions](order-across-regions.md): a cover against a far quorum, both built and measured.
- [check-of-the-slewing-clock](check-of-the-slewing-clock.md): nine runs that the old clock survived or that split the time, all found by reading.
- [nodes-without-joining](nodes-without-joining.md): nodes that need no agreement to serve.
- [one-node-in-each-region](one-node-in-each-region.md): why that layout still takes two round trips.
- [one-mode-of-time](one-mode-of-time.md): one mode of time, and the way to it from 0.4.0.
- [masters-in-the-nodes](masters-in-the-nodes.md): masters inside the nodes, and how they move.
- [a-shorter-commit-wait](a-shorter-commit-wait.md): what the slewing clock gained for callers.
- [time-without-history](time-without-history.md): time without a history of steps.
- [placing-the-masters](placing-the-masters.md): the masters as a quorum like a group's.
- [waiting-for-far-clocks](waiting-for-far-clocks.md): order between regions by measured clocks. It replaces the history of steps.
- [without-a-quorum-of-regions](without-a-quorum-of-regions.md): a region that hears too few others goes on, ever later, and why that must end.
- [stops-of-the-time](stops-of-the-time.md): waits and errors of the masters that stay, with the runs that look alike.

**Replication and recovery**
- [crash-vectors](crash-vectors.md): eight ways to lose confirmed money in a restart or a move, and the one design that ended them.
- [restart-proofs](restart-proofs.md): how a node that was merely killed shows that its disk is not old, and why that makes its restart a pause.
- [everyday-failures](everyday-failures.md): dropping a voter that is gone, a clean stop with no token, a shorter census, and a write-off outside Raft.
- [dropping-voters](dropping-voters.md): building the drop, the clean stop and the shorter census, and where the code left the design.
- [even-voters](even-voters.md): four and six voters, whose quorums share two replicas.
- [masters-as-a-fence](masters-as-a-fence.md): time masters that stop written-off nodes.
- [newest-epoch-in-the-folder](newest-epoch-in-the-folder.md): why an old cluster file undoes nothing, and who made each epoch.
- [trusted-disks](trusted-disks.md): the switch that lets any majority serve after a power cut.
- [self-healing](self-healing.md): stand-ins for a dead node's replicas, on spares that the cluster file already names, and why healed is not whole.
- [write-offs](write-offs.md): an operator's word is true for one moment. How a replica acts on it later with no clock and no gossip.
- [write-off-generations](write-off-generations.md): freeze, fence and install in place of takeovers, which the older entries on write-offs describe.
- [restores-by-evidence](restores-by-evidence.md): deleting the detection of restores from timing, what had to stay, and what it had silently been doing.
- [host-signal](host-signal.md): asking the hypervisor whether the machine was restored, and refusing to start where it cannot say.
- [forks](forks.md): tokens and chained checksums, by which peers find a restore that no host signals.
- [cost-of-evidence](cost-of-evidence.md): `peak` before and after the detection of restores was replaced.
- [cost-of-0.4.0](cost-of-0.4.0.md): what the fixes of 0.4.0 cost in cores and milliseconds.
- [digests](digests.md): replicas that check their books and each other, and what a failed check may do.
- [vendored-raft](vendored-raft.md): why the Raft library is copied into the repository, and how the copy was checked.
- [changing-the-replicas](changing-the-replicas.md): changing the replicas, zones and regions of a running cluster.
- [catching-up](catching-up.md): catching up and copying with what payments leave.

**Storage**
- [own-log](own-log.md): why raft-engine went, and what the page cache cost.
- [log-tail](log-tail.md): what holds up the log's sync.
- [books](books.md): history in immutable runs, against an LSM insert for each row, and why the LSM tree was removed.
- [bounded-history](bounded-history.md): telling that a transfer is new, in fixed memory.
- [aged-ledger](aged-ledger.md): one read for a new id, off the lane, when the filters are far beyond memory.
- [fewer-bytes](fewer-bytes.md): every byte of a transfer on disk, an id that was kept twice, and books that all merged at once.
- [bulk-budget](bulk-budget.md): the bad seconds of a long run, and pacing checkpoints, merges and zeros.
- [sustained-rate](sustained-rate.md): the slow spells of a long run, and a log that is short while all replicas are in step.
- [resumable-copies](resumable-copies.md): a rebuild that never ended, and how fast a copy must be to outrun the merges.
- [damage](damage.md): why a flipped bit costs one replica and not a node, and a label that was never synced.
- [sick-disk](sick-disk.md): committing on any two disks, what else had waited for the third, and a status that said all was well.
- [disks-that-fill](disks-that-fill.md): all nodes exited together when their disks were full.
- [backup](backup.md): why a backup copies events and not files, and the bugs that its seeds found.
- [backup-lag](backup-lag.md): a backup that fell 22 s behind, and comparing old series once.
- [archive](archive.md): moving old runs to an object store, and what must stay on the disk.
- [archive-copies](archive-copies.md): three replicas, three copies of the archive.
- [exact-restores](exact-restores.md): a restore gives exactly the ledger at its time, or is refused.
- [history-in-parts](history-in-parts.md): history that merges do not write again.
- [audits-of-the-past](audits-of-the-past.md): old instants from the runs' totals.
- [stalls-in-the-books](stalls-in-the-books.md): how rows are best fetched, and what that did not gain.
- [screens](screens.md): one filter for all of a book's runs.
- [merges-by-windows](merges-by-windows.md): merging many rows at a time.
- [unsaved-tallies](unsaved-tallies.md): a list in place of a tree.
- [memory-budget](memory-budget.md): memory as a budget.
- [backups-that-look-alike](backups-that-look-alike.md): two backups that no check can tell from sound ones.

**The node**
- [engine-in-parts](engine-in-parts.md): the engine as six crates, and what each may borrow of a lane.
- [limits](limits.md): eight ways in which one caller could stop payments, and the fixed limits that end them.
- [bulk-beside-payers](bulk-beside-payers.md): why sixteen journals slowed payments, why low priority did not help, and the rates that did.
- [threads-and-pacing](threads-and-pacing.md): which threads there are, and how often they wake.
- [batching](batching.md): one period in place of a dozen mechanisms, and four designs that lost.
- [rounds](rounds.md): what a round between nodes costs, why lanes keep their own frames, and which waits pay.
- [cheaper-rounds](cheaper-rounds.md): fewer hops for a forwarded transfer, the designs that lost, and what bounds a light load.
- [fewer-lanes](fewer-lanes.md): four lanes by default, and what shorter waits cost in CPU.
- [lean-http2](lean-http2.md): `h2`, an HTTP/2 of our own and nghttp2 on the API port, and what a call costs with each.
- [unary-calls](unary-calls.md): what one call at a time costs, a short way past tonic, and why a few callers must not wait for company.
- [light-loads](light-loads.md): spending spare latency on CPU.
- [waves](waves.md): waiting once for company, and turning the lanes on as few threads as will do.
- [renames](renames.md): the usual words in place of private ones, with the old and new names of types, files and tests.
- [steady-rounds](steady-rounds.md): one round for a node under a steady load.
- [bytes-to-the-front](bytes-to-the-front.md): requests as bytes, replies as words, and callers who wait.
- [shape-of-a-node](shape-of-a-node.md): what lanes, groups and threads cost in a round.
- [fewer-wake-ups](fewer-wake-ups.md): gathered replies, longer rounds and reused blocks.
- [quicker-rounds](quicker-rounds.md): where a round waits, and what shorter waits cost.
- [waiting-callers](waiting-callers.md): fewer threads for a crowd of unary callers.
- [idle-nodes](idle-nodes.md): what wakes a node that has nothing to do.
- [callers-that-wait](callers-that-wait.md): designs for unary callers, none of which was kept.
- [overload-at-the-door](overload-at-the-door.md): overload from many small callers.
- [packets-across-regions](packets-across-regions.md): gaps on every link, longer rounds, and when groups propose.
- [admission-by-cost](admission-by-cost.md): what each kind of request costs, strain for each leader, and tokens that share a thread by time.
- [starved-nodes](starved-nodes.md): telling what others take from a node from what its own work costs it.
- [beside-a-stopped-group](beside-a-stopped-group.md): what a stopped group must cost the others, and what it cost them needlessly.

**The cluster**
- [placement](placement.md): where groups live, with no coordinator.
- [packets](packets.md): why a large cluster relays.
- [hubs](hubs.md): one link in use for each node, a beat and long rounds, and why 600 nodes still miss their target.
- [cut-links](cut-links.md): one rule that takes frames round a cut link, at any size.
- [failover](failover.md): the budget of each step after a node dies, and what a late node may not cause.
- [handover](handover.md): why a node's return was felt, and what a handover costs.
- [region-cut-at-600](region-cut-at-600.md): why losing a region at the full size melted down, and the bounds that stop it.
- [short-of-cpu](short-of-cpu.md): timeouts that stretch, refusing by each leader's delay, and a smaller window that lost.
- [hot-group-at-48](hot-group-at-48.md): what holds 48 nodes back: packets, hot groups and overload.
- [lending](lending.md): leaders that moved off slow and hot nodes by a forecast of load, which has been removed.
- [health](health.md): the one measure by which a lead leaves a node that loses packets, is starved or has a hung disk.
- [pruning](pruning.md): each rule for thin wallets and for lending, switched off in turn.
- [second-pruning](second-pruning.md): an outsider tries the page on flow control, judges the changed tests, takes seven more mechanisms out, and counts again.
- [spreading-the-file](spreading-the-file.md): new epochs that reach every node, and a watcher that writes them.
- [tail-across-regions](tail-across-regions.md): where the p99 across regions goes.
- [one-round-trip](one-round-trip.md): followers that vote for their leader, and a participant as the second clock.
- [cadence](cadence.md): steps that follow the host's load, and an admission window that closed for good.
- [unequal-machines](unequal-machines.md): hot groups on the fastest machines, shared reads, and packets that only acknowledged.
- [local-cluster](local-cluster.md): starting, killing and finding processes on one host.
- [upgrades](upgrades.md): one format for folders and frames, and how it is frozen.
- [check-of-the-upgrade](check-of-the-upgrade.md): an independent test of the upgrade, even voters and the fence, and the fault tests that became less strict.
- [one-format](one-format.md): one format at run time, in place of rolling upgrades between formats.
- [credentials-that-rotate](credentials-that-rotate.md): changing a token failed payments, and any payer could mint money.
- [signed-epochs](signed-epochs.md): an epoch of the cluster file must prove that it was chosen.
- [host-files](host-files.md): a host file, and state that only epochs change.
- [dev](dev.md): a ledger for tests.

**Clients**
- [stream-shape](stream-shape.md): why the stream carries batches of columns.
- [backlog](backlog.md): why new requests stayed slow after a surge.
- [thin-clients](thin-clients.md): batching and forks in Python, the clients for Go and Java, and `import`.
- [feed](feed.md): paging the books in place of pushing, where a decline is placed, and what a cursor knows of write-offs.
- [cursors-and-misread-input](cursors-and-misread-input.md): resuming inside a tie, times in the wrong unit, and how old a stale read is.
- [client-retries](client-retries.md): when a client sends again, and what it may then say.
- [http-and-json](http-and-json.md): the API as HTTP and JSON, and a TypeScript client.
- [sinks](sinks.md): events to Kafka and webhooks.
- [export](export.md): exports and totals.
- [kafka-epochs](kafka-epochs.md): Kafka's transactions, when requests come late.
- [what-a-token-sees](what-a-token-sees.md): what a limited token sees.

**Measurements**
- [costs-of-0.6.0](costs-of-0.6.0.md): what the fixes of 0.6.0 cost the main job, the bugs that they made, and leads.
- [load-generator](load-generator.md): a load that cannot hide a stall.
- [performance-of-0.1.0](performance-of-0.1.0.md): the benchmarks of 0.1.0 and the versions before it, with their plots.
- [performance-before-0.5.0](performance-before-0.5.0.md): the benchmarks of 0.3.0, the earlier targets, and PostgreSQL.
- [against-tigerbeetle](against-tigerbeetle.md): where TigerBeetle was ahead of 0.1.0 on one machine, and where behind.
- [main-job](main-job.md): a decline's second round, a period that flapped, and why 600,000 a second does not last.
- [a-billion-wallets](a-billion-wallets.md): opening them, what they cost a node, and checking histories where they are.
- [where-the-time-goes](where-the-time-goes.md): the main job at full size, phase by phase, beside the hardware's limits.
- [nations-peak](nations-peak.md): the loss of a region, nodes that call themselves sick, and a cold start of 600.
- [sick-machines](sick-machines.md): each fault of one machine, on six VMs in one region and in three, and what only they showed.
- Superseded runs: [on many machines](runs-on-many-machines.md), [of uneven traffic](runs-of-uneven-traffic.md) and [of the clock](runs-of-the-clock.md).
- [meter](meter.md): counting instructions, which ignores noise.
- [what-the-columns-gained](what-the-columns-gained.md): far less in time than in instructions.

**Checking**
- [simulation](simulation.md): what the simulator does, and how we know that it can fail.
- [stages-of-ci](stages-of-ci.md): the stages of CI, and what each costs.
- [simulated-costs](simulated-costs.md): work takes time in the simulator, and how well that predicts real runs.
- [bugs-found-by-simulation](bugs-found-by-simulation.md): each seed that failed, and why.
- [store-in-the-simulator](store-in-the-simulator.md): the real store under every seed, a label that was never synced, and why the disk in memory stayed as its model.
- [aimed-faults](aimed-faults.md): why tens of thousands of seeds missed two leaders and a sole voter, and what finds them.
- [check-of-the-redesigns](check-of-the-redesigns.md): what was aimed at the dense leaders, limits, names and hubs, and what it found.
- [review](review.md): what an outsider found in the engine, and verdicts on the changed fault tests.
- [changed-tests](changed-tests.md): which tests became looser with drops, generations and operations, two promises that narrowed, and what is restored.
- [weakened-checks](weakened-checks.md): a second reader's verdict on each check that was eased.
- [scenes-by-evidence](scenes-by-evidence.md): why a kill missed its transfers on a quiet host, and which other tests raced the product.
- [reviews-of-replication](reviews-of-replication.md): each round of attack on restarts and moves, and what it found.
- [reviews-of-the-clock](reviews-of-the-clock.md): each round of attack on time, and a pause that shrank with the poll period.
- [reviews-of-the-api](reviews-of-the-api.md): each round of attack on what a caller is told, and a frozen client that was refused for minutes.
- [checking-histories](checking-histories.md): checking every run, in memory.
- [checks-that-could-not-fail](checks-that-could-not-fail.md): four impossible histories that passed, and a merge that checked nothing.
- [independent-audit](independent-audit.md): a client and checker that share no code with Meridian.
- [final-checks](final-checks.md): what was run again after the last fix.
- [reviews-of-the-store](reviews-of-the-store.md): power cuts during repairs, and a repaired flaw that came back at the next start; then searches, unions and packed rows, which held.
- [restore-tests](restore-tests.md): each test that went with the detection of restores from timing, and what takes its place.
- [check-of-0.1.0](check-of-0.1.0.md): a verdict for each of the 49 promises of the first release.
- [check-of-0.3.0](check-of-0.3.0.md): the audit of operations, the feed and everyday faults, and what it could not judge.
- [last-check-of-0.3.0](last-check-of-0.3.0.md): real power cuts, a write-off that loses transfers, the archive, and the checks that failed.
- [last-seeds-of-0.3.0](last-seeds-of-0.3.0.md): the fifteen of 200,000 that fail, and what made so many affordable.
- [last-check-of-0.4.0](last-check-of-0.4.0.md): three checkers and 57 scripts after the last fix, and a `status` that waited for an unrelated process.
- [verdicts-of-0.4.0](verdicts-of-0.4.0.md): what held, what held in part and what failed, of that release's 83 statements.
- [check-of-0.5.0](check-of-0.5.0.md): the new features under faults, two wrong answers after write-offs, and the checker's own mistakes.
- [long-runs-of-faults](long-runs-of-faults.md): what long runs of `chaos` and of fresh seeds found.
- [following-the-manual](following-the-manual.md): what stopped a newcomer who ran the guides, and what was not tried.
