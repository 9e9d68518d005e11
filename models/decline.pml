/*
 * A decline is final, so it must not be given to a transfer that is invalid.
 *
 * A transfer has legs in its owner's group and two others. The payer is short, and is in any of them.
 * Each other wallet is open, or of another currency, or missing and may be opened later. A follower
 * may lag, and a deposed leader too. Answers come late, and one may be left over from another transfer.
 *
 * Left out: the attempt itself and the log, which commit.pml has.
 */

#define OTHERS 2

mtype = { missing, foreign, open, none, valid, invalid };
/* As the group's log has it, and as of the request's stamp. */
mtype wallet[OTHERS], at_stamp[OTHERS];
/* What a replica that lags has applied. */
mtype lagging[OTHERS] = missing;
mtype answer[OTHERS] = none;
/* OTHERS stands for the owner's group. */
byte payer, g;

#ifdef DECLINES_AT_ONCE
#define is_vetted(g) true
#elif defined(PAYER_SPEAKS_FOR_ALL)
#define is_vetted(g) (payer < OTHERS || answer[g] == valid)
#else
#define is_vetted(g) (payer == g || answer[g] == valid)
#endif

active proctype world() {
    atomic {
        select(payer : 0 .. OTHERS);
        for (g : 0 .. OTHERS - 1) {
            if
            :: wallet[g] = open
            :: g != payer -> wallet[g] = foreign
            :: g != payer -> wallet[g] = missing
            fi;
            at_stamp[g] = wallet[g]
        }
    }
    do
    :: atomic {
        select(g : 0 .. OTHERS - 1);
        if
        :: wallet[g] == missing -> wallet[g] = open
        :: lagging[g] = wallet[g]
        /* Any replica says that a wallet is there, since its opening is committed and its terms never change. */
        :: lagging[g] == open && at_stamp[g] == open -> answer[g] = valid
#ifdef ANY_REPLICA_DENIES
        :: lagging[g] != open -> answer[g] = invalid
#endif
#ifdef ANY_ANSWER_COUNTS
        :: answer[g] = valid
#endif
        /* Only a leader that has since committed an entry denies it. */
        :: at_stamp[g] != open -> answer[g] = invalid
        fi;
        g = 0
    }
    :: is_vetted(0) && is_vetted(1) -> assert(at_stamp[0] == open && at_stamp[1] == open); break
    :: answer[0] == invalid || answer[1] == invalid ->
        assert(at_stamp[0] != open || at_stamp[1] != open); break
    od
}
