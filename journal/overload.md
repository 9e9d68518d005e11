# Admission by Little's law

## The problem
Offered more than it could do, the cluster did less. With a fixed limit of 32,768 requests a lane, admitted work
queued for longer than its own timeouts and was aborted, asked after and done again. At 250,000/s offered, on a
machine short of cores, it confirmed 78,000/s while 57,000 attempts a second timed out and participants made
95,000 inquiries a second. Sweeps over all that work took 14% of the CPU.

## Options
- **A smaller fixed limit.** Not built. Across regions a lane needs thousands in flight to be busy, and on one
  machine the same number from each of twelve lanes buries the lane that leads the hot wallet.
- **Shedding by the length of our own queue.** Not built. The slow place is usually another lane, or a disk.
- **A window of what the lane has lately finished in 40 ms** (250 ms across regions). The rest wait unstamped
  in a queue that nothing sweeps, and are refused with a hint when it is full or they have waited a second.

With the window, on the same crowded machine at 300,000/s offered: 269,000/s confirmed, and no attempt timed
out. On an idle one, with 1,200,000/s offered for 5 s in a run at 400,000/s: 455,000/s confirmed during the surge.

## What the window leaves out
- Requests at the gate. Wide intervals make latency long without making anything busy.
- Requests older than three targets. They wait for a group that is down, and would otherwise starve the others.

That second exception was a hole. Behind a hot lane that is merely overloaded, requests grow old too, so the window grew
without end: offered 800,000/s, 24 lanes confirmed 279,000 and timed out attempts by the hundred thousand. Now old requests
count as stalled only beyond those that would finish within a second at the pace at which they do. Offered 1,000,000/s, the
same cluster then confirmed 558,000 and timed out none.

The window falls slowly, by a sixteenth a period, so that a failover does not leave it shut.

## What is still poor
After a surge the client's own backlog drains first in, first out, so latency stays high for about as long as
the backlog takes. A shorter client deadline shortens that. See [backlog](backlog.md) for what was done about it.
