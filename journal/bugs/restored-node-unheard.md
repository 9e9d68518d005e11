# A restored node was not heard

**How it showed.** A running machine was put back by five minutes. It noticed, and its replicas began to recover, but they did not rejoin. When another node stopped, their groups stopped too.

**The cause.** A lane numbers its frames, and a peer takes no number twice from one boot. The restored lane had the same boot, and had to use up all the numbers of the undone time again.
After a busy hour that would take days. The simulator's snapshots hid it, because they play the undone time with another process.

**The fix.** A lane that finds that its counter has lost over 100 ms skips a number for each microsecond of that. Its replicas begin to recover in the same turn, so nothing from their old state is heard.

**What it costs.** Nothing. A lane whose era ends with no such loss to go by skips a day's worth.

**The test** is `a_restored_node_is_heard_again_however_much_it_had_sent` in `sim/tests/membership/second_futures.rs`. It takes the snapshot from a second world that has had the same story.
