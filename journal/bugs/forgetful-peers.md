# Peers that had restarted hid a counter set forward

**How it showed.** Under stock NTP servers, a machine was put back to a snapshot and its host [set the counter forward](counter-set-forward.md). The one peer that could answer had heard the undone time, but its process had restarted since.
The node took the gap for a pause, voted with its old log, and a confirmed transfer was lost. So it was if that peer had rebooted, and another that had missed the undone time answered too.

**The cause.** Peers kept the tallies only in their processes. So the word of one that had forgotten had to count, or two nodes could not restart together beside a dead one.

**The fix.** A node keeps its peers' tallies in a file of `/dev/shm`, written before each answer, as a master does. A peer that has still forgotten counts against the node.
It may have been the only one to hear the undone time, so fewer than half of the peers cannot outvote it. If half have not answered for the node after a second, its era ends.
That is so after a step too, since a doubt that nobody can settle would spoil the next one, as it did in seed 60.

The tally also used to stand still while fewer than half of the peers answered, so that one peer of two had nothing to remember. It now rises with any one's answer, except after a gap or a break.

**The cost.** Under stock servers, a node whose pause or restart spans a reboot of a peer recovers, unless half of its referees remember it. Of three machines they never do. Beside a dead voter its group then waits for that voter or for `meridian release`.
Each answer writes 32 bytes of shared memory.

**The tests** are `a_restart_of_every_peer_does_not_hide_a_counter_set_forward`, `nor_does_a_reboot_of_the_peer_that_remembered`, `a_peer_that_has_forgotten_is_not_outvoted_by_one_that_missed_the_undone_time`
and `under_stock_servers_two_nodes_may_restart_together_beside_a_dead_one` in `sim/tests/membership/steps_or_restores.rs`. A unit test in `node/src/mark.rs` has the file.
