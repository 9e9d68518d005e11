/*
 * A former leader that recovers, and whose last entry a peer has only in its checkpoint, where it cannot be compared.
 *
 * Node 0 led, and has restarted. Node 1 has committed FIRST, and node 2 has missed it. Either node 0 has FIRST too,
 * and then one of the others may come back on an old disk, or it was restored and has SECOND in that place.
 * A recovering node asks each of the others, whose answer may be from any moment since its start.
 *
 * Left out: terms, longer tails and other entries. `futures.pml` has how a second entry comes about.
 */

#define NONE 0
#define FIRST 1
#define SECOND 2

byte entry[3];
bool recovering[3], needs_entry[3]; /* The bar. */
bool heard[3], had_entry[3];        /* By node 0: each peer's newest report. */
bool overtaken, disk_went_bad;

#define others_of(n) (3 - (n))
#define supports(p, n) (!recovering[p] && (entry[n] || !entry[p] && !needs_entry[p]))

#ifdef FORGETS_ON_ONE_WORD
#define may_forget true
#else
#define may_forget (had_entry[1] && had_entry[2])
#endif

proctype peer(byte f) {
end:
    do
    :: d_step { recovering[0] ->
            heard[f] = true; had_entry[f] = entry[f];
#ifndef KEEPS_THE_TAIL
            overtaken = entry[0] && (had_entry[1] || had_entry[2]);
#endif
            entry[0] = (overtaken && may_forget -> NONE : entry[0]);
            overtaken = overtaken && entry[0] }
    :: d_step { !disk_went_bad -> disk_went_bad = true; entry[f] = NONE; recovering[f] = true }
    :: d_step { recovering[f] -> recovering[f] = false; needs_entry[f] = entry[0] || entry[others_of(f)] }
    od
}

proctype pair(byte n, p) {
end:
    do
    /* Node p elects n, and takes its log. It cannot tell two entries apart. */
    :: d_step { supports(n, n) && supports(p, n) ->
            assert(entry[n] == FIRST && entry[p] != SECOND);
            entry[p] = FIRST }
    od
}

proctype former_leader() {
end:
    do
    :: d_step { recovering[0] && heard[1] && heard[2] && !overtaken ->
            recovering[0] = false; needs_entry[0] = had_entry[1] || had_entry[2] }
    od
}

init {
    atomic {
        if
        :: entry[0] = FIRST
        :: entry[0] = SECOND; disk_went_bad = true
        fi;
        entry[1] = FIRST; recovering[0] = true;
        run former_leader(); run peer(1); run peer(2);
        run pair(0, 1); run pair(0, 2); run pair(1, 0); run pair(1, 2); run pair(2, 0); run pair(2, 1)
    }
}
