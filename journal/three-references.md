# Three references, and a step of all sources

## The problem
Nodes outvoted lying masters, but every master followed [one reference](reference-time.md), and nothing checked it. Its host was a
ledger host like any other. Three faults were reproduced with real processes:

- Its virtual machine was paused for 3 s. Every clock followed it back, and a strong read missed 47 confirmed transfers.
- It came back without its file while the masters were slow, took the cluster for a new one, and set time back by 19 s.
- Its region was lost, and every other region stopped 50 s later.

Real servers have the same weakness in another form. If they all step together, no vote can help.

## Designs that were weighed
Only the last was built. The others fell on paper.

- **The masters elect a reference and check it.** Two of five may lie, so two quorums must share three of them, and each needs four.
  One dead master beside the reference's own host would stop a takeover. A master that has just restarted also has nothing to check against.
- **No leader: each reference steers to the median.** With one of three dead the other two must converge on each other, so a
  slow fault in either drags true time along, and nothing says which line a stale interval still holds.
- **A leader with terms and a lease.** The lease rests on a clock, which is the thing in doubt. Terms must be durable, and a lost file forgets them.
- **Pledges.** All three references hold an interval and serve it, so the masters' existing agreement outvotes one and they need no new protocol.
  What is left to agree on is who may *narrow* an interval. That can be granted after the fact: two answers with the same pledge prove that
  nobody else can have had a backer in between. So there is no lease and no term, and a restart that forgets a pledge only costs width.

[Masters that slew](masters-that-slew.md) have since replaced it. `models/time.pml` has 2,175,362 states, and finds each of seven planted faults.

## What it costs
`meridian clock-bench --clients 1000 --seconds 3`, one run each, on a machine with a load average of about 40:

| | width p50 | p99 | max |
|---|---|---|---|
| one reference | 92 µs | 130 µs | 149 µs |
| three | 223 µs | 352 µs | 406 µs |

A master now takes the second best of three references, which is a standby and so one hop further. And clocks age at 900 ppm in place of 200.
The old figure was simply wrong once the reference's counter may drift too: two healthy counters differ by 400 ppm, and the line slews by 100.
The first plan stopped there, at 500. But a standby cannot tell a faulty reference that stays within 500 ppm of its own rate, and a node may
drift the other way. The other price is that a clock without masters serves for 11 s in place of 50. Under real servers nothing changes.

With `peak` at 5,000 transfers a second on three nodes and four shared cores, one run of 7 s each, with the fault aimed at the active reference. No run had a
violation or a missed request. The bound is the widest that `status` showed on any node.

| fault | longest wait | widest bound |
|---|---|---|
| none | 37 ms | ±0.20 ms |
| killed | 36 ms | ±0.50 ms |
| frozen for 3 s | 28 ms | ±0.49 ms |
| jumps by −1 ms, +1 ms | 47, 28 ms | ±0.42, 0.42 ms |
| jumps by −1 h, +1 h | 44, 37 ms | ±0.41, 0.45 ms |
| drifts by 450 ppm, which passes unseen | 59 ms | ±0.18 ms |
| drifts by −5,000 ppm | 28 ms | ±0.21 ms |

## What the simulator found
No one can see true time here, since the references define it. So the check is that no right clock is ever wholly below what another has said.

- **A step back of 9 s, from one wrong clock.** A reference without its file took the span of the other two, one of which had been frozen. That is sound,
  but it was 12 s wide, so the frozen one then passed its check. Now two opinions must overlap to be used, and an interval too wide to serve confirms nothing alone.
  The model had the first rule from the start, and the code had left it out.
- **Slivers.** Two wide intervals, one of them wrong, can overlap by microseconds. The overlap was both wrong and sure of itself, and the three then
  objected to each other for over a minute. A much narrower interval is now taken whole.
- **A wrong standby that was never outvoted.** Its objection kept the other standby from following, which then widened until it overlapped both. An objection now counts
  only for a standby that has been out of touch.
- **A founding that never ended,** because the line began before its backer had seen the wait that it was to recognise.
- **An outage that a limit caused.** Doubt over 5 ms led to a cold start of 22 s while nodes could still serve. The limit is now 8 ms.

Some failures were the checker's: it began the next episode while a reference was still off by a step too small to be seen. Those steps are real, and are in
[promises-in-detail.md](../docs/promises-in-detail.md#the-sources-of-time) with their size. Covering them in the bound would need a standby to narrow its interval without trusting
anyone, and nothing else can narrow it.

## A step of all sources
A node cannot tell this from a jump of its own counter. The first design asked another machine, and held the node until it was vouched for or had passed its old
line. On paper that stops for an hour if each node jumps an hour ahead in turn behind a partition. So the work is split. The clock only pauses, for four polls, which is
all that a step forward needs. The ledger waits for a time that two machines proved past, which one clock cannot raise. With the pause alone, a real cluster whose masters
stepped by a second had 476 violations in 4,053 transfers and 4,001 reads. With both, under the load above, a step of a second had no violation and no miss.
The longest wait was 556 ms for a step forward, and 1,753 ms for a step back.

Three things were learnt about the pause.
- It made a frozen leader drop requests that it used to answer. So a clock skips it when the fault is known to be its own, and the engine's patience with a refusing clock rose from 300 to 500 ms.
- The newest agreement is not enough to compare with. While sources step one by one it can widen over both lines, and then narrow to the new one without any gap.
- A clock that has just started must pause too. It seemed too unlikely that two nodes would restart within a poll of a step. The simulator did it twice in 2,000 seeds.
