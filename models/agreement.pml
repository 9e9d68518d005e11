/* Two groups compare what they have posted together, and reconcile after one has lost history.
 *
 * Group 0 owns every transfer, and group 1 takes part in each. A log is reduced to what it has
 * committed, a sum to a set of bits, and a second to one tick. One sum is in flight, for any time.
 *
 * With no define, nothing is lost: no alarm may ring.
 * RESTORE:   either group goes back to an earlier state, and nobody is told. An answer at or above
 *            a half-applied transfer must ring. Once the owner has been resumed, no resend may pay twice.
 * WRITE_OFF: either group goes back, and knows. No alarm may ring, and no resend may pay twice.
 *
 * It leaves out replication, third groups, riders, the paging of a list, and the names of
 * attempts and those that a successor inherits, which are in commit.pml.
 */
#define T 2
#define LAST 3          /* the last tick for a stamp */
#define END 4           /* a tick that is later than all that was lost */
#define NONE 0
#define OPEN 1
#define POSTED 2
#define GONE 3
#define ABORT 9
#define AT(g, t) ((g) * T + (t))

byte stage[2 * T], stamp[2 * T], closed[2];
byte result[T];         /* a timestamp, or ABORT. A late Resolve can bring it at any time. */
bit uncounted[2], alarm[2];
byte since[2], valid_from[2];
byte base_cut[2], base_since[2];
short base_offset[2];
bit has_message, from, is_answer;
byte m_since, m_cut, m_sum;
bit has_lost, loser, awaits, is_reconciled, is_final[T], is_resent[T];
byte ask_after, old_posted;
byte i, safe, sum;

inline find_safe(g) {
    safe = closed[g];
#ifndef IGNORE_OPEN_PREPARES
    for (i : 0 .. T - 1) {
        if :: stage[AT(g, i)] == OPEN && stamp[AT(g, i)] <= safe -> safe = stamp[AT(g, i)] - 1 :: else fi
    }
#endif
    i = 0
}

inline find_sum(g, cut) {
    sum = 0;
    for (i : 0 .. T - 1) {
        if :: stage[AT(g, i)] == POSTED && result[i] <= cut -> sum = sum | 1 << i :: else fi
    }
    i = 0
}

#define IS_LOST(t) (has_lost && loser == 0 && stage[AT(0, t)] == NONE)
#define IS_HALF(t) ((stage[AT(0, t)] == POSTED) != (stage[AT(1, t)] == POSTED) && result[t] <= m_cut)

inline transfer(g, t) {
    if
    :: stage[AT(g, t)] == NONE && !has_lost && closed[g] < LAST && result[t] == 0 ->
        closed[g]++; stamp[AT(g, t)] = closed[g]; stage[AT(g, t)] = OPEN
    :: g == 0 && stage[AT(0, t)] == OPEN && result[t] == 0 -> result[t] = ABORT
    :: g == 0 && stage[AT(0, t)] == OPEN && stage[AT(1, t)] == OPEN && result[t] == 0 ->
        result[t] = (stamp[AT(0, t)] > stamp[AT(1, t)] -> stamp[AT(0, t)] : stamp[AT(1, t)])
    :: stage[AT(g, t)] == OPEN && result[t] != 0 && result[t] != ABORT ->
        stage[AT(g, t)] = POSTED;
        closed[g] = (result[t] > closed[g] -> result[t] : closed[g])
    :: stage[AT(g, t)] == OPEN && (result[t] == ABORT || g == 1 && IS_LOST(t)) -> stage[AT(g, t)] = GONE
    :: g == 0 && IS_LOST(t) && !is_resent[t] && !is_final[t] && is_reconciled -> is_resent[t] = 1
#ifdef REOPEN_AT_ONCE
    :: g == 0 && IS_LOST(t) && awaits -> is_resent[t] = 1
#endif
    fi;
    assert(!(is_resent[t] && stage[AT(1, t)] == POSTED))
}

