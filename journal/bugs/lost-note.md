# A lost `.since` made times unrestorable, unreported

**Who found it.** An independent test of [the fix for lost notes](two-histories-in-one-series.md#a-series-lost-its-note).

**How it showed.** The times between the end of one series and the start of the next were refused as pruned, while `backup status` passed.

**The cause.** The head said only that the series had a note. Without the note, a restore assumed the latest time that it could have named, and `status` assumed none.

**The fix.** The head repeats each note's time, so either object is enough, and a writer's next start puts the other back. If both are lost, those times are refused, and `status` goes by the same rule and fails. `--series` still restores them.

**The cost.** Eight bytes of the head for each series. No release has written a head yet.

**The test** is `a_lost_note_costs_no_times_and_is_reported_if_the_head_is_lost_with_it`.
