# Doubt ended while a region still lacked a step

**Found by** the masters' seed 3000020096, which is the first row, and by a tester on real processes.

**How it showed.** `Now` in one region was below an answer that another had just given, by up to the step. Transfers kept their order.

| trigger | cause | fix |
|---|---|---|
| A region is added before a step has reached its sources. | It took the others' offset, and nobody awaited the step of it. | It awaits a step itself, if their sources have ever taken one. |
| Two regions step by +5 and −5 ms. Or one steps alone, and then all take a larger step. | Only the sums of the sizes were compared, within half of the last. | The sums with signs must agree too. |
| Two masters of three get new disks, or reboot during the step. | They took their peers' offset, but not what those awaited. | They take both. |
| Two of three are suspended in turn. | Mending the clock dropped the steps. | It takes its peers'. |
| An upgrade from 0.5.0 while a step is awaited. | The file has no sums, so all regions seemed to have come equally far. | The step counts as one that no region can prove it has had. |

At first each step was allowed all that a region could have missed. One slow answer of a source then excused 14 ms on real processes, and so did the errors of wide sources. Next only a step was allowed that the region could have missed before its own last one. A tester's script still misordered `Now` by 1.2 ms, and a story by 6.9 ms.
A step that a blind region has missed looks the same as one that is yet to reach it, so now none is allowed. Errors excuse at most half of the smallest step.
Masters that did not serve also counted when others compared their steps, and no longer do.

**The cost.** Leased reads and `Now` wait for all regions until `master --settle`, after a region is added to a cluster whose sources have ever stepped, after such an upgrade, and after steps that differ or that a region has missed. `a_late_step_that_could_have_hidden…` asked that a larger step end such doubt. That still holds after lost sources. After a reboot or a power cut it does not, so `known_bug_a_late_step_after…` keep that demand. `known_bug_a_step_that_a_region_has_missed…` has a step that is never seen.

**The tests.** `a_region_that_is_added_before_a_step…`, `a_region_that_is_added_during_a_step…`, `steps_that_differ_between_regions…`, `common_steps_do_not_end_the_doubt…`, `masters_that_set_their_clocks_await…` and `a_file_of_the_last_release…`. `models/doubt.pml` has the first two rows as `ADDED` and `UNLIKE`.
