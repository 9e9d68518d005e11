# Bugs

One entry each: how it showed, the cause, the fix, its cost and the test. Read the first of an area first, since many of the rest were found in its fix.
† marks an entry that left something open when it was written. The [known issues](../../docs/known-issues.md) list what is open now.
[costs-of-the-fixes](../costs-of-the-fixes.md) gathers the costs, and [the journal](../README.md) has the decisions.

## Money and commits
- [rider-circle](rider-circle.md): two riders that waited for each other.
- [false-overflow](false-overflow.md): payments that were called an overflow.
- [rich-payer-fills-a-wallet](rich-payer-fills-a-wallet.md): a rich payer's offers could hold up payments to a wallet.
- [rejected-too-late](rejected-too-late.md): a transfer that was sent again and again was always rejected too late.
- [rejection-of-an-older-try](rejection-of-an-older-try.md): on slow disks the clients never passed a rejection on.
- [breach-that-the-leader-missed](breach-that-the-leader-missed.md) †: a breach that only the followers had found did not stop the group.
- [two-bits-in-balances](two-bits-in-balances.md): two flipped bits in balances could cancel.
- [misfit-messages](misfit-messages.md): a peer's request that ended a node.
- [rejection-across-regions](rejection-across-regions.md) †: on slow disks across regions a rejection did not reach its caller.
- [bounded-entries](bounded-entries.md): one entry larger than a frame, which stopped its group for good.
- [denials](denials.md): why a lease cannot say that a transfer has no outcome.
- [draws-starved](draws-starved.md): captures of one hold starved. †
- [freezes-and-the-queue](freezes-and-the-queue.md): debits held off a freeze, and a change of terms stopped a merchant. †
- [freeze-lifted-another](freeze-lifted-another.md): of two freezes at one moment, the later lifted the other.
- [rider-in-an-idle-group](rider-in-an-idle-group.md): a debit rode on a stuck credit in an idle group.
- [invalid-but-paid](invalid-but-paid.md): a capture was called invalid, and was paid.
- [freed-payers-counted-as-legs](freed-payers-counted-as-legs.md): a capture of three legs had too many.
- [last-draw-left-out](last-draw-left-out.md): `Draws` left out the row of the largest wallet and id.
- [opening-miscounted](opening-miscounted.md): an opening said that its own wallets had existed before.
- [pages-behind-a-stopped-group](pages-behind-a-stopped-group.md): a stopped group stopped healthy groups' feeds and statements. †
- [flipped-bits](flipped-bits.md) †: a flipped bit in a leader's memory moved money.
- [full-wallets](full-wallets.md): two full wallets that paid each other got no answer.
- [long-answers-far-apart](long-answers-far-apart.md): strong journals and audits were always refused between far regions.
- [memory-that-stays](memory-that-stays.md) †: memory that stayed.
- [waits-for-a-stopped-group](waits-for-a-stopped-group.md): four waits that no rule in the healthy group can end.
- [stuck-writes-fill-a-healthy-window](stuck-writes-fill-a-healthy-window.md): writes that wait for a stopped group still keep out healthy ones. It is open.
- [idle-group-served-no-stale-read](idle-group-served-no-stale-read.md): the last replica of an idle group served no stale read.
- [declined-draws-kept-the-turn](declined-draws-kept-the-turn.md) †: a declined refund kept its original's turn.
- [half-applied-marks](half-applied-marks.md): what a write-off left half applied was told wrongly.
- [refused-captures-read-every-wallet](refused-captures-read-every-wallet.md): refused captures read every held wallet.
- [wrong-currency-spoiled-a-hold](wrong-currency-spoiled-a-hold.md): an invalid capture spoiled the next valid one.
- [limits-read-every-posting](limits-read-every-posting.md): a limit on debits stalled every node.
- [one-step-stopped-a-wallet](one-step-stopped-a-wallet.md): one stuck or hopeless step stopped a wallet.
- [reference-after-many-raises](reference-after-many-raises.md): a hold's lines lost their reference at its 17th replacement.
- [hold-captured-in-full](hold-captured-in-full.md): a hold that was captured in full was called settled.
- [second-freeze](second-freeze.md): a second freeze lifted the first.
- [reads-beside-a-stopped-group](reads-beside-a-stopped-group.md): three reads waited for a stopped group that they did not need.
- [unchecked-sums](unchecked-sums.md): sums were not checked in the release build.

## The store
- [two-bits-in-a-filter](two-bits-in-a-filter.md): two flipped bits in a filter paid a transfer twice.
- [forged-frames](forged-frames.md): a payer's bytes passed for frames of the log.
- [altered-log-name](altered-log-name.md): a start deleted a log file whose name had been altered.
- [failed-write-is-not-damage](failed-write-is-not-damage.md): a failed write was taken for damage.
- [log-scrub](log-scrub.md): rot in the log was found only by the next start.
- [dear-retries](dear-retries.md): retries of one old transfer stalled every payer.
- [descriptors-for-runs](descriptors-for-runs.md): runs could take the descriptors that the log needs.
- [private-files](private-files.md): every local user could read the ledger.
- [hang-during-an-install](hang-during-an-install.md): a disk that hung during an install paused its node.
- [copy-with-a-spoilt-prefix](copy-with-a-spoilt-prefix.md): a copy with a spoilt prefix never ended.
- [repair-cut-link](repair-cut-link.md): no repair crossed a cut link.
- [probes-pass-over-a-leader](probes-pass-over-a-leader.md): after a cut, probes passed over the one replica that led.
- [copy-from-a-wrong-follower](copy-from-a-wrong-follower.md) †: a copy of a wrong follower outvoted a right leader.
- [copies-are-no-votes](copies-are-no-votes.md): a copy and its source count as one vote, and the loser's book is kept.
- [slow-disk-no-repair](slow-disk-no-repair.md): no repair finished on a slow disk under load.
- [first-checkpoint-hangs](first-checkpoint-hangs.md): a leader whose first checkpoint hung blocked a move.
- [another-books-filter](another-books-filter.md): another replica's run made old ids new.
- [ids-that-seemed-to-rise](ids-that-seemed-to-rise.md): new transfers waited for the archive.
- [newest-log-file-missing](newest-log-file-missing.md): a log without its newest file passed for a power cut.
- [one-object-for-all-replicas](one-object-for-all-replicas.md): one bad object lost the history of all three replicas.
- [page-larger-than-the-cache](page-larger-than-the-cache.md): an audit of a large archived run never ended.
- [quarantine-across-mounts](quarantine-across-mounts.md): a damaged log on a mount of its own kept the node from starting.
- [recent-statement-needed-the-archive](recent-statement-needed-the-archive.md): a statement of the last second waited for the archive.
- [replicas-took-the-reserve](replicas-took-the-reserve.md): new replicas took the disks' reserve.
- [unmounted-archive](unmounted-archive.md): one host's missing mount lost the history of all three replicas.
- [waiting-for-the-archive](waiting-for-the-archive.md): three waits for the archive that are still open. †
- [copies-of-unread-objects](copies-of-unread-objects.md) †: copies put unread names in the place of sound history.
- [reads-of-the-archive-held-others-up](reads-of-the-archive-held-others-up.md): reads waited for a lost object, and kept other reads out.
- [moves-waited-for-the-store](moves-waited-for-the-store.md): a move waited for the archive's store.
- [replica-given-up-for-an-object](replica-given-up-for-an-object.md): a replica gave up its vote for one bad object.
- [leader-without-the-store](leader-without-the-store.md) †: a node that alone could not reach the archive's store kept the lead.
- [wide-replacement](wide-replacement.md): the replacement of a wide hold ended every node.
- [memory-was-not-counted](memory-was-not-counted.md): wide payouts and open holds ran nodes out of memory.
- [another-program-filled-the-disk](another-program-filled-the-disk.md): a node exited when another program filled its disk.
- [check-of-holds-took-the-lane](check-of-holds-took-the-lane.md): the check of four million reservations was paced by wallets alone.
- [full-line-for-the-disk](full-line-for-the-disk.md): a flood of old ids made a lane refuse reads of the present.

