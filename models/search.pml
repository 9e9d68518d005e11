/*
 * Replicas that were replaced look for their group, which may be on any node that the cluster file has
 * listed since. `rejoin.pml` has too few nodes for that. The group moves on meanwhile, and a node that
 * it has left forgets it. With STAND_INS it also returns to nodes that have lost it, as it does to a spare,
 * and to a node that has lost its disk. They may go on by themselves only if the group is on none of those nodes.
 * `stand_in.pml` shows which nodes those are.
 */

#ifndef BETWEEN
#define BETWEEN 3
#endif
#define NEWER (BETWEEN + 1) /* A node that only a newer file than theirs wants. */

byte copies = 1; /* One bit for each node, in the order in which they were wanted. */
byte has_newer_file;
byte round, answered;
byte on_its_way[NEWER + 1]; /* The rounds and lives in which the node has said that it has no copy. */

#define ALL ((2 << BETWEEN) - 1)
#define life(n) (erased >> n & 1)
byte erased;           /* A node begins another life when it erases its copy. */
byte heard[NEWER + 1]; /* One more than the life that each node's last answer named. */
byte named;

/* An answer from that life arrives. Round 1 is the search's newest. */
#define HEAR(of_life, of_round) \
    d_step { on_its_way[n] & 1 << (2 * of_round + of_life) -> hear(n, of_life, of_round) }

byte i;

/* A life that is heard for the first time begins the search again. */
inline hear(from, its_life, its_round) {
    if
#ifdef FIRST_ANSWERS_COUNT
    :: false
#else
#ifdef ANSWERS_NAME_NO_LIFE
    :: !heard[from] ->
#else
    :: heard[from] != its_life + 1 ->
#endif
#endif
        heard[from] = its_life + 1;
        for (i : 0 .. NEWER) { on_its_way[i] = (on_its_way[i] | on_its_way[i] >> 2) & 3 }
        i = 0; answered = 0
#ifdef LATE_ANSWERS_COUNT
    :: else -> answered = answered | 1 << from
#else
    :: else -> answered = answered | its_round << from
#endif
    fi;
#ifdef SEARCH_GIVES_UP
    assert((answered | 1 << BETWEEN) != ALL) /* The last node has been silent for too long. */
#else
    assert(answered != ALL)
#endif
}

proctype node(byte n) {
end:
    do
    /* A move may skip nodes, but only to where its voters' files want it. The old copy stays till then. */
    :: d_step { copies < 1 << n && (n < NEWER || copies & has_newer_file) -> copies = copies | 1 << n }
    /* A copy is erased only if its node's own file no longer wants it. */
    :: d_step { copies >= 2 << n && !life(n) && (n < BETWEEN || has_newer_file & 1 << n) ->
            erased = erased | copies & 1 << n;
            copies = copies & ~(1 << n) }
#ifdef STAND_INS
    :: d_step { n < NEWER -> copies = copies | 1 << n }
    :: d_step { n < NEWER && (copies & 1 << n) && copies != 1 << n && !life(n) ->
            erased = erased | 1 << n; copies = copies & ~(1 << n) }
#endif
    :: d_step { has_newer_file = has_newer_file | 1 << n }
    :: d_step { n < NEWER &&
#ifndef ANY_FILE_COUNTS
                !(has_newer_file & 1 << n) &&
#endif
                !(copies & 1 << n) ->
            on_its_way[n] = on_its_way[n] | 1 << (2 * round + life(n)) }
    :: HEAR(0, 0)
    :: HEAR(1, 0)
    :: HEAR(0, 1)
    :: HEAR(1, 1)
    od
}

init {
    byte n;
    round = 1;
    atomic { for (n : 0 .. NEWER) { run node(n) } }
}
