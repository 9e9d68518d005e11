# A clock that had been too wide joined with neither a doubt nor a cover

**Who found it.** An independent test of [the cover](../cover.md), on real processes.

**How it showed.** One region's sources stated 30 ms while its nodes restarted. They stepped by −8 ms as they became narrow again, and the others' 4 s later. Timestamps were out of order between the regions.

**The cause.** A run began with its first agreement, however wide, and its doubt ended 6 s later. But the cover, which takes the doubt's place, holds only agreements that can serve.

**The fix.** A run's age counts from when it has a cover.

**The cost.** Such a clock has its 6 s of doubt after the sources have recovered.

**The test** is `a_run_has_not_lasted_while_it_was_too_wide_to_cover_anything` in `sim/tests/clocks/small_steps.rs`.
