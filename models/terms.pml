/*
 * A change of terms beside undecided legs that it does not affect, as in commit/src/leader/escrow/operations.rs.
 *
 * A wallet has 1 and a limit of 1. Two debits and a credit of 1 have a second group, which can lift them to any
 * timestamp. One change sets any limit, or freezes debits or credits, and may be aborted. Left out: holds (holds.pml) and riders.
 */

#define TIMES 5
#define CREDIT 2
#define CHANGE 3

mtype = { idle, claimed, confirmed, applied, debits, credits, nothing };
mtype stage[4] = idle;
mtype frozen;
byte at[4], floor, limit, o;

#define is_open(o) (stage[o] == claimed || stage[o] == confirmed)
#define is_applied(o) (stage[o] == applied)
#define is_committed(o) (stage[o] == confirmed || is_applied(o))
#define is_by(o, t) (is_committed(o) && at[o] <= (t))
#define lowest (1 + is_applied(CREDIT) - (stage[0] != idle) - (stage[1] != idle))
#define side(o) (o == CREDIT -> credits : debits)

#ifdef LIMIT_DOES_NOT_WAIT
#define are_covered true
#else
#define are_covered (lowest + limit >= 0 || !is_open(0) && !is_open(1))
#endif
#ifdef FREEZE_DOES_NOT_WAIT
#define is_stopped(o) false
#else
#define is_stopped(o) (is_open(o) && frozen == side(o))
#endif

#define may_change (are_covered && !is_stopped(0) && !is_stopped(1) && !is_stopped(CREDIT))
#define old_allows(o) (o == CREDIT || lowest >= 0)
#define new_allows(o) (frozen != side(o) && (o == CREDIT || lowest + limit >= 1))
/* Beside an undecided change, a leg must be allowed by both terms. */
#ifdef LEG_IGNORES_THE_CHANGE
#define may_post(o) (is_applied(CHANGE) -> new_allows(o) : old_allows(o))
#else
#define may_post(o) ((is_applied(CHANGE) || old_allows(o)) && (stage[CHANGE] == idle || new_allows(o)))
#endif

/* A tie counts against the leg. */
#define is_right(o) (!is_committed(o) || !(is_by(CHANGE, at[o]) && frozen == side(o)) && (o == CREDIT \
    || 1 + is_by(CREDIT, at[o] - 1) - is_by(0, at[o]) - is_by(1, at[o]) + (is_by(CHANGE, at[o]) -> limit : 1) >= 0))

active proctype wallet() {
    atomic {
        if
        :: frozen = nothing; select (limit : 0 .. 2)
        :: frozen = debits; limit = 1
        :: frozen = credits; limit = 1
        fi
    }
    do
    :: atomic {
        select (o : 0 .. 3);
        if
        :: stage[o] == idle && floor < TIMES && (o == CHANGE -> may_change : may_post(o)) ->
            floor++; at[o] = floor; stage[o] = claimed
        :: stage[o] == claimed ->
            do :: o != CHANGE && at[o] < TIMES -> at[o]++ :: break od;
            stage[o] = confirmed
        :: stage[o] == claimed && o == CHANGE -> stage[o] = idle; at[o] = 0
        :: stage[o] == confirmed -> floor = (at[o] > floor -> at[o] : floor); stage[o] = applied
        :: else
        fi;
        assert(is_right(0) && is_right(1) && is_right(CREDIT));
        o = 0
    }
    od
}
