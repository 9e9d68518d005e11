# Only readings from after the request count

## The problem
A reply that names timestamp t waits at the *gate* until two machines' clocks say that t has passed. The second machine's
reading comes for free, since every frame between nodes carries its sender's `earliest`. The gate kept the highest that it had
ever heard, with the comment "a time that has passed stays passed". It dropped a reading that was ahead of its own clock.

That fails with one wrong clock at a time. On real processes:

1. Node 0 jumps 40 s ahead and is corrected. Its frames to node 1 are slow.
2. Node 1 jumps 40 s just as they arrive, so they look fine. It is corrected too, but keeps the reading.
3. Seconds later node 1 alone jumps. Its gate now rests on its own clock, and it confirms a transfer in the future. A strong read misses it.

The same reading also decided how far a leader closes its log, so step 2 alone could stop a group for 40 s, across restarts.

The simulator never drew this. It let a second machine go wrong only 4 s after the first was right again, "while a reading
may be on its way". The promises had no such grace. We had put the design's weakness into the test.

## What the promise means
We wrote it down first: at most one machine is wrong between a request's first send and its final reply. So a reading can be
trusted only if it was *taken* in that span. `models/gate.pml` has the old gate as a planted fault.

## Options
- **Let readings expire.** Age is measured on our own counter, which may be the wrong one, and says nothing of the time in flight.
- **Count only frames that arrive after the request.** That is `LATE_FRAME_COUNTS` in the model, and Spin breaks it at once.
- **Ask a witness before every reply.** It is right, and adds a round trip to every transfer. Not built.
- **Date readings by cause.** Each lane already numbers its frames. Now a frame also names the newest that its sender had from the
  receiver. A request notes the next number when it arrives, and a reading counts for it only if it names that frame or a later one.

We took the last. A commit sends entries and Prepares and waits for the answers, so the fresh readings are there already.
Numbers start at random in each boot, so a frame meant for an earlier boot fits none.

The gate's one heap, ordered by timestamp, no longer did. A read of last week has the lowest timestamp but is the last to
get a fresh reading, and a stream of them would have blocked all behind. Those that lack only the second clock now wait apart.

## What it costs
Eight bytes in a frame. In the simulator, with 3,000 transfers on the same seed and the safeguard off and on, in µs:

| cluster | a transfer every | p50 | p99 | extra questions to a witness |
|---|---|---|---|---|
| 3 nodes | 20 ms | 1,419 → 1,419 | 1,745 → 1,745 | 0 → 0 |
| | 200 µs | 1,425 → 1,425 | 1,710 → 1,710 | 0 → 0 |
| the same, sent to the wrong lane | 20 ms | 1,792 → 1,794 | 2,175 → 2,175 | 2,373 → 2,381 |
| | 200 µs | 1,523 → 1,521 | 1,791 → 1,807 | 9 → 37 |
| 9 nodes, 3 regions | 200 µs | 61,612 → 61,612 | 61,990 → 61,990 | 0 → 0 |

On three real nodes, `peak` at 20,000/s for 8 s asked a witness for the gate's sake 5,926 times before and 5,294 after. That host had a
load average over 70, so its latencies tell nothing: p99 went from 27 to 12 ms at 200/s, and from 19 to 27 ms at 20,000/s.

One thing did get slower. A read at a past timestamp that the asked node can serve from its own replica now waits for one trip
to a witness, where it used to need none. With a single node in each region, that trip crosses regions.

## The other readings that are kept or late
| | verdict |
|---|---|
| A witness's answer | Sound: it names its round, which began after the request. But if both clocks leapt ahead in turn it could log any future time. An answer from further ahead than a call may wait is now dropped. |
| A hasty stamp | Sound: both readings follow the request. The participant now also refuses a first stamp far *above* its own clock. |
| Whether to be hasty, and how far to close a log | These have no request to date a reading by. They use the [time proved past](proved-past.md), and no reply leaves on its word. |
| `Now` | Its lower end came from the kept reading. It now comes from the request's own. |
| Leases and floors | They are timestamps in the log, and no clock is asked. But see [denials](bugs/denials.md). |
| Shared reads and audits | They share a timestamp, which is picked after all have arrived. |
| How far a stamp can be ahead | A participant assumed 50 ms, while a front's lead alone could reach 75. The lead is now capped at 30 ms, and one constant of 70 ms is checked against the sum when compiling. |

## The simulator now
A clock may go wrong at any time. The world notes each reading that misses true time, and the oracle lets off a request only if two
machines gave one while it was under way. Errors are often alike, and one kind of fault plays the moves above. Counters also
change their rate within the 200 ppm, and reach it exactly. Without the safeguard, 20 of 5,000 seeds broke the order of timestamps and 13 never settled.

One limit is left. While another machine is wrong an error is at most 5 s, because two that are years ahead together would stop the ledger for years.