## Backups, restores and cursors
- [audit-shortened-a-series](audit-shortened-a-series.md): a write-off during an audit cut a minute off the backup.
- [backup-lost-its-end-unseen](backup-lost-its-end-unseen.md): a backup without its last segments looked whole.
- [backup-waited-for-the-archive](backup-waited-for-the-archive.md): the backup stood still while the archive's store was away. †
- [feed-page-without-its-start](feed-page-without-its-start.md): the feed skipped thousands of confirmed transfers.
- [opening-shared-a-cursor](opening-shared-a-cursor.md): an opening and a decline could share a cursor.
- [restore-does-not-fence-the-old-cluster](restore-does-not-fence-the-old-cluster.md): the old cluster can take payments beside a restored one. †
- [restore-forgot-a-decline](restore-forgot-a-decline.md): a restore lacked a decline, and its retry was paid.
- [restore-gave-another-history](restore-gave-another-history.md): a missing or pruned series was replaced by another history.
- [row-cursors-from-lost-history](row-cursors-from-lost-history.md): a journal's or statement's cursor outlived its history. †
- [small-faults-of-the-backup](small-faults-of-the-backup.md): three small faults of the backup's commands.
- [too-many-currencies-for-an-audit](too-many-currencies-for-an-audit.md): with 50,000 currencies, no audit or backup worked.
- [verify-passed-what-did-not-restore](verify-passed-what-did-not-restore.md): `verify` passed a backup that could not be restored.
- [backup-misjudged-its-place](backup-misjudged-its-place.md): four smaller faults around the backup.
- [going-back-broke-the-backup](going-back-broke-the-backup.md): after going back to 0.3.0, its restore could not read the backup.
- [sound-cursors-called-lost](sound-cursors-called-lost.md) †: after any write-off, sound cursors were refused for ever.
- [two-histories-in-one-series](two-histories-in-one-series.md): four more ways for an instant to get the wrong history.
- [restored-holds](restored-holds.md): after a restore on another layout, holds released money that they did not reserve.
- [lost-note-passes-status](lost-note-passes-status.md) †: a backup that has lost a note passes for whole.
- [legs-that-cancelled-out](legs-that-cancelled-out.md): a backup stored transfers whose lost legs cancelled out.
- [lost-note](lost-note.md): a lost `.since` made times unrestorable, unreported.
- [old-series](old-series.md): an older series of a backup lost instants that were sound.
- [small-objects-of-a-backup](small-objects-of-a-backup.md): a backup did not outlast the loss of its small objects, and four smaller faults.
- [up-after-a-killed-restore](up-after-a-killed-restore.md): `up` founded an empty ledger in the folder of a killed restore.
- [backup-age-after-a-rise](backup-age-after-a-rise.md): `--max-age` passed a dead backup after an offset rose.
- [lost-twins](lost-twins.md): a small object's lost copy was neither reported nor written again.
- [mixed-series-of-an-old-writer](mixed-series-of-an-old-writer.md) †: a series that mixed two histories was restored.
- [verify-passed-a-shortened-series](verify-passed-a-shortened-series.md): `verify` passed an older series that had lost its end.
- [hosts-restored-different-times](hosts-restored-different-times.md) †: hosts that had restored different times formed one cluster.
- [absence-proved-after-a-restore](absence-proved-after-a-restore.md): a receipt proved that a confirmed payment was absent.
- [sealed-beside-a-rollback](sealed-beside-a-rollback.md): a seal vouched for a ledger whose groups disagreed.
- [receipts-behind-a-changed-seal](receipts-behind-a-changed-seal.md): intact seals gave no receipts, and `verify` left out what was signed.
- [backup-status-ignored-an-end](backup-status-ignored-an-end.md): `backup status` named a time that could not be restored.
- [backup-unreadable-later-segment](backup-unreadable-later-segment.md): one unreadable segment blocked the restore of all earlier times.
- [limited-statement-looked-complete](limited-statement-looked-complete.md): a statement that its limit cut short looked complete.
- [watermark-of-an-empty-partition](watermark-of-an-empty-partition.md): a partition without groups sent a watermark from the future.
- [seals-of-old-restores-and-holds](seals-of-old-restores-and-holds.md): a receipt proved too much after an old restore, and too little of a hold.
- [feed-waited-for-the-present](feed-waited-for-the-present.md): every page of the feed waited a round trip or two between regions.
- [feed-without-its-last-watermark](feed-without-its-last-watermark.md): a feed that resumed from the highest id ended with no watermark.

## The references, and one machine's clock
For the rules as they stand, see clock.md.
- [references-wrong-in-turn](references-wrong-in-turn.md): two references that were wrong in turn made two time lines.
- [corrected-references-old-answer](corrected-references-old-answer.md): a corrected reference's old answer outvoted a right one.
- [wide-standby-followed-a-frozen-reference](wide-standby-followed-a-frozen-reference.md): a standby with a wide interval followed a frozen reference.
- [unseen-drift-added-up](unseen-drift-added-up.md): a drift that was not seen added up beyond its limit.
- [cold-start-a-year-ahead](cold-start-a-year-ahead.md): a cold start set time a year ahead.
- [flipped-bit-in-a-references-file](flipped-bit-in-a-references-file.md): one flipped bit in a reference's file stopped time for good.
- [backing-a-useless-reference](backing-a-useless-reference.md): two sound references went on backing a useless one.
- [active-reference-with-one-link](active-reference-with-one-link.md): an active reference with one good link stopped all payments.
- [standbys-that-waited-for-each-other](standbys-that-waited-for-each-other.md): two standby references waited for each other.
- [drift-behind-a-slow-path](drift-behind-a-slow-path.md): a drift behind a slow path made nodes refuse.
- [drift-that-keeps-the-lead-moving](drift-that-keeps-the-lead-moving.md): a drift behind a slow path kept the lead moving.
- [standby-beside-a-far-host](standby-beside-a-far-host.md): a far host with a wrong counter left the sound standby too wide.
- [stale-rise](stale-rise.md): an old step forward stayed recent.
- [jump-hidden-by-a-wide-agreement](jump-hidden-by-a-wide-agreement.md): a wide agreement hid a jump of the counter.
- [cloned-reference](cloned-reference.md): a clone of a running reference made a second line.
- [clockbound-slew](clockbound-slew.md): the bound of `clockbound` grew too slowly under slewing.
- [clockbound-after-a-restore](clockbound-after-a-restore.md): `clockbound` published a false bound after a restore.
- [long-poll-periods](long-poll-periods.md): long poll periods were slow, and the longest never served.
- [masters-widened-with-a-drift](masters-widened-with-a-drift.md): a drifting reference beside a lost file cost a cold start.
- [reference-reboots-beside-a-dead-one](reference-reboots-beside-a-dead-one.md): a reference that reboots beside a dead one stops the time.
- [stratum](stratum.md): a master claimed stratum 1 whatever it followed.

