/*
 * A payee's rule decides a transfer only once every payer has been seen to be able to pay.
 *
 * The owner's group and two others may each have a payer, who may be short, and a payee, who may object. So the
 * answer to a transfer with a short payer must not depend on the payees. Votes come in any order, and are repeated.
 * A payee may stop objecting meanwhile. One of the other groups may have a wallet that does not exist.
 *
 * Left out: the log and changes of leader, which commit.pml has. Nobody hears of an objection that is only kept.
 */

#define OWNER 2

mtype = { no_payer, able, short_of_funds, open, declined_for_payer, declined_for_payee, confirmed, rejected };
mtype payer[3];
bool objects[3], is_missing[2];
/* What the coordinator has heard in this attempt. */
bool is_prepared[2], has_objected[2], has_answered[2];
bool is_trial, is_shown, is_vetted;
mtype result = open;
byte g;

#define any_short (payer[0] == short_of_funds || payer[1] == short_of_funds || payer[OWNER] == short_of_funds)
#define pays_elsewhere (payer[0] != no_payer || payer[1] != no_payer)
#ifdef FIRST_VOTE_DECIDES
#define is_cleared(g) true
#else
#define is_cleared(g) (payer[g] == no_payer || has_answered[g])
#endif
#ifdef PAYEE_SPEAKS_FOR_ITS_GROUP
#define is_short(g) (payer[g] == short_of_funds && !objects[g])
#else
#define is_short(g) (payer[g] == short_of_funds)
#endif

inline forget_votes() {
    for (g : 0 .. 1) { is_prepared[g] = false; has_objected[g] = false; has_answered[g] = false }
}

/* The one vote that may be missing is that of the group that declined it. See decline.pml. */
inline decline(how, votes_missing) {
    if
    :: is_vetted || votes_missing <= 1 -> result = how
    :: else -> if :: is_missing[0] || is_missing[1] -> result = rejected :: else -> is_vetted = true fi
    fi
}

active proctype coordinator() {
    atomic {
        for (g : 0 .. OWNER) {
            if :: payer[g] = no_payer :: payer[g] = able :: payer[g] = short_of_funds fi;
            if :: objects[g] = true :: skip fi
        }
        if :: is_missing[1] = true :: skip fi;
        is_shown = !pays_elsewhere
    }
schedule:
    forget_votes();
    if
    :: result != open -> goto done
    :: else
    fi;
    is_trial = objects[OWNER];
    if
    :: is_short(OWNER) -> decline(declined_for_payer, 2); goto schedule
#ifdef OWNER_DECLINES_AT_ONCE
    :: !is_short(OWNER) && objects[OWNER] -> decline(declined_for_payee, 2); goto schedule
#else
    :: !is_short(OWNER) && objects[OWNER] && is_shown -> decline(declined_for_payee, 2); goto schedule
#endif
    :: else
    fi;
    do
    :: select(g : 0 .. OWNER); objects[g] = false
    :: select(g : 0 .. 1);
        if
#ifdef OBJECTOR_VOTES_AGAIN
        :: is_prepared[g]
#else
        :: is_prepared[g] || has_objected[g]
#endif
        :: else ->
            if
            :: is_missing[g] -> result = rejected; goto done
            :: !is_missing[g] && is_short(g) ->
                decline(declined_for_payer, 2 - is_prepared[0] - is_prepared[1]); goto schedule
            :: !is_missing[g] && !is_short(g) && objects[g] -> has_objected[g] = true
            :: else -> is_prepared[g] = !is_trial
            fi;
            has_answered[g] = true
        fi
    :: (has_objected[0] || has_objected[1]) && is_cleared(0) && is_cleared(1) ->
        decline(declined_for_payee, 2 - is_prepared[0] - is_prepared[1]); goto schedule
    :: is_trial && has_answered[0] && has_answered[1] && !has_objected[0] && !has_objected[1] ->
        is_shown = true; goto schedule
    :: is_prepared[0] && is_prepared[1] -> result = confirmed; goto done
    od;
done:
    assert(is_missing[1] == (result == rejected));
    assert(result == rejected || any_short == (result == declined_for_payer))
}
