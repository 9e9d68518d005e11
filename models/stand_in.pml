/*
 * Where a group can be, once its leader may put a spare in the place of a silent voter. The cluster file
 * changes meanwhile, and the leader's may be behind. Silence cannot be told from slowness, so any voter
 * may be relieved at any time.
 *
 * `rejoin.pml` has the votes and logs, and too few nodes and entries for this. Here a change of members is
 * one step, which a majority knows of. At some moment the disks are backed up. From then on the replicas
 * of that moment may all start again and hear only each other, and the nodes that rule 4 makes them ask.
 * One of those must tell them that the group has moved on, whichever one node has an old disk that counts.
 */

#define N 3
#ifndef NODES
#define NODES 5
#endif
#ifndef EPOCHS
#define EPOCHS 2
#endif
#define ALL ((1 << NODES) - 1)
#define count(m) (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1) + ((m) >> 4 & 1) + ((m) >> 5 & 1))

byte wanted[EPOCHS + 1] = 7, epoch;
byte spares[EPOCHS + 1] = 24;
byte listed = 31;      /* The nodes that a write-off asks. */
byte homes = 7;        /* Those that the file has ever wanted. */
byte leaders_epoch;
byte voters = 7;
byte marked;           /* The voters that the log marks as stand-ins. */

byte old;              /* The voters when the disks were backed up. */
byte knows;            /* Whose own disk has a later change. */
byte erased;           /* Who has had one, and has since erased its copy. */
byte freed;            /* Whose old disk does not count: the group has been whole without it. */
byte wanted_back;      /* Those that the file has since wanted again. They count on any disk. */

hidden byte asked, e, left_in, i;

#define line wanted[leaders_epoch]
#define stand_ins (marked & ~line)
#define could_forget(bad) (freed | (bad) | ~(knows | erased | wanted_back))

/* All but one of the voters may hear of a change, which is a majority of three or four. */
inline change(next, absent) {
    knows = (old -> knows | (voters | next) & ~absent : 0); erased = erased & ~knows;
    voters = next; marked = marked & voters;
    assert(!(voters & ~listed));
    assert(2 * count(voters & homes) > N) /* So a good copy is on the nodes of `search.pml`. */
}

/* Rule 4's search: the wanted nodes, and those wanted since the first of the old voters was given up. */
inline search() {
    asked = 0;
    if
    :: 2 * count(old & wanted[epoch]) <= count(old) ->
        left_in = epoch;
        for (i : 0 .. NODES - 1) {
            for (e : 1 .. epoch) {
                left_in = ((old & wanted[e - 1] & ~wanted[e] & 1 << i) && e < left_in -> e : left_in)
            }
        }
        for (e : left_in .. epoch) { asked = asked | wanted[e] }
    :: else
    fi
}

proctype pair(byte n, m) {
end:
    do
    /* The operator replaces n by m. A spare that is now wanted gives way to any node. */
    :: d_step { epoch < EPOCHS && (wanted[epoch] & n) && m > wanted[epoch] ->
            epoch++; wanted[epoch] = wanted[epoch - 1] & ~n | m;
            homes = homes | m; wanted_back = wanted_back | freed & m; freed = freed & ~m;
            spares[epoch] = ((spares[epoch - 1] & m) -> spares[epoch - 1] & ~m | n : spares[epoch - 1]);
#ifdef FORMER_SPARES_ARE_FORGOTTEN
            listed = listed & ~16 | m; spares[epoch] = spares[epoch] & ~16
#else
            listed = listed | m
#endif
        }
    /* The wanted node n is promoted, and m does not hear of it. */
    :: d_step { count(voters) == N && (line & ~voters & n) -> freed = freed & ~n; change((voters | n), m) }
    /* The spare n is promoted to relieve m. */
    :: d_step { count(voters) == N && (spares[leaders_epoch] & ~voters & n) &&
#ifndef ANY_NUMBER_STAND_IN
                2 * count(voters & line & ~m) > N &&
#endif
                (voters & m) ->
            marked = marked | n; freed = freed & ~n; change((voters | n), m) }
    /* The voter n is removed, wanted or not, and m does not hear of it. */
    :: d_step { count(voters) > N &&
#if !defined(ANY_VOTER_GOES_FIRST) && !defined(ANY_NUMBER_STAND_IN)
                ((stand_ins & n) || 2 * count(stand_ins) < N) &&
#endif
                (voters & n) ->
            change((voters & ~n), m) }
    od
}

proctype node(byte n) {
end:
    do
    :: d_step { (knows & ~voters & ~wanted[epoch] & n) && count(voters) == N && !(voters & ~knows) ->
            knows = knows & ~n; erased = erased | n }
    /* The old voters start, and n has an old disk. */
    :: d_step { knows && !(old & ~could_forget(n)) -> search(); assert(asked & knows & ~old & ~n) }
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
    :: d_step { !old -> old = voters }
#ifdef HEALED_IS_WHOLE
    :: d_step { knows && count(voters) == N -> knows = knows | voters; freed = ALL & ~voters }
#else
    :: d_step { knows && voters == wanted[epoch] ->
            knows = knows | voters; freed = ALL & ~voters; wanted_back = 0; leaders_epoch = epoch }
#endif
    od
}