## Order across a step of the sources, or a freeze
For the rules as they stand, see Joining.
- [two-time-lines](two-time-lines.md): two time lines served at once.
- [two-frozen-machines](two-frozen-machines.md): two frozen machines served a stale strong read.
- [third-clock-from-a-master](third-clock-from-a-master.md): so did two that were a whole region.
- [invalid-and-short](invalid-and-short.md): a decline hid that a transfer was invalid.
- [gaps-in-joining](gaps-in-joining.md) †: a way past joining that is open.
- [unsaved-proof](unsaved-proof.md): a node forgot how far time had come.
- [short-step-unsaved](short-step-unsaved.md): a short step forward was served before it was saved.
- [now-beyond-its-stamp](now-beyond-its-stamp.md): `Now` told a time that no disk covered.
- [small-step-after-a-restart](small-step-after-a-restart.md): nodes that restarted did not see a small step.
- [retired-late-region](retired-late-region.md): a retired node bore out the old line.
- [time-told-by-two](time-told-by-two.md): a time that only two missing machines told was forgotten.
- [brief-return](brief-return.md): a brief return to the old line outlasted the wait for missing machines.
- [file-that-a-quorum-missed](file-that-a-quorum-missed.md): a quorum that had missed a new cluster file forgot a time.
- [old-disk-begins-a-line](old-disk-begins-a-line.md): a node on an old disk began a line below what had been said.
- [proof-heard-late](proof-heard-late.md): an old disk was trusted for a proof that it had heard too late.
- [release-of-an-old-clock](release-of-an-old-clock.md): a release let a clock trust an old disk, although its replicas refused.
- [drained-tellers](drained-tellers.md) †: draining two missing machines forgot a time.
- [four-seeds](four-seeds.md): retired nodes resumed on a line that the others had left, and the simulator damaged more than it meant to.
- [forgetful-sponsors](forgetful-sponsors.md): a sponsor that forgets lets the time go back.
- [operator-and-the-founding-entry](operator-and-the-founding-entry.md) †: the simulated operator passed over a replica that had only the founding entry.
- [step-in-a-quick-answer](step-in-a-quick-answer.md): a step hid in a quick answer between near regions.
- [leap-second-in-holdover](leap-second-in-holdover.md): a clock in holdover was a second off after a leap second.
- [run-with-an-empty-cover](run-with-an-empty-cover.md): a clock that had been too wide joined with neither a doubt nor a cover.
- [step-that-no-clock-sees](step-that-no-clock-sees.md): a step that no clock saw put timestamps out of order.
- [step-within-an-interval](step-within-an-interval.md): a clock that had seen a step joined the old line with no doubt.
- [three-frozen-machines](three-frozen-machines.md): three frozen machines misorder a transfer. †
- [deaf-clocks](deaf-clocks.md): clocks that heard no master were left behind.
- [masters-hid-a-step](masters-hid-a-step.md): masters that follow NTP hid a step for 4 s.
- [step-beside-dead-masters](step-beside-dead-masters.md): a step that was seen misordered transfers beside a region in holdover.
- [sources-that-are-wrong](sources-that-are-wrong.md) †: sources that are wrong together.
- [left-behind-and-borne-out](left-behind-and-borne-out.md) †: a frozen machine bore out one that had missed a step.
- [offset-lost-with-a-disk](offset-lost-with-a-disk.md) †: time went back by an offset that was lost with a disk.
- [exclusion-prolonged-by-an-old-disk](exclusion-prolonged-by-an-old-disk.md): an old disk's exclusion let time go back, in two ways.
- [unheard-retired-machine](unheard-retired-machine.md): two frozen machines misordered a transfer beside a retired one.
- [file-closed-before-the-drain](file-closed-before-the-drain.md) †: a cluster file was closed between an addition and a drain.
- [lone-machine-with-late-masters](lone-machine-with-late-masters.md): a frozen machine bore out one whose masters were late to step.
- [small-step-paused-for-seven-seconds](small-step-paused-for-seven-seconds.md): a small step paused all regions for over 7 s.
- [successor-on-an-old-file](successor-on-an-old-file.md): a successor with an old cluster file told a time that was forgotten.
- [added-regions-founded-a-time](added-regions-founded-a-time.md): two added regions began a time of their own.
- [offset-given-back-alone](offset-given-back-alone.md): a master gave a step back that its peers had not had.
- [liar-among-sourceless-masters](liar-among-sourceless-masters.md): a two-faced liar parted three masters that had no sources.
- [machine-put-back-before-a-region](machine-put-back-before-a-region.md): a machine that was put back to before a second region did not wait for that.
- [masters-that-all-went-back](masters-that-all-went-back.md): two sleepers believed masters that had all gone back.
- [regions-parted-unseen](regions-parted-unseen.md): regions whose sources parted unseen misordered transfers.
- [stop-without-far-masters](stop-without-far-masters.md) †: a region that heard no quorum of regions stopped after 10 s.
- [quorums-of-changing-regions](quorums-of-changing-regions.md): two sides were each a quorum while a region was added or retired.
- [now-in-doubt](now-in-doubt.md): `Now` waited for all regions, and then told its own region's time.
- [doubt-ended-too-soon](doubt-ended-too-soon.md): five ways in which masters forgot a step that another region lacked.

## Clocks that did not serve
- [time-far-ahead](time-far-ahead.md): a step far forward and back stopped all payments until that time.
- [stopped-after-a-long-cut](stopped-after-a-long-cut.md): a long cut beside a lost majority stopped every group for good.
- [successors-not-started](successors-not-started.md): draining every node before the new ones were started stopped all payments.
- [no-sponsor-after-a-step](no-sponsor-after-a-step.md) †: after a step beside a lost disk, the clocks wait for retired nodes.
- [bar-with-no-vote](bar-with-no-vote.md): a node that got no vote stayed below its bar for good.
- [lane-below-a-rising-bar](lane-below-a-rising-bar.md): a lane stayed below a bar that another lane kept raising.
- [polls-that-kept-a-queue](polls-that-kept-a-queue.md) †: starved nodes kept their own queue full, and never joined.
- [undone-step-on-wide-clocks](undone-step-on-wide-clocks.md) †: a step that was undone stopped a wide clock for six seconds.
- [kisses-out-of-phase](kisses-out-of-phase.md): kisses for the rate stopped all clocks. †
- [leap-of-years](leap-of-years.md): sources that were years ahead for a moment stopped the ledger for good. †
- [socket-of-the-first-lookup](socket-of-the-first-lookup.md): a clock that started during a DNS outage never reached an IPv6 source.
- [zero-timestamp](zero-timestamp.md): a source's timestamps of zero were read as 2036.
- [clocks-stopped-beside-a-dropped-node](clocks-stopped-beside-a-dropped-node.md): under real servers, the clocks stopped beside a node that the groups had dropped.
- [step-after-two-were-replaced](step-after-two-were-replaced.md) †: a step stopped the clocks, long after two dead machines were replaced.
- [write-off-left-the-clocks-waiting](write-off-left-the-clocks-waiting.md): a write-off of two of four nodes left the clocks waiting.
- [return-taken-for-a-leap](return-taken-for-a-leap.md): a clock that had been far behind took its return for a leap.
- [brief-leap-kept-a-node-out](brief-leap-kept-a-node-out.md): a node that was an hour ahead for a second stayed out for the hour.
- [never-ready-far-apart](never-ready-far-apart.md): three nodes that were far apart never became ready.
- [even-masters-drifted-apart](even-masters-drifted-apart.md): an even number of masters without sources drifted apart.
- [stepping-source-blocked-a-restart](stepping-source-blocked-a-restart.md): one source that kept stepping blocked the restart of the time.
- [two-witnesses-split-four-masters](two-witnesses-split-four-masters.md): two witnesses split four masters for good.
- [holdover-of-nine-seconds](holdover-of-nine-seconds.md): a node served for 9.2 s without its masters, where 10 are promised.
- [split-founding](split-founding.md): new masters took two times.
- [slew-kept-masters-waiting](slew-kept-masters-waiting.md): rebooted masters waited for as long as their sources slewed.
- [region-long-without-sources](region-long-without-sources.md): regions that were long without sources waited for one that was down.
- [round-trip-of-cover](round-trip-of-cover.md) †: a region that rebooted during a step kept a round trip of cover.
- [settle-beside-a-dead-master](settle-beside-a-dead-master.md): `--settle` did nothing beside a dead master.
- [masters-not-counted](masters-not-counted.md): payments stopped after faults that the cluster was said to survive.
- [new-master-raised-the-quorum](new-master-raised-the-quorum.md): a master that could not serve yet raised the quorum.
- [retired-regions-masters](retired-regions-masters.md): after a power cut, masters waited for a retired region.
- [offset-lost-in-the-upgrade](offset-lost-in-the-upgrade.md): the upgrade dropped `time_offset_s` on hosts with only a master.
- [steps-stopped-payments](steps-stopped-payments.md): steps of the sources stopped payments until an operator came.
- [doubts-spread-by-reboots](doubts-spread-by-reboots.md): a reboot spread the doubts of one flapping source.
- [ring-stopped-the-time](ring-stopped-the-time.md): a ring of nodes had no time.
- [frozen-master-beside-dead-ones](frozen-master-beside-dead-ones.md): a frozen master beside dead ones stopped the time.
- [restart-counted-an-absent-master](restart-counted-an-absent-master.md): a restarted master counted a successor that did not run.

