/*
 * A hold that replaces another, or a capture with a tip, as in money/src/plan.rs and commit/src/leader/escrow.
 *
 * A wallet has 2, of which a hold reserves 1. Two debits of 1 race one step that takes the hold over: it holds 0 to 2
 * until any new expiry, or it captures 2. Each has a second group, which can abort it or lift it to any timestamp.
 * Time may pass between any two stamps. Left out: credits, riders, and other draws on the hold (draws.pml).
 */

#define TIMES 6
#define STEP 2

mtype = { idle, claimed, confirmed, applied, declined, aborted };
mtype stage[3] = idle;
byte at[3], floor, expiry, amount, new_expiry, o;
bool is_tip;

#define is_open(o) (stage[o] == claimed || stage[o] == confirmed)
#define is_applied(o) (stage[o] == applied)
#define is_committed(o) (stage[o] == confirmed || is_applied(o))
#define taken(has_step, t) (has_step -> (is_tip || (t) <= new_expiry -> amount : 0) : ((t) <= expiry))
#define extra(o) (o == STEP -> amount - 1 : 1)

/* What the leader knows as it gives the stamp floor + 1. */
#define free (2 - is_applied(0) - is_applied(1) - taken(is_applied(STEP), floor + 1))
#ifdef CLAIMS_ONLY_THE_EXTRA
#define claim (amount > 1)
#else
#define claim amount
#endif
#define claims (is_open(0) + is_open(1) + (is_open(STEP) -> claim : 0))
#ifdef EXTRA_IS_FREE
#define fits(o) (o == STEP || free - claims >= 1)
#else
#define fits(o) (extra(o) <= 0 || free - claims >= extra(o))
#endif
#if defined(DECLINES_BESIDE_IT)
#define is_short(o) (extra(o) > 0 && free < extra(o))
#elif defined(DECLINES_FOR_THE_WHOLE)
#define is_short(o) (!is_open(STEP) && free < (o == STEP -> amount : 1))
#else
#define is_short(o) (extra(o) > 0 && !is_open(STEP) && free < extra(o))
#endif

/* Replayed at the timestamp of o, with ties in the order of their numbers. */
#define is_before(p, o) (is_committed(p) && (at[p] < at[o] || at[p] == at[o] && p < o))
#define truly_fits(o) (extra(o) <= 0 || 2 - is_before(0, o) - is_before(1, o) - taken(is_before(STEP, o), at[o]) >= extra(o))
#define is_right(o) ((!is_committed(o) || truly_fits(o)) && (stage[o] != declined || !truly_fits(o)))

active proctype wallet() {
    atomic {
        select (expiry : 1 .. TIMES);
        if
        :: is_tip = true; amount = 2
        :: select (amount : 0 .. 2); select (new_expiry : 1 .. TIMES)
        fi
    }
    do
    :: atomic {
        select (o : 0 .. 2);
        if
        :: floor < TIMES -> floor++
        :: stage[o] == idle && floor < TIMES && fits(o) -> floor++; at[o] = floor; stage[o] = claimed
        :: stage[o] == idle && floor < TIMES && is_short(o) -> floor++; at[o] = floor; stage[o] = declined
        :: stage[o] == claimed ->
            do :: at[o] < TIMES -> at[o]++ :: break od;
            stage[o] = (o == STEP && (at[o] > expiry || !is_tip && at[o] > new_expiry) -> aborted : confirmed)
        :: stage[o] == claimed -> stage[o] = aborted; at[o] = 0
        :: stage[o] == confirmed -> floor = (at[o] > floor -> at[o] : floor); stage[o] = applied
        :: else
        fi;
        assert(is_right(0) && is_right(1) && is_right(STEP));
        o = 0
    }
    od
}