inline judge(g) {
    find_sum(g, m_cut);
    if
#ifndef IGNORE_RECOUNTS
    :: m_since > base_since[g] ->
        base_cut[g] = m_cut; base_since[g] = m_since; base_offset[g] = m_sum - sum
#endif
    :: base_cut[g] < valid_from[g] ->
        base_cut[g] = m_cut; base_since[g] = m_since; base_offset[g] = m_sum - sum
    :: else ->
#ifndef QUESTION_RINGS
      if :: !is_answer :: else ->
#else
      if :: true ->
#endif
        alarm[g] = alarm[g] || m_since != base_since[g] || m_sum - sum != base_offset[g];
#ifdef RESTORE
        /* A sum from before the restore is of a history that was whole. */
        assert(alarm[g] || m_cut < END || valid_from[g] > 0 || !(IS_HALF(0) || IS_HALF(1)));
        assert(has_lost || !alarm[g])
#else
        assert(!alarm[g])
#endif
      fi
    fi;
    if :: !is_answer -> from = g; is_answer = 1; m_since = since[g]; m_sum = sum :: true fi
}

/* The log ends at any earlier stamp. What was ended by then may be open again. */
inline go_back(g) {
    do :: closed[g] > 0 -> closed[g]-- :: break od;
    for (i : 0 .. T - 1) {
        if
        :: stamp[AT(g, i)] > closed[g] -> stage[AT(g, i)] = NONE; stamp[AT(g, i)] = 0
        :: stage[AT(g, i)] == POSTED && stamp[AT(g, i)] <= closed[g] && result[i] > closed[g] -> stage[AT(g, i)] = OPEN
        :: else
        fi
    }
    i = 0; has_lost = 1; loser = g;
#ifdef WRITE_OFF
    uncounted[g] = 1; awaits = g == 0; find_safe(g); ask_after = safe
#endif
}

inline step(g) {
    if
    :: transfer(g, 0)
    :: transfer(g, 1)
    :: closed[g] < LAST || has_lost && closed[g] < END -> closed[g]++
    :: !uncounted[g] ->
        find_safe(g);
#ifdef SEND_ABOVE_SAFE_TIME
        safe = closed[g];
#endif
        if
        :: safe >= valid_from[g] -> find_sum(g, safe); has_message = 1; is_answer = 0; from = g; m_since = since[g]; m_cut = safe; m_sum = sum
        :: else
        fi
    :: has_message && from != g && !uncounted[g] && m_cut >= valid_from[g] && m_cut >= base_cut[g] ->
        find_safe(g);
#ifdef JUDGE_ABOVE_SAFE_TIME
        safe = m_cut;
#endif
        if :: safe >= m_cut -> judge(g) :: else fi
    :: uncounted[g] ->
#ifdef RECOUNT_FROM_OWN_LOG
        since[g] = closed[g] + 1;
#else
        since[g] = END;
#endif
        valid_from[g] = since[g]; uncounted[g] = 0
#if defined(RESTORE) || defined(WRITE_OFF)
    :: !has_lost -> go_back(g)
#endif
    :: g == 0 && alarm[0] -> alarm[0] = 0; valid_from[0] = END; awaits = 1; ask_after = 0
#ifdef DEPOSED_LISTS
    :: g == 1 && !has_lost -> find_sum(1, LAST); old_posted = sum
#endif
#ifdef LIST_BESIDE_OPEN_PREPARE
    :: g == 1 && awaits ->
#else
    :: g == 1 && awaits && stage[AT(1, 0)] != OPEN && stage[AT(1, 1)] != OPEN ->
#endif
        find_sum(1, LAST);
#ifdef DEPOSED_LISTS
        sum = old_posted;
#endif
        for (i : 0 .. T - 1) {
            is_final[i] = is_final[i] || (sum >> i & 1) && result[i] > ask_after && stage[AT(0, i)] == NONE;
            /* Nobody is told that a transfer is half applied unless it is. */
            assert(!is_final[i] || stage[AT(1, i)] == POSTED)
        }
        i = 0; awaits = 0; is_reconciled = 1
    fi;
    safe = 0; sum = 0
}

active proctype groups() {
    do
    :: atomic { step(0) }
    :: atomic { step(1) }
    od
}
