/*
 * Which nodes a census may do without.
 *
 * Any one node may have survived a write-off of all the others, or be the only one that was not restored. It has told
 * the masters of its own region of the newer cluster file, and they speak for it unless the region has only one.
 * The others start with the old file, and node 0 takes a census. What must hold: that census never ends.
 *
 * Left out: how many masters must answer, which `old_file.pml` has, and masters that have all forgotten, for which
 * `census.pml` has the bound.
 */

#define NODES 7
#define REGIONS 3

bool remembers[REGIONS];
/* A node of the region is silent, and one has said that its masters know of no newer file. */
bool has_silent[REGIONS], is_cleared[REGIONS];
byte missed;

#if defined(ANY_THIRD_IS_EXCUSED)
#define is_excused(region) true
#elif defined(OWN_MASTERS_SPEAK_FOR_ALL)
#define is_excused(region) is_cleared[0]
#else
#define is_excused(region) is_cleared[region]
#endif
#define is_done(region) (!has_silent[region] || is_excused(region))

init {
    byte n, region, survivors_region;
    bool has_gone_on;
    atomic {
        for (n : 0 .. REGIONS - 1) { if :: remembers[n] = true :: skip fi };
        if :: has_gone_on = true :: skip fi;
        /* The last node is silent, since it is dead or has gone on. */
        select(survivors_region : 0 .. REGIONS - 1);
        has_silent[survivors_region] = true; missed = 1
    }
    for (n : 0 .. NODES - 2) {
        atomic {
            if :: n == 0 -> region = 0 :: else -> select(region : 0 .. REGIONS - 1) fi;
            if
            :: n > 0 -> has_silent[region] = true; missed++
            :: is_cleared[region] = remembers[region] && !(has_gone_on && region == survivors_region)
#ifdef AN_OLD_WORD_IS_PASSED_ON
            :: n > 0 -> is_cleared[region] = remembers[region]
#endif
            /* It answers, and has not heard its masters since, or is of a release that does not say. */
            :: skip
            fi;
            region = 0
        }
    }
    3 * missed < NODES && is_done(0) && is_done(1) && is_done(2);
#ifdef REACH
    assert(false);
#endif
    assert(!has_gone_on)
}
