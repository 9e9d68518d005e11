/*
 * A cap on a wallet's balance, and a limit on its debits in a rolling window, as in money/src/limits.rs and
 * commit/src/leader/escrow/limits.rs.
 *
 * Each step is for 1, and has a second group, which can abort it or lift it to any timestamp. Two are ordinary:
 * credits with CAP, and otherwise debits. The other two are chosen at the start. Time may pass between any two stamps.
 * Left out: funds (holds.pml), and who goes first when a step is undecided (precedence.pml).
 */

#define TIMES 6
#define WINDOW 2

mtype = { idle, claimed, confirmed, applied, declined, aborted, post, privileged, change, opposite, hold, capture };
mtype stage[4] = idle;
mtype kind[4] = post;
byte at[4], floor, first, second, expiry, o;

#define is_open(o) (stage[o] == claimed || stage[o] == confirmed)
#define is_applied(o) (stage[o] == applied)
#define is_committed(o) (stage[o] == confirmed || is_applied(o))
#define is_ordinary(o) (kind[o] == post || kind[o] == hold)
#define counts(o) (kind[o] == post || kind[o] == privileged || kind[o] == capture)
#define all(f) (f(0) + f(1) + f(2) + f(3))

/* What the leader knows as it gives the stamp floor + 1. */
#define is_claim(o) (is_open(o) && (counts(o) || kind[o] == hold))
#define is_ordinary_claim(o) (is_open(o) && is_ordinary(o))
#define bound (kind[3] == change && is_applied(3) -> second : first)
/* Beside an undecided change, a step is judged by both bounds. */
#ifdef IGNORES_A_CHANGE
#define other_bound bound
#else
#define other_bound (kind[3] == change && is_open(3) -> second : bound)
#endif

#ifdef CAP
#define is_posted(o) (is_applied(o) && counts(o))
#define used (1 + all(is_posted) - is_applied(2))
#ifdef DECLINES_BESIDE_A_DEBIT
#define least used
#else
#define least (used - is_open(2))
#endif
#else
#define is_posted(o) (is_applied(o) && counts(o) && at[o] + WINDOW > floor + 1)
#ifdef HELD_IS_FREE
#define held 0
#else
#define held (kind[2] == hold && is_applied(2) && !is_applied(3) && expiry > floor)
#endif
#define used (all(is_posted) + held)
/* A capture can commit so long before this stamp that it has left the window. */
#ifdef DECLINES_BESIDE_A_CAPTURE
#define least used
#else
#define least (used - (kind[3] == capture && is_open(3) -> held : 0))
#endif
#endif

#ifdef IGNORES_CLAIMS
#define fits (used + 1 <= bound && used + 1 <= other_bound)
#else
#define fits (used + all(is_claim) + 1 <= bound && used + all(is_claim) + 1 <= other_bound)
#endif
#ifdef DECLINES_FOR_CLAIMS
#define is_over (!fits)
#else
#define is_over (least + 1 > bound && least + 1 > other_bound)
#endif
#ifdef PASSES_AT_ONCE
#define may_pass true
#else
#define may_pass (all(is_ordinary_claim) == 0)
#endif

/* A lower bound need not wait for claims that are within it. */
#ifdef CHANGE_IGNORES_CLAIMS
#define are_within_second (used <= second)
#else
#define are_within_second (used + all(is_claim) <= second)
#endif
#define may_claim(o) (is_ordinary(o) && fits || kind[o] == opposite \
    || kind[o] == privileged && (fits || may_pass) \
    || kind[o] == change && (second >= first || may_pass || are_within_second) \
    || kind[o] == capture && is_applied(2) && floor < expiry)

/* Replayed at the timestamp of o. A tie counts against its outcome. */
#define is_before(p, o, ties) (p != o && is_committed(p) && at[p] < at[o] + ties)
#ifdef CAP
#define adds(p, o, ties) (is_before(p, o, ties) && counts(p))
#define other(o, ties) (1 - is_before(2, o, !ties))
#else
#define adds(p, o, ties) (is_before(p, o, ties) && counts(p) && at[p] + WINDOW > at[o])
#define other(o, ties) (kind[2] == hold && is_before(2, o, ties) && !is_before(3, o, ties) && at[o] <= expiry)
#endif
#define truly(o, ties) (adds(0, o, ties) + adds(1, o, ties) + adds(2, o, ties) + adds(3, o, ties) + other(o, ties) + 1)
#define bound_at(o) (kind[3] == change && is_before(3, o, 1) -> second : first)
#define is_right(o) (!is_ordinary(o) || (!is_committed(o) || truly(o, 1) <= bound_at(o)) \
    && (stage[o] != declined || truly(o, 0) > bound_at(o)))

active proctype wallet() {
    atomic {
        select (first : 1 .. 2);
        if
#ifdef CAP
        :: kind[2] = opposite; kind[3] = privileged
        :: kind[2] = opposite; kind[3] = change; select (second : 0 .. 3)
#else
        :: kind[3] = privileged
        :: kind[3] = change; select (second : 0 .. 3)
        :: kind[2] = hold; kind[3] = capture; select (expiry : 2 .. TIMES)
#endif
        fi
    }
    do
    :: atomic {
        select (o : 0 .. 3);
        if
        :: floor < TIMES -> floor++
        :: stage[o] == idle && floor < TIMES && may_claim(o) -> floor++; at[o] = floor; stage[o] = claimed
        :: stage[o] == idle && floor < TIMES && is_ordinary(o) && is_over ->
            floor++; at[o] = floor; stage[o] = declined
        :: stage[o] == claimed ->
            do :: kind[o] != change && at[o] < (kind[o] == capture -> expiry : TIMES) -> at[o]++ :: break od;
            stage[o] = confirmed
        :: stage[o] == claimed -> stage[o] = aborted; at[o] = 0
        :: stage[o] == confirmed -> floor = (at[o] > floor -> at[o] : floor); stage[o] = applied
        :: else
        fi;
        assert(is_right(0) && is_right(1) && is_right(2));
        o = 0
    }
    od
}
