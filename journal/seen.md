# A caller says what it has seen

**The problem.** Three frozen machines bear each other out, and so does any fixed number. After two machines are written off and the sources step back, no node knows how far time had come.
In both runs the only party that knows better is the caller who was told the earlier timestamp.

**The rule.** A request carries that timestamp. The front starts it only once its own `latest` is above it, and checks the stamp again when the witnesses have answered, since the clock may have fallen back in between.
`Now` and strong reads are at or above their stamps, so they follow. `models/third.pml` holds with every machine frozen (`SEEN`).

**Options.**

| | why not |
|---|---|
| Raise the stamp, as a hybrid logical clock does | One false value puts a future time into a log, and the group then waits for it. The model shows it (`SEEN_RAISES_THE_STAMP`). |
| Wait for `earliest` to pass it | Another node's `earliest` may be higher than ours by an interval's width, so ordinary requests would wait. `latest` of a right clock is always above it. |
| Wait at the gate, as a read of the future does | The request then holds one of the lane's places, and gives up its window, so false values could crowd others out or pass admission by. |
| One value for a batch | A gateway that mixes callers would lose a whole batch to one of them. A column costs 8 bytes an item. |
| Only refuse | Simplest, but a clock that is 1 ms behind would fail the calls of a plain gRPC caller. |

So requests wait before admission, 256 at most in a lane and for 100 ms at most. The rest are refused with a reason of their own, `BEHIND_CALLER`. A refusal for the clock would make the client shun the node for its other requests.
A flood of false values can fill those 256 places. That harms only a request which would have had to wait as well, and it is refused instead.

**Calls that become many requests** (openings, statements, journals, audits) pass the value once, before they begin, since audits share a scan with other callers. If the clock steps back after that, the bar keeps the order as it does for anyone.

**`bench` and `chaos` send none.** Each is one client that stands for many callers, and checks the order among them. With `seen` that check could not fail. So their figures leave out the 8 bytes an item.
The seeds' copies of the real client do send it, and their plain callers do not.

**The tests** are `sim/tests/clocks/seen.rs` and `cli/tests/cluster/seen.rs`. The two stories stay as `limit_` tests for a second client.

**The attack** was by reading, and found nothing. A false value reaches no log and no other request's stamp, and the Rust client takes its own only from answers that have passed the gate.
