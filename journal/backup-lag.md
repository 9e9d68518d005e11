# A backup that keeps up, and old series that are compared once

## The lag

**The problem.** On a healthy cluster at 2,000 transfers a second, `backup --follow` was up to 22 s behind and said nothing. When the nodes died, it dropped all that it had taken since its last segment.

**The cause.** An event is stored once the feed is 1 s past it, and a segment was cut only if the last event taken was a watermark. Rounds of the feed come every 20 ms, and 1 s is 50 of them.
So the point 1 s back kept its phase among the transfers, and could miss the watermarks for many seconds. The tests' model had its watermarks on the same grid as its transfers, and never showed it.

**What was changed, and what each part gives.**

| change | effect |
|---|---|
| Cut wherever the taking stops, since that is always between two timestamps | Removes the unbounded lag |
| End a segment exactly 1 s before the feed's end, and not at the last event before that | Up to 160 ms less on an idle feed |
| A segment every 0.75 s in place of 1 s | 250 ms of slack under 2.5 s, for a third more objects |
| Store the open segment after 0.5 s of silence, and when the connection fails | A disaster costs 1 s and one round |
| Check a restarted node beside the uploads, and not in their place | The check needs audits, which hang if the cluster has died. The upload under way hung with them |

With 1 s segments the sum is 1 s of waiting, up to 1.12 s for the segment, 15 ms of the feed's own delay and two writes to the store. That left under 0.4 s for S3, so the segments were shortened.

**Measured,** in one run on three cores of a busy machine: `peak` at 25,000 a second on 10M wallets for 70 s. After the first three seconds the backup was 1.81 to 2.05 s behind just before each segment.
In those first seconds it was up to 4.4 s behind, since a new connection audits the ledger twice, and the wallets were being opened.

**The last second stays unstored.** A decline can take its place in the feed up to 1 s after the timestamp that its payer was told. A segment that ended later could restore a ledger which has forgotten a decline, and a resend would then pay.

**The metric** is on the nodes, and not on `backup`, since a process that has died exports nothing. It reads only `head`. The console's listing takes a request for each thousand objects, and rests ten times as long, so its figure would be minutes old on a large backup.

## Series that 0.3.0 may have mixed

That release's writer went on in one series after a group was put back, if the group had lost only declines ([the bug](bugs/mixed-series-of-an-old-writer.md)).
No object says which release wrote a segment. So a new series now gets a note `.compared` when it begins, and any series without one is compared with the live feed, outcome by outcome.

- **Only the newest series,** as first planned, misses the very case: the new writer's landmarks find the lost decline, and begin a new series before any comparison.
- **Refusing from every difference** would take from older series the transfers that a write-off lost, which is what they are kept for. So a difference is passed if the cluster reports a loss below it that the series did not know.
- **The cost** is a sound series of 0.4.0 whose cluster was put back after its end. It looks like a mixed one, so its times from the first lost outcome now need `--series`.

**What is left.** With no cluster, nothing can show the join, and `verify` and `restore` only warn. A join that lies above the date of a later write-off's loss is taken for that loss.
