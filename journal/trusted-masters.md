# The stops that masters which slew brought

**The problem.** Five cases stopped or slowed payments where release 0.4.0 had not. Each had a test that was expected to fail.

## A power cut that kills one of three masters

`trust_disks` promises that any majority serves, but the masters waited for all three in case a disk was old. Now a quorum that has kept its disks, on the same hosts, restarts the time. The first idea was only to lower that quorum. It was wrong three times.

| what went wrong | how we knew | the rule |
|---|---|---|
| A two-faced liar can help each of the other two to a different time. | It is why a restart had taken a strong quorum. | A bare quorum restarts only at its sources' time, which both would choose. |
| A and B restart the time while C is cut off. A loses its disk, and follows C's old clock. | `restart.pml` found it at once. | It takes a quorum that has kept its disks to follow a clock. A master that sets its clock also learns of the last restart. |
| The quorum restarts above the floor of a master that is still silent, and so 10 s ahead of honest sources. | Seed 2000011079. | It waits for that floor to pass. |

The second rule has a price: with `trust_disks`, an empty disk beside a dead master now waits for an operator. The learning of restarts rests on an argument about five masters. The model is too short to miss it, and a longer one did not end in three minutes.
A story for this also showed that a master with an empty disk took a new time with a smaller quorum than its peers asked for. It was then alone, and held them up for 14 s.

## Two clocks that are years ahead

They proved that time past, and every node waited for it. The masters' time leaps only after a silence, so a lane now refuses a reading that has leapt by over a day while it served. It does so for 10 s, or until others have proved the new time, as after a freeze.
Release 0.4.0 refused until a restart, since its sources could leap too.

## What stays

| case | what was considered | why not |
|---|---|---|
| A master is frozen beside `liars` dead ones. | The two that are up restart the time at their sources', as neither has rebooted. | A freeze looks like a restore that no host reports, whose original may still serve with the third. `trust_disks` rules that out, and then the wait ends by itself. |
| A reboot beside a dead master costs 14 s. | Follow the third master with no silence. | If the sources stepped back during the reboot and the third lies along with them, nodes' old samples are above the new time. Only the samples' life of 10 s bounds that. |
| | Count the silence from the boot. | The counter does not begin at the old process's end if the folder has moved, or the machine was restored. |
| Two bad masters of five add 9 ms. | A smaller margin than 3 ms at each end. | The margin is what a healthy cluster leaves out, so each millisecond saved here is paid by healthy commits whose counters drift. Seven masters pay nothing. |

These four were reasoned, and not built.
