# `--settle` did nothing beside a dead master

**Found by** an outside check of 0.5.0.

**How it showed.** One region's sources flapped, and payments stopped for a cover that was too wide. The runbook's `master --settle` did not end that while one master of nine was down.

**The cause.** It cleared the remembered steps. But a cover narrows only while every master is heard, since a silent one may be serving another time together with liars.

**The fix.** The operator's word now also says that the masters which are silent at that moment are down. That holds for each until it is heard, or the source steps again.
To narrow the cover once, at the command, fails: masters are settled one after another, and the later ones widen it again.

**The cost.** The operator must make sure that a silent master is off, as for `--release`, and settle every other master. A master that restarts forgets the word.

**The test.** `settling_narrows_the_covers_beside_a_dead_master`, in `sim/src/timekeeping/converging.rs`.

**A master without its source** answered, so it did not count as down, and `--settle` did nothing beside it either. It now counts so until it has its source again, but never while it still tells a narrow time, when it is measured like any other.
The test is `settling_gives_an_offset_back_beside_a_master_without_its_source`. Without the operator's word [the offset stays](../stops-of-the-time.md#one-of-2f1-masters-is-silent-or-has-no-source).
