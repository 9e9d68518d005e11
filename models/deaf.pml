/*
 * Order between a clock that hears no master and one that does: see clock/src/client/cover.rs.
 * What must hold: the deaf clock's `latest`, with its doubt, is not below the other's `earliest`.
 *
 * Times are offsets from a perfect clock, and both clocks last agreed on 0. Each tick the sources move freely, and the
 * hearing clock gets an agreement of up to twice BOUND that holds them. It keeps its run while that overlaps its line.
 * A counter drifts by up to 1 a tick, and is aged by 1. Steps back are the mirror image.
 *
 * Left out: a step that is seen, after which the hearing clock must join again (joining.pml).
 */
#define BOUND 5
#define KEPT 3
#ifdef NO_DOUBT
#define DOUBT 0
#elif defined(DOUBT_OF_ONE_INTERVAL)
#define DOUBT (2 * BOUND)
#else
#define DOUBT (4 * BOUND)
#endif

short line_latest, earliest[KEPT], deaf_latest, low, width, drift;
byte ticks;
hidden short i, covered;

active proctype world() {
    select (line_latest : 0 .. 2 * BOUND);
    do
    :: atomic {
        ticks < BOUND -> ticks++;
        if :: deaf_latest = deaf_latest + 2 :: skip fi;
        if :: drift = 1 :: drift = -1 fi;
        line_latest = line_latest + drift + 1;
        select (low : 0 .. line_latest);
        if :: width = 0 :: width = 2 * BOUND fi;
        d_step {
            line_latest = (low + width < line_latest -> low + width : line_latest);
            covered = low;
            for (i : 0 .. KEPT - 2) {
                earliest[i] = earliest[i + 1] + drift - 1;
                covered = (earliest[i] < covered -> earliest[i] : covered)
            }
            earliest[KEPT - 1] = low;
            assert(deaf_latest + (ticks < KEPT -> 0 : DOUBT) >= covered);
            low = 0; width = 0; drift = 0
        }
    }
    :: else -> break
    od
}
