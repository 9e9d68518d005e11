# A restart beside a dead node cost seconds more than promised

**How it showed.** Six nodes in three regions took 30,000 transfers a second. One was down, and the process of another restarted. Its shards served again within the promised 2 s, but some transfers waited for nearly 8. None was lost.

**The cause.** Both ends took the outage for an overload.
- Requests for the groups without a leader filled each front's free places, and their Prepares blocked other groups' readers. So the healthy groups had queues too, and those counted as strain. When the outage ended, the front refused its whole queue as `lasting`, and let in only half as much.
- The Rust client sends what was refused only as fast as leaves new requests as quick as in their best recent second. With a node down they never were, so the backlog got a tenth of the room.
- Its budget for retries had run dry during the outage, and grew again only by a tenth of the successes.

**The fix.**
- A lane's strain does not grow while over a quarter of its requests wait for leaders that finish nothing, or for 2 s after as many waited for groups with no leader (`front/admission/mod.rs`).
  Those 2 s came when strong reads began to take an entry. The backlog then took over a second to drain, so it was refused as `lasting` after all, and some transfers waited 3.4 s.
  A leader that only stands still earns no such time: one that is overloaded does that again and again, and the overload would never be called by its name.
- The client knows an *outage* (`pipeline/outage.rs`). Its signs are a node in use that breaks or falls silent, and a `slow_leader` refusal for a group that has decided nothing for 200 ms.
  Until 2 s after the last sign, the backlog is not held back, no refusal makes the excess final, and each retry that succeeds pays for two more. The budget still bounds the retries that fail.

**What it costs.** New requests share the nodes with the backlog for those seconds, and are slower than they were. A real overload that comes with a fault is shed later: by up to one deadline, since no outage counts for longer.
A node that fails again and again, over 2 s apart, begins a new outage each time. Paused every 3 s under three times the load that the simulated cluster could carry, one cost 22% of the confirmations, and 17% before this fix.

**What is left.** The promise rests on the other nodes having room. A backlog still takes as long as their spare capacity needs for it, and a retry queues at its node behind newer requests.
The restart itself took 1.8 of the 2.18 s, until [its elections were hastened](election-after-a-restart.md).
With real processes on a busy host, the longest wait fell from 6.7 s to between 3.1 and 3.7 by this fix, against about 3.2. With both it was 1.9 to 2.5 s in 14 runs, against 3.0 to 3.3.

**The tests** are `a_restart_beside_a_dead_node_costs_two_seconds` in `crates/sim/tests/long_waits.rs`, and `the_backlog_of_an_outage_is_neither_held_back_nor_given_up` in `crates/client/src/pipeline/tests/overload.rs`.
