# One quiet window made a lane with a hot group lend its others

**How it showed.** `a_hot_group_stays_among_equals_however_late_its_load_makes_it` failed after a change that made one message a byte longer. Of 48 other seeds of the same run, four failed too.

**The cause.** A lane that is late only because of one hot group gains nothing by lending the rest. It judged whether it had such a group by the records of the last 250 ms alone.
An overloaded group can apply next to nothing for that long. The lane then called itself sick, and handed a group over.

**The fix.** It goes by a sum over the earlier windows too, in which each counts a quarter less than the next (`engine/src/lane/health.rs`).

**What it costs.** When a group stops being hot, its lane takes a second or two longer to notice. If the load moves to another of its groups, for about half a second neither counts as hot.

**The test** is `one_quiet_window_does_not_hide_a_hot_group`, in `sim/tests/sick_node.rs`.
