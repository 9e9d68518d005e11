/*
 * How far a master may give its offset back within its region: see `offsets_of_followers` in clock/src/master/absorbing.rs.
 * What must hold: if two quorums share only liars, their honest masters' covers overlap.
 *
 * A step has reached some of the honest masters. Each of those may move its time by one unit, if enough masters
 * do not seem behind. Liars always seem level, any master may be unheard, and an honest one's interval reaches up to
 * WIDTH beyond its time, differently in each answer. Its cover keeps the furthest that the followers may be behind.
 * A master may also be drawn toward one that is ahead, as by a quorum.
 *
 * Left out: drift, unseen steps and the rest of the cover, which `cover.pml` has.
 */
#ifndef N
#define N 3
#endif
#ifndef LIARS
#define LIARS 1
#endif
#define HONEST (N - LIARS)
#define STRONG ((N + LIARS) / 2 + 1)
#define QUORUM (N > 3 * LIARS -> STRONG : N / 2 + 1)
#if defined(ANY_QUORUM)
#define NEEDED QUORUM
#elif defined(STRONG_QUORUM)
#define NEEDED STRONG
#else
#define NEEDED (N + LIARS + 1 - QUORUM)
#endif
#define WIDTH 2
#define END 6

/* A cover reaches from `kept` to `time`. */
byte time[HONEST], kept[HONEST];
byte me, m, followers, last, reach;

active proctype masters() {
    do
    :: atomic {
        select (me : 0 .. HONEST - 1);
        followers = LIARS + 1; last = time[me];
        for (m : 0 .. HONEST - 1) {
            select (reach : 0 .. WIDTH);
            if
            :: m != me && time[m] + reach >= time[me] ->
                followers++;
#ifndef KEEPS_NOTHING
                last = (time[m] < last -> time[m] : last)
#endif
            :: skip
            fi
        }
        if
        :: followers >= NEEDED && time[me] < END -> time[me]++; kept[me] = (last > kept[me] -> last : kept[me])
        :: time[me] < time[0] -> time[me]++
        :: skip
        fi;
        for (m : 0 .. HONEST - 1) { assert(kept[me] <= time[m]) }
        me = 0; m = 0; followers = 0; last = 0; reach = 0
    }
    od
}
