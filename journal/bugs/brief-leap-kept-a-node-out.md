# A node that was an hour ahead for a second stayed out for the hour

**Who found it.** An independent test of the clock, on real processes.

**How it showed.** One region's sources were an hour ahead for 0.9 s. Its node counted down an hour, and `status` advised `time_offset_s`, although nobody had used that time. A restart cured it.

**The cause.** A clock waits out any step forward that is undone within 1.4 s, in case others have served it. That rule is older than joining, which has two machines save a new time before they serve it.

**The fix.** The clock itself waits only for a rise of up to 30 s. For a greater one the node goes by what was saved, as it does after a restart or a longer leap.

**The cost.** None is known.

**The tests** are the last two in `sim/tests/clocks/leaps.rs`.
