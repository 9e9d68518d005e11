/*
 * Order across steps of the sources that no clock sees: see clock/src/client/cover.rs.
 * What must hold: no clock's `latest` is below another's `earliest`.
 *
 * Clocks 0 and 1 share a region's sources, and clock 2 has another's. Times are offsets from a perfect clock.
 * The sources step freely, but are together for a tick after at most APART ticks apart. Each tick a clock
 * gets an agreement that holds its sources' line, and its counter drifts by up to 1. Only upper ends are
 * kept for the first region and lower ends for the second, since the other half is the mirror image.
 *
 * With LEADS they need never be together, but the other region takes each step APART ticks after that one.
 * Clock 0 may begin a new run at any tick, which empties its cover. It then joins by clock 1.
 *
 * Left out: clocks that do not hear their masters, and the pause and the minimum timestamp, which are in step.pml.
 */
#define APART 2
#ifdef FORGETS_EARLY
#define KEPT APART
#else
#define KEPT (APART + 1)
#endif
#ifdef NOT_AGED
#define AGING 0
#else
#define AGING 1
#endif
#define STEP 6
#define NONE -99

#define max(a, b) ((a) > (b) -> (a) : (b))

/* The second region's line and clock 2's ends are negated, so that all three clocks keep the highest. */
short line[2], between, ends[3 * KEPT], doubt;
byte apart, run_age;
bool is_fast[3], begins_run;
hidden short i, drift, end[3];

inline choose(it) { if :: it = true :: skip fi }

inline tick(n, source) {
    drift = (is_fast[n] -> 1 : -1); is_fast[n] = false;
    i = KEPT - 1;
    do
    :: i > 0 ->
        ends[n * KEPT + i] = (ends[n * KEPT + i - 1] == NONE -> NONE : ends[n * KEPT + i - 1] + drift + AGING);
        i--
    :: else -> break
    od;
    ends[n * KEPT] = source
}

inline read(n) {
    end[n] = ends[n * KEPT];
#ifndef NO_COVER
    for (i : 1 .. KEPT - 1) { end[n] = max(end[n], ends[n * KEPT + i]) }
#endif
}

active proctype world() {
    do
    :: atomic {
#ifdef LEADS
        line[1 - LEADS] = -between; between = line[LEADS];
        if :: line[LEADS] = -STEP :: line[LEADS] = 0 :: line[LEADS] = STEP fi;
#else
        if :: line[0] = -STEP :: line[0] = 0 :: line[0] = STEP fi;
        if
        :: line[1] = -line[0]; apart = 0
        :: apart < APART -> apart++; if :: line[1] = -STEP :: line[1] = 0 :: line[1] = STEP fi
        fi;
#endif
        choose(is_fast[0]); choose(is_fast[1]); choose(is_fast[2]); choose(begins_run);
        d_step {
            tick(0, line[0]); tick(1, line[0]); tick(2, line[1]);
            read(1); read(2);
            if
            :: begins_run ->
                for (i : 1 .. KEPT - 1) { ends[i] = NONE };
#ifndef QUICK_ANSWER_LEAVES_NO_DOUBT
                doubt = max(0, end[1] - ends[0]);
#endif
                run_age = 0; begins_run = false
            :: else -> run_age = (run_age < APART -> run_age + 1 : APART)
            fi;
            doubt = (run_age == APART -> 0 : doubt);
            read(0);
            assert(end[0] + doubt >= -end[2] && end[1] >= -end[2])
        }
    }
    od
}
