/*
 * A strong read of one wallet at its group's leader (rule 5). No clock is trusted: a read, a Prepare
 * and a lease may have any timestamp.
 *
 * Two transfers name the wallet. Their owners are other groups, which commit them at any timestamp at
 * or above the Prepare's stamp, tell their clients, and tell this group later. The leader may be
 * deposed at any moment without hearing of it. Its followers confirm its term until then, and their
 * answers may be late: see `read_index.pml`. One of them may vote before the leader has applied a Prepare.
 *
 * Left out: the election, and the read of the balance, which holds exactly the commits at or below its
 * timestamp (P3). The read's other groups only ever move it further up.
 */

#define TIMES 3
#define TRANSFERS 2
#define max(a, b) ((a) > (b) -> (a) : (b))

mtype = { idle, proposed, announced, applied, committed, posted, elsewhere, sent, waiting, looked };

/* As the leader knows each transfer, unless a successor has prepared it. */
mtype stage[TRANSFERS] = idle;
byte stamp[TRANSFERS], timestamp[TRANSFERS];
bool is_applied[TRANSFERS];
/* The highest timestamp of a transfer that a client knows of. */
byte told;

bool is_deposed;
byte floor, closed, newest;
/* The highest stamp in the entries that the leader has told its followers are on its disk. */
byte saved;
/* The leader's rounds: how many it has begun, a majority have answered, and it knows that of. */
byte rounds, taken, known;

mtype read = idle;
byte at, owed, voted, round;

#define is_claimed(t) (stage[t] != idle && stage[t] != posted && stage[t] != elsewhere)
#define blocks(t) (is_claimed(t) && stamp[t] <= voted)

inline choose(time, least) {
    time = least;
    do :: time < TIMES -> time++ :: break od
}

inline transfer(t) {
    if
    :: stage[t] == idle && floor < TIMES ->
        choose(stamp[t], floor + 1); floor = stamp[t]; stage[t] = proposed
    :: stage[t] == proposed && !is_deposed -> stage[t] = announced; saved = max(saved, stamp[t])
    :: is_claimed(t) && !is_applied[t] && (!is_deposed || stage[t] != proposed) ->
        is_applied[t] = true; closed = max(closed, stamp[t]);
        stage[t] = (stage[t] == committed -> committed : applied)
    :: stage[t] == announced || stage[t] == applied ->
        choose(timestamp[t], stamp[t]); told = max(told, timestamp[t]); stage[t] = committed
    :: stage[t] == committed && is_applied[t] ->
        newest = max(newest, timestamp[t]); floor = max(floor, newest); stage[t] = posted
    :: is_deposed && (stage[t] == idle || stage[t] == proposed) ->
        choose(timestamp[t], 1); told = max(told, timestamp[t]); stage[t] = elsewhere
    fi
}

active proctype world() {
    do
    :: atomic { transfer(0) }
    :: atomic { transfer(1) }
    :: d_step { !is_deposed -> is_deposed = true }
    :: d_step { rounds < 2 -> rounds++ }
    :: d_step { !is_deposed && taken < rounds -> taken++ }
    :: d_step { known < taken -> known++ }

    :: atomic { read == idle -> choose(at, 1); owed = told; read = sent }
    :: d_step {
        read == sent ->
        floor = max(floor, at);
#if defined(TRUSTS_THE_LEASE)
        round = 0;
#elif defined(ROUND_UNDER_WAY_COUNTS)
        round = max(rounds, known + 1);
#else
        round = rounds + 1;
#endif
#if defined(WAITS_ONLY_BELOW_THE_READ)
        voted = at;
#elif defined(ONLY_THE_LEADER_VOTES)
        voted = closed;
#else
        voted = max(saved, closed);
#endif
        read = waiting
    }
    :: d_step {
        read == waiting && !blocks(0) && !blocks(1) ->
#ifndef KEEPS_ITS_TIMESTAMP
        at = max(at, newest);
#endif
        read = looked
    }
    :: d_step {
        read == looked && known >= round ->
        /* P1 */
        assert(at >= owed)
    }
    od
}
