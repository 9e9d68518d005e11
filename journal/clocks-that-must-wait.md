# Where the clocks must wait under real servers

We looked for one rule that would end all stops beside a dead node. There is none while one machine may be frozen, one disk may be old, and the sources may step back.
A, B and C are three machines. In each pair of runs below, the nodes that are up see the same.

## A crash before the drop
| | |
|---|---|
| Safe | C dies. B crashes, and reboots. |
| Unsafe | A is frozen for a minute, while B and C give timestamps. C dies, B is put back by a minute, and the sources step back by a minute. |

B can rule out the second run only by undertaking not to serve with C, which is the exclusion. It could do so sooner, but the groups wait until the drop anyway, and the next case would begin sooner too.

## An excluded machine in the place of a dead one
Suppose that B and C could end C's exclusion without A.

| | |
|---|---|
| Safe | C is dead and excluded. B reboots. |
| Unsafe | C is excluded. A is frozen, C returns, and B and C give timestamps. C dies, B is put back, and the sources step back. |

So either a reboot beside a dead node waits, or this case does. The reboot is far more common, and groups that have dropped C wait here too.

## Three machines missing after a power cut
| | |
|---|---|
| Safe | All twelve lose power, and three stay off. |
| Unsafe | Nine lose power. Three are cut off from them and from their masters, and serve on. The sources step. |

The three may serve for 13 s without support, so nobody can begin within 10 s. Under the references the line's id tells the runs apart.
[That shortcut](served-line.md#what-lost-a-shorter-wait-for-a-quorum) was not put back: it does nothing for real servers, and it would make the order rest on masters' memory of an offset in every region.

## Not proved, and not mended
- **A drain before the successors start, beside a silent node.** That node may have let them in. Newcomers would need sponsors from half of the old file, and those would have to save whom they have met.
- **A restart beside an empty disk and a dead node.** What the peer's disk showed is only in memory. Saving it needs a longer record.
- **Restarts between an addition and a drain.** The survivors may have let the successor in just before they stopped. It may then have served with the drained node, and have lost its disk. To rule that out, each would have to save whom it has met before it answers.

## One mode for all sources
A review proposed that nodes ask only Meridian's masters, which would name a line whatever they follow. Masters that follow separate sources would have to agree on an id, and keep a ceiling on disk to vouch for it across a power cut.
That is the references' protocol again, among five, and clusters with stock servers could no longer run. It was not built.
