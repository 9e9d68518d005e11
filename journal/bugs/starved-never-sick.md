# A badly starved node never said that it was sick

**How it showed.** One node of six shared its core with 25 busy loops. It lost its leads by election, but never told clients to avoid it, so their reads took seconds or were missed for as long as the fault lasted.

**The cause.** A lane that is catching up after an absence is expected to be late, and was treated as if its own work filled its core. That excused every symptom.
A starved lane that leads nothing never does catch up.

**The fix.** Catching up still excuses late answers. It no longer excuses a wait for a core, which the kernel measures (`flat_out` in `crates/engine/src/lane/health.rs`).

**What it costs.** A node that returns on a machine that is short of cores may now be called sick, and then gets its groups back 10 s later.

**It was still too slow.** A lane judged itself over four windows of its own time, which counts at most 200 ms for each turn. Beside 60 loops its turns were 3 s apart, so it had not judged itself after 9 s.
Meanwhile the Rust client sent it reads again each time that it spoke. Two more rules mend that.
- A lane that has waited for a core nine tenths of the time, for a second by the counter, is judged at once (`watch_core`).
- A node that hardly runs cannot say anything in time. So the client puts a node on probation after a silence of 500 ms: it gets only pings for 400 ms, and for 2 s each time that it falls silent again (`client/src/pipeline/link.rs`).
  That costs an extra hop meanwhile, if the node still leads something. Calls that go one by one, and the Python client, have no probation.

**The checks had lost the fault.** The seeds and the audit had come to delay a sick node's frames, which makes it sick whether or not starving would. The seeds now starve nodes as well.
One seed in eight also ends with a fault that stays, and wants its requests answered before that is over (`crates/sim/src/run/lasting.rs`): a starved node, one slow disk, all disks slow, or a disk whose writes fail.
That found [more faults](ever-later-leader.md). The audit has the episodes `starved`, `starved-badly` and `starved-struck`, which have no delay.

**The tests** are in `crates/sim/tests/sick_node.rs`: `a_node_that_is_too_starved_to_catch_up_says_that_it_is_sick` and the two after it. The client's is `a_node_that_speaks_only_for_a_moment_now_and_then_gets_no_more_work`.

**On an overloaded host** the audit's `starved-badly` waited for 8 s in vain. That is the rule that a sick node has prompt peers, and is four times as late as they are.
One of three real nodes shared a core with 25 to 60 loops. With up to 6 loops beside each peer, it said that it was sick after 1.2 to 2.1 s, in six runs of six.
With 40 against 12 or 25 it had not after 14 s, although it answered each `Status` within 1.4 s. [The promise](../../docs/promises-in-detail.md#one-sick-node-or-link) is not for a node whose peers are late too. Nothing was changed.
The test is `known_bug_a_badly_starved_node_is_not_sick_while_its_peers_are_starved_too`. In the simulator, with 40 loops against 12, some node fell sick in 10 runs of 12. Against 25, one did in 2 of 12.
At 200 transfers a second, the reads' p99 was about 470 ms against 25 loops, and 650 ms with 40 on every node. No lower ratio was tried.
