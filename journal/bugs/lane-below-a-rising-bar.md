# A lane stayed below a bar that another lane kept raising

**How it showed.** One node was missing, and a new one started. Its second lane agreed with the other nodes' second lanes, and one of those joined. The first lanes never did.

**The cause.** A start does not know how far its line had come, so its bar rises with each proof until a machine that serves has voted. The second lanes now made proofs.
The first lane asked only first lanes for a vote, and those could not join without it.

**The fix.** A lane that is below its bar also pings its witnesses' other lanes, one in each round (`ask_to_join` in `engine/src/lane/joining.rs`). That costs up to twice the pings, during that wait only.

**The test** is `retired_nodes_go_on_while_their_successors_are_started_one_by_one` in `sim/tests/clocks/support.rs`. It met the race while [the rule for old disks](old-disk-begins-a-line.md) was being changed, and does not aim at it.
