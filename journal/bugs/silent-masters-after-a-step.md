# Silent masters after a step forward stopped a group

**How it showed.** In the simulator one voter of three was down, and all sources stepped forward. Between 0.1 and 0.5 s later the masters fell silent for 3 s.
Both other replicas recovered as from an old disk, and waited for the third or for `meridian release`. So they did if a node came back with an empty disk while the masters were silent, 20 s after the step.

**The cause.** After a step forward, a lane [doubts each peer's first frame that is on time](peer-with-no-old-line.md) until the masters have borne out its counter.
After one second without that it gave up, and threw its replicas' proofs away. The masters' later answers did not bring them back.

**The fix.** It waits for as long as they are silent. That is as safe, since its replicas take nothing from that peer meanwhile.
It gives up only when the masters have kept its clock right for 5 s and still have not borne it out. Too few of those that answer are then on other machines, or they are stock servers.

A first version gave up after a minute in both cases. A longer silence still stopped the group, and masters that could not bear the lane out cost the whole minute.

**The cost.** Two nodes that have not met since the step exchange nothing between their replicas while the masters of either are silent. Before, a group with every voter up could recover after a second.

**The tests** are `masters_that_fall_silent_just_after_a_step_forward_stop_no_group` and `nor_if_an_emptied_node_returns_while_they_are_silent` in `sim/tests/membership/steps_or_restores.rs`.
`a_frozen_machine_and_one_that_missed_a_step_serve_no_stale_strong_read` is now told under stock servers too. The doubt stops its stale read even without the read's round, so it is also told without the doubt: it must then pass with the round, and fail without it.
`a_lane_that_meets_a_peer_gives_up_only_on_masters_that_it_hears` is in `engine/src/replica/tests/starts.rs`.
