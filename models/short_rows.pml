/*
 * A row whose payer is short waits at its owner's leader, and is then declined with no trip back to its front.
 *
 * The row is hasty, so only its front's clock has stamped it. That clock or the participant's may be far behind.
 * While it waits it is not under way: money may come, a witnessed copy of it may be decided, and the leader may change.
 * An answer to an earlier lot, with an older reading, may come late.
 *
 * Left out: whether its wallets are valid, which decline.pml has, and commit-wait, which gate.pml has.
 */

#define END 4

mtype = { confirmed, declined };
byte now = 2, arrived, stamp, floor, balance;
bit is_front_wrong, has_arrived, is_waiting, has_finding, outcomes;
/* One more than the reading in the participant's answer to this lot, and to an earlier one. */
byte answer, old_answer;
/* The timestamp of the credit that would have covered it. */
byte credited;
bit has_plain_answer;

#define participant_reads (is_front_wrong -> now : 0)

inline decide(verdict) {
    floor = (stamp > floor -> stamp : floor + 1);
    assert(outcomes == 0);
    /* Rule 1. */
    assert(floor >= arrived);
    assert(verdict == confirmed || credited == 0 || credited > floor);
    outcomes = 1
}

active proctype world() {
    if
    :: is_front_wrong = 1
    :: skip
    fi;
end:
    do
    :: d_step { now < END -> now++ }
    :: d_step { !has_arrived -> old_answer = participant_reads + 1 }
    /* A copy may come at any time, and to any leader. */
    :: d_step {
        !is_waiting && balance == 0 && outcomes == 0 ->
        if
        :: !has_arrived -> has_arrived = 1; arrived = now; stamp = (is_front_wrong -> 0 : now)
        :: else
        fi;
        is_waiting = 1; has_finding = 0;
        old_answer = (answer != 0 -> answer : old_answer); answer = 0; has_plain_answer = 0
    }
    :: d_step { is_waiting && answer == 0 -> answer = participant_reads + 1 }
    /* From a follower, or from a leader that cannot vouch for the stamp. */
    :: d_step { is_waiting -> has_plain_answer = 1 }
    :: d_step {
        is_waiting && answer != 0 -> has_finding = 1;
#ifndef READING_IS_DROPPED
        floor = (answer - 1 > floor -> answer - 1 : floor)
#endif
    }
#ifdef ANY_LOT_COUNTS
    :: d_step { is_waiting && old_answer != 0 -> has_finding = 1; floor = (old_answer - 1 > floor -> old_answer - 1 : floor) }
#endif
#ifdef VALID_IS_ENOUGH
    :: d_step { is_waiting && has_plain_answer -> has_finding = 1 }
#endif
    :: d_step { credited == 0 -> floor++; credited = floor; balance = 1 }
    /* The witnessed copy. */
    :: d_step {
        has_arrived && outcomes == 0 ->
        floor = (now > floor -> now : floor);
        decide((balance == 1 -> confirmed : declined))
    }
    /* A successor's floor has only what was logged. */
    :: d_step {
        outcomes == 0 -> floor = credited;
#ifndef ROWS_OUTLIVE_THE_TENURE
        is_waiting = 0
#endif
    }
    :: d_step {
        is_waiting && has_finding -> is_waiting = 0;
        if
#ifndef IDENTITY_IS_CHECKED_ONCE
        :: outcomes == 1
#endif
#ifdef RULED_ONCE
        :: else -> decide(declined)
#else
        :: else -> decide((balance == 1 -> confirmed : declined))
#endif
        fi
    }
    od
}
