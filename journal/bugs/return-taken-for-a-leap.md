# A clock that had been far behind took its return for a leap

**Who found it.** The simulator, in seed 820004133.

**How it showed.** One clock was half a year behind for a second. A second machine was frozen and the third died. The two that were left never joined again.

**The cause.** The guard against [leaps](leap-of-years.md) took every reading of a joined clock as served, also one far below the time that was proved past. True time was then a leap, which only a machine that still served could clear.

**The fix.** A reading below the proof does not count as served. It costs nothing.

**The test** is `a_clock_that_was_a_year_behind_for_a_moment_…` in `sim/tests/clocks/far_ahead.rs`.
