# Two sides were each a quorum while regions changed

**Found by** `models/leases.pml`, as `CHANGE TIE`.

**How it showed.** A was cut off just as C was added or retired. A went on as the first of two regions, and B and C as two of three. Timestamps were out of order by as much as their sources differed. A tester got the same for good, with a C whose masters A could never reach.

**The cause.** Majorities of two sets that differ by one share a member, but a half with the first region need not.

**The fix.** A master keeps the range of all sets that may be in use, and a quorum must be one of each (`clock/src/master/voters.rs`, `models/voters.pml`). The range closes once all voters have counted one set for 10.5 s. One that does not reach all learns of both from another.
A master on a new disk takes the range from its peers. So it also keeps an operator's `--release`, which a tester had seen it forget.
At first a region that joined a released one still counted the lost one, so their range never closed and neither had a quorum. Reports now name the released regions, and one that does not hear those takes that over.

**The cost.** A region that is cut off within those seconds [goes on more slowly](../without-a-quorum-of-regions.md), also the first of two.

**The tests.** `a_region_that_is_cut_off_as_a_third_is_added…`, `…is_retired…`, `a_region_that_is_added_out_of_the_firsts_reach…`, `a_region_that_joins_a_released_one…`, `a_change_of_regions_ends` and `an_operator_lets_a_region_go_on_without_the_others`.
