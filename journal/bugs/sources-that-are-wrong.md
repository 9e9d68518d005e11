# Sources that are wrong together

These are open. **Who found them:** reviews of the clock's assumptions. In each, the nodes see the same in a bad run and in a sound one, in which they must serve.

| the bad run | the sound run that looks alike | the only cure |
|---|---|---|
| All masters follow one source, which is a second ahead. Or all servers state too narrow a bound. | True time is a second later. | Independent sources. |
| One region's sources stay 20 ms behind, and its nodes have restarted since they stepped. | The sources agree, and the path from that region is 20 ms slower, and the path to it 20 ms quicker. | A round trip between regions in every request, in place of the clock. |
| One region's servers smear a leap second, and another's do not, or do so differently. | The sources agree, that region's counters run fast within their 200 ppm, and its paths grow uneven. | Servers that smear alike. |
| A PTP clock keeps TAI through a leap second. | No leap second has passed. The device tells of none. | The operator changes `ahead_s`. Order holds meanwhile. |
| The sources are hours ahead, and are later put back. | They were hours behind, and have been put right. A second's pause is promised for that. | To follow no step without an operator. |

**What was considered.**

- A clock that has *seen* a step could keep its doubt until the other regions report one too. If it was that region which had been wrong, they never do, and the doubt would last for good. A restart would forget it in any case.
- A bound could be at least 200 ppm of the time since the server's reference timestamp. chronyd on a local clock renews that timestamp too rarely, so such servers would be refused.
- The kernel knows the offset of TAI only if a time daemon has told it. If only some hosts' have, regions would part by a second for good, which is worse than a second's error on all.

**The tests** are `known_bug_masters_that_follow_one_wrong_source…`, `known_bug_sources_that_stay_apart…`, `known_bug_regions_whose_servers_smear…`, `known_bug_a_leap_second_leaves_a_ptp_clock…` and `known_bug_sources_that_are_hours_ahead…`.
