# Groups without leaders kept out those that had one

**Found by** a run on 18 machines, and by a tester on six nodes of which one came late.

**How it showed.** After a power cut the nodes resent up to 2.6M requests a second to each other, and confirmed under half of the load for 25 s. With one late node, a fifth of the transfers between groups that had leaders were refused. The simulator repeats both with a late node: of 40,000 a second, 13,000 needed only groups with leaders, and as few as 200 were confirmed. We did not record whether some of the 18 machines' groups lacked leaders, so that part is inferred.

**Cause.** A leader answers `Again` to a transfer with a leg in a group that has no leader. The front sent it again at once, eight times, and then about every 50 ms. Such transfers stayed for 5 s, and took the room that a lane gives to all leaders. Each stopped group's queue could also take half of what was left of the lane, so 18 of them left nothing.

**Fix.** A transfer backs off from its first retry. If one of its groups has no leader, it moves to that group's window and waits until one is announced. What is stuck counts against no other leader's room, and all of it together may take three quarters of a lane.

The same runs showed the Rust client giving up a backlog of a second or two, when a region took its groups back. It now gives up nothing while the backlog is under an eighth of a second's work, or for a quarter of its deadline after a group has changed leaders.

**Tests.** `groups_with_leaders_are_not_refused_for_those_that_wait_for_a_late_node` had 14,393 of 49,748 late and 100,960 resends, and now has none and 11,760. Also `the_load_is_carried_as_soon_as_its_groups_have_leaders_after_a_power_cut`, and in the client `a_small_excess_that_passes_is_not_given_up` and `the_excess_is_not_given_up_while_groups_change_leaders`. On real processes, 1,626 of 3,075 transfers between led groups were confirmed within a second before, and 3,115 of 3,115 after.

**Cost.** A transfer that a full leader puts off several times comes back up to 600 ms later, and not 100. An overload that begins with a change of leaders is refused about 2 s later.
