/*
 * A start in a group of four or six, beside several old disks. A commit is on a quorum. Then any voters come back on old
 * disks, of which the masters notice all but UNNOTICED. They may also suspect a disk that is good.
 *
 * The start hears any voters, itself included. For each suspect after the first it does without one voter fewer.
 * What must hold: it has heard a voter that still has the commit, if any has. An unnoticed disk beside another old one
 * is the limit: to all who answer, that run has one old disk and some dead nodes, which the group must bear.
 */

#ifndef N
#define N 6
#endif
#ifndef UNNOTICED
#define UNNOTICED 0
#endif
#define QUORUM (N / 2 + 1)

byte i, holders, old, unnoticed, heard, suspects, keepers;

init {
    bool holds, is_old, is_suspect;
    for (i : 1 .. N) {
        if :: holds = true :: holds = false fi;
        if :: is_old = true :: is_old = false fi;
        if :: is_suspect = true :: is_suspect = false fi;
        holders = holders + holds;
        old = old + is_old;
        unnoticed = unnoticed + (is_old && !is_suspect);
        if
        :: heard++; suspects = suspects + is_suspect; keepers = keepers + (holds && !is_old)
        :: skip
        fi
    }
#ifdef ANY_QUORUM_WILL_DO
    byte needed = QUORUM;
#else
    byte needed = (suspects > 1 -> QUORUM + suspects - 1 : QUORUM);
#endif
    bool rejoins = heard >= needed || heard == N;
    bool is_covered = old <= 1 || unnoticed <= UNNOTICED;
    assert(!(holders >= QUORUM && rejoins && is_covered && old < QUORUM) || keepers > 0);
    /* With at most one suspect, a quorum is enough. */
    assert(!(heard >= QUORUM && suspects <= 1) || rejoins)
}
