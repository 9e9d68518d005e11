/*
 * How long a wallet's balance in an answer to a slice holds, as in commit/src/leader/reads/slices.rs.
 *
 * Two transfers name the wallet, and commit at any timestamp at or above their stamps. The leader raises its floor and
 * extends its lease at any moment. It may be deposed without hearing of it, and a successor then stamps above the lease
 * and above the log. `strong.pml` has where a read must move up to, so here it reads at any timestamp.
 * While the answer waits for its confirmation, the leader may work out its end again.
 *
 * Checked: no transfer ever commits above the timestamp of the answer and at or below the end that the answer names.
 */

#define TIMES 4
#define TRANSFERS 2
#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))

mtype = { idle, claimed, committed, posted, elsewhere };
mtype stage[TRANSFERS] = idle;
byte stamp[TRANSFERS], timestamp[TRANSFERS];
/* `readable` is the end of the committed lease, or of the applied log if that is later. */
byte floor, readable, ceiling;
bool is_deposed, has_answered;
byte from, until;

#define claim(t) (stage[t] == claimed || stage[t] == committed -> stamp[t] : TIMES + 1)
#define oldest_claim min(claim(0), claim(1))
#define is_within(t) (from < timestamp[t] && timestamp[t] <= until)

inline choose(time, least) {
    time = least;
    do :: time < TIMES -> time++ :: break od
}

inline transfer(t) {
    if
    :: stage[t] == idle && floor < TIMES && !is_deposed ->
        choose(stamp[t], floor + 1); floor = stamp[t]; stage[t] = claimed
    :: stage[t] == claimed -> choose(timestamp[t], stamp[t]); stage[t] = committed
    :: stage[t] == committed ->
        ceiling = max(ceiling, timestamp[t]); floor = max(floor, ceiling); stage[t] = posted
    :: stage[t] == idle && is_deposed && readable < TIMES ->
        choose(timestamp[t], readable + 1); stage[t] = elsewhere
    fi
}

active proctype leader() {
end:
    do
    :: atomic { transfer(0) }
    :: atomic { transfer(1) }
    :: atomic { floor < TIMES -> floor++ }
    :: atomic { readable < TIMES && !is_deposed -> readable++ }
    :: is_deposed = true
    :: atomic { !has_answered && from < TIMES -> from++ }
    :: atomic { !has_answered && from <= floor && from <= readable && from < oldest_claim ->
        has_answered = true; until = TIMES;
#ifndef PASSES_THE_FLOOR
        until = min(until, floor);
#endif
#ifndef PASSES_THE_LEASE
        until = min(until, readable);
#endif
#ifndef PASSES_A_CLAIM
        until = min(until, oldest_claim - 1);
#endif
#ifndef PASSES_A_POSTING
        until = (ceiling > from -> from : until);
#endif
        skip }
#ifdef EXTENDS_PAST_A_POSTING
    :: atomic { has_answered -> until = max(until, min(min(floor, readable), oldest_claim - 1)) }
#elif defined(EXTENDS_PAST_A_CLAIM)
    :: atomic { has_answered && ceiling <= from -> until = max(until, min(floor, readable)) }
#else
    :: atomic { has_answered && ceiling <= from -> until = max(until, min(min(floor, readable), oldest_claim - 1)) }
#endif
    :: assert(!has_answered || !is_within(0) && !is_within(1))
#ifdef REACH
    :: assert(!(has_answered && until > from + 1 && stage[0] == posted && stage[1] == elsewhere))
#endif
    od
}
