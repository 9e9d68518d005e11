# A check of the slewing clock

Someone who wrote none of [the new clock](masters-that-slew.md) read it against the promises, and looked for runs in which 0.4.0 keeps order or serves and it does not.
Each suspicion ran on real processes, with a mock NTP server for each master. Clients sent transfers, strong reads, leased reads and `Now`, and each answer was held against all that had come before its request.

## What failed

Reading found every one of these. Random faults found none.

| run | the new clock | 0.4.0 | since |
|---|---|---|---|
| Two regions first start above their sources, as after an upgrade or a restore. | In 3 runs of 5 each began its own time, and about a tenth of the answers were up to 19 ms too low. Nothing had failed, and `status` exited with 0. | In order. | Mended: the first region chooses. |
| Two regions' masters are released at once, or one region's start on empty disks during a cut. | The regions were 18 and 30 ms apart for good. | Not run. | Mended. |
| The sources step by a second, `liars` of them miss it, and a master is dead. | `clockbound` published a bound of 1 ms that was a second off. | Unknown bound. | Mended. |
| A master's counter stands still for 200 ms beside `liars` dead masters. | Payments stopped, and had not resumed a minute later. | 0.7 s. | See the known issues. |
| Three masters' counters stand still in turn. | Payments stopped for 14 s, or the time ended 90 ms wrong. | 0.1 s. | Mended. |
| A power cut while one source of three is down, or beside a dead master and a wrong source. | Payments did not resume. | 3 s. | Mended: 12 s. |
| The masters' disks fill up. | Payments stopped until there was room. | No pause. | Mended. |
| One master of three loses its reference. | A payment took 10.9 ms, up from 2.7. | 4.6 ms. | Mended: 5.1 ms. Two of five still cost 10.9. |
| Three nodes run the masters, one is dead, and a second reboots. | Payments stopped for 14 s. | 2 s. | A known issue. |

Two causes account for most of them. A master cannot tell a fault of its own counter from a step of its source, so it booked both. And the first start and a release skipped the rule by which one region chooses the time.

## What held

- Six runs of 100 s before the fixes and four after them, with 72,000 answers, kept order and recovered unaided. They mixed steps of 50 µs to 10 s with liars, kills, pauses, reboots, lost files and power cuts, in one region and three, with sources and without.
- Four upgrades from 0.4.0 kept order, among them one an hour ahead and one whose sources stepped back by 30 s meanwhile. After a change of the offset, nodes waited about 7 s longer than for the masters alone.
- Beside a dead node, a second one's restart cost under a second, after 0.2 to 16 s down.
- A node's clock that went wrong just after its start, 70 s without sources, steps of 60 years, junk datagrams, and the replacement of a dead node with its master gave no wrong answer.

## The replaced tests

The oracle and the audit are stricter than before, since a step no longer excuses a timestamp. Most stories went from "must wait" to "must serve within 3 s, above all that was said".
One story of the fence had come to send its payments only after the paused voters woke, and is restored. A deleted story of two clocks that are years ahead is back as a known bug.
The ledger's simulator keeps its masters on machines of their own, so it does not show a fault that strikes a node and its master together.

Not checked: a long path between regions' masters, hung disks under masters, cloned masters, a restore from a backup, chronyd and PTP.
