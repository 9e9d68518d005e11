# A backlog drained slowly once the load had stopped

**Who found it.** [Runs of overload](../short-of-cpu.md) across regions.

**How it showed.** After an overload that ended at once, the Rust pipeline's backlog drained at 4,000 to 14,000 a second.

**The cause.** The overload had spent the retry budget. A retry that succeeded earned 1.1 tokens, and there were no first tries to earn more. So the rate grew by a tenth in each round trip.
Against scripted nodes 100 ms away, 100,000 items took over 4 s, and under a tenth of them went in the first 2 s.

**The fix.** A retry earns two tokens if no try has failed while it was out, so the rate doubles until one does. Those items now take under 2 s.

**The test** is `a_far_backlog_drains_quickly_once_the_load_has_stopped_dead`.

**The cost.** The last doubling can send a node twice what it has room for, for one round trip. While tries keep failing, nothing has changed.

A client that [was short of CPU and never recovered](starved-client.md) had another cause, which is mended.
