/*
 * Replicas that were replaced look for their group, which may be on any node that the cluster file has
 * listed since. `rejoin.pml` has too few nodes for that. The group moves on meanwhile, and a node that
 * it has left forgets it. With STAND_INS it also returns to nodes that have lost it, as it does to a spare,
 * and to a node that has lost its disk. They may go on by themselves only if the group is on none of those nodes.
 * `stand_in.pml` shows which nodes those are.
 *
 * With WRITE_OFF an operator names some nodes that have no copy at that moment. The group may move to
 * them afterwards, and the word and every answer may be any amount late.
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
mtype = { unsaid, said, received, void };
mtype word = unsaid;

/* An answer from that life arrives. Round 1 is the search's newest, or the one that follows the word. */
#define HEAR(of_life, of_round) \
    d_step { on_its_way[n] & 1 << (2 * of_round + of_life) -> hear(n, of_life, of_round) }

#ifndef WRITE_OFF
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
#else
inline hear(from, its_life, its_round) {
#ifndef WORD_NAMES_NO_VIEW
#ifdef ANSWERS_NAME_NO_LIFE
    word = (word != unsaid && !heard[from] -> void : word);
#else
    word = (word != unsaid && heard[from] != its_life + 1 -> void : word);
#endif
#endif
    heard[from] = its_life + 1;
#ifdef WORD_TAKES_NO_ROUND
    answered = answered | 1 << from
#else
    answered = answered | its_round << from
#endif
}

active proctype operator() {
    byte n;
    atomic {
        !has_newer_file; /* The command has the newest file. */
        for (n : 0 .. BETWEEN) {
            if
            :: !(copies & 1 << n) -> named = named | 1 << n
            :: true
            fi
        }
        word = said
    }
end:
    d_step { word == said -> word = received; round = 1 }
    /* The decision would be that the group is nowhere. */
#ifdef WRITE_OFF_SKIPS_SPARES
    d_step { word == received && (answered | named | 1) == ALL && life(0) -> assert(false) }
#else
    d_step { word == received && (answered | named) == ALL -> assert(false) }
#endif
}
#endif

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
#ifndef WRITE_OFF
    round = 1;
#endif
    atomic { for (n : 0 .. NEWER) { run node(n) } }
}