## A restored machine that went unnoticed
For the rules as they stand, see [Restored machines](../../docs/replication.md#restored-machines).
- [snapshot-then-restart](snapshot-then-restart.md) †: a restored snapshot of a running node.
- [restored-without-a-time](restored-without-a-time.md): a machine that had never told the time missed its restore.
- [restored-voter-late-frames](restored-voter-late-frames.md): a restored voter took frames that were as late as it was.
- [counter-set-forward](counter-set-forward.md) †: a restore whose host sets the counter forward.
- [forgetful-peers](forgetful-peers.md): peers that had restarted hid a counter set forward.
- [stale-tallies](stale-tallies.md) †: a stale file of tallies passed for a full memory.
- [counter-that-catches-up](counter-that-catches-up.md) †: a counter that catches up passed a restore off as a step.
- [waits-for-a-referee](waits-for-a-referee.md): two waits that stop a second entry, and a group with it.
- [peer-with-no-old-line](peer-with-no-old-line.md): a peer that knew of no old line got a restored machine's vote.
- [meeting-a-peer](meeting-a-peer.md): three faults in how a lane meets a peer.
- [first-mark-id](first-mark-id.md): a peer's reboot went unnoticed if its earlier mark id was unknown.
- [new-referees](new-referees.md) †: referees with nothing to compare let a restore pass for a step.
- [restart-after-a-hidden-restore](restart-after-a-hidden-restore.md): a restart got round the meeting of a peer.
- [small-steps](small-steps.md): steps that were too small to be a break hid a restore.
- [vague-dates](vague-dates.md) †: a machine that had long had no time hid a restore.

## What a restored machine said and logged
- [two-futures-of-a-term](two-futures-of-a-term.md) †: a restored leader logs a second entry for one place.
- [restored-leader-answers-inquiry](restored-leader-answers-inquiry.md): a restored leader called a confirmed transfer aborted.
- [reused-attempt-serials](reused-attempt-serials.md): one transfer's debit was committed with another's credit.
- [reused-call-ids](reused-call-ids.md): a restored node gave a caller another's answer.
- [reused-frame-numbers](reused-frame-numbers.md): an acknowledgement from an undone time committed a second entry.
- [reused-incarnations](reused-incarnations.md): one snapshot that was restored twice took the same incarnation.
- [reused-witness-rounds](reused-witness-rounds.md): a reading from an undone time passed for a second clock.
- [undated-last-frame](undated-last-frame.md): the last frame of a stream let a restored leader's entry pass.
- [second-entry-on-time](second-entry-on-time.md) †: a leader whose counter was set forward sent its second entry on time.
- [second-entry-after-a-step](second-entry-after-a-step.md): an equal step back let a restored leader's entry pass.
- [old-line-behind-a-delay](old-line-behind-a-delay.md): a delay hid the old line from a restored leader.
- [old-line-after-a-reboot](old-line-after-a-reboot.md): a follower that had rebooted told too low an old line.
- [check-before-a-jump-back](check-before-a-jump-back.md): a jump back made an old answer of the masters pass for a new one.
- [held-frames-of-many-peers](held-frames-of-many-peers.md): held frames had no limit but one for each peer.
- [tail-in-a-checkpoint](tail-in-a-checkpoint.md): a restored leader's entries were compared with an empty log.
- [forgotten-tail](forgotten-tail.md): a former leader forgot a confirmed transfer.
- [checkpoint-within-a-tail](checkpoint-within-a-tail.md): a checkpoint from within a restored leader's tail was not compared.
- [compared-too-early](compared-too-early.md): a restored leader compared its tail too early.
- [tail-on-a-stand-in](tail-on-a-stand-in.md): a restored leader did not compare its tail with a stand-in's.
- [second-entry-committed-by-a-report](second-entry-committed-by-a-report.md): a report could commit a restored leader's second entries.
- [second-entry-that-nobody-contradicts](second-entry-that-nobody-contradicts.md): a restored leader kept a second entry that no peer contradicted.
- [second-entry-beside-a-reboot](second-entry-beside-a-reboot.md) †: a restored leader that rebooted with a peer kept its second entry.
- [release-of-a-restored-leader](release-of-a-restored-leader.md) †: a release of a restored leader kept its second entry.
- [tail-between-write-offs](tail-between-write-offs.md): a second write-off lost a tail that the first had dropped.
- [uncounted-entries](uncounted-entries.md): a write-off passed over entries that a former leader had dropped as uncounted.
- [two-former-leaders](two-former-leaders.md): two former leaders left a write-off to each other.
- [second-entry-committed-by-a-vote](second-entry-committed-by-a-vote.md): an election committed a restored leader's second entry.

## Stops that came of guarding against restores
- [proof-thrown-away](proof-thrown-away.md) †: a good proof that was thrown away.
- [proof-beside-a-hung-disk](proof-beside-a-hung-disk.md): a restart beside a hung disk gave up its proof.
- [marked-file-given-up](marked-file-given-up.md): a mark that named a file which was gone.
- [a-doubt-that-never-settled](a-doubt-that-never-settled.md): a doubt that never settled spoiled every later step.
- [slow-answer-spoils-a-lead](slow-answer-spoils-a-lead.md): one slow answer of a referee stopped a group at the next step.
- [slow-referees](slow-referees.md) †: peers that are far away bear out no step.
- [peer-down-during-a-step](peer-down-during-a-step.md) †: a peer that was down during a step could not bear it out.
- [silent-masters-after-a-step](silent-masters-after-a-step.md): silent masters after a step forward stopped a group.
- [old-line-heard-long-ago](old-line-heard-long-ago.md): a node gave up its proof just before it was borne out.
- [question-lost-at-a-step](question-lost-at-a-step.md): a step forward lost the first question to the referees.
- [votes-dropped-after-a-step](votes-dropped-after-a-step.md): a step forward paused callers for over a second.
- [elections-after-a-step](elections-after-a-step.md) †: under stock servers, payments wait for elections after a step.
- [step-back-on-slow-links](step-back-on-slow-links.md): a step back stopped a cluster with slow links.
- [jump-back-on-slow-links](jump-back-on-slow-links.md): a counter that jumped back left its node deaf on slow links.
- [restored-node-unheard](restored-node-unheard.md): a restored node was not heard.
- [skipped-in-the-undone-time](skipped-in-the-undone-time.md): a restored node was never heard again.
- [flipped-bit-in-a-tally](flipped-bit-in-a-tally.md): one flipped bit in one master's tallies held every group.

## Old disks and old cluster files
For the rules as they stand, see [Moving](../../docs/replication.md#moving).
- [missed-move](missed-move.md): a start gave up on the node that its group had moved to.
- [removed-stand-in](removed-stand-in.md): a stand-in that had been removed voted again.
- [sole-stand-in](sole-stand-in.md): no search asked a stand-in that was the only voter.
- [wanted-again](wanted-again.md): replaced replicas served when the file wanted their nodes again.
- [reverted-past-a-spare](reverted-past-a-spare.md): machines that were put back to snapshots asked no spare.
- [old-files-never-offered](old-files-never-offered.md): a node with an old cluster file was never offered the new one.
- [old-files-search](old-files-search.md): restored hosts formed a group before a newer file could reach them.
- [delayed-second-answer](delayed-second-answer.md): a delayed answer passed for a fresh one.
- [old-files-wider](old-files-wider.md) †: restored hosts formed a second group where waiting would have helped.
- [masters-remember-the-epoch](masters-remember-the-epoch.md) †: restored hosts formed a second group, although their masters knew better.
- [waits-for-retired](waits-for-retired.md): a group waited for a node that had been retired properly.
- [power-cut-during-a-drain](power-cut-during-a-drain.md) †: a power cut during a drain waited for a node that was retired long before.
- [mark-that-outlived-its-life](mark-that-outlived-its-life.md) †: a wrong counter kept a mark alive for longer than a release waits.
- [removed-voter](removed-voter.md): a voter that committed its own removal, and took commits with it.
- [two-late-seeds](two-late-seeds.md): a plan was asked of a dead leader, and a replica changed between two ids.
- [needless-search](needless-search.md): a start searched for a group that could not have moved.
- [disks-that-were-wrongly-trusted](disks-that-were-wrongly-trusted.md): a release, or `trust_disks`, took a disk that had lost writes. †
- [resend-to-a-restored-group](resend-to-a-restored-group.md) †: a restored group paid a resend twice.
- [old-disks-beside-an-earlier-stand-in](old-disks-beside-an-earlier-stand-in.md) †: two old disks and an earlier stand-in formed a second group.
- [masters-word-in-the-census](masters-word-in-the-census.md): the masters' word in a census: missing before an upgrade is final, and of any age after.
- [stops-with-a-majority-up](stops-with-a-majority-up.md): groups that stop with a majority up on good disks.
- [release-of-a-half-refilled-replica](release-of-a-half-refilled-replica.md): a release took a replica that was only half refilled.
- [two-old-disks-of-six](two-old-disks-of-six.md) †: a minority of old disks lost a transfer.

## Write-offs that left two groups, or passed over a copy
For the rules as they stand, see [The operator's word](../../docs/replication.md#operator-commands).
- [written-off-restart](written-off-restart.md): written-off nodes that were started again.
- [write-off-notice](write-off-notice.md): a write-off through the API gave no notice.
- [brief-restarts](brief-restarts.md): brief restarts added up to an absence that could have been written off.
- [hidden-absence](hidden-absence.md): one wrong counter hid an absence, and the written-off formed a second group.
- [freeze-in-an-absence](freeze-in-an-absence.md): a release let written-off nodes form a second group.
- [release-of-the-written-off](release-of-the-written-off.md): a release let written-off nodes form a second group.
- [release-after-a-lost-proof](release-after-a-lost-proof.md): a release was refused to two nodes that had been down together for a moment.
- [sole-voter-released](sole-voter-released.md): a sole voter was its own backer.
- [learner-beside-a-voter](learner-beside-a-voter.md): a second group beside a learner that had taken over.
- [hold-write-off](hold-write-off.md): a write-off that passed over a better copy.
- [survivor-on-a-retired-node](survivor-on-a-retired-node.md): written-off voters did not wait for a survivor on a retired node.
- [survivor-retired-afterwards](survivor-retired-afterwards.md): retiring a survivor hid it from those that it had taken over from.
- [written-off-in-turn](written-off-in-turn.md) †: a survivor that was written off in turn came back and led.
- [passed-without-a-change](passed-without-a-change.md): a survivor that was written off in turn led beside replicas that it had never known.
- [skips-from-one-term](skips-from-one-term.md): two write-offs that skipped from one term passed for one history.
- [term-of-a-forgotten-takeover](term-of-a-forgotten-takeover.md): the term of a forgotten takeover.
- [step-that-a-counter-hides](step-that-a-counter-hides.md): a counter hid a step back, and with it an absence.
- [step-that-both-missed](step-that-both-missed.md): two written-off nodes both missed a step back.
- [second-group](second-group.md): written-off voters went on by a census, beside a survivor.
- [census-passed-over-the-survivor](census-passed-over-the-survivor.md): a census passed over the one node that had gone on. †
- [damaged-copy-erased-early](damaged-copy-erased-early.md): a damaged copy was erased while only one other had its last entries.
- [freezes-that-raced](freezes-that-raced.md): a write-off that was run again could refuse its own freeze.
- [sole-voter-erased-a-commit](sole-voter-erased-a-commit.md): a sole voter erased a transfer that it had confirmed.
- [written-off-nodes-had-to-vote](written-off-nodes-had-to-vote.md): `replace` needed the vote of a node that was written off.
- [operators-slips](operators-slips.md): three commands went ahead although a master or a peer knew better.

## What a write-off left behind
- [rider-after-write-off](rider-after-write-off.md): a write-off that cost a whole group.
- [prepares-after-write-off](prepares-after-write-off.md): Prepares that stayed open after a write-off.
- [abort-after-write-off](abort-after-write-off.md): an aborted transfer that a write-off confirmed.
- [missed-abort](missed-abort.md) †: a write-off posted a transfer twice.
- [terms-that-go-back](terms-that-go-back.md): a group whose terms had gone back could not pay into others.
- [learner-after-write-off](learner-after-write-off.md): a learner ignored its leader for ever after a write-off.
- [damaged-learner-after-write-off](damaged-learner-after-write-off.md): a damaged learner kept its node from being filled after a write-off.
- [given-up-under-a-new-id](given-up-under-a-new-id.md): a learner took commits that were given up along to a higher id.
- [learner-that-nobody-named](learner-that-nobody-named.md): a learner that the survivor never knew lost what a write-off gave up.
- [caught-up-and-written-off](caught-up-and-written-off.md): a written-off voter that had caught up was never refilled.
- [own-write-off](own-write-off.md) †: a replica that had applied its own write-off ignored its group for good.
- [survivor-that-was-written-off](survivor-that-was-written-off.md) †: a survivor that its own log had written off kept the only copy, and then set it aside.
- [survivor-under-a-new-id](survivor-under-a-new-id.md): a survivor waited for the vote of its own former self.
- [leader-that-was-to-be-removed](leader-that-was-to-be-removed.md) †: a survivor ignored a leader that it had yet to remove.
- [holds-after-a-write-off](holds-after-a-write-off.md): after a write-off, holds released money that they did not reserve. †
- [losses-that-stay-open](losses-that-stay-open.md): three open bugs about lost history. †
- [resent-capture-paid-twice](resent-capture-paid-twice.md): a resent capture was paid twice after a write-off.
- [lost-legs](lost-legs.md) †: after a write-off, lost legs stayed confirmed and lost refunds did not count.
- [deposed-leaders-tail](deposed-leaders-tail.md) †: a write-off can commit a transfer that a lookup did not find.
- [deposed-leaders-decline](deposed-leaders-decline.md): after a write-off, a transfer whose payee had been paid was called declined.
- [read-only-beside-a-stopped-group](read-only-beside-a-stopped-group.md): a written-off group stays read-only beside a stopped one.
- [draw-lost-in-two-groups](draw-lost-in-two-groups.md) †: a refund that two groups have lost does not count.
- [statement-lost-references](statement-lost-references.md): a statement dropped the reference of a transfer that its payee had lost.
- [harmless-write-offs](harmless-write-offs.md) †: a write-off that loses nothing ends every feed. Its fix was undone.
- [late-draw-counted-twice](late-draw-counted-twice.md) †: a refund whose leg was posted late counted twice.
- [voided-hold-came-back](voided-hold-came-back.md) †: a lost hold came back after its void, and was captured.
- [captures-lost-in-turn](captures-lost-in-turn.md) †: two write-offs let captures exceed their hold, and a returning disk let a resend pay twice.
- [lost-ends-of-holds](lost-ends-of-holds.md): the lost end of a hold was counted wrongly, in two ways.
- [audit-asked-to-correct-a-late-leg](audit-asked-to-correct-a-late-leg.md): the audit asked to correct a leg whose money was right.
- [lost-draw-in-a-tie](lost-draw-in-a-tie.md): a lost refund was paid twice if a payment shared its timestamp.
- [export-after-a-write-off](export-after-a-write-off.md): an export listed legs that were never posted.
- [confirmed-before-the-review](confirmed-before-the-review.md): a lost leg of an old release was called confirmed for a time.

## Changing the cluster
- [parted-twins](parted-twins.md): two hosts were given one node number.
- [relays-behind](relays-behind.md): relays that lacked a new epoch joined nodes whose files had parted.
- [parted-leaders](parted-leaders.md) †: parted cluster files kept two leaders apart.
- [unknown-is-not-unfit](unknown-is-not-unfit.md): a leader without a clock kept its group from nodes that a parted file lacks.
- [mended-to-a-lower-epoch](mended-to-a-lower-epoch.md): mending parted files could leave a group unable to move.
- [edited-shards](edited-shards.md): a node started on an edited `shards`.
- [drain-no-room](drain-no-room.md): a drain ran the remaining nodes out of memory.
- [move-to-a-full-disk](move-to-a-full-disk.md): a move ended a node whose disk was full.
- [no-room-no-healing](no-room-no-healing.md): the rule for room kept groups from healing.
- [stays-on-one-machine](stays-on-one-machine.md): groups kept a majority on one machine.
- [huge-epoch](huge-epoch.md): a cluster file could have any epoch.
- [unreadable-vote](unreadable-vote.md): one odd vote could block every later change.
- [change-too-long-to-pass-on](change-too-long-to-pass-on.md): a short change could make a cluster file of any length.
- [full-voter-got-no-stand-in](full-voter-got-no-stand-in.md) †: a voter with a full disk got no stand-in.
- [lost-disk-beside-a-drop](lost-disk-beside-a-drop.md) †: a disk that is lost during another voter's drop stops the group. Two fixes were undone.
- [no-node-left-to-call](no-node-left-to-call.md) †: a drain left new clients no node to call.
- [drain-before-successors-listen](drain-before-successors-listen.md): a drain was refused while its successors were starting.
- [two-drains-at-once](two-drains-at-once.md): two drains at once both passed their checks.
- [unchecked-changes](unchecked-changes.md): changes that did not fit, or could not be taken back, were made.
- [missed-settings](missed-settings.md) †: a node that missed a `set` went by the old value.
- [moves-and-repairs-by-the-manual](moves-and-repairs-by-the-manual.md): four procedures of the manual failed.
- [upgrade-after-a-drained-region](upgrade-after-a-drained-region.md): an upgrade after a region was drained stopped all payments.

## Commands that misled or refused
- [whole-while-cut-off](whole-while-cut-off.md): a group was called whole while a voter was cut off.
- [status-no-witness](status-no-witness.md): status counted no shard as stopped while none could commit.
- [health-without-a-witness](health-without-a-witness.md): the health check passed on a leader that had no witness.
- [write-off-omits](write-off-omits.md): a write-off that succeeded beside groups with no leader.
- [same-address](same-address.md): a successor answered for the node that it had replaced.
- [retired-tellers](retired-tellers.md): a write-off was refused after every old node had been replaced.
- [write-off-before-the-answers](write-off-before-the-answers.md): a retired node refused a write-off of nodes that were up and empty.
- [write-off-beside-a-retired-host](write-off-beside-a-retired-host.md): a write-off that had worked was reported as failed.
- [write-off-on-a-lone-machine](write-off-on-a-lone-machine.md): a write-off on the last machine seemed to fail, and its peers could not be replaced.
- [write-off-without-a-clock](write-off-without-a-clock.md): a write-off gave a false reason for its failure.
- [removed-replicas-term](removed-replicas-term.md): a write-off that had worked was reported to have failed.
- [rebalance-beside-a-change](rebalance-beside-a-change.md): `rebalance` called a sound cluster file faulty.
- [huge-arguments](huge-arguments.md): huge numbers on the command line ended in a panic.
- [start-limit](start-limit.md): systemd could give up on a node.
- [advice-that-misled](advice-that-misled.md): four messages of the commands misled.
- [release-by-a-few](release-by-a-few.md): a release that succeeded beside groups with no leader.
- [advice-of-a-new-id](advice-of-a-new-id.md): the advice after a conflict could pay twice.
- [closed-called-open](closed-called-open.md): `open` said that a closed wallet was open.
- [commands-skipped-draining-nodes](commands-skipped-draining-nodes.md): commands skipped nodes that were still being drained.
- [console-stayed-green](console-stayed-green.md): the console stayed green while its node hung.
- [import-line-ends](import-line-ends.md): `import` rewrote references, and named the wrong lines.
- [import-open-quote](import-open-quote.md): an unclosed quote swallowed the later rows of an import.
- [import-two-contents](import-two-contents.md): `import` said that a paid row had moved no money.
- [import-wide-rows](import-wide-rows.md): an import of wide rows never ended.
- [statement-cut-short](statement-cut-short.md): a statement that was cut short called itself complete.
- [times-without-a-date](times-without-a-date.md): two timestamps could not survive a JSON parser.
- [unwritable-stderr](unwritable-stderr.md): commands aborted when stderr could not be written.
- [advice-of-a-refused-release](advice-of-a-refused-release.md): `status` advised a release that was refused.
- [change-that-no-node-took](change-that-no-node-took.md): a change that no node took was reported as done.
- [uuid-of-digits](uuid-of-digits.md): a UUID of only digits was two ids.
- [printed-original-ids](printed-original-ids.md): an original's id was printed in a form that the commands refuse.
- [console-misled](console-misled.md): the console misled in four ways.
- [finalize-beside-a-hung-disk](finalize-beside-a-hung-disk.md): `upgrade finalize` shut out a node whose disk hung.
- [import-two-currencies](import-two-currencies.md): `import` paid a row in another currency than its column named.
- [small-faults-of-commands](small-faults-of-commands.md): four small faults of commands and documents.
- [console-beside-a-retired-node](console-beside-a-retired-node.md): consoles raised false alarms beside a drained node.
- [status-waits-for-a-stranger](status-waits-for-a-stranger.md): `status` hangs behind a starved process of the host.
- [migrate-locked-itself-out](migrate-locked-itself-out.md): `migrate --dir` locked itself out.
- [console-told-wrongly](console-told-wrongly.md): the console's search told three things wrongly.
- [import-from-a-pipe](import-from-a-pipe.md): `import` from a pipe paid nobody, and exited with 0.
- [import-over-a-slow-link](import-over-a-slow-link.md): `import` never ended over a slow link.
- [export-drafts](export-drafts.md): an export left hidden files of payments, and widened a mode.
- [export-misread](export-misread.md): readers of an exported CSV changed its text.
- [set-moved-a-quorum](set-moved-a-quorum.md): one `set` of ports stopped all payments.
- [node-never-ran-a-master-again](node-never-ran-a-master-again.md): a node whose master was moved never ran one again.
- [whole-beside-outdated-masters](whole-beside-outdated-masters.md): `whole` passed while separate masters counted one that had gone.
- [all-is-well](all-is-well.md) †: `status` and the console said that all was well.

## Slow disks
- [slow-disks-stop](slow-disks-stop.md): slow disks stopped all commits.
- [slow-disks-full-log](slow-disks-full-log.md) †: slow disks that kept up counted as full.
- [silent-slow-follower](silent-slow-follower.md): a leader gave up on followers that were only slow.
- [slow-votes](slow-votes.md): candidates on slow disks gave up just before their votes came.
- [elections-on-idle-slow-disks](elections-on-idle-slow-disks.md): an idle group on slow disks wasted elections, and lost its leaders.
- [deaf-voter-with-a-quick-disk](deaf-voter-with-a-quick-disk.md): a deaf voter's quick disk kept a group from having a leader.
- [slow-return-beside-a-hung-disk](slow-return-beside-a-hung-disk.md): a group stayed down after its majority was back.
- [split-vote-after-a-hang](split-vote-after-a-hang.md): a split vote waited for a disk that no longer hung.
- [split-vote-far-apart](split-vote-far-apart.md) †: far-apart voters on slow disks split their vote.
- [quiet-hung-disk](quiet-hung-disk.md): a quiet leader kept its groups on a hung disk.
- [freed-for-a-learner](freed-for-a-learner.md) †: a voter that a write-off had freed showed the same wait.

## Failover and cut links
- [killed-again](killed-again.md): a kill soon after a pause cost more than promised.
- [restart-backlog](restart-backlog.md): a restart beside a dead node cost seconds more than promised.
- [election-after-a-restart](election-after-a-restart.md): after a restart beside a dead node, elections waited for timers.
- [ring-across-regions](ring-across-regions.md): a ring across regions cost more than promised.
- [election-across-a-healing-cut](election-across-a-healing-cut.md): a ring across regions still cost more than promised.
- [result-for-a-silent-leader](result-for-a-silent-leader.md): a strong read outwaited a ring, for a result that was never sent.
- [deaf-leader](deaf-leader.md): lanes went on asking a leader that heard nothing.
- [deaf-voter](deaf-voter.md): a node that heard nothing got no stand-in.
- [slow-names](slow-names.md): slow name servers stopped every new connection.
- [two-nodes-cut-off](two-nodes-cut-off.md): clients went to and fro between two nodes that were cut off.
- [last-known-node](last-known-node.md): a client with an old cluster file depended on the last node that it knew, and now learns of others.
- [slow-answer-slows-a-failover](slow-answer-slows-a-failover.md) †: one slow answer made a later failover slow.
- [returning-follower](returning-follower.md): a follower that came back and got nothing for 48 s.
- [starved-client](starved-client.md): why a client of 600 nodes fell behind for good, and the one line that cured it.
- [pause-beside-a-shutdown](pause-beside-a-shutdown.md): a pause beside a clean shutdown stopped payments. †
- [kill-under-a-heavy-load](kill-under-a-heavy-load.md): a kill under a heavy load costs over 250 ms (open).

## Sick and overloaded nodes
For the rules as they stand, see [policy.md](../../docs/policy.md#a-sick-node).
- [starved-never-sick](starved-never-sick.md): a badly starved node never said that it was sick.
- [ever-later-leader](ever-later-leader.md) †: a node whose frames were ever later stopped the others.
- [starved-payers-test](starved-payers-test.md): a few starved payers blocked a merchant's reads.
- [worst-symptom](worst-symptom.md): a starved node kept its leads across regions.
- [one-lane-left-well](one-lane-left-well.md): one lane of a node that lost packets stayed well, and got its group back.
- [stalls-taken-for-a-pause](stalls-taken-for-a-pause.md) †: two links that stalled together hid a node that lost packets.
- [blamed-for-a-common-pause](blamed-for-a-common-pause.md): one node was blamed when their host paused them all.
- [pause-on-a-long-link](pause-on-a-long-link.md): one pause made a distant node sick.
- [sick-after-overload](sick-after-overload.md): the last node to recover from an overload fell sick.
- [lending-stopped-early](lending-stopped-early.md): an overloaded lane stopped lending while it was still late.
- [quiet-window](quiet-window.md): one quiet window made a lane with a hot group lend its others.
- [distance-taken-for-delay](distance-taken-for-delay.md): far regions were taken for an overload.
- [overload-taken-for-distance](overload-taken-for-distance.md): an overload was taken for distance.
- [starved-leader-drops](starved-leader-drops.md) †: a badly starved leader dropped a healthy voter.
- [links-fed-their-own-lateness](links-fed-their-own-lateness.md) †: late links made each other later.
- [starved-leader-stays](starved-leader-stays.md): a starved leader kept its groups, and busy nodes gave theirs up.
- [groups-move-in-a-heap](groups-move-in-a-heap.md): groups all left for one peer, and all came back at once.
- [recovery-feeds-itself](recovery-feeds-itself.md): groups without leaders kept out those that had one.
- [slow-leader-sheds-healthy-groups](slow-leader-sheds-healthy-groups.md): one slow leader made nodes refuse transfers between healthy groups.
- [dear-requests-stop-payments](dear-requests-stop-payments.md): one token's dear requests stopped another's payments.

## Credentials
- [console-after-a-new-authority](console-after-a-new-authority.md): after a new authority, the console showed a total outage.
- [debits-with-commas](debits-with-commas.md): `--debits 1,000-1,999` granted the issuer's wallet.
- [expiry-after-a-pause](expiry-after-a-pause.md): a node that woke from a pause took an expired token. †
- [first-list-of-tokens](first-list-of-tokens.md): the first `token add` could revive a replaced token.
- [forged-cluster-file](forged-cluster-file.md): a revoked token, or one node's key, made an operator's token.
- [old-keys](old-keys.md): what a retired host's keys, and a revoked token, could still do. †
- [one-token-took-its-roles-budget](one-token-took-its-roles-budget.md): one token could use up its role's limits, and shut out the backup. †
- [payer-took-anothers-ids](payer-took-anothers-ids.md): a limited payer could use up another wallet's ids.
- [revocation-behind-a-hung-disk](revocation-behind-a-hung-disk.md): a node whose disk hung went on paying for a revoked token.
- [revocation-reached-no-node](revocation-reached-no-node.md): `token revoke` succeeded, and no node was told.
- [stale-node-serves-a-revoked-token](stale-node-serves-a-revoked-token.md): a node that missed a revocation serves the token until it has the file. †
- [token-named-too-low-an-epoch](token-named-too-low-an-epoch.md): a token that lost a race named too low an epoch.
- [huge-ballot-blocked-revocations](huge-ballot-blocked-revocations.md): a huge ballot blocked revocations for 35 minutes.
- [signatures-ended-with-the-authority](signatures-ended-with-the-authority.md): after a new authority, an old copy of the cluster file could not catch up.
- [token-after-a-write-off](token-after-a-write-off.md): after a write-off of most nodes, no token could be added or revoked.
- [token-beside-new-nodes](token-beside-new-nodes.md): a token was added without its secret, beside new nodes that had not started.
- [token-files-in-clients](token-files-in-clients.md): two faults of the clients' token files.
- [leap-expired-tokens](leap-expired-tokens.md): a leap that no node followed expired valid tokens.
- [limited-tokens](limited-tokens.md): a token with `--reads` learnt of other wallets.
- [revocation-not-saved](revocation-not-saved.md): `token revoke` succeeded although one node of three had saved it.
- [full-cluster-file](full-cluster-file.md): tokens filled the cluster file, and then none could be revoked.
- [invitation-used-twice](invitation-used-twice.md): a used invitation worked again after an old disk.
- [token-errors-look-like-outages](token-errors-look-like-outages.md): trouble with a token looked like an outage.
- [revoked-host-told-of-an-epoch](revoked-host-told-of-an-epoch.md): a revoked host could tell the masters of an epoch that does not exist.
- [unsigned-addresses](unsigned-addresses.md): whoever passed on an epoch could redirect its new nodes.
- [stale-voter-signed](stale-voter-signed.md): one stolen key and a revoked token gave a stale node a false file (partly open).

## Callers
For the rules as they stand, see [api.md](../../docs/api.md#limits).
- [stranger-memory](stranger-memory.md): a stranger could run a node out of memory.
- [stranger-log](stranger-log.md): a stranger could fill the log.
- [stranger-starves](stranger-starves.md): strangers kept new payers out.
- [greeting-floods](greeting-floods.md) †: a flood of greetings kept out a payer that the node had never seen.
- [pinned-frames](pinned-frames.md): one connection could make a node keep any amount of memory.
- [decoded-larger](decoded-larger.md): messages grew far beyond their charge when they were decoded.
- [peaks-that-added-up](peaks-that-added-up.md) †: three tokens cost a node more than 2.5 GiB.
- [forgotten-streams](forgotten-streams.md): a caller that left could abort a development build, and HTTP/2 kept its cancelled calls.
- [offered-files](offered-files.md): cluster files that an operator offered could use any amount of memory.
- [operators-lists](operators-lists.md): an operator's long list was logged whole.
- [wide-lockout](wide-lockout.md): a burst of wide transfers locked its token out.
- [bursts-of-calls](bursts-of-calls.md): short calls that began together all went the long way.
- [late-messages](late-messages.md): the two ways of a unary call differed.
- [silent-long-answers](silent-long-answers.md) †: a long answer was silent while it waited for its timestamp.
- [timestamp-named-too-soon](timestamp-named-too-soon.md): a long answer named a timestamp that had not passed.
- [totals-for-every-audit](totals-for-every-audit.md): an auditor could run a node out of memory with audits of many currencies.
- [file-for-every-caller](file-for-every-caller.md): an auditor could run a node out of memory by asking for a long cluster file.
- [one-line-for-all-audits](one-line-for-all-audits.md): an auditor's flood could hold up an operator's audit.
- [thousands-of-currencies](thousands-of-currencies.md): their audits held up a lane, and filled a node.
- [clients-that-hung](clients-that-hung.md): clients hung, or gave up when they could have gone on.
- [denied-but-done](denied-but-done.md): a client said "denied" of something that had happened.
- [last-try-on-a-full-disk](last-try-on-a-full-disk.md): a refusal for a full disk sometimes ended as unknown.
- [values-that-clients-altered](values-that-clients-altered.md): clients altered or dropped values at the edges.
- [wide-captures](wide-captures.md): one batch of captures stopped all other payers. †
- [clients-stayed-at-a-full-node](clients-stayed-at-a-full-node.md): clients stayed at a node whose limit they were over.
- [few-calls-kept-many-pages](few-calls-kept-many-pages.md): a few calls of each size kept the memory of many.
- [flood-refused-other-payers](flood-refused-other-payers.md) †: one payer's flood had other payers refused.
- [idle-client-asks-a-stale-node](idle-client-asks-a-stale-node.md): an idle client kept asking a node that was cut off.
- [python-forks-and-exits](python-forks-and-exits.md): the Python client hung at a program's end and after forks.
- [slow-backlog](slow-backlog.md): a backlog drained slowly once the load had stopped.
- [wide-lookups](wide-lookups.md): lookups of wide operations stopped other payers.
- [exports-stayed-on-a-cut-off-node](exports-stayed-on-a-cut-off-node.md) †: a journal failed on a drained or cut-off node, beside healthy ones.
- [single-calls-asked-for-no-members](single-calls-asked-for-no-members.md): Rust's single calls kept to an old cluster file.
- [lost-records-of-no-group](lost-records-of-no-group.md): a read of a group that does not exist ended a node.
- [clients-invented-an-owner](clients-invented-an-owner.md): four clients chose a payer for a hold for zero.
- [java-sent-broken-text](java-sent-broken-text.md): Java gave three names one wallet.
- [typescript-dropped-fields](typescript-dropped-fields.md): TypeScript dropped the fields that it did not know.
- [input-that-was-dropped](input-that-was-dropped.md): a currency and nanoseconds were dropped.
- [opening-denied-by-its-probe](opening-denied-by-its-probe.md): a permitted opening was called denied.
- [slow-tries-were-cancelled](slow-tries-were-cancelled.md): clients cancelled tries that were making progress.
- [clients-behind-a-balancer](clients-behind-a-balancer.md): clients forgot the address that they were given.
- [rejection-held-after-an-outage](rejection-held-after-an-outage.md): the Rust client held a rejection for twice the outage before it.
- [answers-lost-over-http](answers-lost-over-http.md): answers over HTTP were missing, or read as unknown.
- [refusals-that-were-not-told](refusals-that-were-not-told.md): two refusals were not told.
- [old-addresses](old-addresses.md) †: clients kept a node's old address, or dropped the one that they were given.
- [audit-given-up-at-work](audit-given-up-at-work.md): clients gave up an audit that was at work.
- [stuck-behind-a-balancer](stuck-behind-a-balancer.md): a client stayed on a node behind its balancer that had stopped serving.
- [expired-in-the-socket](expired-in-the-socket.md): a paused node started a request that had expired in its socket.

## Sinks
- [kafka-late-commit](kafka-late-commit.md): a late commit lost or doubled events in Kafka.
- [kafka-no-place-without-proof](kafka-no-place-without-proof.md): a Kafka sink took itself for new when it could not find its place.
- [kafka-advice-for-a-part](kafka-advice-for-a-part.md): a part that had lost its place was told to go on too early.
- [kafka-abort-never-ends](kafka-abort-never-ends.md): a Kafka sink stayed up and delivered nothing.
- [kafka-compressed-cursors](kafka-compressed-cursors.md): a Kafka sink could not read its own cursor.
- [kafka-same-batch-for-ever](kafka-same-batch-for-ever.md): a Kafka sink repeated what could never be committed.
- [kafka-partitions-and-replicas](kafka-partitions-and-replicas.md): added partitions broke a wallet's order, and new topics had one replica.
- [kafka-owners-currency](kafka-owners-currency.md): with `--by wallet`, a leg had its owner's currency.
- [sink-skips-a-tie-after-a-restore](sink-skips-a-tie-after-a-restore.md): the manual's advice after a restore skipped payments.
- [webhook-too-large](webhook-too-large.md): a webhook got a request of over 100 kB, for ever.
- [webhook-split-repeats](webhook-split-repeats.md): a webhook that was split repeated events under new cursors.
- [webhook-retry-after-and-lock](webhook-retry-after-and-lock.md): a webhook ignored a date in `Retry-After`, and two sinks could share a place.

## Faults in the checks themselves
- [model-of-the-log](model-of-the-log.md): the simulator's model followed the wrong log after a crash.
- [seeds-lost-a-safeguard](seeds-lost-a-safeguard.md): the seeds no longer missed a safeguard.
- [erasure-of-a-tail](erasure-of-a-tail.md): the check of erasures objected to a dropped tail.
- [slow-handshakes-in-the-simulator](slow-handshakes-in-the-simulator.md): simulated nodes hung up on their own slow handshakes.
- [large-run-of-lookups](large-run-of-lookups.md): the simulation of 600 nodes did not end.
- [lossy-alike-test](lossy-alike-test.md): a test demanded that lost packets never cause an election.
- [two-tests-on-a-busy-machine](two-tests-on-a-busy-machine.md): two cluster tests that failed on a busy machine.
- [tests-that-failed-by-chance](tests-that-failed-by-chance.md) †: ports, memory, a nearly full disk and other causes of rare failures.
- [chaos-met-a-wait](chaos-met-a-wait.md) †: a long run of `chaos` ended at a wait for an operator.
- [start-beside-a-dying-process](start-beside-a-dying-process.md): a start just after a kill could not bind the fault port.
- [audit-met-new-waits](audit-met-new-waits.md): two steps of the audit did not allow for new waits.
- [pages-from-a-starved-node](pages-from-a-starved-node.md) †: a seed's own client kept asking a starved node.
- [check-and-a-deposed-leader](check-and-a-deposed-leader.md) †: the check of write-offs objected to a deposed leader.
- [chaos-struck-during-a-drop](chaos-struck-during-a-drop.md): `chaos` killed one of two voters.
- [chaos-passed-with-misses](chaos-passed-with-misses.md): `chaos` passed although requests were missed.
- [line-behind-a-wide-interval](line-behind-a-wide-interval.md): the simulator took a reference for right while its line was wrong.
