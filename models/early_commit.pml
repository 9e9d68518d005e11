/*
 * A follower of an even group learns of a commit before its leader does.
 *
 * Six voters are in three regions. The leader L and its neighbour M are in one, and F and G in another. Once L has M's
 * acknowledgement, it tells F and G that the two of them would complete a quorum. Each that has the entry passes that on.
 * Any voter may come back on an old disk, and recover from three others. Every message is late by any amount.
 *
 * What must hold: from the moment that a follower takes the entry for committed, a quorum has it or is still recovering.
 * Left out: later terms (unsaved.pml), and changes of members, during which the leader says nothing.
 */

#define L 0
#define M 1
#define F 2
#define G 3
#define QUORUM 4
#ifndef VICTIM
#define VICTIM M
#endif
#define only(n) (1 << (n))
#define count(m) (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1) + ((m) >> 4 & 1) + ((m) >> 5 & 1))
#define other(n) (F + G - (n))

byte has = only(L);
/* The crash vector: who knows of the victim's second start. */
byte knows;
bool is_recovering, target, is_committed;
byte reported;

/* A message is 0, or one more than what its sender knew. */
byte ack, from_leader[4], from_neighbour[4];
/* What each has counted: L the acknowledgement, and F and G the two words. */
bool has_ack, has_leaders_word[4], has_neighbours_word[4];

#define knew(n) (1 + (knows >> (n) & 1))
#define is_up(n) ((n) != VICTIM || !is_recovering)
#define leads (VICTIM != L || !knows)

inline learn(n) {
    if
    :: !(knows & only(n)) ->
        knows = knows | only(n);
        has_ack = has_ack && !(n == L && VICTIM == M)
    :: else
    fi
}

/* A word counts only if its sender knew of every start that we do. */
inline take(n, message, sender, word) {
    if
    :: message == 2 -> learn(n)
    :: else
    fi;
#ifdef AN_OLDER_VECTOR_WILL_DO
    word = word || message == knew(n) || sender != VICTIM
#else
    word = word || message == knew(n)
#endif
}

proctype voter(byte n) {
end:
    do
    :: d_step { leads && is_up(n) && !(has & only(n)) ->
            if :: knows & only(L) -> learn(n) :: else fi;
            has = has | only(n) }
    :: d_step { is_recovering && n != VICTIM -> learn(n); reported = reported | only(n); target = target || (has & only(n)) }
    od
}

proctype far(byte n) {
end:
    do
#ifdef THE_LEADER_SPEAKS_ALONE
    :: d_step { leads -> from_leader[n] = knew(L) }
#else
    :: d_step { leads && has_ack -> from_leader[n] = knew(L) }
#endif
    :: d_step { from_leader[n] && is_up(n) && (has & only(n)) -> take(n, from_leader[n], L, has_leaders_word[n]) }
#ifdef A_NEIGHBOUR_SPEAKS_UNASKED
    :: d_step { is_up(n) && (has & only(n)) -> from_neighbour[other(n)] = knew(n) }
#endif
    :: d_step { has_leaders_word[n] -> from_neighbour[other(n)] = knew(n) }
    :: d_step { from_neighbour[n] && is_up(n) && (has & only(n)) -> take(n, from_neighbour[n], other(n), has_neighbours_word[n]) }
#ifdef NO_WAIT_FOR_THE_NEIGHBOUR
    :: d_step { has_leaders_word[n] -> is_committed = true }
#else
    :: d_step { has_leaders_word[n] && has_neighbours_word[n] -> is_committed = true }
#endif
    od
}

init {
    byte n;
    atomic { for (n : 0 .. 5) { run voter(n) }; run far(F); run far(G) }
end:
    do
    :: d_step { is_up(M) && (has & only(M)) -> ack = knew(M) }
    :: d_step { ack && leads ->
            if :: ack == 2 -> learn(L) :: else fi;
            has_ack = has_ack || ack == knew(L) || VICTIM != M }
    :: d_step { !knows -> learn(VICTIM); is_recovering = true; has = has & ~only(VICTIM);
            has_leaders_word[VICTIM] = false; has_neighbours_word[VICTIM] = false }
    :: d_step { is_recovering && count(reported) + 1 >= QUORUM ->
            is_recovering = false; has = has | target << VICTIM; reported = 0; target = false }
    :: d_step { is_committed ->
#ifdef REACH
            assert(!knows);
#endif
            assert(count(has) + is_recovering >= QUORUM) }
    od
}
