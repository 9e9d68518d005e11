# Strong journals and audits were always refused between far regions

**Who found it.** A test of long round trips, on real processes.

**How it showed.** With three nodes 480 ms apart, or six with 950 ms between their regions, `audit` and `journal` were refused until their deadlines.

**The cause.** A long answer that has no timestamp after 0.9 s is [refused, so that it is not silent](silent-long-answers.md). A strong timestamp takes one or two round trips at best.

**The fix.** The node waits for five of its measured round trips to the farthest region, if that is longer. Up to 180 ms nothing changes.

**The test** is `a_timestamp_is_waited_for_beyond_a_second_only_between_regions_that_are_far_apart`. It covers only that rule, since such a cluster starts too slowly on a busy host.
Both clusters were run on real processes. Release 0.3.0 refused both commands for 10 s, and now they take 1.5 to 2.9 s.

**The cost.** Between such regions the first part can take over a second. No part can come sooner, since each names the timestamp.
