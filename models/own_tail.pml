/*
 * A leader has started again because its node was taken for restored, perhaps wrongly. It has one entry that it does
 * not know to be committed. What must hold: it drops that entry only if no majority has acknowledged it.
 *
 * A minority of the voters are bad: on an old disk, or with an entry that their memory has garbled.
 * Left out: changes of members and later terms. `chain.pml` has the leader that really was restored.
 */

#ifndef OTHERS
#define OTHERS 2
#endif

byte acknowledged, bad, answered;
/* Of the answers: those that have the entry, those that have another, and those that lack it and have not rejoined. */
byte holding, differing, recovering;

#if defined(DROPS_AT_THE_START)
#define drops true
#elif defined(ANY_REPORT_COUNTS)
#define drops (answered == OTHERS && !holding)
#elif defined(ONE_CONTRADICTION_IS_ENOUGH)
#define drops differing
#else
#define drops (answered == OTHERS && !holding && (differing || !recovering))
#endif

init {
    byte n;
    for (n : 1 .. OTHERS) {
        atomic {
            if
            :: acknowledged++
            :: acknowledged++; answered++; holding++
            :: acknowledged++; answered++; recovering++; bad++
            :: skip
            :: answered++
            :: answered++; recovering++
            /* Its acknowledgement had another checksum, and did not count. */
            :: answered++; differing++; bad++
            fi
        }
    }
    2 * bad <= OTHERS && drops;
#ifdef REACH
    assert(false);
#endif
    assert(2 * acknowledged < OTHERS)
}
