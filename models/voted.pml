/*
 * Which open Prepares a strong read of one wallet must wait for (rule 5): those that a client may have been told of.
 * `strong.pml` waits for all that had a vote when the read arrived. Here the leader rules out two kinds more.
 *
 * - Its own attempts that are undecided when the read arrives, unless an earlier leader began them.
 * - Those that neither follower had when it answered the front's round, and that the leader has not applied since.
 *
 * The round may begin before the read is sent, and be complete before it arrives. After its wait, the read need not
 * move up to the leader's own attempts either.
 *
 * No clock is trusted, so the read begins at the lowest timestamp. The leader keeps its term: see `strong.pml`.
 */

#define TRANSFERS 2
#define TIMES 3
#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))

mtype = { own, inherited, remote, idle, sent, waiting };

/* Transfer t has the stamp t + 1, and the entry of that index. */
mtype kind[TRANSFERS];
byte timestamp[TRANSFERS];
bool is_posted[TRANSFERS];
/* How far the log is proposed, announced as saved, and applied by the leader, and how far each follower has it. */
byte proposed, announced, applied, held[2];
/* The highest timestamp that a client knows of, and that the leader has posted. */
byte told, newest;

mtype read = idle;
byte at, owed, voted, by_round = TRANSFERS;
bool has_answered[2];
byte answer[2];

#define is_open(t) (t < proposed && !is_posted[t])
#define has_vote(t) (t < applied || kind[t] == remote && t < announced && t < max(held[0], held[1]))
#define blocks(t) (is_open(t) && t < voted)
#ifdef INHERITED_ARE_OWN
#define may_be_told(t) (blocks(t) && kind[t] == remote)
#else
#define may_be_told(t) (blocks(t) && kind[t] != own)
#endif

#ifdef PASSES_OVER_INHERITED
#define moves_to(t) (t < voted && kind[t] == remote -> timestamp[t] : 0)
#else
#define moves_to(t) (t < voted && kind[t] != own -> timestamp[t] : 0)
#endif

inline post(t) { is_posted[t] = true; newest = max(newest, timestamp[t]) }

inline transfer(t) {
    if
    :: proposed == t -> proposed++; if :: kind[t] = own :: kind[t] = inherited :: kind[t] = remote fi
    :: has_vote(t) && timestamp[t] == 0 ->
        timestamp[t] = t + 1;
        do :: timestamp[t] < TIMES -> timestamp[t]++ :: break od;
        told = max(told, timestamp[t]);
        if :: kind[t] == own -> post(t) :: else fi
    :: timestamp[t] > 0 && !is_posted[t] -> post(t)
    fi
}

inline follower(f) {
    if
    :: held[f] < proposed -> held[f]++
#ifdef ANSWER_FROM_BEFORE_THE_READ
    :: !has_answered[f] ->
#else
    :: !has_answered[f] && read != idle ->
#endif
        has_answered[f] = true; answer[f] = held[f]
    fi
}

active proctype world() {
    do
    :: atomic { transfer(0) }
    :: atomic { transfer(1) }
    :: atomic { follower(0) }
    :: atomic { follower(1) }
    :: d_step { announced < proposed -> announced++ }
    /* Perhaps with a voter that has been removed since. */
    :: d_step { applied < proposed -> applied++ }

    :: d_step { read == idle -> owed = told; read = sent }
    :: d_step {
        read == sent ->
#ifndef FORGETS_WHAT_IS_POSTED
        at = newest;
#endif
        voted = max(announced, applied);
        voted = (may_be_told(1) -> 2 : (may_be_told(0) -> 1 : 0));
        read = waiting
    }
#ifdef ONE_FOLLOWER_WILL_DO
    :: d_step { read == waiting && has_answered[0] -> voted = min(voted, max(applied, answer[0])) }
#elif defined(ONLY_FOLLOWERS_VOTE)
    :: d_step { read == waiting && has_answered[0] && has_answered[1] -> voted = min(voted, max(answer[0], answer[1])) }
#else
    :: d_step { has_answered[0] && has_answered[1] -> by_round = max(applied, max(answer[0], answer[1])) }
    :: d_step { read == waiting -> voted = min(voted, by_round) }
#endif
    :: d_step {
        read == waiting && !blocks(0) && !blocks(1) ->
        /* P1. It moves up only to others' commits that were prepared up to `voted`. */
        assert(max(at, max(moves_to(0), moves_to(1))) >= owed)
    }
    od
}
