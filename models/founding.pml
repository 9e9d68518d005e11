/*
 * Time is founded once: see `agree_to_restart` in clock/src/master/setting.rs.
 *
 * A region stands for a quorum of its masters. One that has no time hears any others. It takes the time of one that has
 * served, or else founds its own at the sources', which may step at any moment. Regions may be added later.
 * What must hold: all regions that serve have one time.
 *
 * Left out: regions that found the time at once, whose covers hold a step that falls between them.
 */
#define R 4
#define has(r) (set >> (r) & 1)

/* Zero until it has served. */
byte time[R];
byte regions = 1, sources = 1, me, set, r, heard, kept;

active proctype world() {
    do
    :: atomic {
        select (me : 0 .. regions - 1); select (set : 0 .. (1 << regions) - 1);
        set = set | 1 << me;
        d_step {
            heard = 0; kept = 0;
            for (r : 0 .. R - 1) { heard = heard + has(r); kept = (has(r) && time[r] > 0 -> time[r] : kept) }
        }
        if
        :: regions < R -> regions++
        :: sources = 2
        :: time[me] == 0 && kept > 0 -> time[me] = kept
#if defined(ANY_OTHER)
        :: kept == 0 && (heard > 1 || regions == 1) -> time[me] = sources
#elif defined(MAJORITY)
        :: kept == 0 && 2 * heard > regions -> time[me] = sources
#else
        :: kept == 0 && heard == regions -> time[me] = sources
#endif
        fi;
        for (r : 0 .. R - 1) { assert(time[r] == 0 || time[me] == 0 || time[r] == time[me]) }
        me = 0; set = 0; heard = 0; kept = 0
    }
    od
}
