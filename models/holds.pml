/*
 * Holds, freezes and deadlines on one wallet, as in crates/money. No clock is trusted: a group may
 * take any stamp above its floor.
 *
 * The wallet has a hold of 1, which expires at EXPIRY. A capture, a void, a debit with a deadline, a
 * privileged debit and a freeze race on it. All but the freeze have a second group, whose stamp can
 * lift them to any timestamp, and as a rider's can rise again before it counts. The outcome is
 * worked out twice, by the coordinator and by a successor. A lookup asks for the debit.
 *
 * Left out: how votes survive leaders (commit.pml), what riders spend (ride.pml), and declines for
 * funds, which are here a step that is not enabled. The simulator checks those.
 */

#define TIMES 5
#define EXPIRY 2
#define DEADLINE 4
#ifndef OPENING
#define OPENING 1
#endif

#define CAPTURE 0
#define VOID 1
#define DEBIT 2
#define CHARGEBACK 3
#define FREEZE 4

#define max(a, b) ((a) > (b) -> (a) : (b))

mtype = { idle, claimed, confirmed, applied, declined };
mtype stage[5] = idle;
/* The wallet's own stamp, and then the commit's timestamp. */
byte at[5];
byte floor;
bool is_said_never;

byte stamp, logged, counted;

#define is_open(o) (stage[o] == claimed || stage[o] == confirmed)
#define is_committed(o) (stage[o] == confirmed || stage[o] == applied)
#define is_by(o, t) (is_committed(o) && at[o] <= (t))
#define is_before(o, t) (is_committed(o) && at[o] < (t))
#define is_applied(o) (stage[o] == applied)
#define bound(o) (o == DEBIT -> DEADLINE : (o == CAPTURE || o == VOID -> EXPIRY : TIMES))

/* What the wallet can spend at `stamp`, however its claims end. */
#define is_reserved (stamp <= EXPIRY && !is_applied(CAPTURE) && !is_applied(VOID))
#ifdef EXPIRY_FREES_A_CAPTURES_MONEY
#define kept is_reserved
#else
#define kept (is_reserved || is_open(CAPTURE))
#endif
#define least (OPENING - is_applied(CAPTURE) - kept - (is_open(CHARGEBACK) || is_applied(CHARGEBACK)) - (is_open(DEBIT) || is_applied(DEBIT)))

#ifdef FREEZE_HOLDS_NONE_BACK
#define is_amending false
#else
#define is_amending is_open(FREEZE)
#endif
#ifdef SETTLED_SIDE_BY_SIDE
#define is_unsettled (!is_applied(CAPTURE) && !is_applied(VOID))
#else
#define is_unsettled (!is_applied(CAPTURE) && !is_applied(VOID) && !is_open(CAPTURE) && !is_open(VOID))
#endif
#ifdef PRIVILEGE_DOES_NOT_WAIT
#define may_pass true
#else
#define may_pass (least >= 1 || !is_open(DEBIT))
#endif
#ifdef FREEZE_DOES_NOT_WAIT
#define is_alone true
#else
#define is_alone (!is_open(CAPTURE) && !is_open(VOID) && !is_open(DEBIT) && !is_open(CHARGEBACK))
#endif

#define says_yes(o) (!is_amending && ( \
    o == CAPTURE && is_unsettled && !is_applied(FREEZE) || \
    o == VOID && is_unsettled || \
    o == DEBIT && least >= 1 && !is_applied(FREEZE) || \
    o == CHARGEBACK && may_pass || \
    o == FREEZE && is_alone))

/* The commits, in the order of their timestamps. A tie counts against the debit. */
inline check() {
    assert(!(is_committed(CAPTURE) && is_committed(VOID)));
    assert(!is_committed(CAPTURE) || at[CAPTURE] <= EXPIRY && !is_by(FREEZE, at[CAPTURE]));
    if
    :: is_committed(DEBIT) ->
        assert(at[DEBIT] <= DEADLINE && !is_said_never && !is_by(FREEZE, at[DEBIT]));
        assert(OPENING - is_by(CHARGEBACK, at[DEBIT])
            - (is_by(CAPTURE, at[DEBIT]) || at[DEBIT] <= EXPIRY && !is_before(VOID, at[DEBIT])) >= 1)
    :: else
    fi
}

inline choose(time, from) {
    time = from;
    do :: time < TIMES -> time++ :: break od
}

inline operation(o) {
    if
    :: stage[o] == idle && floor < TIMES ->
        choose(stamp, floor + 1);
        if
        :: says_yes(o) -> floor = stamp; at[o] = stamp; stage[o] = claimed
        :: else
        fi
    :: stage[o] == claimed -> stage[o] = declined; at[o] = 0
    :: stage[o] == claimed ->
        logged = at[o]; counted = logged;
        if
        :: o != FREEZE -> choose(logged, at[o]); choose(counted, logged)
        :: else
        fi;
#if defined(BOUND_IS_CHECKED_AT_THE_WALLET)
        stamp = at[o];
#elif defined(BOUND_IGNORES_RIDING)
        stamp = logged;
#else
        stamp = counted;
#endif
        stage[o] = (stamp <= bound(o) -> confirmed : declined);
        at[o] = (stage[o] == confirmed -> counted : 0);
        /* The successor. */
#ifdef SUCCESSOR_ASKS_ITS_CLOCK
        choose(stamp, counted);
#endif
        assert((stamp <= bound(o)) == (stage[o] == confirmed))
    :: stage[o] == confirmed ->
#ifndef COMMIT_LEAVES_THE_FLOOR
        floor = max(floor, at[o]);
#endif
        stage[o] = applied
    fi
}

inline look_up() {
    stage[DEBIT] == idle ->
    choose(stamp, 1);
#ifndef LOOKUP_LEAVES_THE_FLOOR
    floor = max(floor, stamp);
#endif
    is_said_never = is_said_never || stamp >= DEADLINE
}

active proctype wallet() {
    do
    :: atomic {
        if
        :: operation(CAPTURE)
        :: operation(VOID)
        :: operation(DEBIT)
        :: operation(CHARGEBACK)
        :: operation(FREEZE)
        :: look_up()
        fi;
        check();
#ifdef REACH
        assert(!(is_applied(DEBIT) && is_applied(FREEZE) && stage[CAPTURE] == declined));
#endif
        stamp = 0; logged = 0; counted = 0
    }
    od
}
