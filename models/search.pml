/*
 * Replicas that were replaced look for their group, which may be on any node that the cluster file has
 * wanted since. `rejoin.pml` has too few nodes for that. The group moves on meanwhile, and a node that
 * it has left forgets it. They may go on by themselves only if the group is on none of those nodes.
 *
 * With WRITE_OFF an operator names some nodes that have no copy at that moment. The group may move to
 * them afterwards, and the word and every answer may be any amount late. With STAND_INS it also moves back,
 * as it does to and from a spare. `stand_in.pml` shows that the search itself needs no spare's answer.
 */

#ifndef BETWEEN
#define BETWEEN 3
#endif
#define NEWER (BETWEEN + 1) /* A node that only a newer file than theirs wants. */
#ifdef ONE_ROUND_TOO_FEW
#define ROUNDS BETWEEN
#else
#define ROUNDS (BETWEEN + 1)
#endif

byte copies = 1; /* One bit for each node, in the order in which they were wanted. */
byte has_newer_file;
byte round, answered;
byte on_its_way[NEWER + 1]; /* The rounds in which the node has said that it has no copy. */

#define ALL ((2 << BETWEEN) - 1)
#define life(n) (erased >> n & 1)
byte erased;           /* A node begins another life when it erases its copy. */
byte heard[NEWER + 1]; /* One more than the life that each node's last answer named. */
byte named;
mtype = { unsaid, said, received, void };
mtype word = unsaid;

#ifdef WRITE_OFF
/* An answer from that life arrives. Here `round` is 1 for the polls that follow the word. */
#define HEAR(of_life, of_round) \
    d_step { on_its_way[n] & 1 << (2 * of_round + of_life) -> hear(n, of_life, of_round) }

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
#ifdef WRITE_OFF
            erased = erased | copies & 1 << n;
#endif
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
#ifdef WRITE_OFF
            on_its_way[n] = on_its_way[n] | 1 << (2 * round + life(n)) }
    :: HEAR(0, 0)
    :: HEAR(1, 0)
    :: HEAR(0, 1)
    :: HEAR(1, 1)
#else
            on_its_way[n] = on_its_way[n] | 1 << round }
#ifdef LATE_ANSWERS_COUNT
    :: d_step { on_its_way[n] ->
#else
    :: d_step { on_its_way[n] & 1 << round ->
#endif
            answered = answered | 1 << n;
            if
            :: answered == ALL -> answered = 0; round++; assert(round < ROUNDS)
            :: else
            fi }
#endif
    od
}

init {
    byte n;
    atomic { for (n : 0 .. NEWER) { run node(n) } }
}
