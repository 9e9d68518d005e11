/*
 * Where a group can be, and whether a start finds it. The cluster file changes, also back to nodes that it
 * has left. A leader's file may be behind, and the next leader's further. A leader may put a spare in the place
 * of a silent voter, and silence cannot be told from slowness, so any voter may be relieved at any time.
 *
 * `rejoin.pml` has the votes and logs, and too few nodes and entries for this. Here a change of members is
 * one step, which a majority knows of. At some moment the hosts are backed up. From then on the replicas
 * of that moment may all start again and hear only each other, and the nodes that rule 4 makes them ask.
 * One of those must tell them that the group has moved on, whichever one of its present voters has an old disk.
 * Every other node may be on any disk.
 *
 * With WRITE_OFF one voter may be left alone. Its disk is then good.
 */

#define N 3
#ifndef NODES
#define NODES 5
#endif
#ifndef EPOCHS
#define EPOCHS 2
#endif
#ifndef SPARES
#define SPARES 8
#endif
#define count(m) (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1) + ((m) >> 4 & 1) + ((m) >> 5 & 1))

byte wanted[EPOCHS + 1] = 7, epoch;
byte spares[EPOCHS + 1] = SPARES;
byte listed = 7 | SPARES; /* The nodes that a write-off asks. */
byte homes = 7;           /* Those that the file has ever wanted. */
byte leaders_epoch, logged_epoch;
byte voters = 7;
byte marked;              /* The voters that the log marks as stand-ins. */
bool written_off;

byte old, old_logged;     /* The voters and the logged epoch when the hosts were backed up. */
byte old_file;            /* The epoch of those hosts' cluster files. */
byte knows;               /* The voters whose own disks have a later change. */

hidden byte asked, e, left_in, i;

#define line wanted[leaders_epoch]
#define stand_ins (marked & ~line)
#ifdef OLD_FILE_LEADS
#define may_change true
#else
#define may_change (leaders_epoch >= logged_epoch)
#endif

/* All but one of the voters may hear of a change, which is a majority of three or four. */
inline change(next, absent) {
    knows = (old -> (knows | ~absent) & next : 0);
    voters = next; marked = marked & voters;
    assert(!(voters & ~listed));
    assert(written_off || 2 * count(voters & homes) > N) /* So requests find the group. */
}

/* Rule 4's search: every node that the starters' file has listed since the epoch in their logs. */
inline search() {
    asked = 0;
#if defined(SEARCH_GIVES_UP) || defined(SEARCH_GOES_BY_VOTERS)
    /* Those wanted since the first of the old voters was last given up. */
    left_in = old_file;
    for (i : 0 .. NODES - 1) {
        for (e : 1 .. old_file) {
            left_in = ((old & wanted[e - 1] & ~wanted[e] & ~wanted[old_file] & 1 << i) && e < left_in -> e : left_in)
        }
    }
    for (e : left_in .. old_file) { asked = asked | wanted[e] }
#ifdef SEARCH_GIVES_UP
    asked = (2 * count(old & wanted[old_file]) <= count(old) -> asked : 0)
#endif
#else
    for (e : old_logged .. old_file) {
#ifdef SEARCH_SKIPS_SPARES
        asked = asked | wanted[e]
#else
        asked = asked | wanted[e] | spares[e]
#endif
    }
#endif
}

proctype pair(byte n, m) {
end:
    do
    /* The operator replaces n by m. A spare that is now wanted gives way to n. */
#ifdef NO_RETURNS
    :: d_step { epoch < EPOCHS && (wanted[epoch] & n) && m > homes ->
#else
    :: d_step { epoch < EPOCHS && (wanted[epoch] & n) && !(wanted[epoch] & m) ->
#endif
            epoch++; wanted[epoch] = wanted[epoch - 1] & ~n | m; homes = homes | m;
            spares[epoch] = ((spares[epoch - 1] & m) -> spares[epoch - 1] & ~m | n : spares[epoch - 1]);
#ifdef FORMER_SPARES_ARE_FORGOTTEN
            listed = listed & ~SPARES | m; spares[epoch] = spares[epoch] & ~SPARES
#else
            listed = listed | m
#endif
        }
    /* The wanted node n is promoted, and m does not hear of it. */
    :: d_step { may_change && count(voters) <= N && (line & ~voters & n) && (m == n || count(voters) == N) ->
            change((voters | n), (m & ~n)) }
    /* The spare n is promoted to relieve m. */
    :: d_step { may_change && count(voters) == N && (spares[leaders_epoch] & ~voters & n) &&
#ifndef ANY_NUMBER_STAND_IN
                2 * count(voters & line & ~m) > N &&
#endif
                (voters & m) ->
            marked = marked | n; change((voters | n), m) }
    /* The voter n is removed, wanted or not, and m does not hear of it. */
    :: d_step { may_change && count(voters) > N &&
#if !defined(ANY_VOTER_GOES_FIRST) && !defined(ANY_NUMBER_STAND_IN)
                ((stand_ins & n) || 2 * count(stand_ins) < N) &&
#endif
                (voters & n) ->
            change((voters & ~n), m) }
    od
}

/* With n on an old disk, no old voter knows better. While they are all still voters, their logs set the bar. */
#define is_forgotten(n) ((old & ~voters) && !(old & knows & ~(n)))

proctype node(byte n) {
end:
    do
#ifdef WRITE_OFF
    :: d_step { !written_off && (voters & n) -> written_off = true; change(n, 0) }
#endif
    /* The old voters start. They first give the group time to offer them its file. */
    :: d_step { knows && is_forgotten(n) && (count(voters) >= N || !(voters & n)) &&
#ifndef NO_TIME_FOR_A_NEWER_FILE
                old_file == epoch &&
#endif
                true ->
            search(); assert(asked & knows & ~n) }
    od
}

init {
    byte n, m;
    atomic {
        for (n : 0 .. NODES - 1) {
            run node(1 << n);
            for (m : 0 .. NODES - 1) { run pair(1 << n, 1 << m) }
        }
    }
end:
    do
    :: d_step { leaders_epoch < epoch -> leaders_epoch++ }
#ifndef ONE_LEADER
    :: d_step { leaders_epoch > 0 -> leaders_epoch-- }
#endif
    :: d_step { leaders_epoch > logged_epoch -> logged_epoch = leaders_epoch }
    :: d_step { !old -> old = voters; old_logged = logged_epoch; old_file = epoch }
    :: d_step { old -> old_file = epoch }
    od
}
