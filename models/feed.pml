/*
 * The feed: nothing appears at or below a watermark, and a cursor resumes with no gap or repeat.
 *
 * One group's log takes Prepares, their Commits (at any timestamp from the stamp on) or Aborts,
 * backdated declines, and Closes. A consumer reads from a replica that has any prefix of the log, up
 * to any time, and keeps only its cursor. One write-off may drop any suffix of the log.
 *
 * Left out: other groups, since a merged watermark is the lowest of theirs; the order within one
 * timestamp; and openings, which are stamped like Prepares and decided at once.
 */

#define RECORDS 4
#define TIME 4
/* How far a decline's place may be above its date. A backup reads that far past its end. */
#define BACKDATED_MAX 2

/* The state after each record, and the place of the event that it made, if any. */
byte closed[RECORDS + 1], prepared[RECORDS + 1], place[RECORDS + 1];
byte last;
/* The write-off's record, and the safe time of what it kept. */
byte loss, lost_after;
/* The consumer's cursor, a bit for each record whose event it has had, and whether one was since lost. */
byte watermark, had;
bit history, had_a_lost_event;
byte i, n, t;

#define safe(n) (prepared[n] -> prepared[n] - 1 : closed[n])
#ifdef IGNORES_PREPARES
#define readable(n) closed[n]
#else
#define readable(n) safe(n)
#endif
#ifdef CURSOR_WITHOUT_HISTORY
#define history_at(n, t) 0
#else
#define history_at(n, t) (loss && n >= loss && t > lost_after)
#endif

inline append() {
    last++;
    closed[last] = closed[last - 1];
    prepared[last] = prepared[last - 1];
    place[last] = 0
}

inline close() { closed[last] = (t > closed[last] -> t : closed[last]) }

active proctype world() {
end:
    do
    :: atomic {
        last < RECORDS;
        select(t : 1 .. TIME);
        append();
        if
        :: !prepared[last] && t > closed[last] -> prepared[last] = t; close()
        :: prepared[last] && t >= prepared[last] -> prepared[last] = 0; place[last] = t; close()
        :: prepared[last] = 0
        :: close()
        /* A decline that ends the open attempt, after the log has gone far past its date. */
        :: prepared[last] && t + BACKDATED_MAX >= prepared[last] && t + BACKDATED_MAX <= closed[last] ->
#ifdef LATE_DECLINE_ABOVE_CLOSED
            place[last] = closed[last] + 1;
#else
            place[last] = (t > prepared[last] -> t : prepared[last]);
#endif
            assert(place[last] <= t + BACKDATED_MAX);
            prepared[last] = 0
        /* Any other decline. */
        :: t + BACKDATED_MAX > closed[last] -> place[last] = t;
#if defined(DECLINE_AT_CLOSED)
            place[last] = (t > closed[last] -> t : closed[last]);
#elif !defined(DECLINE_AT_ITS_DATE)
            place[last] = (t > closed[last] -> t : closed[last] + 1);
#endif
            close()
        fi;
        t = 0
    }
    :: atomic {
        !loss && last > 0;
        n = last - 1;
        select(t : 0 .. n);
        had_a_lost_event = (had >> (t + 1)) != 0;
        had = had & ((2 << t) - 1);
        for (i : t + 1 .. RECORDS) { closed[i] = 0; prepared[i] = 0; place[i] = 0 }
        last = t;
#ifdef LOSS_FROM_CLOSED
        lost_after = closed[last];
#else
        lost_after = safe(last);
#endif
        append();
        loss = last;
        i = 0; n = 0; t = 0
    }
    :: atomic {
        select(n : 0 .. last);
        select(t : 1 .. TIME);
        if
        :: t > watermark && t <= readable(n) && history == history_at(n, watermark) ->
            assert(!had_a_lost_event);
            for (i : 1 .. last) {
                if
                :: i <= n && watermark < place[i] && place[i] <= t ->
                    assert(!(had >> i & 1));
                    had = had | 1 << i
                :: else -> assert(!place[i] || place[i] > t || had >> i & 1)
                fi
            }
            watermark = t;
            history = history_at(n, t)
        /* A cursor is refused only after a write-off. */
        :: else -> assert(loss || history == history_at(n, watermark))
        fi;
        i = 0; n = 0; t = 0
    }
    od
}
