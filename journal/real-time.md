# Real sources of time, and the clock for other programs

## The problem
The documents covered only GPS. They asked for chronyd's `maxclockerror 200`, with which its stated bound passes 10 ms after 50 s. At its default poll of 64 s all payments stopped for 13 s in every 65, and nothing said why.
Every node also asked every stock server ten times a second, and ignored kiss-of-death replies.

## A master follows one source
A master was already a clock with a responder, so following a real server took only other options for that clock: one source, no liars, two requests a second.
Nodes keep what only Meridian's masters give them: a memory of their disks, and a third clock. They get no id of the line, so they treat steps as under stock servers.

- **Several sources for each master** lost. The nodes already outvote masters, and one vote is easier to reason about than two in a row.
- **One request a second** lost. A master says that it has lost its source after a second, and the jitter would have set that off.
- **A PTP clock is served to its own master over loopback.** Reading it for each answer would be narrower by some 30 µs. But it would need a second copy of ageing, holdover and the injected faults.

A kiss counts only if it answers an open request. It also closes the other open requests, or four answers in flight would multiply the gap by sixteen.

No PTP device or cloud was at hand. The reading of a device is tested with the system clock in its place.

## ClockBound's format
Its readers take the system clock and add a bound, which they age at a published rate. So the bound must cover the system clock's own error, and the rate must cover its slewing.
ClockBound's daemon can leave slewing out, because chronyd slews towards the very time that the bound is about. Ours cannot: chronyd may be following a liar that we outvote.

The default is therefore all that Linux allows, 11%, with an update every 10 ms. That costs milliseconds of width, and `--slew-ppm` gives them back to those who limit their daemon.
Steering the system clock ourselves would be narrower, but needs privileges and would fight the host's daemon.

Version 3 of the format can carry a time of its own, with no system clock. It is not built, and would be the better design.

## What an attack found
This is by reading. Such masters name no line, so nodes exclude a dead machine as under stock servers. A master's ageing is part of its bound, so its holdover and a node's end together, and the wait for missing machines still suffices.

- A master that cannot hear its source keeps the old line through a step, and is then a liar. Its poll also takes up to 0.6 s of the 5 s by which sources may step apart. The manual now says the first.
- A PTP device was opened once. After a reset of its driver the master would have had no time until a restart. It is now opened for each reading, which no test covers.
